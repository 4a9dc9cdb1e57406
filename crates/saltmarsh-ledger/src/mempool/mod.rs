//! Batches that wait for a block: those submitted here (ingress) and those received from peers.
//!
//! The mempool affects liveness only, because the block builder checks every candidate again.
//! No thread holds the lock while it verifies signatures.

mod capacity;
mod entries;
mod governance;
mod pending;
mod pool;
mod selection;

use std::collections::BTreeSet;
use std::slice::from_ref;

use parking_lot::{Mutex, MutexGuard};
use saltmarsh_types::{Batch, BatchKey, Digest, NOMINAL_BLOCK_INTERVAL_MS, View};

pub use capacity::{COST_PER_TRANSFER, MempoolLimits, QueueSize, compute_fair_share};
pub use pending::{PendingBatch, PendingChanges};
use pool::Pool;
pub use pool::{Need, Source};
use selection::Selector;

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
        }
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
        let mut checks = self.check_unverified(from_ref(batch), Source::Client);
        checks.remove(0).transpose()
    }

    /// Returns `None` for each batch that needs verification.
    fn check_unverified(
        &self,
        batches: &[Batch],
        source: Source,
    ) -> Vec<Option<Result<Admission, SubmitError>>> {
        let finalized = self.reader.get_state();
        let find_height = |batch: &Batch| finalized.state.find_batch_height(&batch.key());
        let heights = Vec::from_iter(batches.iter().map(find_height));
        let pool = self.pool.lock();
        let check_batch = |(batch, height)| match height {
            Some(height) => Some(Err(BatchError::AlreadyExecuted(height).into())),
            None => pool
                .check_unverified(batch, source)
                .map_err(|cause| self.build_refusal(cause))
                .transpose(),
        };
        batches.iter().zip(heights).map(check_batch).collect()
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
        let checks = self.check_unverified(batches, source);
        let unverified = batches
            .iter()
            .zip(&checks)
            .filter(|(_, check)| check.is_none());
        let unverified: Vec<_> = unverified.map(|(batch, _)| batch.clone()).collect();
        let mut results = self.reader.verify_batches(&unverified, now_ms).into_iter();
        let mut pool = self.pool.lock();
        let complete_check = |check: Option<_>| PeerAdmission {
            needed_verification: check.is_none(),
            result: check.unwrap_or_else(|| {
                let verified = results
                    .next()
                    .expect("each unverified batch has a result")?;
                if source == Source::Client {
                    self.reader.check_suspension(verified.batch())?;
                }
                pool.insert_batch(verified, source, now_ms)
                    .map_err(|cause| self.build_refusal(cause))
            }),
        };
        checks.into_iter().map(complete_check).collect()
    }

    /// Returns the verification of each of `batches` that is held with the same bytes.
    pub fn find_verified(&self, batches: &[Batch]) -> Vec<Option<VerifiedBatch>> {
        let pool = self.pool.lock();
        let find_batch = |batch: &Batch| {
            let held = pool.find_held(&batch.key())?;
            (held.batch().encoding() == batch.encoding()).then(|| held.verified.clone())
        };
        batches.iter().map(find_batch).collect()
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

    /// Returns how the pending batches have changed since the previous call.
    pub fn take_changes(&self) -> PendingChanges {
        self.pool.lock().entries.totals.pending.take_changes()
    }

    /// Returns the pending batches that [`Self::take_changes`] has reported, in order of arrival.
    pub fn list_reported(&self) -> Vec<PendingBatch> {
        self.pool.lock().entries.totals.pending.list_reported()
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
        let pending = &pool.entries.totals.pending;
        let mut block_size = QueueSize {
            transfer_count: parent.validator_set.get_max_block_transfers(),
            size_bytes: max_payload_bytes,
        };
        let priority_batches = Vec::from_iter(
            (pending.priority_indexes.iter())
                .map(|index| pending.by_arrival[index].clone())
                .filter(is_valid),
        );
        // The timestamp can be behind the clock.
        let latest = pending.by_arrival.values().next_back();
        let now_ms = timestamp_ms.max(latest.map_or(0, |batch| batch.arrival_ms));
        let added_indexes = MutexGuard::unlocked(&mut pool, || {
            add_priority_batches(parent, priority_batches, &mut block_size, &mut add_batch)
        });
        let selection = self.selector.lock().select_batches(
            &pool.entries.totals.pending,
            view,
            block_size,
            |candidate| is_valid(candidate) && !added_indexes.contains(&candidate.index),
        );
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
/// `block_size`, and returns their indexes.
fn add_priority_batches(
    parent: &BlockState,
    mut candidates: Vec<PendingBatch>,
    block_size: &mut QueueSize,
    mut add_batch: impl FnMut(&VerifiedBatch) -> bool,
) -> BTreeSet<u64> {
    let (mut added_indexes, mut suspended) = (BTreeSet::new(), BTreeSet::new());
    candidates.sort_by_key(|candidate| is_governance(candidate.batch()));
    for candidate in candidates {
        // A stolen key's batches must not delay its suspension. Only one per participant has priority.
        let target = parent.registry.find_suspension_target(candidate.batch());
        let has_priority = is_governance(candidate.batch())
            || target.is_some_and(|target| !suspended.contains(&target));
        if has_priority && add_batch(&candidate.verified) {
            suspended.extend(target);
            added_indexes.insert(candidate.index);
            // Governance batches are outside the byte budget.
            *block_size -= QueueSize {
                size_bytes: target.map_or(0, |_| candidate.size.size_bytes),
                ..candidate.size
            };
        }
    }
    added_indexes
}
