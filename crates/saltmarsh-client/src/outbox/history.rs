//! The known final payments: those in the record, and the recent ones in memory.
//!
//! Invariant: a lookup's guard counts exactly the payments that the same lookup searched. So if
//! the record is replaced, deleted or shared, the guard changes with it, and the chain judges it.

mod imported;
mod queries;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::collections::hash_map::Entry;
use std::ops::Bound::{Excluded, Included};
use std::path::Path;

use foldhash::HashMap;
use parking_lot::Mutex;
use saltmarsh_types::{Guard, Height, Reference, RestartHistory, ValidatorId};

use super::anchor::KnownAnchors;
use super::error::OutboxError;
use super::imports::ImportDirectory;
use super::payment::PaymentReceipt;
use super::record::{GapScan, Metadata, Progress, Record, Rollback, Snapshot};
use super::scan::Inventory;
use crate::reference::list_former_references;

/// Of a file in the [`ImportDirectory`] with final payments.
pub(super) const PAYMENTS_EXTENSION: &str = "payments";

pub(super) struct Lookup {
    /// All payments of each requested reference, in any order.
    pub results: Vec<Vec<PaymentReceipt>>,
    pub metadata: Metadata,
    pub guard: Guard,
    /// See [`Extent::counted_height`].
    pub counted_height: Height,
    /// That of the record. `guard` also covers the payments in memory.
    pub progress: Progress,
    /// See [`KnownAnchors::unproven_height`].
    pub unproven_height: Height,
    /// See [`Snapshot::salt`].
    pub salt: [u8; 32],
}

/// How much of the chain a read of the history has searched.
#[derive(Clone, Copy)]
pub(super) struct Extent {
    pub guard: Guard,
    /// Up to this height, a count of the chain shows that no validator has omitted a payment.
    pub counted_height: Height,
    /// The last height at which the history can lack payments, or have reversed ones, or 0.
    pub gap_end: Height,
}

impl Extent {
    /// Whether it has every payment up to `end`.
    pub fn reaches(&self, end: Guard) -> bool {
        self.counted_height >= end.height && self.guard.reference_count >= end.reference_count
    }

    /// Fails if its gap is longer than that of `expected`, which the caller relies on.
    pub fn check_gap(&self, expected: Self) -> Result<(), OutboxError> {
        match self.gap_end {
            gap_end if gap_end > expected.gap_end => Err(OutboxError::HistoryPruned { gap_end }),
            _ => Ok(()),
        }
    }
}

impl Lookup {
    pub fn get_extent(&self) -> Extent {
        Extent {
            guard: self.guard,
            counted_height: self.counted_height,
            gap_end: self.progress.gap_end.max(self.unproven_height),
        }
    }
}

/// Its methods block. `log_start` is the first height with protocol version 3, or the maximum.
pub(super) struct History {
    /// Locked before `view`. Lookups continue while it writes.
    writer: Mutex<Record>,
    view: Mutex<View>,
    imports: ImportDirectory,
    /// They cover every block in `view`.
    pub anchors: Mutex<KnownAnchors>,
}

struct View {
    reader: Record,
    /// The payments that may be missing from the record, by height and index in the block.
    blocks: BTreeMap<Height, BTreeMap<u16, PaymentReceipt>>,
    /// The payments in `blocks`, by reference.
    results: HashMap<Reference, Vec<PaymentReceipt>>,
    /// `blocks` has every payment above this height, up to `complete_height`.
    base_height: Height,
    complete_height: Height,
    /// The highest position that the chain has accepted as a guard, or that a head proves.
    accepted_guard: Guard,
    /// The last end of the log that several validators have stated.
    confirmed_end: Guard,
    /// The record's salt and number of imports when it last had all of them.
    complete_imports: Option<([u8; 32], usize)>,
}

/// Returns the position at `height`, given the one at `start` and the size of each later block.
fn advance_position(
    start: Guard,
    height: Height,
    log_start: Height,
    block_sizes: &BTreeMap<Height, u64>,
) -> Guard {
    let blocks = block_sizes.range((Excluded(start.height), Included(height)));
    let sizes = blocks.filter_map(|(&height, size)| (height >= log_start).then_some(size));
    Guard {
        height,
        reference_count: start.reference_count + sizes.sum::<u64>(),
    }
}

impl View {
    fn read_record(&mut self, references: &[Reference]) -> Result<Snapshot, OutboxError> {
        let snapshot = self.reader.find_payments(references)?;
        let stored_height = snapshot.progress.position.height;
        if !(self.base_height..=self.complete_height).contains(&stored_height) {
            (self.base_height, self.complete_height) = (stored_height, stored_height);
        }
        Ok(snapshot)
    }

    /// Returns what a record with `progress` and the payments in memory cover together.
    fn compute_extent(&self, progress: &Progress, log_start: Height) -> Extent {
        let (stored, sizes, end) = (
            progress.position,
            self.get_block_sizes(),
            self.confirmed_end,
        );
        let height = match stored.height >= self.base_height {
            true => stored.height.max(self.complete_height),
            false => stored.height,
        };
        // Both counts are of one height, so that no later payment offsets an omitted one.
        let has_end = (stored.height..=height).contains(&end.height)
            && advance_position(stored, end.height, log_start, &sizes).reference_count
                >= end.reference_count;
        let end_height = if has_end { end.height } else { Height(0) };
        Extent {
            guard: advance_position(stored, height, log_start, &sizes),
            counted_height: progress.confirmed.height.max(end_height),
            gap_end: progress.gap_end,
        }
    }

