//! Clients that run the SDK's [`Dispatcher`] against all validators, faulty ones included.
//!
//! A request takes the one-way delay of the WAN, after two round trips for a new connection.
//! Bandwidth, TCP's slow start and the CPU time of the API are not modelled.

mod server;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use saltmarsh_dispatch::{
    Action, Answer, AttemptId, COPY_ANSWER_DELAY, Dispatcher, Failure, NetworkConfig, SubmissionId,
    SubmissionRequest,
};
use saltmarsh_types::{Batch, BatchKey, Parameters, ValidatorId};

pub use self::server::IngressFault;
use self::server::{ApiServers, Request, Response};
use super::clients::draw_zipf_index;
use super::{STARTUP_DURATION, Scenario};
use crate::{Cluster, NodeIndex, WanConfig};

const CLIENT_ZIPF_EXPONENT: f64 = 1.0;
/// The mean time after which the SDK closes an unused connection to a validator without a role.
const IDLE_TIMEOUT: Duration = Duration::from_millis(7500);
const HEALTH_CHECK_TIMEOUT: Duration = Duration::from_secs(5);
/// The interval at which validators look for batches to acknowledge.
const SERVER_POLL_INTERVAL: Duration = Duration::from_millis(2);

#[derive(Debug, Clone, Copy, clap::Args)]
#[command(next_help_heading = "SDK clients")]
pub struct SdkOptions {
    /// Submit through this many SDK clients [default: directly to honest validators]
    #[arg(long = "sdk-clients", value_parser = clap::value_parser!(u32).range(1..=10_000))]
    pub client_count: Option<u32>,
    /// Each participant always uses the same one of them [default: a random one for each batch]
    #[arg(long = "client-per-participant", requires = "client_count")]
    pub has_client_per_participant: bool,
    /// What the faulty validators do to clients from the onset. Without an attack, f validators are faulty in this only
    #[arg(long, value_enum, requires = "client_count")]
    pub ingress_fault: Option<IngressFault>,
    /// Without an attack, select those f by region, the last one first, instead of at random
    #[arg(long = "faulty-region", requires = "ingress_fault")]
    pub has_faulty_region: bool,
    /// Kill all validators at the onset, and restart them after this time
    #[arg(long, requires = "client_count")]
    pub outage_s: Option<u64>,
}

/// Totals over all SDK clients.
#[derive(Debug, Clone, Default, PartialEq)]
pub struct SdkSummary {
    pub batch_count: usize,
    /// The requests that contained a batch.
    pub request_count: usize,
    /// Those of them that a validator declined.
    pub refusal_count: usize,
    /// Of the time from a batch's submission to its first refusal.
    pub refusal_p99: Duration,
    /// The batches that took more than a second.
    pub slow_batch_count: usize,
    /// These two count from the onset.
    pub handshake_count: usize,
    pub primary_change_count: usize,
    /// The requests on which an [`IngressFault`] acted.
    pub fault_action_count: usize,
}

impl SdkSummary {
    pub fn get_requests_per_batch(&self) -> f64 {
        self.request_count as f64 / self.batch_count.max(1) as f64
    }
}

impl fmt::Display for SdkSummary {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "SDK: {:.2} requests per batch, {} refused, p99 after {} ms; {:.2}% of the batches above 1 s; since the onset {} handshakes, {} changes of primary, {} faulty answers",
            self.get_requests_per_batch(),
            self.refusal_count,
            self.refusal_p99.as_millis(),
            100.0 * self.slow_batch_count as f64 / self.batch_count.max(1) as f64,
            self.handshake_count,
            self.primary_change_count,
            self.fault_action_count,
        )
    }
}

/// Client `i` is in the region of node `i`.
type ClientIndex = usize;

struct Client {
    dispatcher: Dispatcher,
    /// With the time of submission.
    batches: BTreeMap<SubmissionId, (Batch, Duration)>,
    copies: BTreeSet<AttemptId>,
    /// When each connection was established, and last used.
    connections: BTreeMap<NodeIndex, (Duration, Duration)>,
    pending_checks: BTreeMap<NodeIndex, Duration>,
    primary: Option<ValidatorId>,
    deadline: Duration,
}

enum Event {
    Request(Request),
    Response(Response),
    HealthCheckTimeout,
}

pub(super) struct SdkClients {
    random: ChaCha8Rng,
    wan: WanConfig,
    clients: Vec<Client>,
    has_client_per_participant: bool,
    servers: ApiServers,
    onset_time: Duration,
    next_poll_at: Duration,
    /// By time and sequence number.
    events: BTreeMap<(Duration, usize), (ClientIndex, NodeIndex, Event)>,
    event_count: usize,
    deadlines: BTreeSet<(Duration, ClientIndex)>,
    acknowledged_keys: Vec<BatchKey>,
    first_refusal_delays: BTreeMap<BatchKey, Duration>,
    summary: SdkSummary,
}

