//! The checks that do not depend on each other, and so run on several threads.

use std::collections::BTreeSet;
use std::sync::Arc;

use parking_lot::Mutex;
use saltmarsh_ledger::{
    Checkpoint, CheckpointJob, FinalizedMetadata, FinalizedState, InvalidBlock,
};
use saltmarsh_storage::PinnedSnapshot;
use saltmarsh_types::{Digest, Effect, ExecutedBlock, Genesis, Height};

use super::replay::{build_snapshot_finding, find_snapshot_error};
use super::report::{Finding, FindingKind, Report, Totals};

/// What the sequential replay did with a block.
pub enum ReplayResult {
    /// The parent's state is unknown.
    Skipped,
    Failed(InvalidBlock),
    Executed {
        parent: Arc<FinalizedState>,
        child: FinalizedMetadata,
        uses_batch_verifier: bool,
    },
}

pub enum Task {
    /// The block's header is certified; its payload and outcomes are not yet authenticated.
    Block(Box<ExecutedBlock>, ReplayResult),
    StateRoot {
        job: CheckpointJob,
        certified_root: Digest,
        /// A stored snapshot that lacks `certified_root`. It is intact if it has the replayed root.
        other_snapshot: Option<(PinnedSnapshot, Arc<Genesis>)>,
    },
}

/// The state that workers share.
pub struct Results<'a> {
    pub report: &'a mut Report,
    /// Heights that were executed with contents other than the certified ones. Every later result
    /// of the same replay is void.
    pub diverged_heights: BTreeSet<Height>,
    /// The checkpoint at `report.checkpoint_height`.
    pub last_checkpoint: Option<Checkpoint>,
    /// Names a block and its location in a finding.
    pub block_description: String,
}

impl Task {
    pub fn run_checks(self, results: &Mutex<Results<'_>>) {
        match self {
            Self::Block(block, replay) => check_block(&block, replay, results),
            Self::StateRoot {
                job,
                certified_root,
                other_snapshot,
            } => {
                let checkpoint = job.run();
                let (height, replayed_root) = (checkpoint.height(), checkpoint.state_root());
                let snapshot_error = other_snapshot.and_then(|(snapshot, genesis)| {
                    find_snapshot_error(&genesis, &snapshot, &replayed_root)
                });
                let Results {
                    report,
                    last_checkpoint,
                    ..
                } = &mut *results.lock();
                if let Some(error) = snapshot_error {
                    report.add_finding(build_snapshot_finding(height, &error));
                }
                if replayed_root == certified_root {
                    report.matched_checkpoints.insert(height);
                    if height == report.checkpoint_height {
                        *last_checkpoint = Some(checkpoint);
                    }
                } else {
                    let description = format!(
                        "the certified state root is {certified_root}, but the replay gives {replayed_root}"
                    );
                    report.add_finding(Finding::new(FindingKind::Invalid, height, description));
                }
            }
        }
    }
}

fn check_block(block: &ExecutedBlock, replay: ReplayResult, results: &Mutex<Results<'_>>) {
    let height = block.header.height;
    let was_executed = matches!(replay, ReplayResult::Executed { .. });
    let validity = match replay {
        ReplayResult::Skipped => None,
        ReplayResult::Failed(error) => Some(Err(error)),
        ReplayResult::Executed {
            parent,
            child,
            uses_batch_verifier,
        } => Some(parent.verify_child(block, &child, uses_batch_verifier)),
    };
    // Validity implies integrity. Only a block that is intact can show a fault of the validators.
    let integrity = match validity {
        Some(Ok(())) => Ok(()),
        _ => block.verify_contents(),
    };
    if let Err(error) = integrity {
        let mut results = results.lock();
        let description = format!(
            "{} does not match its certified header: {error}",
            results.block_description
        );
        results
            .report
            .add_finding(Finding::new(FindingKind::Corrupt, height, description));
        results
            .diverged_heights
            .extend(was_executed.then_some(height));
        return;
    }
    let mut totals = Totals {
        batch_count: block.batches.len() as u64,
        ..Totals::default()
    };
    let batches = block.list_batches();
    let batches = batches.filter(|executed| !executed.batch.transfers().is_empty());
    for outcome in batches.flat_map(|executed| executed.outcomes) {
        totals.transfer_count += 1;
        match outcome.get_effect() {
            Effect::Settled => {}
            Effect::Held => totals.held_transfer_count += 1,
            Effect::Rejected => totals.rejected_transfer_count += 1,
        }
    }
    let report = &mut results.lock().report;
    report.totals += totals;
    if height <= report.checkpoint_height {
        report.checkpoint_totals += totals;
    }
    if let Some(Err(error)) = validity {
        report.add_finding(Finding::new(FindingKind::Invalid, height, error));
    }
}
