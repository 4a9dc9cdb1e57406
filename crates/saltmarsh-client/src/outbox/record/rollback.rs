//! Removes reversed blocks from the record. It keeps the other payments, which may be pruned.

use std::collections::BTreeSet;

use rusqlite::{Connection, TransactionBehavior};
use saltmarsh_api::Cursor;
use saltmarsh_types::{Height, RestartHistory};

use super::contents::ContentIndex;
use super::rows::{Result, read_payment, read_row, write_row};
use super::{Progress, Record, Root};
use crate::outbox::anchor::{Anchor, KnownAnchors};
use crate::outbox::error::OutboxError;
use crate::outbox::index::{FilterCache, Index};
use crate::outbox::payment::PaymentReceipt;

/// Bounds the memory of an operation on all payments.
pub(in crate::outbox) const PAYMENTS_PER_CHUNK: usize = 1 << 18;

/// The blocks that the record names at one time.
pub(in crate::outbox) struct BlockListing {
    pub is_anchored: bool,
    pub tips: BTreeSet<Anchor>,
    pub ancestors: BTreeSet<Anchor>,
    pub payment_blocks: BTreeSet<Anchor>,
    payment_count: u64,
}

pub(in crate::outbox) struct Rollback {
    /// The blocks that were compared with the chain.
    pub listing: BlockListing,
    pub reversed: BTreeSet<Anchor>,
}

/// Tells which of the record's transfers the reference log has.
pub(in crate::outbox) struct LogBounds {
    /// The first height of the log.
    pub start_height: Height,
    /// An imported transfer may have had no reference, and so no entry in the log.
    pub imports: BTreeSet<Cursor>,
}

fn read_chunks(
    connection: &Connection,
    payment_count: u64,
) -> impl Iterator<Item = Result<Vec<PaymentReceipt>>> {
    (0..payment_count)
        .step_by(PAYMENTS_PER_CHUNK)
        .map(move |first_id| {
            let ids = (first_id..payment_count).take(PAYMENTS_PER_CHUNK);
            ids.map(|id| read_payment(connection, id)).collect()
        })
}

fn read_restarts(connection: &Connection) -> Result<RestartHistory> {
    match connection
        .prepare_cached("SELECT id FROM restarts")?
        .exists([])?
    {
        true => read_row(
            connection,
            "SELECT checksum, data FROM restarts WHERE id = ?1",
            0,
        ),
        false => Ok(RestartHistory::default()),
    }
}

impl Record {
    /// Returns the restarts that the record has applied.
    pub fn read_restarts(&mut self) -> Result<RestartHistory, OutboxError> {
        self.run_transaction(TransactionBehavior::Deferred, |connection, _, _| {
            read_restarts(connection)
        })
    }

    /// Stores `restarts`, and drops the entries from `reversed_height` on. Does nothing if another
    /// process has already stored them.
    pub fn apply_restarts(
        &mut self,
        restarts: &RestartHistory,
        reversed_height: Option<Height>,
        known: &KnownAnchors,
        log: &LogBounds,
    ) -> Result<(), OutboxError> {
        self.run_transaction(
            TransactionBehavior::Immediate,
            |connection, root, filters| {
                if read_restarts(connection)?
                    .records()
                    .starts_with(restarts.records())
                {
                    return Ok(());
                }
                write_row(
                    connection,
                    "REPLACE INTO restarts VALUES (?1, ?2, ?3)",
                    0,
                    restarts,
                )?;
                // Each block of a record without anchors is compared with the chain instead.
                if let Some(height) = reversed_height.filter(|_| root.metadata.is_anchored) {
                    root.rewind_progress(connection, height.previous(), log)?;
                    let mut last_block = None;
                    root.retain_payments(connection, filters, |payment| {
                        let block =
                            Some(Anchor::from(payment)).filter(|block| block.height < height);
                        last_block = last_block.max(block);
                        block.is_some()
                    })?;
                    let metadata = &mut root.metadata;
                    metadata.tips.retain(|anchor| anchor.height < height);
                    metadata.ancestors.retain(|anchor| anchor.height < height);
                    // A restart without a record can have reversed the remaining blocks.
                    metadata.tips.extend(metadata.ancestors.last().copied());
                    metadata.tips.extend(last_block);
                    metadata.unproven_height = metadata.unproven_height.min(height.previous());
                    // Imported payments can be of either chain, so they are added and compared again.
                    metadata.import_ids.clear();
                    metadata.gap_scans.clear();
                }
                root.metadata.add_anchors(known);
                root.write_rows(connection)
            },
        )
    }

