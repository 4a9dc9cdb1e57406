//! Fills the gaps below the tip that a snapshot or damage left, oldest first.
//!
//! Payloads are recorded as pruned only below the oldest local snapshot, so a restart never needs
//! them.

mod pruned;
mod window;

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use saltmarsh_storage::{BlockStore, Lookup, Result};
use saltmarsh_types::{Decode, Header, Height, TokenBucket};

use self::pruned::PrunedRetry;
use self::window::GapWindow;
use super::block_window::build_range_task;
use super::message::Request;
use super::requester::{PeerRecord, Purpose, Requester, Task};
use super::verify::{Anchor, Verified};
use super::{Step, SyncConfig, estimate_payload_bytes, find_credible_claim, store_finalization};
use crate::{ArchiverConfig, Now, Services};

/// A peer that fails this many consecutive requests is assumed not to hold the payloads.
const MAX_PAYLOAD_FAILURES: u32 = 2;
/// A checkpoint finalization is optional, and may exist nowhere. It is requested this many times.
const MAX_CHECKPOINT_REQUESTS: usize = 8;
/// Largest number of blocks after a repaired one that are checked for damage at once.
const MAX_PROBED_BLOCKS: usize = 256;
/// Minimum time between two warnings about a block that no peer supplies.
const WARNING_INTERVAL: Duration = Duration::from_secs(60);

pub(super) struct Backfill {
    config: SyncConfig,
    /// Supplies the local prune policy.
    archiver: ArchiverConfig,
    /// The heights whose payloads no peer retains, according to the latest plan.
    unobtainable_heights: Option<RangeInclusive<Height>>,
    /// A height whose payload the local prune policy was found to retain.
    retained_height: Option<Height>,
    /// The oldest missing height, if peers have refused it. Backfill then continues after it.
    refused_height: Option<Height>,
    next_warning_at: Duration,
    pruned_retry: PrunedRetry,
    pub is_disk_space_low: bool,
    /// The checkpoint intervals with an index in `1..interval_end` are yet to be checked for a
    /// permanent finalization.
    interval_end: u64,
    checkpoint_request_count: usize,
    checkpoint_check_at: Duration,
    window: Option<GapWindow>,
    /// The window's ranges are charged when they are requested, and other responses on arrival.
    received_bytes: TokenBucket,
}

impl Backfill {
    pub fn new(config: SyncConfig, archiver: ArchiverConfig) -> Self {
        Self {
            config,
            archiver,
            unobtainable_heights: None,
            retained_height: None,
            refused_height: None,
            next_warning_at: Duration::ZERO,
            pruned_retry: PrunedRetry::default(),
            is_disk_space_low: false,
            interval_end: 0,
            checkpoint_request_count: 0,
            checkpoint_check_at: Duration::ZERO,
            window: None,
            received_bytes: TokenBucket::default(),
        }
    }

    /// Restarts the search for missing checkpoint finalizations at `tip_height`.
    pub fn rescan_checkpoints(&mut self, services: &Services, tip_height: Height) {
        self.interval_end = tip_height.0 / services.genesis.parameters().checkpoint_interval_blocks;
        self.checkpoint_request_count = 0;
    }

