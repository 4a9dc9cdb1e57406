//! Batches that wait for a block: those submitted here (ingress) and those received from peers.
//!
//! The mempool affects liveness only, because the block builder checks every candidate again.
//! No thread holds the lock while it verifies signatures.

mod backlogs;
mod capacity;
mod entries;
mod governance;
mod pool;
mod selection;
mod slots;

use std::collections::BTreeSet;
use std::slice::from_ref;

use parking_lot::{Mutex, MutexGuard};
use saltmarsh_types::{Batch, BatchKey, Digest, Incarnation, NOMINAL_BLOCK_INTERVAL_MS, View};

pub use capacity::{COST_PER_TRANSFER, MempoolLimits, QueueSize, compute_fair_share};
pub use entries::PendingChanges;
use pool::Pool;
pub use pool::{Need, Source};
use selection::Selector;
pub use slots::PendingBatch;

use crate::admission::is_governance;
use crate::state::BlockState;
use crate::{BatchError, Ledger, LedgerReader, VerifiedBatch};

/// A block without room for a batch that has waited for this fraction of `view_timeout_ms` is followed
/// by the next at once. The service rule tolerates three times as long.
const OVERDUE_AGE_DIVISOR: u64 = 12;

/// The result of a successful submission. In both cases, wait until the key is final.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Admission {
    Inserted,
    /// A client or a peer has supplied a batch with this key, not necessarily with this content.
    AlreadyPending,
}

