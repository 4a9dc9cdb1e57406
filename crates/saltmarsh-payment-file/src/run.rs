//! One invocation of a run: check it, register it, and send its open rows.
//!
//! It stores nothing. Every decision follows from the file, the options and the chain, so any host
//! can continue a run after any interruption.

use std::path::Path;
use std::pin::pin;

use futures_util::StreamExt;
use saltmarsh_client::Participant;
use saltmarsh_client::outbox::{
    Outbox, OutboxError, Payment, PaymentReceipt, PaymentRequest, RecordStatus,
};
use saltmarsh_types::{Digest, Height, ProtocolVersion, TransferOptions};

use crate::duplicates::{Candidate, DuplicateSearch, find_date_ms};
use crate::error::{DuplicateRemedy, RunError};
use crate::identity::{RunId, RunIdentity, compute_contents_reference, get_run_tag};
use crate::input::{PaymentFile, Row};
use crate::legacy::check_legacy_payments;
use crate::registration::Registrations;
use crate::results::{format_timestamp, write_results};
use crate::row_state::{RowCounts, RowState};
use crate::rows::{Rows, get_attempt};
use crate::unreferenced::{UnreferencedTransfers, is_block_before};

/// A further round follows only if another command had an open row's reference rejected meanwhile.
const MAX_SEND_ROUNDS: usize = 5;
const MS_PER_HOUR: u64 = 3_600_000;

type Result<T, E = RunError> = std::result::Result<T, E>;

#[derive(Debug, Clone, Copy)]
pub struct RunOptions {
    /// Adds one attempt for each row that is rejected when the invocation starts.
    pub retry_rejected: bool,
    /// Permits a new run to have rows that other runs or commands have paid under their references.
    pub skip_duplicates: bool,
    /// Omits the duplicate check.
    pub allow_duplicate: bool,
    /// Sends one batch at a time, so that rows execute in line order.
    pub is_sequential: bool,
    pub duplicate_window_hours: u32,
    /// Permits continuing a run that is older than the window, and that a later file could equal.
    pub resume_old_run: bool,
}

/// Call [`Self::check_payments`], [`Self::register_payments`] and [`Self::send_rows`] in that order.
pub struct Run<'a> {
    participant: &'a Participant,
    outbox: &'a Outbox,
    options: RunOptions,
    rows: Rows<'a>,
    /// The number of paid rows at the first lookup.
    previously_paid_count: Option<usize>,
    registration: Option<PaymentReceipt>,
    unchecked_height: Option<Height>,
}

impl<'a> Run<'a> {
    pub fn new(
        participant: &'a Participant,
        outbox: &'a Outbox,
        file: &'a PaymentFile,
        run_id: RunId,
        options: RunOptions,
    ) -> anyhow::Result<Self> {
        let network_id = participant.client().genesis().network_id();
        let identity = RunIdentity::new(network_id, participant.id(), run_id, &file.rows)?;
        Ok(Self {
            participant,
            outbox,
            options,
            rows: Rows::new(file, identity),
            previously_paid_count: None,
            registration: None,
            unchecked_height: None,
        })
    }

    pub fn identity(&self) -> &RunIdentity {
        &self.rows.identity
    }

    pub fn is_registered(&self) -> bool {
        self.registration.is_some()
    }

    pub fn previously_paid_count(&self) -> usize {
        self.previously_paid_count.unwrap_or(0)
    }

    /// The height up to which the duplicate check can have missed transfers without a reference.
    pub fn unchecked_height(&self) -> Option<Height> {
        self.unchecked_height
    }

    /// By row index.
    pub fn list_states(&self) -> impl Iterator<Item = &RowState> {
        self.rows.list_states()
    }

    pub fn count_rows(&self) -> RowCounts {
        RowCounts::new(self.rows.list_states(), self.is_registered())
    }

    pub fn write_results(&self, path: &Path) -> anyhow::Result<()> {
        write_results(path, &self.rows, self.is_registered())
    }

    /// Updates the open rows from the chain, and fails if they must not be sent. It sends nothing.
    pub async fn check_payments(&mut self) -> Result<()> {
        let result = self.update_rows().await;
        self.check_chain(result)
    }

