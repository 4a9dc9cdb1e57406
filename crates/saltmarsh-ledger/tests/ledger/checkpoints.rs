//! State roots, snapshots and balance paths.

use std::sync::Arc;

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use saltmarsh_crypto::merkle::MerkleTree;
use saltmarsh_crypto::{Digest, generate_salts, hash_parts};
use saltmarsh_ledger::{Checkpoint, Ledger, SnapshotError, SnapshotManifest, Validity};
use saltmarsh_types::testing::TestConfig;
use saltmarsh_types::{
    AccountExtension, AccountId, AccountRecord, Decode, Encode, Height, Start, hash_account_leaves,
};

use crate::fixture::*;

fn finalize_blocks(fixture: &mut Fixture, block_count: u64) {
    for _ in 0..block_count {
        fixture.finalize_batches(&[fixture.sign_transfers(0, &[(0, 19, 1)])]);
    }
}

fn create_checkpoint(account_count: u32) -> (Fixture, Checkpoint) {
    let (fixture, checkpoint, _) = create_checkpoint_with_seed(account_count);
    (fixture, checkpoint)
}

/// Also returns the salt seed that the specification defines. The second block is empty.
fn create_checkpoint_with_seed(account_count: u32) -> (Fixture, Checkpoint, Digest) {
    let mut fixture = Fixture::new(&TestConfig {
        account_count,
        ..build_checkpoint_config(3, 1)
    });
    let mut salt_seed = Digest::ZERO;
    for batch_count in [2, 0, 1] {
        let batches: Vec<_> = (0..batch_count)
            .map(|_| fixture.sign_transfers(0, &[(0, 19, 1)]))
            .collect();
        fixture.finalize_batches(&batches);
        // The fixture's signatures are shorter than the 41-byte prefix.
        let salt_keys: Vec<_> = batches
            .iter()
            .flat_map(|batch| hash_parts(&[b"SM1:SALT", batch.signature()]).0)
            .collect();
        salt_seed = hash_parts(&[b"SM1:SEED", &salt_seed.0, &salt_keys]);
    }
    let checkpoint = fixture.ledger.take_checkpoint_jobs().remove(0).run();
    (fixture, checkpoint, salt_seed)
}

#[test]
fn unfinished_root_makes_a_block_pending_without_needing_finality() {
    for delay_blocks in 1..=4 {
        let [mut leader, mut follower] =
            [(); 2].map(|()| Fixture::new(&build_checkpoint_config(4, delay_blocks)));
        let mut tip = leader.get_head();
        for _ in 1..4 + delay_blocks {
            let block = leader.build_child(&tip, &[leader.sign_transfers(0, &[(0, 1, 1)])]);
            follower.validate_block(&block);
            tip = leader.validate_block(&block).digest;
        }
        assert_eq!(
            leader
                .ledger
                .build_empty_block(&tip, leader.allocate_view(), 0),
            None
        );
        let checkpoint = leader.ledger.take_checkpoint_jobs().remove(0).run();
        leader
            .ledger
            .set_state_root(checkpoint.block_digest(), checkpoint.state_root());
        let block = leader.build_child(&tip, &[]);
        checkpoint
            .manifest()
            .verify(block.header.checkpoint_height, &block.header.state_root)
            .unwrap();

        assert_eq!(
            follower.ledger.validate_block(&block),
            Ok(Validity::Pending)
        );
        let job = follower.ledger.take_checkpoint_jobs().remove(0);
        follower
            .ledger
            .set_state_root(job.block_digest(), job.run().state_root());
        follower.validate_block(&block);
    }
}

#[test]
fn job_is_unaffected_by_concurrent_finalization() {
    let config = TestConfig {
        account_count: 200_000,
        ..build_checkpoint_config(400, 400)
    };
    let [mut idle, mut advancing] = [(); 2].map(|()| Fixture::new(&config));
    finalize_blocks(&mut idle, 400);
    finalize_blocks(&mut advancing, 410);
    let job = advancing.ledger.take_checkpoint_jobs().remove(0);
    let worker = std::thread::spawn(|| job.run());
    finalize_blocks(&mut advancing, 380);
    let expected = idle.ledger.take_checkpoint_jobs().remove(0).run();
    assert_eq!(worker.join().unwrap().state_root(), expected.state_root());
}

#[test]
fn drops_jobs_of_pruned_forks() {
    let mut fixture = Fixture::new(&build_checkpoint_config(2, 1));
    finalize_blocks(&mut fixture, 1);
    let [_, selected] = [(); 2].map(|()| fixture.extend_chain(&fixture.get_head(), &[]).digest);
    fixture.ledger.finalize_block(&selected);
    let digests: Vec<_> = fixture
        .ledger
        .take_checkpoint_jobs()
        .iter()
        .map(|job| job.block_digest())
        .collect();
    assert_eq!(digests, [selected]);
}