    fn get_block_sizes(&self) -> BTreeMap<Height, u64> {
        self.blocks
            .iter()
            .map(|(&height, block)| (height, block.len() as u64))
            .collect()
    }
}

impl History {
    pub fn open(path: &Path, imports: ImportDirectory) -> Result<Self, OutboxError> {
        let owner = imports.owner;
        let mut view = View {
            reader: Record::new(path.into(), owner),
            blocks: BTreeMap::new(),
            results: HashMap::default(),
            base_height: Height(0),
            complete_height: Height(0),
            accepted_guard: Guard::default(),
            confirmed_end: Guard::default(),
            complete_imports: None,
        };
        view.read_record(&[])?;
        Ok(Self {
            writer: Mutex::new(Record::new(path.into(), owner)),
            view: Mutex::new(view),
            imports,
            anchors: Mutex::default(),
        })
    }

    pub fn find_payments(
        &self,
        references: &[Reference],
        log_start: Height,
    ) -> Result<Lookup, OutboxError> {
        let aliases = references.iter().enumerate();
        let (alias_indexes, aliases): (Vec<_>, Vec<_>) = aliases
            .flat_map(|(index, &reference)| {
                std::iter::repeat(index).zip(list_former_references(reference))
            })
            .unzip();
        let keys = [references, &aliases].concat();
        let (view, snapshot) = loop {
            let mut view = self.view.lock();
            let snapshot = view.read_record(&keys)?;
            if view.complete_imports == Some((snapshot.salt, snapshot.metadata.import_ids.len())) {
                break (view, snapshot);
            }
            drop(view);
            self.load_imports()?;
        };
        let (mut results, progress) = (snapshot.results, snapshot.progress);
        for (payments, key) in results.iter_mut().zip(&keys) {
            payments.extend(view.results.get(key).into_iter().flatten());
        }
        for (index, payments) in alias_indexes
            .into_iter()
            .zip(results.split_off(references.len()))
        {
            results[index].extend(payments.into_iter().map(|mut found| {
                found.payment.reference = references[index];
                found
            }));
        }
        results
            .iter_mut()
            .for_each(PaymentReceipt::remove_closed_holds);
        let extent = view.compute_extent(&progress, log_start);
        let known_height = self.anchors.lock().unproven_height;
        Ok(Lookup {
            results,
            guard: extent.guard,
            counted_height: extent.counted_height,
            progress,
            unproven_height: known_height.max(snapshot.metadata.unproven_height),
            salt: snapshot.salt,
            metadata: snapshot.metadata,
        })
    }

    /// `payments` are verified, and `accepted_guard` is that of the batch in which they executed.
    pub fn add_payments(&self, payments: &[PaymentReceipt], accepted_guard: Option<Guard>) {
        let mut view = self.view.lock();
        if let Some(guard) =
            accepted_guard.filter(|guard| guard.height >= view.accepted_guard.height)
        {
            view.accepted_guard = guard;
        }
        for payment in payments {
            let payment = PaymentReceipt {
                is_repeated: true,
                ..*payment
            };
            let block = view.blocks.entry(payment.height()).or_default();
            if block
                .insert(payment.receipt.cursor.index, payment)
                .is_none()
            {
                let results = view.results.entry(payment.payment.reference);
                results
                    .or_insert_with(|| Vec::with_capacity(1))
                    .push(payment);
            }
        }
    }

    /// Writes verified `payments` to the record, and leaves its position unchanged. Returns whether it
    /// lacked any.
    pub fn store_payments(&self, payments: &[PaymentReceipt]) -> Result<bool, OutboxError> {
        if payments.is_empty() {
            return Ok(false);
        }
        let (mut writer, anchors) = (self.writer.lock(), self.anchors.lock().clone());
        let added_count =
            writer.add_payments(payments, |_, metadata| metadata.add_anchors(&anchors))?;
        Ok(added_count > 0)
    }

    /// See [`Record::store_gap_scan`].
    pub fn store_gap_scan(
        &self,
        validator: ValidatorId,
        scan: Option<GapScan>,
        salt: [u8; 32],
    ) -> Result<(), OutboxError> {
        self.writer.lock().store_gap_scan(validator, scan, salt)
    }

    /// Notes that every payment above `start_height` and up to `end_height` has been added.
    pub fn complete_range(&self, start_height: Height, end_height: Height) {
        let mut view = self.view.lock();
        if (start_height..end_height).contains(&view.complete_height) {
            view.complete_height = end_height;
        }
    }

