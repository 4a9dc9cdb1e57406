//! What one peer can make a validator spend.

use std::time::Duration;

use saltmarsh_engine::{BatchRequest, Now, Offer, Pace, RelayMessage};
use saltmarsh_types::testing::build_key_rotation;
use saltmarsh_types::{Batch, BatchKey, Decode, DecodeError, Encode, ValidatorId};

use crate::network::{Network, get_id};

/// Sends `message` from node 1 to `recipient` every 10 ms for 2 s.
fn flood_node(network: &mut Network, recipient: usize, message: &RelayMessage) {
    for _ in 0..200 {
        network.deliver_message(1, recipient, message);
        network.run_for(10);
    }
}

#[test]
fn useless_verification_is_bounded_per_peer_and_its_batches_are_not_relayed() {
    for (is_governance, max_verification_count) in [(false, 700), (true, 32)] {
        for recipient in [0, 2] {
            let mut network = Network::new(16);
            let valid = network.sign_batch(0, 1);
            let change = build_key_rotation(network.keys.validators(), get_id(3), 1);
            let build_batch = |_| {
                let key = BatchKey {
                    id: network.allocate_id(),
                    ..valid.key()
                };
                match is_governance {
                    true => change.build_batch(key.id).unwrap(),
                    false => Batch::assemble(key, valid.content(), |_| valid.signature().clone())
                        .unwrap(),
                }
            };
            let message = RelayMessage::Shared((0..10).map(build_batch).collect());
            flood_node(&mut network, recipient, &message);
            let count = network.nodes[recipient].verification_count;
            assert!((1..=max_verification_count).contains(&count), "{count}");
            assert!(
                !network
                    .sent
                    .iter()
                    .any(|sent| matches!(sent.message, RelayMessage::Shared(_)))
            );
            network.deliver_message(3, recipient, &RelayMessage::Forwarded(vec![valid.clone()]));
            network.run_for(10);
            assert_eq!(network.count_holders(&valid), 1);
        }
    }
}

#[test]
fn false_offers_cause_few_requests() {
    for (recipient, max_request_count) in [(0, 2500), (2, 200)] {
        let mut network = Network::new(16);
        let offers = vec![Offer::from_batch(&network.sign_batch(0, 1)); 27];
        flood_node(&mut network, recipient, &RelayMessage::Offers(offers));
        let request_counts = network.sent.iter().map(|sent| match &sent.message {
            RelayMessage::Requests(requests) => requests.len(),
            _ => 0,
        });
        let count: usize = request_counts.sum();
        assert!((1..=max_request_count).contains(&count), "{count}");
    }
}

#[test]
fn only_the_leader_can_request_a_batch_and_only_once_per_offer() {
    let mut network = Network::new(16);
    let batch = network.sign_batch(0, 1);
    network.muted_nodes.extend([0, 1]);
    network.deliver_message(3, 2, &RelayMessage::Shared(vec![batch.clone()]));
    let message = RelayMessage::Requests(vec![
        BatchRequest {
            key: batch.key(),
            pace: Pace::Granted
        };
        10
    ]);
    flood_node(&mut network, 2, &message);
    assert_eq!(network.list_recipients(&batch).len(), 0);
    network.start_term(1);
    flood_node(&mut network, 2, &message);
    // It is offered again every 600 to 700 ms.
    assert!((3..=4).contains(&network.count_copies(&batch, 1)));
}

#[test]
fn decoder_is_canonical_and_bounded() {
    let batch = Network::new(4).sign_batch(0, 1);
    let offer = Offer::from_batch(&batch);
    for message in [
        RelayMessage::Forwarded(vec![batch.clone(); 2]),
        RelayMessage::Offers(vec![offer; 2]),
        RelayMessage::Duplicates(batch.key().participant),
        RelayMessage::Requests(vec![BatchRequest {
            key: batch.key(),
            pace: Pace::Deferred,
        }]),
    ] {
        let bytes = message.to_bytes();
        assert_eq!(RelayMessage::from_slice(&bytes), Ok(message));
        for index in 0..bytes.len() {
            assert!(RelayMessage::from_slice(&bytes[..index]).is_err());
            let mut mutated = bytes.clone();
            mutated[index] ^= 1 << (index % 8);
            if let Ok(decoded) = RelayMessage::from_slice(&mutated) {
                assert_eq!(decoded.to_bytes(), mutated);
            }
        }
    }
    for message in [
        RelayMessage::Shared(vec![batch; 200]),
        RelayMessage::Offers(vec![offer; 257]),
    ] {
        assert!(matches!(
            RelayMessage::from_bytes(message.to_bytes()),
            Err(DecodeError::LimitExceeded { .. })
        ));
    }
}