    pub fn handle_verified(
        &mut self,
        now: Now,
        services: &Services,
        purpose: Purpose,
        verified: Verified,
        size_bytes: usize,
    ) -> Result<()> {
        let block_store = &services.block_store;
        let verified = match verified {
            Verified::Blocks(blocks) => match self.store_window_blocks(block_store, blocks)? {
                Some(blocks) => Verified::Blocks(blocks),
                None => return Ok(()),
            },
            verified => verified,
        };
        self.received_bytes
            .consume_tokens(size_bytes, now.monotonic);
        match verified {
            Verified::Finalization(finalization, next_validators) => {
                store_finalization(services, finalization, next_validators)
            }
            Verified::Blocks(blocks) => {
                if purpose == Purpose::BackfillPrunedBlocks {
                    self.record_regained_blocks(now.monotonic, &blocks);
                }
                block_store.backfill_blocks(&blocks)?;
                if purpose == Purpose::BackfillBlocks {
                    self.open_window(&blocks);
                }
                probe_following_blocks(block_store, blocks[blocks.len() - 1].header.height)
            }
            Verified::Headers(headers) => {
                let is_excluded = self.build_prune_filter(now.unix_ms, services);
                let is_pruned = |header: &&Header| {
                    is_excluded(header)
                        || self
                            .unobtainable_heights
                            .as_ref()
                            .is_some_and(|heights| heights.contains(&header.height))
                };
                let pruned_count = headers.iter().take_while(is_pruned).count();
                self.retained_height = headers.get(pruned_count).map(|header| header.height);
                let (pruned, retained) = headers.split_at(pruned_count);
                block_store.backfill_headers(pruned)?;
                if self.refused_height.is_some() || block_store.has_archive() {
                    block_store.backfill_headers_of_missing_payloads(retained)?;
                }
                Ok(())
            }
            Verified::Manifest(_) | Verified::Chunk { .. } => Ok(()),
        }
    }

    /// Returns a predicate for the blocks whose payloads the local prune policy excludes. With an
    /// archive, only a verified copy there ends the need for a payload.
    fn build_prune_filter(
        &self,
        unix_ms: u64,
        services: &Services,
    ) -> impl Fn(&Header) -> bool + use<> {
        let max_payload_bytes = self.archiver.max_payload_bytes;
        let tip = services.block_store.get_tip();
        let min_timestamp_ms = self.get_min_timestamp_ms(unix_ms, &tip);
        let max_prunable_height = match services.block_store.has_archive() {
            true => None,
            false => Some(get_max_prunable_height(services)),
        };
        move |header| {
            let is_selected = header.timestamp_ms < min_timestamp_ms
                || max_payload_bytes
                    .is_some_and(|max_bytes| estimate_payload_bytes(header, &tip) > max_bytes);
            is_selected && Some(header.height) <= max_prunable_height
        }
    }

    /// Returns the timestamp below which the prune policy excludes payloads. The chain's time
    /// bounds it, because the local clock may be ahead.
    fn get_min_timestamp_ms(&self, unix_ms: u64, tip: &Header) -> u64 {
        self.archiver
            .get_prune_policy(unix_ms, tip)
            .min_timestamp_ms
            .unwrap_or(0)
    }

    /// Includes the pruned blocks while peers supply some.
    pub fn count_missing_blocks(&self, step: &Step) -> u64 {
        count_blocks(&step.missing.heights).max(self.pruned_retry.count_expected_blocks(step.now))
    }

    pub fn step(
        &mut self,
        step: &mut Step,
        requester: &mut Requester,
        is_catching_up: bool,
    ) -> Result<()> {
        self.publish_pruned_state(step, requester)?;
        // The validator cannot vote without these blocks, so no rate limit applies.
        let pruned_heights =
            (step.is_replay_pruned()?).then(|| step.ledger_height.next()..=step.tip.height);
        if let Some(heights) = pruned_heights.or_else(|| step.find_replay_gap()) {
            (self.received_bytes, self.window) = (TokenBucket::default(), None);
            return self.request_range(step, requester, Purpose::BackfillBlocks, heights);
        }
        self.update_rate(step.now, requester);
        if is_catching_up || self.is_disk_space_low || step.missing.heights.is_empty() {
            self.window = None;
        }
        if is_catching_up {
            return Ok(());
        }
        if let Some(resume_at) = self.received_bytes.get_refill_time(1, step.now) {
            step.schedule_step(resume_at);
            return Ok(());
        }
        request_transition(step, requester)?;
        // Headers let the validator authenticate the blocks that its archive already has.
        if step.services.block_store.has_archive()
            && let Some(gap) = step.missing.headers.first().cloned()
        {
            self.request_range(step, requester, Purpose::BackfillHeaders, gap)?;
        }
        if self.is_disk_space_low {
            return Ok(());
        }
        // The newest gap has its own request, so that an unobtainable gap cannot block a repair.
        if let [_, .., newest] = &step.missing.heights[..]
            && self.refused_height.is_none()
        {
            self.request_range(step, requester, Purpose::BackfillBlocks, newest.clone())?;
        }
        if let Some(heights) = step.missing.heights.first().cloned() {
            let purpose = self.select_purpose(step, requester, &heights)?;
            if purpose != Purpose::BackfillBlocks || self.refused_height.is_some() {
                self.window = None;
            }
            if !self.request_window(step, requester, &heights)? {
                self.request_range(step, requester, purpose, heights.clone())?;
            }
            self.update_refused_height(step, requester, purpose, &heights);
            let Some(refused_height) = self.refused_height else {
                return Ok(());
            };
            self.skip_refused_blocks(step, requester, refused_height)?;
        } else {
            self.refused_height = None;
        }
        self.retry_pruned_payloads(step, requester)?;
        if step.missing.is_empty() {
            self.request_checkpoint_finalization(step, requester)?;
        }
        Ok(())
    }

