//! Restart records: their order, the heights that they reverse, and who may sign them.

use saltmarsh_types::testing::{
    TestChain, build_key_rotation, build_restart_record, certify_restart,
};
use saltmarsh_types::{
    Decode, Encode, Header, Height, Incarnation, RestartHistory, ValidatorId, ValidatorSet,
};

use crate::{assert_error_contains, build_network};

fn add_restart(history: &RestartHistory, height: u64, signers: &ValidatorSet) -> RestartHistory {
    let header = Header {
        height: Height(height),
        ..Header::default()
    };
    certify_restart(history, build_restart_record(history, &header), signers)
}

fn rotate_keys(chain: &mut TestChain, id: u32) {
    chain.append_validator_change(&build_key_rotation(chain.validators(), ValidatorId(id), 1));
}

#[test]
fn data_is_reversed_from_the_lowest_later_restart() {
    let network = build_network(4);
    let empty = RestartHistory::default();
    let first = add_restart(&empty, 50, network.validators());
    let second = add_restart(&first, 30, network.validators());
    let third = add_restart(&second, 90, network.validators());
    let competing = add_restart(&first, 70, network.validators());
    for (stored, expected) in [
        (&empty, Some(30)),
        (&first, Some(30)),
        (&second, Some(90)),
        (&third, None),
        (&competing, Some(30)),
    ] {
        assert_eq!(third.find_reversed_height(stored), expected.map(Height));
    }
    assert!(third.extends(&first) && !first.extends(&third) && !third.extends(&third));
    assert!(!third.extends(&competing));
    assert_eq!(third.list_records_after(competing.get_incarnation()), None);
    assert_eq!(
        third.list_records_after(Incarnation::FIRST),
        Some(third.records())
    );
    let numbers = [29, 30, 60, 90].map(|height| {
        third
            .find_record_at(Height(height))
            .map(|record| record.number)
    });
    assert_eq!(numbers, [None, Some(2), Some(2), Some(3)]);
}

#[test]
fn every_altered_byte_of_a_restart_history_is_rejected() {
    let network = build_network(4);
    let first = add_restart(&RestartHistory::default(), 50, network.validators());
    let history = add_restart(&first, 30, network.validators());
    let bytes = history.to_bytes();
    assert_eq!(RestartHistory::from_bytes(bytes.clone()).unwrap(), history);
    for index in 0..bytes.len() {
        let mut altered = bytes.clone();
        altered[index] ^= 1;
        let is_accepted = RestartHistory::from_bytes(altered)
            .is_ok_and(|decoded| decoded.verify_signatures(network.validators()).is_ok());
        assert!(!is_accepted, "byte {index}");
    }
}

#[test]
fn retired_keys_cannot_reverse_later_epochs() {
    let network = build_network(4);
    let restarted = TestChain::new(&network.genesis);
    let history = add_restart(&RestartHistory::default(), 1, network.validators());
    // Validators 0 to 2 have signed. Two of their keys must remain.
    let mut reversed = TestChain::new(&network.genesis);
    rotate_keys(&mut reversed, 0);
    assert_eq!(
        history.verify(&restarted.transitions, reversed.validators()),
        Ok(())
    );
    rotate_keys(&mut reversed, 1);
    for chain in [&restarted, &reversed] {
        let result = history.verify(&chain.transitions, reversed.validators());
        assert_error_contains(result, "signers may be retired");
    }
    let history = add_restart(&RestartHistory::default(), 1, reversed.validators());
    assert_eq!(
        history.verify(&reversed.transitions, network.validators()),
        Ok(())
    );
}
