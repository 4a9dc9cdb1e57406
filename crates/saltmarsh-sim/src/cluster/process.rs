//! One validator process: a driver, and the timers that run its tasks.

use std::collections::BTreeSet;
use std::mem;
use std::time::Duration;

use rand::Rng;
use saltmarsh_engine::sync::{MAX_UNREAD_BYTES, SyncMessage, SyncOutput, SyncPhase};
use saltmarsh_engine::{
    Components, Destination, Driver, EngineError, Now, PeerEvent, StepOutput, Task, TaskOutput,
};
use saltmarsh_ledger::{Admission, SubmitError};
use saltmarsh_types::{Batch, Encode, Incarnation};

use super::event::{Event, Input};
use super::{Cluster, NodeIndex};
use crate::coverage::CodePath;
use crate::trace::trace;
use crate::{Lane, Payload};

type Result<T = (), E = EngineError> = std::result::Result<T, E>;

const LANES: [Lane; 3] = [Lane::Consensus, Lane::Batch, Lane::Sync];

#[derive(Default)]
struct Timer {
    due_at: Option<Duration>,
    /// The end of the task's previous run.
    idle_at: Duration,
    /// Whether the task is due and has waited for the scheduler.
    is_scheduled: bool,
    /// The times of this timer's events in the queue, in descending order.
    queued_times: Vec<Duration>,
}

pub(super) struct Process {
    pub id: u64,
    pub node: NodeIndex,
    /// The inputs that arrived during the current pause.
    pub deferred_inputs: Option<Vec<Input>>,
    driver: Driver,
    pub started_at: Duration,
    timers: [Timer; Task::ALL.len()],
    /// Until this time a task occupies the share of a core that all tasks have under contention.
    core_idle_at: Duration,
    /// The messages of each lane that its task has yet to be charged for.
    received_counts: [u32; LANES.len()],
    connected_peers: BTreeSet<NodeIndex>,
    pub incarnation: Incarnation,
    /// The connected peers of other incarnations, which `connected_peers` excludes.
    foreign_peers: BTreeSet<NodeIndex>,
}

impl Process {
    pub fn components(&self) -> &Components {
        self.driver.components()
    }
}

impl Cluster {
    pub(super) fn spawn_process(&mut self, node: NodeIndex, driver: Driver) {
        let history = driver.components().services.block_store.restart_history();
        let mut process = Box::new(Process {
            incarnation: history.get_incarnation(),
            foreign_peers: BTreeSet::new(),
            id: self.allocate_id(),
            node,
            deferred_inputs: None,
            driver,
            started_at: self.time,
            timers: Default::default(),
            core_idle_at: Duration::ZERO,
            received_counts: Default::default(),
            connected_peers: BTreeSet::new(),
        });
        self.create_readers(node);
        self.schedule_tasks(&mut process);
        self.nodes[node].process = Some(process);
    }

    /// Submits `batch` as a client does. Returns `None` unless `node` serves clients.
    pub fn submit_batch(
        &mut self,
        node: NodeIndex,
        batch: &Batch,
    ) -> Option<Result<Admission, SubmitError>> {
        self.get_served_height(node)
            .filter(|_| !self.is_paused(node))?;
        let mut result = None;
        self.run_process(node, |cluster, process| {
            result = Some(
                process
                    .driver
                    .submit_batch(cluster.read_clocks(process), batch),
            );
            Ok(())
        });
        trace!(
            self,
            "node {node} is given batch {}: {result:?}",
            batch.key().id
        );
        result
    }

    /// Calls `action` if `node` is running, and ends the process if it fails.
    pub(super) fn run_process(
        &mut self,
        node: NodeIndex,
        action: impl FnOnce(&mut Self, &mut Process) -> Result,
    ) {
        let Some(mut process) = self.nodes[node].process.take() else {
            return;
        };
        let result = action(self, &mut process);
        if result.is_err() {
            // Other threads can read what the failed call has published.
            self.checker
                .check_state(node, &process.components().services);
        } else {
            self.schedule_tasks(&mut process);
        }
        self.nodes[node].process = Some(process);
        self.handle_result(node, result);
    }

