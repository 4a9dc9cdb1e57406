//! Runs one host's validators, applies the workload's faults to them, and records what they did.

mod contention;
mod followers;
mod processes;
mod resources;
mod schedule;
mod terms;

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{Receiver, channel};
use std::time::Duration;

use anyhow::Result;
use saltmarsh_types::{Decode, Header};

use self::followers::Followers;
use self::processes::Processes;
use self::resources::ResourceMeter;
use self::schedule::{Action, FaultSchedule};
use self::terms::TermTracker;
use crate::clock::{MILLISECOND, Microseconds, RunClock};
use crate::emulator::Emulator;
use crate::history::{
    FaultChange, Finalization, MachineUsage, ProcessChange, ProcessEvent, Record, Recorder, Role,
    TermEndVote,
};
use crate::network::Network;
use crate::usage::{CoreTicks, read_route_mtu};
use crate::validator::ValidatorEvent;

/// How often the supervisor looks for exited processes and for the end of the run.
const POLL_INTERVAL: Microseconds = 100 * MILLISECOND;

/// Dropping it kills the validators.
pub struct Host<'a> {
    network: &'a Network,
    validators: BTreeSet<usize>,
    output_directory: &'a Path,
    processes: Processes,
    followers: Followers<'a>,
    schedule: FaultSchedule<'a>,
    meter: ResourceMeter,
    start_ticks: CoreTicks,
    terms: TermTracker,
    emulator: Option<Emulator>,
    events: Receiver<(usize, ValidatorEvent)>,
}

impl<'a> Host<'a> {
    /// Installs the generated chain and starts `validators`, which write to the network's directory.
    /// A workload with links requires [`crate::emulator::enter_network_namespace`].
    pub fn start(
        network: &'a Network,
        validators: BTreeSet<usize>,
        output_directory: &'a Path,
    ) -> Result<Self> {
        network.configure_validators(&validators)?;
        network.install_chain(&validators)?;
        eprintln!("starting {} validators", validators.len());
        let (event_sender, events) = channel();
        let links = network.workload.links.as_ref();
        let node_count = network.workload.network.validators + network.workload.followers.len();
        let mut host = Self {
            followers: Followers::generate(network, &output_directory.join("logs"))?,
            emulator: links
                .map(|links| Emulator::start(links, node_count))
                .transpose()?,
            network,
            output_directory,
            processes: Processes::new(
                network,
                &validators,
                &output_directory.join("logs"),
                event_sender,
            )?,
            schedule: FaultSchedule::new(&network.workload, &network.genesis),
            meter: ResourceMeter::new(network)?,
            start_ticks: CoreTicks::default(),
            terms: TermTracker::new(network.genesis.validator_set()),
            validators,
            events,
        };
        host.update_processes()?;
        host.followers.update_processes(Microseconds::MIN)?;
        Ok(host)
    }

    /// Waits until the started validators serve clients, if they are a quorum.
    pub fn wait_until_ready(&mut self, timeout: Duration) -> Result<()> {
        let running_validators = self
            .validators
            .iter()
            .filter(|&&validator| self.processes.get_state(validator).is_running);
        if running_validators.count() >= self.network.genesis.validator_set().quorum() {
            self.processes.cluster.wait_until_ready(timeout)?;
            self.followers.processes.cluster.wait_until_ready(timeout)?;
        }
        Ok(())
    }

    /// Supervises the validators until `should_stop` returns true, and returns the history file.
    pub fn run(
        mut self,
        clock: RunClock,
        mut should_stop: impl FnMut() -> bool,
    ) -> Result<PathBuf> {
        let recorder = self.network.create_recorder(
            self.output_directory,
            Role::Host,
            &self.validators,
            &clock,
        )?;
        for &entry in &self.network.workload.contentions {
            contention::spawn_busy_loops(entry, clock)?;
        }
        let mut next_poll_us = clock.get_time_us();
        loop {
            while let Some((action, validators)) = self.schedule.pop_action(clock.get_time_us()) {
                self.perform_action(action, &validators & &self.validators, &clock, &recorder)?;
            }
            if clock.get_time_us() >= next_poll_us {
                next_poll_us = clock.get_time_us() + POLL_INTERVAL;
                self.record_exits(&clock, &recorder);
                self.followers.update_processes(clock.get_time_us())?;
                self.followers.record_blocks(&clock, &recorder);
                if should_stop() {
                    break;
                }
            }
            let wake_us = self
                .schedule
                .get_next_time_us()
                .map_or(next_poll_us, |time_us| time_us.min(next_poll_us));
            if let Ok((validator, event)) =
                self.events.recv_timeout(clock.get_duration_until(wake_us))
            {
                self.handle_event(validator, event, &clock, &recorder);
            }
        }
        for &validator in &self.validators {
            record_process_change(
                &recorder,
                validator,
                clock.get_time_us(),
                ProcessEvent::Killed,
            );
        }
        for usage in self.meter.list_usages() {
            recorder.append_record(Record::Resources(usage));
        }
        recorder.finish()
    }

