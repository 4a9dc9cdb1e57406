//! What an audit reads, and how a data directory provides it.

use std::sync::Arc;

use anyhow::Result;
use rangemap::RangeSet;
use saltmarsh_storage::{BlockStore, Lookup};
use saltmarsh_types::{
    Decode, Epoch, ExecutedBlock, Finalization, Genesis, Header, Height, Transition,
};

use super::report::{FindingKind, classify_lookup};

/// A transition, or the kind and the description of the finding that replaces it.
pub type StoredTransition = Result<Transition, (FindingKind, String)>;

/// A block, or the kind and the description of the finding that replaces it.
pub type StoredBlock = Result<ExecutedBlock, (FindingKind, String)>;

/// Untrusted history. An error means that it could not be read, not that it is damaged.
pub trait Source {
    fn get_tip(&self) -> Header;

    fn get_header(&self, height: Height) -> Result<Lookup<Header>>;

    /// Returns a height above `height` such that no header lies between them.
    fn skip_missing_headers(&self, height: Height) -> Height {
        height.next()
    }

    fn get_block(&self, height: Height) -> Result<StoredBlock>;

    /// Returns the heights of the stored blocks that no replay covers although validators rely on them.
    fn list_unreplayed_heights(&self) -> RangeSet<u64> {
        RangeSet::new()
    }

    /// Returns the transition that ends `epoch`, which starts at `first_height`.
    fn get_transition(&self, epoch: Epoch, first_height: Height) -> Result<StoredTransition>;

    /// Calls `visit` for at least the finalizations from `min_height` on.
    fn visit_finalizations(
        &self,
        genesis: &Genesis,
        min_height: Height,
        visit: &mut dyn FnMut(Height, Lookup<Arc<Finalization>>),
    ) -> Result<()>;

    /// Returns where this source has what a data directory has in `path`.
    fn describe_location(&self, path: &'static str) -> &'static str {
        path
    }
}

impl Source for BlockStore {
    fn get_tip(&self) -> Header {
        self.get_tip()
    }

    fn get_header(&self, height: Height) -> Result<Lookup<Header>> {
        Ok(self.get_header(height)?)
    }

    fn skip_missing_headers(&self, height: Height) -> Height {
        self.skip_pruned_headers(height).max(height.next())
    }

    fn get_block(&self, height: Height) -> Result<StoredBlock> {
        let block = classify_lookup(self.get_encoded_block(height)?)
            .and_then(|encoding| ExecutedBlock::from_bytes(encoding).or(Err(FindingKind::Corrupt)));
        Ok(block.map_err(|kind| (kind, "the block in segments/".to_owned())))
    }

    fn get_transition(&self, epoch: Epoch, _first_height: Height) -> Result<StoredTransition> {
        let finalization = classify_lookup(self.get_epoch_finalization(epoch)?);
        let next_validators = classify_lookup(self.get_validator_set(epoch.next())?);
        Ok(match (finalization, next_validators) {
            (Err(kind), _) => Err((
                kind,
                format!("the last certificate of epoch {epoch} in finalizations/"),
            )),
            (_, Err(kind)) => Err((
                kind,
                format!("the set of epoch {} in validator-sets/", epoch.next()),
            )),
            (Ok(finalization), Ok(next_validators)) => Ok(Transition {
                finalization: Arc::unwrap_or_clone(finalization),
                next_validators,
            }),
        })
    }

    fn visit_finalizations(
        &self,
        genesis: &Genesis,
        min_height: Height,
        visit: &mut dyn FnMut(Height, Lookup<Arc<Finalization>>),
    ) -> Result<()> {
        let interval_blocks = genesis.parameters().checkpoint_interval_blocks;
        for index in min_height.0 / interval_blocks..=self.get_tip().height.0 / interval_blocks {
            let height = Height(index * interval_blocks);
            visit(height, self.get_checkpoint_finalization(height)?);
        }
        if let Some(finalization) = self.get_latest_finalization() {
            visit(finalization.header.height, Lookup::Available(finalization));
        }
        Ok(())
    }
}
