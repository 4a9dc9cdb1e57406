//! Check 2: the ledger holds exactly the batches, and outcomes, that clients were told about.

use saltmarsh_types::Batch;

use super::{Analysis, Check, Violations};
use crate::history::{BatchResult, LedgerBlock, ReadResult, hash_batches};
use crate::workload::Behavior;

impl Analysis<'_> {
    pub(super) fn check_batch_results(&self, violations: &mut Violations) {
        let submitted = self
            .history
            .list_submissions()
            .map(|submission| (submission.sequence, &submission.result, None));
        let queried = self
            .list_honest_reads()
            .filter_map(|read| match &read.result {
                ReadResult::Batch { sequence, result } => {
                    Some((*sequence, result, read.finalized_height))
                }
                _ => None,
            });
        for (sequence, result, read_height) in submitted.chain(queried) {
            let execution = self.get_execution(sequence);
            let is_visible = execution.is_some_and(|execution| {
                read_height.is_none_or(|height| execution.height <= height)
            });
            let is_consistent = match result {
                BatchResult::Final(reported) => is_visible && execution == Some(reported),
                BatchResult::Expired => execution.is_none() && self.has_expired(sequence),
                BatchResult::Rejected(_) => execution.is_none(),
                BatchResult::NotExecuted => !is_visible,
                // No two batches of a run share an ID.
                BatchResult::Conflict => false,
                BatchResult::Unanswered => true,
            };
            if !is_consistent {
                let source = read_height.map_or("its submission".into(), |height| {
                    format!("a read at height {height}")
                });
                violations.add(Check::Inclusion, format_args!(
                    "batch {sequence}: {source} returned {result:?}, but the ledger has {execution:?}"
                ));
            }
        }
    }

    /// Whether no block after the ledger's last one can contain the batch.
    fn has_expired(&self, sequence: u64) -> bool {
        let ttl_ms = self.genesis.parameters().batch_ttl_ms;
        let pair = self
            .rebuild_batch(sequence)
            .zip(self.ledger.values().next_back());
        pair.is_some_and(|(batch, block)| {
            block.timestamp_ms > batch.key().id.timestamp_ms() + ttl_ms
        })
    }

    /// Returns the batches of `block`, or `None` if it has one that was never submitted.
    /// `is_executed` is indexed by sequence number.
    pub(super) fn check_block_batches(
        &self,
        block: &LedgerBlock,
        is_executed: &mut [bool],
        violations: &mut Violations,
    ) -> Option<Vec<Batch>> {
        let mut report = |problem: String| {
            violations.add(
                Check::Inclusion,
                format_args!("block {} contains {problem}", block.height),
            );
        };
        let batches = self.rebuild_batches(block);
        let Some(batches) = batches.filter(|batches| hash_batches(batches) == block.batches_hash)
        else {
            report("a batch that was never submitted".into());
            return None;
        };
        let mut behaviors = self
            .workload
            .faults
            .iter()
            .filter_map(|fault| fault.behavior);
        if block.padding_count > 0
            && !behaviors.any(|behavior| behavior == Behavior::OversizedBlock)
        {
            report("padding that was never submitted".into());
        }
        let transfer_count =
            block.padding_count + batches.iter().map(Batch::receipt_count).sum::<usize>();
        let max_transfer_count = self.genesis.validator_set().get_max_block_transfers();
        if transfer_count > max_transfer_count {
            report(format!(
                "{transfer_count} transfers, above the limit {max_transfer_count}"
            ));
        }
        let parameters = self.genesis.parameters();
        for (index, (&sequence, batch)) in block.sequences.iter().zip(&batches).enumerate() {
            // Check 8 compares resolutions with the submitted ones.
            if block.resolutions.contains_key(&index) {
                continue;
            }
            if std::mem::replace(&mut is_executed[sequence as usize], true) {
                report(format!("batch {sequence}, which executed before"));
            }
            if !self.plans[sequence as usize].has_valid_signature {
                report(format!("batch {sequence}, whose signature is invalid"));
            }
            let age_ms = i128::from(block.timestamp_ms) - i128::from(batch.key().id.timestamp_ms());
            if age_ms > parameters.batch_ttl_ms.into()
                || -age_ms > parameters.max_clock_skew_ms.into()
            {
                report(format!(
                    "batch {sequence} at age {age_ms} ms, outside its validity range"
                ));
            }
        }
        Some(batches)
    }
}
