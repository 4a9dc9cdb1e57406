//! The validator processes of one host, and their data directories.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::os::fd::OwnedFd;
use std::os::unix::fs::MetadataExt;
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::sync::mpsc::Sender;

use anyhow::{Context, Result};
use rustix::process::{Pid, WaitId, WaitIdOptions, waitid};
use saltmarsh_devnet::{LocalCluster, NetworkLayout};

use super::schedule::ValidatorState;
use crate::channel::{receive_messages, send_message};
use crate::files::copy_directory;
use crate::network::Network;
use crate::traffic::PADDING_SIGNER;
use crate::validator::ValidatorEvent;

/// Unlike the executable's path, this link survives a rebuild during the run.
const PROGRAM: &str = "/proc/self/exe";

fn link_log_file(
    layout: &NetworkLayout,
    index: usize,
    log_directory: &Path,
    role: &str,
) -> Result<()> {
    let log_file = std::path::absolute(log_directory.join(format!("{role}-{index}.log")))?;
    fs::create_dir_all(log_directory)
        .and_then(|()| fs::write(&log_file, ""))
        .and_then(|()| std::os::unix::fs::symlink(&log_file, layout.get_log_file(index)))
        .with_context(|| format!("cannot create {}", log_file.display()))
}

#[derive(Default)]
struct Process {
    state: ValidatorState,
    control_socket: Option<UnixStream>,
}

/// Dropping it kills the processes.
pub struct Processes {
    pub cluster: LocalCluster,
    processes: BTreeMap<usize, Process>,
    events: Sender<(usize, ValidatorEvent)>,
}

impl Processes {
    /// Starts nothing yet. Logs go to `log_directory`, which outlives the data.
    pub fn new(
        network: &Network,
        validators: &BTreeSet<usize>,
        log_directory: &Path,
        events: Sender<(usize, ValidatorEvent)>,
    ) -> Result<Self> {
        let program = Path::new(PROGRAM);
        let workload = &network.workload;
        let byzantine_faults =
            (0..workload.faults.len()).filter(|&index| workload.faults[index].behavior.is_some());
        let byzantine_candidates: BTreeSet<_> = byzantine_faults
            .flat_map(|index| workload.list_fault_candidates(index))
            .collect();
        let key_file =
            std::path::absolute(network.layout.get_participant_key_file(PADDING_SIGNER))?;
        let mut cluster = LocalCluster::new(&network.layout, program);
        for &validator in validators {
            let mut arguments = vec![format!(
                "--verify-cost-us={}",
                workload.network.verify_cost_us
            )];
            arguments.extend(
                byzantine_candidates
                    .contains(&validator)
                    .then(|| format!("--byzantine-key-file={}", key_file.display())),
            );
            cluster.set_command(validator, program, &arguments);
            link_log_file(&network.layout, validator, log_directory, "validator")?;
        }
        let processes = validators
            .iter()
            .map(|&validator| (validator, Process::default()))
            .collect();
        Ok(Self {
            cluster,
            processes,
            events,
        })
    }

    /// Like [`Self::new`], for the followers of `network`. Their indexes replace those of validators.
    pub fn for_followers(
        network: &Network,
        log_directory: &Path,
        events: Sender<(usize, ValidatorEvent)>,
    ) -> Result<Self> {
        let layout = network.layout.to_follower_layout();
        let (mut cluster, mut processes) = (LocalCluster::new(&layout, PROGRAM), BTreeMap::new());
        for index in 0..cluster.validator_count() {
            cluster.set_command(index, PROGRAM, &["--verify-cost-us=0"]);
            link_log_file(&layout, index, log_directory, "follower")?;
            processes.insert(index, Process::default());
        }
        Ok(Self {
            cluster,
            processes,
            events,
        })
    }

    pub fn get_state(&self, validator: usize) -> &ValidatorState {
        &self.processes[&validator].state
    }

    /// Kills, starts, pauses, resumes or reconfigures the process of `validator`.
    pub fn set_state(&mut self, validator: usize, state: ValidatorState) -> Result<()> {
        let process = self
            .processes
            .get_mut(&validator)
            .expect("the validator is on this host");
        if !state.is_running {
            self.cluster.kill_validator(validator);
            process.control_socket = None;
        } else if !process.state.is_running {
            let (socket, child_socket) = UnixStream::pair()?;
            self.cluster
                .start_validator_with_stdin(validator, OwnedFd::from(child_socket).into())?;
            process.control_socket = Some(socket.try_clone()?);
            let events = self.events.clone();
            std::thread::spawn(move || {
                receive_messages(socket).try_for_each(|event| events.send((validator, event)))
            });
        }
        if let Some(socket) = &process.control_socket
            && let Err(error) = send_message(socket, &state.injected)
        {
            eprintln!("validator {validator} cannot receive its faults: {error}");
        }
        match (process.state.is_paused, state.is_paused) {
            (false, true) => self.cluster.pause_validator(validator),
            (true, false) => self.cluster.resume_validator(validator),
            _ => {}
        }
        process.state = state;
        Ok(())
    }

    /// Saves the data for the fault at `fault_index`. The process is paused during the copy, which
    /// therefore equals the disk after a crash.
    pub fn copy_data(&mut self, validator: usize, fault_index: usize) -> Result<()> {
        let must_pause = self.cluster.is_running(validator) && !self.get_state(validator).is_paused;
        let process_id = self
            .cluster
            .get_process_id(validator)
            .and_then(|id| Pid::from_raw(id as i32));
        if let Some(process_id) = process_id.filter(|_| must_pause) {
            self.cluster.pause_validator(validator);
            waitid(
                WaitId::Pid(process_id),
                WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT,
            )?;
        }
        // Only the immutable files of the generated chain have several links.
        copy_directory(
            &self.cluster.layout().get_data_directory(validator),
            &self.get_fault_directory(validator, "saved", fault_index),
            |_| true,
            |metadata| metadata.nlink() > 1,
        )?;
        if must_pause {
            self.cluster.resume_validator(validator);
        }
        Ok(())
    }

    /// Replaces the data of a killed validator with what [`Self::copy_data`] saved, or with nothing.
    pub fn replace_data(&self, validator: usize, fault_index: usize) -> Result<()> {
        let data_directory = self.cluster.layout().get_data_directory(validator);
        let [saved_directory, discarded_directory] = ["saved", "discarded"]
            .map(|prefix| self.get_fault_directory(validator, prefix, fault_index));
        fs::create_dir_all(&saved_directory)
            .and_then(|()| fs::rename(&data_directory, &discarded_directory))
            .and_then(|()| fs::rename(&saved_directory, &data_directory))
            .with_context(|| format!("cannot replace {}", data_directory.display()))?;
        // Deletion would delay the next fault. The end of the run deletes what this thread misses.
        std::thread::spawn(|| fs::remove_dir_all(discarded_directory));
        Ok(())
    }

    fn get_fault_directory(&self, validator: usize, prefix: &str, fault_index: usize) -> PathBuf {
        self.cluster
            .layout()
            .get_validator_directory(validator)
            .join(format!("{prefix}-{fault_index}"))
    }
}
