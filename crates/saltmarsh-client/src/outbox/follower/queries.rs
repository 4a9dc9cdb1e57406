//! Answers from the history that are complete up to a given height.

use std::collections::HashMap;

use saltmarsh_types::{Guard, Height, Reference};

use super::{Follower, SyncTarget};
use crate::outbox::error::OutboxError;
use crate::outbox::history::{Extent, History, Lookup};
use crate::outbox::payment::{ContentQuery, PaymentReceipt};
use crate::outbox::record::{ContentSearch, SearchState};

/// It gets the start of the reference log, and replaces the results in its last parameter.
type Query<T> = fn(&History, Height, &mut T) -> Result<(Extent, SearchState), OutboxError>;

impl Follower {
    /// Whether `lookup` has searched every payment up to `end`, except those of an accepted gap.
    pub fn is_complete(&self, lookup: &Lookup, end: Guard) -> bool {
        self.is_sufficient(lookup, end.height) && lookup.get_extent().reaches(end)
    }

    /// Like [`Self::find_payments`], but the lookup is complete up to `end`.
    pub async fn find_complete_payments(
        &self,
        references: &[Reference],
        end: Guard,
    ) -> Result<Lookup, OutboxError> {
        loop {
            let lookup = self.find_payments(references.to_vec()).await?;
            if self.is_complete(&lookup, end) {
                return Ok(lookup);
            }
            self.client.raise_min_height(end.height);
            let reached = self
                .synchronize_history(SyncTarget::ConfirmedLatest)
                .await?;
            if reached.reference_count < end.reference_count {
                return Err(OutboxError::IncompleteFeed);
            }
        }
    }

    /// Returns the result of a reference whose `attempts` are from `lookup`.
    pub async fn select_result(
        &self,
        lookup: &Lookup,
        attempts: &[PaymentReceipt],
    ) -> Result<Option<PaymentReceipt>, OutboxError> {
        self.prove_settlements(lookup, attempts).await?;
        match PaymentReceipt::select_result(attempts.iter().copied()) {
            // The gap can have a retry.
            Some(found)
                if !found.is_settled()
                    && !found.is_open_hold()
                    && found.height() <= lookup.get_extent().gap_end =>
            {
                let height = found.height();
                Err(OutboxError::UncertainResult { height })
            }
            result => Ok(result),
        }
    }

    /// Repeats `query`, which edits `state`, until it has seen every payment of `expected`.
    async fn run_query<T: Send + 'static>(
        &self,
        expected: Extent,
        mut state: T,
        query: Query<T>,
    ) -> Result<T, OutboxError> {
        loop {
            self.find_complete_payments(&[], expected.guard).await?;
            let attempt = self.access_history(move |history, log_start| {
                Ok((query(history, log_start, &mut state)?, state))
            });
            let (extent, searched);
            ((extent, searched), state) = attempt.await?;
            // Any writer can add reversed payments before the search, and remove them after it.
            if let Some(tips) = searched.tips
                && self.prove_tips(tips).await?
                && extent.reaches(expected.guard)
            {
                return extent.check_gap(expected).map(|()| state);
            }
        }
    }

    /// Returns the latest match of each of `queries`. The search covers every payment of `expected`.
    pub async fn find_equal_payments(
        &self,
        expected: Extent,
        queries: Vec<ContentQuery>,
        min_timestamp_ms: u64,
        is_match: impl Fn(&PaymentReceipt) -> bool + Send + 'static,
    ) -> Result<HashMap<ContentQuery, PaymentReceipt>, OutboxError> {
        let mut search = ContentSearch::new(queries, min_timestamp_ms, is_match);
        loop {
            search = self
                .run_query(expected, search, History::search_contents)
                .await?;
            let mut holds = Vec::from_iter(
                search
                    .matches
                    .values_mut()
                    .filter(|found| found.is_open_hold()),
            );
            let results = self
                .find_hold_results(holds.iter().map(|hold| **hold).collect())
                .await?;
            let unpaid_count = search.unpaid_holds.len();
            for (hold, result) in holds.iter_mut().zip(results) {
                match result {
                    Ok(found) if found.is_settled() => **hold = found,
                    Ok(found) => _ = search.unpaid_holds.insert(found.receipt.cursor),
                    // It may have settled.
                    Err(_) => {}
                }
            }
            if search.unpaid_holds.len() == unpaid_count {
                return Ok(search.matches);
            }
        }
    }

    pub async fn list_registrations(
        &self,
        expected: Extent,
    ) -> Result<Vec<PaymentReceipt>, OutboxError> {
        self.run_query(expected, Vec::new(), History::list_registrations)
            .await
    }

    /// Returns the payments for which `is_match` holds, from a scan of the whole record.
    pub async fn list_payments<F: Fn(&PaymentReceipt) -> bool + Send + 'static>(
        &self,
        expected: Extent,
        is_match: F,
    ) -> Result<Vec<PaymentReceipt>, OutboxError> {
        let listing = self.run_query(
            expected,
            (is_match, Vec::new()),
            |history, log_start, (is_match, payments)| {
                history.list_payments(log_start, &*is_match, payments)
            },
        );
        Ok(listing.await?.1)
    }
}
