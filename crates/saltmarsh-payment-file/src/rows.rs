//! The rows of a run with their states: looks them up in the outbox, and passes the open ones to it.

use std::cell::{Cell, OnceCell};
use std::collections::{HashMap, HashSet};
use std::pin::pin;

use futures_util::{StreamExt, stream};
use saltmarsh_client::outbox::{
    Outbox, OutboxError, PAYMENTS_PER_BATCH, Payment, PaymentReceipt, PaymentRequest,
    PaymentResult, RecordStatus,
};
use saltmarsh_types::{BatchId, Reference};

use crate::corrections::find_corrected_payments;
use crate::duplicates::{self, Candidate};
use crate::identity::{RunIdentity, get_run_tag};
use crate::input::PaymentFile;
use crate::row_state::{RowState, get_settlement};

pub const REFERENCES_PER_LOOKUP: usize = 10_000;

pub struct Rows<'a> {
    pub file: &'a PaymentFile,
    pub identity: RunIdentity,
    /// By row index. It can be empty while all rows are unattempted, which saves 56 bytes for each.
    states: Vec<RowState>,
    /// By row index: the run's rejection that this invocation retries.
    retried_batch_ids: HashMap<usize, BatchId>,
    /// The indexes of the open rows for which [`Candidate::is_rejected_in_source`] holds.
    rejected_source_rows: HashSet<usize>,
    /// Likewise for [`Candidate::has_corrected_payee`].
    corrected_rows: HashSet<usize>,
    /// The time from which a payment under another reference can have paid one of `corrected_rows`.
    pub corrected_start_ms: u64,
}

impl<'a> Rows<'a> {
    pub fn new(file: &'a PaymentFile, identity: RunIdentity) -> Self {
        Self {
            file,
            identity,
            states: Vec::new(),
            retried_batch_ids: HashMap::new(),
            rejected_source_rows: HashSet::new(),
            corrected_rows: HashSet::new(),
            corrected_start_ms: u64::MAX,
        }
    }

    /// Returns the state of every row, by row index.
    pub fn list_states(&self) -> impl Iterator<Item = &RowState> {
        (0..self.file.rows.len()).map(|row_index| self.get_state(row_index))
    }

    fn get_state(&self, row_index: usize) -> &RowState {
        (self.states.get(row_index)).unwrap_or(&RowState::UNATTEMPTED)
    }

    fn allocate_states(&mut self) {
        (self.states).resize(self.file.rows.len(), RowState::UNATTEMPTED);
    }

