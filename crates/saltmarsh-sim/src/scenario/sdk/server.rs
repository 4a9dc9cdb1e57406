//! A model of each validator's API, over the real engine.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use rand::seq::SliceRandom;
use rand_chacha::ChaCha8Rng;
use saltmarsh_dispatch::{Acceptance, Answer, AttemptId, Failure};
use saltmarsh_ledger::SubmitError;
use saltmarsh_types::{Batch, BatchKey, Height};

use super::ClientIndex;
use crate::checker::compute_fault_budget;
use crate::{Attack, Cluster, NodeIndex, Scenario, WanConfig};

const FAULT_DELAY: Duration = Duration::from_millis(400);
/// Less than the SDK's margin for reordering.
const SHORT_FAULT_DELAY: Duration = Duration::from_millis(190);
const ALTERNATION_INTERVAL_S: u64 = 5;
const RETRY_DELAY: Duration = Duration::from_millis(250);

#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum IngressFault {
    /// Accept batches and drop them, but acknowledge those that execute anyway
    Drop,
    /// Drop one batch in five
    DropSome,
    /// Drop for 5 s, and then behave for 5 s
    Alternate,
    /// Forward batches after 400 ms
    Delay,
    /// Forward batches after 190 ms
    ShortDelay,
    /// Drop batches, and never complete an acknowledgement
    Withhold,
    /// Forward batches, but never complete an acknowledgement
    WithholdOnly,
    /// Answer with a false proof
    Lie,
    /// Claim to be overloaded
    Decline,
    /// Pass health checks, and ignore submissions
    Ignore,
    /// Answer nothing
    Silent,
    /// Reset every connection
    Reset,
}

pub(super) enum Request {
    Health,
    Submit(AttemptId, Batch),
    Cancel(AttemptId),
}

#[derive(Clone, Copy)]
pub(super) enum Response {
    Health(Option<bool>),
    Head(AttemptId, Acceptance),
    Body(AttemptId, Answer),
}

#[derive(Default, Clone)]
struct Server {
    height: Option<Height>,
    waiters: BTreeMap<(ClientIndex, AttemptId), BatchKey>,
}

pub(super) struct ApiServers {
    servers: Vec<Server>,
    fault: Option<IngressFault>,
    /// The validators that are faulty toward clients only.
    faulty_nodes: Vec<NodeIndex>,
    onset_time: Duration,
    outage: Option<Range<Duration>>,
    delayed_batches: VecDeque<(Duration, NodeIndex, Batch)>,
    pub responses: Vec<(ClientIndex, NodeIndex, Response)>,
    pub fault_action_count: usize,
}

impl ApiServers {
    pub fn new(scenario: &Scenario, onset_time: Duration, random: &mut ChaCha8Rng) -> Self {
        let mut faulty_nodes = Vec::from_iter(0..scenario.validator_count);
        faulty_nodes.shuffle(random);
        if scenario.sdk.has_faulty_region {
            let region_count = WanConfig::default().round_trips.len();
            faulty_nodes.sort_by_key(|node| std::cmp::Reverse(node % region_count));
        }
        faulty_nodes.truncate(match scenario.attack {
            Attack::None => compute_fault_budget(scenario.validator_count),
            _ => 0,
        });
        let outage_duration = scenario.sdk.outage_s.map(Duration::from_secs);
        Self {
            servers: vec![Server::default(); scenario.validator_count],
            fault: scenario.sdk.ingress_fault,
            faulty_nodes,
            onset_time,
            outage: outage_duration.map(|duration| onset_time..onset_time + duration),
            delayed_batches: VecDeque::new(),
            responses: Vec::new(),
            fault_action_count: 0,
        }
    }

    fn get_fault(&self, cluster: &Cluster, node: NodeIndex) -> Option<IngressFault> {
        let elapsed = cluster.get_time().checked_sub(self.onset_time)?;
        let is_faulty = cluster.checker.is_byzantine(node) || self.faulty_nodes.contains(&node);
        let is_suspended = self.fault == Some(IngressFault::Alternate)
            && elapsed.as_secs() / ALTERNATION_INTERVAL_S % 2 == 1;
        self.fault.filter(|_| is_faulty && !is_suspended)
    }

