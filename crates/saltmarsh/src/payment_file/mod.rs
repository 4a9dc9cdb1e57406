//! `saltmarsh transfer --file`: pays each row of a CSV file exactly once, across any number of runs.
//!
//! The outbox pays each reference once. A row without one gets a reference from the file's journal.
//! The order of effects is: check all rows, create the journal, write the results file, send. So
//! results without a journal always mean that the journal was lost.

mod admission;
mod amount;
mod arguments;
mod attribution;
mod columns;
mod compared_files;
mod date;
mod draft;
mod duplicates;
mod field_counts;
mod file;
mod foreign_files;
mod history;
mod import;
mod input;
mod input_version;
mod instruction;
mod invalid_bytes;
mod journal;
mod lookup;
mod manifest;
mod mapping;
mod old_batches;
mod old_results;
mod old_transfers;
mod other_exports;
mod pruned_history;
mod results;
mod retry_mapping;
mod retry_sources;
mod row;
mod run;
mod shared_references;
mod source_rows;
mod spelling;
mod state;
mod stored_payments;
mod structure;
mod table;
#[cfg(test)]
mod tests;
mod title_labels;
mod titles;
mod total_candidates;
mod unlabeled_totals;
mod unpaid_rows;
mod values;

use std::io::{BufWriter, Write};
use std::path::Path;
use std::process::ExitCode;

use anyhow::{Context, Result, anyhow};
use saltmarsh_client::Participant;
use saltmarsh_client::outbox::OutboxOptions;
use serde_json::{Value, json};

use crate::exit;
use crate::local_network::listen_for_shutdown;
use crate::output::{OutputArguments, format_amount, print_field};
use admission::check_file;
pub use arguments::FileArguments;
use file::PaymentFile;
pub use import::{check_imported_aliases, import_directory};
pub use old_transfers::{check_old_transfer, update_old_transfers};
pub use row::{PART_SEPARATOR, check_reference, is_absent_reference, normalize_reference};
use run::Run;

impl FileArguments {
    pub async fn pay_file(
        &self,
        path: &Path,
        participant: &Participant,
        options: OutboxOptions,
        output: OutputArguments,
    ) -> Result<ExitCode> {
        if self.print_mapping {
            print_line!("{}", self.draft_mapping(path, participant)?.format_toml())?;
            return Ok(ExitCode::SUCCESS);
        }
        let describe_refusal = || format!("this run sent nothing from {}", path.display());
        // All symbolic links to a file share its journal.
        let input_path = path.canonicalize().unwrap_or_else(|_| path.into());
        let file = self
            .read_payments(&input_path, participant)
            .await
            .with_context(describe_refusal)?;
        let reporter = Reporter {
            file: &file,
            participant,
            output,
        };
        if self.check {
            self.check_truncation(&file)
                .with_context(describe_refusal)?;
            let paid_count = check_file(self, &input_path, &file, participant, options).await;
            reporter.print_check(paid_count.with_context(describe_refusal)?)?;
            return Ok(ExitCode::SUCCESS);
        }

        let mut run = Run::prepare(self, &input_path, &file, participant, options)
            .await
            .with_context(describe_refusal)?;
        let previous_count = run.count_rows().count_final_rows();
        let (mut result, mut finish_result) = (Ok(()), Ok(()));
        if previous_count < file.transfers.len() {
            let shutdown = listen_for_shutdown()?;
            run.write_results(results::Phase::BeforeSending)
                .with_context(describe_refusal)?;
            result = tokio::select! {
                result = run.send_rows(self.sequential) => result,
                () = shutdown => Err(anyhow!("interrupted by a signal")),
            };
            finish_result = run.finish_rows();
        } else {
            print_diagnostic!("This run sent nothing: every row was final before it started.");
        }
        let counts = run.count_rows();
        let output_result = run
            .write_results(results::Phase::AfterSending)
            .and_then(|()| reporter.print_run(&counts, previous_count, &run.results_path))
            .and(finish_result);
        let similar_names = run.take_similar_names();
        run.close().await;
        for error in [&result, &output_result]
            .into_iter()
            .filter_map(|result| result.as_ref().err())
        {
            print_diagnostic!(
                "error: {error:#}\nRun the same command again to resume; no row is paid twice."
            );
        }
        if counts.withheld_count > 0 {
            print_diagnostic!(
                "error: nothing was sent for {} unconfirmed rows: since this file started, another host's file has paid their accounts and amounts. \
                 Compare them with that file. If all are other payments, pass --allow-duplicate; otherwise pay those that are from a file with another name, with that option",
                counts.withheld_count
            );
        }
        if counts.unconfirmed_count > counts.withheld_count {
            for name in similar_names {
                print_diagnostic!(
                    "{name} may have paid rows with the references of unconfirmed ones."
                );
            }
            print_diagnostic!(
                "error: nothing was sent for {} unconfirmed rows: earlier transfers have their references, accounts and amounts, but can be other payments; the results show when they settled. \
                 If they are the same payments, pass --accept-already-paid, or --accept-changed-details if dates or notes differ. New payments need new references, or without references a file with another name and --allow-duplicate",
                counts.unconfirmed_count - counts.withheld_count
            );
        }
        Ok(ExitCode::from(match (result, output_result) {
            (Err(_), _) => exit::UNRESOLVED,
            _ if counts.unconfirmed_count > 0 => exit::UNCONFIRMED,
            _ if counts.rejected_count > 0 => exit::REJECTED,
            (_, Err(_)) => exit::OUTPUT_INCOMPLETE,
            _ => 0,
        }))
    }
}

