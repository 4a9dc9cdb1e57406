//! Reads the certified blocks in order, executes them, and passes all other checks to workers.
//!
//! A replay starts at genesis or at the previous audit's checkpoint, and ends at a gap or an invalid
//! block. It resumes at the next stored snapshot that a certified state root authenticates.

use std::collections::BTreeSet;
use std::fmt::Display;
use std::sync::Arc;
use std::sync::mpsc::{SyncSender, sync_channel};
use std::{iter, mem, thread};

use anyhow::{Result, anyhow, bail};
use parking_lot::Mutex;
use rangemap::RangeSet;
use saltmarsh_ledger::{Checkpoint, FinalizedMetadata, Ledger, SnapshotManifest};
use saltmarsh_storage::{PinnedSnapshot, StorageError};
use saltmarsh_types::{Decode, Digest, ExecutedBlock, Genesis, Height};

use super::report::{Finding, FindingKind, Report};
use super::source::StoredBlock;
use super::worker::{ReplayResult, Results, Task};
use super::{History, start_progress_bar};

const MAX_QUEUED_TASKS_PER_THREAD: usize = 4;

/// Checks the blocks of `report.certified_ranges` above `ledger` with `thread_count` workers.
/// Returns the checkpoint at `report.checkpoint_height` if the replay computed it.
pub(super) fn check_blocks(
    history: &History,
    ledger: Ledger,
    thread_count: usize,
    uses_batch_verifier: bool,
    report: &mut Report,
) -> Result<Option<Checkpoint>> {
    let mut certified_ranges = report.certified_ranges.clone();
    certified_ranges.remove(0..report.start_height.next().0);
    let earlier_findings = mem::take(&mut report.findings);
    let results = Mutex::new(Results {
        report,
        diverged_heights: BTreeSet::new(),
        last_checkpoint: None,
        block_description: history.describe_item("the block", "segments/"),
    });
    thread::scope(|scope| {
        let (sender, receiver) = sync_channel::<Task>(thread_count * MAX_QUEUED_TASKS_PER_THREAD);
        let results = &results;
        for receiver in iter::repeat_n(Arc::new(Mutex::new(receiver)), thread_count) {
            let tasks = iter::from_fn(move || receiver.lock().recv().ok());
            scope.spawn(move || tasks.for_each(|task| task.run_checks(results)));
        }
        Replay {
            history,
            certified_ranges: &certified_ranges,
            results,
            sender,
            uses_batch_verifier,
        }
        .replay_ranges(ledger)
    })?;

    let Results {
        report,
        diverged_heights,
        last_checkpoint,
        ..
    } = results.into_inner();
    for height in diverged_heights {
        discard_diverged_results(report, height);
    }
    report.findings.extend(earlier_findings);
    for range in certified_ranges.iter() {
        for gap in report.replayed_ranges.gaps(range).collect::<Vec<_>>() {
            report.add_unverified_range(
                gap,
                "not replayed, so batch signatures and execution are unchecked",
            );
        }
    }
    Ok(last_checkpoint)
}

/// Removes the conclusions that depend on the execution of the corrupt block at `height`.
fn discard_diverged_results(report: &mut Report, height: Height) {
    let Some(replayed) = report.replayed_ranges.get(&height.0) else {
        return;
    };
    let heights = height.0..replayed.end;
    if report.replayed_ranges.last() == Some(replayed) {
        report.supply = None;
    }
    report.findings.retain(|finding| {
        finding.kind != FindingKind::Invalid || !heights.contains(&finding.first_height.0)
    });
    report
        .matched_checkpoints
        .retain(|checkpoint| !heights.contains(&checkpoint.0));
    report.replayed_ranges.remove(heights);
}

struct Replay<'a, 'report> {
    history: &'a History<'a>,
    certified_ranges: &'a RangeSet<u64>,
    results: &'a Mutex<Results<'report>>,
    sender: SyncSender<Task>,
    uses_batch_verifier: bool,
}

