//! A ledger's whole history, and range proofs of it that can be incomplete.

use std::collections::BTreeMap;
use std::sync::Arc;

use saltmarsh_crypto::merkle::MerkleTree;
use saltmarsh_ledger::{Checkpoint, FinalizedState};
use saltmarsh_types::testing::{TestConfig, certify_header};
use saltmarsh_types::{
    AccountId, Batch, ClaimsBuilder, Cursor, Decode, Encode, EntryClaims, ExecutedBlock, Height,
    Outcome, ParticipantId, ProofError, RangePage, RangeProof, RangeSubject, Receipt, TrustAnchor,
    VerifiedRange, hash_history_leaf, list_receipts,
};

use crate::fixture::*;

pub fn build_cursor(height: u64, index: u16) -> Cursor {
    let height = Height(height);
    Cursor { height, index }
}

/// What follows the last receipt of a page.
#[derive(Debug, Clone, Copy)]
pub enum Closing {
    None,
    Entry(Cursor, u16),
    Head(Height, ParticipantId),
    Record(AccountId),
}

/// Every block and state of a ledger, from which a server could claim anything.
pub struct History {
    pub fixture: Fixture,
    /// By height, like `states`.
    pub blocks: Vec<Arc<ExecutedBlock>>,
    pub states: Vec<Arc<FinalizedState>>,
    pub checkpoints: BTreeMap<Height, Checkpoint>,
}

impl History {
    pub fn new(config: &TestConfig) -> Self {
        let fixture = Fixture::new(config);
        Self {
            blocks: vec![Arc::new(fixture.network.genesis.build_block())],
            states: vec![fixture.ledger.get_reader().get_state()],
            checkpoints: BTreeMap::new(),
            fixture,
        }
    }

    pub fn append_block(&mut self, batches: &[Batch]) -> Arc<ExecutedBlock> {
        let fixture = &mut self.fixture;
        let block = fixture.extend_chain(&fixture.get_head(), batches);
        assert_eq!(block.batches.len(), batches.len());
        fixture.ledger.finalize_block(&block.digest);
        for checkpoint in fixture
            .ledger
            .take_checkpoint_jobs()
            .into_iter()
            .map(|job| job.run())
        {
            fixture
                .ledger
                .set_state_root(checkpoint.block_digest(), checkpoint.state_root());
            self.checkpoints.insert(checkpoint.height(), checkpoint);
        }
        fixture.now_ms += 1000;
        self.states.push(fixture.ledger.get_reader().get_state());
        self.blocks.push(Arc::new(
            ExecutedBlock::from_bytes(block.to_bytes()).unwrap(),
        ));
        block
    }

    /// Appends empty blocks, and then the one at `height` with a batch of each signer's transfer.
    pub fn append_transfers(&mut self, height: usize, transfers: &[(u32, (u32, u32, u64))]) {
        while self.blocks.len() < height {
            self.append_block(&[]);
        }
        let sign = |&(signer, transfer)| self.fixture.sign_transfers(signer, &[transfer]);
        self.append_block(&Vec::from_iter(transfers.iter().map(sign)));
    }

    /// Returns the cursor of each receipt of `subject`, with the side of its entry.
    pub fn list_entries(&self, subject: RangeSubject) -> Vec<(Cursor, u16)> {
        let blocks = self
            .blocks
            .iter()
            .filter(|block| block.header.version.has_entries());
        let list_own = |block: &Arc<ExecutedBlock>| {
            let tree = block.build_entries_tree().unwrap();
            let indexes = subject.list_entry_indexes(tree.items());
            Vec::from_iter(
                indexes.map(|index| (build_cursor(block.header.height.0, index / 2), index % 2)),
            )
        };
        blocks.flat_map(list_own).collect()
    }

