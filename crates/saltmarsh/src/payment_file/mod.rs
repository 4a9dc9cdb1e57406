//! `saltmarsh transfer --file`: pays each row of a CSV file exactly once, across any number of runs.
//!
//! The order of effects is: check all rows, create the journal, write the results file, send. So
//! results without a journal always mean that the journal was lost.

mod amount;
mod columns;
mod date;
mod draft;
mod import;
mod input;
mod journal;
mod mapping;
mod results;
mod row;
mod send;
mod structure;
mod table;
#[cfg(test)]
mod tests;
mod titles;
mod values;

use std::io::{BufWriter, Write};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, anyhow, bail, ensure};
use saltmarsh_client::Participant;
use saltmarsh_client::record::PaymentRecord;
use saltmarsh_types::{Digest, Encode, ParticipantId, Transfer};
use serde_json::json;

use crate::exit;
use crate::files::read_file;
use crate::local_network::listen_for_shutdown;
use crate::output::{OutputArguments, format_amount, print_field, start_progress_bar};
use amount::{AmountFormat, AmountUnit, DecimalSeparator};
use draft::Draft;
pub use import::{check_journal_headers, import_journals, open_record};
use input::{LedgerFacts, PaymentFile, parse_payments};
use journal::{Identity, JOURNAL_EXTENSION, Journal, JournalReader, ROWS_PER_BATCH};
use mapping::{Mapping, Role, normalize_name};
use results::{Phase, check_journal_coverage, count_rows, write_results};
pub use row::{check_reference, is_absent_reference, normalize_reference};
use send::Sender;

const MAX_INPUT_BYTES: usize = 512 << 20;
const MAX_BATCHES_IN_FLIGHT: usize = 16;

#[derive(clap::Args)]
#[command(next_help_heading = "Payment files")]
#[group(requires = "file", conflicts_with_all = ["from", "to", "amount", "reference", "batch_id", "proof"])]
pub struct FileArguments {
    /// Pay each row of this CSV file once. Repeating the command resumes it and never pays twice
    #[arg(long, value_name = "FILE")]
    pub file: Option<PathBuf>,
    /// Check every row and print the total, but send and write nothing
    #[arg(long, alias = "dry-run")]
    check: bool,
    /// A TOML file with the roles of the columns and titles. An error message drafts it
    #[arg(long, value_name = "FILE")]
    mapping: Option<PathBuf>,
    /// Print a draft of the mapping, and send nothing
    #[arg(long, conflicts_with_all = ["check", "json"])]
    print_mapping: bool,
    /// The unit of the amounts, if the column's name does not state it
    #[arg(long, value_name = "UNIT")]
    amount_unit: Option<AmountUnit>,
    /// Resolves amounts such as 1,234
    #[arg(long, value_name = "SEPARATOR")]
    decimal_separator: Option<DecimalSeparator>,
    /// Execute the rows in order, by sending one batch of 1,000 at a time
    #[arg(long)]
    sequential: bool,
    /// Pay the rows without a reference even if another file had the same payments
    #[arg(long)]
    allow_duplicate: bool,
    /// State that this column does not affect the payments. Repeat it for several columns
    #[arg(long, value_name = "NAME")]
    ignore_column: Vec<String>,
    /// Send nothing unless the file has this many payments
    #[arg(long, value_name = "COUNT")]
    expect_rows: Option<usize>,
    /// Send nothing unless the payments have this total, such as 1250.00
    #[arg(long, value_name = "AMOUNT")]
    expect_total: Option<String>,
    /// Send nothing unless the payments have this digest, which --check prints
    #[arg(long, value_name = "HEX")]
    expect_digest: Option<Digest>,
}

/// A valid file.
struct Payments {
    file: PaymentFile,
    identity: Identity,
    total: u128,
    /// `None` if no row has a reference.
    record: Option<PaymentRecord>,
    /// The ascending indexes of the rows whose references are paid, or may be.
    recorded_rows: Vec<usize>,
}

