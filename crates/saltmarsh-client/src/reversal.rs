//! Decides whether a valid certificate is of the current chain. No other one enters the client.
//!
//! The blocks that a restart with data loss reverses keep their certificates. Their chain has stopped
//! before the restart, so those certificates age. A recent one therefore needs no request. An old one
//! needs a recent block of its chain, which its sender supplies on the open connection. Only if that
//! has none, as in a stall, are the validators asked for the restart records.
//! See `journal/one-incarnation-per-client.md`.

use std::sync::Arc;
use std::time::Duration;

use saltmarsh_api::{BlockSelector, ErrorCode, ProofQuery, ReadQuery, paths};
use saltmarsh_types::{Digest, Header, Height, RestartRecord, VerifiedFinalization};
use tokio::time::{Instant, sleep, timeout};

use crate::backoff::MIN_BACKOFF;
use crate::binding::{Relation, is_reversed};
use crate::endpoint::Endpoint;
use crate::epoch::GRACE_PERIOD;
use crate::finality::build_finalization_request;
use crate::hedge::ReadPolicy;
use crate::restarts::{MAX_CHECK_AGE, RequestTime};
use crate::retry::is_overload;
use crate::{Client, ClientError, Request, Response, TransportError};

/// How long the sender of an old block gets to finalize a recent one, as it does when a stall has just ended.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(1);
/// The first advance can consist of blocks from before the stall.
const REQUIRED_ADVANCE_COUNT: usize = 2;

/// What the caller takes from a certificate. It matters only to a client with fewer than
/// `confirmation_count` validators, which cannot tell a stall from a reversal.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Purpose {
    /// Its height and time, for reads whose contents such a client takes on trust anyway.
    Height,
    Proof,
}

fn build_reversal_error(header: &Header, source: &Response) -> ClientError {
    let height = header.height;
    source.build_error(format!(
        "a restart has reversed its block at height {height}"
    ))
}

impl Client {
    /// Fails with [`ClientError::ChainReplaced`] once the client knows that a restart has reversed a
    /// block which it has seen. Every other call then fails too. It sends no request.
    pub fn check_chain(&self) -> Result<(), ClientError> {
        self.shared.finality.binding.check_chain()
    }

    /// Like [`Self::check_chain`], for an answer from a cache. An idle client first asks one validator.
    pub(crate) async fn confirm_chain(&self) -> Result<(), ClientError> {
        self.check_chain()?;
        let tip = self.shared.finality.get_latest_finalization();
        if tip.is_some_and(|tip| self.is_current(&tip, Purpose::Height, RequestTime::now())) {
            return Ok(());
        }
        let (read_timeout, pool) = (self.shared.options.read_timeout, &self.shared.dispatch.pool);
        let guard = timeout(read_timeout, self.shared.chain_confirmed_at.lock()).await;
        let mut confirmed_at = guard.map_err(|_| pool.build_timeout_error(read_timeout, None))?;
        if confirmed_at.is_some_and(|time| time.elapsed() < MAX_CHECK_AGE) {
            return self.check_chain();
        }
        let (client, request) = (
            &self.unpin_validator(),
            Request::new(paths::NETWORK, &[], ()),
        );
        let check_response = |response: Response| async move {
            match client.shared.finality.get_latest_finalization() {
                Some(tip) => (client.accept_finalization(&tip, Purpose::Height, &response)).await,
                None => Ok(()),
            }
        };
        Box::pin(client.execute_read(&request, ReadPolicy::default(), check_response)).await?;
        *confirmed_at = Some(Instant::now());
        Ok(())
    }

    /// Fails unless `certified`, on which `source` relies, is of the current chain. Every certificate
    /// passes through here before each use.
    ///
    /// A pinned client trusts its validator about a chain without a recent block, but that block does
    /// not become the tip.
    pub(crate) async fn accept_finalization(
        &self,
        certified: &Arc<VerifiedFinalization>,
        purpose: Purpose,
        source: &Response,
    ) -> Result<(), ClientError> {
        let requested = RequestTime::now();
        self.check_known_restarts(certified.header(), source)?;
        if self.is_current(certified, purpose, requested)
            && self.find_unlinked_restart(certified, requested).is_none()
            && matches!(self.add_block(certified, None)?, Relation::Accepted)
        {
            return Ok(());
        }
        // The future is boxed, because it is large and most calls never create it.
        Box::pin(async {
            let endpoint = self.find_source_endpoint(source)?;
            let _guard = endpoint.chain_check_lock.lock().await;
            if !self.is_current(certified, purpose, requested) {
                let is_advancing = self
                    .await_recent_block(&endpoint, requested, source)
                    .await?;
                if !self.is_current(certified, purpose, requested) {
                    if self.pinned_validator.is_some() {
                        return Ok(());
                    }
                    // Validators are trusted with balances, so they can show that the clock is ahead.
                    let is_clock_ahead = is_advancing
                        && (self.list_confirming_validators()).contains(&endpoint.validator);
                    self.confirm_old_block(certified, purpose, is_clock_ahead, requested)
                        .await?;
                }
            }
            if let Some(record) = self.find_unlinked_restart(certified, requested) {
                self.check_restart_link(certified, record, &endpoint, source)
                    .await?;
            }
            self.link_block(certified, purpose, &endpoint, source).await
        })
        .await
    }

