//! Finds the payments that the references of a file's rows already have.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Result, anyhow, ensure};
use saltmarsh_client::Participant;
use saltmarsh_client::outbox::{Outbox, OutboxOptions, Payment, PaymentReceipt};
use saltmarsh_types::{Height, Reference};

use super::arguments::FileArguments;
use super::build_error_reporter;
use super::file::PaymentFile;
use super::history::{self, CHANGED_DETAILS_HELP, EarlierRow};
use super::import::{build_payment, derive_alias, has_aliases, import_journals, list_directories};
use super::journal::Instruction;
use super::state::{RowReceipt, RowState};
use crate::output::format_timestamp;

/// Bounds the memory of one lookup.
const LOOKUP_ROW_COUNT: usize = 100_000;

/// The rows of a file, and what the outbox knows about them.
pub struct Rows<'a> {
    pub arguments: &'a FileArguments,
    pub input_path: &'a Path,
    pub file: &'a PaymentFile,
    pub participant: &'a Participant,
    pub outbox: Outbox,
    pub states: Vec<RowState>,
    /// The settled payments whose references rows have with other content, by row index.
    conflicts: Vec<(usize, PaymentReceipt)>,
    /// By row index: how a row differs from the payment that its reference identifies.
    changes: BTreeMap<usize, String>,
    /// The highest height of any receipt that was found.
    pub max_height: Height,
    /// Why rows are [`RowState::Blocked`].
    pub failures: Vec<anyhow::Error>,
}

impl<'a> Rows<'a> {
    pub async fn open(
        arguments: &'a FileArguments,
        input_path: &'a Path,
        file: &'a PaymentFile,
        participant: &'a Participant,
        options: OutboxOptions,
    ) -> Result<Self> {
        Ok(Self {
            arguments,
            input_path,
            file,
            participant,
            outbox: Outbox::open(participant.clone(), options).await?,
            states: vec![RowState::Unsent; file.transfers.len()],
            conflicts: Vec::new(),
            changes: BTreeMap::new(),
            max_height: Height(0),
            failures: Vec::new(),
        })
    }

    /// Finds the payments of the rows. Without `instruction`, no run has sent this file.
    pub async fn find_payments(&mut self, instruction: Option<Instruction>) -> Result<()> {
        let file = self.file;
        let get_reference = |index: usize| match instruction {
            Some(instruction) => Some(instruction.get_reference(file, index)),
            None => file.transfers[index].reference,
        };
        let previous_height =
            instruction.map_or(Height(u64::MAX), |instruction| instruction.previous_height);
        if file.count_references() == 0 {
            return self.look_up_keys(get_reference, previous_height).await;
        }
        let directories = list_directories(self.input_path, self.participant)?;
        let import = import_journals(&self.outbox, self.participant, &directories).await?;
        self.look_up_keys(get_reference, previous_height).await?;
        let get_alias = |index: usize| {
            Some(derive_alias(
                &file.transfers[index],
                file.transfers[index].reference?,
            ))
        };
        if has_aliases(&self.outbox).await? {
            self.look_up_keys(get_alias, Height(u64::MAX)).await?;
        }
        if !self.arguments.accept_changed_details {
            let earlier_rows =
                history::find_earlier_rows(&directories, file, &self.states, self.participant)?;
            self.compare_repeated_rows(&earlier_rows);
        }
        for failure in &import.failures {
            print_diagnostic!("warning: {failure:#}");
        }
        if !import.blocked_references.is_empty() {
            self.failures = import.failures;
            for (index, state) in self
                .states
                .iter_mut()
                .enumerate()
                .filter(|(_, state)| state.can_be_sent())
            {
                let mut keys = get_reference(index).into_iter().chain(get_alias(index));
                *state = keys
                    .find_map(|key| import.blocked_references.get(&key).copied())
                    .unwrap_or(*state);
            }
        }
        Ok(())
    }

