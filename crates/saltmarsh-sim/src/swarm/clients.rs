//! Clients that submit transfers and validator set changes.

use rand::Rng;
use rand::seq::IndexedRandom;
use saltmarsh_types::testing::{
    build_batch_id, build_key_rotation, build_membership_change, build_protocol_change,
    build_transfer,
};
use saltmarsh_types::{
    AccountId, Batch, BatchId, MAX_TRANSFERS, ParticipantId, ProtocolVersion, Transfer, ValidatorId,
};
use strum::{EnumIter, IntoStaticStr, VariantArray};

use super::faults::Fault;
use super::{Run, choose_value};
use crate::checker::compute_fault_budget;
use crate::{NodeIndex, get_schemes};

#[derive(Debug, Clone, Copy, EnumIter, VariantArray, IntoStaticStr)]
#[strum(serialize_all = "snake_case", prefix = "submission/")]
pub(super) enum Submission {
    New,
    Duplicate,
    /// An earlier key with other transfers.
    Conflict,
    /// Its ID expires at about the current time.
    Expiring,
    /// Its ID becomes valid at about the current time.
    Premature,
    /// Issuances and redemptions.
    Authority,
}

impl Run {
    pub(super) fn schedule_next_submission(&mut self) {
        let delay = self.draw_delay(self.plan.max_submission_gap);
        self.schedule_action(delay, |run| {
            let submission = *Submission::VARIANTS
                .choose(&mut run.random)
                .expect("variants exist");
            let batch = run.build_submission(submission);
            for _ in 0..run.random.random_range(1..=2) {
                let node = run.random.random_range(run.cluster.list_nodes());
                let is_answered = run.cluster.submit_batch(node, &batch).is_some();
                run.cluster
                    .checker
                    .coverage
                    .record_event_if(is_answered, submission);
            }
            run.submitted_batches.push(batch);
            if run.plan.has_holds {
                let batch = run.build_hold_batch();
                let node = run.random.random_range(run.cluster.list_nodes());
                run.cluster.submit_batch(node, &batch);
                run.submitted_batches.push(batch);
            }
            run.schedule_next_submission();
        });
    }

    /// Returns a new ID whose time is `offset_ms` after the true time or, if later, the chain's.
    pub(super) fn draw_batch_id(&mut self, offset_ms: i64) -> BatchId {
        let chain = self.cluster.chain();
        let now_ms = self
            .cluster
            .get_true_unix_ms()
            .max(chain.get_block(chain.get_height()).header.timestamp_ms);
        build_batch_id(
            now_ms.saturating_add_signed(offset_ms),
            self.random.random(),
        )
    }

    fn build_submission(&mut self, submission: Submission) -> Batch {
        let parameters = self.cluster.config().genesis.parameters;
        let mut participant = ParticipantId(
            self.random
                .random_range(0..self.cluster.config().genesis.participant_count),
        );
        let recent_count = choose_value(&mut self.random, [2, usize::MAX]);
        let recent_batches =
            &self.submitted_batches[self.submitted_batches.len().saturating_sub(recent_count)..];
        let jitter_ms = self.random.random_range(-200..600);
        let id = match (submission, recent_batches.choose(&mut self.random)) {
            (Submission::Duplicate, Some(batch)) => return batch.clone(),
            (Submission::Conflict, Some(batch)) => {
                participant = batch.key().participant;
                batch.key().id
            }
            (Submission::Expiring, _) => {
                self.draw_batch_id(jitter_ms - parameters.batch_ttl_ms as i64)
            }
            (Submission::Premature, _) => {
                self.draw_batch_id(parameters.max_clock_skew_ms as i64 - jitter_ms)
            }
            (Submission::Authority, _) => {
                participant = ParticipantId::AUTHORITY;
                self.draw_batch_id(0)
            }
            _ => self.draw_batch_id(0),
        };
        let transfers = (0..self.random.random_range(1..=4))
            .map(|_| self.draw_transfer())
            .collect();
        if self.plan.protocol_version >= ProtocolVersion::V5 {
            let content = self.draw_version_5_content(participant, transfers);
            return self
                .cluster
                .test_network()
                .sign_batch(participant, id, &content);
        }
        self.cluster
            .test_network()
            .sign_transfers(participant, id, transfers)
    }