    pub fn list_candidates(&self) -> Vec<Candidate<'_>> {
        let build_candidate = |row_index: usize| Candidate {
            row_index,
            row: &self.file.rows[row_index],
            reference: &self.identity.references[row_index],
            is_rejected_in_source: self.rejected_source_rows.contains(&row_index),
            has_corrected_payee: self.corrected_rows.contains(&row_index),
            has_attempts: *self.get_state(row_index) != RowState::UNATTEMPTED,
        };
        Vec::from_iter(self.list_open_rows().into_iter().map(build_candidate))
    }

    /// Returns the derived references of the `duplicate` rows.
    pub fn list_derived_duplicates(&self) -> HashSet<Reference> {
        (0..self.states.len())
            .filter(|&row_index| matches!(self.states[row_index], RowState::Duplicate(_)))
            .map(|row_index| build_payment(self.file, &self.identity, row_index))
            .filter(Payment::has_derived_reference)
            .map(|payment| payment.reference)
            .collect()
    }

    /// Discards every row's result.
    pub fn reset_states(&mut self) {
        self.states.clear();
    }

    /// Returns whether any of the open rows has an attempt with the run's tag. With `selects_retries`,
    /// the rejected ones stay open until they have a later attempt by the run.
    pub async fn update_open_rows(
        &mut self,
        outbox: &Outbox,
        status: &RecordStatus,
        selects_retries: bool,
    ) -> Result<bool, OutboxError> {
        let (run_tag, mut has_attempts) = (self.identity.run_tag(), false);
        for row_indexes in self.list_open_rows().chunks(REFERENCES_PER_LOOKUP) {
            let references = row_indexes.iter().map(|&row| self.identity.references[row]);
            let references = Vec::from_iter(references);
            let attempts = outbox.list_attempts(status, &references).await?;
            for (&row_index, attempts) in row_indexes.iter().zip(attempts) {
                has_attempts |= attempts.iter().any(|found| found.batch_tag() == run_tag);
                let payment = build_payment(self.file, &self.identity, row_index);
                let compute_state = |id| RowState::from_attempts(payment, run_tag, &attempts, id);
                let retried_batch_id = self.retried_batch_ids.get(&row_index).copied();
                let state = match compute_state(retried_batch_id) {
                    RowState::Rejected(receipt) if selects_retries => {
                        let batch_id = receipt.batch_key.id;
                        self.retried_batch_ids.insert(row_index, batch_id);
                        compute_state(Some(batch_id))
                    }
                    state => state,
                };
                if state != *self.get_state(row_index) {
                    self.allocate_states();
                    self.states[row_index] = state;
                }
                let is_by_source = |found: &PaymentReceipt| {
                    found.payment == payment && found.batch_tag() == get_run_tag(payment.reference)
                };
                if state.is_open() && attempts.iter().any(is_by_source) {
                    self.rejected_source_rows.insert(row_index);
                }
                for found in attempts
                    .iter()
                    .filter(|found| found.payment.payee != payment.payee)
                {
                    if self.file.is_from_results && self.file.can_include_payee(row_index) {
                        self.add_corrected_row(row_index, found);
                    }
                }
            }
        }
        let mut candidates = Vec::new();
        if self.file.is_from_results {
            candidates = self.list_candidates();
            candidates.retain(|candidate| {
                !candidate.build_payment().has_derived_reference()
                    && self.file.can_include_payee(candidate.row_index)
            });
        } else if self.file.has_references_per_payee() || self.file.has_reference_payees {
            candidates = self.list_candidates();
        }
        if !candidates.is_empty() {
            for (row_index, found) in
                find_corrected_payments(outbox, status, self.file, &candidates).await?
            {
                if self.file.is_from_results {
                    self.add_corrected_row(row_index, &found);
                } else {
                    self.allocate_states();
                    self.states[row_index] = RowState::Duplicate(get_settlement(&found));
                }
            }
        }
        Ok(has_attempts)
    }

    /// Makes the duplicate check compare the row with all equal payments from `first_payment` on. If
    /// references include the payee, the new payee can have received the invoice at any earlier time too.
    fn add_corrected_row(&mut self, row_index: usize, first_payment: &PaymentReceipt) {
        self.corrected_rows.insert(row_index);
        self.corrected_start_ms = match self.file.has_reference_payees {
            true => 0,
            false => self.corrected_start_ms.min(first_payment.timestamp_ms()),
        };
    }

    /// Returns whether every row is final now. Otherwise the open rows need another update.
    pub async fn send_open_rows(
        &mut self,
        outbox: &Outbox,
        is_sequential: bool,
        report_progress: impl Fn(),
    ) -> Result<bool, OutboxError> {
        let row_indexes = self.list_open_rows();
        self.allocate_states();
        let (file, identity, run_tag) = (self.file, &self.identity, self.identity.run_tag());
        let states = Cell::from_mut(&mut self.states[..]).as_slice_of_cells();
        for chunk in row_indexes.chunks(match is_sequential {
            true => PAYMENTS_PER_BATCH,
            false => usize::MAX,
        }) {
            let first_failure = OnceCell::new();
            let requests = chunk.iter().map_while(|&row_index| {
                match (states[row_index].get(), first_failure.get()) {
                    (RowState::Open { rejected_batch_id }, None) => Some(PaymentRequest {
                        payment: build_payment(file, identity, row_index),
                        rejected_batch_id,
                        // The run's duplicate check has covered the payments of earlier releases.
                        allow_duplicate: true,
                    }),
                    _ => None,
                }
            });
            let results = outbox.send_tagged_payments(requests, run_tag);
            let mut results = pin!(results.zip(stream::iter(chunk)));
            while let Some((result, &row_index)) = results.next().await {
                let payment = build_payment(file, identity, row_index);
                let retried_batch_id = self.retried_batch_ids.get(&row_index).copied();
                match get_attempt(result).map(|attempt| {
                    RowState::from_attempts(payment, run_tag, &[attempt], retried_batch_id)
                }) {
                    // Another command's rejection can hide one of this run, so only a lookup decides.
                    Ok(RowState::Open { .. }) => {}
                    Ok(state) => {
                        states[row_index].set(state);
                        report_progress();
                    }
                    Err(error) => drop(first_failure.set(error)),
                }
            }
            if let Some(error) = first_failure.get() {
                return Err(error.clone());
            }
            if chunk.iter().any(|&row| states[row].get().is_open()) {
                return Ok(false);
            }
        }
        Ok(true)
    }

    fn list_open_rows(&self) -> Vec<usize> {
        Vec::from_iter((0..self.file.rows.len()).filter(|&row| self.get_state(row).is_open()))
    }
}

fn build_payment(file: &PaymentFile, identity: &RunIdentity, row_index: usize) -> Payment {
    duplicates::build_payment(
        &file.rows[row_index].transfer,
        identity.references[row_index],
    )
}

/// Returns the transfer that decided `result`, also if it has other content than the request.
pub fn get_attempt(result: PaymentResult) -> PaymentResult {
    match result {
        Err(OutboxError::Conflict {
            existing,
            receipt: Some(receipt),
        }) => Ok(PaymentReceipt {
            payment: *existing,
            receipt,
            hold_outcome: None,
            is_repeated: true,
        }),
        result => result,
    }
}