    fn perform_action(
        &mut self,
        action: Action,
        validators: BTreeSet<usize>,
        clock: &RunClock,
        recorder: &Recorder,
    ) -> Result<()> {
        match action {
            Action::StartMeasurement => {
                if let Some(emulator) = &mut self.emulator {
                    emulator.take_statistics()?;
                }
                self.start_ticks = CoreTicks::read_since(CoreTicks::default())?;
                self.meter.start_measurement(&self.processes, &validators);
            }
            Action::EndMeasurement => {
                if let Some(emulator) = &mut self.emulator {
                    recorder.append_record(Record::Emulator(emulator.take_statistics()?));
                }
                let ticks = CoreTicks::read_since(self.start_ticks)?;
                self.meter.end_measurement(&self.processes, &validators);
                let members = self.network.genesis.validator_set().members().iter();
                let mtu_bytes = members
                    .filter_map(|member| read_route_mtu(&member.peer_address).ok())
                    .min();
                recorder.append_record(Record::Machine(MachineUsage { ticks, mtu_bytes }));
            }
            Action::CopyDisks(fault_index) => {
                for validator in validators {
                    self.processes.copy_data(validator, fault_index)?;
                }
            }
            Action::ApplyFault(fault_index) | Action::UndoFault(fault_index) => {
                let is_active = action == Action::ApplyFault(fault_index);
                let kind = self.network.workload.faults[fault_index].kind;
                if is_active && kind.suspends_metrics() {
                    self.meter.add_samples(&self.processes, &validators);
                }
                let time_us = clock.get_time_us();
                for validator in self.update_processes()? {
                    record_process_change(
                        recorder,
                        validator,
                        clock.get_time_us(),
                        ProcessEvent::Killed,
                    );
                }
                if is_active && kind.loses_votes() {
                    for &validator in &validators {
                        self.processes.replace_data(validator, fault_index)?;
                    }
                }
                recorder.append_record(Record::Fault(FaultChange {
                    fault_index,
                    is_active,
                    time_us,
                    validators,
                }));
            }
        }
        Ok(())
    }

    /// Brings every process to the state that the active faults require. Returns the killed ones.
    fn update_processes(&mut self) -> Result<Vec<usize>> {
        let states = self
            .validators
            .iter()
            .map(|&validator| (validator, self.schedule.get_required_state(validator)));
        let changes: Vec<_> = states
            .filter(|(validator, state)| self.processes.get_state(*validator) != state)
            .collect();
        let killed: Vec<_> = changes
            .iter()
            .filter(|(_, state)| !state.is_running)
            .map(|change| change.0)
            .collect();
        self.processes.cluster.kill_validators(&killed);
        killed
            .iter()
            .for_each(|&validator| self.meter.reset_process(validator));
        for (validator, state) in changes {
            self.processes.set_state(validator, state)?;
        }
        Ok(killed)
    }

    fn record_exits(&mut self, clock: &RunClock, recorder: &Recorder) {
        for &validator in &self.validators {
            if let Some(status) = self.processes.cluster.get_exit_status(validator) {
                // This clears the status. Only the end of a later fault restarts the validator.
                self.processes.cluster.kill_validator(validator);
                record_process_change(
                    recorder,
                    validator,
                    clock.get_time_us(),
                    ProcessEvent::Exited(status.to_string()),
                );
            }
        }
    }

    fn handle_event(
        &mut self,
        validator: usize,
        event: ValidatorEvent,
        clock: &RunClock,
        recorder: &Recorder,
    ) {
        match event {
            ValidatorEvent::Started { unix_us } => {
                record_process_change(
                    recorder,
                    validator,
                    clock.convert_unix_us(unix_us),
                    ProcessEvent::Started,
                );
            }
            ValidatorEvent::Finalized(block) => {
                let header = Header::from_bytes(block.encoded_header)
                    .expect("the validator process runs this binary");
                let proposed_us = clock.convert_unix_ms(header.timestamp_ms);
                if let Some(start) = self.terms.handle_header(&header, clock) {
                    recorder.append_record(Record::TermStart(start));
                }
                self.schedule
                    .handle_finalization(&header, proposed_us, clock.get_time_us());
                recorder.append_record(Record::Finalization(Finalization {
                    height: header.height.0,
                    block: header.compute_digest().into(),
                    proposed_us,
                    validator,
                    time_us: clock.convert_unix_us(block.unix_us),
                    voted_us: block
                        .voted_unix_us
                        .map(|unix_us| clock.convert_unix_us(unix_us)),
                }));
            }
            ValidatorEvent::AbandonedTerm {
                unix_us,
                term,
                leader,
                cause,
            } => {
                recorder.append_record(Record::TermEndVote(TermEndVote {
                    validator,
                    time_us: clock.convert_unix_us(unix_us),
                    term,
                    leader,
                    cause,
                }));
            }
            ValidatorEvent::Actions(counts) => self.meter.add_byzantine_actions(validator, counts),
        }
    }
}

fn record_process_change(
    recorder: &Recorder,
    validator: usize,
    time_us: Microseconds,
    event: ProcessEvent,
) {
    recorder.append_record(Record::Process(ProcessChange {
        validator,
        time_us,
        event,
    }));
}
