//! The JSON file forms.

use std::fmt::Debug;

use saltmarsh_crypto::Scheme;
use saltmarsh_types::testing::*;
use saltmarsh_types::*;
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::{Value, from_value, json, to_value};

use crate::{SAMPLE, assert_error_contains};

/// Returns the JSON pointer of every object in `value`, which is at `pointer`.
fn list_object_pointers(value: &Value, pointer: String) -> Vec<String> {
    let children: Vec<(String, &Value)> = match value {
        Value::Object(object) => object
            .iter()
            .map(|(key, child)| (key.clone(), child))
            .collect(),
        Value::Array(array) => array
            .iter()
            .enumerate()
            .map(|(index, child)| (index.to_string(), child))
            .collect(),
        _ => Vec::new(),
    };
    let nested = children
        .into_iter()
        .flat_map(|(key, child)| list_object_pointers(child, format!("{pointer}/{key}")));
    nested
        .chain(value.is_object().then(|| pointer.clone()))
        .collect()
}

fn check_json_form<T: Serialize + DeserializeOwned + PartialEq + Debug>(value: &T) {
    let document = to_value(value).unwrap();
    assert_eq!(
        &serde_json::from_str::<T>(&document.to_string()).unwrap(),
        value
    );
    for pointer in list_object_pointers(&document, String::new()) {
        let mut extended = document.clone();
        extended.pointer_mut(&pointer).unwrap()["misspelled"] = json!(1);
        assert_error_contains(from_value::<T>(extended), "unknown field `misspelled`");
    }
}

#[test]
fn every_form_round_trips_and_rejects_unknown_keys_at_any_depth() {
    let current = SAMPLE.network.validators();
    let context = DescriptorContext::Genesis {
        network_name: "test".to_owned(),
    };
    check_json_form(&SAMPLE.network.genesis);
    check_json_form(SAMPLE.chain.get_validator_set(3));
    check_json_form(&sign_descriptor(
        context,
        current.scheme(),
        ValidatorId(0),
        0,
    ));
    check_json_form(&build_key_rotation(current, ValidatorId(1), 1));
    check_json_form(&build_membership_change(current, &[], 1, None));
    check_json_form(&build_membership_change(
        current,
        &[ValidatorId(1)],
        0,
        Some(Scheme::ml_dsa44()),
    ));
}

#[test]
fn stated_hash_is_checked_and_optional() {
    let mut genesis = to_value(&SAMPLE.network.genesis).unwrap();
    genesis["currency"] = json!("USD");
    assert_error_contains(
        from_value::<Genesis>(genesis.clone()),
        "the stated network_id",
    );
    genesis.as_object_mut().unwrap().remove("network_id");
    assert_ne!(
        from_value::<Genesis>(genesis).unwrap().network_id(),
        SAMPLE.network.genesis.network_id()
    );

    let mut validators = to_value(SAMPLE.network.validators()).unwrap();
    validators["epoch"] = json!(1);
    assert_error_contains(from_value::<ValidatorSet>(validators), "the stated digest");
}

#[test]
fn malformed_values_name_the_cause() {
    let balance = "/accounts/0/initial_balance";
    for (pointer, value, expected) in [
        (balance, json!(1_000_000), "expected a string"),
        (balance, json!("1,000"), "minor units"),
        (balance, json!("10.00"), "minor units"),
        (balance, json!("+1000000"), "minor units"),
        (balance, json!("18446744073709551616"), "minor units"),
        ("/version", json!(4), "genesis version"),
        ("/version", json!(1), "the stated version 1 differs from 2"),
        (
            "/scheme",
            json!("ed25519"),
            "\"ed25519\" is not a supported name",
        ),
        ("/authority_key", json!("09ab"), "SCHEME:HEXADECIMAL"),
        (
            "/authority_key",
            json!("falcon-512:09ab"),
            "has 2 bytes, expected 897",
        ),
    ] {
        let mut document = to_value(&SAMPLE.network.genesis).unwrap();
        *document.pointer_mut(pointer).unwrap() = value;
        assert_error_contains(from_value::<Genesis>(document), expected);
    }
}
