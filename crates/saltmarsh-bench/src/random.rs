//! Independent random streams derived from the workload's seed.

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

pub type Generator = ChaCha8Rng;

/// The purpose of a random stream.
#[derive(Debug, Clone, Copy)]
pub enum Stream {
    BatchArrivals,
    BatchPlan,
    BatchContent,
    GeneratedBlock,
    Reads,
    Proofs,
    Fault,
    Audit,
}

/// Returns a generator that depends only on the arguments, so every host derives the same values.
pub fn create_generator(seed: u64, stream: Stream, index: u64) -> Generator {
    let words = [seed, stream as u64, index, 0].map(u64::to_le_bytes);
    let key = words.as_flattened().try_into();
    Generator::from_seed(key.expect("four words have 32 bytes"))
}