impl Replay<'_, '_> {
    fn replay_ranges(self, initial_ledger: Ledger) -> Result<()> {
        self.reject_snapshot(Height(0));
        let mut initial_ledger = Some(initial_ledger);
        let progress_bar =
            start_progress_bar("replay", self.history.blocks.get_tip().height.0, "blocks");
        for range in self.certified_ranges.iter() {
            let mut ledger = initial_ledger
                .take()
                .filter(|ledger| ledger.get_finalized_header().height.next().0 == range.start);
            // The height after a pruned block, if only empty ones have followed it.
            let mut pruned_end_height = None;
            for height in range.clone().map(Height) {
                if ledger.is_none() {
                    ledger = self.restore_ledger(height.previous())?;
                }
                ledger = match self.read_block(height)? {
                    Ok(block) => {
                        pruned_end_height = pruned_end_height
                            .filter(|_| block.payload.is_empty() && ledger.is_none());
                        self.process_block(block, ledger)?
                    }
                    Err((kind, description)) => {
                        let is_pruned = kind == FindingKind::Pruned;
                        let first_height =
                            pruned_end_height.filter(|_| is_pruned).unwrap_or(height);
                        pruned_end_height = is_pruned.then_some(height.next());
                        self.add_finding(Finding::for_range(
                            kind,
                            first_height..=height,
                            description,
                        ));
                        None
                    }
                };
                progress_bar.set_position(height.0);
            }
            let supply = ledger.map(|ledger| ledger.get_reader().get_state().supply());
            self.results.lock().report.supply =
                supply.map(|supply| supply.issued - supply.redeemed);
        }
        Ok(())
    }

    fn add_finding(&self, finding: Finding) {
        self.results.lock().report.add_finding(finding);
    }

    /// Returns the stored block at `height` if it has the certified header.
    fn read_block(&self, height: Height) -> Result<StoredBlock> {
        let certified_header = self.history.blocks.get_header(height)?.into_option();
        Ok(self.history.blocks.get_block(height)?.and_then(|block| {
            match Some(&block.header) == certified_header.as_ref() {
                true => Ok(block),
                false => Err((
                    FindingKind::Corrupt,
                    self.results.lock().block_description.clone(),
                )),
            }
        }))
    }

    /// Executes `block` if there is a `ledger`, queues its checks, and returns the ledger after it.
    fn process_block(
        &self,
        block: ExecutedBlock,
        ledger: Option<Ledger>,
    ) -> Result<Option<Ledger>> {
        let (replay, ledger) = match ledger {
            None => (ReplayResult::Skipped, None),
            Some(mut ledger) => {
                let height = block.header.height.0;
                if let Err(cause) = ledger
                    .get_validator_set()
                    .protocol_version()
                    .check_supported()
                {
                    bail!(
                        "cannot audit block {height}: {cause}; install a release that supports it"
                    );
                }
                self.results
                    .lock()
                    .report
                    .replayed_ranges
                    .insert(height..height + 1);
                let parent = ledger.get_reader().get_state();
                match ledger.replay_block(&block) {
                    Err(error) => (ReplayResult::Failed(error), None),
                    Ok(()) => {
                        self.queue_checkpoints(&mut ledger)?;
                        let child = FinalizedMetadata::clone(&ledger.get_reader().get_state());
                        (
                            ReplayResult::Executed {
                                parent,
                                child,
                                uses_batch_verifier: self.uses_batch_verifier,
                            },
                            Some(ledger),
                        )
                    }
                }
            }
        };
        let is_empty = block.payload.is_empty();
        let task = Task::Block(Box::new(block), replay);
        if is_empty {
            // These checks cost less than waking a worker.
            task.run_checks(self.results);
        } else {
            self.send_task(task)?;
        }
        Ok(ledger)
    }