    /// Returns the `result` of a step, unless a restart has reversed a block that the client has seen.
    /// That block can have the result of any row, whatever the step has returned.
    fn check_chain(&mut self, result: Result<()>) -> Result<()> {
        let chain_result = self.participant.client().check_chain();
        let is_reported =
            matches!(&result, Err(RunError::Outbox(error)) if error.is_chain_replaced());
        if is_reported || chain_result.is_err() {
            self.rows.reset_states();
            self.previously_paid_count = Some(0);
        }
        result?;
        Ok(chain_result.map_err(OutboxError::from)?)
    }

    async fn update_rows(&mut self) -> Result<()> {
        let status = self.outbox.update_record().await?;
        // The record can grow between these lookups. In this order, an attempt implies its registration.
        let is_first_check = self.previously_paid_count.is_none();
        let selects_retries = self.options.retry_rejected && is_first_check;
        let has_attempts = (self.rows)
            .update_open_rows(self.outbox, &status, selects_retries)
            .await?;
        let registrations = Registrations::load(self.outbox, &status).await?;
        let reference = self.rows.identity.registration_reference;
        match registrations.find_registration(reference) {
            Some(registration) => self.adopt_registration(*registration)?,
            None if self.is_registered() => return Err(OutboxError::IncompleteFeed.into()),
            None if registrations.has_run_tag(self.rows.identity.run_tag()) => {
                return Err(RunError::RunIdCollision);
            }
            None if has_attempts => return Err(RunError::PrunedRun),
            None if !self.rows.file.reference_errors.is_empty() => {
                return Err(RunError::InvalidReferences(
                    self.rows.file.reference_errors.clone(),
                ));
            }
            None => {}
        }
        let counts = self.count_rows();
        (self.previously_paid_count).get_or_insert(counts.count_paid_rows());
        // A settlement is final, whereas the gap can have a later attempt of any other row.
        if let Some(registration) = self.registration
            && Some(registration.height()) <= status.gap_end
            && counts.unknown_count + counts.rejected_count > 0
        {
            return Err(RunError::PrunedRun);
        }
        // It comes first, because the results of the next refusal would show a paid row as `unsent`.
        self.check_duplicates(&status, &registrations).await?;
        if is_first_check {
            self.check_start(&status, &registrations).await?;
        }
        match !self.is_registered() && counts.has_used_references(self.options.skip_duplicates) {
            true => Err(RunError::UsedReferences),
            false => Ok(()),
        }
    }

    /// Binds the run ID to the payments, unless it is registered already.
    pub async fn register_payments(&mut self) -> Result<()> {
        if !self.is_registered() {
            let result = self.send_registration().await;
            self.check_chain(result)?;
            // Of two runs that passed the first check together, the later one now sees the earlier one.
            self.check_payments().await?;
        }
        // After a crash and pruning, only the stored registration shows that the run may have paid.
        Ok(self.outbox.save_record().await?)
    }

    async fn send_registration(&mut self) -> Result<()> {
        let (client, reference) = (
            self.participant.client(),
            self.rows.identity.registration_reference,
        );
        let owner = client.get_participant(self.participant.id()).await;
        let ranges = owner.map_err(OutboxError::from)?.accounts.into_iter();
        let first_accounts = ranges
            .filter(|range| range.account_count > 0)
            .map(|range| range.first_account);
        let account = first_accounts.fold(self.rows.file.rows[0].transfer.payer, Ord::min);
        let previous = self.outbox.find_payments(&[reference]).await?[0];
        let chain = client.sync_transitions().await.map_err(OutboxError::from)?;
        let has_options = chain.latest_validator_set().protocol_version() >= ProtocolVersion::V5;
        let identity = &self.rows.identity;
        let contents_reference = compute_contents_reference(
            identity.run_tag(),
            &identity.contents_digest,
            identity.latest_date_s,
        );
        let request = PaymentRequest {
            payment: Payment {
                reference,
                payer: account,
                payee: account,
                amount: 0,
                options: TransferOptions {
                    message_digest: self.get_message_digest(),
                    original_reference: has_options.then_some(contents_reference),
                    ..TransferOptions::NONE
                },
            },
            // It moves no funds, so a retry needs no option.
            rejected_batch_id: previous.map(|found| found.batch_id()),
            allow_duplicate: true,
        };
        let results =
            (self.outbox).send_tagged_payments([request], self.rows.identity.digest_tag());
        let result = pin!(results).next().await.ok_or(OutboxError::Closed)?;
        match get_attempt(result)? {
            found if found.is_registration() => self.adopt_registration(found),
            found if found.is_settled() => Err(RunError::RunIdCollision),
            found => Err(RunError::RegistrationRejected(found.receipt.outcome)),
        }
    }

