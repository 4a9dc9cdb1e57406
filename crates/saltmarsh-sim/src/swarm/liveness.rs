//! The end of a run (P5): exactly a quorum must finalize, and then every validator must recover.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};
use saltmarsh_consensus::Body;
use saltmarsh_engine::{Activity, Services};
use saltmarsh_types::testing::build_transfer;
use saltmarsh_types::{Epoch, Height, ParticipantId, View, VoteKind};
use strum::{EnumIter, IntoStaticStr};

use super::Run;
use super::faults::Fault;
use crate::checker::{compute_fault_budget, compute_quorum};
use crate::trace::trace;
use crate::{FilterAction, LinkState, NodeIndex};

const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// The time for a quorum to catch up and finalize, apart from the terms of faulty leaders.
const RESUMPTION_TIMEOUT: Duration = Duration::from_secs(12);
/// The term of a faulty leader takes this long, or 2T if the faults have raised T (L3).
const MIN_FAULTY_TERM_DURATION: Duration = Duration::from_secs(2);
/// The time for each stage of the recovery of all validators, with the adversary active.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(60);
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Debug, Clone, Copy, EnumIter, IntoStaticStr)]
#[strum(serialize_all = "snake_case", prefix = "conclusion/")]
pub(crate) enum Conclusion {
    /// Safety held, a quorum resumed, and all honest validators recovered.
    Recovered,
    /// Safety held. More than f validators were Byzantine or had lost data, so P5 did not apply.
    NoIntactQuorum,
    /// Safety held until an undetectable rollback made more than f validators faulty.
    FaultBudgetExceeded,
}

impl Run {
    pub(super) fn check_liveness(&mut self) -> Result<Conclusion, Conclusion> {
        self.end_faults()?;
        let has_intact_quorum = self.check_resumption()?;
        self.cluster.heal_network();
        if !has_intact_quorum {
            self.run_for(Duration::from_secs(2))?;
            return Ok(Conclusion::NoIntactQuorum);
        }
        self.reset_clocks();
        self.check_recovery()?;
        self.check_execution()?;
        self.check_backfill()?;
        self.check_withholding()?;
        self.check_restarts()?;
        Ok(Conclusion::Recovered)
    }

    fn end_faults(&mut self) -> Result<(), Conclusion> {
        self.actions.clear();
        self.triggered_faults.clear();
        for node in self.cluster.list_nodes() {
            self.cluster.clear_disk_fault(node);
            self.cluster.resume_node(node);
            self.cluster.start_node(node);
        }
        if self.plan.faults.contains(&Fault::LongPartition) {
            self.cluster
                .checker
                .coverage
                .record_event(Fault::LongPartition);
            let (half, state) = (
                Vec::from_iter(self.cluster.list_nodes().step_by(2)),
                self.draw_link_failure(),
            );
            self.cluster.heal_network();
            self.cluster.partition_nodes(&half, state);
            let duration = self.draw_delay(Duration::from_secs(600));
            let max_height = self.cluster.chain().get_height().0 + 20;
            // Twins and membership changes can leave a quorum in one half.
            self.poll_until(duration, |run| {
                run.cluster.chain().get_height().0 > max_height
            })?;
            // The transport closes a connection that is silent for this long.
            self.cluster.partition_nodes(&half, LinkState::Disconnected);
        }
        if self.random.random() {
            self.reset_clocks();
        }
        Ok(())
    }

    fn reset_clocks(&mut self) {
        self.cluster
            .list_nodes()
            .for_each(|node| self.cluster.set_clock_offset(node, 0));
    }

    /// Returns whether `condition` held within `timeout`.
    fn poll_until(
        &mut self,
        timeout: Duration,
        mut condition: impl FnMut(&mut Self) -> bool,
    ) -> Result<bool, Conclusion> {
        let deadline = self.cluster.get_time() + timeout;
        while !condition(self) {
            if self.cluster.get_time() >= deadline {
                return Ok(false);
            }
            self.run_for(POLL_INTERVAL)?;
        }
        Ok(true)
    }

    fn wait_until(
        &mut self,
        timeout: Duration,
        violation: &str,
        condition: impl FnMut(&mut Self) -> bool,
    ) -> Result<(), Conclusion> {
        assert!(
            self.poll_until(timeout, condition)?,
            "{violation} within {timeout:?}\n{}",
            self.cluster.describe_nodes()
        );
        Ok(())
    }

    fn get_epoch(&self, node: NodeIndex) -> Epoch {
        self.cluster
            .get_validator(node)
            .expect("all nodes are running")
            .validators()
            .epoch()
    }