    /// `visit_chunk` gets all payments.
    pub fn list_blocks(
        &mut self,
        visit_chunk: impl Fn(Vec<PaymentReceipt>) -> Result<()>,
    ) -> Result<BlockListing, OutboxError> {
        self.run_transaction(TransactionBehavior::Deferred, |connection, root, _| {
            root.list_blocks(connection, &visit_chunk)
        })
    }

    /// Removes the reversed payments, and moves the position to the start of the chain. Does nothing
    /// if the record's payments have changed since `rollback.listing`.
    pub fn remove_blocks(
        &mut self,
        rollback: &Rollback,
        known: &KnownAnchors,
    ) -> Result<(), OutboxError> {
        self.run_transaction(
            TransactionBehavior::Immediate,
            |connection, root, filters| {
                // Another writer can add a payment of the reversed chain without adding a tip.
                let (current, listed) =
                    (root.list_blocks(connection, |_| Ok(()))?, &rollback.listing);
                if current.payment_count != listed.payment_count
                    || current.payment_blocks != listed.payment_blocks
                {
                    return Ok(());
                }
                // No anchor shows from which chain the position and the counts were read.
                root.progress = Progress::default();
                if !rollback.reversed.is_disjoint(&listed.payment_blocks) {
                    root.retain_payments(connection, filters, |payment| {
                        !rollback.reversed.contains(&payment.into())
                    })?;
                }
                let metadata = &mut root.metadata;
                metadata.is_anchored = true;
                metadata.gap_scans.clear();
                metadata.tips = &metadata.tips - &listed.tips;
                metadata.ancestors = &metadata.ancestors - &rollback.reversed;
                metadata.add_anchors(known);
                root.write_rows(connection)
            },
        )
    }
}

impl Root {
    fn list_blocks(
        &self,
        connection: &Connection,
        visit_chunk: impl Fn(Vec<PaymentReceipt>) -> Result<()>,
    ) -> Result<BlockListing> {
        let mut payment_blocks = BTreeSet::new();
        for chunk in read_chunks(connection, self.payment_count) {
            let chunk = chunk?;
            payment_blocks.extend(chunk.iter().map(Anchor::from));
            visit_chunk(chunk)?;
        }
        Ok(BlockListing {
            is_anchored: self.metadata.is_anchored,
            tips: self.metadata.tips.clone(),
            ancestors: self.metadata.ancestors.clone(),
            payment_blocks,
            payment_count: self.payment_count,
        })
    }

    /// Removes the other payments, and builds the indexes again.
    fn retain_payments(
        &mut self,
        connection: &Connection,
        filters: &mut FilterCache,
        mut should_retain: impl FnMut(&PaymentReceipt) -> bool,
    ) -> Result<()> {
        connection.execute("DELETE FROM runs", [])?;
        (self.index, self.contents) = (Index::default(), ContentIndex::default());
        // A payment never gets a higher ID, so no unread one is overwritten.
        for chunk in read_chunks(connection, std::mem::take(&mut self.payment_count)) {
            let mut chunk = chunk?;
            chunk.retain(&mut should_retain);
            self.insert_payments(connection, filters, &chunk)?;
        }
        let sql = "DELETE FROM payments WHERE id >= ?1";
        connection.execute(sql, [self.payment_count.cast_signed()])?;
        Ok(())
    }

    fn rewind_progress(
        &mut self,
        connection: &Connection,
        mut height: Height,
        log: &LogBounds,
    ) -> Result<()> {
        let (mut progress, log_start) = (self.progress, log.start_height);
        // The record does not show whether its count includes an import. Below the log, the count is 0.
        let heights = height.next().max(log_start)..=progress.position.height;
        if (log.imports.iter()).any(|cursor| heights.contains(&cursor.height)) {
            height = height.min(log_start.previous());
        }
        // A count from the end of a gap includes payments at unknown heights.
        if let Some(gap_start) = progress.gap_start.take_if(|_| height < progress.gap_end) {
            (progress.position, progress.confirmed) = (gap_start, gap_start);
            progress.gap_end = Height(0);
        }
        for guard in [&mut progress.position, &mut progress.confirmed] {
            if guard.height <= height {
                continue;
            }
            let heights = height.next().max(log_start)..=guard.height;
            let count = self.list_cursors(connection, &heights)?.len() as u64;
            guard.reference_count = guard.reference_count.saturating_sub(count);
            guard.height = height;
        }
        self.progress = progress;
        Ok(())
    }
}
