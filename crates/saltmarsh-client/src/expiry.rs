//! Proves from the signer's feed that a batch has expired, so that one server suffices.
//!
//! Batches expire in large numbers, so they share ranges. A feed with many receipts is
//! downloaded only if no f + 1 validators can answer instead: batches expire during an overload too. See `journal/proven-statements.md`.

use std::ops::RangeInclusive;
use std::time::Duration;

use saltmarsh_types::{BatchKey, ProtocolVersion, RangeSubject, VerifiedRange};

use crate::ranges::{RangeEnd, RangeStart};
use crate::{Client, ClientError, Response};

/// About 1 MB.
const MAX_RECEIPT_COUNT: usize = 2000;
/// A range extends this far beyond its batch's validity, so that it covers other batches.
const MARGIN_MS: u64 = 10_000;
const MAX_RANGE_COUNT: usize = 8;
/// A server that withholds the proof delays the statements of f + 1 validators by this much. A client
/// with fewer endpoints depends on the proof, so only the submission's timeout applies.
const DOWNLOAD_TIMEOUT: Duration = Duration::from_secs(3);

impl Client {
    /// Returns whether the signer's feed proves what `response` states: that the batch with `key` has
    /// expired. It fails if that feed has the batch. A block after its validity must be known.
    pub(crate) async fn prove_expiry(
        &self,
        key: BatchKey,
        response: &Response,
    ) -> Result<bool, ClientError> {
        let parameters = self.genesis().parameters();
        let (first_ms, last_ms) = parameters.get_validity_range(&key.id).into_inner();
        // A range from a time starts after the last block with a lower timestamp.
        let min_start_ms = match self.shared.finality.find_upgrade(ProtocolVersion::V5) {
            Some((height, _)) if height.0 == 0 => 0,
            Some((_, upgrade_ms)) if upgrade_ms < first_ms => upgrade_ms + 1,
            _ => return Ok(false),
        };
        let judge_range = |range: &VerifiedRange| {
            let mut receipts = range.receipts().iter();
            if let Some(own) = receipts.find(|own| own.receipt.batch_key == key) {
                let reason = format!(
                    "the status is expired, but receipt {} is of the batch",
                    own.cursor
                );
                return Some(Err(response.build_error(reason)));
            }
            range.is_batch_expired(&key, parameters).then_some(Ok(true))
        };
        let is_required = self.list_confirming_validators().len() < self.get_confirmation_count();
        let (timeout, max_receipt_count) = match is_required {
            true => (Duration::MAX, usize::MAX),
            false => (DOWNLOAD_TIMEOUT, MAX_RECEIPT_COUNT),
        };
        // The submission repeats its attempt after this error.
        let should_retry =
            |error: &ClientError| is_required && matches!(error, ClientError::Timeout { .. });
        // A restart of the network can have reversed the server's blocks.
        match tokio::time::timeout(timeout, self.update_restart_history()).await {
            Ok(Ok(())) => {}
            Ok(Err(error)) if should_retry(&error) => return Err(error),
            _ => return Ok(false),
        }
        let mut cache = self.shared.expiry_ranges.lock().await;
        if let Some(result) = cache.ranges.iter().find_map(judge_range) {
            return result;
        }
        let overlaps =
            |other: &RangeInclusive<u64>| first_ms <= *other.end() && *other.start() <= last_ms;
        if !is_required && cache.unprovable_ms.as_ref().is_some_and(overlaps) {
            return Ok(false);
        }
        let (_, latest_ms) = self.shared.finality.get_latest_block();
        let download = self.find_range(
            RangeSubject::Feed(key.participant.get_feed()),
            RangeStart::TimeMs(first_ms.saturating_sub(MARGIN_MS).max(min_start_ms)),
            RangeEnd::TimeMs(last_ms.saturating_add(MARGIN_MS).min(latest_ms)),
            max_receipt_count,
        );
        // This also holds if statements end the submission during the download.
        let previous_ms = cache.unprovable_ms.replace(first_ms..=last_ms);
        let range = match tokio::time::timeout(timeout, download).await {
            Ok(Ok(Some(range))) => range,
            Ok(Err(error)) if should_retry(&error) => return Err(error),
            _ => return Ok(false),
        };
        cache.unprovable_ms = previous_ms;
        let result = judge_range(&range);
        // Only the latest range can be larger.
        (cache.ranges).retain(|range| range.receipts().len() <= MAX_RECEIPT_COUNT);
        cache.ranges.push_front(range);
        cache.ranges.truncate(MAX_RANGE_COUNT);
        result.unwrap_or(Ok(false))
    }
}
