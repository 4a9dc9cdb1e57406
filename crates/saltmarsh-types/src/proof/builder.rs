//! Assembly of [`Claims`] from blocks and ordinary inclusion paths.

use std::collections::BTreeMap;

use saltmarsh_crypto::merkle::{self, MerkleTree};
use saltmarsh_crypto::{Digest, Signature, generate_salts};

use super::multiproof::PathNodes;
use crate::{
    AccountId, AccountRecord, BalanceClaims, Batch, BatchContent, BatchKey, BlockClaim,
    ClaimedHeader, ClaimedReceipts, Claims, ExecutedBlock, Header, Height, Outcome, Receipt,
    ReceiptClaim, StateSummary, hash_account_leaves, hash_history_leaf, hash_receipts,
};

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum ClaimsBuilderError {
    #[error("history_path does not link block {height} to certified block {certified_height}")]
    InvalidHistoryPath {
        height: Height,
        certified_height: Height,
    },
    #[error("block {height} has no receipt at position {position}")]
    UnknownReceipt { height: Height, position: usize },
    #[error("block {height} has no batch {} of participant {}", .key.id, .key.participant)]
    UnknownBatch { height: Height, key: BatchKey },
    #[error("the receipts tree does not match the header of block {0}")]
    WrongReceiptsTree(Height),
    #[error("the state summary does not match the header of block {0}")]
    WrongStateSummary(Height),
    #[error("account_path does not link account {0} to accounts_root")]
    InvalidAccountPath(AccountId),
}

impl ExecutedBlock {
    /// Returns the tree whose root is `receipts_root`.
    pub fn build_receipts_tree(&self) -> MerkleTree {
        MerkleTree::new(hash_receipts(&self.batches, &self.outcomes))
    }
}

impl ReceiptClaim {
    /// Returns the claim that `signed_batch` executed with `outcomes`, from receipt `position` on.
    pub fn for_batch(signed_batch: &Batch, position: u16, outcomes: Vec<Outcome>) -> Self {
        let content = match signed_batch.content().clone() {
            BatchContent::GuardedTransfers { transfers, .. } => BatchContent::Transfers(transfers),
            content => content,
        };
        let batch = Batch::assemble(signed_batch.key(), &content, |_| Signature::new())
            .expect("the content of a batch is well formed");
        Self {
            position,
            content: ClaimedReceipts::Batch {
                batch,
                salt_key: signed_batch.derive_salt_key(),
                outcomes,
            },
        }
    }
}

/// Collects claims in any order. Repeated and overlapping claims are merged.
///
/// Each `history_path` is the inclusion path of leaf `height` in the history tree of
/// `certified.height` leaves; it is ignored for the certified block. Each `receipts_tree` is an
/// optional cached result of [`ExecutedBlock::build_receipts_tree`]. A failed call adds nothing.
#[derive(Debug)]
pub struct ClaimsBuilder {
    certified: Header,
    blocks: BTreeMap<Height, PendingBlock>,
    history_nodes: PathNodes,
    /// The most recently built tree, so that consecutive claims in one block hash it once.
    last_receipts_tree: Option<MerkleTree>,
}

#[derive(Debug, Default)]
struct PendingBlock {
    header: Header,
    needs_full_header: bool,
    receipts: BTreeMap<u16, ReceiptClaim>,
    receipt_nodes: PathNodes,
    state_summary: Option<StateSummary>,
    records: BTreeMap<u64, AccountRecord>,
    account_nodes: PathNodes,
}

impl ClaimsBuilder {
    pub fn new(certified: &Header) -> Self {
        Self {
            certified: certified.clone(),
            blocks: BTreeMap::new(),
            history_nodes: PathNodes::default(),
            last_receipts_tree: None,
        }
    }

    /// Claims a block with its full header.
    pub fn add_block(
        &mut self,
        header: &Header,
        history_path: &[Digest],
    ) -> Result<(), ClaimsBuilderError> {
        self.insert_block(header, history_path)?.needs_full_header = true;
        Ok(())
    }

