//! Constructs a ledger from a snapshot.

use std::sync::Arc;

use bytes::Bytes;
use saltmarsh_types::{DecodeError, Genesis, MAX_PARTICIPANTS, Reader};

use super::manifest::Metadata;
use crate::deduplication::DeduplicationWindow;
use crate::feeds::Feeds;
use crate::holds::HoldTable;
use crate::references::ReferenceLogs;
use crate::registry::{Ownership, Registry};
use crate::restrictions::RestrictionTable;
use crate::state::{BlockState, CheckpointRoot};
use crate::{Ledger, SnapshotError, SnapshotManifest};

impl Ledger {
    /// Constructs a ledger whose finalized block is the checkpoint of `manifest`.
    ///
    /// `chunks` yields every chunk in order. The caller has verified the manifest and the chunks,
    /// which are not hashed again.
    pub fn from_snapshot(
        genesis: Arc<Genesis>,
        manifest: &SnapshotManifest,
        chunks: impl IntoIterator<Item = Bytes>,
    ) -> Result<Self, SnapshotError> {
        let (actual, expected) = (
            *manifest.validator_set().network_id(),
            *genesis.network_id(),
        );
        if actual != expected {
            return Err(SnapshotError::NetworkMismatch { actual, expected });
        }
        let mut chunks = chunks.into_iter();
        let mut ownership = Ownership::default();
        let mut restrictions = manifest.has_restrictions().then(RestrictionTable::default);
        let mut balances = Vec::with_capacity(manifest.account_count);
        let mut metadata_bytes = Vec::new();
        for chunk_index in 0..manifest.chunk_count() {
            let bytes = chunks
                .next()
                .ok_or(SnapshotError::MissingChunk(chunk_index))?;
            if chunk_index < manifest.account_chunk_roots.len() {
                let chunk = manifest.decode_account_chunk(chunk_index, bytes)?;
                for range in chunk.ownership.ranges() {
                    ownership.append_accounts(range.owner, range.account_count);
                }
                if let (Some(table), Some(chunk_table)) = (&mut restrictions, &chunk.restrictions) {
                    for (account, value) in chunk_table.list_restricted(chunk.accounts()) {
                        table.set_restrictions(account, value);
                    }
                }
                balances.extend(chunk.values);
            } else {
                metadata_bytes.extend_from_slice(&bytes);
            }
        }
        let mut state = decode_state(&genesis, manifest, ownership, metadata_bytes.into())?;
        state.registry.restrictions = restrictions;
        Ok(Self::from_state(genesis, state, balances))
    }
}

fn decode_state(
    genesis: &Genesis,
    manifest: &SnapshotManifest,
    ownership: Ownership,
    metadata_bytes: Bytes,
) -> Result<BlockState, DecodeError> {
    let Metadata {
        header,
        history,
        validator_set,
        supply,
        salt_seed,
        first_start,
        ..
    } = manifest.metadata.clone();
    let mut reader = Reader::new(metadata_bytes);
    let mut registry = Registry::new(
        reader.read()?,
        reader.read_list("participant count", MAX_PARTICIPANTS)?,
        ownership,
    );
    let participant_count = registry.participants.len();
    let mut feeds = first_start
        .map(|first_start| Feeds::decode(first_start, participant_count, &mut reader))
        .transpose()?;
    let holds = match feeds {
        Some(_) => HoldTable::decode(&mut reader, &registry.ownership)?,
        None => HoldTable::default(),
    };
    let window = DeduplicationWindow::decode(header.height, &mut reader)?;
    let reference_logs = ReferenceLogs::decode(&mut reader, validator_set.rules())?;
    if reader.remaining() > 0 {
        registry.decode_extension(&mut reader)?;
    }
    reader.finish()?;
    if let Some(feeds) = &mut feeds {
        feeds.record_heads(
            header.height,
            reference_logs.summaries().clone(),
            &salt_seed,
        );
    }
    let digest = header.compute_digest();
    let latest_checkpoint = Arc::new(CheckpointRoot {
        block_digest: digest,
        height: header.height,
        timestamp_ms: header.timestamp_ms,
        state_root: manifest.compute_summary().compute_root().into(),
    });
    Ok(BlockState {
        header,
        digest,
        history,
        validator_set: validator_set.inherit_parameters(genesis.validator_set()),
        registry,
        supply,
        salt_seed,
        reference_logs,
        feeds,
        holds,
        receipts_trees: Vec::new(),
        window,
        latest_checkpoint,
    })
}
