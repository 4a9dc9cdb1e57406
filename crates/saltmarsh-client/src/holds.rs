//! Holds: transfers that reserve their amount until the payee's bank accepts or rejects them.
//! `examples/two_banks.rs` shows both banks.

use std::time::Duration;

use futures_util::future::join_all;
use saltmarsh_api::{Cursor, FeedEntry, StaleCursorError};
use saltmarsh_types::{
    BatchContent, HoldResult, Outcome, ProtocolVersion, RangeSubject, RejectionReason, Resolution,
    Transfer, TransferOptions,
};

use crate::hold_outcome::HoldOutcome;
use crate::participant::TRANSFERS_PER_BATCH;
use crate::{
    Client, ClientError, FeedCursor, FeedOptions, HoldCursor, Participant, RangeEnd, RangeStart,
    SubmitError, TransferReceipt,
};

impl Client {
    /// Returns the cursor of the hold at `position`, which is that of a receipt or an entry from this client.
    /// A restart with data loss reuses positions, so save this cursor, which names its chain.
    ///
    /// Call [`Self::prepare_hold_cursors`] first, unless `position` is from a feed, a search or
    /// [`Participant::send_hold`]. Otherwise, a cursor above a restart height can be refused later.
    pub fn get_hold_cursor(&self, position: Cursor) -> HoldCursor {
        HoldCursor::new(position, &self.get_restart_history())
    }

    /// Fetches the restart records, which a server can omit from its responses. It repeats that only once
    /// block time has advanced by `batch_ttl_ms`, as it does at every restart.
    pub async fn prepare_hold_cursors(&self) -> Result<(), ClientError> {
        let checked_at_ms = &self.shared.hold_records_checked_at_ms;
        let (_, tip_ms) = self.shared.finality.get_latest_block();
        let max_age_ms = self.genesis().parameters().batch_ttl_ms;
        let is_outdated = |time_ms: u64| tip_ms.saturating_sub(time_ms) > max_age_ms;
        if checked_at_ms.lock().is_none_or(is_outdated) {
            Box::pin(self.update_restart_history()).await?;
            *checked_at_ms.lock() = Some(tip_ms);
        }
        Ok(())
    }

    /// Returns the position of `cursor`, unless a restart has reversed its block.
    pub async fn check_hold_cursor(&self, cursor: HoldCursor) -> Result<Cursor, ClientError> {
        self.prepare_hold_cursors().await?;
        self.check_chain()?;
        if let Err(StaleCursorError::UnknownIncarnation(_)) =
            cursor.check_chain(&self.get_restart_history())
        {
            Box::pin(self.update_restart_history()).await?;
        }
        cursor.check_chain(&self.get_restart_history())?;
        Ok(cursor.position())
    }

    /// Returns the result of `read` for the position of `cursor`. The read itself can reveal a restart.
    async fn read_hold<T, F: Future<Output = Result<T, ClientError>>>(
        &self,
        cursor: HoldCursor,
        read: impl FnOnce(Cursor) -> F,
    ) -> Result<T, ClientError> {
        let result = read(self.check_hold_cursor(cursor).await?).await;
        self.check_hold_cursor(cursor).await.and(result)
    }
}

impl Participant {
    /// Reserves the amount of `transfer`, which needs a reference, for `timeout`. That is at most
    /// `batch_ttl_ms`. If the outcome is `held`, [`Client::get_hold_cursor`] of the receipt's position
    /// is the argument of [`Self::wait_for_hold`].
    ///
    /// Calling it twice opens two holds. An [`Outbox`](crate::outbox::Outbox) prevents that.
    pub async fn send_hold(
        &self,
        transfer: Transfer,
        timeout: Duration,
    ) -> Result<TransferReceipt, SubmitError> {
        (self.client().prepare_hold_cursors().await).map_err(SubmitError::NotSent)?;
        let deadline_ms = self.client().compute_deadline_ms(timeout).await;
        let options = TransferOptions {
            deadline_ms: Some(deadline_ms.map_err(SubmitError::NotSent)?),
            is_hold: true,
            ..*transfer.options
        };
        self.send_transfer(transfer.with_options(options)).await
    }

    /// Waits until this participant's feed proves how the hold at `cursor` has ended. The payer's bank
    /// and the payee's get the same outcome. Concurrent calls share their requests.
    ///
    /// After an error, the hold may have been accepted.
    pub async fn wait_for_hold(&self, cursor: HoldCursor) -> Result<HoldOutcome, ClientError> {
        let wait = |position| self.holds.wait_for_hold(position);
        Ok(self.client().read_hold(cursor, wait).await?.1)
    }

    /// Returns the hold at `cursor` of this participant's feed. It may be closed by now.
    pub async fn get_hold(&self, cursor: HoldCursor) -> Result<FeedEntry, ClientError> {
        let read = |position| self.read_hold_entry(position);
        self.client().read_hold(cursor, read).await
    }

