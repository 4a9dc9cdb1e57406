//! Standard output as text or JSON. Unlike `println!`, nothing here panics on a closed pipe.

use std::fmt::{self, Display};
use std::io::{self, Write};

use anyhow::{Context, Result};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use saltmarsh_api::{Execution, OperationJson};
pub use saltmarsh_payment_file::format_timestamp;
use saltmarsh_payment_file::input::AmountFormat;
use saltmarsh_types::{AccountId, Effect, Genesis, Outcome, ParticipantId, Transfer};
use serde::Serialize;

/// Prints a formatted line and returns a [`Result`].
macro_rules! print_line {
    ($($argument:tt)*) => { $crate::output::write_line(format_args!($($argument)*)) };
}

/// Prints a formatted line to standard error. A failure must not change the exit code, which tells
/// whether money moved.
macro_rules! print_diagnostic {
    ($($argument:tt)*) => {{
        let _ = std::io::Write::write_all(&mut std::io::stderr(), (format!($($argument)*) + "\n").as_bytes());
    }};
}

/// The reader of standard output has exited.
#[derive(Debug)]
pub struct OutputClosed;

impl Display for OutputClosed {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("standard output is closed")
    }
}

pub fn write_line(line: fmt::Arguments<'_>) -> Result<()> {
    check_output(writeln!(io::stdout(), "{line}"))
}

fn check_output(result: io::Result<()>) -> Result<()> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => {
            Err(anyhow::Error::msg(OutputClosed))
        }
        result => result.context("cannot write to standard output"),
    }
}

/// Prints one `name  value` row. Control characters in `value` become spaces.
pub fn print_field(name: &str, value: impl Display) -> Result<()> {
    print_line!(
        "{name:<18} {}",
        value.to_string().replace(char::is_control, " ")
    )
}

pub fn print_json(value: &impl Serialize) -> Result<()> {
    let mut output = io::BufWriter::new(io::stdout().lock());
    let result = serde_json::to_writer_pretty(&mut output, value).map_err(io::Error::from);
    check_output(
        result
            .and_then(|()| writeln!(output))
            .and_then(|()| output.flush()),
    )
}

#[derive(clap::Args, Clone, Copy, Default)]
pub struct OutputArguments {
    /// Print JSON instead of text
    #[arg(long, global = true)]
    pub json: bool,
}

impl OutputArguments {
    /// Prints `value` as JSON, or calls `print_text`.
    pub fn print_result(
        self,
        value: &impl Serialize,
        print_text: impl FnOnce() -> Result<()>,
    ) -> Result<()> {
        if self.json {
            print_json(value)
        } else {
            print_text()
        }
    }

    /// Like [`Self::print_result`], for an operation that has changed the ledger.
    pub fn print_settlement(
        self,
        value: &impl Serialize,
        print_text: impl FnOnce() -> Result<()>,
    ) -> Result<()> {
        self.print_result(value, print_text)
            .map_err(|error| error.context(OutputIncomplete))
    }
}

/// The context of an error after which repeating the command would repeat its operation.
#[derive(Debug)]
pub struct OutputIncomplete;

impl std::fmt::Display for OutputIncomplete {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("the operation settled, but the output is incomplete")
    }
}

/// Formats minor units in the currency of `genesis`, such as `12.50 EUR`.
pub fn format_amount(genesis: &Genesis, amount: impl Into<u128>) -> String {
    AmountFormat::new(genesis).format_amount(amount.into())
}

/// Formats the height and timestamp of the block in which a batch executed.
pub fn format_execution_block(execution: &Execution) -> String {
    let timestamp = format_timestamp(execution.timestamp_ms);
    format!("{} at {timestamp}", execution.height)
}

pub fn format_outcome(outcome: Outcome) -> String {
    match outcome.get_effect() {
        Effect::Settled => "SETTLED".into(),
        Effect::Held => "HELD, NOT PAID: only an acceptance moves the funds".into(),
        Effect::Rejected => format!("REJECTED ({outcome}): no funds moved"),
    }
}

pub fn format_signer(signer: ParticipantId) -> String {
    match signer {
        ParticipantId::AUTHORITY => "the authority".into(),
        ParticipantId::GOVERNANCE => "the validators".into(),
        _ => match signer.get_offline_key_owner() {
            Some(owner) => format!("the offline key of participant {owner}"),
            None => format!("participant {signer}"),
        },
    }
}

pub fn describe_operation(operation: &OperationJson) -> String {
    match operation {
        OperationJson::RegisterParticipant {
            participant, name, ..
        } => format!("registration of participant {participant}, {name:?}"),
        OperationJson::RotateParticipantKey { participant, .. } => {
            format!("key rotation of participant {participant}")
        }
        OperationJson::OpenAccounts {
            owner,
            first_account,
            account_count,
        } => format!(
            "opening of {account_count} accounts from {first_account} for participant {owner}"
        ),
        OperationJson::ChangeValidators { .. } => "validator set change".into(),
        OperationJson::SetGuardPolicy { is_guard_required } => {
            format!("guard policy with is_guard_required {is_guard_required}")
        }
        OperationJson::SetAuthority { authority } => {
            let (threshold, key_count) = (authority.threshold(), authority.keys().len());
            format!("replacement of the authority with {threshold} of {key_count} keys")
        }
        OperationJson::SetOfflineKey { participant, .. } => {
            format!("new offline key of participant {participant}")
        }
        OperationJson::SuspendParticipant { participant } => {
            format!("suspension of participant {participant}")
        }
        OperationJson::ResumeParticipant {
            participant,
            suspension_height,
        } => format!(
            "resumption of participant {participant}, suspended at height {suspension_height}"
        ),
        OperationJson::SetAccountStatus { account, status } => {
            format!("status {status} for account {account}")
        }
        OperationJson::SetAccountFrozen { account, is_frozen } => match is_frozen {
            true => format!("freezing of account {account}"),
            false => format!("unfreezing of account {account}"),
        },
    }
}

/// Formats the payer, payee, reference and options of `transfer`.
pub fn format_route(transfer: &Transfer) -> String {
    let route = match (transfer.payer, transfer.payee) {
        (AccountId::ISSUANCE, payee) => format!("issued to account {payee}"),
        (payer, AccountId::ISSUANCE) => format!("redeemed from account {payer}"),
        (payer, payee) => format!("from account {payer} to account {payee}"),
    };
    let options = &transfer.options;
    let parts = [
        transfer
            .reference
            .map(|reference| format!(", reference {reference}")),
        options
            .original_reference
            .map(|reference| format!(", returns {reference}")),
        options
            .message_digest
            .map(|digest| format!(", message digest {digest}")),
        options
            .deadline_ms
            .map(|time_ms| format!(", deadline {}", format_timestamp(time_ms))),
        options
            .is_linked
            .then(|| ", linked to the next transfer".into()),
    ];
    parts
        .into_iter()
        .flatten()
        .fold(route, |text, part| text + &part)
}

/// Returns a bar on standard error, which is hidden unless that is a terminal.
pub fn start_progress_bar(phase: &'static str, item_count: u64, unit: &'static str) -> ProgressBar {
    let style = ProgressStyle::with_template(
        "{prefix:8} {wide_bar} {human_pos}/{human_len} {msg}, {eta} left",
    )
    .expect("the template is valid");
    let progress_bar = ProgressBar::new(item_count)
        .with_style(style)
        .with_prefix(phase)
        .with_message(unit)
        .with_finish(ProgressFinish::AndClear);
    progress_bar.tick();
    progress_bar
}