impl FileArguments {
    pub async fn pay_file(
        &self,
        path: &Path,
        participant: &Participant,
        output: OutputArguments,
    ) -> Result<ExitCode> {
        if self.print_mapping {
            let mapping = self.build_mapping()?;
            let format = build_amount_format(participant, &mapping);
            let draft = Draft::new(&read_file(path, MAX_INPUT_BYTES)?, &mapping, format)?;
            print_line!("{}", draft.format_toml())?;
            return Ok(ExitCode::SUCCESS);
        }
        let describe_refusal = || format!("this run sent nothing from {}", path.display());
        // All symbolic links to a file share its journal.
        let input_path = path.canonicalize().unwrap_or_else(|_| path.into());
        let payments = self
            .read_payments(&input_path, participant)
            .await
            .with_context(describe_refusal)?;
        let Payments {
            identity, total, ..
        } = payments;
        let recorded_count = payments.recorded_rows.len();
        let row_count = payments.file.transfers.len();
        let print_total = || {
            let total = format_amount(participant.client().genesis(), total);
            print_field("payments", format!("{row_count}, for {total}"))
        };
        let mut report = json!({ "row_count": row_count, "total": total.to_string(), "digest": identity.payments_digest });
        if self.check {
            let reference_count = count_references(&payments.file.transfers);
            let ignored_names = &payments.file.extra_names;
            report["reference_count"] = json!(reference_count);
            report["already_sent_count"] = json!(recorded_count);
            report["ignored_columns"] = json!(ignored_names);
            output.print_result(&report, || {
                print_total()?;
                print_field(
                    "references",
                    format!("{reference_count}, of which {recorded_count} were already sent"),
                )?;
                ignored_names
                    .iter()
                    .try_for_each(|name| print_field("ignored column", format!("{name:?}")))?;
                print_field("digest", identity.payments_digest)
            })?;
            return Ok(ExitCode::SUCCESS);
        }

        let results_path = input_path.with_extension("results.csv");
        let mut journal = self
            .open_journal(&input_path, &results_path, &payments)
            .with_context(describe_refusal)?;
        let Payments {
            file,
            record,
            recorded_rows,
            ..
        } = payments;
        let counts = count_rows(&journal);
        let previous_count = counts.settled_count + counts.rejected_count;
        let mut result = Ok(());
        if previous_count < row_count {
            let shutdown = listen_for_shutdown()?;
            write_results(&results_path, &file, &journal, Phase::BeforeSending)
                .with_context(describe_refusal)?;
            let progress_bar =
                start_progress_bar("paying", (row_count - previous_count) as u64, "rows");
            let max_batches_in_flight = if self.sequential {
                1
            } else {
                MAX_BATCHES_IN_FLIGHT
            };
            let mut sender = Sender {
                participant,
                file: &file,
                journal: &mut journal,
                record,
                recorded_rows: &recorded_rows,
                progress_bar: &progress_bar,
            };
            let mut is_interrupted = false;
            result = tokio::select! {
                result = sender.send_batches(max_batches_in_flight) => result,
                () = shutdown => {
                    is_interrupted = true;
                    Err(anyhow!("interrupted by a signal"))
                }
            };
            // A signal can arrive between the signing of a batch and its commit.
            if is_interrupted {
                result = journal.commit_records().and(result);
            }
        }

        let counts = count_rows(&journal);
        report["previously_final_count"] = json!(previous_count);
        report["rows"] = json!(counts);
        report["results_file"] = json!(results_path.to_string_lossy());
        let output_result = write_results(&results_path, &file, &journal, Phase::AfterSending)
            .and_then(|()| {
                output.print_result(&report, || {
                    print_total()?;
                    print_field("previously final", previous_count)?;
                    print_field("settled", counts.settled_count)?;
                    print_field("  already paid", counts.already_paid_count)?;
                    print_field("rejected", counts.rejected_count)?;
                    print_field("unknown", counts.unknown_count)?;
                    print_field("unsent", counts.unsent_count)?;
                    print_field("results", results_path.display())
                })
            });
        for error in [&result, &output_result]
            .into_iter()
            .filter_map(|result| result.as_ref().err())
        {
            print_diagnostic!(
                "error: {error:#}\nRun the same command again to resume; no row is paid twice."
            );
        }
        Ok(ExitCode::from(match (result, output_result) {
            (Err(_), _) => exit::UNRESOLVED,
            _ if counts.rejected_count > 0 => exit::REJECTED,
            (_, Err(_)) => exit::OUTPUT_INCOMPLETE,
            _ => 0,
        }))
    }

