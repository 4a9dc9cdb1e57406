//! Writes a data directory without running validators, so that blocks can also be false.

use std::sync::Arc;

use saltmarsh_ledger::{Ledger, Validity};
use saltmarsh_node::write_json;
use saltmarsh_storage::{BlockStore, BlockStoreConfig, DiskFileSystem, SnapshotStore};
use saltmarsh_types::testing::{TestConfig, TestNetwork, certify_header};
use saltmarsh_types::{Batch, Encode, ExecutedBlock, View};

use crate::workspace::Workspace;

pub struct HistoryWriter {
    pub network: TestNetwork,
    pub ledger: Ledger,
    pub store: BlockStore,
    snapshots: SnapshotStore,
    /// The lowest view of later blocks.
    pub min_view: View,
}

impl HistoryWriter {
    /// Creates `genesis.json` and `data/` in `workspace`.
    pub fn new(workspace: &Workspace, config: &TestConfig, store_config: BlockStoreConfig) -> Self {
        let network = TestNetwork::new(config);
        let genesis = &network.genesis;
        write_json(&workspace.get_path("genesis.json"), genesis).unwrap();
        let file_system = Arc::new(DiskFileSystem::open(workspace.get_path("data")).unwrap());
        Self {
            ledger: Ledger::from_genesis(Arc::new(genesis.clone())),
            store: BlockStore::open(file_system.clone(), genesis, store_config).unwrap(),
            snapshots: SnapshotStore::open(file_system, *genesis.network_id()).unwrap(),
            network,
            min_view: View(0),
        }
    }

    pub fn get_next_timestamp_ms(&self) -> u64 {
        self.ledger.get_finalized_header().timestamp_ms + 400
    }

    /// Builds the next block without appending it.
    pub fn build_block(&mut self, batches: &[Batch]) -> ExecutedBlock {
        let (parent, view) = (
            self.ledger.get_finalized_digest(),
            self.ledger
                .get_finalized_header()
                .view
                .next()
                .max(self.min_view),
        );
        let block = self
            .ledger
            .build_block_from_batches(&parent, view, self.get_next_timestamp_ms(), batches)
            .unwrap();
        let Ok(Validity::Valid(block)) = self.ledger.validate_block(&block) else {
            panic!("a built block is valid");
        };
        assert_eq!(block.batches.len(), batches.len());
        Arc::unwrap_or_clone(block)
    }

    /// Executes `block` and stores it with a certificate.
    pub fn append_block(&mut self, block: ExecutedBlock) {
        let finalization = certify_header(self.ledger.get_validator_set(), &block.header);
        self.ledger.replay_block(&block).unwrap();
        self.store
            .put_validator_set(self.ledger.get_validator_set().clone());
        self.store
            .append_blocks(&[Arc::new(block)], Some(Arc::new(finalization)))
            .unwrap();
        for job in self.ledger.take_checkpoint_jobs() {
            let checkpoint = job.run();
            self.ledger
                .set_state_root(checkpoint.block_digest(), checkpoint.state_root());
            for (index, chunk) in (0..).zip(checkpoint.chunks()) {
                self.snapshots
                    .write_chunk(checkpoint.height(), index, chunk)
                    .unwrap();
            }
            let manifest = checkpoint.manifest().to_bytes();
            self.snapshots
                .commit_snapshot(
                    checkpoint.height(),
                    &manifest,
                    checkpoint.chunk_count() as u32,
                )
                .unwrap();
            self.snapshots.remove_obsolete_snapshots().unwrap();
            self.store.flush().unwrap();
        }
    }
}

impl Drop for HistoryWriter {
    fn drop(&mut self) {
        self.store.flush().unwrap();
    }
}
