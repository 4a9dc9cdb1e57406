//! Makes in-memory changes durable: segments, then headers, then the commit.
//!
//! The indexes are rebuildable, so a typical flush does not sync them. The location index is
//! durable for all segments but the last, so a flush of backfilled blocks does sync it.

use std::sync::Arc;

use saltmarsh_types::Header;

use super::commit::{Commit, CommitFiles};
use super::segment::{SegmentKind, SegmentWriter};
use super::{BlockStore, Layer, MUTABLE_DIRECTORY};
use crate::{Result, StorageError};

/// The state that only the flushing thread uses.
pub(super) struct Writer {
    pub commit_files: CommitFiles,
    pub last_commit: Commit,
    pub segments: SegmentWriter,
    /// The first failed write, which every later one reports again.
    pub failure: Option<StorageError>,
}

impl BlockStore {
    /// Atomically makes every earlier change durable and returns the durable tip.
    pub fn flush(&self) -> Result<Header> {
        self.run_write(|writer| self.flush_layers(writer))
    }

    pub(super) fn run_write<T>(&self, write: impl FnOnce(&mut Writer) -> Result<T>) -> Result<T> {
        let writer = &mut *self.0.writer.lock();
        if let Some(failure) = &writer.failure {
            return Err(failure.build_repetition(MUTABLE_DIRECTORY));
        }
        write(writer)
            .inspect_err(|error| writer.failure = Some(error.build_repetition(MUTABLE_DIRECTORY)))
    }

    pub(super) fn flush_layers(&self, writer: &mut Writer) -> Result<Header> {
        let (chain, layers) = {
            let state = &mut *self.0.state.lock();
            state
                .frozen_layers
                .push(Arc::new(std::mem::take(&mut state.tail)));
            (state.chain.clone(), state.frozen_layers.clone())
        };
        let (tail, backfilled) = layers.split_last().expect("the tail is a layer");
        for layer in backfilled {
            self.write_layer(&mut writer.segments, layer, SegmentKind::Backfilled)?;
        }
        self.write_layer(&mut writer.segments, tail, SegmentKind::Appended)?;
        if layers.iter().any(|layer| !layer.headers.is_empty()) {
            self.0.headers.sync()?;
        }
        for validators in layers
            .iter()
            .flat_map(|layer| layer.validator_sets.values())
        {
            writer.commit_files.record_validator_set(validators);
        }
        let mut synced_location_count = writer.last_commit.synced_location_count;
        if writer.segments.end.segment_id != writer.last_commit.segments_end.segment_id
            || backfilled.iter().any(|layer| !layer.blocks.is_empty())
        {
            synced_location_count = self.0.locations.get_slot_count()?;
            self.0.locations.sync()?;
        }
        let commit = Commit {
            chain,
            segments_start: writer.segments.start,
            segments_end: writer.segments.end,
            synced_location_count,
        };
        if commit != writer.last_commit {
            writer
                .commit_files
                .write_commit(&self.0.directory, &commit)?;
            writer.last_commit = commit;
        }

        // Backfilled blocks are not worth caching.
        for block in tail.blocks.values() {
            self.cache_block(block);
        }
        let tip = writer.last_commit.chain.tip.clone();
        let mut state = self.0.state.lock();
        state.frozen_layers.drain(..layers.len());
        state.durable_tip = tip.clone();
        state.segment_ids = writer.segments.start.segment_id..writer.segments.end.segment_id;
        state.segment_bytes = writer.segments.get_retained_bytes();
        Ok(tip)
    }

    fn write_layer(
        &self,
        segments: &mut SegmentWriter,
        layer: &Layer,
        kind: SegmentKind,
    ) -> Result<()> {
        let shared = &*self.0;
        let locations = segments.append_blocks(
            &shared.directory,
            &shared.config,
            kind,
            layer.blocks.values(),
        )?;
        shared.locations.write_slots(&locations)?;
        shared.headers.write_headers(&layer.headers)?;
        shared.history.write_slots(&layer.history_nodes)?;
        if layer.has_base {
            shared.history.sync()?;
        }
        self.write_epoch_files(layer)
    }

    /// Returns the total size of the retained segments.
    pub fn get_segment_bytes(&self) -> u64 {
        self.0.state.lock().segment_bytes
    }
}