    pub(super) fn handle_input(&mut self, node: NodeIndex, process_id: u64, input: Input) {
        let input = self.buffer_input(node, input);
        match &mut self.nodes[node].process {
            Some(process) if process.id == process_id => match &mut process.deferred_inputs {
                Some(inputs) => inputs.push(input),
                None => {
                    self.run_process(node, |cluster, process| cluster.apply_input(process, input))
                }
            },
            _ => {}
        }
    }

    fn read_clocks(&self, process: &Process) -> Now {
        Now {
            monotonic: self.time - process.started_at,
            unix_ms: self.get_unix_ms(process.node),
        }
    }

    fn apply_input(&mut self, process: &mut Process, input: Input) -> Result {
        let node = process.node;
        match input {
            Input::Connected(peer) if self.network.links[node][peer].is_foreign => {
                self.report_disconnection(process, peer)?;
                process.foreign_peers.insert(peer);
                self.report_foreign_peers(process);
            }
            Input::Connected(peer) => {
                self.report_disconnection(process, peer)?;
                trace!(self, "node {node} is connected to node {peer}");
                process.connected_peers.insert(peer);
                let propagation_time = self
                    .config
                    .wan
                    .as_ref()
                    .filter(|wan| !wan.has_tcp_proxies)
                    .map(|wan| wan.get_round_trip(node, peer));
                let round_trip =
                    propagation_time.unwrap_or_default() + *self.config.message_delay.start() * 2;
                process.driver.set_round_trip(self.get_id(peer), round_trip);
                if let Some(wan) = self.config.wan.as_ref().filter(|wan| wan.has_tcp_proxies) {
                    // The transport's probes pass through the proxies.
                    let services = &process.driver.components().services;
                    services.set_round_trip(self.get_id(peer), wan.get_round_trip(node, peer));
                }
                self.report_event(process, PeerEvent::Connected(self.get_id(peer)))?;
            }
            Input::Disconnected {
                peer,
                connection_id,
            } => {
                if self.network.get_connection_id(node, peer) <= Some(connection_id) {
                    self.report_disconnection(process, peer)?;
                }
            }
            Input::Message {
                sender,
                connection_id,
                payload,
            } => {
                if self.network.get_connection_id(sender, node) == Some(connection_id) {
                    self.receive_payload(process, sender, &payload)?;
                }
            }
            Input::Read(lane) => {
                for (sender, payload) in self.read_lane(node, process.id, lane) {
                    self.receive_payload(process, sender, &payload)?;
                }
            }
            Input::Timer(task) => {
                let timer = &mut process.timers[task as usize];
                timer.queued_times.pop();
                match timer.due_at.take() {
                    Some(due_at) if due_at > self.time => self.set_timer(process, task, due_at),
                    Some(_) if timer.idle_at.max(process.core_idle_at) > self.time => {
                        timer.idle_at = timer.idle_at.max(process.core_idle_at);
                        self.set_timer(process, task, self.time)
                    }
                    Some(_) => self.run_scheduled_task(process, task)?,
                    None => {}
                }
            }
        }
        Ok(())
    }

    /// Reports `event` on every lane.
    fn report_event(&self, process: &mut Process, event: PeerEvent) -> Result {
        let now = self.read_clocks(process);
        LANES
            .into_iter()
            .try_for_each(|lane| process.driver.handle_event(now, lane, event.clone()))
    }

    fn report_foreign_peers(&self, process: &mut Process) {
        let ids = process.foreign_peers.iter().map(|&peer| self.get_id(peer));
        let synchronizer = &mut process.driver.components_mut().synchronizer;
        synchronizer.set_foreign_peers(ids);
    }

    fn report_disconnection(&mut self, process: &mut Process, peer: NodeIndex) -> Result {
        if process.foreign_peers.remove(&peer) {
            self.report_foreign_peers(process);
        }
        if !process.connected_peers.remove(&peer) {
            return Ok(());
        }
        trace!(
            self,
            "node {} is disconnected from node {peer}", process.node
        );
        self.report_event(process, PeerEvent::Disconnected(self.get_id(peer)))
    }