    async fn read_hold_entry(&self, cursor: Cursor) -> Result<FeedEntry, ClientError> {
        let mut feed = self.client().open_internal_feed(FeedOptions {
            cursor: cursor.into(),
            participant: Some(self.id()),
            include_holds: true,
            ..FeedOptions::default()
        });
        let is_hold = |entry: &FeedEntry| (entry.cursor, entry.outcome) == (cursor, Outcome::Held);
        let entries = feed.next_final_page().await?;
        entries
            .into_iter()
            .find(is_hold)
            .ok_or(ClientError::NoHold(cursor))
    }

    /// Returns the open holds that other participants have sent to this one. A feed with
    /// [`FeedOptions::include_holds`] has the later ones, from the returned cursor.
    pub async fn list_incoming_holds(&self) -> Result<(Vec<FeedEntry>, FeedCursor), ClientError> {
        let client = self.client();
        client.update_restart_history().await?;
        let build_cursor = |position| FeedCursor::new(position, &client.get_restart_history());
        let height = client.find_current_height().await?;
        let parameters = client.genesis().parameters();
        let (_, now_ms) = client.shared.finality.get_latest_block();
        // An earlier hold has expired.
        let start_ms =
            now_ms.saturating_sub(parameters.batch_ttl_ms + parameters.max_clock_skew_ms);
        let upgrade = client.shared.finality.find_upgrade(ProtocolVersion::V5);
        let start = match upgrade.zip(client.find_first_proven_cursor()) {
            Some(((_, upgraded_at_ms), _)) if upgraded_at_ms < start_ms => {
                RangeStart::TimeMs(start_ms)
            }
            Some((_, first_cursor)) => RangeStart::Cursor(first_cursor),
            None => return Ok((Vec::new(), build_cursor(Cursor::from_height(height.next())))),
        };
        let subject = RangeSubject::Feed(self.id());
        let range = client.get_range_proof(subject, start, RangeEnd::Height(height));
        let range = range.await?.contents;
        let results = range.list_hold_results();
        let holds = (range.receipts().iter())
            .filter(|own| results.get(&own.cursor) == Some(&HoldResult::Open))
            .filter(|own| own.receipt.batch_key.participant != self.id())
            .filter_map(|own| FeedEntry::from_receipt(own.cursor, own.timestamp_ms, &own.receipt));
        Ok((holds.collect(), build_cursor(range.cursors().end)))
    }

    /// Accepts `hold`, whose payee this participant owns. See [`Self::resolve_holds`].
    pub async fn accept_hold(&self, hold: &FeedEntry) -> Result<HoldOutcome, SubmitError> {
        let resolution = Resolution::new(hold.cursor, hold.to_transfer(), None);
        self.resolve_holds(&[resolution]).await.remove(0)
    }

    /// Rejects `hold`, whose payee this participant owns. See [`Self::resolve_holds`].
    pub async fn reject_hold(
        &self,
        hold: &FeedEntry,
        reason: RejectionReason,
    ) -> Result<HoldOutcome, SubmitError> {
        let resolution = Resolution::new(hold.cursor, hold.to_transfer(), Some(reason));
        self.resolve_holds(&[resolution]).await.remove(0)
    }

    /// Submits `resolutions` in batches of 1,000, and returns how each hold has ended. That differs from
    /// the resolution if the hold was closed before. So repeating a call is safe, and gives the same outcomes.
    ///
    /// # Errors
    /// After [`SubmitError::OperationRejected`], such as for a closed payee, this call has not closed the hold.
    pub async fn resolve_holds(
        &self,
        resolutions: &[Resolution],
    ) -> Vec<Result<HoldOutcome, SubmitError>> {
        let mut results = Vec::with_capacity(resolutions.len());
        for chunk in resolutions.chunks(TRANSFERS_PER_BATCH) {
            let content = BatchContent::Resolutions(chunk.iter().cloned().collect());
            match self.send_content(content).await {
                Ok((key, execution)) => {
                    let outcomes = chunk.iter().enumerate().map(|(index, resolution)| {
                        self.find_hold_outcome(
                            resolution,
                            TransferReceipt::new(key, &execution, index),
                        )
                    });
                    results.extend(join_all(outcomes).await);
                }
                Err(error) => results.extend(vec![Err(error); chunk.len()]),
            }
        }
        results
    }

    async fn find_hold_outcome(
        &self,
        resolution: &Resolution,
        receipt: TransferReceipt,
    ) -> Result<HoldOutcome, SubmitError> {
        if let Some(outcome) = HoldOutcome::from_resolution(resolution.decision, receipt) {
            return Ok(outcome);
        }
        let (key, outcome, cursor) = (
            receipt.batch_key,
            receipt.outcome,
            resolution.decision.hold_cursor,
        );
        if outcome != Outcome::HoldNotOpen {
            return Err(SubmitError::OperationRejected { key, outcome });
        }
        match self.holds.wait_for_hold(cursor).await {
            Ok((hold, outcome)) if hold.to_transfer() == resolution.transfer => Ok(outcome),
            Ok(_) | Err(ClientError::NoHold(_)) => {
                Err(SubmitError::OperationRejected { key, outcome })
            }
            Err(cause) => Err(SubmitError::Unresolved { key, cause }),
        }
    }
}
