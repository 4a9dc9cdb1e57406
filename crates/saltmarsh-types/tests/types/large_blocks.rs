//! The formats that contain `max_block_transfers`.

use std::fmt::Debug;

use saltmarsh_types::*;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::{SAMPLE, assert_error_contains};

fn build_genesis(version: u16, max_block_transfers: u64) -> Result<Genesis, GenesisError> {
    let mut fields = SAMPLE.network.genesis.fields().clone();
    fields.protocol_version = ProtocolVersion(version);
    fields.parameters.max_block_transfers = max_block_transfers;
    Genesis::new(fields)
}

/// Checks both round trips of `value`, and returns its format version.
fn check_round_trips<T>(value: &T, has_limit: bool) -> u8
where
    T: Encode + Decode + Serialize + DeserializeOwned + PartialEq + Debug,
{
    assert_eq!(&T::from_bytes(value.to_bytes()).unwrap(), value);
    let json = serde_json::to_string(value).unwrap();
    assert_eq!(json.contains("max_block_transfers"), has_limit);
    assert_eq!(&serde_json::from_str::<T>(&json).unwrap(), value);
    value.to_bytes()[0]
}

#[test]
fn only_a_raised_block_limit_changes_format_versions() {
    for (limit, expected_versions) in [(4000, [2, 2, 2, 3]), (32_000, [3, 3, 4, 4])] {
        let (genesis, has_limit) = (build_genesis(5, limit).unwrap(), limit > 4000);
        let validators = genesis.validator_set();
        let proposal = MembershipProposal {
            protocol: Some(validators.fields().protocol),
            ..MembershipProposal::new(validators)
        };
        let authority_proposal = MembershipProposal {
            authority: Some(genesis.fields().authority.clone()),
            ..proposal.clone()
        };
        let versions = [
            check_round_trips(&genesis, has_limit),
            check_round_trips(validators, has_limit),
            check_round_trips(&proposal, has_limit),
            check_round_trips(&authority_proposal, has_limit),
        ];
        assert_eq!(versions, expected_versions);
    }
}

#[test]
fn block_limit_needs_version_5_and_is_within_its_range() {
    for version in 1..=4 {
        assert_error_contains(build_genesis(version, 4001), "is fixed at 4000");
    }
    for limit in [3999, 32_001] {
        assert_error_contains(build_genesis(5, limit), "outside the range 4000 to 32000");
    }
}

#[test]
fn encoded_default_block_limit_is_invalid() {
    let genesis = build_genesis(5, 4001).unwrap();
    let mut bytes = genesis.validator_set().to_bytes().to_vec();
    let encoded_limit = 4001u64.to_bytes();
    let offset = bytes
        .windows(8)
        .position(|window| *window == *encoded_limit)
        .unwrap();
    bytes[offset..][..8].copy_from_slice(&4000u64.to_bytes());
    assert_error_contains(ValidatorSet::from_bytes(bytes), "default must be omitted");
}

#[test]
fn only_versions_up_to_5_are_supported() {
    ProtocolVersion::V5.check_supported().unwrap();
    assert_error_contains(ProtocolVersion(7).check_supported(), "range 1 to 6");
}

#[test]
fn profile_raises_the_block_limit_only_if_the_version_permits_it() {
    for (version, is_raised) in [(ProtocolVersion::V4, false), (ProtocolVersion::V5, true)] {
        let parameters =
            Parameters::for_new_network().apply_profile(Some(Profile::HighThroughput), version);
        assert_eq!(parameters.max_block_transfers > 4000, is_raised);
        build_genesis(version.0, parameters.max_block_transfers).unwrap();
    }
}

#[test]
fn transition_chain_contains_a_raised_block_limit() {
    let mut chain = SAMPLE.chain.fork_at(2);
    for limit in [32_000, 4000] {
        let change = testing::build_protocol_change(
            chain.validators(),
            ProtocolVersion::LATEST,
            |parameters| {
                parameters.max_block_transfers = limit;
            },
        );
        chain.append_validator_change(&change);
    }
    let transitions = &chain.transitions;
    assert_eq!(
        &TransitionChain::from_bytes(transitions.to_bytes()).unwrap(),
        transitions
    );
}

#[test]
fn default_block_limit_is_listed_but_not_encoded() {
    let parameters = Parameters::default();
    assert_eq!(
        parameters.list_values().last(),
        Some(("max_block_transfers", 4000))
    );
    assert_eq!(parameters.to_bytes().len(), 10 * size_of::<u64>());
}

#[test]
fn proof_bound_of_version_5_covers_options_and_large_blocks() {
    let [old, new] = [ProtocolVersion::V4, ProtocolVersion::V5]
        .map(|version| get_max_proof_bytes(151, saltmarsh_crypto::Scheme::falcon512(), version));
    assert_eq!(
        new - old,
        MAX_TRANSFER_OPTIONS_BYTES + MAX_DECISION_BYTES + (3 + 2) * 32
    );
}
