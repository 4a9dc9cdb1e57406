//! Requests history that most peers lack from whichever peer holds a part of it.
//!
//! A holder that lacks the headers between its blocks and the next stored header cannot build a
//! history path. One of its finalizations then authenticates those blocks.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use saltmarsh_storage::Result;
use saltmarsh_types::{Epoch, Header, Height};

use super::super::Step;
use super::super::block_window::build_range_task;
use super::super::message::Request;
use super::super::requester::{Purpose, Requester, Task};
use super::super::verify::Anchor;
use super::Backfill;

impl Backfill {
    /// Asks one peer for the first part of `gaps` that it has not answered. A peer's claim to lack
    /// blocks thus decides only what that peer is asked for next.
    ///
    /// A peer may obtain blocks later, so it starts over after a disconnection, and `retry_interval`
    /// after its answer for the last gap.
    pub(super) fn request_from_any_holder(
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
        let [mut anchor_tasks, mut range_tasks] = [(); 2].map(|()| BTreeMap::new());
        let mut tasks = BTreeMap::new();
        for &peer in step.claims.keys() {
            let record = requester.get_record(peer, purpose);
            if let Some(height) = record.and_then(|record| record.unproven_height)
                && gaps.iter().any(|gap| gap.contains(&height))
                && let Some(task) = get_or_build_task(&mut anchor_tasks, height, || {
                    build_anchor_task(step, purpose, height)
                })?
            {
                tasks.insert(peer, task);
                continue;
            }
            let min_height = record.map_or(Height(0), |record| record.resume_height);
            if let Some(gap) = find_gap_from(gaps, min_height)
                && let Some(task) = get_or_build_task(&mut range_tasks, *gap.start(), || {
                    self.build_gap_task(step, purpose, gap.clone())
                })?
            {
                let anchor = record.and_then(|record| record.anchor.as_ref());
                let own_task =
                    anchor.and_then(|anchor| self.replace_anchor(step, &task, &anchor.header));
                tasks.insert(peer, own_task.unwrap_or(task));
            }
        }
        requester.request_any_task(step, &tasks);
        Ok(())
    }

    /// Returns the part of `task` that the certified `anchor` authenticates, if that header is an
    /// ancestor of the task's stored anchor. The certificates of a reversed chain verify too.
    fn replace_anchor(&self, step: &Step, task: &Task, anchor: &Header) -> Option<Task> {
        let (Request::Range(range), Anchor::Header(stored)) = (task.request, &task.anchor) else {
            return None;
        };
        let is_usable = (range.first_height..stored.height).contains(&anchor.height)
            && !step.may_be_reversed(anchor, stored);
        is_usable.then(|| {
            build_range_task(
                &self.config,
                task.purpose,
                range.first_height,
                range.last_height.min(anchor.height),
                Arc::new(anchor.clone()),
            )
        })
    }
}

/// Peers at the same `height` share one task, because building it reads the disk.
fn get_or_build_task(
    tasks: &mut BTreeMap<Height, Option<Task>>,
    height: Height,
    build_task: impl FnOnce() -> Result<Option<Task>>,
) -> Result<Option<Task>> {
    Ok(match tasks.entry(height) {
        Entry::Occupied(entry) => entry.get().clone(),
        Entry::Vacant(entry) => entry.insert(build_task()?).clone(),
    })
}

/// Returns the request for a finalization at or after `height`, if the set of its epoch is stored.
fn build_anchor_task(step: &Step, purpose: Purpose, height: Height) -> Result<Option<Task>> {
    let block_store = &step.services.block_store;
    let mut epochs = 0..step.tip.epoch.0;
    while !epochs.is_empty() {
        let epoch = epochs.start.midpoint(epochs.end);
        match block_store
            .get_epoch_finalization(Epoch(epoch))?
            .into_option()
        {
            Some(end) if end.header.height < height => epochs.start = epoch + 1,
            Some(_) => epochs.end = epoch,
            None => return Ok(None),
        }
    }
    let validators = block_store.get_validator_set(Epoch(epochs.start))?;
    Ok(validators.into_option().map(|validators| Task {
        purpose,
        request: Request::CheckpointFinalization(height),
        anchor: Anchor::Validators(validators),
        min_peer_height: height,
    }))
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
