//! The history check. `docs/developers/benchmarking.md` lists the checks.
//!
//! It shares no execution logic with the validator, so that one bug cannot hide in both.

mod agreement;
mod completeness;
mod feed;
mod holds;
mod inclusion;
mod liveness;
mod model;
mod monotonicity;
mod proofs;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Display;

use anyhow::{Context, Result, ensure};
use saltmarsh_api::FeedEntry;
use saltmarsh_crypto::Signature;
use saltmarsh_types::{Batch, Cursor, Genesis, Height, list_receipts};

pub use proofs::verify_proof;

use crate::clock::Microseconds;
use crate::history::{
    Execution, Finalization, History, LedgerBlock, OutcomeRuns, Read, ResolutionBatch,
};
use crate::traffic::{BatchPlan, Traffic};
use crate::workload::{FaultKind, Workload};

const MAX_MESSAGES_PER_CHECK: usize = 20;

/// The discriminant is the check's number in the documentation.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Check {
    Agreement = 1,
    Inclusion,
    Execution,
    Monotonicity,
    Proofs,
    Liveness,
    Feed,
    Holds,
}

/// The number of violations of each check, and the first messages.
#[derive(Debug, Default)]
pub struct Violations(BTreeMap<Check, (usize, Vec<String>)>);

impl Violations {
    fn add(&mut self, check: Check, message: impl Display) {
        let (count, messages) = self.0.entry(check).or_default();
        *count += 1;
        if messages.len() < MAX_MESSAGES_PER_CHECK {
            messages.push(message.to_string());
        }
    }

    pub fn list_messages(&self) -> Vec<String> {
        let mut lines = Vec::new();
        for (&check, (count, messages)) in &self.0 {
            let prefix = format!("check {} ({check:?})", check as u8).to_lowercase();
            lines.extend(
                messages
                    .iter()
                    .map(|message| format!("{prefix}: {message}")),
            );
            if *count > messages.len() {
                lines.push(format!(
                    "{prefix}: {} more violations",
                    count - messages.len()
                ));
            }
        }
        lines
    }
}

/// A run's history with the indexes that the checks and the report share.
pub struct Analysis<'a> {
    pub(crate) workload: &'a Workload,
    pub(crate) history: &'a History,
    /// Indexed by sequence number.
    pub(crate) plans: Vec<BatchPlan>,
    /// When the highest finalized height among honest validators increased, and to what.
    pub(crate) progress: Vec<(Microseconds, u64)>,
    genesis: &'a Genesis,
    pub(crate) traffic: Traffic,
    start_unix_ms: u64,
    /// Validators that were Byzantine at any time.
    byzantine_validators: BTreeSet<usize>,
    ledger: BTreeMap<u64, &'a LedgerBlock>,
    /// Each batch's first occurrence in the ledger, indexed by sequence number.
    executions: Vec<Option<Execution>>,
}

impl<'a> Analysis<'a> {
    /// # Errors
    /// Fails unless `history` is from one run of this network and is complete.
    pub fn new(workload: &'a Workload, genesis: &'a Genesis, history: &'a History) -> Result<Self> {
        let start_unix_ms = validate_sources(workload, genesis, history)?;
        let traffic = Traffic::new(workload, &genesis.fields().accounts);
        let plans: Vec<_> = traffic.list_plans().collect();
        let byzantine_changes = history
            .fault_changes
            .iter()
            .filter(|change| workload.faults[change.fault_index].kind == FaultKind::Byzantine);
        let blocks = history.clients.iter().flat_map(|client| &client.blocks);
        let ledger = blocks.map(|block| (block.height, block)).collect();
        let mut analysis = Self {
            workload,
            history,
            progress: Vec::new(),
            genesis,
            traffic,
            start_unix_ms,
            byzantine_validators: byzantine_changes
                .flat_map(|change| change.validators.clone())
                .collect(),
            executions: index_executions(&ledger, &plans),
            ledger,
            plans,
        };
        analysis.check_completeness()?;
        let mut progress: Vec<_> = analysis
            .list_honest_finalizations()
            .map(|event| (event.time_us, event.height))
            .collect();
        progress.sort_unstable();
        progress.dedup_by(|later, earlier| later.1 <= earlier.1);
        analysis.progress = progress;
        Ok(analysis)
    }

    pub fn find_violations(&self) -> Violations {
        let mut violations = Violations::default();
        self.check_agreement(&mut violations);
        self.check_batch_results(&mut violations);
        self.check_ledger(&mut violations);
        self.check_monotonicity(&mut violations);
        self.check_proofs(&mut violations);
        self.check_liveness(&mut violations);
        self.check_feeds(&mut violations);
        self.check_holds(&mut violations);
        violations
    }

    pub(crate) fn is_honest(&self, validator: usize) -> bool {
        !self.byzantine_validators.contains(&validator)
    }

    /// Whether no fault of any kind selected `validator`.
    pub(crate) fn is_unaffected(&self, validator: usize) -> bool {
        let mut changes = self.history.fault_changes.iter();
        changes.all(|change| !change.validators.contains(&validator))
    }

    /// Returns the number of submitted transfers in the blocks that were final at `time_us`.
    pub(crate) fn count_final_transfers(&self, time_us: Microseconds) -> u64 {
        let blocks = self.ledger.range(..=self.get_height_at(time_us));
        blocks
            .map(|(_, block)| {
                let resolutions = block
                    .resolutions
                    .values()
                    .map(ResolutionBatch::receipt_count);
                block
                    .outcomes
                    .to_vec()
                    .len()
                    .saturating_sub(resolutions.sum()) as u64
            })
            .sum()
    }

