//! The duplicates that a leader accepts from one peer without a report, because the resulting
//! [pause](super::pauses) would limit a participant's new batches to the rate of requests.

use std::collections::BTreeMap;

use saltmarsh_types::{Batch, ParticipantId, TokenBucket};

use super::Step;
use super::intake::RESUBMISSION_COUNT;

/// Bounds the memory per peer.
const MAX_CREDIT_COUNT: usize = 1024;

#[derive(Default)]
struct Credit {
    size_bytes: usize,
    /// The new bytes, at the rate at which the peer could send them on request.
    new_bytes: TokenBucket,
}

#[derive(Default)]
pub(super) struct DuplicateCredits(BTreeMap<ParticipantId, Credit>);

impl DuplicateCredits {
    pub fn record_new_batch(&mut self, step: &Step, batch: &Batch) {
        let (participant, size_bytes) = (batch.key().participant, batch.encoding().len());
        if self.0.len() >= MAX_CREDIT_COUNT {
            self.0
                .retain(|_, credit| !credit.new_bytes.is_full(step.now));
            if self.0.len() > MAX_CREDIT_COUNT / 2 {
                self.0.clear();
            }
        }
        let credit = self.0.entry(participant).or_default();
        credit
            .new_bytes
            .set_limit(step.limits.own_grants(), step.now)
            .try_consume_tokens(size_bytes, step.now);
        credit.size_bytes = (credit.size_bytes + RESUBMISSION_COUNT * size_bytes)
            .min(step.limits.averaging_bytes() as usize);
    }

    /// Returns false if the credit does not cover `batch`, or if requests can carry its participant's new batches.
    pub fn try_charge_duplicate(&mut self, step: &Step, batch: &Batch) -> bool {
        let Some(credit) = self.0.get_mut(&batch.key().participant) else {
            return false;
        };
        let (size_bytes, burst_bytes) = (batch.encoding().len(), step.limits.own_grants().burst);
        let exceeds_request_rate =
            credit.new_bytes.count_tokens(step.now) < burst_bytes as usize / 2;
        let is_covered = exceeds_request_rate && credit.size_bytes >= size_bytes;
        credit.size_bytes -= size_bytes * usize::from(is_covered);
        is_covered
    }
}