#[test]
fn only_the_first_copy_of_a_valid_batch_earns_a_read_grant() {
    let mut network = Network::new(16);
    let valid = network.sign_batch(0, 10);
    let key = BatchKey {
        id: network.allocate_id(),
        ..valid.key()
    };
    let forged = Batch::assemble(key, valid.content(), |_| valid.signature().clone()).unwrap();
    for (sender, batch) in [(1, &forged), (3, &valid), (3, &valid), (4, &valid)] {
        network.deliver_message(sender, 2, &RelayMessage::Shared(vec![batch.clone()]));
    }
    // The grant covers two duplicates too.
    assert_eq!(
        take_read_grants(&mut network, 2),
        [(get_id(3), 3 * valid.encoding().len())]
    );
}

#[test]
fn duplicate_earns_one_read_grant_per_request() {
    let mut network = Network::new(16);
    let batch = network.sign_batch(0, 10);
    network.deliver_message(1, 0, &RelayMessage::Offers(vec![Offer::from_batch(&batch)]));
    assert_eq!(take_read_grants(&mut network, 0), []);
    for sender in [3, 1, 1, 4] {
        network.deliver_message(sender, 0, &RelayMessage::Forwarded(vec![batch.clone()]));
    }
    assert_eq!(
        take_read_grants(&mut network, 0)[1..],
        [(get_id(1), batch.encoding().len())]
    );
}

#[test]
fn reported_duplicates_earn_read_grants_within_one_equal_share() {
    let mut network = Network::new(16);
    let batch = network.submit_batch(0, 0, 1000);
    for _ in 0..20 {
        network.deliver_message(1, 0, &RelayMessage::Forwarded(vec![batch.clone()]));
    }
    assert_eq!(
        take_read_grants(&mut network, 0),
        [(get_id(1), batch.encoding().len()); 3]
    );
}

#[test]
fn planned_successor_grants_all_peers_the_duplicates_of_half_a_timeout_of_the_chain() {
    let count_grants = |is_planned| {
        let mut network = Network::new(16);
        let mut batch = network.sign_batch(0, 100);
        for _ in 0..40 {
            let batches = [(); 4].map(|()| network.sign_batch(0, 100));
            network.propose_batches(100, &batches);
            batch = batches[0].clone();
        }
        let mut channel = network.nodes[1].channel.lock();
        (channel.probable_successor, channel.is_handover_planned) = (Some(get_id(1)), is_planned);
        drop(channel);
        for sender in [2, 3] {
            network.deliver_message(sender, 1, &RelayMessage::Forwarded(vec![batch.clone(); 60]));
        }
        take_read_grants(&mut network, 1).len()
    };
    // T / 2 covers three blocks of four batches, and the measured rate is approximate.
    let added_count = count_grants(true) - count_grants(false);
    assert!((11..=13).contains(&added_count), "{added_count}");
}

#[test]
fn false_offers_of_all_peers_share_one_small_read_grant() {
    let mut network = Network::new(151);
    let mut offer = Offer::from_batch(&network.sign_batch(0, 10));
    offer.size.size_bytes = 50_000;
    for sender in 1..=5 {
        network.deliver_message(sender, 0, &RelayMessage::Offers(vec![offer; 7]));
    }
    let grants = take_read_grants(&mut network, 0);
    assert_eq!(grants.iter().map(|grant| grant.1).sum::<usize>(), 400_000);
}

fn take_read_grants(network: &mut Network, node: usize) -> Vec<(ValidatorId, usize)> {
    let now = Now {
        monotonic: Duration::from_millis(network.now_ms),
        unix_ms: network.now_ms,
    };
    network.nodes[node].relay.step(now).read_grants
}
