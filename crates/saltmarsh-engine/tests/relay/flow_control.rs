//! What a validator forwards and admits, by what blocks take from it.

use saltmarsh_engine::RelayMessage;
use saltmarsh_ledger::{RefusalCause, SubmitError};

use crate::network::{Network, get_id};

const INGRESS: usize = 5;

fn is_refused(network: &mut Network, participant: u32) -> bool {
    let batch = network.sign_batch(participant, 1);
    let result = network.nodes[INGRESS].mempool.check_submission(&batch);
    matches!(
        result,
        Err(SubmitError::Overloaded {
            cause: RefusalCause::Saturated,
            ..
        })
    )
}

fn count_held_batches(network: &Network, node: usize) -> usize {
    network.nodes[node].mempool.get_statistics().batch_count
}

/// The step is 50 times the initial credit of one of 151 validators.
#[test]
fn tenfold_step_of_the_load_is_forwarded_at_once() {
    let mut network = Network::new(151);
    for _ in 0..8 {
        (0..10).for_each(|_| drop(network.submit_batch(INGRESS, 0, 400)));
        network.propose_honestly(400);
    }
    assert_eq!(count_held_batches(&network, INGRESS), 0);
    let step = [(); 125].map(|()| network.submit_batch(INGRESS, 0, 400));
    network.run_for(10);
    assert!(step.iter().all(|batch| network.count_copies(batch, 0) == 1));
}

#[test]
fn overload_refuses_only_the_heavy_participant_and_only_while_it_lasts() {
    let mut network = Network::new(16);
    let mut refusal_count = 0;
    // Twice what the blocks take, for 8 s.
    for _ in 0..80 {
        for _ in 0..8 {
            if is_refused(&mut network, 0) {
                refusal_count += 1;
            } else {
                network.submit_batch(INGRESS, 0, 1000);
            }
        }
        assert!(!is_refused(&mut network, 1));
        let small = network.submit_batch(INGRESS, 1, 10);
        assert_eq!(network.propose_honestly(100), 0);
        assert_eq!(network.count_holders(&small), 0);
    }
    assert!(refusal_count > 200, "{refusal_count}");
    // The blocks of 2T hold 36 of these batches.
    assert!(count_held_batches(&network, INGRESS) < 48);
    for _ in 0..40 {
        network.propose_honestly(100);
    }
    for _ in 0..100 {
        network.submit_batch(INGRESS, 0, 1000);
    }
}

#[test]
fn saturated_validator_admits_a_multiple_of_its_limit_once_blocks_have_drained_it() {
    let mut network = Network::new(16);
    let submit_until_refusal = |network: &mut Network| {
        let mut count = 0;
        while count < 110 && !is_refused(network, 0) {
            network.submit_batch(INGRESS, 0, 1000);
            count += 1;
        }
        count
    };
    for _ in 0..40 {
        for _ in 0..8 {
            if !is_refused(&mut network, 0) {
                network.submit_batch(INGRESS, 0, 1000);
            }
        }
        network.propose_honestly(100);
    }
    submit_until_refusal(&mut network);
    let limit_count = count_held_batches(&network, INGRESS);
    assert!(limit_count < 60, "{limit_count}");
    while count_held_batches(&network, INGRESS) > 0 {
        network.propose_honestly(100);
    }
    let count = submit_until_refusal(&mut network);
    assert!(count > 2 * limit_count, "{count}, after {limit_count}");
}

#[test]
fn backlog_of_a_failed_leader_causes_no_refusal_and_reaches_its_successor_in_parts() {
    let mut network = Network::new(16);
    network.propose_honestly(400);
    for _ in 0..24 {
        network.submit_batch(INGRESS, 0, 1000);
        network.run_for(200);
    }
    network.start_term(1);
    network.sent.clear();
    network.run_for(10);
    let sent = network.sent.iter().filter(|sent| sent.recipient == 1);
    assert_eq!(sent.flat_map(|sent| sent.message.batches()).count(), 1);
    for _ in 0..12 {
        network.propose_honestly(100);
        assert!(!is_refused(&mut network, 0));
    }
    assert_eq!(count_held_batches(&network, INGRESS), 0);
}

#[test]
fn backlog_causes_no_refusal_for_8t_after_a_handover() {
    let mut network = Network::new(16);
    network.propose_honestly(400);
    network.start_term(1);
    for _ in 0..110 {
        network.submit_batch(INGRESS, 0, 1000);
    }
    let refusals = [(); 14].map(|()| {
        network.propose_honestly(400);
        is_refused(&mut network, 0)
    });
    assert!(
        !refusals[..11].contains(&true) && refusals[13],
        "{refusals:?}"
    );
}

#[test]
fn only_a_planned_successor_gets_the_whole_load_in_advance() {
    for (is_planned, expected_count) in [(false, 1), (true, 3)] {
        let mut network = Network::new(16);
        network.propose_honestly(400);
        for node in &network.nodes {
            let mut channel = node.channel.lock();
            channel.probable_successor = Some(get_id(1));
            channel.is_handover_planned = is_planned;
        }
        network.sent.clear();
        for _ in 0..3 {
            network.submit_batch(INGRESS, 0, 900);
        }
        network.run_for(10);
        let forwarded = network.sent.iter().filter(|sent| {
            sent.recipient == 1 && matches!(sent.message, RelayMessage::Forwarded(_))
        });
        let batches = forwarded.flat_map(|sent| sent.message.batches());
        assert_eq!(batches.count(), expected_count);
    }
}
