//! Generates batches whose participants, payers and payees have Zipf exponent 1.

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use saltmarsh_crypto::Signature;
use saltmarsh_types::testing::build_transfer;
use saltmarsh_types::{
    Batch, BatchContent, BatchId, BatchKey, Decode, ParticipantId, Reference, Transfer,
};

use crate::Options;

pub struct Traffic<'a> {
    options: &'a Options,
    /// By participant.
    signatures: &'a [Signature],
    random: SmallRng,
}

impl<'a> Traffic<'a> {
    pub fn new(options: &'a Options, signatures: &'a [Signature]) -> Self {
        Self {
            options,
            signatures,
            random: SmallRng::from_os_rng(),
        }
    }

    /// Multiplies the rank by a prime, so that frequent indexes do not share cache lines.
    fn sample_index(&mut self, count: u32) -> u32 {
        let rank = f64::from(count + 1).powf(self.random.random()) as u64;
        (rank * 2_654_435_761 % u64::from(count)) as u32
    }

    pub fn generate_batch(&mut self, now_ms: u64) -> Batch {
        let options = self.options;
        let participant = self.sample_index(options.participants);
        let owned_count = options.accounts / options.participants;
        let generate_transfer = |_| Transfer {
            reference: Reference::from_slice(&self.random.random::<[u8; 16]>()).ok(),
            ..build_transfer(
                participant * owned_count + self.sample_index(owned_count),
                self.sample_index(options.accounts),
                self.random.random_range(1..10_000),
            )
        };
        let transfers = (0..options.batch_size).map(generate_transfer).collect();
        let key = BatchKey {
            id: BatchId::new(now_ms, self.random.random()),
            participant: ParticipantId(participant),
        };
        let signature = &self.signatures[participant as usize];
        Batch::from_parts(key, None, &BatchContent::Transfers(transfers), signature)
            .expect("batch_size is within the limit of the format")
    }
}
