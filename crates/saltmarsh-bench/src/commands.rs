//! The command line. `run` composes the same parts as `generate`, `host`, `load` and `check`.

use std::fs;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::{Args, Parser};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tempfile::TempDir;

use crate::check::Analysis;
use crate::clock::{Microseconds, RunClock, SECOND, get_unix_ms, to_seconds};
use crate::emulator::enter_network_namespace;
use crate::history::History;
use crate::host::Host;
use crate::interrupt::{check_interrupt, is_interrupted, register_interrupt_handler};
use crate::load::{
    GeneratorOptions, GeneratorProcess, LoadGenerator, reserve_generator_cores, run_generator,
};
use crate::network::{Network, Placement, WORKLOAD_FILE_NAME};
use crate::report::Report;
use crate::validator::{ValidatorOptions, run_validator};
use crate::workload::{Links, Workload};

const STARTUP_TIMEOUT: Duration = Duration::from_secs(180);
/// Added to the estimated signing time.
const START_MARGIN: Duration = Duration::from_secs(1);

/// Runs workloads on real validator processes and checks the recorded history.
#[derive(Debug, Parser)]
#[command(version)]
pub enum Command {
    /// Run a workload on this machine; exit with 1 if a promise was violated.
    Run {
        workload: PathBuf,
        /// Use the standard links table: four regions, and 100 Mbit/s per validator.
        #[arg(long)]
        wan: bool,
        /// Give each load generator this many cores of its own [default: all processes share all cores].
        #[arg(long, value_name = "COUNT")]
        generator_cores: Option<NonZeroUsize>,
        #[command(flatten)]
        options: CommonOptions,
        #[command(flatten)]
        data: DataOptions,
    },
    /// Write the files of a network for several machines.
    Generate {
        workload: PathBuf,
        #[command(flatten)]
        options: CommonOptions,
        #[command(flatten)]
        placement: Placement,
    },
    /// Run one machine's validators and apply the workload's faults to them.
    Host {
        #[command(flatten)]
        part: PartOptions,
        #[command(flatten)]
        data: DataOptions,
        /// How long the validators keep running after the last phase, unless SIGTERM arrives.
        #[arg(long, default_value_t = 30)]
        linger_s: u32,
    },
    /// Run the participants whose first ingress validator is on the given machines.
    Load(PartOptions),
    /// Merge and check history files, and write the report.
    Check {
        #[command(flatten)]
        network: NetworkOptions,
        /// History files, or directories to search for them.
        #[arg(required = true)]
        histories: Vec<PathBuf>,
    },
    /// Run one validator or follower. The other commands start this one.
    #[command(hide = true, aliases = ["node", "follow"])]
    Validator(ValidatorOptions),
    /// Run one load generator. `run` starts this one.
    #[command(hide = true)]
    Generator(GeneratorOptions),
}

#[derive(Debug, Args)]
pub struct CommonOptions {
    /// Where to write the results.
    #[arg(long, value_name = "DIRECTORY")]
    output_directory: PathBuf,
    /// Override a workload field, such as phase.0.duration_s=10 or node.log.level=debug.
    #[arg(long = "set", value_name = "KEY=VALUE")]
    overrides: Vec<String>,
}

#[derive(Debug, Args)]
pub struct DataOptions {
    /// Where to keep the validators' data until the run ends [default: the output directory].
    #[arg(long, value_name = "DIRECTORY")]
    data_directory: Option<PathBuf>,
}

impl DataOptions {
    fn create_directory(&self, options: &CommonOptions) -> Result<TempDir> {
        let parent = self
            .data_directory
            .as_ref()
            .unwrap_or(&options.output_directory);
        fs::create_dir_all(parent)
            .and_then(|()| TempDir::with_prefix_in("data-", parent))
            .with_context(|| format!("cannot create a directory in {}", parent.display()))
    }
}

#[derive(Debug, Args)]
pub struct NetworkOptions {
    /// The output directory of `generate`. It is not modified.
    network_directory: PathBuf,
    /// Another workload with the same network table.
    #[arg(long, value_name = "FILE")]
    workload: Option<PathBuf>,
    #[command(flatten)]
    options: CommonOptions,
}

impl NetworkOptions {
    fn open_network(&self) -> Result<Network> {
        Network::open(
            &self.network_directory,
            self.workload.as_deref(),
            &self.options.overrides,
        )
    }
}

#[derive(Debug, Args)]
pub struct PartOptions {
    #[command(flatten)]
    network: NetworkOptions,
    /// Select the validators on these machines [default: all validators].
    #[arg(long, value_delimiter = ',')]
    hosts: Vec<String>,
    /// When the first phase starts, in Unix seconds; the same on every machine.
    #[arg(long)]
    start_at: u32,
}

impl PartOptions {
    fn open_network(&self) -> Result<Network> {
        let network = self.network.open_network()?;
        refuse_links(&network.workload)?;
        Ok(network)
    }

    fn create_clock(&self) -> Result<RunClock> {
        let clock = RunClock::new(u64::from(self.start_at) * 1000);
        let delay_s = to_seconds(clock.get_time_us());
        ensure!(
            delay_s < 0.0,
            "start_at {} passed {delay_s:.1} s ago",
            self.start_at
        );
        Ok(clock)
    }
}

