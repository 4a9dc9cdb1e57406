//! The one finalized chain (P1), and a sequential model of its execution (P6).

use std::collections::BTreeMap;
use std::sync::Arc;

use saltmarsh_types::testing::LedgerModel;
use saltmarsh_types::{
    Batch, BatchKey, Epoch, ExecutedBlock, Genesis, Header, Height, Operation, ParticipantId,
    ProtocolVersion, ValidatorSet,
};

use crate::coverage::CodePath;
use crate::{Coverage, NodeIndex};

pub struct ChainModel {
    genesis: Arc<Genesis>,
    /// Indexed by height.
    blocks: Vec<(Arc<ExecutedBlock>, LedgerModel)>,
    /// Each epoch's set, with the height of the block that appointed it.
    epochs: Vec<(ValidatorSet, Height)>,
    batch_heights: BTreeMap<BatchKey, Height>,
    /// The highest reading of any honest clock.
    pub(super) max_clock_ms: u64,
}

impl ChainModel {
    pub(super) fn new(genesis: Arc<Genesis>) -> Self {
        Self {
            blocks: vec![(Arc::new(genesis.build_block()), LedgerModel::new(&genesis))],
            epochs: vec![(genesis.validator_set().clone(), Height(0))],
            batch_heights: BTreeMap::new(),
            max_clock_ms: genesis.fields().timestamp_ms,
            genesis,
        }
    }

    pub fn get_height(&self) -> Height {
        Height(self.blocks.len() as u64 - 1)
    }

    /// Panics if `height` is above [`Self::get_height`].
    pub fn get_block(&self, height: Height) -> &Arc<ExecutedBlock> {
        &self.blocks[height.0 as usize].0
    }

    /// Returns the height at which the batch with `key` executed.
    pub fn find_batch(&self, key: &BatchKey) -> Option<Height> {
        self.batch_heights.get(key).copied()
    }

    /// Panics if `epoch` has not started.
    pub fn get_validator_set(&self, epoch: Epoch) -> &ValidatorSet {
        let entry = self.epochs.get(epoch.0 as usize);
        &entry
            .unwrap_or_else(|| {
                panic!("E2: epoch {epoch} is in use before its predecessor has ended")
            })
            .0
    }

    pub fn get_latest_validator_set(&self) -> &ValidatorSet {
        &self.epochs[self.epochs.len() - 1].0
    }

    /// Returns the parent of the first block of `epoch`.
    pub fn get_epoch_base(&self, epoch: Epoch) -> &Arc<ExecutedBlock> {
        self.get_block(self.epochs[epoch.0 as usize].1)
    }

    /// Forgets the blocks above `height`.
    pub(super) fn truncate(&mut self, height: Height) {
        self.blocks.truncate(height.0 as usize + 1);
        self.epochs.retain(|epoch| epoch.1 <= height);
        self.batch_heights
            .retain(|_, batch_height| *batch_height <= height);
    }

    pub(crate) fn get_accounts(&self, height: Height) -> &LedgerModel {
        &self.blocks[height.0 as usize].1
    }

    pub(super) fn contains_header(&self, header: &Header) -> bool {
        header.height <= self.get_height() && self.get_block(header.height).header == *header
    }

    /// Checks that `header`, which is final at `node`, is on the chain.
    pub(super) fn check_header(&self, node: NodeIndex, header: &Header) {
        let expected = self
            .blocks
            .get(header.height.0 as usize)
            .map(|entry| &entry.0);
        assert!(
            expected.is_some_and(|block| block.header == *header),
            "P1: node {node} has block {} at height {}; expected {:?}",
            header.compute_digest(),
            header.height,
            expected.map(|block| block.digest),
        );
    }

    /// Checks that `block`, which is final at `node`, is on the chain or extends it.
    pub(super) fn check_block(
        &mut self,
        node: NodeIndex,
        block: &Arc<ExecutedBlock>,
        coverage: &mut Coverage,
    ) {
        let height = block.header.height;
        if height == self.get_height().next() {
            self.check_extension(node, block);
            self.execute_block(block, coverage);
        }
        self.check_header(node, &block.header);
        assert!(
            block == self.get_block(height),
            "P1: node {node} has other contents or outcomes at height {height}"
        );
    }