    fn add_block(
        &self,
        certified: &Arc<VerifiedFinalization>,
        linked_digest: Option<Digest>,
    ) -> Result<Relation, ClientError> {
        let relation = (self.shared.finality.binding).add_block(certified, linked_digest)?;
        if matches!(relation, Relation::Accepted) {
            (self.shared.chain_time).record_timestamp(certified.header().timestamp_ms);
        }
        Ok(relation)
    }

    /// Fails if the client's chain is replaced, or if a known restart record reverses `header`.
    pub(crate) fn check_known_restarts(
        &self,
        header: &Header,
        source: &Response,
    ) -> Result<(), ClientError> {
        self.check_chain()?;
        match is_reversed(&self.shared.finality.binding.get_history(), header) {
            true => Err(build_reversal_error(header, source)),
            false => Ok(()),
        }
    }

    /// Whether no unknown restart had reversed the later of `certified` and the tip at the `requested` time.
    fn is_current(
        &self,
        certified: &VerifiedFinalization,
        purpose: Purpose,
        requested: RequestTime,
    ) -> bool {
        let (_, tip_ms) = self.shared.finality.get_latest_block();
        self.is_recent(tip_ms.max(certified.header().timestamp_ms), requested)
            || self.has_current_restarts(purpose, requested)
    }

    /// The age counts up to the request, so that a slow client does not age the answer.
    fn is_recent(&self, timestamp_ms: u64, requested: RequestTime) -> bool {
        let parameters = self.genesis().parameters();
        requested.unix_ms.saturating_sub(timestamp_ms)
            <= parameters.block_interval_ms + parameters.max_clock_skew_ms
    }

    /// Accepts the latest block of `endpoint` once that is recent. Returns whether its chain advances.
    async fn await_recent_block(
        &self,
        endpoint: &Endpoint,
        requested: RequestTime,
        source: &Response,
    ) -> Result<bool, ClientError> {
        // In a lasting stall, or with a clock that is ahead, every check would wait in vain.
        let should_wait = self.pinned_validator.is_none()
            && !(self.can_outvote_faults() && self.has_asked_validators_recently());
        let interval = Duration::from_millis(self.genesis().parameters().block_interval_ms);
        let deadline = Instant::now() + PROGRESS_TIMEOUT.max(2 * interval);
        let (mut min_height, mut advance_count, mut has_failed) = (None, 0, false);
        loop {
            let started_at = Instant::now();
            let request =
                build_finalization_request(BlockSelector::Latest, ReadQuery { min_height });
            match self.send_check_request(endpoint, &request).await {
                Ok(response) => {
                    let latest = self
                        .verify_encoding(response.body, Height(0), source)
                        .await?;
                    if self.is_recent(latest.header().timestamp_ms, requested) {
                        self.link_block(&latest, Purpose::Height, endpoint, source)
                            .await?;
                        return Ok(true);
                    }
                    let next_height = Some(latest.header().height.next());
                    if next_height > min_height {
                        advance_count += usize::from(min_height.is_some());
                        min_height = next_height;
                    } else {
                        sleep(MIN_BACKOFF).await;
                    }
                }
                Err(error) if error.code() == Some(ErrorCode::HeightNotReached) => {
                    sleep(MIN_BACKOFF).await;
                }
                // A round would add to the load that has caused these.
                Err(error) if is_overload(&error) || started_at.elapsed() >= GRACE_PERIOD => {
                    return Err(error);
                }
                // The connection can have ended while the client was paused.
                Err(_) if !std::mem::replace(&mut has_failed, true) => continue,
                Err(_) => break,
            }
            if !should_wait || advance_count == REQUIRED_ADVANCE_COUNT || Instant::now() >= deadline
            {
                break;
            }
        }
        Ok(advance_count > 0)
    }

    /// Asks the validators for the restart records, because the chain of `certified` has no recent block.
    async fn confirm_old_block(
        &self,
        certified: &VerifiedFinalization,
        purpose: Purpose,
        is_clock_ahead: bool,
        requested: RequestTime,
    ) -> Result<(), ClientError> {
        let header = certified.header();
        let build_error = |cause| ClientError::UnconfirmedChain {
            height: header.height,
            age_ms: requested.unix_ms.saturating_sub(header.timestamp_ms),
            cause: Box::new(cause),
        };
        let result = self.check_restarts(requested).await;
        self.check_chain()?;
        let Some(shortfall) = result.map_err(build_error)? else {
            return Ok(());
        };
        if is_clock_ahead {
            self.mark_restarts_confirmed();
        } else if purpose == Purpose::Proof {
            return Err(build_error(shortfall));
        }
        Ok(())
    }

