//! The model of the ledger's record of the authority's proposals and settled transfers.

use std::collections::HashMap;

use crate::format::Digest;
use crate::format::batch::{Batch, Transfer};

const MAX_ENTRY_COUNT: usize = 16_384;
const MIN_TRANSFER_RETENTION_MS: u64 = 3_600_000;

/// The values are the expiry times of the entries.
#[derive(Default)]
pub struct AuthorityRecord {
    proposals: HashMap<Digest, u64>,
    transfers: HashMap<Transfer, u64>,
}

fn remove_options(transfer: Transfer) -> Transfer {
    Transfer {
        options: Default::default(),
        ..transfer
    }
}

impl AuthorityRecord {
    pub fn has_transfer(&self, transfer: &Transfer) -> bool {
        self.transfers.contains_key(&remove_options(*transfer))
    }

    pub fn add_transfer(&mut self, transfer: Transfer, parent_timestamp_ms: u64) {
        let expiry_ms = parent_timestamp_ms.saturating_add(MIN_TRANSFER_RETENTION_MS);
        self.transfers.insert(remove_options(transfer), expiry_ms);
    }

    fn exceeds_limit(&self) -> bool {
        self.proposals.len() + self.transfers.len() > MAX_ENTRY_COUNT
    }

    /// Adds the proposals in `batches`. Returns whether the record overflowed, which starts a new revision.
    pub fn finish_block<'a>(
        &mut self,
        batches: impl Iterator<Item = &'a Batch>,
        parent_timestamp_ms: u64,
        is_version_4: bool,
    ) -> bool {
        let mut has_proposal = false;
        for (digest, authorization) in batches.filter_map(|batch| batch.proposal.as_ref()) {
            self.proposals.insert(*digest, authorization.valid_until_ms);
            has_proposal = true;
        }
        if (has_proposal && !is_version_4) || self.exceeds_limit() {
            self.proposals
                .retain(|_, expiry_ms| *expiry_ms >= parent_timestamp_ms);
            self.transfers
                .retain(|_, expiry_ms| *expiry_ms >= parent_timestamp_ms);
        }
        let has_overflowed = self.exceeds_limit();
        if has_overflowed {
            *self = Self::default();
        }
        has_overflowed
    }
}
