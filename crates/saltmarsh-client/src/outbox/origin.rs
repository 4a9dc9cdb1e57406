//! Decides whether a rejection is the result of a payment, or precedes it.
//!
//! A rejected reference may be used again, even with equal content. Taking an earlier rejection for
//! the result drops the payment, and overlooking its own one pays what was reported as rejected.

use std::ops::RangeInclusive;
use std::time::Duration;

use saltmarsh_types::{BatchId, Height, Parameters, impl_struct_codec};
use tokio::time::{Instant, sleep};

use super::anchor::{Anchor, read_latest_height};
use super::local_time::LocalTime;
use super::sequence::is_sequence_id;
use super::{OutboxError, PaymentReceipt};
use crate::{Client, ClientError, TransferReceipt};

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
    /// Every block that the client had verified has at most this time.
    pub max_timestamp_ms: u64,
    /// The highest block whose digest was known, or a rejection's. If the chain lacks it, later blocks
    /// can have any height and time.
    pub anchor: Option<Anchor>,
}

impl_struct_codec!(KnownBlocks {
    height,
    max_timestamp_ms,
    anchor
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
            anchor: None,
        }
    }

    pub fn from_result(result: &PaymentReceipt) -> Self {
        Self {
            height: result.height(),
            max_timestamp_ms: result.receipt.timestamp_ms,
            anchor: Some(result.into()),
        }
    }

    pub fn from_client(client: &Client) -> Self {
        let height = client.min_height();
        let latest = client.shared.finality.get_latest_finalization();
        let header = latest.as_ref().map(|latest| latest.header());
        let (latest_height, timestamp_ms) = header.map_or((Height(0), 0), |header| {
            (header.height, header.timestamp_ms)
        });
        Self {
            height,
            max_timestamp_ms: if latest_height >= height {
                timestamp_ms
            } else {
                u64::MAX
            },
            anchor: latest.as_deref().map(Anchor::from),
        }
    }

    /// Returns the height above which the call's batches are, if the chain has `anchor`.
    pub fn get_anchor_height(&self) -> Height {
        self.anchor.map_or(self.height, |anchor| anchor.height)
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
        clock: &BlockClock,
    ) -> Result<Option<PaymentReceipt>, OutboxError> {
        // Release 0.3.0 tagged no batch, and stored no time, so any rejection can be that of its row.
        if let Some(found) = rejections.first().filter(|_| self.time.unix_ms == 0) {
            let key = found.receipt.batch_key;
            return Err(OutboxError::UnorderedRejection { key });
        }
        let now = LocalTime::now();
        let age_ms = self.time.compute_age_ms(&now);
        let get_age_ms = |found: &PaymentReceipt| clock.compute_age_ms(&found.receipt, &now);
        let mut candidates = rejections.iter().copied();
        if let Some(found) = candidates
            .clone()
            .find(|found| get_age_ms(found).end() <= age_ms.start())
        {
            return Ok(Some(found));
        }
        match candidates.find(|found| {
            found.height() > self.known_blocks.height && get_age_ms(found).start() <= age_ms.end()
        }) {
            Some(found) => Err(OutboxError::UnorderedRejection {
                key: found.receipt.batch_key,
            }),
            None => Ok(None),
        }
    }
}

/// The present relation between block time and the local clocks.
#[derive(Clone, Copy)]
pub(super) struct BlockClock {
    /// A close upper bound of the time by which the uptime is ahead of block time.
    lead_ms: i64,
    /// Whether block time stands still, as it does after the validators' clocks were set back.
    is_constant: bool,
    parameters: Parameters,
}

