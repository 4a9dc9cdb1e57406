//! Ties the history to the chain from which it was read.
//!
//! A restart with data loss, or the resolution of a fork, reverses final blocks. So the history
//! names anchors: blocks whose ancestors contain all that it knows. It answers only while the
//! validators prove that their chain has those blocks.

use std::collections::BTreeSet;
use std::time::Duration;

use saltmarsh_api::{ClaimRequest, ErrorCode, NetworkResponse, ReadQuery, paths};
use saltmarsh_types::{
    Digest, Header, Height, RestartRecord, VerifiedFinalization, impl_struct_codec,
};
use tokio::time::Instant;

use super::payment::PaymentReceipt;
use crate::confirmation::Confirmation;
use crate::hedge::ReadPolicy;
use crate::reads::ARCHIVE_WINDOW_BLOCKS;
use crate::{Client, ClientError, Request, Response};

pub(super) const MAX_ANCHORS_PER_PROOF: usize = 256;
const MAX_WINDOWS_PER_PROOF: usize = 8;
/// The pause before validators that are below an anchor are asked again.
const LAG_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// A final block, with which a cache can tell whether it is of the validators' current chain.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Anchor {
    pub height: Height,
    timestamp_ms: u64,
    /// `None` for a block that is known only from a receipt.
    digest: Option<Digest>,
}

impl_struct_codec!(Anchor {
    height,
    timestamp_ms,
    digest
});

impl From<&VerifiedFinalization> for Anchor {
    fn from(finalization: &VerifiedFinalization) -> Self {
        Self {
            height: finalization.header().height,
            timestamp_ms: finalization.header().timestamp_ms,
            digest: Some(finalization.digest()),
        }
    }
}

impl From<&PaymentReceipt> for Anchor {
    fn from(payment: &PaymentReceipt) -> Self {
        // A reversal can remove a hold's outcome and keep the hold.
        let (height, timestamp_ms) = match payment.hold_outcome {
            Some(outcome) => outcome.get_block(),
            None => (payment.height(), payment.timestamp_ms()),
        };
        Self {
            height,
            timestamp_ms,
            digest: None,
        }
    }
}

impl From<&Header> for Anchor {
    fn from(header: &Header) -> Self {
        Self {
            height: header.height,
            timestamp_ms: header.timestamp_ms,
            digest: Some(header.compute_digest()),
        }
    }
}

impl From<&RestartRecord> for Anchor {
    /// No block time shows that a chain below this block is a shorter one, so a comparison waits for it.
    fn from(record: &RestartRecord) -> Self {
        Self {
            height: record.height,
            timestamp_ms: u64::MAX,
            digest: Some(record.block_digest),
        }
    }
}

impl Anchor {
    pub fn has_digest(&self) -> bool {
        self.digest.is_some()
    }
}

/// What one process knows about anchors.
#[derive(Clone, Default)]
pub(super) struct KnownAnchors {
    /// Their ancestors contain every block that this process has read or proven.
    pub tips: BTreeSet<Anchor>,
    /// The ancestors of `tips` in the last proof.
    pub proven: BTreeSet<Anchor>,
    /// When that proof was requested.
    pub proven_at: Option<Instant>,
    /// The highest anchor that was accepted without its header. Blocks up to it may be reversed.
    pub unproven_height: Height,
    /// The height up to which a failed proof has shown accepted blocks to be lost, and the time of that failure.
    pub lost_blocks: Option<(Height, Instant)>,
}

impl KnownAnchors {
    pub fn contains_all(&self, anchors: &BTreeSet<Anchor>) -> bool {
        anchors
            .difference(&self.tips)
            .all(|anchor| self.proven.contains(anchor))
    }
}

/// The result of comparing anchors with the validators' chain.
#[derive(Default)]
pub(super) struct Comparison {
    /// The anchors that the chain lacks.
    pub reversed: BTreeSet<Anchor>,
    /// The certified blocks whose ancestors contain the other anchors.
    pub tips: BTreeSet<Anchor>,
    /// The anchors without a digest whose block on the chain has their time, but also that of its
    /// parent. While block time is constant, both chains have such a block.
    pub ambiguous: BTreeSet<Anchor>,
    /// The ambiguous anchors that no payment can decide, because their blocks are pruned or the record has none.
    pub undecided: BTreeSet<Anchor>,
    /// The height of the highest anchor whose digest the chain has.
    pub matched_height: Height,
    /// The height of the highest anchor whose lost header ended the comparison.
    pub lost_height: Height,
}

impl Comparison {
    /// Returns whether no anchor is `reversed` or `undecided`.
    pub fn is_proven(&self) -> bool {
        self.reversed.is_empty() && self.undecided.is_empty()
    }