    /// Updates each row that can be sent with the receipt under its key. A rejection up to
    /// `previous_height` is another file's, so the row is attempted again.
    async fn look_up_keys(
        &mut self,
        get_key: impl Fn(usize) -> Option<Reference>,
        previous_height: Height,
    ) -> Result<()> {
        for start_index in (0..self.states.len()).step_by(LOOKUP_ROW_COUNT) {
            let (row_indexes, keys): (Vec<_>, Vec<_>) = (start_index..self.states.len())
                .take(LOOKUP_ROW_COUNT)
                .filter(|&index| self.states[index].can_be_sent())
                .filter_map(|index| Some((index, get_key(index)?)))
                .unzip();
            if keys.is_empty() {
                continue;
            }
            for (index, found) in row_indexes
                .into_iter()
                .zip(self.outbox.find_payments(&keys).await?)
            {
                let Some(
                    found @ PaymentReceipt {
                        payment, receipt, ..
                    },
                ) = found
                else {
                    continue;
                };
                let is_previous = receipt.cursor.height <= previous_height;
                self.max_height = self.max_height.max(receipt.cursor.height);
                if is_previous && !receipt.outcome.is_settled() {
                    continue;
                }
                self.states[index] =
                    if payment == build_payment(&self.file.transfers[index], payment.reference) {
                        RowState::Final(RowReceipt::new(&receipt, is_previous))
                    } else {
                        self.conflicts.push((index, found));
                        RowState::Conflict
                    };
            }
        }
        Ok(())
    }

    /// Fails if a row has the reference of another payment.
    pub fn check_references(&self) -> Result<()> {
        let mut report_error = build_error_reporter();
        for (
            index,
            PaymentReceipt {
                payment, receipt, ..
            },
        ) in &self.conflicts
        {
            let Payment {
                payer,
                payee,
                amount,
                ..
            } = payment;
            report_error(
                self.file.line_numbers[*index],
                anyhow!(
                    "its reference already paid {amount} minor units from account {payer} to account {payee} in batch {}; another payment needs another reference",
                    receipt.batch_key.id
                ),
            );
        }
        ensure!(
            self.conflicts.is_empty(),
            "{} rows have the references of other payments",
            self.conflicts.len()
        );
        for (&index, evidence) in &self.changes {
            report_error(
                self.file.line_numbers[index],
                anyhow!("its reference was already paid {evidence}"),
            );
        }
        ensure!(
            self.changes.is_empty(),
            "{} rows differ from the payments that their references identify. {CHANGED_DETAILS_HELP}",
            self.changes.len()
        );
        Ok(())
    }

    /// A reference can recur in a new payment, as an employee's ID does. So a row that another file
    /// paid must not differ from that file's row, and with a text reference it must equal that row.
    fn compare_repeated_rows(&mut self, earlier_rows: &[EarlierRow]) {
        let file = self.file;
        for (index, state) in self.states.iter_mut().enumerate() {
            let RowState::Final(
                receipt @ RowReceipt {
                    is_repeated: true, ..
                },
            ) = *state
            else {
                continue;
            };
            let change = match &earlier_rows[index] {
                EarlierRow::Equal => continue,
                EarlierRow::Different(path) => Some(format!(
                    "for a row with other details in {}",
                    path.display()
                )),
                _ if receipt.timestamp_ms < file.execution_times_ms[index] => {
                    let time = format_timestamp(receipt.timestamp_ms);
                    Some(format!("at {time}, before its execution date"))
                }
                _ if file.has_text_reference[index] && !self.arguments.accept_already_paid => None,
                _ => continue,
            };
            self.changes.extend(change.map(|change| (index, change)));
            *state = RowState::Unconfirmed(receipt);
        }
    }

    pub fn count_sent_rows(&self) -> usize {
        self.states
            .iter()
            .filter(|state| !state.can_be_sent())
            .count()
    }

    pub async fn close(self) {
        if let Err(error) = self.outbox.close().await {
            print_diagnostic!("warning: {error}");
        }
    }
}

/// Returns the number of rows whose references are paid or may be, and sends nothing.
pub async fn count_paid_references(
    arguments: &FileArguments,
    input_path: &Path,
    file: &PaymentFile,
    participant: &Participant,
    options: OutboxOptions,
) -> Result<usize> {
    if file.count_references() == 0 {
        return Ok(0);
    }
    let mut rows = Rows::open(arguments, input_path, file, participant, options).await?;
    rows.find_payments(None).await?;
    let result = rows.check_references().map(|()| rows.count_sent_rows());
    rows.close().await;
    result
}