    fn check_extension(&self, node: NodeIndex, block: &ExecutedBlock) {
        let (header, parent) = (&block.header, self.get_block(self.get_height()));
        let (height, validators) = (header.height, self.get_latest_validator_set());
        assert!(
            header.parent == parent.digest,
            "P1: node {node} has parent {} at height {height}; expected {}",
            header.parent,
            parent.digest
        );
        let max_timestamp_ms = self.max_clock_ms + self.genesis.parameters().max_clock_skew_ms;
        let transfer_count: usize = block
            .batches
            .iter()
            .map(|batch| batch.transfers().len())
            .sum();
        for (field, is_valid) in [
            ("view", header.view > parent.header.view),
            ("epoch", header.epoch == validators.epoch()),
            ("validator_set", header.validator_set == validators.digest()),
            (
                "timestamp_ms",
                (parent.header.timestamp_ms..=max_timestamp_ms).contains(&header.timestamp_ms),
            ),
            (
                "total_transfer_count",
                header.total_transfer_count
                    == parent.header.total_transfer_count + transfer_count as u64,
            ),
            (
                "payload_digest or receipts_root",
                block.verify_contents().is_ok(),
            ),
        ] {
            assert!(
                is_valid,
                "invalid block: {field} is wrong in the final {header:?}"
            );
        }
    }

    fn execute_block(&mut self, block: &Arc<ExecutedBlock>, coverage: &mut Coverage) {
        let header = &block.header;
        let mut accounts = self.get_accounts(self.get_height()).clone();
        let version = self.get_latest_validator_set().protocol_version();
        accounts.start_block(header.height, header.timestamp_ms, version);
        for executed in block.list_batches() {
            let batch = executed.batch;
            self.admit_batch(batch, header);
            let expected = accounts.execute_batch(batch.key().participant, batch.content());
            assert!(
                executed.outcomes == expected,
                "P6: {:?} at height {} has outcomes {:?}; expected {expected:?}",
                batch.content(),
                header.height,
                executed.outcomes
            );
            for outcome in expected {
                coverage.record_outcome(outcome);
                coverage.record_event(match batch.operation() {
                    Some(Operation::ChangeValidators(_)) => CodePath::EpochChange,
                    Some(_) => continue,
                    None if outcome.is_settled() => CodePath::SettledTransfer,
                    None => CodePath::RejectedTransfer,
                });
            }
        }
        let current = self.get_latest_validator_set();
        let next = current.derive_next_set(&block.batches, header.height);
        let next = next.expect("invalid block: a final validator change applies");
        if next != *current {
            if current.protocol_version() >= ProtocolVersion::V4 {
                coverage.record_event(CodePath::EpochChangeUnderRecentProtocol);
            } else if next.protocol_version() >= ProtocolVersion::V4 {
                coverage.record_event(CodePath::UpgradeToRecentProtocol);
            }
            self.epochs.push((next, header.height));
        }
        assert!(
            header.next_validator_set == self.get_latest_validator_set().digest(),
            "invalid block: next_validator_set is wrong in the final {header:?}"
        );
        self.blocks.push((block.clone(), accounts));
    }

    fn admit_batch(&mut self, batch: &Batch, header: &Header) {
        let (key, height, fields) = (batch.key(), header.height, self.genesis.fields());
        if let Some(first_height) = self.batch_heights.insert(key, height) {
            panic!(
                "P6: batch {} executes at heights {first_height} and {height}",
                key.id
            );
        }
        let age_ms = header.timestamp_ms as i64 - key.id.timestamp_ms() as i64;
        assert!(
            (-(fields.parameters.max_clock_skew_ms as i64)..=fields.parameters.batch_ttl_ms as i64)
                .contains(&age_ms),
            "P6: batch {} executes at height {height} with age {age_ms} ms",
            key.id
        );
        let max_deadline_ms = Some(key.id.timestamp_ms() + fields.parameters.batch_ttl_ms);
        let mut holds = batch.transfers().iter().filter(|item| item.options.is_hold);
        assert!(
            !batch.content().decisions().is_empty()
                || holds.all(|hold| hold.options.deadline_ms <= max_deadline_ms),
            "P6: batch {} executes at height {height} with a hold that outlasts it",
            key.id
        );
        let public_key = match key.participant {
            ParticipantId::GOVERNANCE => return,
            ParticipantId::AUTHORITY => &fields.authority.keys()[0],
            ParticipantId(index) => &fields.participants[index as usize].public_key,
        };
        assert!(
            public_key.verify(
                &batch.get_signing_message(self.genesis.network_id()),
                batch.signature()
            ),
            "P6: batch {} executes at height {height} with an invalid signature",
            key.id
        );
    }
}
