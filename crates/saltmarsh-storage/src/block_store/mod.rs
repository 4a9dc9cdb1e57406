//! The store of finalized blocks, validator sets and finalizations.
//!
//! Invariants:
//! - Every change first enters an in-memory [`Layer`], where it is readable. A flush writes the
//!   layers, syncs them, writes a commit, and only then drops them.
//! - Only a commit makes stored data part of the chain after a restart.
//! - No thread performs I/O while it holds the `state`, `archive` or `cache` lock. Lock order: `writer`,
//!   then either `cache`, or `state` and then `archive`.

mod above_tip;
pub(crate) mod account_index;
pub(crate) mod archive;
mod backfill;
mod cache;
mod commit;
mod epochs;
mod flush;
mod header_files;
mod history;
mod lookup;
mod maintenance;
mod open;
mod pruning;
mod read;
mod recheck;
pub(crate) mod reference_index;
mod restart_history;
mod reversed_files;
mod segment;
mod slot_file;
mod transitions;
mod truncation;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use saltmarsh_crypto::merkle::Frontier;
use saltmarsh_types::{
    CheckpointSchedule, Digest, ExecutedBlock, Finalization, Header, Height,
    NOMINAL_BLOCK_INTERVAL_MS, RestartHistory, ValidatorSet, hash_history_leaf,
};

pub use self::above_tip::BlocksAboveTip;
use self::archive::{Archive, ArchiveReader};
pub use self::backfill::MissingRanges;
use self::cache::Cache;
pub(crate) use self::commit::COMMIT_PATHS;
use self::commit::ChainState;
use self::epochs::FinalizationKey;
pub use self::epochs::find_state_root_header;
use self::flush::Writer;
use self::header_files::HeaderFiles;
pub use self::lookup::Lookup;
pub use self::maintenance::ScrubProgress;
pub use self::pruning::PrunePolicy;
pub use self::read::FoundBatch;
use self::recheck::RecheckState;
pub use self::restart_history::{
    RestartConfig, WalPolicy, apply_restart_history, read_restart_history,
};
use self::slot_file::SlotFile;
use crate::Result;
use crate::envelope::DataDirectory;
use crate::error::check_argument;

/// Holds the files that are modified in place.
pub(crate) const MUTABLE_DIRECTORY: &str = "blocks";
pub(crate) const SEGMENT_DIRECTORY: &str = segment::DIRECTORY;
/// Hold files that are replaced or removed, but never modified after the store is closed.
pub(crate) const IMMUTABLE_DIRECTORIES: [&str; 3] = [
    segment::DIRECTORY,
    epochs::FINALIZATION_DIRECTORY,
    epochs::VALIDATOR_SET_DIRECTORY,
];

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct BlockStoreConfig {
    /// A segment is sealed when it reaches this size.
    pub segment_size_bytes: u64,
    /// A segment is sealed when it holds this many nonempty blocks.
    pub segment_block_count: u64,
    /// Blocks whose timestamps are in one period of this length count once towards
    /// `segment_block_count`, so that fast blocks do not multiply the files. 0 counts every block.
    pub segment_block_period_ms: u64,
    /// Approximate bound on the memory of cached decoded blocks.
    pub cache_size_bytes: usize,
    /// Whether pruning waits until an [`archive::ArchiveWriter`] has verified the archived copy.
    pub has_archive: bool,
    /// Whether blocks can be deleted, which makes an empty archive location dangerous.
    pub has_prune_policy: bool,
}

impl Default for BlockStoreConfig {
    fn default() -> Self {
        Self {
            segment_size_bytes: 64 << 20,
            segment_block_count: 1024,
            segment_block_period_ms: NOMINAL_BLOCK_INTERVAL_MS,
            cache_size_bytes: 8 << 20,
            has_archive: false,
            has_prune_policy: true,
        }
    }
}

/// Changes that are not yet durable.
#[derive(Default)]
struct Layer {
    headers: BTreeMap<u64, Header>,
    blocks: BTreeMap<u64, Arc<ExecutedBlock>>,
    /// By slot index.
    history_nodes: BTreeMap<u64, Digest>,
    /// Whether `history_nodes` has nodes that the stored headers do not determine.
    has_base: bool,
    validator_sets: BTreeMap<u64, ValidatorSet>,
    finalizations: BTreeMap<FinalizationKey, Arc<Finalization>>,
    size_bytes: usize,
}

impl Layer {
    fn add_header(&mut self, header: &Header) {
        self.size_bytes += header.size_bytes();
        self.headers.insert(header.height.0, header.clone());
    }

    fn add_payload(&mut self, block: &Arc<ExecutedBlock>) {
        self.size_bytes += block.get_body_bytes();
        self.blocks.insert(block.header.height.0, block.clone());
    }

    fn add_finalization(&mut self, key: FinalizationKey, finalization: Arc<Finalization>) {
        self.size_bytes += finalization.certificate.signatures.len();
        self.finalizations.insert(key, finalization);
    }

    fn add_history_leaf(&mut self, frontier: &mut Frontier, block_digest: &Digest) {
        frontier.push_with(hash_history_leaf(block_digest), |level, index, root| {
            self.history_nodes
                .insert(history::get_slot_index(level, index), root);
        });
    }
}