/// The reason for a retryable refusal.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum RefusalCause {
    #[error("the queue, or the participant's share of it, is full")]
    QueueFull,
    #[error("the network is saturated and the participant exceeds its share")]
    Saturated,
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum SubmitError {
    #[error(transparent)]
    Invalid(#[from] BatchError),
    #[error("{cause}; retry after {retry_after_ms} ms")]
    Overloaded {
        cause: RefusalCause,
        retry_after_ms: u64,
    },
}

/// The result of [`Mempool::receive_batches`] for one batch.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct PeerAdmission {
    pub result: Result<Admission, SubmitError>,
    /// Whether it passed the checks that precede the verification of signatures.
    pub needed_verification: bool,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct MempoolStatistics {
    pub batch_count: usize,
    pub ingress: QueueSize,
    pub forwarded: QueueSize,
    /// The part of `ingress` that is pending.
    pub pending_ingress: QueueSize,
    /// The batches of both queues that a child of the tip can contain, except governance batches.
    pub eligible: QueueSize,
}

/// The queues of one validator. Every `now_ms` parameter is a Unix time.
///
/// A batch is *held* until it is final or invalid, and *pending* while the tip's chain lacks it.
pub struct Mempool {
    reader: LedgerReader,
    /// The one that approvals must name. A process ends when its restart records change.
    incarnation: Incarnation,
    pool: Mutex<Pool>,
    selector: Mutex<Selector>,
}

impl Mempool {
    pub fn new(reader: LedgerReader, limits: MempoolLimits) -> Self {
        let finalized = reader.get_state();
        Self {
            pool: Mutex::new(Pool::new(limits, finalized.state.clone())),
            selector: Mutex::default(),
            reader,
            incarnation: Incarnation::FIRST,
        }
    }

    /// Makes the mempool refuse approvals that were not made in `incarnation`.
    #[must_use]
    pub fn with_incarnation(mut self, incarnation: Incarnation) -> Self {
        self.incarnation = incarnation;
        self
    }

    /// Checks that the approvals of `batch`, if any, are current in a child of `parent`.
    pub(crate) fn check_incarnation(
        &self,
        parent: &BlockState,
        batch: &Batch,
    ) -> Result<(), BatchError> {
        Ok(batch.check_incarnation(&parent.validator_set, self.incarnation)?)
    }

    pub fn reader(&self) -> &LedgerReader {
        &self.reader
    }

    /// Checks, verifies and inserts a client's batch.
    pub fn submit_batch(&self, batch: &Batch, now_ms: u64) -> Result<Admission, SubmitError> {
        let mut admissions = self.receive_batches(from_ref(batch), Source::Client, now_ms);
        admissions.remove(0).result
    }

    /// The checks that precede signature verification. Returns `None` if `batch` needs it.
    pub fn check_submission(&self, batch: &Batch) -> Result<Option<Admission>, SubmitError> {
        self.check_execution(batch)?;
        let result = self.pool.lock().check_unverified(batch, Source::Client);
        result.map_err(|cause| self.build_refusal(cause))
    }

    fn check_execution(&self, batch: &Batch) -> Result<(), BatchError> {
        let finalized = self.reader.get_state();
        let height = finalized.state.find_batch_height(&batch.key());
        height.map_or(Ok(()), |height| Err(BatchError::AlreadyExecuted(height)))
    }

    fn build_refusal(&self, cause: RefusalCause) -> SubmitError {
        let block_interval_ms = self.reader.get_state().state.parameters().block_interval_ms;
        SubmitError::Overloaded {
            cause,
            retry_after_ms: block_interval_ms.clamp(NOMINAL_BLOCK_INTERVAL_MS, 1000),
        }
    }

    /// Checks, verifies and inserts each of `batches`. Their signatures are verified together.
    pub fn receive_batches(
        &self,
        batches: &[Batch],
        source: Source,
        now_ms: u64,
    ) -> Vec<PeerAdmission> {
        let pool = self.pool.lock();
        let check_batch = |batch| pool.check_unverified(batch, source).transpose();
        let checks = Vec::from_iter(batches.iter().map(check_batch));
        drop(pool);
        let unverified = batches
            .iter()
            .zip(&checks)
            .filter(|(_, check)| check.is_none());
        let unverified: Vec<_> = unverified.map(|(batch, _)| batch.clone()).collect();
        let mut results = self.reader.verify_batches(&unverified, now_ms).into_iter();
        let mut pool = self.pool.lock();
        let complete_check = |(batch, check): (&Batch, Option<Result<_, _>>)| {
            let needed_verification = check.is_none();
            let result = match check {
                Some(result) => result.map_err(|cause| self.build_refusal(cause)),
                None => {
                    let verified = results.next().expect("each unverified batch has a result");
                    self.insert_verified(&mut pool, verified, source, now_ms)
                }
            };
            // An earlier execution precedes any other result. Verification has excluded it for a new batch.
            if result != Ok(Admission::Inserted)
                && let Err(error) = self.check_execution(batch)
            {
                return PeerAdmission {
                    result: Err(error.into()),
                    needed_verification: false,
                };
            }
            PeerAdmission {
                result,
                needed_verification,
            }
        };
        batches.iter().zip(checks).map(complete_check).collect()
    }

    fn insert_verified(
        &self,
        pool: &mut Pool,
        verified: Result<VerifiedBatch, BatchError>,
        source: Source,
        now_ms: u64,
    ) -> Result<Admission, SubmitError> {
        let verified = verified?;
        if verified.public_key().is_none() {
            self.check_incarnation(&self.reader.get_state().state, verified.batch())?;
        }
        if source == Source::Client {
            self.reader.check_suspension(verified.batch())?;
        }
        pool.insert_batch(verified, source, now_ms)
            .map_err(|cause| self.build_refusal(cause))
    }

    /// Returns whether a leader needs an offered batch with `key` and `size`.
    pub fn get_need(&self, key: &BatchKey, size: QueueSize) -> Need {
        self.pool.lock().get_need(key, size)
    }

    /// Records the block `tip` that the current leader extends, and removes the batches that are final
    /// or invalid.
    ///
    /// Call it after every executed block, term change and finalization. It takes constant time if
    /// nothing changed. An unknown `tip` means the finalized block.
    pub fn set_tip(&self, ledger: &Ledger, tip: &Digest) {
        self.pool.lock().entries.update_chain(ledger, tip);
    }

    /// Whether the batches that a child of `parent` can contain fill a block of `max_payload_bytes`,
    /// or are overdue. `parent` becomes the tip.
    pub fn has_full_block(
        &self,
        ledger: &Ledger,
        parent: &Digest,
        max_payload_bytes: usize,
    ) -> bool {
        let mut pool = self.pool.lock();
        pool.entries.update_chain(ledger, parent);
        pool.has_full_block(max_payload_bytes)
    }

    /// Like [`Self::has_full_block`] for the current tip, on any thread.
    pub fn has_full_block_at_tip(&self, max_payload_bytes: usize) -> bool {
        self.pool.lock().has_full_block(max_payload_bytes)
    }

    /// While `limit` is set, a client's batch is refused if its participant has its
    /// [share](compute_fair_share) of that cost pending.
    pub fn set_ingress_limit(&self, limit: Option<usize>) {
        self.pool.lock().ingress_limit = limit;
    }

    /// Whether a batch with `key` is held.
    pub fn contains_batch(&self, key: &BatchKey) -> bool {
        self.pool.lock().find_held(key).is_some()
    }

    pub fn is_pending(&self, key: &BatchKey) -> bool {
        self.pool.lock().is_pending(key)
    }

    /// Returns how the pending batches have changed since the previous call. Without `reports_additions`,
    /// new batches are left to a later call.
    pub fn take_changes(&self, reports_additions: bool) -> PendingChanges {
        self.pool.lock().entries.take_changes(reports_additions)
    }

    /// Returns the pending batches that [`Self::take_changes`] has reported, in order of arrival.
    pub fn list_reported(&self) -> Vec<PendingBatch> {
        let pool = self.pool.lock();
        let entries = pool.entries.slots.list_entries(0);
        let reported = entries.filter(|(_, entry)| entry.is_reported);
        reported.map(|(_, entry)| entry.content.clone()).collect()
    }

    pub fn get_statistics(&self) -> MempoolStatistics {
        self.pool.lock().get_statistics()
    }

    /// Offers the batches for a child of `parent` to `add_batch`, in order of priority.
    /// It returns whether it took the batch.
    pub(crate) fn fill_block(
        &self,
        ledger: &Ledger,
        parent: &BlockState,
        view: View,
        timestamp_ms: u64,
        max_payload_bytes: usize,
        mut add_batch: impl FnMut(&VerifiedBatch) -> bool,
    ) {
        let block_timestamp_ms = timestamp_ms.max(parent.header.timestamp_ms);
        // A batch that is invalid at this time must not end the round of the others.
        let is_valid = |candidate: &PendingBatch| {
            let id = candidate.batch().key().id;
            let range = parent.parameters().get_validity_range(&id);
            range.contains(&block_timestamp_ms)
        };
        let mut pool = self.pool.lock();
        pool.entries.update_chain(ledger, &parent.digest);
        let (slots, totals) = (&pool.entries.slots, &pool.entries.totals);
        let mut block_size = QueueSize {
            transfer_count: parent.validator_set.get_max_block_transfers(),
            size_bytes: max_payload_bytes,
        };
        let priority_indexes = totals
            .priority_keys
            .iter()
            .filter_map(|key| slots.find_index(key));
        let priority_batches = Vec::from_iter(
            (BTreeSet::from_iter(priority_indexes).into_iter())
                .filter_map(|index| slots.get_pending(index).cloned())
                .filter(is_valid),
        );
        // The timestamp can be behind the clock.
        let latest = slots
            .list_entries(slots.end_index().saturating_sub(1))
            .next();
        let now_ms = timestamp_ms.max(latest.map_or(0, |(_, entry)| entry.content.arrival_ms));
        let added_keys = MutexGuard::unlocked(&mut pool, || {
            add_priority_batches(parent, priority_batches, &mut block_size, &mut add_batch)
        });
        let selection =
            self.selector
                .lock()
                .select_batches(&mut pool.entries, view, block_size, |candidate| {
                    is_valid(candidate) && !added_keys.contains(&candidate.batch().key())
                });
        let overdue_age_ms = parent.parameters().view_timeout_ms / OVERDUE_AGE_DIVISOR;
        pool.is_overdue = !selection.batches.is_empty()
            && (selection.omitted_arrival_ms).is_some_and(|time| time + overdue_age_ms <= now_ms);
        drop(pool);
        for batch in &selection.batches {
            add_batch(batch);
        }
    }
}

/// Offers suspensions and then governance batches to `add_batch`. Subtracts those that it takes from
/// `block_size`, and returns their keys.
fn add_priority_batches(
    parent: &BlockState,
    mut candidates: Vec<PendingBatch>,
    block_size: &mut QueueSize,
    mut add_batch: impl FnMut(&VerifiedBatch) -> bool,
) -> BTreeSet<BatchKey> {
    let (mut added_keys, mut suspended) = (BTreeSet::new(), BTreeSet::new());
    candidates.sort_by_key(|candidate| is_governance(candidate.batch()));
    for candidate in candidates {
        // A stolen key's batches must not delay its suspension. Only one per participant has priority.
        let target = parent.registry.find_suspension_target(candidate.batch());
        let has_priority = is_governance(candidate.batch())
            || target.is_some_and(|target| !suspended.contains(&target));
        if has_priority && add_batch(&candidate.verified) {
            suspended.extend(target);
            added_keys.insert(candidate.batch().key());
            // Governance batches are outside the byte budget.
            *block_size -= QueueSize {
                size_bytes: target.map_or(0, |_| candidate.size.size_bytes),
                ..candidate.size
            };
        }
    }
    added_keys
}
