//! `saltmarsh migrate`: exports the unfinished payments of earlier releases, and sends nothing.

use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::Result;
use saltmarsh_payment_file::input::FormatOptions;
use saltmarsh_payment_file::legacy::{Migration, Report, Status, list_journals};
use saltmarsh_types::Genesis;
use serde_json::{Map, Value, json};

use super::transfer::OutboxArguments;
use crate::connection::ConnectionArguments;
use crate::exit;
use crate::output::{OutputArguments, format_amount, print_field, print_json};

#[derive(clap::Args)]
pub struct Arguments {
    /// Directories with FILE.csv.journal files. Subdirectories are not searched. The first one gets the
    /// outbox's queued payments
    #[arg(required = true, value_name = "DIRECTORY")]
    directories: Vec<PathBuf>,
    /// Also export the rows without references that have the payer, payee and amount of another payment
    #[arg(long)]
    allow_duplicate: bool,
    /// The mapping of the payment files whose results are lost
    #[arg(long, value_name = "FILE")]
    mapping: Option<PathBuf>,
    #[command(flatten)]
    outbox: OutboxArguments,
    #[command(flatten)]
    connection: ConnectionArguments,
    #[command(flatten)]
    output: OutputArguments,
}

/// The results so far. One journal's failure does not stop the others.
struct Summary<'a> {
    genesis: &'a Genesis,
    output: OutputArguments,
    reports: Map<String, Value>,
    has_failed: bool,
    has_unknown_rows: bool,
    has_withheld_rows: bool,
    has_used_references: bool,
}

pub async fn run_command(arguments: Arguments) -> Result<ExitCode> {
    let participant = arguments.connection.build_participant()?;
    let journals = arguments
        .directories
        .iter()
        .map(|directory| list_journals(directory));
    let journals = journals.collect::<Result<Vec<_>>>()?.concat();
    let format = FormatOptions {
        mapping_path: arguments.mapping,
        ..FormatOptions::default()
    };
    let options = arguments.outbox.build_options();
    let migration = Migration::open(
        participant.clone(),
        options,
        format,
        arguments.allow_duplicate,
    )
    .await?;
    let mut summary = Summary {
        genesis: participant.client().genesis(),
        output: arguments.output,
        reports: Map::new(),
        has_failed: false,
        has_unknown_rows: false,
        has_withheld_rows: false,
        has_used_references: false,
    };
    let mut imported_journals = Vec::new();
    for path in &journals {
        match migration.import_journal(path).await {
            Ok(()) => imported_journals.push(path),
            Err(error) => summary.add_result(path, Err(error))?,
        }
    }
    for path in imported_journals {
        summary.add_result(path, migration.migrate_journal(path).await)?;
    }
    let result = migration.migrate_queue(&arguments.directories[0]).await;
    summary.add_result(Path::new("queue"), result)?;
    migration.close().await?;
    summary.finish_output()
}

impl Summary<'_> {
    fn add_result(&mut self, path: &Path, result: Result<Report>) -> Result<()> {
        let name = path.display().to_string();
        let report = match result {
            Ok(report) => report,
            Err(error) => {
                print_diagnostic!("error: cannot migrate {name}: {error:#}");
                self.has_failed = true;
                self.reports
                    .insert(name, json!({ "error": format!("{error:#}") }));
                return Ok(());
            }
        };
        self.has_unknown_rows |= report.has_status(Status::Unknown);
        self.has_withheld_rows |= report.has_status(Status::Withheld);
        self.has_used_references |= report.has_used_references;
        if !self.output.json {
            self.print_report(&name, &report)?;
        }
        let mut value = serde_json::to_value(&report)?;
        value["remaining_total"] = json!(report.remaining_total.to_string());
        self.reports.insert(name, value);
        Ok(())
    }

    fn print_report(&self, name: &str, report: &Report) -> Result<()> {
        print_line!("{name}")?;
        for (status, row_count) in &report.rows {
            print_field(&format!("  {}", status.as_str()), row_count)?;
        }
        if let Some(path) = &report.status_file {
            print_field("  statuses", path.display())?;
        }
        if let Some(path) = &report.remaining_file {
            let total = format_amount(self.genesis, report.remaining_total);
            print_field(
                "  review and pay",
                format!("{}, for {total}", path.display()),
            )?;
        }
        if let Some(path) = &report.blocking_file {
            let advice = "blocks payments until its rows are decided, or you move it away";
            print_field("  kept", format!("{} {advice}", path.display()))?;
        }
        report
            .note
            .map_or(Ok(()), |note| print_field("  note", note))
    }

    fn finish_output(self) -> Result<ExitCode> {
        if self.output.json {
            print_json(&self.reports)?;
        }
        if self.has_unknown_rows {
            print_diagnostic!(
                "error: the unknown rows may be paid, and were not exported; the files of statuses have the reasons. Repeat the command once those are resolved"
            );
        }
        if self.has_withheld_rows {
            print_diagnostic!(
                "error: the withheld rows have the payer, payee and amount of other payments, and were not exported; the files of statuses name those. If the rows are new payments, add --allow-duplicate. If they are paid, move their journal to another directory"
            );
        }
        if self.has_used_references {
            print_diagnostic!(
                "error: some unfinished rows are duplicates or conflicts, and were not exported; the files of statuses name the payments that have their references. If a row is another payment, pay it under a new reference"
            );
        }
        Ok(if self.has_failed {
            ExitCode::FAILURE
        } else if self.has_unknown_rows {
            exit::UNRESOLVED.into()
        } else if self.has_withheld_rows || self.has_used_references {
            exit::USED_REFERENCES.into()
        } else {
            ExitCode::SUCCESS
        })
    }
}
