//! A chain without a voter.

use std::ops::RangeInclusive;
use std::sync::Arc;

use saltmarsh_engine::{Chain, EngineError, Services};
use saltmarsh_storage::{BlockStore, FileSystem, MemoryFileSystem};
use saltmarsh_types::{AccountId, Epoch, ExecutedBlock, Height};

use crate::cluster::{CHECKPOINT_INTERVAL_BLOCKS, Cluster, SUBJECT};

fn open_chain(cluster: &Cluster, disk: &MemoryFileSystem) -> Chain {
    let file_system: Arc<dyn FileSystem> = Arc::new(disk.clone());
    Chain::open(&cluster.configs[SUBJECT].to_chain_config(), &file_system).unwrap()
}

fn read_blocks(store: &BlockStore, heights: RangeInclusive<u64>) -> Vec<Arc<ExecutedBlock>> {
    let read_block = |height| store.get_block(Height(height)).unwrap().into_option();
    heights.map(|height| read_block(height).unwrap()).collect()
}

#[track_caller]
fn assert_same_state(actual: &Services, expected: &Services) {
    let [actual_state, expected_state] = [actual, expected].map(|services| {
        let state = services.ledger.get_state();
        let accounts = (0..state.account_count()).map(|id| state.get_account(AccountId(id)));
        (
            state.digest(),
            state.validator_set().digest(),
            state.supply(),
            Vec::from_iter(accounts),
            services.block_store.get_latest_finalization(),
        )
    });
    assert!(actual.is_serving());
    assert_eq!(actual_state, expected_state);
    for height in (1..=expected.block_store.get_tip().height.0).map(Height) {
        let [actual, expected] = [actual, expected].map(|services| {
            let block = services.block_store.get_encoded_block(height);
            block.unwrap().into_option().unwrap()
        });
        assert!(actual == expected, "block {height} differs");
    }
}

#[test]
fn chain_alone_imports_across_an_epoch_change_and_serves_the_state_of_a_validator() {
    let mut cluster = Cluster::new(4);
    cluster.rotate_keys(1);
    cluster.finalize_blocks(2 * CHECKPOINT_INTERVAL_BLOCKS);
    let reference = cluster.get_reference();
    let store = &reference.block_store;
    let transition = store.get_epoch_finalization(Epoch(0)).unwrap();
    let transition = transition.into_option().unwrap();
    let (boundary_height, tip_height) = (transition.header.height.0, store.get_tip().height.0);

    let disk = MemoryFileSystem::new();
    let mut chain = open_chain(&cluster, &disk);
    let get_account = |services: &Services| services.ledger.get_account(AccountId(1)).unwrap();
    assert_ne!(get_account(chain.services()), get_account(reference));
    let blocks = read_blocks(store, 1..=boundary_height);
    chain.import_blocks(&blocks, Some(transition)).unwrap();
    let output = chain.publish_state(true);
    assert_eq!(output.finalized.len(), blocks.len());
    assert_eq!(output.validator_set.unwrap().epoch(), Epoch(1));
    assert!(chain.services().is_serving());

    let blocks = read_blocks(store, boundary_height + 1..=tip_height);
    chain.import_blocks(&blocks, None).unwrap();
    let output = chain.publish_state(true);
    assert!(!chain.services().is_serving(), "D2");
    assert!(!output.checkpoint_jobs.is_empty());

    // The second import adds nothing.
    for blocks in [&[], &blocks[..]] {
        let finalization = store.get_latest_finalization();
        chain.import_blocks(blocks, finalization).unwrap();
        assert!(chain.publish_state(true).finalized.is_empty());
        assert_same_state(chain.services(), reference);
    }

    drop(chain);
    disk.lose_power(0);
    disk.clear_faults();
    let mut chain = open_chain(&cluster, &disk);
    chain.publish_state(true);
    assert_eq!(chain.validators().epoch(), Epoch(1));
    assert_same_state(chain.services(), reference);
    assert_eq!(disk.list_directory("wal").unwrap(), [""; 0]);
}

#[test]
fn chain_alone_stops_on_a_conflicting_block() {
    let cluster = Cluster::new(4);
    let blocks = read_blocks(&cluster.get_reference().block_store, 1..=2);
    let mut chain = open_chain(&cluster, &MemoryFileSystem::new());
    chain.import_blocks(&blocks, None).unwrap();

    let mut conflicting = ExecutedBlock::clone(&blocks[1]);
    conflicting.header.timestamp_ms += 1;
    let result = chain.import_blocks(&[Arc::new(conflicting)], None);
    assert!(
        matches!(&result, Err(EngineError::Forked(fork)) if fork.height == Height(2)),
        "{result:?}"
    );
}
