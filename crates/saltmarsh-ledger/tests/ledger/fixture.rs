//! A ledger with its secret keys. Participant 0 owns accounts 0 to 9, participant 1 10 to 19.

use std::cell::Cell;
use std::sync::Arc;

use rand::Rng;
use saltmarsh_crypto::SecretKey;
use saltmarsh_ledger::{
    BatchError, Checkpoint, InvalidBlock, Ledger, Mempool, MempoolLimits, SnapshotManifest,
    Validity,
};
use saltmarsh_types::testing::{
    TestConfig, TestNetwork, build_batch_id, build_key_rotation, build_protocol_change,
    build_transfer, derive_key,
};
use saltmarsh_types::{
    AccountId, Batch, BatchContent, BatchId, BatchKey, Block, Decode, Digest, Encode,
    ExecutedBlock, Operation, Outcome, Parameters, ParticipantId, ProtocolVersion, ValidatorChange,
    ValidatorId, View, encode_payload,
};

use crate::hash_scheme::register_hash_scheme;

pub const INITIAL_BALANCE: u64 = 1000;
pub const AUTHORITY: u32 = ParticipantId::AUTHORITY.0;
pub const ISSUANCE: u32 = AccountId::ISSUANCE.0;

pub struct Fixture {
    pub network: TestNetwork,
    pub ledger: Ledger,
    pub now_ms: u64,
    /// The source of distinct batch IDs and increasing views.
    sequence: Cell<u64>,
}

pub fn build_config() -> TestConfig {
    TestConfig {
        scheme: register_hash_scheme(),
        initial_balance: INITIAL_BALANCE,
        protocol_version: ProtocolVersion::LATEST,
        ..TestConfig::default()
    }
}

pub fn build_version_5_config() -> TestConfig {
    TestConfig {
        protocol_version: ProtocolVersion::V5,
        ..build_config()
    }
}

pub fn select_version_4(config: TestConfig) -> TestConfig {
    TestConfig {
        protocol_version: ProtocolVersion::V4,
        ..config
    }
}

pub fn build_version_4_config() -> TestConfig {
    select_version_4(build_config())
}

pub fn build_version_1_config() -> TestConfig {
    TestConfig {
        protocol_version: ProtocolVersion::V1,
        ..build_config()
    }
}

pub fn build_checkpoint_config(
    checkpoint_interval_blocks: u64,
    checkpoint_delay_blocks: u64,
) -> TestConfig {
    let parameters = Parameters {
        checkpoint_interval_blocks,
        checkpoint_delay_blocks,
        ..Parameters::default()
    };
    TestConfig {
        parameters,
        ..build_config()
    }
}

impl Default for Fixture {
    fn default() -> Self {
        Self::new(&build_config())
    }
}

impl Fixture {
    pub fn new(config: &TestConfig) -> Self {
        let network = TestNetwork::new(config);
        let ledger = Ledger::from_genesis(Arc::new(network.genesis.clone()));
        Self {
            network,
            ledger,
            now_ms: config.timestamp_ms,
            sequence: Cell::new(1),
        }
    }

    /// Returns an odd number, so that every view takes a participant's oldest batches first.
    fn allocate_sequence(&self) -> u64 {
        self.sequence.replace(self.sequence.get() + 2)
    }

    pub fn allocate_view(&self) -> View {
        View(self.allocate_sequence())
    }

    pub fn allocate_id(&self) -> BatchId {
        build_batch_id(self.now_ms, self.allocate_sequence())
    }

    pub fn get_head(&self) -> Digest {
        self.ledger.get_finalized_digest()
    }

    pub fn get_balance(&self, account: u32) -> u64 {
        self.ledger
            .get_reader()
            .get_account(AccountId(account))
            .unwrap()
            .balance
    }

    pub fn create_mempool(&self) -> Mempool {
        Mempool::new(self.ledger.get_reader(), MempoolLimits::default())
    }

    /// Each transfer is (payer, payee, amount).
    pub fn sign_transfers(&self, signer: u32, transfers: &[(u32, u32, u64)]) -> Batch {
        let transfers = transfers
            .iter()
            .map(|&(payer, payee, amount)| build_transfer(payer, payee, amount));
        self.network.sign_transfers(
            ParticipantId(signer),
            self.allocate_id(),
            transfers.collect(),
        )
    }

    pub fn sign_content(&self, signer: u32, content: &BatchContent) -> Batch {
        self.network
            .sign_batch(ParticipantId(signer), self.allocate_id(), content)
    }

    pub fn sign_sized_batch(&self, signer: u32, transfer_count: usize) -> Batch {
        self.sign_transfers(signer, &vec![(signer * 10, 1, 0); transfer_count])
    }

    pub fn submit_sized_batch(
        &self,
        mempool: &Mempool,
        signer: u32,
        transfer_count: usize,
    ) -> Batch {
        let batch = self.sign_sized_batch(signer, transfer_count);
        mempool.submit_batch(&batch, self.now_ms).unwrap();
        batch
    }

    pub fn sign_operation(&self, signer: u32, operation: Operation) -> Batch {
        self.network
            .sign_operation(ParticipantId(signer), self.allocate_id(), operation)
    }