impl SdkClients {
    /// Returns `None` unless `scenario` has SDK clients.
    pub fn new(scenario: &Scenario) -> Option<Self> {
        let mut random = ChaCha8Rng::seed_from_u64(scenario.seed);
        random.set_stream(2);
        let parameters = scenario.build_config().genesis.parameters;
        let block_interval = Duration::from_millis(parameters.block_interval_ms);
        let create_client = |_| {
            let mut dispatcher = Dispatcher::new(random.random());
            dispatcher.set_config(NetworkConfig {
                validators: (0..scenario.validator_count as u32)
                    .map(ValidatorId)
                    .collect(),
                block_interval,
                batch_ttl: Duration::from_millis(Parameters::default().batch_ttl_ms),
                are_validators_trusted: false,
            });
            Client {
                dispatcher,
                batches: BTreeMap::new(),
                copies: BTreeSet::new(),
                connections: BTreeMap::new(),
                pending_checks: BTreeMap::new(),
                primary: None,
                deadline: STARTUP_DURATION / 2,
            }
        };
        let clients: Vec<_> = (0..scenario.sdk.client_count?).map(create_client).collect();
        let onset_time = STARTUP_DURATION + Duration::from_secs(scenario.onset_s);
        Some(Self {
            servers: ApiServers::new(scenario, onset_time, &mut random),
            deadlines: clients
                .iter()
                .map(|client| client.deadline)
                .zip(0..)
                .collect(),
            random,
            wan: WanConfig::default(),
            clients,
            has_client_per_participant: scenario.sdk.has_client_per_participant,
            onset_time,
            next_poll_at: Duration::ZERO,
            events: BTreeMap::new(),
            event_count: 0,
            acknowledged_keys: Vec::new(),
            first_refusal_delays: BTreeMap::new(),
            summary: SdkSummary::default(),
        })
    }

    pub fn get_summary(&self) -> SdkSummary {
        let mut delays = Vec::from_iter(self.first_refusal_delays.values().copied());
        delays.sort_unstable();
        SdkSummary {
            refusal_p99: delays
                .get(delays.len() * 99 / 100)
                .copied()
                .unwrap_or_default(),
            fault_action_count: self.servers.fault_action_count,
            ..self.summary
        }
    }

    pub fn get_deadline(&self) -> Duration {
        let event_at = self.events.keys().next().map(|key| key.0);
        let timer_at = self.deadlines.first().map(|entry| entry.0);
        event_at
            .into_iter()
            .chain(timer_at)
            .fold(self.next_poll_at, Duration::min)
    }

    pub fn submit_batch(&mut self, now: Duration, batch: Batch) {
        let index = match self.has_client_per_participant {
            true => batch.key().participant.0 as usize % self.clients.len(),
            false => draw_zipf_index(&mut self.random, self.clients.len(), CLIENT_ZIPF_EXPONENT),
        };
        let client = &mut self.clients[index];
        let request = SubmissionRequest {
            batch_size_bytes: Some(batch.encoding().len()),
            first_validator: None,
        };
        let id = client.dispatcher.start_submission(now, request);
        client.batches.insert(id, (batch, now));
        self.summary.batch_count += 1;
        self.perform_actions(now, index);
    }

    /// Returns the batches that have been acknowledged since the previous call.
    pub fn run_due_events(&mut self, cluster: &mut Cluster) -> Vec<BatchKey> {
        let now = cluster.get_time();
        if self.next_poll_at <= now {
            self.next_poll_at = now + SERVER_POLL_INTERVAL;
            self.servers.poll(cluster);
        }
        while let Some(entry) = self
            .events
            .first_entry()
            .filter(|entry| entry.key().0 <= now)
        {
            let (index, node, event) = entry.remove();
            match event {
                Event::Request(request) => {
                    self.servers.handle_request(cluster, index, node, request)
                }
                Event::Response(response) => self.handle_response(now, index, node, response),
                Event::HealthCheckTimeout => {
                    if self.clients[index].pending_checks.get(&node) == Some(&now) {
                        self.handle_response(now, index, node, Response::Health(None));
                    }
                }
            }
        }
        while let Some(&(_, index)) = self.deadlines.first().filter(|entry| entry.0 <= now) {
            let dispatcher = &mut self.clients[index].dispatcher;
            if now < STARTUP_DURATION {
                // As `Client::connect` does.
                dispatcher.select_for_read(now, |_| Some(0));
            }
            dispatcher.handle_timeout(now);
            self.perform_actions(now, index);
        }
        for (index, node, response) in std::mem::take(&mut self.servers.responses) {
            let (round_trip, client) = (self.wan.get_round_trip(index, node), &self.clients[index]);
            let mut arrival_at = now + round_trip / 2;
            if let Response::Body(id, Answer::Executed { .. }) = response
                && client.copies.contains(&id)
            {
                // The client then downloads the certificate.
                arrival_at += COPY_ANSWER_DELAY + round_trip;
            }
            self.push_event(arrival_at, index, node, Event::Response(response));
        }
        std::mem::take(&mut self.acknowledged_keys)
    }

