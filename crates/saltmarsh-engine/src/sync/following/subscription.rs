//! A follower's subscription to the new blocks of one source at a time.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use saltmarsh_types::{Decode, ExecutedBlock, Finalization, Height, ValidatorId, ValidatorSet};

use super::message::count_window_bytes;
use super::{FollowerMessage, WINDOW_BYTES};
use crate::sync::import::ImportContent;
use crate::sync::message::MAX_ITEM_BYTES;
use crate::sync::verify::{Anchor, Verified, Violation, verify_response};
use crate::sync::{RangeRequest, Request, Response, Step};

/// Time between two checks of the source's progress, and between repetitions of `Subscribe`.
const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// The checks of a new source start this much later, because its rate starts low.
const RAMP_UP_DURATION: Duration = Duration::from_millis(1500);
/// A source that leaves the tip older than this must supply blocks faster than the chain makes them.
const MAX_TIP_AGE_MS: u64 = 2_000;
/// Blocks without their finalization are imported once they have this size.
const MAX_IMPORT_BYTES: usize = WINDOW_BYTES / 3;

struct Unverified {
    first_height: Height,
    finalization: Finalization,
    range: Response,
    size_bytes: usize,
}

/// Consecutive final blocks that end at or below `finalization`.
struct VerifiedRange {
    blocks: Vec<Arc<ExecutedBlock>>,
    finalization: Arc<Finalization>,
    size_bytes: usize,
}

impl Unverified {
    fn verify(self, validators: &ValidatorSet) -> Result<VerifiedRange, Violation> {
        let (first_height, anchor) = (self.first_height, &self.finalization.header);
        if first_height > anchor.height {
            return Err(Violation::UnauthenticatedBlock(first_height));
        }
        self.finalization.verify(validators)?;
        let request = Request::Range(RangeRequest {
            first_height,
            last_height: anchor.height,
            anchor_height: anchor.height,
            max_bytes: u32::MAX,
            has_payloads: true,
        });
        let header = Anchor::Header(Arc::new(anchor.clone()));
        match verify_response(request, &header, self.range)? {
            Verified::Blocks(blocks) if blocks[0].header.epoch == anchor.epoch => {
                Ok(VerifiedRange {
                    blocks,
                    finalization: Arc::new(self.finalization),
                    size_bytes: self.size_bytes,
                })
            }
            _ => Err(Violation::RequestMismatch(request)),
        }
    }
}

impl VerifiedRange {
    fn get_last_height(&self) -> Height {
        self.blocks[self.blocks.len() - 1].header.height
    }
}

/// The blocks of one import, and a finalization at or above the last one.
pub(in crate::sync) struct ReceivedBlocks {
    pub blocks: Vec<Arc<ExecutedBlock>>,
    pub finalization: Arc<Finalization>,
}

impl ReceivedBlocks {
    pub fn into_import(self) -> ImportContent {
        let last_height = self.blocks.last().map(|block| block.header.height);
        let is_certified = last_height == Some(self.finalization.header.height);
        ImportContent::Blocks(self.blocks, is_certified.then_some(self.finalization))
    }
}

/// The state of one `Subscribe` ID.
struct Stream {
    source: ValidatorId,
    id: u64,
    opened_at: Duration,
    /// The height at which the next message must start, at the latest.
    next_height: Height,
    /// The `next_height` and the time of the latest `Subscribe`.
    acknowledgement: Option<(Height, Duration)>,
    /// The time and the tip's timestamp at the latest check of the progress.
    checked_at: Duration,
    checked_timestamp_ms: u64,
    unverified: VecDeque<Unverified>,
    verified: VecDeque<VerifiedRange>,
    queued_bytes: usize,
}

impl Stream {
    /// Whether the tip has stalled or is falling behind. Claims do not enter, so no other source can
    /// displace one that keeps up.
    fn is_late(&mut self, step: &Step) -> bool {
        if step.now < self.checked_at {
            self.checked_timestamp_ms = step.tip.timestamp_ms;
        }
        let elapsed = step.now.saturating_sub(self.checked_at);
        if elapsed < CHECK_INTERVAL {
            return false;
        }
        let timestamp_ms = step.tip.timestamp_ms;
        let progress_ms = timestamp_ms.saturating_sub(self.checked_timestamp_ms);
        let is_stalled = step.tip_changed_at <= self.checked_at && step.pending_import_count == 0;
        (self.checked_at, self.checked_timestamp_ms) = (step.now, timestamp_ms);
        is_stalled
            || (step.unix_ms.saturating_sub(timestamp_ms) > MAX_TIP_AGE_MS
                && self.queued_bytes == 0
                && u128::from(progress_ms) < elapsed.as_millis())
    }
}

#[derive(Default)]
pub(in crate::sync) struct Subscription {
    stream: Option<Stream>,
    /// The streams of each source that have ended. The configuration bounds the sources.
    failure_counts: BTreeMap<ValidatorId, u64>,
    latest_id: u64,
}

impl Subscription {
    pub fn source(&self) -> Option<ValidatorId> {
        self.stream.as_ref().map(|stream| stream.source)
    }

    pub fn handle_disconnected(&mut self, peer: ValidatorId) {
        if self
            .stream
            .take_if(|stream| stream.source == peer)
            .is_some()
        {
            *self.failure_counts.entry(peer).or_default() += 1;
        }
    }

