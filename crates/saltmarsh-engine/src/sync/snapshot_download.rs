//! The download of one snapshot. Verified chunks go straight to disk, where a restart finds them.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use saltmarsh_ledger::{Ledger, SnapshotManifest};
use saltmarsh_storage::{Result, SnapshotStore, StorageError};
use saltmarsh_types::{Encode, Header, Height};

use super::Step;
use super::import::ImportContent;
use super::message::Request;
use super::requester::{Purpose, Requester, Task};
use super::verify::Anchor;
use crate::Services;

pub(super) struct SnapshotDownload {
    /// The finalized header whose `state_root` authenticates the snapshot.
    anchor: Arc<Header>,
    manifest: Option<Arc<SnapshotManifest>>,
    missing_chunks: BTreeSet<u32>,
    pub progressed_at: Duration,
}

impl SnapshotDownload {
    pub fn new(now: Duration, anchor: &Header) -> Self {
        tracing::info!(
            height = anchor.checkpoint_height.0,
            "downloading a snapshot"
        );
        Self {
            anchor: Arc::new(anchor.clone()),
            manifest: None,
            missing_chunks: BTreeSet::new(),
            progressed_at: now,
        }
    }

    pub fn anchor(&self) -> &Arc<Header> {
        &self.anchor
    }

    /// Whether more than f of the peers that can be asked, or all of them, have refused the manifest.
    pub fn is_refused(&self, step: &Step, requester: &Requester) -> bool {
        !self.has_manifest()
            && requester.is_refused(
                step,
                Purpose::Snapshot,
                self.checkpoint_height(),
                |record| record.has_failed_since(self.progressed_at),
            )
    }

    pub fn checkpoint_height(&self) -> Height {
        self.anchor.checkpoint_height
    }

    /// Returns the number of stored chunks and the number of all chunks.
    pub fn count_chunks(&self) -> (usize, usize) {
        let chunk_count = self
            .manifest
            .as_ref()
            .map_or(0, |manifest| manifest.chunk_count());
        (chunk_count - self.missing_chunks.len(), chunk_count)
    }

    pub fn has_manifest(&self) -> bool {
        self.manifest.is_some()
    }

    pub fn is_complete(&self) -> bool {
        self.has_manifest() && self.missing_chunks.is_empty()
    }

    /// Adopts `manifest`, and the valid chunks that an interrupted download left in `snapshots`.
    pub fn set_manifest(
        &mut self,
        now: Duration,
        snapshots: &SnapshotStore,
        manifest: Arc<SnapshotManifest>,
    ) -> Result<()> {
        if self.manifest.is_some() || manifest.header().height != self.checkpoint_height() {
            return Ok(());
        }
        snapshots.begin_download(self.checkpoint_height(), &self.anchor.to_bytes())?;
        for index in 0..manifest.chunk_count() {
            let chunk = snapshots.read_chunk(self.checkpoint_height(), index as u32)?;
            if chunk.is_none_or(|chunk| manifest.verify_chunk(index, &chunk).is_err()) {
                self.missing_chunks.insert(index as u32);
            }
        }
        self.manifest = Some(manifest);
        self.progressed_at = now;
        Ok(())
    }

    pub fn store_chunk(
        &mut self,
        now: Duration,
        snapshots: &SnapshotStore,
        height: Height,
        index: u32,
        chunk: &[u8],
    ) -> Result<()> {
        if height == self.checkpoint_height() && self.missing_chunks.remove(&index) {
            snapshots.write_chunk(height, index, chunk)?;
            self.progressed_at = now;
        }
        Ok(())
    }

    pub fn list_tasks(&self, window_size: usize) -> Vec<Task> {
        let height = self.checkpoint_height();
        let build_task = |request, anchor| Task {
            purpose: Purpose::Snapshot,
            request,
            anchor,
            min_peer_height: height,
        };
        let Some(manifest) = &self.manifest else {
            return vec![build_task(
                Request::Manifest(height),
                Anchor::Header(self.anchor.clone()),
            )];
        };
        self.missing_chunks
            .iter()
            .take(window_size)
            .map(|&index| {
                build_task(
                    Request::Chunk { height, index },
                    Anchor::Manifest(manifest.clone()),
                )
            })
            .collect()
    }

    /// Commits the complete download and restores its ledger. Returns `None` if a stored chunk has
    /// been damaged or removed since it was verified.
    pub fn commit_snapshot(self, services: &Services) -> Result<Option<ImportContent>> {
        let height = self.checkpoint_height();
        let manifest = self.manifest.expect("the download is complete");
        let chunk_count = manifest.chunk_count() as u32;
        let mut read_result = Ok(());
        let chunks = (0..chunk_count).map_while(|index| {
            services
                .snapshots
                .read_chunk(height, index)
                .unwrap_or_else(|error| {
                    read_result = Err(error);
                    None
                })
        });
        let Ok(ledger) = Ledger::from_snapshot(services.genesis.clone(), &manifest, chunks) else {
            return read_result.map(|()| None);
        };
        match services
            .snapshots
            .commit_snapshot(height, &manifest.to_bytes(), chunk_count)
        {
            Err(StorageError::MissingChunk { .. }) => Ok(None),
            result => result.map(|()| Some(ImportContent::Snapshot(manifest, Box::new(ledger)))),
        }
    }
}