#[derive(Default)]
struct State {
    chain: ChainState,
    tip_digest: Digest,
    durable_tip: Header,
    /// The retained segments, as of the last flush.
    segment_ids: Range<u64>,
    segment_bytes: u64,
    /// The layer that receives appended blocks.
    tail: Layer,
    /// Earlier layers, oldest first.
    frozen_layers: Vec<Arc<Layer>>,
    recheck: RecheckState,
}

impl State {
    fn find_unflushed<T: Clone>(&self, select: impl Fn(&Layer) -> Option<&T>) -> Option<T> {
        self.frozen_layers
            .iter()
            .map(Arc::as_ref)
            .chain([&self.tail])
            .rev()
            .find_map(select)
            .cloned()
    }
}

struct Shared {
    directory: DataDirectory,
    config: BlockStoreConfig,
    /// The schedule of version 2. Its numbers of blocks are those of every version.
    checkpoint_schedule: CheckpointSchedule,
    genesis_header: Header,
    genesis_validator_set: ValidatorSet,
    restart_history: Arc<RestartHistory>,
    headers: HeaderFiles,
    locations: SlotFile,
    history: SlotFile,
    archive: Arc<Archive>,
    state: Mutex<State>,
    cache: Mutex<Cache>,
    writer: Mutex<Writer>,
}

/// The finalized chain. Clones share one store, which any thread may use.
///
/// After one write fails, every later write fails.
#[derive(Clone)]
pub struct BlockStore(Arc<Shared>, Option<Arc<ArchiveReader>>);

impl BlockStore {
    /// Appends consecutive finalized `blocks` in memory, where they are readable at once.
    ///
    /// `finalization` is that of the last block, or of the tip if `blocks` is empty. Blocks below
    /// the tip are ignored, so replaying a journal is harmless.
    ///
    /// # Errors
    /// Fails, without any change, if the arguments do not extend the chain.
    pub fn append_blocks(
        &self,
        blocks: &[Arc<ExecutedBlock>],
        finalization: Option<Arc<Finalization>>,
    ) -> Result<()> {
        const OPERATION: &str = "append blocks";
        let state = &mut *self.0.state.lock();
        if let Some(Finalization { header, .. }) = finalization.as_deref() {
            let last_header = blocks
                .last()
                .map_or(&state.chain.tip, |block| &block.header);
            check_argument!(
                header == last_header,
                OPERATION,
                "the finalization at height {} is not of the last block, at height {}",
                header.height,
                last_header.height
            );
        }
        let (mut height, mut digest) = (state.chain.tip.height, state.tip_digest);
        let stored_count = blocks
            .iter()
            .take_while(|block| block.header.height < height || block.digest == digest)
            .count();
        let blocks = &blocks[stored_count..];
        for block in blocks {
            let header = &block.header;
            check_argument!(
                (header.height, header.parent) == (height.next(), digest),
                OPERATION,
                "block {} at height {} is not the child of block {digest} at height {height}",
                block.digest,
                header.height
            );
            (height, digest) = (header.height, block.digest);
        }

        for block in blocks {
            state.tail.add_header(&block.header);
            state.tail.add_payload(block);
            state
                .tail
                .add_history_leaf(&mut state.chain.frontier, &block.digest);
            state.chain.tip = block.header.clone();
        }
        state.tip_digest = digest;
        if let Some(finalization) = finalization {
            self.record_finalization(state, finalization);
        }
        Ok(())
    }

    /// Returns the header of the highest block, flushed or not.
    pub fn get_tip(&self) -> Header {
        self.0.state.lock().chain.tip.clone()
    }

    /// Returns the height of the highest flushed block.
    pub fn get_durable_height(&self) -> Height {
        self.0.state.lock().durable_tip.height
    }

    /// Returns the tip of the latest commit. Backfill and pruning advance it too.
    pub fn get_durable_tip(&self) -> Header {
        self.0.state.lock().durable_tip.clone()
    }

    /// Returns the highest finalization passed to [`Self::append_blocks`].
    pub fn get_latest_finalization(&self) -> Option<Arc<Finalization>> {
        self.0.state.lock().chain.finalization.clone()
    }

    /// Returns the size of the headers, payloads and permanent finalizations that await a flush.
    pub fn get_unflushed_bytes(&self) -> usize {
        let state = self.0.state.lock();
        state.tail.size_bytes
            + state
                .frozen_layers
                .iter()
                .map(|layer| layer.size_bytes)
                .sum::<usize>()
    }

    /// Whether damage may have put the tip below one that a flush returned, so that released WAL
    /// records are unprotected. It survives restarts until [`Self::acknowledge_lowered_tip`].
    pub fn is_tip_lowered(&self) -> bool {
        self.0.state.lock().chain.is_tip_lowered
    }

    /// Durably clears [`Self::is_tip_lowered`]. Mark the WAL as lost first.
    pub fn acknowledge_lowered_tip(&self) -> Result<()> {
        self.0.state.lock().chain.is_tip_lowered = false;
        self.flush().map(drop)
    }
}