    /// Decides whether the gap at `heights` is filled with blocks or with headers.
    fn select_purpose(
        &mut self,
        step: &Step,
        requester: &Requester,
        heights: &RangeInclusive<Height>,
    ) -> Result<Purpose> {
        let height = *heights.start();
        self.unobtainable_heights = find_pruned_heights(step, requester, heights);
        let parent = step
            .services
            .block_store
            .get_header(height.previous())?
            .into_option();
        let is_excluded = self.build_prune_filter(step.unix_ms, step.services);
        let may_be_excluded =
            self.retained_height != Some(height) && parent.as_ref().is_some_and(is_excluded);
        Ok(if may_be_excluded || self.unobtainable_heights.is_some() {
            Purpose::BackfillHeaders
        } else {
            Purpose::BackfillBlocks
        })
    }

    /// Regards the start of the oldest `gap` as refused once more than f peers, or all that can be
    /// asked, have failed to supply it. It is still requested.
    fn update_refused_height(
        &mut self,
        step: &Step,
        requester: &Requester,
        purpose: Purpose,
        gap: &RangeInclusive<Height>,
    ) {
        let height = *gap.start();
        let (mut eligible_count, mut failed_count) = (0, 0);
        for record in list_eligible_records(step, requester, purpose, gap) {
            eligible_count += 1;
            failed_count += usize::from(record.is_some_and(|record| {
                record.absent_heights.contains(&height)
                    || record.failure_count >= MAX_PAYLOAD_FAILURES
            }));
        }
        let is_refused = failed_count >= eligible_count.clamp(1, step.validators.max_faulty() + 1);
        self.refused_height = is_refused.then_some(height);
        if is_refused && failed_count == eligible_count && step.now >= self.next_warning_at {
            self.next_warning_at = step.now + WARNING_INTERVAL;
            tracing::warn!(
                height = height.0,
                "no connected peer supplies a missing block; backfill continues after it and will request it again"
            );
        }
    }

    /// Requests the missing headers, and the blocks after `refused_height`, so that data that exists
    /// nowhere does not block the rest of the history. That data stays missing.
    fn skip_refused_blocks(
        &self,
        step: &mut Step,
        requester: &mut Requester,
        refused_height: Height,
    ) -> Result<()> {
        let (headers, mut blocks) = (step.missing.headers.clone(), step.missing.heights.clone());
        blocks[0] = refused_height.next()..=*blocks[0].end();
        for (purpose, gaps) in [
            (Purpose::BackfillLaterHeaders, headers),
            (Purpose::BackfillLaterBlocks, blocks),
        ] {
            let interval = self.config.pruned_retry_interval;
            self.request_from_any_holder(step, requester, purpose, &gaps, interval)?;
        }
        Ok(())
    }

