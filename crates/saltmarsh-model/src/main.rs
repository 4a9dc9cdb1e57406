//! Checks one model within the bounds given on the command line.

use std::process::ExitCode;
use std::time::Instant;

use clap::{Parser, Subcommand};
use saltmarsh_model::{
    LeaderModel, RecoveryModel, RepairModel, SearchOptions, VotingModel, check_model,
};

/// Checks a model of the consensus protocol. Exits with 1 if it finds a counterexample.
#[derive(Parser)]
struct Arguments {
    #[command(subcommand)]
    model: SelectedModel,
    #[command(flatten)]
    options: SearchOptions,
}

#[derive(Subcommand)]
enum SelectedModel {
    /// Safety of voting under equivocating leaders, and of the last block of an epoch.
    Voting(VotingModel),
    /// Safety and progress without certificate broadcast.
    Repair(RepairModel),
    /// Crashes, lost WALs and rollbacks, within one epoch or across a boundary.
    Recovery(RecoveryModel),
    /// The lottery, suspicions and the end of one term.
    Leaders(LeaderModel),
}

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    let started_at = Instant::now();
    let report = match arguments.model {
        SelectedModel::Voting(model) => check_model(model, arguments.options),
        SelectedModel::Leaders(model) => check_model(model, arguments.options),
        SelectedModel::Repair(model) => check_model(model, arguments.options),
        SelectedModel::Recovery(model) => check_model(model, arguments.options),
    };
    println!(
        "{} states in {:.1?}",
        report.state_count,
        started_at.elapsed()
    );
    if let Some(counterexample) = report.counterexample {
        println!(
            "violated after {} actions: {}",
            counterexample.actions.len(),
            counterexample.property
        );
        counterexample
            .actions
            .iter()
            .for_each(|action| println!("  {action}"));
        return ExitCode::FAILURE;
    }
    println!("no counterexample");
    for property in report.unreached_properties {
        println!("not reached within these bounds: {property}");
    }
    ExitCode::SUCCESS
}
