//! The time that a validator's work takes. By default, each task has a core of its own.

use std::collections::BTreeMap;
use std::mem;
use std::time::Duration;

use saltmarsh_consensus::{Body, Counters};
use saltmarsh_engine::{Lane, StepOutput, Task, TaskOutput};
use saltmarsh_types::VoteKind;

use super::{Cluster, NodeIndex};
use crate::payload::get_vote;

/// A fair scheduler serves a busy thread later, and the leader's batch thread verifies every batch.
const LEADER_DELAY_FACTOR: u32 = 3;

/// The default costs nothing.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct CpuCosts {
    pub received_message: Duration,
    pub sent_message: Duration,
    pub signature: Duration,
    pub verification: Duration,
    /// Erasure coding, hashing and execution of a block, per byte of its payload.
    pub payload_byte: Duration,
    /// The wait for the disk, which is no CPU time.
    pub disk_sync: Duration,
}

impl CpuCosts {
    /// The measured profile of a validator with Falcon-512.
    pub const MEASURED: Self = Self {
        received_message: Duration::from_micros(7),
        sent_message: Duration::from_micros(15),
        signature: Duration::from_micros(450),
        verification: Duration::from_micros(3),
        payload_byte: Duration::from_nanos(18),
        disk_sync: Duration::from_millis(2),
    };
}

/// How other work on its machine slows a validator. The default is an idle machine.
#[derive(Debug, Clone, Copy, Default, PartialEq)]
pub struct HostLoad {
    /// Replaces [`CpuCosts::disk_sync`].
    pub disk_sync: Option<Duration>,
    /// Replaces [`CpuCosts::received_message`] on the consensus lane.
    pub consensus_message: Option<Duration>,
    /// All tasks of the validator take turns on this share of one core.
    pub core_share: Option<f64>,
    /// The longest time for which a step of the consensus thread waits for the scheduler.
    pub consensus_delay: Duration,
    /// The same for the batch thread.
    pub relay_delay: Duration,
}

impl HostLoad {
    pub(super) fn get_max_scheduling_delay(self, task: Task, is_leader: bool) -> Duration {
        match task {
            Task::Consensus => self.consensus_delay,
            Task::Relay if is_leader => self.relay_delay * LEADER_DELAY_FACTOR,
            Task::Relay => self.relay_delay,
            _ => Duration::ZERO,
        }
    }
}

impl Cluster {
    pub fn set_host_load(&mut self, node: NodeIndex, load: HostLoad) {
        self.nodes[node].host_load = load;
    }

    /// Adds `cpu_time` to the running task of `node`.
    pub(super) fn charge_cpu_time(&mut self, node: NodeIndex, cpu_time: Duration) {
        let state = &mut self.nodes[node];
        state.cpu_time += cpu_time;
        self.task_duration += match state.host_load.core_share {
            Some(share) => cpu_time.div_f64(share),
            None => cpu_time,
        };
    }

    /// Returns the CPU time of the task of `output`, without sending. `counters` are from before and
    /// after it, and it clears its lane's entry of `received_counts`.
    pub(super) fn compute_cpu_time(
        &mut self,
        node: NodeIndex,
        output: &TaskOutput,
        counters: [Counters; 2],
        received_counts: &mut [u32],
    ) -> Duration {
        let (costs, [earlier, later]) = (self.config.cpu_costs, counters);
        let consensus_message = self.nodes[node].host_load.consensus_message;
        let mut take_reading_time = |lane: Lane| {
            let cost = consensus_message.filter(|_| lane == Lane::Consensus);
            cost.unwrap_or(costs.received_message) * mem::take(&mut received_counts[lane as usize])
        };
        match output {
            TaskOutput::Consensus(output) => {
                let signature_count = later.signed_votes.saturating_sub(earlier.signed_votes);
                let verification_count = later
                    .vote_verifications
                    .saturating_sub(earlier.vote_verifications);
                let work = [
                    ("signing", costs.signature * signature_count as u32),
                    (
                        "vote_verification",
                        costs.verification * verification_count as u32,
                    ),
                    (
                        "execution",
                        costs.payload_byte * self.count_executed_bytes(node, output),
                    ),
                ];
                let times = work.map(|(name, time)| self.record_cpu_time(node, name, time));
                take_reading_time(Lane::Consensus) + times.iter().sum()
            }
            TaskOutput::Relay(output) => {
                let time = costs.verification * output.verification_count as u32;
                take_reading_time(Lane::Batch)
                    + self.record_cpu_time(node, "batch_verification", time)
            }
            TaskOutput::Sync(_) => take_reading_time(Lane::Sync),
            _ => Duration::ZERO,
        }
    }

    /// Returns the size of the payloads that `node` has built or decoded in the step of `output`.
    /// A decoded block is charged with the first finalize vote for it.
    fn count_executed_bytes(&self, node: NodeIndex, output: &StepOutput) -> u32 {
        let headers = output.messages.iter().filter_map(|(_, message)| {
            let vote = &get_vote(&message.body)?.vote;
            let header = match &message.body {
                Body::Proposal(proposal) => &proposal.header,
                _ if vote.kind == VoteKind::Finalize => {
                    self.checker.get_proposed_header(&vote.digest)?
                }
                _ => return None,
            };
            (!self.checker.has_sent_vote(node, vote)).then_some((vote.digest, header.payload_size))
        });
        BTreeMap::from_iter(headers).values().sum()
    }
}