    /// Returns the mapping, extended with the options that describe the file.
    fn build_mapping(&self) -> Result<Mapping> {
        let mut mapping = self
            .mapping
            .as_deref()
            .map(Mapping::read)
            .transpose()?
            .unwrap_or_default();
        mapping.amount_unit = merge_setting("amount_unit", mapping.amount_unit, self.amount_unit)?;
        mapping.decimal_separator = merge_setting(
            "decimal_separator",
            mapping.decimal_separator,
            self.decimal_separator,
        )?;
        for name in &self.ignore_column {
            let is_mapped = |(other, role): (&String, &Role)| {
                normalize_name(other) == normalize_name(name) && *role != Role::Ignore
            };
            ensure!(
                !mapping.columns.iter().any(is_mapped),
                "--ignore-column {name:?} contradicts the mapping"
            );
            mapping.columns.insert(name.clone(), Role::Ignore);
        }
        Ok(mapping)
    }

    async fn read_payments(&self, path: &Path, participant: &Participant) -> Result<Payments> {
        ensure!(
            participant.id() != ParticipantId::AUTHORITY,
            "the authority owns no accounts; use a participant's configuration"
        );
        let mapping = self.build_mapping()?;
        let contents = read_file(path, MAX_INPUT_BYTES)?;
        ensure!(
            self.check || path.is_file(),
            "the input must be a regular file, because its journal is stored beside it"
        );
        let client = participant.client();
        let (owner, supply, current_id) = tokio::try_join!(
            client.get_participant(participant.id()),
            client.get_supply(),
            client.generate_batch_id()
        )?;
        let ranges = owner.accounts.iter().map(|range| {
            range.first_account.0..range.first_account.0.saturating_add(range.account_count)
        });
        let ledger = LedgerFacts {
            owned_accounts: ranges.filter(|range| !range.is_empty()).collect(),
            account_count: supply.account_count,
            time: jiff::Timestamp::from_millisecond(current_id.timestamp_ms().try_into()?)?,
        };
        let format = build_amount_format(participant, &mapping);
        let mut stderr = BufWriter::new(std::io::stderr());
        let mut report_error = |line_number, error: anyhow::Error| {
            // The exit code reports the failure even if standard error is closed.
            let _ = writeln!(stderr, "line {line_number}: {error}");
        };
        // Invalid bytes become U+FFFD, which no account, amount or reference accepts.
        let text = mapping.get_encoding()?.decode(&contents).0;
        let file = parse_payments(&text, format, &mapping, &ledger, &mut report_error)
            .map_err(|error| append_draft(error, &contents, &mapping, format))?;
        drop(text);
        drop(contents);
        let mut payments = Payments {
            identity: Identity {
                network_id: *client.genesis().network_id(),
                participant: participant.id(),
                payments_digest: compute_digest(file.transfers.iter().copied()),
            },
            total: file
                .transfers
                .iter()
                .map(|transfer| u128::from(transfer.amount))
                .sum(),
            record: (count_references(&file.transfers) > 0)
                .then(|| open_record(participant, &path.with_file_name(".")))
                .transpose()?,
            recorded_rows: Vec::new(),
            file,
        };
        self.check_expectations(&payments, format, participant)?;
        // A run resumes whatever the record holds, so that one conflict does not hide the results.
        let is_resumed = JournalReader::open(&path.with_added_extension(JOURNAL_EXTENSION))
            .is_ok_and(|reader| reader.identity() == payments.identity);
        if self.check || !is_resumed {
            payments.check_references(report_error)?;
        }
        if let Some(evidence) = &payments.file.truncation
            && !(is_resumed || self.expect_total.is_some() || self.expect_digest.is_some())
        {
            bail!(
                "{evidence}. If the file is complete, add the line break, or pass --expect-total or --expect-digest"
            );
        }
        Ok(payments)
    }

