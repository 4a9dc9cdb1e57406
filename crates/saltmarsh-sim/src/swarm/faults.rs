//! The fault schedule, and the faults of processes and clocks.

use std::time::Duration;

use rand::Rng;
use rand::seq::IndexedRandom;
use saltmarsh_consensus::Body;
use saltmarsh_types::VoteKind;
use strum::{EnumIter, IntoStaticStr, VariantArray};

use super::{Run, choose_value};
use crate::trace::trace;
use crate::{DiskFault, Lane, NodeIndex, SentMessage};

#[derive(Debug, Clone, Copy, PartialEq, Eq, EnumIter, IntoStaticStr)]
#[strum(serialize_all = "snake_case", prefix = "fault/")]
pub(super) enum Fault {
    MessageLoss,
    MessageReordering,
    /// For each view and vote kind, a random subset of nodes gets the votes late or never.
    VotePartition,
    LinkDelay,
    ConnectionReset,
    Partition,
    OneWayPartition,
    /// The fault period ends with up to ten minutes in which no quorum is connected.
    LongPartition,
    Pause,
    ClockStep,
    Kill,
    PowerLoss,
    ClusterPowerLoss,
    CrashAtWrite,
    CrashAtStart,
    FailedSync,
    FullDisk,
    Wipe,
    /// A node is wiped when it alone has entered the latest view.
    WipeWhileAhead,
    /// A wiped node reaches only Byzantine peers, and honest ones that lag by several views.
    WipeAmongLaggingPeers,
    Corruption,
    Rollback,
    FullBlock,
    KeyRotation,
    ValidatorAddition,
    ValidatorRemoval,
    SchemeChange,
    /// New timing parameters, with an upgrade to the latest protocol version.
    ProtocolChange,
}

impl Fault {
    /// Returns the relative probability that a run enables this fault. Expensive ones are rare.
    pub fn get_weight(self) -> f64 {
        match self {
            Self::LongPartition | Self::FullBlock => 0.02,
            Self::ValidatorAddition
            | Self::ValidatorRemoval
            | Self::SchemeChange
            | Self::ClusterPowerLoss => 0.5,
            Self::WipeWhileAhead | Self::WipeAmongLaggingPeers => 0.2,
            Self::VotePartition => 1.6,
            _ => 1.0,
        }
    }
}

/// A message that sets off a fault at its sender. Uniformly random times rarely hit these windows.
#[derive(Debug, Clone, Copy, EnumIter, VariantArray, IntoStaticStr)]
#[strum(serialize_all = "snake_case", prefix = "trigger/")]
pub(super) enum Trigger {
    Proposal,
    NotarizeVote,
    NullifyVote,
    FinalizeVote,
    EpochBoundaryVote,
    RecoveryRequest,
    RecoveryResponse,
    SyncMessage,
}

impl Run {
    pub(super) fn schedule_next_fault(&mut self) {
        let Some(&fault) = self.plan.faults.choose(&mut self.random) else {
            return;
        };
        let delay = self.draw_delay(self.plan.max_fault_gap);
        self.schedule_action(delay, move |run| {
            if run.random.random() {
                let node = run.random.random_range(run.cluster.list_nodes());
                run.inject_fault(fault, node);
            } else {
                run.triggered_faults.extend(
                    Trigger::VARIANTS
                        .choose(&mut run.random)
                        .map(|&trigger| (trigger, fault)),
                );
            }
            run.schedule_next_fault();
        });
    }

    fn matches_trigger(&self, trigger: Trigger, sent: &SentMessage) -> bool {
        let (body, vote) = (
            sent.payload.get_body(),
            sent.payload.get_vote().map(|signed| &signed.vote),
        );
        let has_kind = |kind| vote.is_some_and(|vote| vote.kind == kind);
        match trigger {
            Trigger::Proposal => matches!(body, Some(Body::Proposal(_))),
            Trigger::NotarizeVote => has_kind(VoteKind::Notarize),
            Trigger::NullifyVote => has_kind(VoteKind::Nullify),
            Trigger::FinalizeVote => has_kind(VoteKind::Finalize),
            Trigger::EpochBoundaryVote => vote
                .and_then(|vote| self.cluster.checker.get_proposed_header(&vote.digest))
                .is_some_and(|header| has_kind(VoteKind::Finalize) && header.is_epoch_boundary()),
            Trigger::RecoveryRequest => matches!(body, Some(Body::RecoveryRequest { .. })),
            Trigger::RecoveryResponse => matches!(body, Some(Body::RecoveryResponse { .. })),
            Trigger::SyncMessage => sent.payload.lane == Lane::Sync,
        }
    }

