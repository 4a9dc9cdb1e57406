//! Authenticated data on its way to the consensus thread.

use std::sync::Arc;

use saltmarsh_ledger::{Ledger, SnapshotManifest};
use saltmarsh_types::{Digest, ExecutedBlock, Finalization};

use crate::{Chain, EngineError, Now, Validator};

/// Largest number of [`Import`]s of one synchronizer that exist at a time.
pub const MAX_PENDING_IMPORTS: usize = 2;

pub(super) enum ImportContent {
    Blocks(Vec<Arc<ExecutedBlock>>, Option<Arc<Finalization>>),
    Snapshot(Arc<SnapshotManifest>, Box<Ledger>),
}

/// The input of [`ChainWriter::apply_import`]. A dropped import is downloaded again.
pub struct Import {
    content: ImportContent,
    permit: Arc<()>,
}

impl Import {
    pub fn is_snapshot(&self) -> bool {
        matches!(self.content, ImportContent::Snapshot(..))
    }

    #[cfg(test)]
    pub(super) fn count_blocks(&self) -> usize {
        match &self.content {
            ImportContent::Blocks(blocks, _) => blocks.len(),
            ImportContent::Snapshot(..) => 0,
        }
    }
}

/// Counts the imports that are neither applied nor dropped.
#[derive(Default)]
pub(super) struct ImportPermits(Arc<()>);

impl ImportPermits {
    pub fn get_pending_count(&self) -> usize {
        Arc::strong_count(&self.0) - 1
    }

    pub fn create_import(&self, content: ImportContent) -> Import {
        Import {
            content,
            permit: self.0.clone(),
        }
    }
}

impl Validator {
    /// Adopts `import`, unless consensus has overtaken it. Call [`Self::step`] afterwards.
    pub fn apply_import(&mut self, now: Now, import: Import) -> Result<(), EngineError> {
        let result = match import.content {
            ImportContent::Blocks(blocks, finalization) => {
                self.import_blocks(now, &blocks, finalization)
            }
            ImportContent::Snapshot(manifest, ledger) => {
                self.install_snapshot(now, &manifest, *ledger)
            }
        };
        drop(import.permit);
        result
    }
}

/// The owner of a [`Chain`], as the tasks that compute its inputs see it.
pub trait ChainWriter {
    fn apply_import(&mut self, now: Now, import: Import) -> Result<(), EngineError>;

    fn handle_state_root(&mut self, block_digest: Digest, state_root: Digest);
}

impl ChainWriter for Validator {
    fn apply_import(&mut self, now: Now, import: Import) -> Result<(), EngineError> {
        Self::apply_import(self, now, import)
    }

    fn handle_state_root(&mut self, block_digest: Digest, state_root: Digest) {
        Self::handle_state_root(self, block_digest, state_root);
    }
}

impl ChainWriter for Chain {
    fn apply_import(&mut self, _now: Now, import: Import) -> Result<(), EngineError> {
        let result = match import.content {
            ImportContent::Blocks(blocks, finalization) => {
                self.import_blocks(&blocks, finalization)
            }
            ImportContent::Snapshot(manifest, ledger) => self.install_snapshot(&manifest, *ledger),
        };
        drop(import.permit);
        result
    }

    fn handle_state_root(&mut self, block_digest: Digest, state_root: Digest) {
        Self::handle_state_root(self, block_digest, state_root);
    }
}
