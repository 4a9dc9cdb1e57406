//! Batch IDs, and the certified block time that they follow.
//!
//! A certified timestamp is a lower bound of the time of every later block, so no validator can move
//! it forward. Withholding recent certificates can hold it back, so several validators are asked.

use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use saltmarsh_api::{NetworkResponse, ReadQuery, paths};
use saltmarsh_types::{BatchId, Height};
use tokio::sync::Notify;

use crate::client::SharedState;
use crate::confirmation::Demand;
use crate::hedge::ReadPolicy;
use crate::time_estimate::get_unix_time_ms;
use crate::{Client, ClientError, Request, Response};

/// How many validators are asked for their latest block, unless fewer include an honest one.
const SOURCE_COUNT: usize = 3;
/// How long the other sources may take after the first has answered.
const SOURCE_TIMEOUT: Duration = Duration::from_secs(1);
/// Longer than the burst in which restarted validators finalize the blocks in their WALs.
const PROGRESS_POLL_INTERVAL: Duration = Duration::from_millis(500);
/// The first advance of the height can consist of blocks from before the stall.
const REQUIRED_ADVANCE_COUNT: usize = 2;

/// Returns a new random batch ID with the time of the local clock, for signing without a network.
/// If that clock is wrong, the batch expires or is not valid yet: prefer
/// [`Client::generate_batch_id`].
pub fn generate_batch_id() -> BatchId {
    build_random_id(get_unix_time_ms())
}

fn build_random_id(timestamp_ms: u64) -> BatchId {
    let seed = saltmarsh_crypto::generate_seed();
    BatchId::new(timestamp_ms, std::array::from_fn(|index| seed[index]))
}

impl Client {
    /// Returns a new random batch ID that is valid in the next block, whatever the local clock shows.
    ///
    /// The first call reads the chain's time. Later calls send no request: acknowledgements keep
    /// that time current, or else a background task does.
    pub async fn generate_batch_id(&self) -> Result<BatchId, ClientError> {
        let certified_ms = self.get_certified_time_ms().await?;
        let max_skew_ms = self.genesis().parameters().max_clock_skew_ms;
        let latest_ms = certified_ms.saturating_add(max_skew_ms);
        let id = build_random_id(get_unix_time_ms().clamp(certified_ms, latest_ms));
        self.shared.chain_time.add_unsent_id(id);
        Ok(id)
    }

    /// Returns the timestamp of a final block that is at most a third of `batch_ttl_ms` behind the
    /// latest one. It sends requests in the same cases as [`Self::generate_batch_id`].
    pub async fn get_certified_time_ms(&self) -> Result<u64, ClientError> {
        let chain_time = &self.shared.chain_time;
        self.refresh_time(self.get_batch_ttl() / 3).await?;
        chain_time
            .refresher
            .start_task(|| run_refresher(Arc::downgrade(&self.shared)));
        Ok(chain_time.get_timestamp_ms())
    }

    /// Returns the `deadline_ms` of a transfer that must execute within `timeout`.
    ///
    /// It counts from the earlier of the local time and the latest block's, so that neither a fast
    /// clock nor a stall extends it. Block time can lag, so only the transfer's result shows whether
    /// the deadline has passed.
    pub async fn compute_deadline_ms(&self, timeout: Duration) -> Result<u64, ClientError> {
        // An outdated block time shortens the timeout, by at most a tenth.
        self.refresh_time(timeout / 10).await?;
        let start_ms = self.get_certified_time_ms().await?.min(get_unix_time_ms());
        Ok(start_ms.saturating_add(timeout.as_millis().try_into().unwrap_or(u64::MAX)))
    }

