//! Removes reversed blocks from the record. It keeps the other payments, which may be pruned.

use std::collections::BTreeSet;

use rusqlite::{Connection, TransactionBehavior};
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
    /// From this height, `reversed` has every block of `listing`, without a comparison.
    pub restart_height: Option<Height>,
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

    /// Does nothing if another process has already stored `restarts`.
    pub fn store_restarts(
        &mut self,
        restarts: &RestartHistory,
        known: &KnownAnchors,
    ) -> Result<(), OutboxError> {
        self.run_transaction(TransactionBehavior::Immediate, |connection, root, _| {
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
            root.metadata.add_anchors(known);
            root.write_rows(connection)
        })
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
    /// and returns false if the record's payments have changed since `rollback.listing`.
    pub fn remove_blocks(
        &mut self,
        rollback: &Rollback,
        known: &KnownAnchors,
    ) -> Result<bool, OutboxError> {
        self.run_transaction(
            TransactionBehavior::Immediate,
            |connection, root, filters| {
                // Another writer can add a payment of the reversed chain without adding a tip.
                let (current, listed) =
                    (root.list_blocks(connection, |_| Ok(()))?, &rollback.listing);
                if current.payment_count != listed.payment_count
                    || current.payment_blocks != listed.payment_blocks
                {
                    return Ok(false);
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
                if let Some(height) = rollback.restart_height {
                    metadata.unproven_height = metadata.unproven_height.min(height.previous());
                    // Imported payments can be of either chain, so they are added and compared again.
                    metadata.import_ids.clear();
                }
                metadata.add_anchors(known);
                root.write_rows(connection).map(|()| true)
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
}