    /// Adds `certified` to the client's chain. Across a gap that can hide a restart, it needs a proof
    /// that the higher of it and the tip descends from the other, or else current restart records.
    async fn link_block(
        &self,
        certified: &Arc<VerifiedFinalization>,
        purpose: Purpose,
        endpoint: &Endpoint,
        source: &Response,
    ) -> Result<(), ClientError> {
        let (binding, header) = (&self.shared.finality.binding, certified.header());
        let mut relation = self.add_block(certified, None)?;
        while let Relation::Unlinked(tip) = relation {
            let is_higher = header.height > tip.header().height;
            let (lower, higher) = match is_higher {
                true => (&tip, certified),
                false => (certified, &tip),
            };
            let height = lower.header().height;
            match self.prove_ancestor(higher, height, endpoint).await {
                Ok(digest) if digest == lower.digest() => {}
                Ok(_) if is_higher => return Err(binding.mark_replaced(height)),
                Ok(_) => return Err(build_reversal_error(header, source)),
                Err(error @ ClientError::InvalidResponse { .. }) => return Err(error),
                // The header can be pruned, or in an archive that is unavailable.
                Err(_) => {
                    let requested = RequestTime::now().not_before(header.timestamp_ms);
                    // A feed's position depends on the earlier tip. Only a validator is trusted with heights.
                    let purpose = match is_higher {
                        _ if self.pinned_validator.is_some() => Purpose::Height,
                        true if self.is_untrusted_follower(endpoint.validator) => Purpose::Proof,
                        true => Purpose::Height,
                        false => purpose,
                    };
                    self.confirm_old_block(lower, purpose, false, requested)
                        .await?;
                    self.check_known_restarts(header, source)?;
                }
            }
            if !is_higher {
                // A later tip descends from this one.
                return self.check_chain();
            }
            relation = self.add_block(certified, Some(tip.digest()))?;
        }
        match relation {
            Relation::Excluded => Err(build_reversal_error(header, source)),
            _ => Ok(()),
        }
    }

    /// Returns the restart between the tip and `certified`, if that is old.
    fn find_unlinked_restart(
        &self,
        certified: &VerifiedFinalization,
        requested: RequestTime,
    ) -> Option<RestartRecord> {
        let header = certified.header();
        if self.is_recent(header.timestamp_ms, requested) {
            return None;
        }
        let (tip_height, _) = self.shared.finality.get_latest_block();
        let record = *self.get_restart_history().find_record_at(header.height)?;
        (tip_height < record.height).then_some(record)
    }

    /// Fails if `certified` does not descend from the restart block of `record`. Its view shows that only
    /// if the validators' clocks were right, and the restart was not made by an earlier release.
    async fn check_restart_link(
        &self,
        certified: &VerifiedFinalization,
        record: RestartRecord,
        endpoint: &Endpoint,
        source: &Response,
    ) -> Result<(), ClientError> {
        let header = certified.header();
        self.check_known_restarts(header, source)?;
        match self
            .prove_ancestor(certified, record.height, endpoint)
            .await
        {
            Ok(digest) if digest == record.block_digest => Ok(()),
            Ok(_) => Err(build_reversal_error(header, source)),
            Err(_) if !record.is_retroactive => Ok(()),
            Err(cause) => Err(ClientError::UnconfirmedChain {
                height: header.height,
                age_ms: RequestTime::now()
                    .unix_ms
                    .saturating_sub(header.timestamp_ms),
                cause: Box::new(cause),
            }),
        }
    }

    /// Returns the digest of the block at `height` in the chain of `certified`.
    async fn prove_ancestor(
        &self,
        certified: &VerifiedFinalization,
        height: Height,
        endpoint: &Endpoint,
    ) -> Result<Digest, ClientError> {
        if certified.header().height == height {
            return Ok(certified.digest());
        }
        let query = ProofQuery {
            certified_height: Some(certified.header().height),
            ..ProofQuery::default()
        };
        let request = Request::new(paths::BLOCK_PROOF, &[&height], query);
        let response = self.send_check_request(endpoint, &request).await?;
        let proof = certified.verify_claims(&response.decode_body()?);
        let proof = proof.map_err(|error| response.build_error(error))?;
        let block = proof.blocks().iter().find(|block| block.height() == height);
        block.map(|block| block.digest()).ok_or_else(|| {
            response.build_error(format!("the proof lacks the block at height {height}"))
        })
    }

    async fn send_check_request(
        &self,
        endpoint: &Endpoint,
        request: &Request,
    ) -> Result<Response, ClientError> {
        let limit = GRACE_PERIOD + 2 * self.shared.dispatch.get_local_delay();
        let result = timeout(limit, endpoint.send_request(request)).await;
        result.unwrap_or_else(|_| {
            let reason = format!("{} had no response within {limit:?}", request.target);
            Err(ClientError::Transport {
                validator: endpoint.validator,
                cause: TransportError::Stream(reason),
            })
        })
    }
}