    pub(crate) fn list_honest_finalizations(&self) -> impl Iterator<Item = &'a Finalization> {
        self.history
            .finalizations
            .iter()
            .filter(|event| self.is_honest(event.validator))
    }

    /// Returns the highest height that an honest validator had finalized at `time_us`.
    pub(crate) fn get_height_at(&self, time_us: Microseconds) -> u64 {
        let event_count = self.progress.partition_point(|event| event.0 <= time_us);
        let initial_height = self.workload.network.get_initial_height();
        self.progress[..event_count]
            .last()
            .map_or(initial_height, |event| event.1)
    }

    /// Returns the start and length of the longest time without progress within the range.
    pub(crate) fn find_longest_gap(
        &self,
        start_us: Microseconds,
        end_us: Microseconds,
    ) -> (Microseconds, Microseconds) {
        let mut times = vec![start_us];
        times.extend(
            self.progress
                .iter()
                .map(|event| event.0)
                .filter(|time_us| (start_us..end_us).contains(time_us)),
        );
        times.push(end_us.max(start_us));
        let gaps = times.windows(2).map(|pair| (pair[0], pair[1] - pair[0]));
        gaps.max_by_key(|gap| gap.1)
            .expect("times has two elements")
    }

    /// Returns when `validator` first voted for a block that was not final at `time_us`.
    pub(crate) fn find_next_vote(
        &self,
        validator: usize,
        time_us: Microseconds,
    ) -> Option<Microseconds> {
        let height = self.get_height_at(time_us);
        let events = self.history.finalizations.iter();
        events
            .filter(|event| event.validator == validator && event.height > height)
            .filter_map(|event| event.voted_us.filter(|&voted_us| voted_us >= time_us))
            .min()
    }

    fn list_honest_reads(&self) -> impl Iterator<Item = &'a Read> {
        self.history
            .list_reads()
            .filter(|read| self.is_honest(read.validator))
    }

    fn get_execution(&self, sequence: u64) -> Option<&Execution> {
        self.executions.get(sequence as usize)?.as_ref()
    }

    /// Returns `None` if `block` has a sequence number that the workload lacks.
    fn rebuild_batches(&self, block: &LedgerBlock) -> Option<Vec<Batch>> {
        let rebuild_batch = |(index, &sequence)| match block.resolutions.get(&index) {
            Some(batch) => batch.to_batch(),
            None => self.rebuild_batch(sequence),
        };
        block
            .sequences
            .iter()
            .enumerate()
            .map(rebuild_batch)
            .collect()
    }

    fn list_entries(&self, block: &LedgerBlock) -> Vec<FeedEntry> {
        let (batches, height) = (
            self.rebuild_batches(block).unwrap_or_default(),
            Height(block.height),
        );
        list_receipts(&batches, &block.outcomes.to_vec())
            .zip(0..=u16::MAX)
            .filter_map(|(receipt, index)| {
                FeedEntry::from_receipt(Cursor { height, index }, block.timestamp_ms, &receipt)
            })
            .collect()
    }

    /// Derives the batch with `sequence` again, without its signature.
    fn rebuild_batch(&self, sequence: u64) -> Option<Batch> {
        let plan = self.plans.get(sequence as usize)?;
        Some(
            self.traffic
                .build_batch(plan, self.start_unix_ms)
                .attach_signature(Signature::new()),
        )
    }
}

/// Returns the common start time.
fn validate_sources(workload: &Workload, genesis: &Genesis, history: &History) -> Result<u64> {
    let start_unix_ms = history
        .starts
        .first()
        .context("no history file was found")?
        .start_unix_ms;
    for start in &history.starts {
        ensure!(
            (&start.network_id, start.start_unix_ms) == (genesis.network_id(), start_unix_ms),
            "a history has network_id {} and start_unix_ms {}; expected {} and {start_unix_ms}",
            start.network_id,
            start.start_unix_ms,
            genesis.network_id()
        );
    }
    for change in &history.fault_changes {
        let index = change.fault_index;
        ensure!(
            index < workload.faults.len(),
            "a history has fault_index {index}, which the workload lacks"
        );
    }
    Ok(start_unix_ms)
}

fn index_executions(
    ledger: &BTreeMap<u64, &LedgerBlock>,
    plans: &[BatchPlan],
) -> Vec<Option<Execution>> {
    let mut executions = vec![None; plans.len()];
    for block in ledger.values() {
        let outcomes = block.outcomes.to_vec();
        let mut remaining_outcomes = outcomes.as_slice();
        for (index, &sequence) in block.sequences.iter().enumerate() {
            if let Some(batch) = block.resolutions.get(&index) {
                remaining_outcomes = remaining_outcomes
                    .get(batch.receipt_count()..)
                    .unwrap_or_default();
                continue;
            }
            let Some(plan) = plans.get(sequence as usize) else {
                continue;
            };
            let outcomes = remaining_outcomes.split_off(..plan.transfer_count);
            executions[plan.sequence as usize].get_or_insert(Execution {
                height: block.height,
                outcomes: OutcomeRuns::new(outcomes.unwrap_or_default()),
            });
        }
    }
    executions
}
