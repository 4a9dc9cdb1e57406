//! Exit codes, which tell a script whether this command moved money.

use std::process::ExitCode;

use saltmarsh_client::SubmitError;
use saltmarsh_client::outbox::OutboxError;

use crate::deadline::OpenResult;
use crate::output::{OutputClosed, OutputIncomplete};

/// A transfer or operation is final, but was rejected and changed nothing.
pub const REJECTED: u8 = 3;
/// A batch may have executed or may still execute.
pub const UNRESOLVED: u8 = 4;
/// A transfer or operation settled, but its report or proof could not be written.
pub const OUTPUT_INCOMPLETE: u8 = 5;
/// The batch did not execute, and never will.
pub const EXPIRED: u8 = 6;
/// The signer has no final transfer with the reference.
pub const NOT_FOUND: u8 = 7;
/// Rows of a file were not paid by their run, because other payments have their references.
pub const USED_REFERENCES: u8 = 8;
/// Every row of a file was paid before the command, so its run ID may have been reused by mistake.
pub const ALREADY_PAID: u8 = 9;
/// What a shell reports for a process that SIGPIPE ended.
const OUTPUT_CLOSED: u8 = 141;

pub const HELP: &str = "\
Exit codes:
  0  success
  1  failure, with the reason on standard error; it says nothing about an earlier attempt
     of the same payment, which may have settled or may still settle
  2  invalid arguments
  3  the transfer or operation is final, but was rejected
  4  the outcome is unknown, also of a refused batch that has not expired: repeat a command
     with --reference or --file, or else run `saltmarsh batch BATCH_ID --wait`
  5  the transfer or operation settled, but its report or proof could not be written
  6  `saltmarsh batch`: the batch expired without executing
  7  `saltmarsh find`: the signer has no final transfer with the reference
  8  `saltmarsh transfer --file`: other payments have the references of some rows;
     `saltmarsh migrate`: some rows can repeat other payments, and were not exported
  9  `saltmarsh transfer --file`: every row was paid before this command";

/// The context of a failed read, before which a proposal of the authority may have executed.
#[derive(Debug)]
pub struct UnknownExecution;

impl std::fmt::Display for UnknownExecution {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("cannot find out whether the proposal has executed; submitting the same files again is safe, and a new proposal is not")
    }
}

pub fn report_error(error: &anyhow::Error) -> ExitCode {
    let has_settled = error.is::<OutputIncomplete>();
    if error.is::<OutputClosed>() && !has_settled {
        return OUTPUT_CLOSED.into();
    }
    print_diagnostic!("error: {error:#}");
    if has_settled {
        return OUTPUT_INCOMPLETE.into();
    }
    if error.is::<UnknownExecution>() || error.is::<OpenResult>() {
        return UNRESOLVED.into();
    }
    let cause = match error.downcast_ref() {
        Some(OutboxError::Submit(cause)) => Some(cause),
        Some(error) if error.may_have_executed() => return UNRESOLVED.into(),
        _ => error.downcast_ref(),
    };
    ExitCode::from(match cause {
        Some(error) if error.get_unresolved_key().is_some() => UNRESOLVED,
        Some(SubmitError::OperationRejected { .. }) => REJECTED,
        _ => 1,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_closed_outbox_leaves_the_outcome_unknown() {
        let error = anyhow::Error::from(OutboxError::Closed).context("cannot pay");
        assert_eq!(report_error(&error), ExitCode::from(UNRESOLVED));
    }
}