    /// Queues the blocks of the current stream, and drops those of earlier ones.
    pub fn handle_message(&mut self, peer: ValidatorId, bytes: Bytes) -> Result<(), Violation> {
        let FollowerMessage::Blocks {
            id,
            first_height,
            finalization,
            range,
        } = FollowerMessage::from_bytes(bytes)?
        else {
            return Err(Violation::UnexpectedMessage);
        };
        let is_current = |stream: &&mut Stream| (stream.source, stream.id) == (peer, id);
        let Some(stream) = self.stream.as_mut().filter(is_current) else {
            return Ok(());
        };
        let size_bytes = count_window_bytes(&finalization, &range);
        stream.queued_bytes += size_bytes;
        if stream.queued_bytes > WINDOW_BYTES + MAX_ITEM_BYTES {
            return Err(Violation::UnexpectedMessage);
        }
        stream.unverified.push_back(Unverified {
            first_height,
            finalization: Finalization::from_bytes(finalization)?,
            range,
            size_bytes,
        });
        Ok(())
    }

    /// Selects the source and acknowledges the tip. There is no stream while `is_catching_up`.
    pub fn update_stream(&mut self, step: &mut Step, is_catching_up: bool) {
        let has_other_candidate = |source, step: &Step| {
            let mut claims = step.claims.iter();
            claims.any(|(&peer, &height)| peer != source && height > step.tip.height)
        };
        if let Some(stream) = self.stream.take_if(|stream| {
            is_catching_up
                || !step.claims.contains_key(&stream.source)
                || (stream.is_late(step) && has_other_candidate(stream.source, step))
        }) {
            // Catch-up also ends a new stream, for a lag that its source has not caused.
            if step.now >= stream.opened_at + CHECK_INTERVAL {
                *self.failure_counts.entry(stream.source).or_default() += 1;
            }
            let message = FollowerMessage::Unsubscribe;
            step.output.follower_messages.push((stream.source, message));
        }
        if self.stream.is_none() && !is_catching_up {
            self.stream = self.open_stream(step);
        }
        let Some(stream) = &mut self.stream else {
            return;
        };
        let (id, next_height) = (stream.id, step.tip.height.next());
        stream.next_height = stream.next_height.max(next_height);
        let is_due = stream.acknowledgement.is_none_or(|(height, sent_at)| {
            height != next_height || step.now >= sent_at + CHECK_INTERVAL
        });
        if is_due {
            stream.acknowledgement = Some((next_height, step.now));
            let message = FollowerMessage::Subscribe { id, next_height };
            step.output.follower_messages.push((stream.source, message));
        }
    }

    /// Prefers a source that claims the next block, then one that has failed least, then the nearest.
    /// The kernel's buffers limit a distant source to about 3 MB per round trip.
    fn open_stream(&mut self, step: &Step) -> Option<Stream> {
        let round_trips = step.services.relay_channel.lock().round_trips.clone();
        let (&source, _) = step.claims.iter().min_by_key(|&(peer, &height)| {
            (
                height <= step.tip.height,
                self.failure_counts.get(peer).copied().unwrap_or(0),
                round_trips.get(peer).copied().unwrap_or(Duration::MAX),
            )
        })?;
        tracing::debug!(source = source.0, "subscribing to a source");
        self.latest_id += 1;
        Some(Stream {
            source,
            id: self.latest_id,
            opened_at: step.now,
            next_height: step.tip.height.next(),
            acknowledgement: None,
            checked_at: step.now + RAMP_UP_DURATION,
            checked_timestamp_ms: step.tip.timestamp_ms,
            unverified: VecDeque::new(),
            verified: VecDeque::new(),
            queued_bytes: 0,
        })
    }

    /// Verifies the queued messages of the ledger's epoch, also while an import runs. Once none runs,
    /// it returns the next one, which the caller can thus compare with the stored tip.
    pub fn take_blocks(&mut self, step: &Step) -> Result<Option<ReceivedBlocks>, Violation> {
        let Some(stream) = &mut self.stream else {
            return Ok(None);
        };
        let epoch = step.validators.epoch();
        while let Some(message) =
            (stream.unverified).pop_front_if(|message| message.finalization.header.epoch <= epoch)
        {
            if message.finalization.header.epoch < epoch {
                stream.queued_bytes -= message.size_bytes;
                continue;
            }
            if message.first_height > stream.next_height {
                return Err(Violation::UnauthenticatedBlock(stream.next_height));
            }
            let range = message.verify(&step.validators)?;
            stream.next_height = stream.next_height.max(range.get_last_height().next());
            stream.verified.push_back(range);
        }
        if step.pending_import_count > 0 {
            return Ok(None);
        }
        // Clients are served only at a certified height, so an import ends at one if it can.
        let (mut size_bytes, mut range_count) = (0, 0);
        for (index, range) in stream.verified.iter().enumerate() {
            size_bytes += range.size_bytes;
            let is_full = size_bytes >= MAX_IMPORT_BYTES;
            if range.get_last_height() == range.finalization.header.height
                || (is_full && range_count == 0)
            {
                range_count = index + 1;
            }
            if is_full {
                break;
            }
        }
        let mut received: Option<ReceivedBlocks> = None;
        for range in stream.verified.drain(..range_count) {
            stream.queued_bytes -= range.size_bytes;
            let mut blocks = received.map_or_else(Vec::new, |received| received.blocks);
            // The source skips the blocks that an earlier stream has supplied in the meantime.
            if blocks
                .last()
                .is_some_and(|last| last.header.height <= step.tip.height)
            {
                blocks.clear();
            }
            if let Some(last) = blocks.last()
                && range.blocks[0].header.parent != last.digest
            {
                return Err(Violation::UnauthenticatedBlock(last.header.height.next()));
            }
            blocks.extend(range.blocks);
            let finalization = range.finalization;
            received = Some(ReceivedBlocks {
                blocks,
                finalization,
            });
        }
        Ok(received)
    }
}
