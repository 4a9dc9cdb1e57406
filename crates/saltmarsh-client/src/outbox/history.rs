//! The known final payments: those in the record, and the recent ones in memory.
//!
//! Invariant: a lookup's guard counts exactly the payments that the same lookup searched. So if
//! the record is replaced, deleted or shared, the guard changes with it, and the chain judges it.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Included};
use std::ops::RangeInclusive;
use std::path::Path;

use foldhash::HashMap;
use parking_lot::Mutex;
use saltmarsh_api::files::{FileError, replace_private_file};
use saltmarsh_types::{Guard, Height, Reference, RestartHistory, ValidatorId};

use super::anchor::{Anchor, KnownAnchors};
use super::error::OutboxError;
use super::imports::ImportDirectory;
use super::payment::PaymentReceipt;
use super::record::{ContentSearch, GapScan, Metadata, Progress, Record, Rollback, Snapshot};
use crate::reference::find_former_reference;

/// Of a file in the [`ImportDirectory`] with final payments.
pub(super) const PAYMENTS_EXTENSION: &str = "payments";

pub(super) struct Lookup {
    /// All payments of each requested reference, in any order.
    pub results: Vec<Vec<PaymentReceipt>>,
    pub metadata: Metadata,
    pub guard: Guard,
    /// That of the record. `guard` also covers the payments in memory.
    pub progress: Progress,
    /// See [`KnownAnchors::unproven_height`].
    pub unproven_height: Height,
    /// See [`Snapshot::salt`].
    pub salt: [u8; 32],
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
    /// The last guard that the chain accepted.
    accepted_guard: Guard,
    /// The record's salt and number of imports when it last had all of them.
    complete_imports: Option<([u8; 32], usize)>,
}

