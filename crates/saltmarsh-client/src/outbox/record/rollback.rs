//! Removes reversed blocks from the record. It keeps the other payments, which may be pruned.

use std::collections::BTreeSet;

use rusqlite::{Connection, TransactionBehavior};
use saltmarsh_types::Height;

use super::{Progress, Record, Result, Root, read_payment};
use crate::outbox::anchor::{Anchor, KnownAnchors};
use crate::outbox::index::Index;
use crate::outbox::{OutboxError, PaymentReceipt};

/// Bounds the memory of an operation on all payments.
pub(in crate::outbox) const PAYMENTS_PER_CHUNK: usize = 1 << 18;

pub(in crate::outbox) struct Rollback {
    /// The record's tips when its blocks were listed.
    pub tips: BTreeSet<Anchor>,
    pub reversed: BTreeSet<Anchor>,
    /// The chain has the record's blocks up to this height.
    pub height: Height,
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

impl Record {
    /// Returns the tips, and every block that the record names. `visit_chunk` gets all payments.
    pub fn list_blocks(
        &mut self,
        visit_chunk: impl Fn(Vec<PaymentReceipt>) -> Result<()>,
    ) -> Result<(BTreeSet<Anchor>, BTreeSet<Anchor>), OutboxError> {
        self.run_transaction(TransactionBehavior::Deferred, |connection, root, _| {
            let mut blocks = &root.metadata.tips | &root.metadata.ancestors;
            for chunk in read_chunks(connection, root.payment_count) {
                let chunk = chunk?;
                blocks.extend(chunk.iter().map(Anchor::from));
                visit_chunk(chunk)?;
            }
            Ok((root.metadata.tips.clone(), blocks))
        })
    }

    /// Does nothing if another process has already replaced the tips of `rollback`.
    pub fn remove_blocks(
        &mut self,
        rollback: &Rollback,
        known: &KnownAnchors,
        log_start: Height,
    ) -> Result<(), OutboxError> {
        self.run_transaction(
            TransactionBehavior::Immediate,
            |connection, root, filters| {
                if root.metadata.is_anchored && root.metadata.tips.is_disjoint(&rollback.reversed) {
                    return Ok(());
                }
                root.rewind_progress(connection, rollback.height, log_start)?;
                if !rollback.reversed.is_empty() {
                    connection.execute("DELETE FROM runs", [])?;
                    root.index = Index::default();
                    // A payment never gets a higher ID, so no unread one is overwritten.
                    for chunk in read_chunks(connection, std::mem::take(&mut root.payment_count)) {
                        let mut chunk = chunk?;
                        chunk.retain(|payment| !rollback.reversed.contains(&payment.into()));
                        root.insert_payments(connection, filters, &chunk)?;
                    }
                    let sql = "DELETE FROM payments WHERE id >= ?1";
                    connection.execute(sql, [root.payment_count.cast_signed()])?;
                    if !root.metadata.is_anchored && root.progress.gap_start.is_none() {
                        root.recount_position(connection, log_start)?;
                    }
                }
                let metadata = &mut root.metadata;
                metadata.is_anchored = true;
                metadata.gap_scans.clear();
                metadata.tips = &metadata.tips - &rollback.tips;
                metadata.ancestors = &metadata.ancestors - &rollback.reversed;
                metadata.add_anchors(known);
                root.write_rows(connection)
            },
        )
    }
}

impl Root {
    /// Replaces the counts that release 0.3.0 can have made of two chains. No part of the log stays
    /// confirmed, so a repair reads all of it if the chain has another count.
    fn recount_position(&mut self, connection: &Connection, log_start: Height) -> Result<()> {
        let Progress {
            position,
            confirmed,
            ..
        } = &mut self.progress;
        position.reference_count = 0;
        for chunk in read_chunks(connection, self.payment_count) {
            let mut chunk = chunk?;
            chunk.retain(|payment| (log_start..=position.height).contains(&payment.height()));
            position.reference_count += chunk.len() as u64;
        }
        confirmed.height = confirmed.height.min(log_start.previous());
        confirmed.reference_count = 0;
        Ok(())
    }

    fn rewind_progress(
        &mut self,
        connection: &Connection,
        height: Height,
        log_start: Height,
    ) -> Result<()> {
        let progress = &mut self.progress;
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
            for chunk in read_chunks(connection, self.payment_count) {
                let mut chunk = chunk?;
                chunk.retain(|payment| heights.contains(&payment.height()));
                guard.reference_count = guard.reference_count.saturating_sub(chunk.len() as u64);
            }
            guard.height = height;
        }
        Ok(())
    }
}
