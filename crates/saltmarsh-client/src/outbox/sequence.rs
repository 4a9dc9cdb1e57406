//! Pays a reference once in protocol versions 1 and 2, which have no guards.
//!
//! The ledger executes a batch ID at most once, so an ID that every host derives in the same way is
//! a compare-and-swap. Block time is divided into periods, each as long as an ID is valid, and the
//! ID of a signer's batch is its period and its index in that period. A host sends an index only
//! after it has read the feed into the period, and past the batch with the previous index.

use saltmarsh_api::{BatchQuery, BatchStatus};
use saltmarsh_crypto::hash_parts;
use saltmarsh_types::{BatchId, BatchKey, Height, Parameters, ParticipantId, ProtocolVersion};

use super::OutboxError;
use crate::{Client, ClientError, SubmitError};

const SEQUENCE_TAG: &[u8; 8] = b"SM3:SEQN";

fn get_period_ms(parameters: &Parameters) -> u64 {
    parameters.max_clock_skew_ms + parameters.batch_ttl_ms + 1
}

/// Whether `id` has the time of a period's IDs, which is not that of its signer's clock.
pub(super) fn is_sequence_id(parameters: &Parameters, id: BatchId) -> bool {
    id.timestamp_ms() % get_period_ms(parameters) == parameters.max_clock_skew_ms
}

/// Returns the last height without guards, if the outbox uses guards after the latest verified block.
///
/// In the period of the upgrade, another host's unguarded batch can still execute.
pub(super) fn find_guard_start(client: &Client) -> Option<Height> {
    let (finality, period_ms) = (
        &client.shared.finality,
        get_period_ms(client.genesis().parameters()),
    );
    let (height, upgraded_at_ms) = finality.find_upgrade(ProtocolVersion::V3)?;
    let (_, timestamp_ms) = finality.get_latest_block();
    (height == Height(0) || timestamp_ms / period_ms > upgraded_at_ms / period_ms).then_some(height)
}

/// The next batch of a signer.
#[derive(Clone, Copy, Default)]
pub(super) struct Sequence {
    period: u64,
    index: u64,
    /// The history must reach this height before the batch is sent.
    pub min_height: Height,
    /// Whether this host has used the previous index, so that `index` is probably unused.
    is_current: bool,
}

impl Sequence {
    /// Moves to the first unused index of the current period, and returns its ID. Returns `None`
    /// if that period has guards.
    pub async fn select_id(
        &mut self,
        client: &Client,
        signer: ParticipantId,
    ) -> Result<Option<BatchId>, OutboxError> {
        let (height, timestamp_ms) = client.shared.finality.get_latest_block();
        if find_guard_start(client).is_some() {
            return Ok(None);
        }
        let period = timestamp_ms / get_period_ms(client.genesis().parameters());
        if period != self.period {
            *self = Self {
                period,
                index: 0,
                min_height: height,
                is_current: false,
            };
        }
        if !self.is_current {
            let index = self.find_unused_index(client, signer).await?;
            if index > self.index {
                match client
                    .wait_for_batch(self.build_key(client, signer, index - 1))
                    .await
                {
                    Ok(execution) => {
                        (self.index, self.min_height) =
                            (index, self.min_height.max(execution.height))
                    }
                    Err(SubmitError::Unresolved {
                        cause: cause @ ClientError::Timeout { .. },
                        ..
                    }) => return Err(cause.into()),
                    // The period has ended. Sending `self.index` is safe, and expires too.
                    Err(_) => {}
                }
            }
            self.is_current = true;
        }
        Ok(Some(self.build_key(client, signer, self.index).id))
    }

    /// Notes that the selected ID executed at `height`, in this host's batch if `is_own`.
    pub fn record_execution(&mut self, height: Height, is_own: bool) {
        self.index += 1;
        self.min_height = self.min_height.max(height);
        self.is_current = is_own;
    }

    fn build_key(&self, client: &Client, participant: ParticipantId, index: u64) -> BatchKey {
        let parameters = client.genesis().parameters();
        let fields = [participant.0.into(), self.period, index].map(u64::to_be_bytes);
        let digest = hash_parts(&[SEQUENCE_TAG, fields.as_flattened()]);
        let timestamp_ms = self.period * get_period_ms(parameters) + parameters.max_clock_skew_ms;
        let id = BatchId::new(timestamp_ms, std::array::from_fn(|index| digest.0[index]));
        BatchKey { id, participant }
    }

    /// Searches with unverified statuses, in steps that double after a hit and halve after a miss.
    async fn find_unused_index(
        &self,
        client: &Client,
        signer: ParticipantId,
    ) -> Result<u64, ClientError> {
        let (mut index, mut step) = (self.index, 1_u64);
        for _ in 0..u32::BITS {
            let key = self.build_key(client, signer, index + step - 1);
            match client
                .get_batch_status(key, BatchQuery::default())
                .await?
                .status
            {
                BatchStatus::Final(_) => (index, step) = (index + step, step * 2),
                _ if step == 1 => break,
                _ => step /= 2,
            }
        }
        Ok(index)
    }
}