    /// Waits until the chain's time is near the local clock's, or else until the chain advances,
    /// which shows that the local clock is the wrong one. An ID from a stalled chain would expire
    /// with the first new block. It fails after the submission timeout.
    pub async fn wait_for_current_time(&self) -> Result<(), ClientError> {
        let max_lag_ms = self.genesis().parameters().batch_ttl_ms / 3;
        let is_current = async || {
            let certified_ms = self.get_certified_time_ms().await?;
            Ok::<_, ClientError>(get_unix_time_ms().saturating_sub(certified_ms) <= max_lag_ms)
        };
        if is_current().await? {
            return Ok(());
        }
        let wait_for_progress = async {
            let client = self.unpin_validator();
            let (mut height, mut advance_count) = (client.verify_latest_blocks().await?, 0);
            while advance_count < REQUIRED_ADVANCE_COUNT && !is_current().await? {
                tokio::time::sleep(PROGRESS_POLL_INTERVAL).await;
                let latest_height = client.verify_latest_blocks().await?;
                advance_count += usize::from(latest_height > height);
                height = height.max(latest_height);
            }
            Ok(())
        };
        let timeout = self.shared.options.submit_timeout;
        tokio::time::timeout(timeout, Box::pin(wait_for_progress))
            .await
            .map_err(|_| self.shared.dispatch.pool.build_timeout_error(timeout, None))?
    }

    fn get_batch_ttl(&self) -> Duration {
        Duration::from_millis(self.genesis().parameters().batch_ttl_ms)
    }

    /// Reads the chain's time if the estimate may lag by more than `max_lag`.
    async fn refresh_time(&self, max_lag: Duration) -> Result<(), ClientError> {
        self.check_chain()?;
        let chain_time = &self.shared.chain_time;
        if chain_time.get_lag() <= max_lag {
            return Ok(());
        }
        let timeout = self.shared.options.read_timeout;
        let guard = tokio::time::timeout(timeout, chain_time.refresh_lock.lock()).await;
        // Callers get the lock one at a time, so `timeout` can elapse after a successful refresh.
        if chain_time.get_lag() <= max_lag {
            return Ok(());
        }
        let pool = &self.shared.dispatch.pool;
        let _guard = guard.map_err(|_| {
            let error = chain_time.refresh_error.lock().clone();
            error.unwrap_or_else(|| pool.build_timeout_error(timeout, None))
        })?;
        let result = Box::pin(self.unpin_validator().verify_latest_blocks()).await;
        *chain_time.refresh_error.lock() = result.clone().err();
        result?;
        if !self.has_recent_block() {
            // All the sources may be faulty.
            self.poll_validators().await;
        }
        chain_time.record_refresh();
        Ok(())
    }

    /// Verifies a certificate at or above the finalized height of several validators, and returns
    /// the highest of those heights.
    async fn verify_latest_blocks(&self) -> Result<Height, ClientError> {
        // The time in the genesis can be arbitrarily old.
        let min_height = self.min_height().max(Height(1));
        let query = ReadQuery {
            min_height: Some(min_height),
        };
        let request = Request::new(paths::NETWORK, &[], query);
        let source_count = SOURCE_COUNT
            .min(self.get_confirmation_count())
            .min(self.shared.dispatch.pool.list_endpoints().len());
        let get_demand = |results: &[()], _| Demand::Required(source_count - results.len());
        let (first_answer, max_height) = (&Notify::new(), &Mutex::new(None));
        let check_response = |response: Response| async move {
            let height = response.parse_json::<NetworkResponse>()?.finalized_height;
            self.verify_height(height.max(min_height), &response)
                .await?;
            let mut max_height = max_height.lock();
            *max_height = max_height.max(Some(height));
            first_answer.notify_one();
            Ok(())
        };
        let source_timeout = async {
            first_answer.notified().await;
            tokio::time::sleep(SOURCE_TIMEOUT).await;
        };
        let policy = ReadPolicy::default();
        let read = self.collect_on_demand(&request, policy, check_response, get_demand);
        let result = tokio::select! {
            result = read => result.map(drop),
            () = source_timeout => Ok(()),
        };
        let max_height = *max_height.lock();
        max_height.map_or(result.map(|()| min_height), Ok)
    }
}

/// Refreshes the time of an idle client before a payment would have to.
async fn run_refresher(shared: Weak<SharedState>) {
    while let Some(client) = shared.upgrade().map(Client::from_shared_state) {
        let batch_ttl = client.get_batch_ttl();
        // A failure is repeated here, and reported by `generate_batch_id` if it persists.
        let _ = client.refresh_time(batch_ttl / 4).await;
        drop(client);
        tokio::time::sleep(batch_ttl / 24).await;
    }
}