    /// Returns a batch with `key` and content that no other function produces.
    pub fn sign_conflicting_batch(&self, key: BatchKey) -> Batch {
        let content = BatchContent::Transfers(vec![build_transfer(7, 8, 9)]);
        self.network.sign_batch(key.participant, key.id, &content)
    }

    pub fn sign_with_rotated_key(&self, batch: &Batch) -> Batch {
        let network_id = self.network.genesis.network_id();
        Batch::sign(
            network_id,
            batch.key(),
            batch.content(),
            &derive_rotated_key(),
        )
        .unwrap()
    }

    pub fn sign_key_rotation(&self, signer: u32, participant: u32) -> Batch {
        let network_id = self.network.genesis.network_id();
        let operation = Operation::build_key_rotation(
            network_id,
            ParticipantId(participant),
            &derive_rotated_key(),
        );
        self.sign_operation(signer, operation)
    }

    pub fn build_governance_batch(&self, validator: u32) -> Batch {
        let change = build_key_rotation(self.ledger.get_validator_set(), ValidatorId(validator), 1);
        self.build_change_batch(&change)
    }

    pub fn build_change_batch(&self, change: &ValidatorChange) -> Batch {
        change.build_batch(self.allocate_id()).unwrap()
    }

    /// Finalizes a block that changes the protocol.
    pub fn change_protocol(
        &mut self,
        version: ProtocolVersion,
        edit: impl FnOnce(&mut Parameters),
    ) {
        let change = build_protocol_change(self.ledger.get_validator_set(), version, edit);
        assert_eq!(
            self.finalize_batches(&[self.build_change_batch(&change)]),
            [Outcome::Settled]
        );
    }

    /// Returns why the last of `batches` is invalid in a child of the finalized block.
    pub fn get_rejection(&mut self, batches: &[Batch]) -> BatchError {
        let (invalid, valid) = batches.split_last().unwrap();
        let mut block = self.build_child(&self.get_head(), batches);
        assert_eq!(
            block.payload,
            encode_payload(valid),
            "the builder omits the invalid batch"
        );
        block.payload = encode_payload(batches);
        match self.ledger.validate_block(&block) {
            Err(InvalidBlock::InvalidBatch { key, cause }) if key == invalid.key() => cause,
            result => panic!("expected an invalid batch, got {result:?}"),
        }
    }

    pub fn build_child(&self, parent: &Digest, batches: &[Batch]) -> Block {
        self.ledger
            .build_block_from_batches(parent, self.allocate_view(), self.now_ms, batches)
            .unwrap()
    }

    pub fn validate_block(&mut self, block: &Block) -> Arc<ExecutedBlock> {
        match self.ledger.validate_block(block) {
            Ok(Validity::Valid(executed)) => executed,
            result => panic!("expected a valid block, got {result:?}"),
        }
    }

    /// Builds and validates a child of `parent`.
    pub fn extend_chain(&mut self, parent: &Digest, batches: &[Batch]) -> Arc<ExecutedBlock> {
        self.validate_block(&self.build_child(parent, batches))
    }

    /// Builds and validates a child of `parent` from `mempool`.
    pub fn propose_block(&mut self, parent: &Digest, mempool: &Mempool) -> Arc<ExecutedBlock> {
        let block = self.ledger.build_block(
            parent,
            self.allocate_view(),
            self.now_ms,
            mempool,
            usize::MAX,
        );
        self.validate_block(&block.unwrap())
    }

    /// Finalizes a block with the valid ones of `batches`, and returns its outcomes.
    pub fn finalize_batches(&mut self, batches: &[Batch]) -> Vec<Outcome> {
        let block = self.extend_chain(&self.get_head(), batches);
        self.ledger.finalize_block(&block.digest).outcomes.clone()
    }

    /// Decodes and verifies `checkpoint` as a downloading validator does, then loads it.
    pub fn restore_checkpoint(&self, checkpoint: &Checkpoint) -> Ledger {
        let manifest = SnapshotManifest::from_bytes(checkpoint.manifest().to_bytes()).unwrap();
        manifest
            .verify(checkpoint.height(), &checkpoint.state_root())
            .unwrap();
        let chunks = (0..manifest.chunk_count()).map(|chunk_index| {
            let chunk = checkpoint.get_chunk(chunk_index).unwrap();
            manifest.verify_chunk(chunk_index, &chunk).unwrap();
            chunk
        });
        Ledger::from_snapshot(self.ledger.genesis().clone(), &manifest, chunks).unwrap()
    }
}

pub fn derive_rotated_key() -> SecretKey {
    derive_key(register_hash_scheme(), "rotated")
}

/// Returns `original` with one byte changed, inserted or removed, or truncated.
pub fn mutate_bytes(original: &[u8], rng: &mut impl Rng) -> Vec<u8> {
    let (mut bytes, index) = (original.to_vec(), rng.random_range(0..original.len()));
    match rng.random_range(0..6) {
        0 => bytes.truncate(index),
        1 => bytes.insert(index + 1, rng.random()),
        2 => _ = bytes.remove(index),
        _ => bytes[index] ^= rng.random_range(1..=u8::MAX),
    }
    bytes
}
