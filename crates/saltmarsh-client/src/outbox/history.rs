//! The known final payments: those in the record, and the recent ones in memory.
//!
//! Invariant: a lookup's guard counts exactly the payments that the same lookup searched. So if
//! the record is replaced, deleted or shared, the guard changes with it, and the chain judges it.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Included};
use std::path::Path;

use foldhash::HashMap;
use parking_lot::Mutex;
use saltmarsh_types::{Guard, Height, Reference};

use super::record::{Owner, Progress, Record};
use super::{OutboxError, PaymentReceipt};

pub(super) struct Lookup {
    pub results: Vec<Option<PaymentReceipt>>,
    pub guard: Guard,
    /// See [`Progress::gap_start`].
    pub gap_start: Option<Guard>,
    /// See [`Progress::gap_end`].
    pub gap_end: Height,
}

/// Its methods block. `log_start` is the first height with protocol version 3, or the maximum.
pub(super) struct History {
    /// Locked before `view`. Lookups continue while it writes.
    writer: Mutex<Record>,
    view: Mutex<View>,
}

struct View {
    reader: Record,
    /// The payments that may be missing from the record, by height and index in the block.
    blocks: BTreeMap<Height, BTreeMap<u16, PaymentReceipt>>,
    /// The result of each reference in `blocks`.
    results: HashMap<Reference, PaymentReceipt>,
    /// `blocks` has every payment above this height, up to `complete_height`.
    base_height: Height,
    complete_height: Height,
    /// The last guard that the chain accepted.
    accepted_guard: Guard,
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
    fn read_record(
        &mut self,
        references: &[Reference],
    ) -> Result<(Vec<Option<PaymentReceipt>>, Progress), OutboxError> {
        let (results, progress) = self.reader.find_payments(references)?;
        let stored_height = progress.position.height;
        if !(self.base_height..=self.complete_height).contains(&stored_height) {
            (self.base_height, self.complete_height) = (stored_height, stored_height);
        }
        Ok((results, progress))
    }

    fn get_block_sizes(&self) -> BTreeMap<Height, u64> {
        self.blocks
            .iter()
            .map(|(&height, block)| (height, block.len() as u64))
            .collect()
    }
}

impl History {
    pub fn open(path: &Path, owner: Owner) -> Result<Self, OutboxError> {
        let mut view = View {
            reader: Record::new(path.into(), owner),
            blocks: BTreeMap::new(),
            results: HashMap::default(),
            base_height: Height(0),
            complete_height: Height(0),
            accepted_guard: Guard::default(),
        };
        view.read_record(&[])?;
        Ok(Self {
            writer: Mutex::new(Record::new(path.into(), owner)),
            view: Mutex::new(view),
        })
    }

    pub fn find_payments(
        &self,
        references: &[Reference],
        log_start: Height,
    ) -> Result<Lookup, OutboxError> {
        let mut view = self.view.lock();
        let (mut results, progress) = view.read_record(references)?;
        for (result, reference) in results.iter_mut().zip(references) {
            let candidates = result.iter().chain(view.results.get(reference));
            *result = PaymentReceipt::select_result(candidates.copied());
        }
        let sizes = view.get_block_sizes();
        Ok(Lookup {
            results,
            guard: advance_position(progress.position, view.complete_height, log_start, &sizes),
            gap_start: progress.gap_start,
            gap_end: progress.gap_end,
        })
    }

    /// `payments` are verified, and `accepted_guard` is that of the batch in which they executed.
    pub fn add_payments(&self, payments: &[PaymentReceipt], accepted_guard: Option<Guard>) {
        let mut view = self.view.lock();
        view.accepted_guard = accepted_guard.unwrap_or(view.accepted_guard);
        for payment in payments {
            let payment = PaymentReceipt {
                is_repeated: true,
                ..*payment
            };
            let block = view.blocks.entry(payment.height()).or_default();
            block.insert(payment.receipt.cursor.index, payment);
            let result = view
                .results
                .entry(payment.payment.reference)
                .or_insert(payment);
            *result = PaymentReceipt::select_result([*result, payment]).unwrap_or(payment);
        }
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
        let stored = view.read_record(&[])?.1.position;
        // No count covers the payments below `log_start`.
        let is_complete = view.complete_height.next() >= log_start
            && (stored.height > end.height
                || advance_position(stored, end.height, log_start, &view.get_block_sizes()) == end);
        if is_complete {
            view.complete_height = view.complete_height.max(end.height);
        }
        Ok(is_complete)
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
        writer.add_payments(&payments, |progress| {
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
                if view.results.get(&payment.payment.reference) == Some(payment) {
                    view.results.remove(&payment.payment.reference);
                }
            }
        }
        Ok(())
    }

    /// Writes to the record directly. The history then continues at the record's position.
    pub fn edit_record(
        &self,
        payments: &[PaymentReceipt],
        log_start: Height,
        edit_progress: impl Fn(&mut Progress),
    ) -> Result<(), OutboxError> {
        self.flush_payments(0, log_start)?;
        let mut writer = self.writer.lock();
        writer.add_payments(payments, edit_progress)?;
        let mut view = self.view.lock();
        (view.base_height, view.complete_height) = (Height(0), Height(0));
        view.read_record(&[]).map(drop)
    }
}
