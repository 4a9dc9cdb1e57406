//! What `saltmarsh transfer --file` prints, and its exit code.

use std::io::{BufWriter, Write};
use std::path::{Path, PathBuf};

use anyhow::Result;
use saltmarsh_iso20022::{MessageHeader, write_status_report};
use saltmarsh_payment_file::input::PaymentFile;
use saltmarsh_payment_file::{RowCounts, Run, replace_results_file};
use saltmarsh_types::Genesis;
use serde_json::json;

use super::arguments::FileArguments;
use crate::exit;
use crate::output::{OutputArguments, format_amount, print_field};

/// Returns a function that prints the error of a line.
pub fn build_error_reporter<E: std::fmt::Display>() -> impl FnMut(usize, E) {
    let mut stderr = BufWriter::new(std::io::stderr());
    move |line_number, error| {
        // The exit code reports the failure even if standard error is closed.
        let _ = writeln!(stderr, "line {line_number}: {error}");
    }
}

pub struct Reporter<'a> {
    pub arguments: &'a FileArguments,
    pub file: &'a PaymentFile,
    /// `None` for a CSV file.
    pub header: Option<&'a MessageHeader>,
    pub genesis: &'a Genesis,
    pub output: OutputArguments,
    /// `None` with `--check`.
    pub results_path: Option<&'a Path>,
}

impl Reporter<'_> {
    /// Writes the results and prints the report. Returns the exit code for the state of `run`.
    pub fn report_run(&self, run: &Run<'_>) -> u8 {
        let write_result = self.write_results(run);
        let written_path = self.results_path.filter(|_| write_result.is_ok());
        let output_result = write_result.and(self.print_report(run, written_path));
        if let Err(error) = &output_result {
            print_diagnostic!("error: {error:#}");
        }
        let (counts, arguments) = (run.count_rows(), self.arguments);
        let has_used_references = counts.has_used_references(arguments.skip_duplicates);
        let is_refused = has_used_references && !run.is_registered();
        if arguments.check && !is_refused {
            return u8::from(output_result.is_err());
        }
        self.print_advice(&counts, is_refused);
        match output_result {
            _ if counts.unknown_count > 0 => exit::UNRESOLVED,
            _ if has_used_references => exit::USED_REFERENCES,
            _ if counts.rejected_count > 0 => exit::REJECTED,
            Err(_) => exit::OUTPUT_INCOMPLETE,
            _ if run.previously_paid_count() < self.file.rows.len() => 0,
            _ if arguments.accept_already_paid => 0,
            Ok(()) => {
                print_diagnostic!(
                    "Every row was paid before this command, which sent none. After an interruption that is success, and --accept-already-paid gives exit code 0. New payments need a new --run-id, and new references if they have any."
                );
                exit::ALREADY_PAID
            }
        }
    }

    pub fn write_results(&self, run: &Run<'_>) -> Result<()> {
        (self.results_path).map_or(Ok(()), |path| run.write_results(path))?;
        self.find_status_report_path().map_or(Ok(()), |path| {
            replace_results_file(&path, |output| {
                write_status_report(BufWriter::new(output), run, self.file, self.header)
            })
        })
    }

    /// An existing report is always replaced, because it could show a paid row as rejected.
    fn find_status_report_path(&self) -> Option<PathBuf> {
        let path = self.results_path?.with_extension("xml");
        (self.arguments.format.is_some() || path.exists()).then_some(path)
    }

    fn print_advice(&self, counts: &RowCounts, is_refused: bool) {
        if is_refused {
            print_diagnostic!("error: no row was sent, because references were used before");
        }
        let reported_duplicate_count = match self.arguments.skip_duplicates {
            true => 0,
            false => counts.duplicate_count,
        };
        for (row_count, advice) in [
            (
                counts.unknown_count,
                "are unknown. Repeat the command; it pays no row twice.",
            ),
            (
                counts.conflict_count,
                "are conflicts: their references have paid other accounts, another amount or another message. Compare each with the payment that the results name. Only a new payment needs a new reference.",
            ),
            (
                reported_duplicate_count,
                "are duplicates: another run or command has paid their references. If they are those payments, add --skip-duplicates. New payments need new references.",
            ),
            (
                counts.rejected_count,
                "are rejected. To attempt them again, add --retry-rejected.",
            ),
        ] {
            if row_count > 0 {
                print_diagnostic!("{row_count} rows {advice}");
            }
        }
    }

    fn print_report(&self, run: &Run<'_>, results_path: Option<&Path>) -> Result<()> {
        let (file, identity, counts) = (self.file, run.identity(), run.count_rows());
        let (row_count, skipped_count) = (file.rows.len(), file.skipped_line_numbers.len());
        let (total, digest) = (file.compute_total(), file.compute_digest());
        let status_report_path = results_path.and(self.find_status_report_path());
        let report = json!({
            "run_id": identity.run_id.as_str(),
            "run_tag": identity.run_tag().to_string(),
            "is_registered": run.is_registered(),
            "row_count": row_count,
            "skipped_count": skipped_count,
            "total": total.to_string(),
            "digest": digest,
            "reference_count": file.count_references(),
            "ignored_columns": file.ignored_names,
            "previously_paid_count": run.previously_paid_count(),
            "rows": counts,
            "results_file": results_path.map(Path::to_string_lossy),
            "status_report_file": status_report_path.as_deref().map(Path::to_string_lossy),
        });
        self.output.print_result(&report, || {
            print_field(
                "run",
                format!("{} ({})", identity.run_id, identity.run_tag()),
            )?;
            let total = format_amount(self.genesis, total);
            print_field("payments", format!("{row_count}, for {total}"))?;
            for (name, count) in [
                ("skipped", skipped_count),
                ("previously paid", run.previously_paid_count()),
                ("settled", counts.settled_count),
                ("rejected", counts.rejected_count),
                ("duplicate", counts.duplicate_count),
                ("conflict", counts.conflict_count),
                ("unknown", counts.unknown_count),
                ("unsent", counts.unsent_count),
            ] {
                if count > 0 {
                    print_field(name, count)?;
                }
            }
            if self.arguments.check {
                print_field("references", file.count_references())?;
                for name in &file.ignored_names {
                    print_field("ignored column", format!("{name:?}"))?;
                }
                print_field("digest", digest)?;
            }
            let mut paths = results_path
                .into_iter()
                .chain(status_report_path.as_deref());
            paths.try_for_each(|path| print_field("results", path.display()))
        })
    }
}
