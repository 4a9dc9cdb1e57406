//! Computes a checkpoint's state root and snapshot, outside the thread that owns the ledger.

use std::convert::identity;
use std::sync::Arc;

use bytes::Bytes;
use saltmarsh_crypto::hash_bytes;
use saltmarsh_types::codec::write_list;
use saltmarsh_types::{AccountValue, Digest, Encode, Height, Start};

use super::account_chunk::{AccountChunk, CHUNK_ACCOUNTS};
use super::manifest::{Metadata, SnapshotManifest};
use crate::balances::{Balances, Overlay};
use crate::state::BlockState;

const METADATA_CHUNK_BYTES: usize = 1 << 20;

/// References to the state after a checkpoint block, which is not necessarily final.
///
/// Until it starts or is dropped, a job retains up to 192 KB for each block finalized later.
pub struct CheckpointJob {
    state: Arc<BlockState>,
    balances: Balances,
    /// Newest first.
    overlays: Vec<Arc<Overlay>>,
}

impl CheckpointJob {
    pub(crate) fn new(
        state: Arc<BlockState>,
        balances: Balances,
        overlays: Vec<Arc<Overlay>>,
    ) -> Self {
        Self {
            state,
            balances,
            overlays,
        }
    }

    pub fn block_digest(&self) -> Digest {
        self.state.digest
    }

    pub fn height(&self) -> Height {
        self.state.header.height
    }

    /// Copies, encodes and hashes the state. The ledger may advance concurrently.
    pub fn run(self) -> Checkpoint {
        let Self {
            state,
            balances,
            overlays,
        } = self;
        let account_count = state.registry.ownership.account_count();
        let first_start = state.feeds.as_ref().map(|feeds| feeds.first_start);
        let (account_chunk_roots, mut chunks) = if first_start.is_some() {
            let values = balances.copy_values(&overlays, account_count, identity);
            drop((balances, overlays));
            encode_account_chunks(&state, values, identity)
        } else {
            // Without the starts, the copy takes half the memory.
            let values = balances.copy_values(&overlays, account_count, |value| value.balance);
            drop((balances, overlays));
            let start = Start::default();
            encode_account_chunks(&state, values, |balance| AccountValue { balance, start })
        };
        let metadata_chunks = encode_metadata_chunks(&state);
        let manifest = SnapshotManifest {
            metadata: Metadata {
                first_start,
                header: state.header.clone(),
                history: state.history.clone(),
                validator_set: state.validator_set.clone(),
                supply: state.supply,
                salt_seed: state.salt_seed,
                chunk_digests: metadata_chunks
                    .iter()
                    .map(|chunk| hash_bytes(chunk))
                    .collect(),
            },
            account_count: account_count as usize,
            account_chunk_roots,
        };
        chunks.extend(metadata_chunks);
        let state_root = manifest.compute_summary().compute_root();
        Checkpoint {
            block_digest: state.digest,
            state_root,
            manifest,
            chunks,
        }
    }
}

/// Returns the root and the encoding of each account chunk.
///
/// `balances` shrinks as the encoding grows, so the two take the memory of one. Each is a single
/// allocation, which the allocator returns to the system, unlike the many of one chunk each.
fn encode_account_chunks<T>(
    state: &BlockState,
    mut balances: Vec<T>,
    build_value: impl Fn(T) -> AccountValue,
) -> (Vec<Digest>, Vec<Bytes>) {
    let chunk_count = balances.len().div_ceil(CHUNK_ACCOUNTS);
    let mut output = Vec::with_capacity(size_of_val(balances.as_slice()) / 16 * 17);
    let mut chunks = Vec::with_capacity(chunk_count);
    for chunk_index in (0..chunk_count).rev() {
        let chunk_balances = balances.split_off(chunk_index * CHUNK_ACCOUNTS);
        balances.shrink_to_fit();
        let chunk = AccountChunk::new(
            chunk_index,
            state.salt_seed,
            &state.registry,
            chunk_balances.into_iter().map(&build_value).collect(),
            state.feeds.as_ref().map(|feeds| feeds.first_start),
        );
        let start = output.len();
        chunk.encode(&mut output);
        chunks.push((chunk.compute_root(), start..output.len()));
    }
    let output = Bytes::from(output);
    let chunks = chunks.into_iter().rev();
    chunks
        .map(|(root, offsets)| (root, output.slice(offsets)))
        .unzip()
}

/// Encodes the registry, the feeds' starts, the open holds, the deduplication window and the reference
/// logs. It omits trailing sections that are empty, which keeps the state roots of protocol versions 1 and 2.
fn encode_metadata_chunks(state: &BlockState) -> Vec<Bytes> {
    let mut output = state.registry.authority.authority().to_bytes();
    write_list(&mut output, &state.registry.participants);
    if let Some(feeds) = &state.feeds {
        feeds.encode_starts(&mut output);
        state.holds.encode(&mut output);
    }
    state.window.encode(state.header.height, &mut output);
    let has_extension = state.registry.has_extension();
    if has_extension || !state.reference_logs.is_empty() {
        state.reference_logs.encode(&mut output);
    }
    if has_extension {
        state.registry.encode_extension(&mut output);
    }
    let output = Bytes::from(output);
    output
        .chunks(METADATA_CHUNK_BYTES)
        .map(|chunk| output.slice_ref(chunk))
        .collect()
}

/// A complete snapshot in memory, 8 to 14 bytes per account. Drop it once it is stored.
#[derive(Clone)]
pub struct Checkpoint {
    block_digest: Digest,
    state_root: Digest,
    manifest: SnapshotManifest,
    chunks: Vec<Bytes>,
}

impl Checkpoint {
    pub fn block_digest(&self) -> Digest {
        self.block_digest
    }

    pub fn height(&self) -> Height {
        self.manifest.header().height
    }

    pub fn state_root(&self) -> Digest {
        self.state_root
    }

    pub fn manifest(&self) -> &SnapshotManifest {
        &self.manifest
    }

    pub fn chunk_count(&self) -> usize {
        self.chunks.len()
    }

    pub fn chunks(&self) -> &[Bytes] {
        &self.chunks
    }

    pub fn get_chunk(&self, chunk_index: usize) -> Option<Bytes> {
        self.chunks.get(chunk_index).cloned()
    }
}