    fn check_expectations(
        &self,
        payments: &Payments,
        format: AmountFormat<'_>,
        participant: &Participant,
    ) -> Result<()> {
        let (row_count, digest) = (
            payments.file.transfers.len(),
            payments.identity.payments_digest,
        );
        if let Some(expected) = self.expect_rows {
            ensure!(
                row_count == expected,
                "the file has {row_count} payments, but --expect-rows is {expected}"
            );
        }
        if let Some(text) = &self.expect_total {
            let expected = format
                .parse_amount(text)
                .map_err(|reason| anyhow!("--expect-total {text:?} {reason}"))?;
            let [actual, expected] = [payments.total, expected.into()]
                .map(|amount| format_amount(participant.client().genesis(), amount));
            ensure!(
                actual == expected,
                "the total is {actual}, but --expect-total is {expected}"
            );
        }
        if let Some(expected) = self.expect_digest {
            ensure!(
                digest == expected,
                "the digest is {digest}, but --expect-digest is {expected}"
            );
        }
        Ok(())
    }

    fn open_journal(
        &self,
        input_path: &Path,
        results_path: &Path,
        payments: &Payments,
    ) -> Result<Journal> {
        let path = input_path.with_added_extension(JOURNAL_EXTENSION);
        // Otherwise concurrent runs of two copies each find no journal of the other.
        let directory = input_path.with_file_name(".");
        let _directory_lock = std::fs::File::open(&directory)
            .and_then(|file| file.lock().map(|()| file))
            .with_context(|| format!("cannot lock {}", directory.display()))?;
        let row_count = payments.file.transfers.len();
        let unreferenced_count = row_count - count_references(&payments.file.transfers);
        if !path.try_exists()? || path.metadata()?.len() == 0 {
            ensure!(
                !results_path.try_exists()?,
                "{} exists, but the journal {} is missing or empty, so any row may be paid already. \
                 Restore the journal, or compare the results with `saltmarsh statement` and put only the unpaid rows in a file with another name",
                results_path.display(),
                path.display()
            );
            // The same rows may have been paid without their references, which release 0.1.0 did
            // not recognize under a name such as `Payment Reference`.
            if unreferenced_count < row_count && !self.allow_duplicate {
                let transfers = payments.file.transfers.iter();
                let payments_digest = compute_digest(transfers.map(|&transfer| Transfer {
                    reference: None,
                    ..transfer
                }));
                check_for_duplicate(
                    &path,
                    Identity {
                        payments_digest,
                        ..payments.identity
                    },
                )?;
            }
            if unreferenced_count > 0 && !self.allow_duplicate {
                check_for_duplicate(&path, payments.identity)?;
                ensure!(
                    payments.recorded_rows.is_empty(),
                    "the references of {} rows were already sent, so the {unreferenced_count} rows without a reference may be paid too. Delete those that are, or pass --allow-duplicate to pay them all",
                    payments.recorded_rows.len()
                );
            }
        }
        // The record replaces the journal of a changed file if all rows had and have references.
        let release_journal = |reader: JournalReader| {
            let is_referenced =
                |transfers: &[Transfer]| count_references(transfers) == transfers.len();
            let is_released = unreferenced_count == 0
                && reader
                    .read_batches()?
                    .iter()
                    .all(|(batch, _)| is_referenced(batch.transfers()));
            if is_released && results_path.try_exists()? {
                std::fs::rename(
                    results_path,
                    input_path.with_extension("previous-results.csv"),
                )?;
            }
            Ok(is_released)
        };
        let journal = Journal::open(&path, payments.identity, row_count, release_journal)?;
        if results_path.try_exists()? {
            check_journal_coverage(results_path, &journal)?;
        }
        Ok(journal)
    }
}

