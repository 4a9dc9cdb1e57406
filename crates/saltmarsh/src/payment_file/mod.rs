//! `saltmarsh transfer --file`: pays each row of a CSV file exactly once, across any number of runs.
//!
//! The order of effects is: check all rows, create the journal, write the results file, send. So
//! results without a journal always mean that the journal was lost.

mod amount;
mod input;
mod journal;
mod results;
mod send;
mod table;
#[cfg(test)]
mod tests;

use std::io::{BufWriter, Write};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, anyhow, ensure};
use saltmarsh_client::Participant;
use saltmarsh_types::{Encode, ParticipantId};
use serde_json::json;

use crate::exit;
use crate::local_network::listen_for_shutdown;
use crate::output::{OutputArguments, format_amount, print_field, start_progress_bar};
use amount::{AmountFormat, AmountUnit, DecimalSeparator};
use input::{Accounts, PaymentFile, parse_payments};
use journal::{Identity, Journal};
use results::{Phase, check_journal_coverage, count_rows, write_results};

const MAX_INPUT_BYTES: usize = 512 << 20;
const MAX_BATCHES_IN_FLIGHT: usize = 16;
const JOURNAL_EXTENSION: &str = "journal";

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
    /// The unit of the amounts, if the column's name does not state it
    #[arg(long, value_name = "UNIT")]
    amount_unit: Option<AmountUnit>,
    /// Resolves amounts such as 1,234
    #[arg(long, value_name = "SEPARATOR")]
    decimal_separator: Option<DecimalSeparator>,
    /// Execute the rows in order, by sending one batch of 1,000 at a time
    #[arg(long)]
    sequential: bool,
    /// Pay even if another file in the directory had exactly the same payments
    #[arg(long)]
    allow_duplicate: bool,
}