fn derive_import_id(path: &Path) -> u64 {
    let name = path.file_name().unwrap_or_default();
    let digest = saltmarsh_crypto::hash_bytes(name.as_encoded_bytes());
    u64::from_be_bytes(std::array::from_fn(|index| digest.0[index]))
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
            .filter_map(|(index, &reference)| Some((index, find_former_reference(reference)?)))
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
        let (sizes, known_height) = (view.get_block_sizes(), self.anchors.lock().unproven_height);
        Ok(Lookup {
            results,
            guard: advance_position(progress.position, view.complete_height, log_start, &sizes),
            progress,
            unproven_height: known_height.max(snapshot.metadata.unproven_height),
            salt: snapshot.salt,
            metadata: snapshot.metadata,
        })
    }

    /// Runs `query` on the record, and then shows it the payments in memory, some of which can be in the
    /// record too. `query` returns the record's position. The result is the height up to which it has
    /// seen all payments.
    fn query_payments<T>(
        &self,
        state: &mut T,
        query: impl FnOnce(&mut Record, &mut T) -> Result<Guard, OutboxError>,
        visit_payment: impl Fn(&mut T, &PaymentReceipt),
    ) -> Result<Height, OutboxError> {
        // The lock keeps payments from moving from the view to the record.
        let mut writer = self.writer.lock();
        let stored_height = query(&mut writer, state)?.height;
        let view = self.view.lock();
        for payment in view.blocks.values().flat_map(BTreeMap::values) {
            visit_payment(state, payment);
        }
        Ok(match stored_height >= view.base_height {
            true => stored_height.max(view.complete_height),
            false => stored_height,
        })
    }

    /// Returns the height up to which `search` has seen all payments.
    pub fn search_contents(&self, search: &mut ContentSearch) -> Result<Height, OutboxError> {
        self.query_payments(search, Record::search_contents, ContentSearch::add_payment)
    }

    /// Sets `payments` to the registrations. Returns the height up to which they are complete.
    pub fn list_registrations(
        &self,
        payments: &mut Vec<PaymentReceipt>,
    ) -> Result<Height, OutboxError> {
        self.collect_payments(
            payments,
            Record::list_registrations,
            PaymentReceipt::is_registration,
        )
    }

    /// Sets `payments` to those from `min_height` for which `is_match` holds. Returns the height up to
    /// which they are complete.
    pub fn list_payments(
        &self,
        min_height: Height,
        is_match: impl Fn(&PaymentReceipt) -> bool,
        payments: &mut Vec<PaymentReceipt>,
    ) -> Result<Height, OutboxError> {
        let is_match = |found: &PaymentReceipt| found.height() >= min_height && is_match(found);
        self.collect_payments(
            payments,
            |record| record.list_payments(min_height, is_match),
            is_match,
        )
    }

    /// Sets `payments` to the result of `query` and the matches in memory, in the order of the chain.
    fn collect_payments(
        &self,
        payments: &mut Vec<PaymentReceipt>,
        query: impl FnOnce(&mut Record) -> Result<(Vec<PaymentReceipt>, Guard), OutboxError>,
        is_match: impl Fn(&PaymentReceipt) -> bool,
    ) -> Result<Height, OutboxError> {
        let query = |record: &mut Record, payments: &mut Vec<_>| {
            let position;
            (*payments, position) = query(record)?;
            Ok(position)
        };
        let height = self.query_payments(payments, query, |payments, payment| {
            payments.extend(Some(payment).filter(|payment| is_match(payment)));
        })?;
        payments.sort_by_key(|found| (found.receipt.cursor, found.payment.reference));
        payments.dedup();
        Ok(height)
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

    /// Replaces the scan of `validator`. Does nothing if the record was created again after the scan
    /// began, and so has another `salt`.
    pub fn store_gap_scan(
        &self,
        validator: ValidatorId,
        scan: Option<GapScan>,
        salt: [u8; 32],
    ) -> Result<(), OutboxError> {
        self.writer.lock().edit_root(salt, None, |_, metadata, _| {
            let scans = &mut metadata.gap_scans;
            scans.retain(|other| other.validator != validator);
            scans.extend(scan);
        })?;
        Ok(())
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
        let stored = view.read_record(&[])?.progress.position;
        // No count covers the payments below `log_start`.
        let is_complete = view.complete_height.next() >= log_start
            && match stored.height > end.height {
                true => stored.reference_count >= end.reference_count,
                false => {
                    advance_position(stored, end.height, log_start, &view.get_block_sizes()) == end
                }
            };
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

    /// Writes to the record directly, if it still has `salt`. The history then continues at the
    /// record's position.
    pub fn edit_record(
        &self,
        salt: [u8; 32],
        log_start: Height,
        edit_progress: impl Fn(&mut Progress),
    ) -> Result<(), OutboxError> {
        let edit_progress = |progress: &mut Progress, _| edit_progress(progress);
        self.recount_payments(salt, log_start, None, edit_progress)
            .map(drop)
    }

    /// Like [`Self::edit_record`]. `edit_progress` also gets the number of payments at `heights`, which
    /// is the result.
    pub fn recount_payments(
        &self,
        salt: [u8; 32],
        log_start: Height,
        heights: Option<RangeInclusive<Height>>,
        edit_progress: impl Fn(&mut Progress, u64),
    ) -> Result<u64, OutboxError> {
        self.flush_payments(0, log_start)?;
        // The feed may no longer have the acknowledged payments above the complete range.
        let payments = Vec::from_iter(self.view.lock().results.values().flatten().copied());
        self.store_payments(&payments)?;
        let (mut writer, anchors) = (self.writer.lock(), self.anchors.lock().clone());
        let count = writer.edit_root(salt, heights, |progress, metadata, count| {
            metadata.add_anchors(&anchors);
            edit_progress(progress, count);
        })?;
        self.reset_view().map(|()| count)
    }

    fn reset_view(&self) -> Result<(), OutboxError> {
        let mut view = self.view.lock();
        (view.base_height, view.complete_height) = (Height(0), Height(0));
        view.read_record(&[]).map(drop)
    }

    pub fn import_payments(&self, payments: &[PaymentReceipt]) -> Result<(), OutboxError> {
        if !payments.is_empty() {
            let result = self.imports.write_items(PAYMENTS_EXTENSION, payments);
            result.map_err(|error| error.add_path(&self.imports.path))?;
        }
        self.load_imports()
    }

    /// Adds the imported payments that the record lacks.
    fn load_imports(&self) -> Result<(), OutboxError> {
        let mut writer = self.writer.lock();
        // A record has no lasting salt before its first write.
        writer.add_payments(&[], |_, _| {})?;
        loop {
            let Snapshot { metadata, salt, .. } = writer.find_payments(&[])?;
            let mut paths = self.imports.list_files(PAYMENTS_EXTENSION)?;
            paths.retain(|path| !metadata.import_ids.contains(&derive_import_id(path)));
            if paths.is_empty() {
                self.view.lock().complete_imports = Some((salt, metadata.import_ids.len()));
                return Ok(());
            }
            for path in paths {
                let payments: Vec<PaymentReceipt> = self.imports.read_items(&path)?;
                writer.add_payments(&payments, |_, metadata| {
                    metadata.import_ids.insert(derive_import_id(&path));
                    // The payments can be of two chains, so the highest block does not cover the others.
                    metadata.tips.extend(payments.iter().map(Anchor::from));
                })?;
            }
        }
    }

    /// Returns the record's tips, and every block that it names.
    ///
    /// The first call also saves the imports that release 0.3.0 kept only in the record, beside
    /// links to their directories. They are among the payments below `log_start`.
    pub fn list_blocks(
        &self,
        log_start: Height,
    ) -> Result<(BTreeSet<Anchor>, BTreeSet<Anchor>), OutboxError> {
        let exists = |path: &Path| {
            path.try_exists()
                .map_err(|error| FileError::io("read", path, error))
        };
        let marker_path = self.imports.path.join("saved-from-record");
        let should_save =
            exists(&self.imports.path.with_extension("imports"))? && !exists(&marker_path)?;
        let blocks = self.writer.lock().list_blocks(|mut payments| {
            if should_save {
                payments.retain(|payment| payment.height() < log_start);
                self.imports.write_items(PAYMENTS_EXTENSION, &payments)?;
            }
            Ok(())
        })?;
        if should_save && exists(&self.imports.path)? {
            replace_private_file(&marker_path, &[])?;
        }
        Ok(blocks)
    }

    pub fn read_restarts(&self) -> Result<RestartHistory, OutboxError> {
        self.view.lock().reader.read_restarts()
    }

    /// Stores `restarts`, and drops the record's entries from `reversed_height` on.
    pub fn apply_restarts(
        &self,
        restarts: &RestartHistory,
        reversed_height: Option<Height>,
        log_start: Height,
    ) -> Result<(), OutboxError> {
        let (mut writer, anchors) = (self.writer.lock(), self.anchors.lock().clone());
        writer.apply_restarts(restarts, reversed_height, &anchors, log_start)?;
        self.reset_view()
    }

    pub fn remove_blocks(&self, rollback: &Rollback, log_start: Height) -> Result<(), OutboxError> {
        let (mut writer, anchors) = (self.writer.lock(), self.anchors.lock().clone());
        writer.remove_blocks(rollback, &anchors, log_start)?;
        self.reset_view()
    }
}

#[cfg(test)]
mod tests {
    use saltmarsh_types::{Digest, NetworkId, ParticipantId};

    use super::*;

    #[test]
    fn a_position_above_the_end_of_the_log_with_a_lower_count_is_incomplete() {
        let directory = tempfile::tempdir().unwrap();
        let imports = ImportDirectory {
            path: directory.path().join("imports"),
            owner: (NetworkId(Digest([0; 32])), ParticipantId(0)),
        };
        let history = History::open(&directory.path().join("record.sqlite"), imports).unwrap();
        let log_start = Height(1);
        let salt = history.find_payments(&[], log_start).unwrap().salt;
        history
            .edit_record(salt, log_start, |progress| {
                progress.position.height = Height(20)
            })
            .unwrap();
        let payment = PaymentReceipt {
            payment: crate::outbox::payment::Payment {
                reference: crate::parse_reference("INV-1"),
                payer: saltmarsh_types::AccountId(0),
                payee: saltmarsh_types::AccountId(1),
                amount: 1,
            },
            receipt: crate::TransferReceipt {
                batch_key: saltmarsh_types::BatchKey {
                    id: saltmarsh_types::BatchId::new(0, [0; 10]),
                    participant: ParticipantId(0),
                },
                index: 0,
                cursor: saltmarsh_api::Cursor::from_height(Height(30)),
                timestamp_ms: 0,
                outcome: saltmarsh_types::Outcome::Settled,
            },
            is_repeated: true,
        };
        // The range of an empty map is not checked.
        history.add_payments(&[payment], None);
        let end = Guard {
            height: Height(10),
            reference_count: 1,
        };
        assert_eq!(history.complete_by_count(end, log_start), Ok(false));
    }
}
