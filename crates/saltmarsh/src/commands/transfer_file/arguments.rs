//! The options of `saltmarsh transfer --file`, and the checks of the file that need no payment record.

use std::io::{BufRead, IsTerminal};
use std::path::PathBuf;

use anyhow::{Result, ensure};
use saltmarsh_payment_file::input::{
    AmountUnit, ControlTotal, DecimalSeparator, Expectations, FormatOptions, PaymentFile,
};
use saltmarsh_payment_file::{DEFAULT_DUPLICATE_WINDOW_HOURS, RunId, RunOptions};
use saltmarsh_types::{Digest, Genesis};

use crate::output::format_amount;

#[derive(clap::Args)]
#[command(next_help_heading = "Payment files")]
#[group(requires = "file", conflicts_with_all = ["from", "to", "amount", "reference", "batch_id", "proof"])]
pub struct FileArguments {
    /// Pay each row of this CSV file or ISO 20022 message once. After any interruption, repeat the command on any host
    #[arg(long, value_name = "FILE")]
    pub file: Option<PathBuf>,
    /// A name for this set of payments, such as payroll-2027-01. A column run_id or MsgId can supply it
    #[arg(long, value_name = "ID", value_parser = parse_run_id)]
    pub(super) run_id: Option<RunId>,
    /// Send nothing unless the payments have this total from the file's author, such as 1250.00
    #[arg(long, value_name = "AMOUNT")]
    expect_total: Option<String>,
    /// Send nothing unless the payments have this digest, which --check prints
    #[arg(long, value_name = "HEX")]
    expect_digest: Option<Digest>,
    /// Send nothing unless the file has this many payments. It is no control total
    #[arg(long, value_name = "COUNT")]
    expect_rows: Option<usize>,
    /// Pay without a control total. A truncated file is then paid in part, and a total row can be paid
    #[arg(long, conflicts_with_all = ["expect_total", "expect_digest"])]
    no_control_total: bool,
    /// Apply every check and print the report, but send nothing and write no results
    #[arg(long, alias = "dry-run")]
    pub(super) check: bool,
    /// Pay the other rows if some are paid already under their references, as in a cumulative export
    #[arg(long)]
    pub(super) skip_duplicates: bool,
    /// How far back the duplicate check looks for equal payments [default: 120]
    #[arg(long, value_name = "HOURS")]
    duplicate_window_hours: Option<u32>,
    /// Finish a run without references or dates that was registered before the duplicate window
    #[arg(long)]
    resume_old_run: bool,
    /// Exit with 0 instead of 9 if every row was paid before this command
    #[arg(long)]
    pub(super) accept_already_paid: bool,
    /// Execute the rows in order, by sending one batch of 1,000 at a time
    #[arg(long)]
    sequential: bool,
    /// A TOML file with the roles of the columns and titles, or with the accounts of a message
    #[arg(long, value_name = "FILE")]
    mapping: Option<PathBuf>,
    /// Also write the results as this ISO 20022 message, to NAME.results.xml
    #[arg(long, value_parser = ["pacs.002"], conflicts_with = "check")]
    pub(super) format: Option<String>,
    /// Print a draft of the mapping, and send nothing
    #[arg(long, conflicts_with_all = ["check", "json"])]
    pub(super) print_mapping: bool,
    /// The file has rejected or unknown rows that were copied from a results file
    #[arg(long, conflicts_with_all = ["mapping", "amount_unit", "ignore_column", "print_mapping"])]
    from_results: bool,
    /// The unit of the amounts, `major` or `minor`, if the column's name does not state it
    #[arg(long, value_name = "UNIT")]
    amount_unit: Option<AmountUnit>,
    /// Resolves amounts such as 1,234: `point` or `comma`
    #[arg(long, value_name = "SEPARATOR")]
    decimal_separator: Option<DecimalSeparator>,
    /// State that this column does not affect the payments. Repeat it for several columns
    #[arg(long, value_name = "NAME")]
    ignore_column: Vec<String>,
}

/// The options that a single transfer has too.
#[derive(Clone, Copy)]
pub struct SharedOptions {
    pub retry_rejected: bool,
    pub allow_duplicate: bool,
}

fn parse_run_id(text: &str) -> Result<RunId, String> {
    text.parse().map_err(|error| format!("{error:#}"))
}

impl FileArguments {
    pub(super) fn build_format_options(&self) -> FormatOptions {
        FormatOptions {
            mapping_path: self.mapping.clone(),
            amount_unit: self.amount_unit,
            decimal_separator: self.decimal_separator,
            ignored_columns: self.ignore_column.clone(),
            is_from_results: self.from_results,
        }
    }

    pub(super) fn build_run_options(
        &self,
        file: &PaymentFile,
        shared: SharedOptions,
    ) -> RunOptions {
        RunOptions {
            retry_rejected: shared.retry_rejected,
            skip_duplicates: self.skip_duplicates,
            allow_duplicate: shared.allow_duplicate,
            resume_old_run: self.resume_old_run,
            is_sequential: self.sequential,
            duplicate_window_hours: (self.duplicate_window_hours)
                .or(file.duplicate_window_hours)
                .unwrap_or(DEFAULT_DUPLICATE_WINDOW_HOURS),
        }
    }

    /// Asks the user on a terminal if neither the file nor an option has a control total.
    pub(super) fn check_control_total(&self, file: &PaymentFile, genesis: &Genesis) -> Result<()> {
        let control_total = file.check_control_total(&Expectations {
            total: self.expect_total.clone(),
            digest: self.expect_digest,
            row_count: self.expect_rows,
        })?;
        if matches!(control_total, ControlTotal::Verified) || self.no_control_total {
            return Ok(());
        }
        let stdin = std::io::stdin();
        ensure!(
            stdin.is_terminal() && std::io::stderr().is_terminal(),
            "the file has no control total, so it may be incomplete; add --expect-total with the total from its author, give its total row the role \"total\" in a mapping, or add --no-control-total"
        );
        print_diagnostic!(
            "The file has {} payments, for {}. Are those the figures of its author? [y/N]",
            file.rows.len(),
            format_amount(genesis, file.compute_total())
        );
        let mut answer = String::new();
        stdin.lock().read_line(&mut answer)?;
        ensure!(
            matches!(answer.trim().to_lowercase().as_str(), "y" | "yes"),
            "the total was not confirmed; add --expect-total to compare it with the author's"
        );
        Ok(())
    }
}