impl FileArguments {
    pub async fn pay_file(
        &self,
        path: &Path,
        participant: &Participant,
        output: OutputArguments,
    ) -> Result<ExitCode> {
        let describe_refusal = || format!("this run sent nothing from {}", path.display());
        let file = self
            .read_payments(path, participant)
            .await
            .with_context(describe_refusal)?;
        let genesis = participant.client().genesis();
        let identity = compute_identity(&file, participant);
        let row_count = file.transfers.len();
        let total: u128 = file
            .transfers
            .iter()
            .map(|transfer| u128::from(transfer.amount))
            .sum();
        let print_total = || {
            print_field(
                "payments",
                format!("{row_count}, for {}", format_amount(genesis, total)),
            )
        };
        let mut report = json!({ "row_count": row_count, "total": total.to_string(), "digest": identity.payments_digest });
        if self.check {
            output.print_result(&report, || {
                print_total()?;
                print_field("digest", identity.payments_digest)
            })?;
            return Ok(ExitCode::SUCCESS);
        }

        // All symbolic links to a file share its journal.
        let input_path = path.canonicalize().with_context(describe_refusal)?;
        let results_path = input_path.with_extension("results.csv");
        let mut journal = self
            .open_journal(&input_path, &results_path, identity, row_count)
            .with_context(describe_refusal)?;
        let counts = count_rows(&journal, &file);
        let previous_count = counts.settled_count + counts.rejected_count;
        let mut result = Ok(());
        if previous_count < row_count {
            let shutdown = listen_for_shutdown()?;
            write_results(
                &results_path,
                &input_path,
                &file,
                &journal,
                Phase::BeforeSending,
            )
            .with_context(describe_refusal)?;
            let progress_bar =
                start_progress_bar("paying", (row_count - previous_count) as u64, "rows");
            let max_batches_in_flight = if self.sequential {
                1
            } else {
                MAX_BATCHES_IN_FLIGHT
            };
            result = tokio::select! {
                result = send::send_batches(participant, &file.transfers, &mut journal, max_batches_in_flight, &progress_bar) => result,
                () = shutdown => Err(anyhow!("interrupted by a signal")),
            };
        }

        let counts = count_rows(&journal, &file);
        report["previously_final_count"] = json!(previous_count);
        report["rows"] = json!(counts);
        report["results_file"] = json!(results_path.to_string_lossy());
        let output_result = write_results(
            &results_path,
            &input_path,
            &file,
            &journal,
            Phase::AfterSending,
        )
        .and_then(|()| {
            output.print_result(&report, || {
                print_total()?;
                print_field("previously final", previous_count)?;
                print_field("settled", counts.settled_count)?;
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
            eprintln!(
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

    async fn read_payments(&self, path: &Path, participant: &Participant) -> Result<PaymentFile> {
        ensure!(
            participant.id() != ParticipantId::AUTHORITY,
            "the authority owns no accounts; use a participant's configuration"
        );
        let text = table::read_text(path, MAX_INPUT_BYTES)?;
        ensure!(
            self.check || path.is_file(),
            "the input must be a regular file, because its journal is stored beside it"
        );
        let client = participant.client();
        let (owner, supply) = tokio::try_join!(
            client.get_participant(participant.id()),
            client.get_supply()
        )?;
        let ranges = owner.accounts.iter().map(|range| {
            range.first_account.0..range.first_account.0.saturating_add(range.account_count)
        });
        let accounts = Accounts {
            owned: ranges.filter(|range| !range.is_empty()).collect(),
            account_count: supply.account_count,
        };
        let fields = client.genesis().fields();
        let format = AmountFormat {
            currency: &fields.currency,
            currency_scale: fields.currency_scale,
            unit: self.amount_unit,
            decimal_separator: self.decimal_separator,
        };
        let mut stderr = BufWriter::new(std::io::stderr());
        parse_payments(&text, format, &accounts, |line_number, error| {
            // The exit code reports the failure even if standard error is closed.
            let _ = writeln!(stderr, "line {line_number}: {error}");
        })
    }

    fn open_journal(
        &self,
        input_path: &Path,
        results_path: &Path,
        identity: Identity,
        row_count: usize,
    ) -> Result<Journal> {
        let path = input_path.with_added_extension(JOURNAL_EXTENSION);
        let has_results = results_path.try_exists()?;
        if !path.try_exists()? || path.metadata()?.len() == 0 {
            ensure!(
                !has_results,
                "{} exists, but the journal {} is missing or empty, so any row may be paid already. \
                 Restore the journal, or compare the results with `saltmarsh statement` and put only the unpaid rows in a file with another name",
                results_path.display(),
                path.display()
            );
            if !self.allow_duplicate {
                check_for_duplicate(&path, identity)?;
            }
        }
        let journal = Journal::open(&path, identity, row_count)?;
        if has_results {
            check_journal_coverage(results_path, &journal)?;
        }
        Ok(journal)
    }
}

fn compute_identity(file: &PaymentFile, participant: &Participant) -> Identity {
    let mut encoding = Vec::new();
    for transfer in &file.transfers {
        transfer.encode(&mut encoding);
    }
    Identity {
        network_id: *participant.client().genesis().network_id(),
        participant: participant.id(),
        payments_digest: saltmarsh_crypto::hash_parts(&[b"SM1:PAYF", &encoding]),
    }
}

/// Fails if another journal beside `journal_path` has `identity`, as after renaming the input.
fn check_for_duplicate(journal_path: &Path, identity: Identity) -> Result<()> {
    for entry in journal_path.with_file_name(".").read_dir()? {
        let path = entry?.path();
        let is_duplicate = path.extension() == Some(JOURNAL_EXTENSION.as_ref())
            && path != journal_path
            && Journal::read_identity(&path).is_ok_and(|recorded| recorded == identity);
        ensure!(
            !is_duplicate,
            "{} had exactly the same payments. To resume, use that file name; to pay every row a second time, pass --allow-duplicate",
            path.file_stem().unwrap_or_default().display()
        );
    }
    Ok(())
}
