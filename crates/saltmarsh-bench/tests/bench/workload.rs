use std::collections::BTreeSet;

use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use saltmarsh_bench::workload::{Links, Selector, Workload};

use crate::{get_workload_directory, load_workload};

#[test]
fn every_shipped_workload_survives_a_round_trip() {
    let entries: Vec<_> = get_workload_directory().read_dir().unwrap().collect();
    assert!(!entries.is_empty());
    for path in entries.into_iter().map(|entry| entry.unwrap().path()) {
        let workload = if path.ends_with("links.toml") {
            load_workload("reference", &[&Links::build_standard_override()]).unwrap()
        } else {
            Workload::load(&path, &[]).unwrap()
        };
        assert_eq!(
            Workload::parse(&toml::to_string(&workload).unwrap(), &[]).unwrap(),
            workload
        );
    }
}

#[test]
fn overrides_set_nested_fields_and_array_items() {
    let overrides = [
        "traffic.batch_size.mean=2.5",
        "phase.0.duration_s = 7",
        "fault.0.validators=3",
        "node.log.level=debug",
    ];
    let workload = load_workload("outage", &overrides).unwrap();
    assert_eq!(workload.traffic.batch_size.mean, 2.5);
    assert_eq!(workload.get_duration_us(), 7_000_000);
    assert_eq!(workload.faults[0].validators, Selector::Indexes([3].into()));
    assert_eq!(workload.node["log"]["level"].as_str(), Some("debug"));
}

#[test]
fn explicit_parameters_override_the_profile() {
    let overrides = ["network.block_interval_ms=50", "network.accounts=100000000"];
    let parameters = load_workload("bulk", &overrides)
        .unwrap()
        .network
        .get_parameters();
    assert_eq!(parameters.block_interval_ms, 50);
    assert_eq!(parameters.max_payload_bytes_per_s, 100_000_000);
    assert_eq!(parameters.max_accounts, 100_000_000);
}

#[test]
fn errors_name_the_invalid_field() {
    for (assignment, expected) in [
        ("network.validator=4", "unknown field `validator`"),
        (
            "network.validators=10",
            "validator index 10 is outside the range 0 to 9",
        ),
        (
            "network.accounts=199",
            "network.accounts 199 is outside the range 200",
        ),
        ("traffic.batch_size.max=4001", "traffic.batch_size.max 4001"),
        ("traffic.amount.mean=0", "traffic.amount.mean 0"),
        ("traffic.duplicate_ratio=nan", "traffic.duplicate_ratio NaN"),
        ("phase.1.duration_s=1", "not an index below 1"),
        ("fault.0.kind=byzantine", "kind byzantine requires behavior"),
        (
            "fault.0.behavior=censor",
            "behavior requires kind byzantine",
        ),
        ("fault.0.validators=9-3", "descending"),
        ("fault.0.validators=random:152", "validator count 152"),
        ("fault.0.validators=some", "next_leaders:N"),
        (
            "fault.0.participants=2-3",
            "participants requires behavior censor",
        ),
        (
            "fault.0={at_s=0,kind='byzantine',validators='0',behavior='censor',participants=200}",
            "participant 200 is outside the range 0 to 199",
        ),
        ("links.round_trip_ms=[]", "row count of links.round_trip_ms"),
        (
            "links.round_trip_ms=[[1,2],[3]]",
            "round_trip_ms.1 has 1 columns",
        ),
        ("links.round_trip_ms=[[-1]]", "round_trip_ms.0 -1"),
        (
            "links={round_trip_ms=[[1]],validator_mbit_s=0}",
            "validator_mbit_s 0",
        ),
        (
            "links={round_trip_ms=[[1]],loss_percent=101}",
            "loss_percent 101",
        ),
    ] {
        let message = format!("{:#}", load_workload("outage", &[assignment]).unwrap_err());
        assert!(message.contains(expected), "{assignment}: {message}");
    }
}

#[test]
fn resolving_holds_requires_one_feed_consumer_per_participant() {
    for assignment in ["network.participants=120", "traffic.feed_consumers=120"] {
        let error = load_workload("held_payments", &[assignment]).unwrap_err();
        let message = format!("{error:#}");
        assert!(
            message.contains("to equal network.participants"),
            "{message}"
        );
    }
}

#[test]
fn selectors_depend_only_on_the_seed() {
    let list_validators = |selector: &str, seed: &str| {
        load_workload("outage", &[&format!("fault.0.validators={selector}"), seed])
            .unwrap()
            .list_fault_candidates(0)
    };
    assert_eq!(
        list_validators("3, 7,10-12", "seed=1"),
        BTreeSet::from([3, 7, 10, 11, 12])
    );
    assert_eq!(list_validators("all", "seed=1").len(), 151);
    let selected = list_validators("random:50", "seed=1");
    assert_eq!(selected.len(), 50);
    assert_eq!(selected, list_validators("random:50", "seed=1"));
    assert_ne!(selected, list_validators("random:50", "seed=2"));
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

    #[test]
    fn parsed_selectors_survive_a_round_trip(text in "(random:|next_leaders:)?([0-9]{1,4}[-, é]?){0,3}") {
        if let Ok(selector) = Selector::try_from(text) {
            prop_assert_eq!(Selector::try_from(String::from(selector.clone())).unwrap(), selector);
        }
    }
}