    /// At a checkpoint, the replay continues with the certified root while a worker recomputes it.
    fn queue_checkpoints(&self, ledger: &mut Ledger) -> Result<()> {
        let jobs = ledger.take_checkpoint_jobs();
        if jobs.is_empty() {
            self.reject_snapshot(ledger.get_finalized_header().height);
        }
        for job in jobs {
            let snapshot = self.pin_snapshot(job.height());
            if let Some(certified_root) = self.find_certified_root(job.height())? {
                let genesis = self.history.genesis;
                let other_snapshot = snapshot.filter(|snapshot| {
                    find_snapshot_error(genesis, snapshot, &certified_root).is_some()
                });
                ledger.set_state_root(job.block_digest(), certified_root);
                self.send_task(Task::StateRoot {
                    job,
                    certified_root,
                    other_snapshot: other_snapshot.map(|snapshot| (snapshot, genesis.clone())),
                })?;
            } else if let Some(snapshot) = snapshot {
                let state_root = job.run().state_root();
                if let Some(error) =
                    find_snapshot_error(self.history.genesis, &snapshot, &state_root)
                {
                    self.add_finding(build_snapshot_finding(snapshot.height(), &error));
                }
            }
        }
        Ok(())
    }

    fn pin_snapshot(&self, height: Height) -> Option<PinnedSnapshot> {
        self.history.snapshots?.pin_snapshot(height)
    }

    /// Reports a snapshot at `height`, which is not that of a checkpoint.
    fn reject_snapshot(&self, height: Height) {
        if self.pin_snapshot(height).is_some() {
            self.add_finding(build_snapshot_finding(
                height,
                &"its block is not a checkpoint",
            ));
        }
    }

    fn send_task(&self, task: Task) -> Result<()> {
        self.sender
            .send(task)
            .map_err(|_| anyhow!("all worker threads have panicked"))
    }

    fn find_certified_root(&self, checkpoint_height: Height) -> Result<Option<Digest>> {
        let header = self.history.find_state_root_header(checkpoint_height)?;
        Ok(header
            .filter(|header| self.certified_ranges.contains(&header.height.0))
            .map(|header| header.state_root))
    }

    /// Returns the ledger after block `height` if an authenticated snapshot defines it.
    fn restore_ledger(&self, height: Height) -> Result<Option<Ledger>> {
        let Some(snapshot) = self.pin_snapshot(height) else {
            return Ok(None);
        };
        Ok(self
            .find_certified_root(height)?
            .and_then(|certified_root| {
                load_snapshot(self.history.genesis, &snapshot, &certified_root)
                    .inspect_err(|error| self.add_finding(build_snapshot_finding(height, error)))
                    .ok()
            }))
    }
}

/// A restored validator starts from `snapshot`, unless it cannot read all of its files.
pub(super) fn find_snapshot_error(
    genesis: &Arc<Genesis>,
    snapshot: &PinnedSnapshot,
    state_root: &Digest,
) -> Option<anyhow::Error> {
    let error = load_snapshot(genesis, snapshot, state_root).err();
    error.filter(|error| !error.is::<StorageError>())
}

pub(super) fn build_snapshot_finding(height: Height, error: &dyn Display) -> Finding {
    let description = format!("the snapshot in snapshots/: {error:#}");
    Finding::new(FindingKind::Corrupt, height, description)
}

pub(super) fn load_snapshot(
    genesis: &Arc<Genesis>,
    snapshot: &PinnedSnapshot,
    certified_root: &Digest,
) -> Result<Ledger> {
    let manifest = SnapshotManifest::from_bytes(snapshot.manifest().clone())?;
    manifest.verify(snapshot.height(), certified_root)?;
    let mut chunks = Vec::new();
    for index in 0..manifest.chunk_count() {
        let chunk = snapshot.read_chunk(index as u32)?;
        manifest.verify_chunk(index, &chunk)?;
        chunks.push(chunk);
    }
    Ok(Ledger::from_snapshot(genesis.clone(), &manifest, chunks)?)
}