    pub(super) fn fire_triggers(&mut self, messages: &[SentMessage]) {
        let matching_entry = messages.iter().find_map(|sent| {
            let index = self
                .triggered_faults
                .iter()
                .position(|entry| self.matches_trigger(entry.0, sent))?;
            Some((index, sent.sender))
        });
        if let Some((index, node)) = matching_entry {
            let (trigger, fault) = self.triggered_faults.remove(index);
            self.cluster.checker.coverage.record_event(trigger);
            // Some recipients have the message by then, and others do not.
            let delay = self.draw_delay(*self.cluster.config().message_delay.end());
            self.schedule_action(delay, move |run| run.inject_fault(fault, node));
        }
    }

    /// Returns the length of a fault: within a view, a few views, or enough to need catch-up.
    pub(super) fn draw_fault_duration(&mut self) -> Duration {
        let maximum_ms = choose_value(&mut self.random, [20, 300, 1500, 1500, 8000]);
        self.draw_delay(Duration::from_millis(maximum_ms))
    }

    pub(super) fn schedule_undo(&mut self, undo: impl FnOnce(&mut Self) + 'static) {
        let duration = self.draw_fault_duration();
        self.schedule_action(duration, undo);
    }

    fn inject_fault(&mut self, fault: Fault, node: NodeIndex) {
        trace!(self.cluster, "fault {fault:?} is drawn for node {node}");
        let mut is_applied = true;
        match fault {
            Fault::MessageLoss | Fault::MessageReordering => self.inject_random_filter(fault),
            Fault::VotePartition => self.inject_vote_partition(),
            Fault::LinkDelay => self.inject_link_delay(node),
            Fault::ConnectionReset => self.inject_connection_resets(node),
            Fault::Partition | Fault::OneWayPartition => self.inject_partition(fault, node),
            Fault::LongPartition => is_applied = false,
            Fault::Pause => {
                self.cluster.pause_node(node);
                self.schedule_undo(move |run| run.cluster.resume_node(node));
            }
            Fault::ClockStep => {
                let limit_ms = choose_value(&mut self.random, [300, 8000, 3_600_000]);
                self.cluster
                    .set_clock_offset(node, self.random.random_range(-limit_ms..=limit_ms));
            }
            Fault::Kill => self.cluster.kill_node(node),
            Fault::PowerLoss => self.cluster.cut_power(node),
            Fault::ClusterPowerLoss => self.cluster.list_nodes().for_each(|node| {
                self.cluster.cut_power(node);
                let delay = self.draw_delay(Duration::from_millis(300));
                self.schedule_start(node, delay);
            }),
            Fault::CrashAtWrite => self.cluster.inject_disk_fault(
                node,
                DiskFault::FailAfterOperations(self.random.random_range(0..30)),
            ),
            Fault::CrashAtStart => {
                self.cluster.kill_node(node);
                self.cluster.inject_disk_fault(
                    node,
                    DiskFault::FailAfterOperations(self.random.random_range(0..60)),
                );
            }
            Fault::FailedSync => self.cluster.inject_disk_fault(
                node,
                DiskFault::FailAfterSyncs(self.random.random_range(0..12)),
            ),
            Fault::FullDisk => self.cluster.inject_disk_fault(
                node,
                DiskFault::FullAfterBytes(self.random.random_range(0..2000)),
            ),
            Fault::Wipe | Fault::Corruption | Fault::Rollback => {
                is_applied = self.inject_disk_loss(fault, node)
            }
            Fault::WipeWhileAhead => self.inject_wipe_while_ahead(node),
            Fault::WipeAmongLaggingPeers => self.inject_wipe_among_lagging_peers(node),
            Fault::FullBlock => self.submit_full_block(node),
            Fault::KeyRotation
            | Fault::ValidatorAddition
            | Fault::ValidatorRemoval
            | Fault::ProtocolChange
            | Fault::SchemeChange => is_applied = self.submit_validator_change(fault, node),
        }
        self.cluster
            .checker
            .coverage
            .record_event_if(is_applied, fault);
        self.handle_exit(node);
    }

    /// Schedules the start of `node` if it has stopped. A failed write may have been a power loss.
    pub(super) fn handle_exit(&mut self, node: NodeIndex) {
        if self.cluster.is_running(node) || self.restarting_nodes.contains(&node) {
            return;
        }
        if self.cluster.get_exit_error(node).is_some() && self.random.random() {
            self.cluster.cut_power(node);
        }
        let delay = self.draw_fault_duration();
        self.schedule_start(node, delay);
    }

    pub(super) fn schedule_start(&mut self, node: NodeIndex, delay: Duration) {
        if self.restarting_nodes.insert(node) {
            self.schedule_action(delay, move |run| {
                run.restarting_nodes.remove(&node);
                run.cluster.start_node(node);
                run.handle_exit(node);
            });
        }
    }
}
