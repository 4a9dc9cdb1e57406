//! The account index, compared with a scan of the blocks.

use std::sync::Arc;

use bytes::Bytes;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use saltmarsh_crypto::merkle::Frontier;
use saltmarsh_storage::{AccountActivity, BlockStore, IndexWindow, MemoryFileSystem, PrunePolicy};
use saltmarsh_types::testing::{build_batch_id, build_transfer};
use saltmarsh_types::*;

use crate::chain::create_store;
use crate::faults::list_files_in;

const ACCOUNT_COUNT: u32 = 5000;
const TIP: u64 = 2100;

fn get_window(number: u64) -> IndexWindow {
    IndexWindow::from_height(Height(number * IndexWindow::BLOCK_COUNT))
}

/// Low numbers are frequent, and some numbers are not accounts.
fn sample_account(generator: &mut ChaCha8Rng) -> u32 {
    match generator.random_range(0..14) {
        0 => AccountId::ISSUANCE.0,
        bit_count => generator.random_range(0..1 << bit_count),
    }
}

fn generate_store(
    transfers_per_block: usize,
) -> (MemoryFileSystem, BlockStore, Vec<Arc<ExecutedBlock>>) {
    generate_chain(TIP, transfers_per_block, |generator| {
        let amount = generator.random::<u64>() >> generator.random_range(0..64);
        build_transfer(sample_account(generator), sample_account(generator), amount)
    })
}

/// Each block has an operation, and then one batch of transfers.
pub fn generate_chain(
    tip: u64,
    transfers_per_block: usize,
    sample_transfer: impl Fn(&mut ChaCha8Rng) -> Transfer,
) -> (MemoryFileSystem, BlockStore, Vec<Arc<ExecutedBlock>>) {
    let (file_system, store) = create_store(0);
    let generator = &mut ChaCha8Rng::seed_from_u64(1);
    let (mut header, mut frontier, mut blocks) = (store.get_tip(), Frontier::default(), Vec::new());
    for height in 1..=tip {
        let transfers = (0..transfers_per_block).map(|_| sample_transfer(generator));
        let key = BatchKey {
            id: build_batch_id(header.timestamp_ms, height),
            participant: ParticipantId(0),
        };
        let operation =
            BatchContent::Operation(Box::new(Operation::ChangeValidators(Bytes::new())));
        let contents = [operation, BatchContent::Transfers(transfers.collect())];
        let batches = contents
            .map(|content| Batch::assemble(key, &content, |_| Bytes::new()).unwrap())
            .to_vec();
        let outcomes = (0..=transfers_per_block)
            .map(|_| Outcome::ALL[usize::from(generator.random_ratio(1, 5))])
            .collect();
        let (payload, parent) = (encode_payload(&batches), header.compute_digest());
        frontier.push(hash_history_leaf(&parent));
        header = Header {
            height: Height(height),
            parent,
            payload_size: payload.len() as u32,
            receipt_count: transfers_per_block as u32 + 1,
            total_transfer_count: height * transfers_per_block as u64,
            history_root: frontier.root(),
            ..header
        };
        blocks.push(Arc::new(ExecutedBlock {
            entry_values: Default::default(),
            digest: header.compute_digest(),
            header: header.clone(),
            payload,
            batches,
            outcomes,
        }));
    }
    store.append_blocks(&blocks, None).unwrap();
    store.flush().unwrap();
    (file_system, store, blocks)
}

fn scan_activity(
    blocks: &[Arc<ExecutedBlock>],
    window: IndexWindow,
    account: AccountId,
) -> AccountActivity {
    let mut activity = AccountActivity::default();
    for block in blocks
        .iter()
        .filter(|block| window.heights().contains(&block.header.height))
    {
        for (transfer, outcome) in block.batches[1]
            .transfers()
            .iter()
            .zip(&block.outcomes[1..])
        {
            let amount = transfer.amount * u64::from(outcome.is_settled());
            for (side, change) in [
                (transfer.payer, amount.wrapping_neg()),
                (transfer.payee, amount),
            ] {
                if side == account {
                    activity.net_change = activity.net_change.wrapping_add(change);
                    activity.heights.push(block.header.height);
                }
            }
        }
    }
    activity.heights.dedup();
    activity
}