impl Payments {
    /// Sets `recorded_rows`, and fails if a reference was paid with other content.
    fn check_references(
        &mut self,
        mut report_error: impl FnMut(usize, anyhow::Error),
    ) -> Result<()> {
        let Some(record) = &mut self.record else {
            return Ok(());
        };
        let mut conflict_count = 0;
        for (batch_index, transfers) in self.file.transfers.chunks(ROWS_PER_BATCH).enumerate() {
            for (index, holder) in record.find_holders(transfers)? {
                let row_index = batch_index * ROWS_PER_BATCH + index;
                self.recorded_rows.push(row_index);
                if let Err(error) = holder.get_receipt(&transfers[index]) {
                    conflict_count += 1;
                    report_error(self.file.line_numbers[row_index], error.into());
                }
            }
        }
        ensure!(
            conflict_count == 0,
            "{conflict_count} rows have the references of other payments"
        );
        Ok(())
    }
}

fn merge_setting<T: PartialEq>(
    key: &str,
    mapped: Option<T>,
    option: Option<T>,
) -> Result<Option<T>> {
    ensure!(
        mapped.is_none() || option.is_none() || mapped == option,
        "--{} contradicts {key} in the mapping",
        key.replace('_', "-")
    );
    Ok(mapped.or(option))
}

fn build_amount_format<'a>(participant: &'a Participant, mapping: &Mapping) -> AmountFormat<'a> {
    let fields = participant.client().genesis().fields();
    AmountFormat {
        currency: &fields.currency,
        currency_scale: fields.currency_scale,
        unit: mapping.amount_unit,
        decimal_separator: mapping.decimal_separator,
    }
}

/// Adds the draft of a mapping to `error` if the file with `contents` needs a decision.
fn append_draft(
    error: anyhow::Error,
    contents: &[u8],
    mapping: &Mapping,
    format: AmountFormat<'_>,
) -> anyhow::Error {
    match Draft::new(contents, mapping, format) {
        Ok(draft) if draft.undecided_count > 0 => anyhow!(
            "{error:#}\nSave this draft, which --print-mapping also prints, replace each \"?\", and pass it as --mapping FILE for every file of this format:\n\n{}",
            draft.format_toml()
        ),
        _ => error,
    }
}

fn count_references(transfers: &[Transfer]) -> usize {
    transfers
        .iter()
        .filter_map(|transfer| transfer.reference)
        .count()
}

fn compute_digest(transfers: impl Iterator<Item = Transfer>) -> Digest {
    let mut encoding = Vec::new();
    transfers.for_each(|transfer| transfer.encode(&mut encoding));
    saltmarsh_crypto::hash_parts(&[b"SM1:PAYF", &encoding])
}

/// Fails if another journal beside `journal_path` has `identity`, as after renaming the input.
fn check_for_duplicate(journal_path: &Path, identity: Identity) -> Result<()> {
    for (path, reader) in import::list_journals(&journal_path.with_file_name("."))? {
        let is_duplicate =
            path != journal_path && reader.is_ok_and(|reader| reader.identity() == identity);
        ensure!(
            !is_duplicate,
            "{} had exactly the same payments. To resume, use that file name; to pay every row a second time, pass --allow-duplicate",
            path.file_stem().unwrap_or_default().display()
        );
    }
    Ok(())
}