impl BlockClock {
    pub async fn measure(client: &Client) -> Result<Self, ClientError> {
        let (started_at, timeout) = (Instant::now(), client.shared.options.submit_timeout);
        let (mut lead_ms, mut blocks) = (i64::MAX, Vec::new());
        while blocks.len() < MIN_CLOCK_SAMPLES || started_at.elapsed() < MIN_CLOCK_SAMPLING_TIME {
            if blocks.len() < MIN_CLOCK_SAMPLES && started_at.elapsed() > timeout {
                let pool = &client.shared.dispatch.pool;
                return Err(pool.build_timeout_error(timeout, None));
            }
            // A single validator could inflate the result by lagging.
            read_latest_height(&client.unpin_validator(), true).await?;
            let (height, timestamp_ms) = client.shared.finality.get_latest_block();
            let uptime_ms = LocalTime::now().uptime_ms;
            lead_ms = lead_ms.min(uptime_ms.wrapping_sub(timestamp_ms).cast_signed());
            if height > blocks.last().map_or(Height(0), |&(height, _)| height) {
                blocks.push((height, timestamp_ms));
            }
            sleep(CLOCK_POLL_INTERVAL).await;
        }
        // Two blocks can have one time because of the skew between two leaders.
        let is_constant =
            matches!(blocks[..], [.., (_, first_ms), _, (_, last_ms)] if first_ms == last_ms);
        Ok(Self {
            lead_ms,
            is_constant,
            parameters: *client.genesis().parameters(),
        })
    }

    /// Returns bounds of the age of the block of `receipt`. They hold if block time has had no step
    /// since then, or if it then agreed with the local wall clock.
    fn compute_age_ms(&self, receipt: &TransferReceipt, now: &LocalTime) -> RangeInclusive<u64> {
        let timestamp_ms = receipt.timestamp_ms;
        let block_time_ms = now.uptime_ms.saturating_sub_signed(self.lead_ms);
        let age_ms = block_time_ms.saturating_sub(timestamp_ms);
        let other_age_ms = now.unix_ms.saturating_sub(timestamp_ms);
        let max_age_ms = if self.is_constant {
            u64::MAX
        } else {
            age_ms.max(other_age_ms)
        };
        let min_age_ms = age_ms.min(other_age_ms);
        min_age_ms.saturating_sub(self.estimate_lag_ms(receipt))..=max_age_ms
    }

    /// Returns by how much the block of `receipt` was behind the clock of the batch's signer. Only the
    /// leader's clock keeps a block's time from being too low, but a batch precedes its block.
    fn estimate_lag_ms(&self, receipt: &TransferReceipt) -> u64 {
        let id = receipt.batch_key.id;
        match id.timestamp_ms().saturating_sub(receipt.timestamp_ms) {
            _ if is_sequence_id(&self.parameters, id) => 0,
            // A client limits an ID to `max_clock_skew_ms` above an earlier block, which can hide any lag.
            lag_ms if lag_ms > self.parameters.max_clock_skew_ms / 2 => u64::MAX,
            lag_ms => lag_ms,
        }
    }
}

#[cfg(test)]
mod tests {
    use saltmarsh_api::Cursor;
    use saltmarsh_types::{AccountId, BatchKey, Outcome, ParticipantId};

    use super::*;
    use crate::outbox::Payment;
    use crate::parse_reference;

    /// Judges a rejection for a call that is 3 s old, while block time is `lead_ms` ahead.
    fn judge_rejection(
        rejection_age_ms: u64,
        lead_ms: u64,
    ) -> Result<Option<PaymentReceipt>, OutboxError> {
        judge_batch(rejection_age_ms, lead_ms, |timestamp_ms| timestamp_ms)
    }

