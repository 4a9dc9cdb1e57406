//! Decides whether a rejection is the result of a payment, or precedes it.
//!
//! A rejected reference may be used again, even with equal content. Taking an earlier rejection for
//! the result drops the payment, and overlooking its own one pays what was reported as rejected.

use std::time::Duration;

use saltmarsh_types::{BatchId, Height, impl_struct_codec};
use tokio::time::{Instant, sleep};

use super::anchor::read_latest_height;
use super::local_time::LocalTime;
use super::{OutboxError, PaymentReceipt};
use crate::{Client, ClientError};

/// A call that is this recent still has its caller, and overlaps every call since it began.
const MAX_RECENT_AGE_MS: u64 = 5000;
const CLOCK_POLL_INTERVAL: Duration = Duration::from_millis(20);
/// The clock is compared with at least this many blocks, for at least this time, because restarted
/// validators first finalize blocks from before their outage.
const MIN_CLOCK_SAMPLES: usize = 4;
const MIN_CLOCK_SAMPLING_TIME: Duration = Duration::from_secs(1);

/// The last bytes of the random IDs of the batches with one outbox's payments, whoever resumes them.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct BatchTag([u8; 4]);

impl_struct_codec!(BatchTag { 0 });

impl BatchTag {
    pub fn generate() -> Self {
        let seed = saltmarsh_crypto::generate_seed();
        Self(std::array::from_fn(|index| seed[index]))
    }

    /// The result keeps 42 random bits of `id`.
    pub fn tag_id(self, id: BatchId) -> BatchId {
        let mut random_bytes = std::array::from_fn(|index| id.as_bytes()[6 + index]);
        random_bytes[6..].copy_from_slice(&self.0);
        BatchId::new(id.timestamp_ms(), random_bytes)
    }

    pub fn matches_id(self, id: BatchId) -> bool {
        id.as_bytes().ends_with(&self.0)
    }
}

/// What a client knew to be final at a call. In an outage, it can be far below the latest block.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct KnownBlocks {
    pub height: Height,
    /// Every block that the client had verified has at most this time. Unlike heights, block times
    /// do not recur after a restart with data loss.
    pub max_timestamp_ms: u64,
}

impl_struct_codec!(KnownBlocks {
    height,
    max_timestamp_ms
});

impl Default for KnownBlocks {
    fn default() -> Self {
        Self::from_height(Height(0))
    }
}

impl KnownBlocks {
    pub fn from_height(height: Height) -> Self {
        Self {
            height,
            max_timestamp_ms: u64::MAX,
        }
    }

    pub fn from_client(client: &Client) -> Self {
        let height = client.min_height();
        match client.shared.finality.get_latest_block() {
            (latest_height, max_timestamp_ms) if latest_height >= height => Self {
                height,
                max_timestamp_ms,
            },
            _ => Self::from_height(height),
        }
    }

    /// Whether the client cannot have verified the block of `result`.
    pub fn excludes_result(&self, result: &PaymentReceipt) -> bool {
        result.height() > self.height || result.receipt.timestamp_ms > self.max_timestamp_ms
    }
}

/// When and by which outbox a payment was accepted.
#[derive(Debug, Clone, Copy, Default)]
pub(super) struct Origin {
    pub known_blocks: KnownBlocks,
    pub time: LocalTime,
    pub batch_tag: BatchTag,
}

impl_struct_codec!(Origin {
    known_blocks,
    time,
    batch_tag
});

impl Origin {
    pub fn is_recent(&self) -> bool {
        *self.time.compute_age_ms(&LocalTime::now()).end() <= MAX_RECENT_AGE_MS
    }

    /// Returns the first of `rejections` whose block was proposed after the payment was accepted.
    /// If there is none, it fails unless all of them are known to be earlier.
    pub fn find_later_rejection(
        &self,
        rejections: &[PaymentReceipt],
        clock_lead_ms: i64,
    ) -> Result<Option<PaymentReceipt>, OutboxError> {
        // Release 0.3.0 tagged no batch, so any rejection can be that of its row.
        if self.time.unix_ms == 0 {
            return Ok(rejections.first().copied());
        }
        let now = LocalTime::now();
        let age_ms = self.time.compute_age_ms(&now);
        let is_within_age = |found: &PaymentReceipt, max_age_ms: u64| {
            let uptime_ms = i128::from(found.receipt.timestamp_ms) + i128::from(clock_lead_ms);
            i128::from(now.uptime_ms) - uptime_ms <= i128::from(max_age_ms)
        };
        let find_rejection = |min_height, max_age_ms| {
            let mut rejections = rejections.iter().copied();
            rejections.find(|found| found.height() > min_height && is_within_age(found, max_age_ms))
        };
        if let Some(found) = find_rejection(Height(0), *age_ms.start()) {
            return Ok(Some(found));
        }
        match find_rejection(self.known_blocks.height, *age_ms.end()) {
            Some(found) => Err(OutboxError::UnorderedRejection {
                key: found.receipt.batch_key,
            }),
            None => Ok(None),
        }
    }
}

/// Returns a close upper bound of the time by which the uptime is ahead of block time.
pub(super) async fn measure_clock_lead_ms(client: &Client) -> Result<i64, ClientError> {
    let (started_at, timeout) = (Instant::now(), client.shared.options.submit_timeout);
    let (mut lead_ms, mut sample_count, mut last_height) = (i64::MAX, 0, Height(0));
    while sample_count < MIN_CLOCK_SAMPLES || started_at.elapsed() < MIN_CLOCK_SAMPLING_TIME {
        if sample_count < MIN_CLOCK_SAMPLES && started_at.elapsed() > timeout {
            let pool = &client.shared.dispatch.pool;
            return Err(pool.build_timeout_error(timeout, None));
        }
        // A single validator could inflate the result by lagging.
        read_latest_height(&client.unpin_validator(), true).await?;
        let (height, timestamp_ms) = client.shared.finality.get_latest_block();
        let uptime_ms = LocalTime::now().uptime_ms;
        lead_ms = lead_ms.min(uptime_ms.wrapping_sub(timestamp_ms).cast_signed());
        sample_count += usize::from(height > last_height);
        last_height = height;
        sleep(CLOCK_POLL_INTERVAL).await;
    }
    Ok(lead_ms)
}
