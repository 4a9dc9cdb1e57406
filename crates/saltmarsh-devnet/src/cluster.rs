//! Supervises the validator processes of a generated network on this machine.

use std::ffi::{OsStr, OsString};
use std::fs::OpenOptions;
use std::path::PathBuf;
use std::process::{Child, Command, ExitStatus, Stdio};
use std::thread;
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};
use saltmarsh_api::files::FileError;
use saltmarsh_node::NodeConfig;

use crate::error::{DevnetError, Result};
use crate::layout::NetworkLayout;
use crate::probe::probe_readiness;
use crate::spawn::spawn_child;

const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// Time between SIGTERM and SIGKILL.
const STOP_TIMEOUT: Duration = Duration::from_secs(30);
const LOG_TAIL_LINE_COUNT: usize = 10;

#[derive(Debug)]
struct ValidatorProcess {
    program: PathBuf,
    extra_arguments: Vec<OsString>,
    /// `None` before the first start, and after a requested kill or stop.
    child: Option<Child>,
}

/// Runs validators as `PROGRAM node --config FILE`, or followers as `PROGRAM follow --config FILE`, with
/// their output appended to their log files.
///
/// Dropping the cluster kills them. On Linux, so does any exit of this process. Methods panic if
/// `index` is not below [`Self::validator_count`].
#[derive(Debug)]
pub struct LocalCluster {
    layout: NetworkLayout,
    processes: Vec<ValidatorProcess>,
}

impl LocalCluster {
    /// Returns a cluster in which no validator runs yet.
    pub fn new(layout: &NetworkLayout, program: impl Into<PathBuf>) -> Self {
        let program = program.into();
        let processes = (0..layout.count_validators()).map(|_| ValidatorProcess {
            program: program.clone(),
            extra_arguments: Vec::new(),
            child: None,
        });
        Self {
            layout: layout.clone(),
            processes: processes.collect(),
        }
    }

    pub fn layout(&self) -> &NetworkLayout {
        &self.layout
    }

    pub fn validator_count(&self) -> usize {
        self.processes.len()
    }

    /// Makes later starts of validator `index` run `program`, with `extra_arguments` at the end.
    pub fn set_command(
        &mut self,
        index: usize,
        program: impl Into<PathBuf>,
        extra_arguments: &[impl AsRef<OsStr>],
    ) {
        let process = &mut self.processes[index];
        process.program = program.into();
        process.extra_arguments = extra_arguments.iter().map(OsString::from).collect();
    }

    pub fn start_all(&mut self) -> Result<()> {
        (0..self.validator_count()).try_for_each(|index| self.start_validator(index))
    }

    /// Starts validator `index` unless it is running.
    pub fn start_validator(&mut self, index: usize) -> Result<()> {
        self.start_validator_with_stdin(index, Stdio::null())
    }

    /// Like [`Self::start_validator`], with `stdin` as the process's standard input.
    pub fn start_validator_with_stdin(&mut self, index: usize, stdin: Stdio) -> Result<()> {
        if self.is_running(index) {
            return Ok(());
        }
        let log_file = self.layout.get_log_file(index);
        let open_log = || {
            let file = OpenOptions::new().create(true).append(true).open(&log_file);
            file.map_err(|cause| FileError::io("open", &log_file, cause))
        };
        let process = &mut self.processes[index];
        let mut command = Command::new(&process.program);
        let subcommand = if self.layout.has_follower_indexes {
            "follow"
        } else {
            "node"
        };
        command
            .args([subcommand, "--config"])
            .arg(self.layout.get_node_config_file(index))
            .args(&process.extra_arguments)
            .stdin(stdin)
            .stdout(open_log()?)
            .stderr(open_log()?);
        let child =
            spawn_child(command).map_err(|cause| FileError::io("run", &process.program, cause))?;
        process.child = Some(child);
        Ok(())
    }

    /// Sends SIGKILL to validator `index` and waits for its exit.
    pub fn kill_validator(&mut self, index: usize) {
        self.kill_validators(&[index]);
    }

    /// Sends SIGKILL to all of `indexes` before waiting for any of them.
    pub fn kill_validators(&mut self, indexes: &[usize]) {
        for &index in indexes {
            self.send_signal(index, Signal::KILL);
        }
        for &index in indexes {
            if let Some(Err(error)) = self.processes[index].child.take().as_mut().map(Child::wait) {
                tracing::warn!(index, %error, "cannot wait for the validator process");
            }
        }
    }