    /// `anchors` are in ascending order.
    pub async fn add_anchors(
        &mut self,
        client: &Client,
        mut anchors: Vec<Anchor>,
    ) -> Result<(), ClientError> {
        let height = wait_for_anchors(client, &anchors).await?;
        client.raise_min_height(height);
        self.reversed
            .extend(anchors.extract_if(.., |anchor| anchor.height > height));
        let mut chunk_size = MAX_ANCHORS_PER_PROOF;
        while !anchors.is_empty() {
            let start_index = anchors.len() - count_chunk_anchors(&anchors).min(chunk_size);
            let chunk = &anchors[start_index..];
            match self.add_chunk(client, chunk).await {
                Ok(()) => anchors.truncate(start_index),
                Err(error) if error.code() != Some(ErrorCode::HistoryPruned) => return Err(error),
                // A lost header must not keep the higher anchors from being compared.
                Err(_) if chunk.len() > 1 => chunk_size = chunk.len() / 2,
                Err(error) => {
                    self.lost_height = self.lost_height.max(chunk[0].height);
                    return Err(error);
                }
            }
        }
        Ok(())
    }

    async fn add_chunk(&mut self, client: &Client, chunk: &[Anchor]) -> Result<(), ClientError> {
        let parents = chunk.iter().filter(|anchor| !anchor.has_digest());
        let parents = parents.map(|anchor| anchor.height.previous().max(Height(1)));
        let heights = BTreeSet::from_iter(parents.chain(chunk.iter().map(|anchor| anchor.height)));
        let claims = heights
            .into_iter()
            .map(|height| ClaimRequest::Block { height });
        let proof = client.get_proof(&Vec::from_iter(claims)).await?.contents;
        self.tips.insert(proof.finalization().into());
        for &anchor in chunk {
            let find_block = |height| proof.blocks().iter().find(|block| block.height() == height);
            let has_time = |height| {
                find_block(height).is_some_and(|block| block.timestamp_ms() == anchor.timestamp_ms)
            };
            match (find_block(anchor.height), anchor.digest) {
                (Some(block), Some(digest)) if digest == block.digest() => {
                    self.matched_height = self.matched_height.max(anchor.height);
                }
                (_, None) if has_time(anchor.height) => {
                    self.ambiguous
                        .extend(has_time(anchor.height.previous()).then_some(anchor));
                }
                _ => _ = self.reversed.insert(anchor),
            }
        }
        Ok(())
    }
}

/// Returns how many of the last of `anchors`, which are in ascending order, one proof can read from
/// an archive within its timeout.
fn count_chunk_anchors(anchors: &[Anchor]) -> usize {
    let get_window = |anchor: &Anchor| anchor.height.0 / ARCHIVE_WINDOW_BLOCKS;
    let windows = anchors.chunk_by(|left, right| get_window(left) == get_window(right));
    windows
        .rev()
        .take(MAX_WINDOWS_PER_PROOF)
        .map(<[_]>::len)
        .sum()
}

/// Returns a final height above which none of `anchors` can be on the chain. Block time never
/// decreases, which tells a shorter chain from validators that lag.
async fn wait_for_anchors(client: &Client, anchors: &[Anchor]) -> Result<Height, ClientError> {
    let (started_at, timeout) = (Instant::now(), client.shared.options.read_timeout);
    let mut delay = Duration::ZERO;
    client.get_certified_time_ms().await?;
    loop {
        let (height, timestamp_ms) = client.shared.finality.get_latest_block();
        let is_decided =
            |anchor: &Anchor| anchor.height <= height || anchor.timestamp_ms < timestamp_ms;
        if anchors.iter().all(is_decided) {
            return Ok(height);
        }
        if !delay.is_zero() && started_at.elapsed() > timeout {
            let pool = &client.shared.dispatch.pool;
            return Err(pool.build_timeout_error(timeout, None));
        }
        tokio::time::sleep(delay).await;
        // One validator usually suffices, but a faulty one could stay behind forever.
        read_latest_height(client, !delay.is_zero()).await?;
        delay = LAG_POLL_INTERVAL;
    }
}

/// With `should_confirm`, a read asks `confirmation_count` validators, or all if they are fewer.
pub(super) fn build_policy(should_confirm: bool) -> ReadPolicy {
    ReadPolicy::from(match should_confirm {
        true => Confirmation::Configured,
        false => Confirmation::None,
    })
}

/// Raises the client's `min_height` to the validators' finalized height, and returns it.
pub(super) async fn read_latest_height(
    client: &Client,
    should_confirm: bool,
) -> Result<Height, ClientError> {
    let request = Request::new(paths::NETWORK, &[], ReadQuery::default());
    let check_response = |response: Response| async move {
        let height = response.parse_json::<NetworkResponse>()?.finalized_height;
        if height > Height(0) {
            client.verify_height(height, &response).await?;
            client.raise_min_height(height);
        }
        Ok(())
    };
    client
        .collect_responses(&request, build_policy(should_confirm), check_response)
        .await?;
    Ok(client.min_height())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_chunk_spans_few_windows_of_the_archive() {
        for (block_distance, expected_count) in [(1, 256), (512, 16), (5000, 8)] {
            let anchors = Vec::from_iter((0..256).map(|index| Anchor {
                height: Height(index * block_distance),
                timestamp_ms: 0,
                digest: None,
            }));
            assert_eq!(count_chunk_anchors(&anchors), expected_count);
        }
    }
}