    /// Asks one peer for the first part of `gaps` that it has not answered. A peer's claim to lack
    /// blocks thus decides only what that peer is asked for next.
    ///
    /// A peer may obtain blocks later, so it starts over after a disconnection, and `retry_interval`
    /// after its answer for the last gap.
    fn request_from_any_holder(
        &self,
        step: &mut Step,
        requester: &mut Requester,
        purpose: Purpose,
        gaps: &[RangeInclusive<Height>],
        retry_interval: Duration,
    ) -> Result<()> {
        requester.forget_claims(purpose, |peer, record| {
            !step.claims.contains_key(&peer)
                || (step.now >= record.answered_at + retry_interval
                    && find_gap_from(gaps, record.resume_height).is_none())
        });
        let mut tasks_by_height = BTreeMap::new();
        let mut tasks = BTreeMap::new();
        for &peer in step.claims.keys() {
            let record = requester.get_record(peer, purpose);
            let min_height = record.map_or(Height(0), |record| record.resume_height);
            let Some(gap) = find_gap_from(gaps, min_height) else {
                continue;
            };
            let task = match tasks_by_height.entry(*gap.start()) {
                Entry::Occupied(entry) => entry.into_mut(),
                Entry::Vacant(entry) => entry.insert(self.build_gap_task(step, purpose, gap)?),
            };
            tasks.extend(task.clone().map(|task| (peer, task)));
        }
        requester.request_any_task(step, &tasks);
        Ok(())
    }

    fn request_range(
        &self,
        step: &mut Step,
        requester: &mut Requester,
        purpose: Purpose,
        heights: RangeInclusive<Height>,
    ) -> Result<()> {
        if let Some(task) = self.build_gap_task(step, purpose, heights)? {
            requester.request_task(step, &task);
        }
        Ok(())
    }

    /// Returns the task for the start of the gap at `heights`, which the stored header above it
    /// authenticates.
    fn build_gap_task(
        &self,
        step: &Step,
        purpose: Purpose,
        heights: RangeInclusive<Height>,
    ) -> Result<Option<Task>> {
        let (first_height, last_height) = heights.into_inner();
        let anchor_height = get_anchor_height(step, last_height);
        let anchor = step
            .services
            .block_store
            .get_header(anchor_height)?
            .into_option();
        Ok(anchor.map(|anchor| {
            build_range_task(
                &self.config,
                purpose,
                first_height,
                last_height,
                Arc::new(anchor),
            )
        }))
    }

    /// Checks one checkpoint interval per `poll_interval`, newest first.
    fn request_checkpoint_finalization(
        &mut self,
        step: &mut Step,
        requester: &mut Requester,
    ) -> Result<()> {
        if self.interval_end <= 1 || step.now < self.checkpoint_check_at {
            return Ok(());
        }
        self.checkpoint_check_at = step.now + self.config.poll_interval;
        let block_store = &step.services.block_store;
        let interval_blocks = step
            .services
            .genesis
            .parameters()
            .checkpoint_interval_blocks;
        let end_height = Height(self.interval_end * interval_blocks);
        let height = Height(end_height.0 - interval_blocks);
        let stored = block_store
            .find_permanent_finalization(height)?
            .into_option();
        if stored.is_none_or(|finalization| finalization.header.height >= end_height)
            && self.checkpoint_request_count < MAX_CHECKPOINT_REQUESTS
            && block_store.expects_checkpoint_finalization(height)?
            && let Lookup::Available(header) = block_store.get_header(height)?
            && let Lookup::Available(validators) = block_store.get_validator_set(header.epoch)?
        {
            let task = Task {
                purpose: Purpose::BackfillFinalization,
                request: Request::CheckpointFinalization(height),
                anchor: Anchor::Validators(validators),
                min_peer_height: height,
            };
            self.checkpoint_request_count += usize::from(requester.request_task(step, &task));
        } else {
            self.interval_end -= 1;
            self.checkpoint_request_count = 0;
        }
        Ok(())
    }
}

/// Requests the first transition whose finalization or validator set is missing.
fn request_transition(step: &mut Step, requester: &mut Requester) -> Result<()> {
    let epochs = [
        step.missing
            .epoch_finalizations
            .first()
            .map(|epochs| *epochs.start()),
        step.missing
            .validator_sets
            .first()
            .map(|epochs| epochs.start().previous()),
    ];
    if let Some(epoch) = epochs.into_iter().flatten().min()
        && let Lookup::Available(validators) = step.services.block_store.get_validator_set(epoch)?
    {
        let task = Task {
            purpose: Purpose::BackfillFinalization,
            request: Request::Finalization {
                epoch,
                min_height: Height(u64::MAX),
            },
            anchor: Anchor::Validators(validators),
            min_peer_height: Height(1),
        };
        requester.request_task(step, &task);
    }
    Ok(())
}

