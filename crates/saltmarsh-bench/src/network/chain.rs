//! Generates the chain of `network.history_blocks` and installs it in the validators' directories.
//!
//! Batch signatures use a fixed random stream, so every host generates the same blocks.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::Arc;
use std::sync::mpsc::sync_channel;

use anyhow::{Context, Result, bail};
use bytes::Bytes;
use fn_dsa::{DOMAIN_NONE, HASH_ID_ORIGINAL_FALCON, SigningKey, SigningKey512};
use rayon::prelude::*;
use saltmarsh_consensus::{Coder, LeaderSelector, TermLayout, Timeouts};
use saltmarsh_crypto::{SecretKey, Signature};
use saltmarsh_ledger::{Checkpoint, Ledger, Validity};
use saltmarsh_node::KeyDirectory;
use saltmarsh_storage::{
    BlockStore, BlockStoreConfig, DiskFileSystem, SnapshotStore, copy_history,
};
use saltmarsh_types::{
    Batch, Certificate, Encode, ExecutedBlock, Finalization, ValidatorIndex, View, Vote,
};
use signing_chacha::ChaCha20Rng;
use signing_chacha::rand_core::SeedableRng;

use super::Network;
use crate::traffic::UnsignedBatch;

/// Blocks that are signed in parallel while the previous ones execute.
const SIGNING_CHUNK_BLOCKS: u64 = 64;
const FLUSH_THRESHOLD_BYTES: usize = 32 << 20;
const RETAINED_SNAPSHOT_COUNT: u64 = 2;

impl Network {
    /// Gives each of `validators` the generated chain, or the prefix that an `old_disk` fault selects.
    pub fn install_chain(&self, validators: &BTreeSet<usize>) -> Result<()> {
        let mut validators_by_height: BTreeMap<u64, Vec<usize>> = BTreeMap::new();
        for &validator in validators {
            validators_by_height
                .entry(self.get_disk_height(validator))
                .or_default()
                .push(validator);
        }
        validators_by_height.remove(&0);
        let Some(&last_height) = validators_by_height.keys().next_back() else {
            return Ok(());
        };
        eprintln!("generating {last_height} blocks");
        let directory = tempfile::tempdir_in(self.layout.directory())?;
        let mut writer = ChainWriter::new(self, directory.path())?;
        let (traffic, keys) = (self.create_traffic(), self.read_participant_keys()?);
        let sign_block = |height| -> Vec<Batch> {
            let batches =
                traffic.build_generated_block(height, self.get_generated_timestamp_ms(height));
            let sign_batch = |batch: &UnsignedBatch| {
                self.sign_deterministically(batch, &keys[batch.key.participant.0 as usize])
            };
            batches.iter().map(sign_batch).collect()
        };
        std::thread::scope(|scope| {
            let (sender, receiver) = sync_channel(1);
            scope.spawn(move || {
                (1..=last_height)
                    .step_by(SIGNING_CHUNK_BLOCKS as usize)
                    .try_for_each(|first_height| {
                        let heights =
                            first_height..=last_height.min(first_height + SIGNING_CHUNK_BLOCKS - 1);
                        sender.send(Vec::from_par_iter(heights.into_par_iter().map(sign_block)))
                    })
            });
            for (batches, height) in receiver.into_iter().flatten().zip(1..) {
                crate::interrupt::check_interrupt()?;
                let (&disk_height, validators) = validators_by_height
                    .range(height..)
                    .next()
                    .expect("last_height is a key");
                writer.append_block(height, &batches, disk_height)?;
                if height == disk_height {
                    for window in writer.block_store.list_unindexed_windows()? {
                        writer.block_store.build_account_index(
                            window,
                            self.workload.network.accounts,
                            || true,
                        )?;
                    }
                    writer.block_store.update_reference_index(|| true)?;
                    validators.par_iter().try_for_each(|&validator| {
                        copy_history(directory.path(), &self.layout.get_data_directory(validator))
                    })?;
                }
            }
            Ok(())
        })
    }

    fn get_disk_height(&self, validator: usize) -> u64 {
        let faults = self.workload.faults.iter().enumerate();
        let ages = faults.filter_map(|(index, fault)| {
            fault.disk_age_blocks.filter(|_| {
                self.workload
                    .list_fault_candidates(index)
                    .contains(&validator)
            })
        });
        self.workload.network.get_initial_height() - ages.max().unwrap_or(0)
    }

    fn get_generated_timestamp_ms(&self, height: u64) -> u64 {
        self.genesis.fields().timestamp_ms + height * self.genesis.parameters().block_interval_ms
    }

    /// The random stream is public, which would leak `key` if it protected anything.
    fn sign_deterministically(&self, batch: &UnsignedBatch, key: &SecretKey) -> Batch {
        let unsigned = batch.attach_signature(Signature::new());
        let mut signature = vec![0; key.scheme().signature_size()];
        SigningKey512::decode(&key.to_bytes())
            .expect("participants have Falcon-512 keys")
            .sign(
                &mut ChaCha20Rng::from_seed(unsigned.digest().0),
                &DOMAIN_NONE,
                &HASH_ID_ORIGINAL_FALCON,
                &unsigned.get_signing_message(self.genesis.network_id()),
                &mut signature,
            );
        batch.attach_signature(signature.into())
    }
}

