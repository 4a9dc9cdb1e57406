//! The command line of the simulator.

use std::num::NonZeroUsize;
use std::ops::Range;
use std::process::ExitCode;
use std::thread::available_parallelism;
use std::time::Instant;

use clap::Parser;
use saltmarsh_sim::{Campaign, RunOptions, Scenario};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const PROGRESS_INTERVAL_SEEDS: u64 = 10_000;

/// Runs simulated networks under random faults, and exits with status 1 if a promise is violated.
#[derive(Parser)]
#[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true)]
struct Arguments {
    #[command(subcommand)]
    command: Option<Command>,
    /// One seed, or the half-open range FIRST..END
    #[arg(value_parser = parse_seeds, required = true)]
    seeds: Option<Range<u64>>,
    #[command(flatten)]
    options: RunOptions,
    /// The number of threads [default: one per core, or 1 with --trace]
    #[arg(long = "threads", conflicts_with = "is_trace_enabled")]
    thread_count: Option<NonZeroUsize>,
    /// Stop after this many failed seeds
    #[arg(long = "max-failures", default_value = "1")]
    max_failure_count: NonZeroUsize,
    /// Print the number of seeds in which each fault and code path occurred
    #[arg(long = "coverage")]
    prints_coverage: bool,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Measures one long run on four regions, and exits with status 1 if it exceeds a bound
    Scenario(Scenario),
}

fn parse_seeds(text: &str) -> Result<Range<u64>, String> {
    let parse_seed = |text: &str| {
        text.parse::<u64>()
            .map_err(|error| format!("seed {text:?}: {error}"))
    };
    let seeds = match text.split_once("..") {
        Some((first, end)) => parse_seed(first)?..parse_seed(end)?,
        None => parse_seed(text).map(|seed| seed..seed.saturating_add(1))?,
    };
    if seeds.is_empty() {
        return Err(format!("the range {seeds:?} is empty"));
    }
    Ok(seeds)
}

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    if let Some(Command::Scenario(scenario)) = &arguments.command {
        let report = scenario.run();
        if scenario.prints_timeline {
            print!("{}", report.format_timeline());
        }
        println!("{report}");
        return ExitCode::from(u8::from(!report.list_violations().is_empty()));
    }
    let is_trace_enabled = arguments.options.is_trace_enabled;
    if !is_trace_enabled {
        // The report has the message of each panic.
        std::panic::set_hook(Box::new(|_| {}));
    }
    let core_count = available_parallelism().ok().filter(|_| !is_trace_enabled);
    let campaign = Campaign {
        seeds: arguments
            .seeds
            .expect("seeds are required without a subcommand"),
        options: arguments.options,
        thread_count: arguments
            .thread_count
            .or(core_count)
            .map_or(1, NonZeroUsize::get),
        max_failure_count: arguments.max_failure_count.get(),
    };
    let started_at = Instant::now();
    let report = campaign.run_seeds(|report| {
        let failed_count = report.failures.len() as u64;
        let seed_count = report.passed_count + failed_count;
        if seed_count.is_multiple_of(PROGRESS_INTERVAL_SEEDS) {
            eprintln!(
                "{seed_count} seeds, {failed_count} failed, {:.0?}",
                started_at.elapsed()
            );
        }
    });
    if arguments.prints_coverage {
        for (name, seed_count) in &report.coverage {
            println!("{seed_count:>9} {name}");
        }
    }
    println!("{report}");
    ExitCode::from(u8::from(!report.failures.is_empty()))
}