    fn push_event(&mut self, time: Duration, index: ClientIndex, node: NodeIndex, event: Event) {
        self.event_count += 1;
        self.events
            .insert((time, self.event_count), (index, node, event));
    }

    fn handle_response(
        &mut self,
        now: Duration,
        index: ClientIndex,
        node: NodeIndex,
        response: Response,
    ) {
        let (client, validator) = (&mut self.clients[index], ValidatorId(node as u32));
        match response {
            Response::Health(None) | Response::Body(_, Answer::Failed(Failure::Down)) => {
                client.connections.remove(&node);
            }
            Response::Health(Some(_)) | Response::Head(..) => {
                let round_trip = self.wan.get_round_trip(index, node);
                client.dispatcher.record_round_trip(validator, round_trip);
            }
            Response::Body(..) => {}
        }
        match response {
            Response::Health(is_ready) => {
                client.pending_checks.remove(&node);
                client.dispatcher.handle_health(now, validator, is_ready);
            }
            Response::Head(id, acceptance) => {
                client.dispatcher.handle_acceptance(now, id, acceptance)
            }
            Response::Body(id, answer) => {
                client.dispatcher.handle_answer(now, id, answer);
                if let Answer::Declined { .. } = answer
                    && let Some((batch, submitted_at)) = client.batches.get(&id.submission)
                {
                    self.summary.refusal_count += 1;
                    let delay = self.first_refusal_delays.entry(batch.key());
                    delay.or_insert(now - *submitted_at);
                }
                if let Answer::Executed { .. } = answer
                    && let Some((batch, submitted_at)) = client.batches.remove(&id.submission)
                {
                    client.dispatcher.remove_submission(id.submission);
                    self.acknowledged_keys.push(batch.key());
                    self.summary.slow_batch_count +=
                        usize::from((now - submitted_at).as_secs() >= 1);
                }
            }
        }
        self.perform_actions(now, index);
    }

    fn perform_actions(&mut self, now: Duration, index: ClientIndex) {
        while let client = &mut self.clients[index]
            && let Some(action) = client.dispatcher.poll_action()
        {
            let get_node = |id: AttemptId| id.validator.0 as NodeIndex;
            let (node, request) = match action {
                Action::Submit(id) | Action::Copy(id) => {
                    self.summary.request_count += 1;
                    if action == Action::Copy(id) {
                        client.copies.insert(id);
                    }
                    let batch = client.batches[&id.submission].0.clone();
                    (get_node(id), Request::Submit(id, batch))
                }
                Action::Cancel(id) => (get_node(id), Request::Cancel(id)),
                Action::CheckHealth(validator) => {
                    let (node, deadline) = (validator.0 as NodeIndex, now + HEALTH_CHECK_TIMEOUT);
                    client.pending_checks.insert(node, deadline);
                    self.push_event(deadline, index, node, Event::HealthCheckTimeout);
                    (node, Request::Health)
                }
            };
            self.send_request(now, index, node, request);
        }
        let client = &mut self.clients[index];
        if let Some(primary) = client.dispatcher.get_primary()
            && client.primary.replace(primary) != Some(primary)
        {
            self.summary.primary_change_count += usize::from(now >= self.onset_time);
        }
        self.deadlines.remove(&(client.deadline, index));
        client.deadline = client
            .dispatcher
            .get_deadline(now)
            .map_or(Duration::MAX, |time| time.max(now));
        self.deadlines.insert((client.deadline, index));
    }

    fn send_request(
        &mut self,
        now: Duration,
        index: ClientIndex,
        node: NodeIndex,
        request: Request,
    ) {
        let (client, round_trip) = (
            &mut self.clients[index],
            self.wan.get_round_trip(index, node),
        );
        let is_member = || {
            client
                .dispatcher
                .list_members(now)
                .contains(&ValidatorId(node as u32))
        };
        let established_at = match client.connections.get(&node) {
            Some(&(established_at, used_at)) if now < used_at + IDLE_TIMEOUT || is_member() => {
                established_at
            }
            _ => {
                self.summary.handshake_count += usize::from(now >= self.onset_time);
                now + 2 * round_trip
            }
        };
        client.connections.insert(node, (established_at, now));
        let arrival_at = now.max(established_at) + round_trip / 2;
        self.push_event(arrival_at, index, node, Event::Request(request));
    }
}