    /// Sends each open row, and calls `report_progress` when one becomes final. It returns the first
    /// failure once the batches in flight have ended. Cancelling it is safe.
    ///
    /// # Panics
    ///
    /// If the run is unregistered.
    pub async fn send_rows(&mut self, report_progress: impl Fn()) -> Result<()> {
        assert!(self.is_registered(), "rows need a final registration");
        let result = self.send_rounds(report_progress).await;
        self.check_chain(result)
    }

    async fn send_rounds(&mut self, report_progress: impl Fn()) -> Result<()> {
        for _ in 0..MAX_SEND_ROUNDS {
            let is_sequential = self.options.is_sequential;
            if (self.rows)
                .send_open_rows(self.outbox, is_sequential, &report_progress)
                .await?
            {
                return Ok(());
            }
            self.check_payments().await?;
        }
        Err(RunError::Contention)
    }

    /// All rows of a message have its digest, and so does the registration. Rows from results can have
    /// several, in any order.
    fn get_message_digest(&self) -> Option<Digest> {
        let rows = self.rows.file.rows.iter();
        (rows.filter_map(|row| row.transfer.options.message_digest)).min_by_key(|digest| digest.0)
    }

    fn adopt_registration(&mut self, registration: PaymentReceipt) -> Result<()> {
        if registration.batch_tag() != self.rows.identity.digest_tag()
            || registration.payment.options.message_digest != self.get_message_digest()
        {
            let timestamp_ms = registration.timestamp_ms();
            return Err(RunError::OtherPayments { timestamp_ms });
        }
        self.registration = Some(registration);
        Ok(())
    }

    /// Whether the file lists paid rows again, which can have any age.
    fn is_cumulative(&self) -> bool {
        !self.is_registered()
            && (self.options.skip_duplicates || self.count_rows().duplicate_count > 0)
    }

    fn build_search(
        &self,
        status: &RecordStatus,
        registrations: &Registrations,
    ) -> DuplicateSearch {
        let start_ms = self.compute_window_start_ms(status);
        DuplicateSearch {
            run_tag: self.rows.identity.run_tag(),
            duplicate_references: self.rows.list_derived_duplicates().into(),
            referenced_start_ms: start_ms,
            unreferenced_start_ms: if self.is_cumulative() { 0 } else { start_ms },
            corrected_start_ms: self.rows.corrected_start_ms,
            latest_dates: registrations.list_latest_dates().into(),
        }
    }

    async fn check_duplicates(
        &self,
        status: &RecordStatus,
        registrations: &Registrations,
    ) -> Result<()> {
        let candidates = self.rows.list_candidates();
        let (file, allow_duplicate) = (self.rows.file, self.options.allow_duplicate);
        check_legacy_payments(
            self.outbox,
            status,
            registrations,
            file,
            self.rows.identity.run_tag(),
            &candidates,
            allow_duplicate,
        )
        .await?;
        if candidates.is_empty() || allow_duplicate {
            return Ok(());
        }
        let search = self.build_search(status, registrations);
        let start_ms = search.referenced_start_ms;
        let mut matches = (search.find_equal_payments(self.outbox, status, &candidates)).await?;
        if !matches.is_empty() {
            for (index, _) in &mut matches {
                *index = self.rows.file.rows[*index].line_number;
            }
            let remedy = match (self.is_registered(), self.is_cumulative()) {
                (true, _) => DuplicateRemedy::CopyRows,
                (false, true) => DuplicateRemedy::RemoveUnreferencedRows,
                (false, false) => DuplicateRemedy::RemoveRows,
            };
            return Err(RunError::EqualPayments { matches, remedy });
        }
        let (digest, own) = (
            &self.rows.identity.payments_digest,
            self.registration.as_ref(),
        );
        // The next payroll has other dates, so an equal run with dates is a copy at any age.
        let unreferenced_rows = candidates.iter().filter(|row| !row.has_own_reference());
        let run_start_times =
            unreferenced_rows.map(|candidate| find_date_ms(candidate.row).map_or(start_ms, |_| 0));
        if let Some(run_start_ms) = run_start_times.min()
            && let Some(found) = registrations.find_equal_run(digest, own, run_start_ms)
        {
            return Err(RunError::EqualRun {
                run_tag: get_run_tag(found.payment.reference),
                timestamp_ms: found.timestamp_ms(),
            });
        }
        if let Some(found) = registrations.find_similar_run(&self.rows.identity, own, start_ms)
            && !file.is_from_results
            && candidates
                .iter()
                .any(|row| row.is_new() && !row.has_uetr(file))
        {
            return Err(RunError::SimilarRun {
                run_tag: get_run_tag(found.payment.reference),
                timestamp_ms: found.timestamp_ms(),
            });
        }
        let start_ms = search.compute_min_time_ms(&candidates);
        match status.gap_end {
            Some(gap_end)
                if !is_block_before(self.participant.client(), gap_end, start_ms).await =>
            {
                Err(RunError::PrunedWindow { gap_end })
            }
            _ => Ok(()),
        }
    }