    fn list_honest_members(&self, epoch: Epoch) -> Vec<NodeIndex> {
        let members = self
            .cluster
            .chain()
            .get_validator_set(epoch)
            .members()
            .iter();
        let nodes = members.map(|member| self.cluster.find_nodes(member.id)[0]);
        nodes
            .filter(|&node| !self.cluster.checker.is_byzantine(node))
            .collect()
    }

    pub(super) fn list_latest_honest_members(&self) -> Vec<NodeIndex> {
        self.list_honest_members(self.cluster.chain().get_latest_validator_set().epoch())
    }

    /// Returns the epoch and view of the block that `node` serves.
    fn get_served_position(&self, node: NodeIndex) -> Option<(Epoch, View)> {
        let header = &self
            .cluster
            .chain()
            .get_block(self.cluster.get_served_height(node)?)
            .header;
        Some((header.epoch, header.view))
    }

    /// Isolates all honest validators but a quorum of intact ones, each of which must then serve a
    /// block of a later view than any has entered. Returns `false` if there is no such quorum.
    pub(super) fn check_resumption(&mut self) -> Result<bool, Conclusion> {
        loop {
            let mut intact_nodes: Vec<_> = self
                .cluster
                .list_nodes()
                .filter(|&node| self.cluster.checker.is_intact(node))
                .collect();
            intact_nodes.shuffle(&mut self.random);
            let Some(epoch) = intact_nodes.iter().map(|&node| self.get_epoch(node)).max() else {
                return Ok(false);
            };
            // One node must know that the epoch has started. It is a member if possible.
            let members = self.list_honest_members(epoch);
            let informed_node = intact_nodes
                .iter()
                .copied()
                .max_by_key(|node| (self.get_epoch(*node), members.contains(node)));
            intact_nodes.retain(|node| members.contains(node));
            intact_nodes.sort_by_key(|&node| Some(node) != informed_node);
            let validator_count = self
                .cluster
                .chain()
                .get_validator_set(epoch)
                .validator_count();
            let Some(quorum) = intact_nodes.get(..compute_quorum(validator_count)) else {
                return Ok(false);
            };

            self.cluster.heal_network();
            trace!(
                self.cluster,
                "quorum {quorum:?} of epoch {epoch} must resume"
            );
            let (byzantine_nodes, honest_nodes): (Vec<_>, Vec<_>) = self
                .cluster
                .list_nodes()
                .partition(|&node| self.cluster.checker.is_byzantine(node));
            for node in honest_nodes {
                if !quorum.contains(&node) && Some(node) != informed_node {
                    let state = self.draw_link_failure();
                    self.cluster.partition_nodes(&[node], state);
                }
            }
            // The adversary stays connected. Its votes may help, so it sometimes withholds them.
            if self.random.random_ratio(1, 3) {
                self.cluster.add_filter(move |envelope| {
                    match byzantine_nodes.contains(&envelope.sender)
                        && envelope.payload.get_body() != Some(&Body::Status)
                    {
                        true => FilterAction::Drop,
                        false => FilterAction::Deliver,
                    }
                });
            }
            self.withhold_messages(&VoteKind::ALL);
            let started_at = self.cluster.get_time();
            let start_position = quorum
                .iter()
                .filter_map(|&node| Some((self.get_epoch(node), self.cluster.get_view(node)?)))
                .max();
            let fault_budget = compute_fault_budget(validator_count) as u32;
            let term_duration = quorum
                .iter()
                .filter_map(|&node| self.cluster.get_consensus(node))
                .map(|consensus| 2 * consensus.get_timeouts().view_timeout)
                .fold(MIN_FAULTY_TERM_DURATION, Duration::max);
            let timeout = RESUMPTION_TIMEOUT + term_duration * fault_budget;
            let has_epoch_ended =
                |run: &Self| quorum.iter().any(|&node| run.get_epoch(node) > epoch);
            self.wait_until(
                timeout,
                &format!("P5: quorum {quorum:?} serves no new block"),
                |run| {
                    has_epoch_ended(run)
                        || quorum
                            .iter()
                            .all(|&node| run.get_served_position(node) > start_position)
                },
            )?;
            if !has_epoch_ended(self) {
                let duration = self.cluster.get_time() - started_at;
                self.resumption_time = self.resumption_time.max(Some(duration));
                return Ok(true);
            }
        }
    }

