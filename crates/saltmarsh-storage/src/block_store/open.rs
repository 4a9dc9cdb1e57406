//! Opens a block store. Unless a file is damaged, only the slots of pruned windows and the listings
//! of the finalizations and the account index make the work depend on the chain's length.

use std::sync::Arc;

use parking_lot::Mutex;
use saltmarsh_types::{Digest, Genesis, Height, ProtocolVersion, RestartHistory};

use super::archive::Archive;
use super::commit::{ChainState, Commit, CommitFiles, get_unit_range};
use super::epochs::read_validator_set_file;
use super::flush::Writer;
use super::header_files::HeaderFiles;
use super::segment::{self, LOCATION_BYTES, SegmentBoundary, SegmentWriter};
use super::slot_file::SlotFile;
use super::{
    BlockStore, BlockStoreConfig, IMMUTABLE_DIRECTORIES, Lookup, MUTABLE_DIRECTORY, Shared,
    history, read_restart_history,
};
use crate::envelope::DataDirectory;
use crate::frame::Integrity;
use crate::{FileSystem, Result};

impl BlockStore {
    /// Opens the store, or creates one that holds the genesis block. `file_system` may be
    /// read-only. Check [`Self::is_tip_lowered`] before voting.
    ///
    /// # Errors
    /// Returns [`crate::StorageError::Mismatch`] for the store of another network, and
    /// [`crate::StorageError::Corrupt`] if its restart history is damaged.
    pub fn open(
        file_system: Arc<dyn FileSystem>,
        genesis: &Genesis,
        config: BlockStoreConfig,
    ) -> Result<Self> {
        let restart_history = read_restart_history(&file_system, *genesis.network_id())?;
        Self::open_with_history(file_system, genesis, config, restart_history)
    }

    /// Like [`Self::open`], with `restart_history` instead of the stored one, which may be damaged.
    pub fn open_with_history(
        file_system: Arc<dyn FileSystem>,
        genesis: &Genesis,
        config: BlockStoreConfig,
        restart_history: RestartHistory,
    ) -> Result<Self> {
        let subdirectories = [IMMUTABLE_DIRECTORIES.as_slice(), &[MUTABLE_DIRECTORY]].concat();
        let directory = DataDirectory::open(file_system, *genesis.network_id(), &subdirectories)?;
        let restart_history = Arc::new(restart_history);
        let has_restarts = !restart_history.records().is_empty();
        let (mut commit_files, commit, integrity) = CommitFiles::open(&directory, has_restarts)?;
        commit_files.record_validator_set(genesis.validator_set());
        // An earlier release stores the set that it cannot execute, and then exits.
        let epochs = commit
            .as_ref()
            .and_then(|commit| commit.chain.validator_set_epochs.last());
        if let Some(Ok(Some(set))) =
            epochs.map(|epochs| read_validator_set_file(&directory, epochs.end - 1))
        {
            commit_files.record_validator_set(&set);
        }
        let shared = Arc::new(Shared {
            config,
            checkpoint_schedule: genesis
                .parameters()
                .get_checkpoint_schedule(ProtocolVersion::V2),
            genesis_header: genesis.build_block().header,
            genesis_validator_set: genesis.validator_set().clone(),
            restart_history: restart_history.clone(),
            headers: HeaderFiles::open(&directory)?,
            locations: SlotFile::open(
                &directory,
                "blocks/locations.index",
                b"SM1:LOCS",
                LOCATION_BYTES,
            )?,
            history: SlotFile::open(
                &directory,
                "blocks/history.index",
                b"SM1:HIST",
                size_of::<Digest>(),
            )?,
            archive: Arc::new(Archive::open(&directory, restart_history, &config)?),
            state: Mutex::default(),
            cache: Mutex::default(),
            writer: Mutex::new(Writer {
                commit_files,
                last_commit: Commit::default(),
                segments: SegmentWriter::default(),
                failure: None,
            }),
            directory,
        });
        let store = Self(shared, None);
        let mut commit = match commit {
            Some(commit) => commit,
            None => store.reconstruct_commit()?,
        };
        commit.chain.is_tip_lowered |= integrity == Integrity::Damaged;
        store.restore_locations(&mut commit)?;
        store.0.archive.load_catalogs(&mut commit.chain)?;
        store.install_commit(commit)?;
        Ok(store)
    }

