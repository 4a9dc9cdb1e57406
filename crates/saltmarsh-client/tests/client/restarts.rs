//! The restart history, of which validators can have an old, a false or a competing one.

use saltmarsh_types::testing::{build_key_rotation, build_restart_record, certify_restart};
use saltmarsh_types::{Decode, Encode, Epoch, Header, Height, RestartHistory, ValidatorId};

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
    let fetch = async |known| client.fetch_restart_history(known).await;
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

#[tokio::test]
async fn record_of_retired_keys_counts_only_if_an_honest_validator_has_adopted_it() {
    let fixture = Fixture::start(4).await;
    let (network, empty) = (&fixture.network, RestartHistory::default());
    let history = add_restart(network, &empty, 1);
    (0..4).for_each(|id| network.ledger.rotate_keys(ValidatorId(id)));
    let client = &fixture.client;
    let fetch = async || client.fetch_restart_history(&empty).await.unwrap();

    // The client has not yet learned of the rotations.
    network.set_behavior([3], Behavior::Reset);
    set_histories(network, [Some(&history), Some(&empty), Some(&empty), None]);
    assert_eq!(fetch().await, empty);
    set_histories(
        network,
        [Some(&history), Some(&history), Some(&empty), None],
    );
    assert_eq!(fetch().await, history);
}

#[tokio::test]
async fn client_on_a_reversed_chain_verifies_a_record_with_the_transitions_of_its_sender() {
    // Validators 0 to 2 sign. After a rotation of validator 1, the client knows only one of their keys.
    for (rotated_id, sender_indexes) in [(3, &[0][..]), (1, &[0, 3])] {
        // The farthest validator is not in the first quorum.
        let fixture = Fixture::start_with(&[0, 0, 0, 100], |_| {}).await;
        let (network, empty) = (&fixture.network, RestartHistory::default());
        let genesis_chain = network.ledger.state().chain.fork_at(0);
        network.ledger.rotate_keys(ValidatorId(0));
        fixture.client.sync_transitions().await.unwrap();
        assert_eq!(fixture.client.validator_set().epoch(), Epoch(1));

        let mut current = genesis_chain.fork_at(0);
        let change = build_key_rotation(current.validators(), ValidatorId(rotated_id), 1);
        current.append_validator_change(&change);
        let record = build_restart_record(&empty, &current.append_block(vec![], vec![]).header);
        let history = certify_restart(&empty, record, current.validators());
        for &index in sender_indexes {
            *network.validators[index].restart_history.lock() = Some(history.clone());
            *network.validators[index].transitions.lock() = Some(current.transitions.clone());
        }
        let fetched = fixture.client.fetch_restart_history(&empty).await;
        assert_eq!(fetched.unwrap(), history);
    }
}

#[tokio::test]
async fn validator_that_withholds_the_transitions_of_its_record_blocks_no_feed() {
    // The farthest validator is not in the first quorum.
    let fixture = Fixture::start_with(&[0, 0, 0, 100], |_| {}).await;
    let (network, empty) = (&fixture.network, RestartHistory::default());
    let mut other = network.ledger.state().chain.fork_at(0);
    other.append_validator_change(&build_key_rotation(other.validators(), ValidatorId(0), 1));
    let record = build_restart_record(&empty, &other.append_block(vec![], vec![]).header);
    let history = certify_restart(&empty, record, other.validators());
    set_histories(
        network,
        [Some(&history), Some(&empty), Some(&empty), Some(&empty)],
    );
    network.set_behavior([0], Behavior::IgnoreTransitionRequests);
    let mut feed = fixture.client.open_feed(Default::default());
    // The read timeout is twice as long.
    let page = tokio::time::timeout(std::time::Duration::from_secs(30), feed.next_page(false));
    page.await.unwrap().unwrap();
}

#[tokio::test]
async fn feed_of_one_server_ignores_an_unsigned_record() {
    let fixture = Fixture::start_with(&[0; 4], |options| options.endpoints.truncate(1)).await;
    let (network, empty) = (&fixture.network, RestartHistory::default());
    let (_, execution) = fixture.settle_amounts(&[1]).await;
    let mut encoding = add_restart(network, &empty, 1).to_bytes();
    *encoding.iter_mut().nth_back(100).unwrap() ^= 1;
    let forged = RestartHistory::from_bytes(encoding).unwrap();
    set_histories(network, [Some(&forged); 4]);
    let position = saltmarsh_client::Cursor::from_height(execution.height.next());
    let mut feed = fixture.client.open_feed(saltmarsh_client::FeedOptions {
        cursor: position.into(),
        ..Default::default()
    });
    feed.check_cursor().await.unwrap();
}