fn get_max_prunable_height(services: &Services) -> Height {
    services
        .snapshots
        .get_oldest_retained_height()
        .unwrap_or_default()
}

/// Returns the height of the local header that authenticates the blocks up to `last_height`.
fn get_anchor_height(step: &Step, last_height: Height) -> Height {
    let mut height = last_height.next();
    loop {
        height = step.services.block_store.skip_pruned_headers(height);
        match step
            .missing
            .headers
            .iter()
            .find(|gap| gap.contains(&height))
        {
            Some(gap) => height = gap.end().next(),
            None => return height.min(step.services.block_store.get_tip().height),
        }
    }
}

fn count_blocks(gaps: &[RangeInclusive<Height>]) -> u64 {
    gaps.iter().map(|gap| gap.end().0 - gap.start().0 + 1).sum()
}

/// Returns the first consecutive heights of `gaps` from `min_height` on.
fn find_gap_from(
    gaps: &[RangeInclusive<Height>],
    min_height: Height,
) -> Option<RangeInclusive<Height>> {
    let mut parts = gaps
        .iter()
        .map(|gap| min_height.max(*gap.start())..=*gap.end());
    parts.find(|part| !part.is_empty())
}

/// Returns the height that a peer must have claimed to be asked for `gap`.
fn get_min_peer_height(step: &Step, gap: &RangeInclusive<Height>) -> Height {
    get_anchor_height(step, *gap.end())
        .previous()
        .max(*gap.end())
}

/// Returns the record of each connected peer that is far enough ahead to be asked for `gap`.
fn list_eligible_records<'a>(
    step: &'a Step,
    requester: &'a Requester,
    purpose: Purpose,
    gap: &RangeInclusive<Height>,
) -> impl Iterator<Item = Option<&'a PeerRecord>> {
    let min_height = get_min_peer_height(step, gap);
    let eligible_peers = step
        .claims
        .iter()
        .filter(move |claim| *claim.1 >= min_height);
    eligible_peers.map(move |(&peer, _)| requester.get_record(peer, purpose))
}

/// Returns the first heights of `gap` that more than f peers claim to have pruned, if every other
/// connected peer has failed to supply them or is too far behind to be asked.
fn find_pruned_heights(
    step: &Step,
    requester: &Requester,
    gap: &RangeInclusive<Height>,
) -> Option<RangeInclusive<Height>> {
    let height = *gap.start();
    let pruned_claims = requester.list_pruned_claims(Purpose::BackfillBlocks, height);
    let have_all_failed =
        list_eligible_records(step, requester, Purpose::BackfillBlocks, gap).all(|record| {
            record.is_some_and(|record| {
                record.pruned_heights.contains(&height)
                    || record.failure_count >= MAX_PAYLOAD_FAILURES
            })
        });
    // A peer that keeps extending its claim by a few blocks must not determine the pace.
    let shortest_claim = pruned_claims.iter().min_by_key(|record| {
        (
            record.failure_count > MAX_PAYLOAD_FAILURES,
            record.pruned_heights.end,
        )
    })?;
    let ends = pruned_claims.iter().map(|record| record.pruned_heights.end);
    let end_height =
        find_credible_claim(ends, step.max_faulty).min(shortest_claim.pruned_heights.end);
    let last_height = end_height
        .previous()
        .min(get_max_prunable_height(step.services));
    (have_all_failed && height < end_height && height <= last_height)
        .then_some(height..=last_height)
}

/// Reads on from `last_height` to the first undamaged payload, which makes the store list the rest
/// of a damaged segment as missing.
pub(super) fn probe_following_blocks(block_store: &BlockStore, last_height: Height) -> Result<()> {
    for height in (last_height.next().0..).take(MAX_PROBED_BLOCKS) {
        match block_store.get_encoded_block(Height(height))? {
            Lookup::Corrupt => {}
            Lookup::Available(block) if Header::from_bytes(block.clone()).is_ok() => {}
            _ => break,
        }
    }
    Ok(())
}