    pub(super) fn receive_payload(
        &mut self,
        process: &mut Process,
        sender: NodeIndex,
        payload: &Payload,
    ) -> Result {
        trace!(
            self,
            "node {} receives from node {sender}: {payload}", process.node
        );
        if process.foreign_peers.contains(&sender) {
            let event = PeerEvent::ForeignMessage(self.get_id(sender), payload.bytes.clone());
            let now = self.read_clocks(process);
            return process.driver.handle_event(now, payload.lane, event);
        }
        let validator = &process.components().validator;
        self.checker
            .record_recovery_answer(process.node, sender, payload, validator);
        process.received_counts[payload.lane as usize] += 1;
        let cpu_time = self.config.cpu_costs.received_message;
        self.record_cpu_time(process.node, payload.get_type_name(), cpu_time);
        let event = PeerEvent::Message(self.get_id(sender), payload.bytes.clone());
        process
            .driver
            .handle_event(self.read_clocks(process), payload.lane, event)
    }

    /// Sets the timer of each task to its deadline or, if it has work, to its configured delay.
    fn schedule_tasks(&mut self, process: &mut Process) {
        for task in Task::ALL {
            let wake_time = process.driver.take_wake_time(task).map(|resume_at| {
                let time = match task {
                    Task::Checkpoint => self.draw_time(|config| &config.checkpoint_delay),
                    Task::Import => self.draw_time(|config| &config.import_delay),
                    _ => self.draw_time(|config| &config.step_delay),
                };
                time.max(process.started_at + resume_at)
            });
            let deadline = process
                .driver
                .get_deadline(task)
                .map(|deadline| process.started_at.saturating_add(deadline));
            if let Some(time) = wake_time.into_iter().chain(deadline).min() {
                self.set_timer(process, task, time);
            }
        }
    }

    /// Runs `task` at `time` at the latest.
    fn set_timer(&mut self, process: &mut Process, task: Task, time: Duration) {
        let timer = &mut process.timers[task as usize];
        let due_at = timer
            .due_at
            .unwrap_or(time)
            .min(time)
            .max(self.time)
            .max(timer.idle_at);
        timer.due_at = Some(due_at);
        if due_at < timer.queued_times.last().copied().unwrap_or(Duration::MAX) {
            timer.queued_times.push(due_at);
            let (node, process_id, input) = (process.node, process.id, Input::Timer(task));
            self.queue.push_event(
                due_at,
                Event::Input {
                    node,
                    process_id,
                    input,
                },
            );
        }
    }

    /// Runs `task`, which is due, after the scheduling delay of its host.
    fn run_scheduled_task(&mut self, process: &mut Process, task: Task) -> Result {
        let consensus = process.components().validator.get_consensus();
        let is_leader = consensus.is_some_and(|consensus| consensus.is_leader());
        let load = self.nodes[process.node].host_load;
        let max_delay = load.get_max_scheduling_delay(task, is_leader);
        let timer = &mut process.timers[task as usize];
        if mem::take(&mut timer.is_scheduled) || max_delay.is_zero() {
            return self.run_task(process, task);
        }
        timer.is_scheduled = true;
        timer.idle_at = self.time + self.random.random_range(Duration::ZERO..max_delay);
        self.set_timer(process, task, self.time);
        Ok(())
    }

    fn run_task(&mut self, process: &mut Process, task: Task) -> Result {
        let (node, now) = (process.node, self.read_clocks(process));
        self.checker.record_step(self.time, node, now.unix_ms);
        let earlier_counters = process.components().validator.counters();
        let earlier_sync_count = self.nodes[node].disk.get_sync_count();
        let probability = self.config.sync_overlap_probability;
        if task == Task::Consensus && probability > 0.0 {
            process
                .driver
                .set_sync_overlap(self.random.random_bool(probability));
        }
        if task == Task::Relay {
            let relay = &mut process.driver.components_mut().relay;
            relay.record_queued_bytes(|peer| {
                let recipients = self.find_nodes(peer).iter();
                let get_bytes = |&recipient| self.get_queued_bytes(node, recipient, Lane::Batch);
                recipients.map(get_bytes).sum()
            });
        }
        let output = process.driver.run_task(now, task)?;

        let counters = [earlier_counters, process.components().validator.counters()];
        let sync_count = self.nodes[node].disk.get_sync_count() - earlier_sync_count;
        let load = self.nodes[node].host_load;
        let disk_time =
            load.disk_sync.unwrap_or(self.config.cpu_costs.disk_sync) * sync_count as u32;
        let received_counts = &mut process.received_counts;
        let cpu_time = self.compute_cpu_time(node, &output, counters, received_counts);
        self.task_duration = disk_time;
        self.charge_cpu_time(node, cpu_time);
        self.dispatch_output(process, output);
        let duration = mem::take(&mut self.task_duration);
        // These two tasks share a thread.
        let thread_tasks: &[Task] = match task {
            Task::Consensus | Task::Import => &[Task::Consensus, Task::Import],
            _ => &[task],
        };
        for &task in thread_tasks {
            process.timers[task as usize].idle_at = self.time + duration;
        }
        if load.core_share.is_some() {
            process.core_idle_at = self.time + duration - disk_time;
        }
        Ok(())
    }

