//! Prints the sizes and median times of proofs and validator changes at 151 validators.

use std::hint::black_box;
use std::time::{Duration, Instant};

use saltmarsh_crypto::Scheme;
use saltmarsh_types::testing::*;
use saltmarsh_types::*;

const SAMPLE_COUNT: usize = 101;

fn measure_median<T>(mut operation: impl FnMut() -> T) -> Duration {
    let mut durations = [(); SAMPLE_COUNT].map(|()| {
        let start = Instant::now();
        black_box(operation());
        start.elapsed()
    });
    durations.sort();
    durations[SAMPLE_COUNT / 2]
}

fn measure_batches(network: &TestNetwork, batch_size: u32) {
    let batches = (0..MAX_TRANSFERS as u32 / batch_size).map(|sequence| {
        let transfers =
            (0..batch_size).map(|index| build_transfer(index * 499, 2_000_000 - index, 100_000));
        network.sign_transfers(
            ParticipantId(0),
            build_batch_id(0, sequence.into()),
            transfers.collect(),
        )
    });
    let mut chain = TestChain::new(&network.genesis);
    let block = chain
        .append_block(batches.collect(), vec![Outcome::Settled; MAX_TRANSFERS])
        .clone();
    let key = block.batches[block.batches.len() / 2].key();
    let build_claims = |tree| {
        let mut builder = ClaimsBuilder::new(&block.header);
        builder.add_batch(&block, &[], &key, tree).unwrap();
        builder.build().to_bytes()
    };
    let (tree, bytes) = (block.build_receipts_tree(), build_claims(None));
    let finalization =
        VerifiedFinalization::new(&chain.certify_block(1), network.validators()).unwrap();
    println!(
        "  claims for a batch of {batch_size}: {} bytes, built in {:.1?} ({:.1?} with a cached tree), verified in {:.1?}",
        bytes.len(),
        measure_median(|| build_claims(None)),
        measure_median(|| build_claims(Some(&tree))),
        measure_median(|| finalization
            .verify_claims(&Claims::from_slice(&bytes).unwrap())
            .unwrap()),
    );
}

fn main() {
    for scheme in [
        Scheme::falcon512(),
        Scheme::ml_dsa44(),
        Scheme::falcon1024(),
    ] {
        println!("{scheme}");
        let network = TestNetwork::new(&TestConfig {
            validator_count: 151,
            scheme,
            ..TestConfig::default()
        });
        let validators = network.validators();
        let bytes = build_largest_proof(&network, (1 << 40) - 1, &[1]).to_bytes();
        let duration = measure_median(|| {
            Proof::from_slice(&bytes)
                .unwrap()
                .verify(validators)
                .unwrap()
        });
        println!(
            "  largest transfer proof: {} bytes, verified in {duration:.1?}",
            bytes.len()
        );
        measure_batches(&network, 50);
        measure_batches(&network, 4000);

        let change = build_key_rotation(validators, ValidatorId(0), 1);
        let mut chain = TestChain::new(&network.genesis);
        let empty_size = chain.transitions.to_bytes().len();
        chain.append_validator_change(&change);
        println!(
            "  key rotation: applied in {:.1?}, {} bytes in a chain file, {} with the full set",
            measure_median(|| change.apply(validators, Height(1)).unwrap()),
            chain.transitions.to_bytes().len() - empty_size,
            chain.transitions.transitions()[0].to_bytes().len(),
        );
    }
}
