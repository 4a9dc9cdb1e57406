//! Check 3: outcomes and balances equal those of a sequential replay, and the total is constant.

use saltmarsh_types::Height;
use saltmarsh_types::testing::LedgerModel;

use super::{Analysis, Check, Violations};
use crate::history::ReadResult;

impl Analysis<'_> {
    /// Replays the ledger, which also applies check 2 to each block.
    pub(super) fn check_ledger(&self, violations: &mut Violations) {
        let mut model = LedgerModel::new(self.genesis);
        let expected_total = model.supply();
        let mut balance_reads = Vec::new();
        for read in self.list_honest_reads() {
            let (validator, height) = (read.validator, read.finalized_height.unwrap_or_default());
            match read.result {
                ReadResult::Balance { account, balance } => balance_reads.push((height, validator, account, balance)),
                ReadResult::Supply { total } if total != expected_total => violations.add(
                    Check::Execution,
                    format_args!("validator {validator} has total {total} at height {height}; expected {expected_total}"),
                ),
                _ => {}
            }
        }
        balance_reads.sort_unstable_by(|left, right| right.cmp(left));
        let mut check_balances = |model: &LedgerModel,
                                  model_height,
                                  violations: &mut Violations| {
            while let Some((height, validator, account, balance)) =
                balance_reads.pop_if(|read| read.0 <= model_height)
            {
                let expected = model
                    .balances()
                    .get(account as usize)
                    .filter(|_| height == model_height);
                if expected != Some(&balance) {
                    violations.add(Check::Execution, format_args!(
                        "validator {validator} has balance {balance} for account {account} at height {height}; the replay has {expected:?}"
                    ));
                }
            }
        };

        let initial_height = self.workload.network.get_initial_height();
        for height in 0..=initial_height {
            for batch in self.traffic.build_generated_block(height, 0) {
                for transfer in &batch.transfers {
                    model.execute_transfer(batch.key.participant, transfer);
                }
            }
            check_balances(&model, height, violations);
        }
        let mut is_executed = vec![false; self.plans.len()];
        for (&height, block) in &self.ledger {
            let Some(batches) = self.check_block_batches(block, &mut is_executed, violations)
            else {
                // The state after an unknown batch is unknown.
                return;
            };
            let version = self.genesis.fields().protocol_version;
            model.start_block(Height(height), block.timestamp_ms, version);
            let mut expected = Vec::new();
            for batch in &batches {
                expected.extend(model.execute_batch(batch.key().participant, batch.content()));
            }
            let actual = block.outcomes.to_vec();
            let mut indexes = 0..actual.len().max(expected.len());
            if let Some(index) = indexes.find(|&index| actual.get(index) != expected.get(index)) {
                let (actual, expected) = (actual.get(index), expected.get(index));
                violations.add(Check::Execution, format_args!(
                    "transfer {index} of block {height} has outcome {actual:?}; the replay has {expected:?}"
                ));
            }
            check_balances(&model, height, violations);
        }
        // The remaining reads are from heights that the final ledger lacks.
        check_balances(&model, u64::MAX, violations);
    }
}