    /// Claims the receipt with index `position` in `block`.
    pub fn add_receipt(
        &mut self,
        block: &ExecutedBlock,
        history_path: &[Digest],
        position: usize,
        receipts_tree: Option<&MerkleTree>,
    ) -> Result<(), ClaimsBuilderError> {
        self.add_receipts(block, history_path, &[position], receipts_tree)
    }

    /// Claims the receipts with the indexes `positions` in `block`.
    pub fn add_receipts(
        &mut self,
        block: &ExecutedBlock,
        history_path: &[Digest],
        positions: &[usize],
        receipts_tree: Option<&MerkleTree>,
    ) -> Result<(), ClaimsBuilderError> {
        let mut positions = positions.to_vec();
        positions.sort_unstable();
        let (mut remaining, mut claims) = (&positions[..], Vec::with_capacity(positions.len()));
        for executed in block.list_batches() {
            let end_position = executed.first_receipt_index + executed.outcomes.len();
            let in_batch;
            (in_batch, remaining) =
                remaining.split_at(remaining.partition_point(|&position| position < end_position));
            for range in in_batch.chunk_by(|left, right| left + 1 == *right) {
                let first_index = range[0] - executed.first_receipt_index;
                let salts = generate_salts(executed.batch.derive_salt_key(), first_index as u32);
                for (index, salt) in (first_index..first_index + range.len()).zip(salts) {
                    let receipt = Receipt::new(executed.batch, index, executed.outcomes[index]);
                    claims.push(ReceiptClaim {
                        position: (executed.first_receipt_index + index) as u16,
                        content: ClaimedReceipts::Single { receipt, salt },
                    });
                }
            }
        }
        match remaining.first() {
            Some(&position) => Err(ClaimsBuilderError::UnknownReceipt {
                height: block.header.height,
                position,
            }),
            None if claims.is_empty() => Ok(()),
            None => self.insert_receipts(block, history_path, claims, receipts_tree),
        }
    }

    /// Claims the content and all outcomes of the batch with `key` in `block`.
    pub fn add_batch(
        &mut self,
        block: &ExecutedBlock,
        history_path: &[Digest],
        key: &BatchKey,
        receipts_tree: Option<&MerkleTree>,
    ) -> Result<(), ClaimsBuilderError> {
        let executed = block
            .list_batches()
            .find(|executed| executed.batch.key() == *key)
            .ok_or(ClaimsBuilderError::UnknownBatch {
                height: block.header.height,
                key: *key,
            })?;
        let position = executed.first_receipt_index as u16;
        let claim = ReceiptClaim::for_batch(executed.batch, position, executed.outcomes.to_vec());
        self.insert_receipts(block, history_path, vec![claim], receipts_tree)
    }

    /// Claims `record` in the state that `header` commits to. `account_path` is its inclusion path
    /// in the accounts tree of `state_summary`.
    pub fn add_balance(
        &mut self,
        header: &Header,
        history_path: &[Digest],
        state_summary: &StateSummary,
        record: AccountRecord,
        account_path: &[Digest],
    ) -> Result<(), ClaimsBuilderError> {
        if state_summary.compute_root() != header.state_root {
            return Err(ClaimsBuilderError::WrongStateSummary(header.height));
        }
        let (index, leaf_count) = (u64::from(record.account.0), state_summary.account_count);
        let leaf_hash = hash_account_leaves(&[record])[0];
        if !merkle::verify_path(
            &leaf_hash,
            index,
            leaf_count,
            account_path,
            &state_summary.accounts_root,
        ) {
            return Err(ClaimsBuilderError::InvalidAccountPath(record.account));
        }
        let pending = self.insert_block(header, history_path)?;
        pending.needs_full_header = true;
        pending.state_summary = Some(*state_summary);
        pending.records.insert(index, record);
        pending
            .account_nodes
            .insert_path(index, leaf_count, account_path);
        Ok(())
    }