fn build_all_files(store: &BlockStore) {
    for window in store.list_unindexed_windows().unwrap() {
        assert!(
            store
                .build_account_index(window, ACCOUNT_COUNT, || true)
                .unwrap()
        );
    }
}

#[test]
fn matches_a_scan_for_sparse_and_dense_windows() {
    for transfers_per_block in [1, 600] {
        let (_, store, blocks) = generate_store(transfers_per_block);
        let windows = [0, 1].map(get_window);
        assert_eq!(store.list_unindexed_windows().unwrap(), windows);
        build_all_files(&store);
        assert_eq!(store.list_unindexed_windows().unwrap(), []);
        for window in windows {
            let find_activity = |account| {
                store
                    .find_account_activity(window, account)
                    .unwrap()
                    .unwrap()
            };
            for account in (0..ACCOUNT_COUNT)
                .step_by(61)
                .chain([1, ACCOUNT_COUNT - 1])
                .map(AccountId)
            {
                assert_eq!(
                    find_activity(account),
                    scan_activity(&blocks, window, account)
                );
            }
            for account in [
                AccountId::ISSUANCE,
                AccountId(ACCOUNT_COUNT),
                AccountId(8000),
            ] {
                let (actual, expected) = (
                    find_activity(account),
                    scan_activity(&blocks, window, account),
                );
                assert_eq!(actual.net_change, 0);
                assert!(
                    expected
                        .heights
                        .iter()
                        .all(|height| actual.heights.contains(height))
                );
            }
        }
        assert_eq!(
            store
                .find_account_activity(get_window(2), AccountId(0))
                .unwrap(),
            None
        );
    }
}

#[test]
fn damaged_file_is_removed_and_never_used() {
    let (file_system, store, _) = generate_store(1);
    for offset in (0..24).chain([100, 1000]) {
        build_all_files(&store);
        let (path, _) = list_files_in(&file_system, "account-index/").remove(0);
        assert!(file_system.corrupt_byte(&path, offset, 0x10));
        assert_eq!(
            store
                .find_account_activity(get_window(0), AccountId(0))
                .unwrap(),
            None
        );
        assert_eq!(store.list_unindexed_windows().unwrap(), [get_window(0)]);
    }
}

#[test]
fn cancelled_or_failed_build_leaves_no_file() {
    let (file_system, store, _) = generate_store(1);
    assert!(
        !store
            .build_account_index(get_window(0), ACCOUNT_COUNT, || false)
            .unwrap()
    );
    file_system.set_capacity(Some(file_system.get_total_size() + 100));
    assert!(
        store
            .build_account_index(get_window(0), ACCOUNT_COUNT, || true)
            .is_err()
    );
    assert_eq!(list_files_in(&file_system, "account-index/"), []);
    file_system.set_capacity(None);
    build_all_files(&store);
}

#[test]
fn removes_the_files_of_pruned_windows() {
    let (file_system, store, _) = generate_store(1);
    build_all_files(&store);
    let policy = PrunePolicy {
        max_size_bytes: Some(0),
        ..PrunePolicy::default()
    };
    store.prune_payloads(policy, Height(1500)).unwrap();
    store.prune_account_index().unwrap();
    assert_eq!(list_files_in(&file_system, "account-index/").len(), 1);
    assert!(
        store
            .find_account_activity(get_window(1), AccountId(0))
            .unwrap()
            .is_some()
    );
    assert_eq!(store.list_unindexed_windows().unwrap(), []);
}

#[test]
fn estimate_covers_the_disk_space_of_a_build() {
    let (file_system, store, _) = generate_store(100);
    let (window, mut max_bytes) = (get_window(1), 0);
    let measure_files = || {
        let files = list_files_in(&file_system, "account-index").into_iter();
        max_bytes = max_bytes.max(files.map(|(_, size_bytes)| size_bytes).sum());
        true
    };
    assert!((store.build_account_index(window, ACCOUNT_COUNT, measure_files)).unwrap());
    let estimate = store.estimate_index_build_bytes(window).unwrap().unwrap();
    assert!((estimate / 4..estimate).contains(&max_bytes), "{max_bytes}");
}
