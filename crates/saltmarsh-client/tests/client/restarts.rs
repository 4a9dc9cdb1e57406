//! The restart history, of which validators can have an old, a false or a competing one.

use saltmarsh_types::testing::{build_restart_record, certify_restart};
use saltmarsh_types::{Decode, Encode, Header, Height, RestartHistory};

use crate::mock::{Behavior, MockNetwork};
use crate::support::Fixture;

fn add_restart(network: &MockNetwork, previous: &RestartHistory, height: u64) -> RestartHistory {
    let header = Header {
        height: Height(height),
        ..Header::default()
    };
    let record = build_restart_record(previous, &header);
    certify_restart(previous, record, network.keys.genesis.validator_set())
}

/// `None` stands for release 0.4.0.
fn set_histories(network: &MockNetwork, histories: [Option<&RestartHistory>; 4]) {
    for (validator, history) in network.validators.iter().zip(histories) {
        *validator.restart_history.lock() = history.cloned();
    }
}

#[tokio::test]
async fn returns_the_latest_signed_history_or_fails() {
    let Fixture {
        network, client, ..
    } = Fixture::start(4).await;
    let trusted = network.keys.genesis.validator_set();
    let fetch = async |known| client.fetch_restart_history(known, trusted).await;
    let empty = RestartHistory::default();
    let first = add_restart(&network, &empty, 5);
    let second = add_restart(&network, &first, 3);
    let mut encoding = add_restart(&network, &second, 1).to_bytes();
    *encoding.iter_mut().nth_back(100).unwrap() ^= 1;
    let forged = RestartHistory::from_bytes(encoding).unwrap();

    set_histories(&network, [None; 4]);
    assert_eq!(fetch(&empty).await.unwrap(), empty);
    assert_eq!(fetch(&first).await.unwrap(), first);
    for other in [&forged, &first, &empty] {
        set_histories(
            &network,
            [Some(other), Some(&first), Some(&second), Some(&second)],
        );
        assert_eq!(fetch(&empty).await.unwrap(), second);
    }

    let competing = add_restart(&network, &empty, 9);
    let error = fetch(&competing).await.unwrap_err().to_string();
    assert!(error.contains("competes"), "{error}");
    set_histories(&network, [Some(&forged); 4]);
    let error = fetch(&empty).await.unwrap_err().to_string();
    assert!(error.contains("is invalid"), "{error}");
    set_histories(&network, [Some(&empty); 4]);
    network.set_behavior(1..4, Behavior::Reset);
    assert!(fetch(&empty).await.is_err());
}