    /// Returns a transfer whose accounts may be unknown, and whose amount may overdraw or overflow.
    fn draw_transfer(&mut self) -> Transfer {
        let account_count = self.cluster.config().genesis.account_count;
        let [payer, payee] =
            [(); 2].map(|()| match self.random.random_range(0..account_count + 3) {
                account if account <= account_count => account,
                _ => AccountId::ISSUANCE.0,
            });
        let max_amount = choose_value(&mut self.random, [10, 500, 500, 2000, u64::MAX]);
        build_transfer(payer, payee, self.random.random_range(0..=max_amount))
    }

    pub(super) fn submit_full_block(&mut self, node: NodeIndex) {
        let batch = self
            .cluster
            .build_batch(vec![build_transfer(0, 1, 1); MAX_TRANSFERS]);
        self.cluster.submit_batch(node, &batch);
    }

    /// Submits the change `fault`, which concerns `node`, unless the resulting set could not
    /// tolerate the faulty validators. Returns whether any node accepted it.
    pub(super) fn submit_validator_change(&mut self, fault: Fault, node: NodeIndex) -> bool {
        let (validators, id) = (
            self.cluster.chain().get_latest_validator_set().clone(),
            self.cluster.get_id(node),
        );
        if validators.find_index(id).is_none() {
            return false;
        }
        let (removed_ids, added_count) = match fault {
            Fault::ValidatorAddition => (vec![], self.random.random_range(1..=2)),
            Fault::ValidatorRemoval => (vec![id], self.random.random_range(0..=1)),
            _ => (vec![], 0),
        };
        let next_count = validators.validator_count() + added_count as usize - removed_ids.len();
        let faulty_count = match self.plan.has_unlimited_disk_loss {
            true => self.cluster.checker.count_faulty_validators(),
            false => self.count_impaired_validators(None),
        };
        if next_count == 0 || compute_fault_budget(next_count) < faulty_count {
            return false;
        }
        self.fault_budget = self.fault_budget.min(compute_fault_budget(next_count));

        let change = if fault == Fault::KeyRotation {
            self.key_generation += 1;
            build_key_rotation(&validators, id, self.key_generation)
        } else if fault == Fault::ProtocolChange {
            let version = self.plan.protocol_version;
            build_protocol_change(&validators, version, |parameters| {
                if validators.rules().has_large_blocks {
                    parameters.max_block_transfers =
                        choose_value(&mut self.random, [4000, 4001, 32_000]);
                }
                parameters.block_interval_ms = choose_value(&mut self.random, [50, 100, 400]);
                parameters.term_duration_ms = choose_value(&mut self.random, [400, 1000]);
            })
        } else {
            let new_scheme = get_schemes()
                .into_iter()
                .find(|&scheme| fault == Fault::SchemeChange && scheme != validators.scheme());
            build_membership_change(&validators, &removed_ids, added_count, new_scheme)
        };
        let first_id = validators.fields().next_validator_id.0;
        for added_id in (first_id..first_id + added_count).map(ValidatorId) {
            if self.cluster.find_nodes(added_id).is_empty() {
                let added_node = self.cluster.add_node(added_id);
                self.handle_exit(added_node);
            }
        }
        let batch = change
            .build_batch(self.draw_batch_id(0))
            .expect("the change is within the size limit");
        let mut nodes = self
            .cluster
            .list_nodes()
            .cycle()
            .skip(node)
            .take(self.cluster.list_nodes().len());
        nodes.any(|node| matches!(self.cluster.submit_batch(node, &batch), Some(Ok(_))))
    }
}
