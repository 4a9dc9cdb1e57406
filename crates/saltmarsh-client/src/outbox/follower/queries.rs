//! Answers from the history that are complete up to a given height.

use std::collections::HashMap;

use saltmarsh_types::{Height, Reference};

use super::{Follower, SyncTarget};
use crate::outbox::error::OutboxError;
use crate::outbox::history::{History, Lookup};
use crate::outbox::payment::{ContentQuery, PaymentReceipt};
use crate::outbox::record::ContentSearch;

impl Follower {
    /// Like [`Self::find_payments`], but the lookup has searched every block up to `height`.
    pub async fn find_complete_payments(
        &self,
        references: &[Reference],
        height: Height,
    ) -> Result<Lookup, OutboxError> {
        loop {
            let lookup = self.find_payments(references.to_vec()).await?;
            if self.is_sufficient(&lookup, height) {
                return Ok(lookup);
            }
            self.synchronize_history(SyncTarget::Height(height)).await?;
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
            Some(found) if !found.is_settled() && found.height() <= self.get_gap_end(lookup) => {
                let height = found.height();
                Err(OutboxError::UncertainResult { height })
            }
            result => Ok(result),
        }
    }

    /// Repeats `query` until it has seen every payment up to `height`. It edits `state`, and returns the
    /// height up to which it has seen them. That is lower if the record was replaced meanwhile.
    async fn run_query<T: Send + 'static>(
        &self,
        height: Height,
        mut state: T,
        query: fn(&History, &mut T) -> Result<Height, OutboxError>,
    ) -> Result<T, OutboxError> {
        loop {
            self.find_complete_payments(&[], height).await?;
            self.prove_history().await?;
            let attempt =
                self.access_history(move |history, _| Ok((query(history, &mut state)?, state)));
            let complete_height;
            (complete_height, state) = attempt.await?;
            if complete_height >= height {
                return Ok(state);
            }
        }
    }

    /// Returns the latest match of each of `queries`. The search covers every block up to `height`.
    pub async fn find_equal_payments(
        &self,
        height: Height,
        queries: Vec<ContentQuery>,
        min_timestamp_ms: u64,
        is_match: impl Fn(&PaymentReceipt) -> bool + Send + 'static,
    ) -> Result<HashMap<ContentQuery, PaymentReceipt>, OutboxError> {
        let search = ContentSearch::new(queries, min_timestamp_ms, is_match);
        let search = self.run_query(height, search, History::search_contents);
        Ok(search.await?.matches)
    }

    pub async fn list_registrations(
        &self,
        height: Height,
    ) -> Result<Vec<PaymentReceipt>, OutboxError> {
        self.run_query(height, Vec::new(), History::list_registrations)
            .await
    }

    /// Returns the payments for which `is_match` holds, from a scan of the whole record.
    pub async fn list_payments<F: Fn(&PaymentReceipt) -> bool + Send + 'static>(
        &self,
        height: Height,
        is_match: F,
    ) -> Result<Vec<PaymentReceipt>, OutboxError> {
        let listing = self.run_query(
            height,
            (is_match, Vec::new()),
            |history, (is_match, payments)| history.list_payments(Height(0), &*is_match, payments),
        );
        Ok(listing.await?.1)
    }
}