    fn dispatch_output(&mut self, process: &mut Process, output: TaskOutput) {
        let node = process.node;
        match output {
            TaskOutput::Consensus(output) => self.dispatch_step_output(process, output),
            TaskOutput::Sync(output) => self.dispatch_sync_output(process, output),
            TaskOutput::Relay(output) => {
                self.grant_bytes(node, Lane::Batch, &output.read_grants);
                for (peer, message) in output.messages {
                    let payload = Payload::from_bytes(Lane::Batch, message.to_bytes());
                    self.emit_payload(node, Destination::Peer(peer), payload);
                }
            }
            TaskOutput::Import { is_snapshot } => {
                let path = if is_snapshot {
                    CodePath::SnapshotImport
                } else {
                    CodePath::BlockImport
                };
                trace!(self, "node {node} applies a {path:?}");
                self.checker.record_path(node, path);
                self.checker
                    .check_state(node, &process.components().services);
            }
            TaskOutput::Checkpoint(height) => {
                trace!(self, "node {node} computes checkpoint {height}")
            }
            TaskOutput::None => {}
        }
    }

    fn dispatch_step_output(&mut self, process: &Process, output: StepOutput) {
        let (node, components) = (process.node, process.components());
        for block in &output.finalized {
            let header = &block.header;
            trace!(
                self,
                "node {node} finalizes {:.6} height={} view={}/{}",
                block.digest,
                header.height,
                header.epoch,
                header.view
            );
        }
        self.checker
            .check_step(node, &components.validator, &components.services, &output);
        self.apply_consensus_grants(node, &output.read_grants);
        for (destination, message) in output.messages {
            self.emit_payload(node, destination, Payload::from_message(message));
        }
        self.checker.check_step_votes(node);
        // A step that has more to do has not judged its timers yet.
        if let Some(consensus) = components.validator.get_consensus()
            && components.validator.get_deadline() > self.time - process.started_at
        {
            self.checker
                .check_finalization_timer(self.time, node, consensus);
        }
        for (peer, suspension) in output.suspensions {
            self.checker
                .record_path(node, CodePath::ConsensusSuspension);
            self.suspend_peer(node, peer, suspension.duration);
        }
    }

    fn dispatch_sync_output(&mut self, process: &Process, output: SyncOutput) {
        let (node, synchronizer) = (process.node, &process.components().synchronizer);
        if let Some(validators) = &output.validator_set {
            self.nodes[node].authenticated_epoch = validators.epoch();
        }
        if !output.messages.is_empty() && synchronizer.get_progress().phase == SyncPhase::Backfill {
            self.checker.record_path(node, CodePath::Backfill);
        }
        for (peer, message) in output.messages {
            let is_congested = |&recipient: &NodeIndex| {
                self.get_unsent_bytes(node, recipient, Lane::Sync) > MAX_UNREAD_BYTES
            };
            if matches!(message, SyncMessage::Response { .. })
                && self.find_nodes(peer).iter().any(is_congested)
            {
                continue;
            }
            let payload = Payload::from_bytes(Lane::Sync, message.to_bytes());
            self.emit_payload(node, Destination::Peer(peer), payload);
        }
        for (peer, duration) in output.suspensions {
            self.checker.record_path(node, CodePath::SyncSuspension);
            self.suspend_peer(node, peer, duration);
        }
    }
}