struct ChainWriter<'a> {
    network: &'a Network,
    ledger: Ledger,
    coder: Coder,
    selector: LeaderSelector,
    block_store: BlockStore,
    snapshots: SnapshotStore,
    /// The voting keys of a quorum, indexed by validator.
    voting_keys: Vec<SecretKey>,
}

impl<'a> ChainWriter<'a> {
    fn new(network: &'a Network, directory: &Path) -> Result<Self> {
        let (genesis, validators) = (&network.genesis, network.genesis.validator_set());
        let file_system = Arc::new(DiskFileSystem::open(directory)?);
        let voting_keys = (0..validators.quorum()).map(|index| {
            Ok(KeyDirectory::new(network.layout.get_key_directory(index))
                .read_latest_keys()?
                .voting_key)
        });
        Ok(Self {
            network,
            ledger: Ledger::from_genesis(genesis.clone()),
            coder: Coder::new(validators),
            selector: LeaderSelector::new(validators.clone()),
            block_store: BlockStore::open(
                file_system.clone(),
                genesis,
                BlockStoreConfig::default(),
            )?,
            snapshots: SnapshotStore::open(file_system, *genesis.network_id())?,
            voting_keys: voting_keys.collect::<Result<_>>()?,
        })
    }

    /// After the block at `disk_height`, the directory is that of a validator that stopped there.
    fn append_block(&mut self, height: u64, batches: &[Batch], disk_height: u64) -> Result<()> {
        let (parent, timestamp_ms) = (
            self.ledger.get_finalized_digest(),
            self.network.get_generated_timestamp_ms(height),
        );
        let (view, leader_state) = self.derive_leadership(height);
        let mut block = self
            .ledger
            .build_block_from_batches(&parent, view, timestamp_ms, batches)
            .with_context(|| format!("cannot build block {height}"))?;
        block.header.leader_state = leader_state;
        block.header.shard_root = self.coder.encode_payload(&block.payload).root();
        let Validity::Valid(block) = self.ledger.validate_block(&block)? else {
            bail!("the state root of block {height} is missing");
        };
        self.ledger.finalize_block(&block.digest);

        let parameters = self.network.genesis.parameters();
        let needs_certificate =
            height == disk_height || height.is_multiple_of(parameters.checkpoint_interval_blocks);
        let finalization = needs_certificate.then(|| Arc::new(self.certify_block(&block)));
        self.block_store.append_blocks(&[block], finalization)?;
        if height == disk_height || self.block_store.get_unflushed_bytes() >= FLUSH_THRESHOLD_BYTES
        {
            self.block_store.flush()?;
        }
        for job in self.ledger.take_checkpoint_jobs() {
            let checkpoint = job.run();
            self.ledger
                .set_state_root(checkpoint.block_digest(), checkpoint.state_root());
            if disk_height - height
                < RETAINED_SNAPSHOT_COUNT * parameters.checkpoint_interval_blocks
            {
                self.write_snapshot(&checkpoint)?;
            }
        }
        Ok(())
    }

    /// Returns the view and the leader state of the next block, in a chain whose terms all succeed.
    ///
    /// The last generated block has no state, like that of a coordinated restart, so that the run
    /// starts with a new term.
    fn derive_leadership(&self, height: u64) -> (View, Bytes) {
        let (parent, validators) = (
            self.ledger.get_finalized_header(),
            self.ledger.get_validator_set(),
        );
        let (layout, timeouts) = (
            TermLayout::new(validators),
            Timeouts::new(validators.parameters()),
        );
        let view = self.selector.get_next_view(parent.view, parent);
        if !layout.has_stable_leaders()
            || height == self.network.workload.network.get_initial_height()
        {
            return (view, Bytes::new());
        }
        let term = layout.get_term(view);
        let leader = self.selector.get_rotation_leader(term);
        let mut state = self.selector.derive_state(parent, term, leader);
        state.is_last =
            timeouts.block_interval * layout.get_index(view) as u32 >= timeouts.term_duration;
        (view, state.to_bytes().into())
    }

    fn certify_block(&self, block: &ExecutedBlock) -> Finalization {
        let genesis = &self.network.genesis;
        let vote = Vote::finalize(block.header.epoch, block.header.view, block.digest);
        let message = vote.get_signing_message(genesis.network_id());
        let signatures =
            Vec::from_par_iter(self.voting_keys.par_iter().map(|key| key.sign(&message)));
        let entries = (0..)
            .map(ValidatorIndex)
            .zip(signatures.iter().map(AsRef::as_ref));
        Finalization {
            header: block.header.clone(),
            certificate: Certificate::assemble(vote, genesis.fields().scheme, entries),
        }
    }

    fn write_snapshot(&self, checkpoint: &Checkpoint) -> Result<()> {
        let height = checkpoint.height();
        for (chunk, index) in checkpoint.chunks().iter().zip(0..) {
            self.snapshots.write_chunk(height, index, chunk)?;
        }
        let manifest = checkpoint.manifest().to_bytes();
        Ok(self
            .snapshots
            .commit_snapshot(height, &manifest, checkpoint.chunk_count() as u32)?)
    }
}
