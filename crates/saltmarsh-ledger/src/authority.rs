//! The authority's keys, and the record that lets each of its proposals execute once.

use std::collections::BTreeMap;
use std::sync::Arc;

use saltmarsh_crypto::hash_parts;
use saltmarsh_types::codec::write_varint;
use saltmarsh_types::{
    Authority, AuthorityError, Authorization, Batch, BatchContent, BatchId, DecodeError, Digest,
    Encode, NetworkId, Outcome, ProtocolRules, Reader, Transfer, impl_struct_codec,
};

/// Bounds the record to 1 MB. Exceeding it starts a new revision, which needs no earlier entry.
const MAX_EXECUTED_PROPOSALS: usize = 16_384;

const TRANSFER_TAG: &[u8; 8] = b"SM4:ATRF";
/// How long even a full record keeps a settled transfer. It exceeds the time from a submitter's search
/// for the reference to the execution of its batch.
const MIN_TRANSFER_RETENTION_MS: u64 = 3_600_000;

/// Returns the key under which the record has `transfer` of the authority once it has settled, if it
/// has a reference.
fn compute_transfer_key(transfer: &Transfer) -> Option<Digest> {
    transfer.reference?;
    // The record ignores the options, so a repetition with another deadline is still one.
    let content = BatchContent::Transfers(vec![transfer.without_options()]);
    Some(hash_parts(&[TRANSFER_TAG, &content.to_bytes()]))
}

#[derive(Clone, Copy)]
struct ExecutedProposal {
    valid_until_ms: u64,
    batch_id: BatchId,
}

impl_struct_codec!(ExecutedProposal {
    valid_until_ms,
    batch_id
});

/// The authority after one block.
#[derive(Clone)]
pub struct AuthorityState {
    authority: Authority,
    revision: u64,
    /// By proposal digest. It includes every executed, unexpired proposal of `revision`.
    /// Settled transfers have entries too, by [`compute_transfer_key`].
    executed_proposals: BTreeMap<Digest, ExecutedProposal>,
}

impl AuthorityState {
    pub(crate) fn new(authority: Authority) -> Self {
        Self {
            authority,
            revision: 0,
            executed_proposals: BTreeMap::new(),
        }
    }

    pub fn authority(&self) -> &Authority {
        &self.authority
    }

    pub fn revision(&self) -> u64 {
        self.revision
    }

    /// Returns the ID of the batch that executed a proposal. `None` is conclusive only for an
    /// unexpired proposal of the current revision.
    pub fn find_proposal_batch(&self, proposal_digest: &Digest) -> Option<BatchId> {
        Some(self.executed_proposals.get(proposal_digest)?.batch_id)
    }

    /// Checks that `authorization` is valid in a child block at `timestamp_ms`, except for its approvals.
    pub(crate) fn check_authorization(
        &self,
        network_id: &NetworkId,
        authorization: &Authorization,
        timestamp_ms: u64,
    ) -> Result<(), AuthorityError> {
        let context = &authorization.context;
        if context.network_id != *network_id {
            return Err(AuthorityError::WrongNetwork {
                actual: context.network_id,
                expected: *network_id,
            });
        }
        if self
            .executed_proposals
            .contains_key(&authorization.proposal_digest())
        {
            return Err(AuthorityError::AlreadyExecuted);
        }
        if context.authority_revision != self.revision {
            return Err(AuthorityError::WrongRevision {
                actual: context.authority_revision,
                expected: self.revision,
            });
        }
        if timestamp_ms > context.valid_until_ms {
            return Err(AuthorityError::Expired {
                valid_until_ms: context.valid_until_ms,
                timestamp_ms,
            });
        }
        Ok(())
    }

    /// The state of protocol versions 1 and 2 has no revision.
    pub(crate) fn replace_authority(&mut self, authority: Authority, rules: &ProtocolRules) {
        self.authority = authority;
        self.revision += u64::from(rules.has_authority_quorum);
    }

    /// Whether `batch` is a proposal of one transfer that the record has as settled.
    pub(crate) fn is_repeated_proposal(&self, batch: &Batch) -> bool {
        let (Some(_), [transfer]) = (batch.authorization(), batch.transfers()) else {
            return false;
        };
        compute_transfer_key(transfer).is_some_and(|key| self.executed_proposals.contains_key(&key))
    }

    /// Records the settled transfers with a reference in `batch` of the authority, whether it is
    /// approved or signed. `outcomes` are those of its transfers.
    pub(crate) fn record_transfers(
        self: &mut Arc<Self>,
        batch: &Batch,
        outcomes: &[Outcome],
        parent_timestamp_ms: u64,
    ) {
        let entry = ExecutedProposal {
            valid_until_ms: parent_timestamp_ms.saturating_add(MIN_TRANSFER_RETENTION_MS),
            batch_id: batch.key().id,
        };
        let results = batch.transfers().iter().zip(outcomes);
        let settled = results.filter(|(_, outcome)| outcome.is_settled());
        for key in settled.filter_map(|(transfer, _)| compute_transfer_key(transfer)) {
            Arc::make_mut(self).executed_proposals.insert(key, entry);
        }
    }

    pub(crate) fn exceeds_limit(&self) -> bool {
        self.executed_proposals.len() > MAX_EXECUTED_PROPOSALS
    }

    /// Records the proposals in `batches`, and removes those that expired before `parent_timestamp_ms`.
    /// Since protocol version 4 they stay until the record is full, so that a submitter learns their result.
    pub(crate) fn record_proposals(
        &mut self,
        batches: &[Batch],
        parent_timestamp_ms: u64,
        rules: &ProtocolRules,
    ) {
        let proposals = &mut self.executed_proposals;
        proposals.extend(batches.iter().filter_map(|batch| {
            let authorization = batch.authorization()?;
            let proposal = ExecutedProposal {
                valid_until_ms: authorization.context.valid_until_ms,
                batch_id: batch.key().id,
            };
            Some((authorization.proposal_digest(), proposal))
        }));
        if !rules.retains_expired_proposals || proposals.len() > MAX_EXECUTED_PROPOSALS {
            proposals.retain(|_, proposal| proposal.valid_until_ms >= parent_timestamp_ms);
        }
        if proposals.len() > MAX_EXECUTED_PROPOSALS {
            proposals.clear();
            self.revision += 1;
        }
    }

    /// Whether [`Self::new`] reproduces this state.
    pub(crate) fn is_initial(&self) -> bool {
        self.revision == 0 && self.executed_proposals.is_empty()
    }

    /// Appends the revision and the executed proposals.
    pub(crate) fn encode_record(&self, output: &mut Vec<u8>) {
        self.revision.encode(output);
        write_varint(output, self.executed_proposals.len() as u64);
        for (digest, proposal) in &self.executed_proposals {
            digest.encode(output);
            proposal.encode(output);
        }
    }

    pub(crate) fn decode_record(&mut self, reader: &mut Reader) -> Result<(), DecodeError> {
        self.revision = reader.read()?;
        for _ in 0..reader.read_count("executed proposal count", MAX_EXECUTED_PROPOSALS)? {
            self.executed_proposals
                .insert(reader.read()?, reader.read()?);
        }
        Ok(())
    }
}