impl Command {
    pub fn execute(self) -> Result<ExitCode> {
        match self {
            Self::Run {
                workload,
                wan,
                generator_cores,
                mut options,
                data,
            } => {
                if wan {
                    options
                        .overrides
                        .insert(0, Links::build_standard_override());
                }
                return run_workload(&workload, &options, &data, generator_cores);
            }
            Self::Check { network, histories } => {
                Report::remove_files(&network.options.output_directory)?;
                return check_histories(&network.open_network()?, &histories, &network.options);
            }
            Self::Generate {
                workload,
                options,
                placement,
            } => {
                let workload = Workload::load(&workload, &options.overrides)?;
                refuse_links(&workload)?;
                Network::generate(workload, &options.output_directory, Some(&placement))?;
            }
            Self::Host {
                part,
                data,
                linger_s,
            } => run_host(&part, &data, linger_s)?,
            Self::Load(part) => {
                prepare_process()?;
                // The copy has the file modes that keys and tokens require.
                let directory = TempDir::new()?;
                let network = part.open_network()?.copy_to(directory.path())?;
                let load = LoadGenerator::new(&network, network.list_validators_on(&part.hosts)?)?;
                part.create_clock()?;
                load.connect_clients();
                let clock = part
                    .create_clock()
                    .context("the clients connected too late")?;
                announce_load(&network.workload, &clock);
                load.run(clock, &part.network.options.output_directory)?;
            }
            Self::Generator(options) => {
                prepare_process()?;
                run_generator(&options)?;
            }
            Self::Validator(options) => run_validator(&options)?,
        }
        Ok(ExitCode::SUCCESS)
    }
}

fn refuse_links(workload: &Workload) -> Result<()> {
    ensure!(
        workload.links.is_none(),
        "the workload has a links table, which only the run command applies"
    );
    ensure!(
        workload.followers.is_empty(),
        "the workload has followers, which only the run command starts"
    );
    Ok(())
}

fn announce_load(workload: &Workload, clock: &RunClock) {
    eprintln!(
        "the load starts in {:.1} s and lasts {} s",
        -to_seconds(clock.get_time_us()),
        to_seconds(workload.get_duration_us())
    );
}

fn prepare_process() -> Result<()> {
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(
        Resource::Nofile,
        Rlimit {
            current: maximum,
            maximum,
        },
    )?;
    register_interrupt_handler()
}

fn run_workload(
    workload_file: &Path,
    options: &CommonOptions,
    data: &DataOptions,
    generator_core_count: Option<NonZeroUsize>,
) -> Result<ExitCode> {
    prepare_process()?;
    let output_directory = &options.output_directory;
    let workload = Workload::load(workload_file, &options.overrides)?;
    Report::remove_files(output_directory)?;
    if workload.links.is_some() {
        enter_network_namespace()?;
    }
    let data_directory = data.create_directory(options)?;
    let network = Network::generate(workload, data_directory.path(), None)?;
    let validators = network.list_validators_on(&[])?;
    let generator_cores = match generator_core_count {
        Some(core_count) => reserve_generator_cores(&network.workload, core_count)?,
        None => Vec::new(),
    };
    let mut host = Host::start(&network, validators, output_directory)?;
    // With these two files, the output directory is a `network_directory` for `check`.
    network
        .workload
        .save(&output_directory.join(WORKLOAD_FILE_NAME))?;
    saltmarsh_node::write_json(
        &saltmarsh_devnet::NetworkLayout::new(output_directory).get_genesis_file(),
        &*network.genesis,
    )?;
    host.wait_until_ready(STARTUP_TIMEOUT)?;

    let mut generators = GeneratorProcess::start_all(&network, output_directory, &generator_cores)?;
    let mut start_delay = START_MARGIN;
    for generator in &mut generators {
        start_delay += generator.wait_until_connected()?;
    }
    let clock = RunClock::new(get_unix_ms() + start_delay.as_millis() as u64);
    announce_load(&network.workload, &clock);
    for generator in &generators {
        generator.start_load(&clock)?;
    }
    let mut history_files = vec![host.run(clock, || {
        is_interrupted() || generators.iter_mut().all(GeneratorProcess::has_exited)
    })?];
    check_interrupt()?;
    for generator in &mut generators {
        history_files.push(generator.wait_for_history_file()?);
    }
    data_directory
        .close()
        .context("cannot delete the validators' data")?;
    check_histories(&network, &history_files, options)
}

fn run_host(part: &PartOptions, data: &DataOptions, linger_s: u32) -> Result<()> {
    prepare_process()?;
    let options = &part.network.options;
    let network = part.open_network()?;
    let validators = network.list_validators_on(&part.hosts)?;
    let data_directory = data.create_directory(options)?;
    let network = network.copy_to(data_directory.path())?;
    let host = Host::start(&network, validators, &options.output_directory)?;
    let clock = part.create_clock()?;
    let stop_us = network.workload.get_duration_us() + Microseconds::from(linger_s) * SECOND;
    host.run(clock, || is_interrupted() || clock.get_time_us() > stop_us)?;
    Ok(())
}

fn check_histories(
    network: &Network,
    paths: &[PathBuf],
    options: &CommonOptions,
) -> Result<ExitCode> {
    eprintln!("checking the history");
    let history = History::load(paths)?;
    let report = Report::new(&Analysis::new(
        &network.workload,
        &network.genesis,
        &history,
    )?);
    report.write_files(&options.output_directory)?;
    print!("{report}");
    Ok(u8::from(!report.passed).into())
}