    /// Derives the receipts of `subject` without any entry.
    pub fn list_expected_receipts(&self, subject: RangeSubject) -> Vec<(Cursor, Receipt)> {
        let state = self.states.last().unwrap();
        let is_included = |receipt: &Receipt| {
            let transfer = receipt.transfer().filter(|_| match receipt.outcome {
                Outcome::Held | Outcome::HoldRejected => matches!(subject, RangeSubject::Feed(_)),
                outcome => outcome.is_settled(),
            });
            let accounts = transfer.map(|transfer| [transfer.payer, transfer.payee]);
            let get_owner = |account| state.get_owner(account).unwrap_or(ParticipantId::AUTHORITY);
            match (subject, accounts) {
                (RangeSubject::Feed(feed), Some(accounts)) => {
                    accounts.map(get_owner).contains(&feed)
                }
                (RangeSubject::Feed(feed), None) => {
                    receipt.batch_key.participant.get_feed() == feed
                }
                (RangeSubject::Account(account), _) => {
                    accounts.is_some_and(|own| own.contains(&account))
                }
            }
        };
        let receipts = self.blocks.iter().flat_map(|block| {
            let cursors = (0..).map(|index| build_cursor(block.header.height.0, index));
            cursors.zip(list_receipts(&block.batches, &block.outcomes))
        });
        receipts
            .filter(|(_, receipt)| is_included(receipt))
            .collect()
    }

    /// Builds a page whose claims are all true, whether or not it is complete. `entries` are ascending.
    pub fn build_page(
        &self,
        (subject, cursor): (RangeSubject, Cursor),
        entries: &[(Cursor, u16)],
        closing: Closing,
        header_heights: &[u64],
    ) -> RangePage {
        let (certified, ancestors) = self.blocks.split_last().unwrap();
        let history = MerkleTree::new(
            ancestors
                .iter()
                .map(|block| hash_history_leaf(&block.digest))
                .collect(),
        );
        let get_block = |height: Height| {
            let index = height.0 as usize;
            let path = (index < ancestors.len()).then(|| history.get_path(index));
            (&self.blocks[index], path.unwrap_or_default())
        };
        let mut builder = ClaimsBuilder::new(&certified.header);
        let mut header_heights = Vec::from_iter(header_heights.iter().copied().map(Height));
        for (cursor, _) in entries {
            let (block, path) = get_block(cursor.height);
            builder
                .add_receipt(block, &path, cursor.index.into(), None)
                .unwrap();
        }
        let (mut entries, mut head) = (entries.to_vec(), None);
        match closing {
            Closing::None => {}
            Closing::Entry(cursor, side) => {
                header_heights.push(cursor.height);
                entries.push((cursor, side));
                entries.sort();
                entries.dedup();
            }
            Closing::Head(height, participant) => {
                header_heights.push(height);
                head = self.states[height.0 as usize].recent_heads()[0].build_claim(participant);
            }
            Closing::Record(account) => {
                let checkpoint = &self.checkpoints[&certified.header.checkpoint_height];
                let chunk = checkpoint.get_chunk(0).unwrap();
                let found = checkpoint
                    .manifest()
                    .build_account_path(account, chunk)
                    .unwrap();
                builder
                    .add_balance(
                        &certified.header,
                        &[],
                        &found.summary,
                        found.record,
                        &found.path,
                    )
                    .unwrap();
            }
        }
        for (block, path) in header_heights.into_iter().map(get_block) {
            builder.add_block(&block.header, &path).unwrap();
        }
        let claim_entries = |entries: &[(Cursor, u16)]| {
            let block = get_block(entries[0].0.height).0;
            let indexes =
                Vec::from_iter(entries.iter().map(|(cursor, side)| 2 * cursor.index + side));
            EntryClaims::new(
                &block.header,
                &block.build_entries_tree().unwrap(),
                &indexes,
            )
        };
        let blocks = entries.chunk_by(|left, right| left.0.height == right.0.height);
        RangePage {
            claims: builder.build(),
            subject,
            cursor,
            entries: blocks.map(claim_entries).collect(),
            head,
        }
    }

    pub fn build_proof(&self, pages: &[RangePage]) -> RangeProof {
        let (validators, header) = (
            self.fixture.ledger.get_validator_set(),
            &self.blocks.last().unwrap().header,
        );
        RangeProof {
            finalization: certify_header(validators, header),
            pages: pages.to_vec(),
        }
    }

    pub fn verify_pages(&self, pages: &[RangePage]) -> Result<VerifiedRange, ProofError> {
        let anchor =
            TrustAnchor::from_validator_set(self.fixture.ledger.get_validator_set().clone());
        anchor.verify_range(&RangeProof::from_bytes(self.build_proof(pages).to_bytes()).unwrap())
    }

    pub fn get_balance(&self, account: AccountId, height: Height) -> u64 {
        let state = self.states[height.0 as usize].get_account(account);
        state.map_or(0, |state| state.balance)
    }
}