    /// Makes `commit` the durable and the in-memory state.
    fn install_commit(&self, commit: Commit) -> Result<()> {
        let shared = &*self.0;
        for slot_file in shared.headers.list_slot_files().chain([&shared.history]) {
            if !slot_file.was_initialized {
                slot_file.set_initialized(true)?;
            }
        }
        shared
            .history
            .write_slots(&history::list_peak_slots(&commit.chain.frontier).collect())?;
        {
            let mut state = shared.state.lock();
            state.tip_digest = commit.chain.tip.compute_digest();
            state.chain = commit.chain.clone();
            state.segment_ids = commit.segments_start.segment_id..commit.segments_end.segment_id;
            state.schedule_segment_scan(0);
        }
        self.run_write(|writer| {
            if !shared.directory.file_system.is_read_only() {
                writer
                    .commit_files
                    .replace_files(&shared.directory, &commit)?;
                // After damage to the commits, those files may be the only evidence of final blocks.
                if !commit.chain.is_tip_lowered {
                    self.remove_uncommitted_finalizations(&commit.chain)?;
                    // Later writes of these nodes are not synced, and can be of another chain.
                    let first_index = history::get_slot_index(0, commit.chain.tip.height.next().0);
                    shared.history.erase_slots_from(first_index)?;
                }
                self.remove_account_indexes_above(commit.chain.tip.height)?;
                self.resume_pruning(commit.segments_start.segment_id)?;
            }
            writer.segments.start = commit.segments_start;
            writer.segments.end = commit.segments_end;
            writer.last_commit = commit;
            self.flush_layers(writer).map(drop)
        })
    }

    /// Indexes the last segment, or all segments if the location index is missing or truncated.
    fn restore_locations(&self, commit: &mut Commit) -> Result<()> {
        let Shared {
            directory,
            locations,
            ..
        } = &*self.0;
        let mut segment_ids = commit.segments_start.segment_id..commit.segments_end.segment_id;
        if locations.was_initialized && locations.get_slot_count()? >= commit.synced_location_count
        {
            return segment_ids.next_back().map_or(Ok(()), |id| {
                locations.write_slots(&segment::scan_segment(directory, id)?)
            });
        }
        // After a failed sync, the index can read as uninitialized although it is not on disk.
        locations.set_initialized(false)?;
        for segment_id in segment_ids {
            let segment_locations = segment::scan_segment(directory, segment_id)?;
            locations.write_slots(&segment_locations)?;
            // The damage may have been in the index. If not, the next read records it again.
            let chain = &mut commit.chain;
            for &height in segment_locations.keys() {
                if chain.corrupt_heights.contains(&height)
                    && !chain.missing_headers.contains(&height)
                {
                    chain.corrupt_heights.remove(get_unit_range(height));
                    chain.missing_payloads.remove(get_unit_range(height));
                }
            }
        }
        locations.sync()?;
        commit.synced_location_count = locations.get_slot_count()?;
        locations.set_initialized(true)
    }

    /// Derives a commit from the other files: its tip is the last permanent finalization, or
    /// genesis. Reads and the scrub then find the gaps. Absent leading segments count as
    /// damage, because nothing shows that they were pruned.
    fn reconstruct_commit(&self) -> Result<Commit> {
        let directory = &self.0.directory;
        let mut chain = ChainState::from_genesis(&self.0.genesis_header);
        if let Some(finalization) = self.read_last_permanent_finalization(Height(u64::MAX))? {
            let tip = finalization.header.clone();
            self.0.state.lock().chain.tip = tip.clone();
            if let Lookup::Available(frontier) = self.get_history_frontier(tip.height.next().0)? {
                chain = ChainState {
                    tip,
                    frontier,
                    finalization: Some(finalization),
                    ..chain
                };
            }
        }
        chain.is_tip_lowered = !self.0.headers.is_empty()?;
        self.restore_stored_epochs(&mut chain)?;

        let mut commit = Commit {
            chain,
            ..Commit::default()
        };
        let segment_ids = segment::list_segment_ids(directory)?;
        if let (Some(&first_id), Some(&last_id)) = (segment_ids.first(), segment_ids.last()) {
            let read_boundary = |segment_id| -> Result<SegmentBoundary> {
                Ok(SegmentBoundary {
                    segment_id,
                    ..segment::read_boundary(directory, segment_id)?.unwrap_or_default()
                })
            };
            let last_file = directory
                .file_system
                .open_file(&segment::get_path(last_id))?;
            commit.segments_start = read_boundary(first_id)?;
            commit.segments_end = SegmentBoundary {
                segment_id: last_id + 1,
                end_height: commit.chain.tip.height.next().0,
                total_bytes: read_boundary(last_id)?.total_bytes
                    + last_file.map_or(Ok(0), |file| file.get_size())?,
            };
        }
        Ok(commit)
    }
}