    /// Returns whether the history reaches `end` of the reference log, as it does if it has that
    /// many payments.
    pub fn complete_by_count(&self, end: Guard, log_start: Height) -> Result<bool, OutboxError> {
        let mut view = self.view.lock();
        let progress = view.read_record(&[])?.progress;
        let stored = progress.position;
        // No count covers the payments below `log_start`.
        if view.complete_height.next() < log_start {
            return Ok(false);
        }
        if progress.confirmed.height > end.height {
            return Ok(progress.confirmed.reference_count >= end.reference_count);
        }
        if stored.height > end.height {
            // Another process has moved the position. Its later payments must not offset an omitted one.
            drop(view);
            let count = self.writer.lock().count_payments_until(end.height)?;
            return Ok(count >= Some(end.reference_count));
        }
        let is_complete =
            advance_position(stored, end.height, log_start, &view.get_block_sizes()) == end;
        if is_complete {
            view.complete_height = view.complete_height.max(end.height);
        }
        Ok(is_complete)
    }

    pub fn set_confirmed_end(&self, end: Guard) {
        self.view.lock().confirmed_end = end;
    }

    pub fn count_unsaved_references(&self) -> usize {
        self.view.lock().results.len()
    }

    /// Moves the payments of the complete range to the record, if it has at least `min_count`.
    pub fn flush_payments(&self, min_count: usize, log_start: Height) -> Result<(), OutboxError> {
        let mut writer = self.writer.lock();
        let view = self.view.lock();
        let (heights, accepted) = (view.base_height..view.complete_height, view.accepted_guard);
        let blocks = view.blocks.range(..=heights.end).map(|(_, block)| block);
        let payment_count: usize = blocks.clone().map(BTreeMap::len).sum();
        if payment_count < min_count || (payment_count == 0 && heights.is_empty()) {
            return Ok(());
        }
        let mut payments = Vec::with_capacity(payment_count);
        payments.extend(blocks.flat_map(BTreeMap::values));
        let sizes = view.get_block_sizes();
        drop(view);
        let anchors = self.anchors.lock().clone();
        writer.add_payments(&payments, |progress, metadata| {
            metadata.add_anchors(&anchors);
            let stored = progress.position;
            if !heights.contains(&stored.height) {
                return;
            }
            progress.position = advance_position(stored, heights.end, log_start, &sizes);
            if (stored.height..=heights.end).contains(&accepted.height)
                && advance_position(stored, accepted.height, log_start, &sizes) == accepted
            {
                progress.confirmed = accepted;
            }
            // The blocks below `log_start` are only read from enough validators to include an honest one.
            let merged_height = heights.end.min(log_start.previous());
            progress.confirmed.height = progress.confirmed.height.max(merged_height);
        })?;
        for (height, _) in sizes.range(..=heights.end) {
            let mut view = self.view.lock();
            view.base_height = view.base_height.max(heights.end);
            for payment in view.blocks.remove(height).unwrap_or_default().values() {
                if let Entry::Occupied(mut entry) = view.results.entry(payment.payment.reference) {
                    entry.get_mut().retain(|other| other != payment);
                    if entry.get().is_empty() {
                        entry.remove();
                    }
                }
            }
        }
        Ok(())
    }

    /// Writes every payment in memory to the record. Those above the complete range were acknowledged,
    /// and the feed may not have them later.
    pub fn save_payments(&self, log_start: Height) -> Result<(), OutboxError> {
        self.flush_payments(0, log_start)?;
        let payments = Vec::from_iter(self.view.lock().results.values().flatten().copied());
        self.store_payments(&payments).map(drop)
    }

    /// Runs `edit` in one transaction with the listing of the payments above `start_height`. The history
    /// then continues at the record's position.
    pub fn edit_progress<T>(
        &self,
        start_height: Height,
        log_start: Height,
        edit: impl Fn(&mut Progress, &Inventory) -> T,
    ) -> Result<T, OutboxError> {
        self.save_payments(log_start)?;
        let (mut writer, anchors) = (self.writer.lock(), self.anchors.lock().clone());
        let result = writer.edit_root(start_height, |progress, metadata, cursors| {
            metadata.add_anchors(&anchors);
            let inventory = Inventory {
                cursors,
                imports: self.list_import_cursors(start_height)?,
                log_start,
            };
            Ok(edit(progress, &inventory))
        })?;
        self.reset_view().and(result)
    }

    fn reset_view(&self) -> Result<(), OutboxError> {
        let mut view = self.view.lock();
        (view.base_height, view.complete_height) = (Height(0), Height(0));
        view.read_record(&[]).map(drop)
    }

    pub fn read_restarts(&self) -> Result<RestartHistory, OutboxError> {
        self.view.lock().reader.read_restarts()
    }

    pub fn store_restarts(&self, restarts: &RestartHistory) -> Result<(), OutboxError> {
        let (mut writer, anchors) = (self.writer.lock(), self.anchors.lock().clone());
        writer.store_restarts(restarts, &anchors)
    }

    /// See [`Record::remove_blocks`].
    pub fn remove_blocks(&self, rollback: &Rollback) -> Result<bool, OutboxError> {
        let (mut writer, anchors) = (self.writer.lock(), self.anchors.lock().clone());
        let is_applied = writer.remove_blocks(rollback, &anchors)?;
        self.reset_view().map(|()| is_applied)
    }
}
