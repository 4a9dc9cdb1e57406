//! Decides whether a valid certificate is of the current chain.
//!
//! The blocks that a restart with data loss reverses keep their certificates. Their chain has stopped
//! before the restart, so those certificates age. A recent one therefore needs no request, and an old
//! one needs current restart records. See `journal/reversed-certificates.md`.

use std::sync::Arc;

use saltmarsh_api::{ErrorCode, ProofQuery, paths};
use saltmarsh_types::{Digest, Header, Height, RestartRecord, VerifiedFinalization};

use crate::hedge::ReadPolicy;
use crate::time_estimate::get_unix_time_ms;
use crate::{Client, ClientError, Request, Response};

fn build_reversal_error(header: &Header, source: &Response) -> ClientError {
    let height = header.height;
    source.build_error(format!(
        "a restart has reversed its block at height {height}"
    ))
}

impl Client {
    /// Returns `certified`, on which `source` relies, unless a restart has reversed it. Every
    /// certificate that proves a result passes through here, also if it was cached.
    pub(crate) async fn accept_finalization(
        &self,
        certified: Arc<VerifiedFinalization>,
        source: &Response,
    ) -> Result<Arc<VerifiedFinalization>, ClientError> {
        let header = certified.header();
        if !self.is_recent(header) {
            // The futures are boxed, because they are large and most calls never create them.
            Box::pin(self.update_restart_history())
                .await
                .map_err(|error| {
                    source.build_error(format!(
                        "its block at height {} is old, and the restart records are unavailable ({error})",
                        header.height
                    ))
                })?;
        }
        self.check_known_restarts(header, source)?;
        let history = self.shared.finality.get_restart_history();
        if let Some(record) = history.find_record_at(header.height) {
            let links = &self.shared.restart_links;
            let linked_ms = links.lock().get(&record.number).copied();
            if linked_ms.is_none_or(|linked_ms| header.timestamp_ms < linked_ms) {
                Box::pin(self.check_restart_link(&certified, record, source)).await?;
                let mut links = links.lock();
                let linked_ms = links.entry(record.number).or_insert(u64::MAX);
                *linked_ms = header.timestamp_ms.min(*linked_ms);
            }
        }
        Ok(certified)
    }

    /// Like [`Self::verify_height`], for a height that becomes [`Self::min_height`].
    pub(crate) async fn verify_current_height(
        &self,
        height: Height,
        source: &Response,
    ) -> Result<Header, ClientError> {
        let header = self.verify_height(height, source).await?;
        if height > self.min_height() {
            self.remove_reversed_tip().await;
        }
        match self.shared.finality.is_reversed(&header) {
            // The covering certificate can have come from another validator.
            true => Box::pin(self.verify_height(height, source)).await,
            false => Ok(header),
        }
    }

    /// If the highest certificate is old, asks for the restart records, which remove it if it is reversed.
    pub(crate) async fn remove_reversed_tip(&self) {
        let highest = self.shared.finality.get_latest_finalization();
        if highest.is_some_and(|highest| !self.is_recent(highest.header())) {
            Box::pin(self.probe_restart_history()).await;
        }
    }

    /// Fails if the epoch, view or digest of `header` contradicts a known restart record.
    pub(crate) fn check_known_restarts(
        &self,
        header: &Header,
        source: &Response,
    ) -> Result<(), ClientError> {
        match self.shared.finality.is_reversed(header) {
            true => Err(build_reversal_error(header, source)),
            false => Ok(()),
        }
    }

    /// Whether `header` is at most `block_interval_ms + max_clock_skew_ms` behind both the local clock
    /// and the newest verified block.
    fn is_recent(&self, header: &Header) -> bool {
        let parameters = self.genesis().parameters();
        let age_ms = self
            .get_newest_time_ms()
            .saturating_sub(header.timestamp_ms);
        age_ms <= parameters.block_interval_ms + parameters.max_clock_skew_ms
    }

    /// Returns the later of the local clock and the timestamp of the newest verified block.
    pub(crate) fn get_newest_time_ms(&self) -> u64 {
        let newest = self.shared.finality.get_newest_finalization();
        get_unix_time_ms().max(newest.map_or(0, |newest| newest.header().timestamp_ms))
    }

    /// Fails unless `certified` descends from the restart block of `record`. Its epoch and view do not
    /// show that, because a reversed chain can have reached higher ones.
    async fn check_restart_link(
        &self,
        certified: &VerifiedFinalization,
        record: &RestartRecord,
        source: &Response,
    ) -> Result<(), ClientError> {
        let policy = ReadPolicy {
            preferred: Some(source.validator),
            ..ReadPolicy::default()
        };
        let (header, height) = (certified.header(), record.height);
        match self.prove_ancestor(certified, height, policy).await {
            Ok(digest) if digest == record.block_digest => Ok(()),
            Ok(_) => Err(build_reversal_error(header, source)),
            // One validator cannot cause this error, and a reversed block is older than a pruned restart block.
            Err(error)
                if error.code() == Some(ErrorCode::HistoryPruned) && self.is_recent(header) =>
            {
                Ok(())
            }
            Err(error) => {
                Err(source.build_error(format!("no proof links it to the restart block ({error})")))
            }
        }
    }

    /// Returns the digest of the block at `height` in the chain of `certified`.
    pub(crate) async fn prove_ancestor(
        &self,
        certified: &VerifiedFinalization,
        height: Height,
        policy: ReadPolicy,
    ) -> Result<Digest, ClientError> {
        if certified.header().height == height {
            return Ok(certified.digest());
        }
        let query = ProofQuery {
            certified_height: Some(certified.header().height),
            ..ProofQuery::default()
        };
        let request = Request::new(paths::BLOCK_PROOF, &[&height], query);
        let read_digest = |response: Response| async move {
            let proof = certified.verify_claims(&response.decode_body()?);
            let proof = proof.map_err(|error| response.build_error(error))?;
            let block = proof.blocks().iter().find(|block| block.height() == height);
            block.map(|block| block.digest()).ok_or_else(|| {
                response.build_error(format!("the proof lacks the block at height {height}"))
            })
        };
        self.execute_read(&request, policy, read_digest).await
    }
}