/// Returns a function that prints the error of a line.
fn build_error_reporter() -> impl FnMut(usize, anyhow::Error) {
    let mut stderr = BufWriter::new(std::io::stderr());
    move |line_number, error| {
        // The exit code reports the failure even if standard error is closed.
        let _ = writeln!(stderr, "line {line_number}: {error}");
    }
}

struct Reporter<'a> {
    file: &'a PaymentFile,
    participant: &'a Participant,
    output: OutputArguments,
}

impl Reporter<'_> {
    fn print_check(&self, paid_count: usize) -> Result<()> {
        let (reference_count, ignored_names) =
            (self.file.count_references(), &self.file.ignored_names);
        let report = json!({
            "reference_count": reference_count,
            "already_sent_count": paid_count,
            "ignored_columns": ignored_names,
        });
        self.print_report(report, || {
            print_field(
                "references",
                format!("{reference_count}, of which {paid_count} were already sent"),
            )?;
            ignored_names
                .iter()
                .try_for_each(|name| print_field("ignored column", format!("{name:?}")))?;
            print_field("digest", self.file.compute_digest())
        })
    }

    fn print_run(
        &self,
        counts: &state::Counts,
        previous_count: usize,
        results_path: &Path,
    ) -> Result<()> {
        let report = json!({
            "previously_final_count": previous_count,
            "rows": counts,
            "results_file": results_path.to_string_lossy(),
        });
        self.print_report(report, || {
            print_field("previously final", previous_count)?;
            print_field("settled", counts.settled_count)?;
            print_field("  already paid", counts.already_paid_count)?;
            print_field("unconfirmed", counts.unconfirmed_count)?;
            print_field("rejected", counts.rejected_count)?;
            print_field("unknown", counts.unknown_count)?;
            print_field("unsent", counts.unsent_count)?;
            print_field("results", results_path.display())
        })
    }

    /// Prints the figures of the file, and then `report` or its text.
    fn print_report(
        &self,
        mut report: Value,
        print_text: impl FnOnce() -> Result<()>,
    ) -> Result<()> {
        let file = self.file;
        let (row_count, skipped_count) = (file.transfers.len(), file.skipped_line_numbers.len());
        let total = file.compute_total();
        report["row_count"] = json!(row_count);
        report["skipped_count"] = json!(skipped_count);
        report["total"] = json!(total.to_string());
        report["digest"] = json!(file.compute_digest());
        self.output.print_result(&report, || {
            let total = format_amount(self.participant.client().genesis(), total);
            print_field("payments", format!("{row_count}, for {total}"))?;
            if skipped_count > 0 {
                print_field("skipped", skipped_count)?;
            }
            print_text()
        })
    }
}
