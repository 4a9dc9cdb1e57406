//! Tests of the public interface, by topic.

mod certificates;
mod codec;
mod decoders;
mod formats;
mod governance;
mod holds;
mod json;
mod large_blocks;
#[path = "../../examples/generate_test_vectors/manifest.rs"]
mod manifest;
mod proofs;
mod restart;
mod salts;
mod transfer_options;
mod trust;
mod vectors;

use std::sync::LazyLock;

use proptest::test_runner::{Config, RngSeed};
use saltmarsh_types::testing::{SampleHistory, TestConfig, TestNetwork};

static SAMPLE: LazyLock<SampleHistory> = LazyLock::new(SampleHistory::build);

fn build_network(validator_count: u32) -> TestNetwork {
    TestNetwork::new(&TestConfig {
        validator_count,
        ..TestConfig::default()
    })
}

fn build_seeded_config(cases: u32) -> Config {
    Config {
        cases,
        rng_seed: RngSeed::Fixed(1),
        failure_persistence: None,
        ..Config::default()
    }
}

#[track_caller]
fn assert_error_contains<T>(result: Result<T, impl ToString>, expected: &str) {
    let Err(error) = result else {
        panic!("expected an error that contains {expected:?}");
    };
    let message = error.to_string();
    assert!(message.contains(expected), "{message:?} lacks {expected:?}");
}
