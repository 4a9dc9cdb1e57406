//! Ready-made histories for tests of proofs.

use std::convert::Infallible;

use saltmarsh_crypto::merkle::{self, Frontier, MerkleTree};
use saltmarsh_crypto::{Digest, Scheme, generate_salts, hash_bytes, hash_parts};
use uuid::Uuid;

use super::{
    TestChain, TestConfig, TestNetwork, build_batch_id, build_key_rotation,
    build_membership_change, build_transfer, certify_vote,
};
use crate::{
    AccountId, AccountRecord, ClaimsBuilder, Finalization, Header, Height, MAX_TRANSFERS,
    Operation, Outcome, Parameters, ParticipantId, Proof, ProtocolVersion, Reference, StateSummary,
    Transfer, ValidatorId, View, Vote, get_max_leader_state_bytes, hash_account_leaves,
    hash_history_leaf,
};

/// A chain of 13 blocks in four epochs. Outcomes and balances are arbitrary.
///
/// | Height | Content |
/// |---|---|
/// | 1, 5, 6, 8, 10, 12, 13 | batches of 5 and 2 transfers; position 3 is rejected |
/// | 2 | empty |
/// | 3 | an operation |
/// | 4 | an issuance; the checkpoint of the headers from height 6 |
/// | 7 | ends epoch 0: validator 1 rotates its keys |
/// | 9 | ends epoch 1: validator 0 leaves and three join |
/// | 11 | ends epoch 2: two validators leave and the others move to ML-DSA-44 |
#[derive(Debug, Clone)]
pub struct SampleHistory {
    pub network: TestNetwork,
    pub chain: TestChain,
    pub records: Vec<AccountRecord>,
    pub accounts_tree: MerkleTree,
    pub state_summary: StateSummary,
}

impl SampleHistory {
    pub fn build() -> Self {
        Self::build_with_version(ProtocolVersion::LATEST)
    }

    pub fn build_with_version(protocol_version: ProtocolVersion) -> Self {
        let parameters = Parameters {
            checkpoint_interval_blocks: 4,
            checkpoint_delay_blocks: 2,
            ..Parameters::default()
        };
        let network = TestNetwork::new(&TestConfig {
            protocol_version,
            parameters,
            ..TestConfig::default()
        });
        let records: Vec<_> = (0..)
            .zip(network.list_owners())
            .zip(generate_salts(Digest([4; 32]), 0))
            .map(|((account, owner), salt)| AccountRecord {
                extension: None,
                account: AccountId(account),
                owner,
                balance: 7_u64.pow(account),
                salt,
            })
            .collect();
        let accounts_tree = MerkleTree::new(hash_account_leaves(&records));
        let state_summary = StateSummary {
            checkpoint_height: Height(4),
            account_count: records.len() as u64,
            accounts_root: accounts_tree.root(),
            metadata_digest: hash_bytes(b"metadata"),
        };

        let mut chain = TestChain::new(&network.genesis);
        append_sample_transfers(&network, &mut chain, 100);
        chain.append_block(Vec::new(), Vec::new());
        let get_id = |sequence| build_batch_id(network.genesis.fields().timestamp_ms, sequence);
        let operation = Operation::OpenAccounts {
            owner: ParticipantId(1),
            first_account: AccountId(19),
            account_count: 5,
        };
        let batch = network.sign_operation(ParticipantId::AUTHORITY, get_id(0), operation);
        chain.append_block(vec![batch], vec![Outcome::NumberMismatch]);
        let issuance = build_transfer(AccountId::ISSUANCE.0, 19, (1 << 53) + 1);
        let batch = network.sign_transfers(ParticipantId::AUTHORITY, get_id(1), vec![issuance]);
        chain.append_block(vec![batch], vec![Outcome::Settled]);
        append_sample_transfers(&network, &mut chain, 100);
        chain.state_summary = Some(state_summary);
        let change_builders = [
            |current: &_| build_key_rotation(current, ValidatorId(1), 1),
            |current: &_| build_membership_change(current, &[ValidatorId(0)], 3, None),
            |current: &_| {
                build_membership_change(
                    current,
                    &[ValidatorId(2), ValidatorId(5)],
                    0,
                    Some(Scheme::ml_dsa44()),
                )
            },
        ];
        for build_change in change_builders {
            append_sample_transfers(&network, &mut chain, 100);
            chain.append_validator_change(&build_change(chain.validators()));
        }
        append_sample_transfers(&network, &mut chain, 100);
        append_sample_transfers(&network, &mut chain, 100);
        Self {
            network,
            chain,
            records,
            accounts_tree,
            state_summary,
        }
    }

    /// Returns an alternative history that shares the blocks up to `common_height`, and has other
    /// transfers and no further transition up to `last_height`.
    pub fn build_fork(&self, common_height: u64, last_height: u64) -> TestChain {
        let mut fork = self.chain.fork_at(common_height);
        for _ in common_height..last_height {
            append_sample_transfers(&self.network, &mut fork, 900);
        }
        fork
    }