    pub fn build(self) -> Claims {
        let certified_height = self.certified.height;
        let ancestor_heights = self
            .blocks
            .range(..certified_height)
            .map(|(height, _)| height.0);
        Claims {
            certified_height,
            history_siblings: self
                .history_nodes
                .build_multiproof(ancestor_heights, certified_height.0),
            blocks: self
                .blocks
                .into_values()
                .map(|block| block.into_claim(certified_height))
                .collect(),
        }
    }

    fn insert_block(
        &mut self,
        header: &Header,
        history_path: &[Digest],
    ) -> Result<&mut PendingBlock, ClaimsBuilderError> {
        let (height, certified_height) = (header.height, self.certified.height);
        if *header != self.certified {
            let leaf_hash = hash_history_leaf(&header.compute_digest());
            if !merkle::verify_path(
                &leaf_hash,
                height.0,
                certified_height.0,
                history_path,
                &self.certified.history_root,
            ) {
                return Err(ClaimsBuilderError::InvalidHistoryPath {
                    height,
                    certified_height,
                });
            }
            self.history_nodes
                .insert_path(height.0, certified_height.0, history_path);
        }
        Ok(self.blocks.entry(height).or_insert_with(|| PendingBlock {
            header: header.clone(),
            ..PendingBlock::default()
        }))
    }

    /// `claims` are in ascending order of position.
    fn insert_receipts(
        &mut self,
        block: &ExecutedBlock,
        history_path: &[Digest],
        claims: Vec<ReceiptClaim>,
        receipts_tree: Option<&MerkleTree>,
    ) -> Result<(), ClaimsBuilderError> {
        let header = &block.header;
        self.last_receipts_tree
            .take_if(|tree| tree.root() != header.receipts_root);
        let tree = match receipts_tree {
            Some(tree) => tree,
            None => self
                .last_receipts_tree
                .get_or_insert_with(|| block.build_receipts_tree()),
        };
        let leaf_count = u64::from(header.receipt_count);
        if tree.root() != header.receipts_root
            || tree.leaf_count() as u64 != leaf_count
            || block.outcomes.len() as u64 != leaf_count
        {
            return Err(ClaimsBuilderError::WrongReceiptsTree(header.height));
        }
        let mut paths = BTreeMap::new();
        for range in
            claims.chunk_by(|left, right| left.list_positions().end == u64::from(right.position))
        {
            let last_position = range[range.len() - 1].list_positions().end - 1;
            for index in [range[0].position.into(), last_position] {
                paths
                    .entry(index)
                    .or_insert_with(|| tree.get_path(index as usize));
            }
        }
        let pending = self.insert_block(header, history_path)?;
        for (index, path) in paths {
            pending.receipt_nodes.insert_path(index, leaf_count, &path);
        }
        for claim in claims {
            // A whole batch replaces its first receipt here, and its other receipts in `into_claim`.
            if matches!(claim.content, ClaimedReceipts::Batch { .. }) {
                pending.receipts.insert(claim.position, claim);
            } else {
                pending.receipts.entry(claim.position).or_insert(claim);
            }
        }
        Ok(())
    }
}

impl PendingBlock {
    fn into_claim(self, certified_height: Height) -> BlockClaim {
        let mut receipts: Vec<_> = self.receipts.into_values().collect();
        receipts
            .dedup_by(|next, previous| previous.list_positions().contains(&next.position.into()));
        let positions = receipts.iter().flat_map(ReceiptClaim::list_positions);
        let receipt_siblings = self
            .receipt_nodes
            .build_multiproof(positions, self.header.receipt_count.into());
        let balances = self.state_summary.map(|summary| BalanceClaims {
            account_count: summary.account_count,
            metadata_digest: summary.metadata_digest,
            siblings: self
                .account_nodes
                .build_multiproof(self.records.keys().copied(), summary.account_count),
            records: self.records.into_values().collect(),
        });
        let header = if self.header.height == certified_height {
            ClaimedHeader::Certified
        } else if self.needs_full_header {
            ClaimedHeader::Full(Box::new(self.header))
        } else {
            ClaimedHeader::Summary(self.header.compute_summary())
        };
        BlockClaim {
            header,
            receipts,
            receipt_siblings,
            balances,
        }
    }
}