#[test]
fn account_paths_equal_those_of_one_tree_over_all_accounts() {
    for account_count in [1, 20, 1025, 131_072, 263_200] {
        let (fixture, checkpoint, salt_seed) = create_checkpoint_with_seed(account_count);
        let (manifest, restored) = (
            checkpoint.manifest(),
            fixture.restore_checkpoint(&checkpoint).get_reader(),
        );
        assert_eq!(
            restored.get_state().account_ranges(),
            fixture.ledger.get_reader().get_state().account_ranges()
        );
        // A start has the height, and 16 bits of the index. The last transfer is receipt 0 of block 3.
        let get_start = |index| match index {
            0 | 19 if account_count > 19 => (3u64 << 16) + 1,
            _ => 0,
        };
        let records: Vec<_> = (0..)
            .zip(fixture.network.list_owners())
            .zip(generate_salts(salt_seed, 0))
            .map(|((index, owner), salt)| AccountRecord {
                extension: Some(AccountExtension {
                    restrictions: Default::default(),
                    start: Start::from_bytes(get_start(index).to_bytes()).unwrap(),
                }),
                account: AccountId(index),
                owner,
                balance: fixture.get_balance(index),
                salt,
            })
            .collect();
        let tree = MerkleTree::new(hash_account_leaves(&records));
        let indexes = [
            0,
            19,
            1023,
            1024,
            131_071,
            131_072,
            131_600,
            262_144,
            records.len() - 1,
        ];
        for record in indexes.into_iter().filter_map(|index| records.get(index)) {
            let chunk = checkpoint.get_chunk(manifest.find_account_chunk(record.account).unwrap());
            let actual = manifest
                .build_account_path(record.account, chunk.unwrap())
                .unwrap();
            assert_eq!(
                (actual.record, actual.summary.accounts_root),
                (*record, tree.root())
            );
            assert_eq!(actual.path, tree.get_path(record.account.0 as usize));
            assert_eq!(
                restored.get_account(record.account).unwrap().balance,
                record.balance
            );
        }
        let unknown = AccountId(account_count);
        assert_eq!(
            manifest.find_account_chunk(unknown),
            Err(SnapshotError::UnknownAccount(unknown))
        );
    }
}

#[test]
fn restores_a_ledger_without_accounts() {
    let (fixture, checkpoint) = create_checkpoint(0);
    assert_eq!(
        fixture
            .restore_checkpoint(&checkpoint)
            .get_finalized_digest(),
        fixture.get_head()
    );
}

#[test]
fn rejects_every_mutation_of_a_snapshot() {
    let (_, checkpoint) = create_checkpoint(20);
    let (manifest, mut rng) = (checkpoint.manifest(), ChaCha8Rng::seed_from_u64(1));
    let encoding = manifest.to_bytes();
    for iteration in 0..20_000 {
        if let Ok(mutated) = SnapshotManifest::from_bytes(mutate_bytes(&encoding, &mut rng)) {
            assert!(
                mutated
                    .verify(checkpoint.height(), &checkpoint.state_root())
                    .is_err()
            );
        }
        let chunk_index = iteration % checkpoint.chunk_count();
        let chunk = mutate_bytes(&checkpoint.chunks()[chunk_index], &mut rng).into();
        assert!(manifest.verify_chunk(chunk_index, &chunk).is_err());
        assert!(manifest.build_account_path(AccountId(3), chunk).is_err());
    }
}

#[test]
fn reports_a_wrong_height_chunk_index_or_network() {
    let (fixture, checkpoint) = create_checkpoint(20);
    let (manifest, chunks) = (checkpoint.manifest(), checkpoint.chunks());
    assert_eq!(
        manifest.history_frontier().root(),
        manifest.header().history_root
    );
    assert!(matches!(
        manifest.verify(Height(6), &checkpoint.state_root()),
        Err(SnapshotError::HeightMismatch { .. })
    ));
    assert!(matches!(
        manifest.verify_chunk(2, &chunks[0]),
        Err(SnapshotError::UnknownChunk { .. })
    ));
    let incomplete = Ledger::from_snapshot(
        fixture.ledger.genesis().clone(),
        manifest,
        [chunks[0].clone()],
    );
    assert_eq!(incomplete.err(), Some(SnapshotError::MissingChunk(1)));
    let foreign = Ledger::from_snapshot(
        Arc::new(Fixture::default().network.genesis),
        manifest,
        chunks.to_vec(),
    );
    assert!(matches!(
        foreign,
        Err(SnapshotError::NetworkMismatch { .. })
    ));
}