    /// Kills validator `index` and starts it again.
    pub fn restart_validator(&mut self, index: usize) -> Result<()> {
        self.kill_validator(index);
        self.start_validator(index)
    }

    /// Sends SIGSTOP to validator `index`.
    pub fn pause_validator(&mut self, index: usize) {
        self.send_signal(index, Signal::STOP);
    }

    /// Sends SIGCONT to validator `index`.
    pub fn resume_validator(&mut self, index: usize) {
        self.send_signal(index, Signal::CONT);
    }

    /// Sends SIGTERM to `indexes` and returns their exit statuses. The status is `None` for a
    /// validator that was not started, or that had to be killed after 30 s.
    pub fn stop_validators(&mut self, indexes: &[usize]) -> Vec<Option<ExitStatus>> {
        for &index in indexes {
            self.send_signal(index, Signal::TERM);
            self.resume_validator(index);
        }
        let deadline = Instant::now() + STOP_TIMEOUT;
        while indexes.iter().any(|&index| self.is_running(index)) && Instant::now() < deadline {
            thread::sleep(POLL_INTERVAL);
        }
        let statuses = indexes
            .iter()
            .map(|&index| self.get_exit_status(index))
            .collect();
        self.kill_validators(indexes);
        statuses
    }

    /// Calls [`Self::stop_validators`] for every validator.
    pub fn stop_all(&mut self) -> Vec<Option<ExitStatus>> {
        self.stop_validators(&Vec::from_iter(0..self.validator_count()))
    }

    /// A paused validator counts as running.
    pub fn is_running(&mut self, index: usize) -> bool {
        self.processes[index].child.is_some() && self.get_exit_status(index).is_none()
    }

    pub fn get_process_id(&self, index: usize) -> Option<u32> {
        self.processes[index].child.as_ref().map(Child::id)
    }

    /// Returns the exit status of validator `index` if it exited without a request of this cluster.
    pub fn get_exit_status(&mut self, index: usize) -> Option<ExitStatus> {
        self.processes[index].child.as_mut()?.try_wait().ok()?
    }

    /// Fails if any validator exited without a request of this cluster.
    pub fn check_processes(&mut self) -> Result<()> {
        (0..self.validator_count()).try_for_each(|index| match self.get_exit_status(index) {
            Some(status) => Err(self.build_error(index, format!("exited ({status})"))),
            None => Ok(()),
        })
    }

    /// Blocks until each started validator has passed its readiness check once.
    ///
    /// # Errors
    /// Fails as soon as a validator exits, or after `timeout`.
    pub fn wait_until_ready(&mut self, timeout: Duration) -> Result<()> {
        let started_at = Instant::now();
        for index in 0..self.validator_count() {
            if self.processes[index].child.is_some() {
                self.wait_until_validator_ready(
                    index,
                    timeout.saturating_sub(started_at.elapsed()),
                )?;
            }
        }
        Ok(())
    }

    /// Like [`Self::wait_until_ready`], for validator `index` alone.
    pub fn wait_until_validator_ready(&mut self, index: usize, timeout: Duration) -> Result<()> {
        let started_at = Instant::now();
        let config = NodeConfig::load(&self.layout.get_node_config_file(index))?;
        while let Err(error) = probe_readiness(&config.api) {
            self.check_processes()?;
            if started_at.elapsed() >= timeout {
                return Err(self.build_error(index, format!("was not ready in time ({error})")));
            }
            thread::sleep(POLL_INTERVAL);
        }
        Ok(())
    }

    fn send_signal(&mut self, index: usize, signal: Signal) {
        // The ID of a process that has been waited for may belong to another process.
        if self.is_running(index)
            && let Some(child) = &self.processes[index].child
            && let Err(error) = kill_process(Pid::from_child(child), signal)
        {
            tracing::warn!(index, ?signal, %error, "cannot signal the validator process");
        }
    }

    fn build_error(&self, index: usize, reason: String) -> DevnetError {
        let log_file = self.layout.get_log_file(index);
        let log = std::fs::read_to_string(&log_file).unwrap_or_else(|error| error.to_string());
        let lines: Vec<_> = log.lines().collect();
        DevnetError::ValidatorProcess {
            index,
            reason,
            log_tail: lines[lines.len().saturating_sub(LOG_TAIL_LINE_COUNT)..].join("\n"),
            log_file,
        }
    }
}

impl Drop for LocalCluster {
    fn drop(&mut self) {
        self.kill_validators(&Vec::from_iter(0..self.validator_count()));
    }
}