    fn has_intact_quorum(&self) -> bool {
        let members = self.list_latest_honest_members().into_iter();
        members
            .filter(|&node| self.cluster.checker.is_intact(node))
            .count()
            >= compute_quorum(
                self.cluster
                    .chain()
                    .get_latest_validator_set()
                    .validator_count(),
            )
    }

    /// Like [`Self::wait_until`], but a validator set change that leaves no intact quorum ends the run.
    fn wait_for_stage(
        &mut self,
        violation: &str,
        mut condition: impl FnMut(&mut Self) -> bool,
    ) -> Result<(), Conclusion> {
        self.wait_until(RECOVERY_TIMEOUT, violation, |run| {
            !run.has_intact_quorum() || condition(run)
        })?;
        self.has_intact_quorum()
            .then_some(())
            .ok_or(Conclusion::NoIntactQuorum)
    }

    /// Every honest member must vote, and serve everything that any node has finalized (P2).
    pub(super) fn check_recovery(&mut self) -> Result<(), Conclusion> {
        let height = self.cluster.chain().get_height();
        self.wait_for_stage(
            &format!("recovery: not every member votes and serves height {height}"),
            |run| {
                run.list_latest_honest_members().into_iter().all(|node| {
                    run.cluster.get_served_height(node) >= Some(height)
                        && run
                            .cluster
                            .get_validator(node)
                            .is_some_and(|validator| validator.get_activity() == Activity::Voting)
                })
            },
        )
    }

    /// A client that keeps submitting must have a batch executed.
    pub(super) fn check_execution(&mut self) -> Result<(), Conclusion> {
        let (mut keys, mut next_attempt_at) = (Vec::new(), Duration::ZERO);
        self.wait_for_stage("execution: no new batch executes", |run| {
            if run.cluster.get_time() >= next_attempt_at {
                next_attempt_at = run.cluster.get_time() + RETRY_INTERVAL;
                let id = run.draw_batch_id(0);
                let batch = run.cluster.test_network().sign_transfers(
                    ParticipantId(0),
                    id,
                    vec![build_transfer(0, 1, 0)],
                );
                let node = *run
                    .list_latest_honest_members()
                    .choose(&mut run.random)
                    .expect("a quorum is honest");
                run.cluster.submit_batch(node, &batch);
                keys.push(batch.key());
            }
            keys.iter()
                .any(|key| run.cluster.chain().find_batch(key).is_some())
        })
    }

    /// If an honest member lacks nothing, all must repair their history (P2). A payload may stay
    /// missing only if no honest member has it and at most f of them have pruned it.
    pub(super) fn check_backfill(&mut self) -> Result<(), Conclusion> {
        let (mut repaired_nodes, mut next_attempt_at) = (Vec::new(), Duration::ZERO);
        let mut complete_nodes = Vec::new();
        self.wait_for_stage("backfill: not every member repairs its history", |run| {
            if run.cluster.get_time() < next_attempt_at {
                return false;
            }
            next_attempt_at = run.cluster.get_time() + RETRY_INTERVAL;
            let members = run.list_latest_honest_members();
            let member_services = Vec::from_iter(members.iter().map(|&node| {
                let services = run.cluster.get_services(node);
                services.expect("all nodes are running").clone()
            }));
            let validators = run.cluster.chain().get_latest_validator_set();
            let fault_budget = compute_fault_budget(validators.validator_count());
            let is_lost = |height| is_payload_lost(&member_services, fault_budget, height);
            for (&node, services) in members.iter().zip(&member_services) {
                if !complete_nodes.contains(&node)
                    && run.cluster.checker.check_history(node, services, is_lost)
                {
                    repaired_nodes.push(node);
                    if services.block_store.list_missing_ranges().is_empty() {
                        complete_nodes.push(node);
                    }
                }
            }
            !members.iter().any(|node| complete_nodes.contains(node))
                || members.iter().all(|node| repaired_nodes.contains(node))
        })
    }
}

/// Whether no member stores the payload at `height`, and at most `fault_budget` have pruned it.
fn is_payload_lost(members: &[Arc<Services>], fault_budget: usize, height: Height) -> bool {
    let contains_height =
        |ranges: Vec<RangeInclusive<Height>>| ranges.iter().any(|range| range.contains(&height));
    let mut stores = members.iter().map(|services| &services.block_store);
    let pruned_count = stores
        .clone()
        .filter(|store| !contains_height(store.list_missing_ranges().payloads))
        .count();
    pruned_count <= fault_budget
        && !stores.any(|store| contains_height(store.list_available_ranges()))
}