    pub fn prove_batch(&self, certified_height: u64, height: u64, batch_index: usize) -> Proof {
        let block = &self.chain.blocks[height as usize];
        let path = self.chain.build_history_path(height, certified_height);
        self.chain.build_proof(certified_height, |builder| {
            builder
                .add_batch(block, &path, &block.batches[batch_index].key(), None)
                .expect("the batch exists");
        })
    }

    /// Returns a proof of `accounts` under the header at `height`.
    pub fn prove_balances(&self, certified_height: u64, height: u64, accounts: &[usize]) -> Proof {
        let header = &self.chain.blocks[height as usize].header;
        let history_path = self.chain.build_history_path(height, certified_height);
        self.chain.build_proof(certified_height, |builder| {
            for &account in accounts {
                let (record, path) = (self.records[account], self.accounts_tree.get_path(account));
                builder
                    .add_balance(header, &history_path, &self.state_summary, record, &path)
                    .expect("height is at least 6");
            }
        })
    }
}

/// Appends a block of 7 transfers whose amounts start at `first_amount`.
pub fn append_sample_transfers(network: &TestNetwork, chain: &mut TestChain, first_amount: u64) {
    let id = build_batch_id(chain.last_block().header.timestamp_ms, 0);
    let sign_batch = |participant: u32, transfer_count: u32| {
        let transfers = (0..transfer_count).map(|index| Transfer {
            reference: (index % 2 == 0)
                .then_some(Reference(Uuid::from_bytes([index as u8 + 1; 16]))),
            ..build_transfer(
                participant * 10 + index,
                19 - index,
                first_amount + u64::from(index) * 10,
            )
        });
        network.sign_transfers(ParticipantId(participant), id, transfers.collect())
    };
    let mut outcomes = vec![Outcome::Settled; 7];
    outcomes[3] = Outcome::InsufficientFunds;
    chain.append_block(vec![sign_batch(0, 5), sign_batch(1, 2)], outcomes);
}

/// Returns a proof of the largest receipt of a full block at each of `heights`, in a chain whose
/// other blocks exist only as subtree roots. Each height must be below `certified_height`.
pub fn build_largest_proof(network: &TestNetwork, certified_height: u64, heights: &[u64]) -> Proof {
    let transfer = Transfer {
        reference: Some(Reference(Uuid::max())),
        ..build_transfer(u32::MAX, u32::MAX - 1, u64::MAX)
    };
    let batch = network.sign_transfers(
        ParticipantId(0),
        build_batch_id(0, 0),
        vec![transfer; MAX_TRANSFERS],
    );
    let mut block = TestChain::new(&network.genesis)
        .append_block(vec![batch], vec![Outcome::UnknownAccount; MAX_TRANSFERS])
        .clone();
    let template = block.header.clone();
    let build_header = |height| Header {
        height: Height(height),
        view: View(height),
        ..template.clone()
    };
    let leaves: Vec<_> = heights
        .iter()
        .map(|&height| {
            (
                height,
                hash_history_leaf(&build_header(height).compute_digest()),
            )
        })
        .collect();
    let peaks = (0..u64::BITS)
        .rev()
        .filter(|level| (certified_height >> level) % 2 == 1)
        .map(|level| compute_sparse_root(&leaves, level, (certified_height >> level) - 1));
    let history =
        Frontier::from_peaks(certified_height, peaks.collect()).expect("each set bit has a peak");
    let validators = network.validators();
    let leader_state_bytes = match validators.rules().has_terms {
        false => 0,
        true => get_max_leader_state_bytes(validators.validator_count()),
    };
    let header = Header {
        history_root: history.root(),
        leader_state: vec![1; leader_state_bytes].into(),
        ..build_header(certified_height)
    };

    let mut builder = ClaimsBuilder::new(&header);
    for &height in heights {
        let Ok(path) = merkle::build_path(height, certified_height, |level, index| {
            Ok::<_, Infallible>(compute_sparse_root(&leaves, level, index))
        });
        block.header = build_header(height);
        builder
            .add_receipt(&block, &path, 0, None)
            .expect("the receipt exists");
    }
    // The last signers give the longest bitmap.
    let vote = Vote::finalize(header.epoch, header.view, header.compute_digest());
    let certificate = certify_vote(
        validators,
        vote,
        validators.list_indexes().skip(validators.max_faulty()),
    );
    Proof {
        finalization: Finalization {
            header,
            certificate,
        },
        claims: builder.build(),
    }
}

/// Returns the root of subtree `(level, index)`; it is arbitrary if it contains none of `leaves`.
fn compute_sparse_root(leaves: &[(u64, Digest)], level: u32, index: u64) -> Digest {
    match leaves
        .iter()
        .find(|(leaf_index, _)| leaf_index >> level == index)
    {
        None => hash_parts(&[&level.to_be_bytes(), &index.to_be_bytes()]),
        Some((_, leaf_hash)) if level == 0 => *leaf_hash,
        Some(_) => merkle::hash_node(
            &compute_sparse_root(leaves, level - 1, 2 * index),
            &compute_sparse_root(leaves, level - 1, 2 * index + 1),
        ),
    }
}