    /// `get_id_time_ms` maps the time of the rejection's block to that of its batch ID.
    fn judge_batch(
        rejection_age_ms: u64,
        lead_ms: u64,
        get_id_time_ms: impl Fn(u64) -> u64,
    ) -> Result<Option<PaymentReceipt>, OutboxError> {
        let now = LocalTime::now();
        let origin = Origin {
            time: LocalTime {
                unix_ms: now.unix_ms - 3000,
                uptime_ms: now.uptime_ms - 3000,
                ..now
            },
            ..Origin::default()
        };
        let clock = BlockClock {
            lead_ms: now
                .uptime_ms
                .wrapping_sub(now.unix_ms + lead_ms)
                .cast_signed(),
            is_constant: false,
            parameters: Parameters::default(),
        };
        let timestamp_ms = now.unix_ms - rejection_age_ms;
        let rejection = PaymentReceipt {
            payment: Payment {
                reference: parse_reference("INV-1"),
                payer: AccountId(0),
                payee: AccountId(1),
                amount: 1,
            },
            receipt: TransferReceipt {
                batch_key: BatchKey {
                    id: BatchId::new(get_id_time_ms(timestamp_ms), [0; 10]),
                    participant: ParticipantId(0),
                },
                index: 0,
                cursor: Cursor::from_height(Height(5)),
                timestamp_ms,
                outcome: Outcome::InsufficientFunds,
            },
            is_repeated: true,
        };
        origin.find_later_rejection(&[rejection], &clock)
    }

    #[test]
    fn a_row_without_a_time_gets_no_rejection_as_its_result() {
        let rejection = judge_rejection(500, 0).unwrap().unwrap();
        let clock = BlockClock {
            lead_ms: 0,
            is_constant: false,
            parameters: Parameters::default(),
        };
        let key = rejection.receipt.batch_key;
        assert_eq!(
            Origin::default().find_later_rejection(&[rejection], &clock),
            Err(OutboxError::UnorderedRejection { key })
        );
    }

    #[test]
    fn a_leader_whose_clock_is_ahead_does_not_make_a_later_rejection_an_earlier_one() {
        let result = judge_rejection(1500, 4000);
        assert!(
            matches!(result, Err(OutboxError::UnorderedRejection { .. })),
            "{result:?}"
        );
        assert_eq!(judge_rejection(6000, 4000), Ok(None));
    }

    #[test]
    fn a_batch_id_that_is_ahead_of_its_block_does_not_let_a_rejection_precede_the_call() {
        for (age_ms, lag_ms, is_earlier) in [
            (4000, 2000, false),
            (3_600_000, 4900, false),
            (60_000, 2000, true),
        ] {
            let result = judge_batch(age_ms, 0, |timestamp_ms| timestamp_ms + lag_ms);
            assert_eq!(result == Ok(None), is_earlier, "{age_ms}: {result:?}");
        }
    }

    /// The rejection was made 1 s ago, by a leader and a signer whose clocks were 4 s behind. A rejection
    /// of 5 s ago with right clocks has the same block and batch, and precedes the call.
    #[test]
    #[should_panic(expected = "a rejected payment is sent")]
    fn a_rejection_whose_leader_and_signer_were_both_behind_does_not_precede_the_call() {
        let result = judge_rejection(5000, 0);
        assert!(result != Ok(None), "a rejected payment is sent");
    }

    /// The rejection was made an hour ago, by a signer whose clock was 3 s ahead. A recent rejection of
    /// a clamped batch ID, whose leader was an hour behind, has the same block and batch.
    #[test]
    #[should_panic(expected = "a retry is not sent")]
    fn an_old_rejection_whose_signer_was_ahead_precedes_the_call() {
        let result = judge_batch(3_600_000, 0, |timestamp_ms| timestamp_ms + 3000);
        assert!(result == Ok(None), "a retry is not sent");
    }

    /// The rejection was made 60 s ago, while block time was 59 s ahead. A rejection of 1 s ago with
    /// right clocks has the same block.
    #[test]
    #[should_panic(expected = "an earlier rejection is the result")]
    fn a_rejection_from_a_time_when_block_time_was_ahead_is_not_the_result() {
        let result = judge_rejection(1000, 0);
        assert!(
            !matches!(result, Ok(Some(_))),
            "an earlier rejection is the result"
        );
    }
}