    /// Fails if a transfer without a reference that `search` covers equals one of `candidates`. Returns
    /// [`Self::unchecked_height`].
    async fn check_transfers(
        &self,
        candidates: &[Candidate<'_>],
        search: &DuplicateSearch,
        end_height: Height,
    ) -> Result<Option<Height>> {
        let start_ms = search.compute_min_time_ms(candidates);
        let transfers =
            UnreferencedTransfers::load(self.participant, candidates, start_ms, end_height).await;
        let transfers = transfers.map_err(OutboxError::from)?;
        let errors = Vec::from_iter(candidates.iter().filter_map(|candidate| {
            let entry = transfers
                .entries
                .get(&candidate.build_payment().content())
                .filter(|entry| search.covers_time(candidate, entry.timestamp_ms))?;
            let (batch_id, time) = (entry.batch_id, format_timestamp(entry.timestamp_ms));
            let message = format!("batch {batch_id} paid its payer, payee and amount at {time}");
            Some((candidate.row.line_number, message))
        }));
        let remedy = match self.is_registered() {
            true => DuplicateRemedy::CopyRows,
            false => DuplicateRemedy::RemoveRows,
        };
        match errors.is_empty() {
            true => Ok(transfers.unread_height),
            false => Err(RunError::EqualTransfers { errors, remedy }),
        }
    }

    /// The window of a registered run does not move, so a late retry still sees what followed.
    fn compute_window_start_ms(&self, status: &RecordStatus) -> u64 {
        (self.registration)
            .map_or(status.timestamp_ms, |found| found.timestamp_ms())
            .saturating_sub(u64::from(self.options.duplicate_window_hours) * MS_PER_HOUR)
    }

    /// The checks that only precede an invocation's first batch, if it has open rows.
    async fn check_start(
        &mut self,
        status: &RecordStatus,
        registrations: &Registrations,
    ) -> Result<()> {
        let candidates = self.rows.list_candidates();
        if candidates.is_empty() {
            return Ok(());
        }
        if !self.options.allow_duplicate {
            let search = self.build_search(status, registrations);
            self.unchecked_height = self
                .check_transfers(&candidates, &search, status.height)
                .await?;
        }
        // The next payroll can come once the window has passed, and only these values would differ in it.
        let is_distinct =
            |row: &Row| row.transfer.reference.is_some() || find_date_ms(row).is_some();
        let max_age_ms = u64::from(self.options.duplicate_window_hours.max(1)) * MS_PER_HOUR;
        match self.registration.map(|found| found.timestamp_ms()) {
            Some(timestamp_ms)
                if status.timestamp_ms > timestamp_ms + max_age_ms
                    && !self.options.resume_old_run
                    && self.get_message_digest().is_none()
                    && !self.rows.file.rows.iter().any(is_distinct) =>
            {
                Err(RunError::OldRun { timestamp_ms })
            }
            _ => Ok(()),
        }
    }
}
