//! Zipf traffic.

use std::sync::Arc;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::Zipf;
use saltmarsh_crypto::Scheme;
use saltmarsh_ledger::Ledger;
use saltmarsh_types::testing::{TestConfig, TestNetwork, build_transfer};
use saltmarsh_types::{
    Batch, BatchContent, BatchId, Decode, Guard, Parameters, ParticipantId, ProtocolVersion,
    Reference, Transfer,
};

const PARTICIPANT_COUNT: u32 = 200;

#[derive(Clone, Copy, PartialEq)]
pub enum Guards {
    /// Protocol version 2, which has no reference logs.
    Unsupported,
    Unused,
    /// Every guard is that of the genesis, so each reference is checked against every block.
    Oldest,
}

/// Generates batches whose participants, payers and payees have Zipf exponent 1.
pub struct Traffic {
    pub network: TestNetwork,
    account_count: u32,
    guards: Guards,
    rng: ChaCha8Rng,
}

impl Traffic {
    pub fn new(scheme: Scheme, account_count: u32, parameters: Parameters, guards: Guards) -> Self {
        let network = TestNetwork::new(&TestConfig {
            scheme,
            parameters,
            protocol_version: match guards {
                Guards::Unsupported => ProtocolVersion::V2,
                _ => ProtocolVersion::LATEST,
            },
            participant_count: PARTICIPANT_COUNT,
            account_count,
            initial_balance: 10_000_000_000,
            ..TestConfig::default()
        });
        Self {
            network,
            account_count,
            guards,
            rng: ChaCha8Rng::seed_from_u64(1),
        }
    }

    pub fn build_ledger(&self) -> Ledger {
        Ledger::from_genesis(Arc::new(self.network.genesis.clone()))
    }

    fn sample_rank(&mut self, count: u32, exponent: f64) -> u32 {
        self.rng
            .sample(Zipf::new(f64::from(count), exponent).unwrap()) as u32
            - 1
    }

    /// Multiplies the rank by a prime, so that frequent accounts do not share cache lines.
    fn sample_account(&mut self, count: u32) -> u32 {
        (u64::from(self.sample_rank(count, 1.0)) * 2_654_435_761 % u64::from(count)) as u32
    }

    pub fn generate_batch(&mut self, now_ms: u64, transfer_count: usize) -> Batch {
        let participant = self.sample_rank(PARTICIPANT_COUNT, 1.0);
        let owned_count = self.account_count / PARTICIPANT_COUNT;
        let generate_transfer = |_| Transfer {
            reference: Reference::from_slice(&self.rng.random::<[u8; 16]>()).ok(),
            ..build_transfer(
                participant * owned_count + self.sample_account(owned_count),
                self.sample_account(self.account_count),
                self.rng.random_range(1..10_000),
            )
        };
        let transfers = (0..transfer_count).map(generate_transfer).collect();
        let id = BatchId::new(now_ms, self.rng.random());
        let content = match self.guards {
            Guards::Oldest => BatchContent::GuardedTransfers {
                guard: Guard::default(),
                transfers,
            },
            _ => BatchContent::Transfers(transfers),
        };
        self.network
            .sign_batch(ParticipantId(participant), id, &content)
    }
}