    /// Applies the outage, and answers the requests whose batch is final or whose validator stopped.
    pub fn poll(&mut self, cluster: &mut Cluster) {
        let now = cluster.get_time();
        if self.outage.take_if(|outage| outage.end <= now).is_some() {
            cluster.start_all_nodes();
        } else if self
            .outage
            .as_ref()
            .is_some_and(|outage| outage.contains(&now))
        {
            cluster
                .list_nodes()
                .for_each(|node| cluster.kill_node(node));
        }
        while self
            .delayed_batches
            .front()
            .is_some_and(|entry| entry.0 <= now)
            && let Some((_, node, batch)) = self.delayed_batches.pop_front()
        {
            cluster.submit_batch(node, &batch);
        }
        for node in cluster.list_nodes() {
            let height = cluster.get_served_height(node);
            let previous_height = std::mem::replace(&mut self.servers[node].height, height);
            if previous_height != height || !cluster.is_running(node) {
                for ((index, id), key) in std::mem::take(&mut self.servers[node].waiters) {
                    self.answer_or_wait(cluster, index, id, key, true);
                }
            }
        }
    }

    fn answer_or_wait(
        &mut self,
        cluster: &Cluster,
        index: ClientIndex,
        id: AttemptId,
        key: BatchKey,
        is_new: bool,
    ) {
        use IngressFault::{Ignore, Reset, Silent, Withhold, WithholdOnly};
        let node = id.validator.0 as NodeIndex;
        let answer = match (
            self.get_fault(cluster, node),
            cluster.chain().find_batch(&key),
        ) {
            _ if !cluster.is_running(node) => Some(Answer::Failed(Failure::Down)),
            (Some(Reset), _) => Some(Answer::Failed(Failure::Down)),
            (Some(Withhold | WithholdOnly | Ignore | Silent), _) => None,
            (_, height) => height
                .filter(|_| height <= cluster.get_served_height(node))
                .map(|_| Answer::Executed { is_new }),
        };
        match answer {
            Some(answer) => self
                .responses
                .push((index, node, Response::Body(id, answer))),
            None => self.servers[node].waiters.extend([((index, id), key)]),
        }
    }

    pub fn handle_request(
        &mut self,
        cluster: &mut Cluster,
        index: ClientIndex,
        node: NodeIndex,
        request: Request,
    ) {
        let fault = self.get_fault(cluster, node);
        self.fault_action_count += usize::from(fault.is_some());
        if cluster.is_paused(node) || fault == Some(IngressFault::Silent) {
            return;
        }
        let height = cluster
            .get_served_height(node)
            .filter(|_| fault != Some(IngressFault::Reset));
        let acceptance =
            height
                .zip(cluster.get_services(node))
                .map(|(finalized_height, services)| Acceptance {
                    finalized_height,
                    is_ready: services.has_connected_quorum(),
                });
        match request {
            Request::Health => {
                let is_ready = acceptance.map(|acceptance| acceptance.is_ready);
                self.responses
                    .push((index, node, Response::Health(is_ready)));
            }
            Request::Cancel(id) => {
                self.servers[node].waiters.remove(&(index, id));
            }
            Request::Submit(..) if fault == Some(IngressFault::Ignore) => {}
            Request::Submit(id, batch) => {
                let result =
                    acceptance
                        .ok_or(Answer::Failed(Failure::Down))
                        .and_then(|acceptance| {
                            self.admit_batch(cluster, node, &batch)?;
                            Ok(acceptance)
                        });
                let response = result.map_or_else(
                    |answer| Response::Body(id, answer),
                    |head| Response::Head(id, head),
                );
                self.responses.push((index, node, response));
                if result.is_ok() {
                    self.answer_or_wait(cluster, index, id, batch.key(), false);
                }
            }
        }
    }

    fn admit_batch(
        &mut self,
        cluster: &mut Cluster,
        node: NodeIndex,
        batch: &Batch,
    ) -> Result<(), Answer> {
        use IngressFault::{Alternate, Decline, Delay, Drop, DropSome, Lie, ShortDelay, Withhold};
        let retry_delay = match self.get_fault(cluster, node) {
            Some(Drop | Alternate | Withhold) => return Ok(()),
            Some(DropSome) if batch.digest().0[0].is_multiple_of(5) => return Ok(()),
            Some(fault @ (Delay | ShortDelay)) => {
                let delay = if fault == Delay {
                    FAULT_DELAY
                } else {
                    SHORT_FAULT_DELAY
                };
                self.delayed_batches
                    .push_back((cluster.get_time() + delay, node, batch.clone()));
                return Ok(());
            }
            Some(Lie) => return Err(Answer::Failed(Failure::Faulty)),
            Some(Decline) => RETRY_DELAY,
            _ if cluster.chain().find_batch(&batch.key()).is_some() => return Ok(()),
            _ => match cluster.submit_batch(node, batch) {
                Some(Ok(_)) => return Ok(()),
                Some(Err(SubmitError::Overloaded { retry_after_ms, .. })) => {
                    Duration::from_millis(retry_after_ms)
                }
                _ => RETRY_DELAY,
            },
        };
        Err(Answer::Declined { retry_delay })
    }
}
