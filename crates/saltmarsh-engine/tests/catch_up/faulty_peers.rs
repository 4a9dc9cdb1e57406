//! Rejoining with peers that lie, delay or stay silent.

use std::time::Duration;

use bytes::Bytes;
use saltmarsh_engine::sync::{Request, Response};
use saltmarsh_types::{Decode, Encode, Finalization, HEADER_BYTES, Height};

use crate::cluster::{CHECKPOINT_INTERVAL_BLOCKS, Cluster, SUBJECT};

const VALIDATOR_COUNT: usize = 7;
const HONEST_PEER: usize = VALIDATOR_COUNT - 1;

/// Applies `filter` to the responses of all peers but one, and rejoins across an epoch and a
/// snapshot. Returns the cluster after backfill, and the time that the rejoin took.
fn rejoin_with_faulty_peers(
    filter: impl Fn(&mut Response) -> Option<Duration> + 'static,
) -> (Cluster, Duration) {
    let mut cluster = Cluster::new(VALIDATOR_COUNT);
    cluster.false_claimants = vec![1, 2];
    let mut has_sent_forgery = false;
    cluster.response_filter = Box::new(move |sender, response| {
        let mut filtered = response.clone();
        let delay = filter(&mut filtered);
        if sender != HONEST_PEER {
            has_sent_forgery |= filtered != *response;
            *response = filtered;
            return delay;
        }
        // The subject must receive a forgery, whichever peer it asks first.
        if filtered != *response && !has_sent_forgery {
            *response = Response::Busy;
        }
        Some(Duration::from_millis(60))
    });
    cluster.stop_subject_for(3);
    cluster.rotate_keys(1);
    cluster.finalize_blocks(48);
    let duration = cluster.rejoin_subject();
    cluster.assert_complete_history();
    assert!(!cluster.suspended_peers.contains(&HONEST_PEER));
    (cluster, duration)
}

fn flip_bit(bytes: &mut Bytes, offset_from_end: usize) {
    let mut modified = bytes.to_vec();
    modified[bytes.len() - 1 - offset_from_end] ^= 1;
    *bytes = modified.into();
}

fn assert_forgery_is_detected(forge: fn(&mut Response)) {
    let (cluster, _) = rejoin_with_faulty_peers(move |response| {
        forge(response);
        Some(Duration::ZERO)
    });
    assert!(!cluster.suspended_peers.is_empty());
}

#[test]
fn rejects_finalization_with_a_false_height() {
    assert_forgery_is_detected(|response| {
        if let Response::Finalization(bytes) = response {
            let mut finalization = Finalization::from_slice(bytes).unwrap();
            finalization.header.height.0 += 1_000;
            *bytes = finalization.to_bytes().into();
        }
    });
}

#[test]
fn rejects_transition_with_an_invalid_signature() {
    assert_forgery_is_detected(|response| {
        if let Response::Transition(bytes) = response {
            flip_bit(bytes, bytes.len() - HEADER_BYTES - 200);
        }
    });
}

#[test]
fn rejects_modified_manifest() {
    assert_forgery_is_detected(|response| {
        if let Response::Manifest(bytes) = response {
            flip_bit(bytes, 3);
        }
    });
}

#[test]
fn rejects_modified_chunk() {
    assert_forgery_is_detected(|response| {
        if let Response::Chunk(bytes) = response {
            flip_bit(bytes, 0);
        }
    });
}

#[test]
fn rejects_modified_payload() {
    assert_forgery_is_detected(|response| {
        if let Response::Range { items, .. } = response {
            flip_bit(&mut items[0], 100);
        }
    });
}

#[test]
fn rejects_modified_header_at_either_end_of_a_range() {
    fn modify_header(item: &mut Bytes) {
        flip_bit(item, item.len() - HEADER_BYTES);
    }
    assert_forgery_is_detected(|response| {
        if let Response::Range { items, .. } = response {
            items.iter_mut().rev().skip(1).for_each(modify_header);
        }
    });
    assert_forgery_is_detected(|response| {
        if let Response::Range { items, .. } = response {
            modify_header(items.last_mut().unwrap());
        }
    });
}

#[test]
fn rejects_empty_range_and_wrong_response_type() {
    assert_forgery_is_detected(|response| {
        *response = Response::Range {
            items: Vec::new(),
            path: Vec::new(),
        }
    });
}

#[test]
fn one_responsive_peer_among_silent_or_slow_ones_suffices() {
    for delay in [None, Some(Duration::from_secs(8))] {
        let (cluster, duration) = rejoin_with_faulty_peers(move |_| delay);
        assert!(duration < Duration::from_secs(6), "{duration:?}");
        assert_eq!(cluster.suspended_peers, [0; 0]);
    }
}

/// For a minute, only peers `1..=slow_peer_count` of 9 serve requests, each after 9 s. They then stop
/// answering, and the others answer at once.
fn assert_quick_rejoin_after_slow_responses(slow_peer_count: usize, max_duration: Duration) {
    let mut cluster = Cluster::with_config(10, |_, config| {
        config.sync.snapshot_threshold_blocks = 1_000;
    });
    cluster.stop_subject_for(100);
    cluster.response_filter = Box::new(move |sender, response| {
        if sender <= slow_peer_count {
            return Some(Duration::from_secs(9));
        }
        *response = Response::Busy;
        Some(Duration::ZERO)
    });
    cluster.start_node(SUBJECT);
    let end = cluster.elapsed + Duration::from_secs(60);
    cluster.wait_until(|cluster| cluster.elapsed >= end);
    assert!(!cluster.has_subject_rejoined());

    cluster.response_filter =
        Box::new(move |sender, _| (sender > slow_peer_count).then_some(Duration::ZERO));
    let duration = cluster.wait_until(Cluster::has_subject_rejoined);
    assert!(duration < max_duration, "the rejoin took {duration:?}");
}

#[test]
fn slow_responses_of_f_peers_do_not_delay_requests_to_others() {
    assert_quick_rejoin_after_slow_responses(3, Duration::from_secs(3));
}

#[test]
fn slow_responses_of_more_than_f_peers_do_not_disable_hedging() {
    assert_quick_rejoin_after_slow_responses(4, Duration::from_secs(8));
}

/// Only peers `1..=f` serve the first blocks, and so rank first. The others then start to serve, and the former
/// send `refusal` just before the hedge delay, or nothing.
fn assert_quick_rejoin_after_best_ranked_peers_fail(refusal: Option<Response>) {
    const MAX_FAULTY: usize = 10;
    let mut cluster = Cluster::with_config(3 * MAX_FAULTY + 1, |_, config| {
        config.sync.snapshot_threshold_blocks = 1_000;
        config.sync.max_range_blocks = 1;
        config.sync.max_window_size = 1;
    });
    cluster.stop_subject_for(30);
    cluster.start_node(SUBJECT);
    for is_busy in [true, false] {
        cluster.response_filter = Box::new(move |sender, response| {
            let is_range = matches!(response, Response::Range { .. });
            if is_range && sender > MAX_FAULTY {
                *response = Response::Unavailable;
            } else if is_range && is_busy {
                *response = Response::Busy;
            }
            Some(Duration::from_millis(if is_busy { 0 } else { 100 }))
        });
        let end = cluster.elapsed + Duration::from_millis(2500);
        cluster.wait_until(|cluster| cluster.elapsed >= end);
    }
    assert!(!cluster.has_subject_rejoined());

    cluster.response_filter = Box::new(move |sender, response| {
        if sender <= MAX_FAULTY {
            *response = refusal.clone()?;
            return Some(Duration::from_millis(200));
        }
        // A snapshot would replace the blocks after a stall.
        if matches!(response, Response::Manifest(_)) {
            *response = Response::Unavailable;
        }
        Some(Duration::ZERO)
    });
    let duration = cluster.wait_until(Cluster::has_subject_rejoined);
    assert!(
        duration < Duration::from_secs(6),
        "the rejoin took {duration:?}"
    );
}

#[test]
fn best_ranked_peers_that_fall_silent_are_not_asked_one_after_another() {
    assert_quick_rejoin_after_best_ranked_peers_fail(None);
}

#[test]
fn best_ranked_peers_cannot_retain_a_request_by_refusing_it_in_turn() {
    assert_quick_rejoin_after_best_ranked_peers_fail(Some(Response::Busy));
}

#[test]
fn truncated_and_refused_ranges_are_requested_again() {
    rejoin_with_faulty_peers(|response| {
        if matches!(response, Response::Range { .. }) {
            *response = Response::Busy;
        }
        Some(Duration::ZERO)
    });
    let mut cluster = Cluster::with_config(4, |index, config| {
        config.sync.max_range_blocks = [4, 1, 2, 1][index]
    });
    cluster.stop_subject_for(25);
    cluster.rejoin_subject();
    cluster.assert_complete_history();
    assert_eq!(cluster.suspended_peers, [0; 0]);
}

#[test]
fn blocks_are_replayed_if_no_peer_has_a_snapshot() {
    let mut cluster = Cluster::new(4);
    cluster.response_filter = Box::new(|_, response| {
        if matches!(response, Response::Manifest(_)) {
            *response = Response::Unavailable;
        }
        Some(Duration::ZERO)
    });
    cluster.stop_subject_for(60);
    cluster.rejoin_subject();
    cluster.assert_complete_history();
    assert!(
        cluster
            .requests
            .iter()
            .any(|(_, request)| matches!(request, Request::Manifest(_)))
    );
}

#[test]
fn false_claims_cause_no_request_while_blocks_become_final() {
    let mut cluster = Cluster::new(VALIDATOR_COUNT);
    cluster.false_claimants = vec![1, 2];
    cluster.finalize_blocks(20);
    assert_eq!(cluster.sync_message_count, 0);
}

#[test]
fn false_claim_of_a_removed_validator_does_not_confirm_those_of_f_members() {
    let mut cluster = Cluster::new(VALIDATOR_COUNT + 1);
    cluster.remove_validator(3);
    cluster.finalize_blocks(5);
    cluster.requests.clear();
    cluster.false_claimants = vec![1, 2, 3];
    cluster.finalize_blocks(20);
    assert_eq!(cluster.requests, []);
}

#[test]
fn false_claims_during_a_stall_raise_no_target_and_cause_few_requests() {
    let mut cluster = Cluster::new(VALIDATOR_COUNT);
    cluster.false_claimants = vec![1, 2];
    cluster.finalize_blocks(2);
    (3..6).for_each(|index| cluster.crash_node(index));
    let end = cluster.elapsed + Duration::from_secs(40);
    cluster.wait_until(|cluster| cluster.elapsed >= end);
    assert_eq!(cluster.get_progress().target_height, None);
    assert!(cluster.has_subject_rejoined());
    assert!(
        (2..50).contains(&cluster.requests.len()),
        "{}",
        cluster.requests.len()
    );
}

#[test]
fn fastest_peer_cannot_use_up_the_requests_for_a_checkpoint_finalization() {
    let mut cluster = Cluster::new(4);
    cluster.stop_subject_for(6 * CHECKPOINT_INTERVAL_BLOCKS + 8);
    let latest = cluster.get_store(1).get_latest_finalization().unwrap();
    cluster.response_filter = Box::new(move |sender, response| {
        if let (1, Response::Finalization(bytes)) = (sender, response)
            && Finalization::from_slice(bytes).unwrap().header.height < latest.header.height
        {
            *bytes = latest.to_bytes().into();
        }
        Some(Duration::from_millis(if sender == 1 { 0 } else { 100 }))
    });
    cluster.rejoin_subject();
    cluster.wait_until(|cluster| {
        (1..=5).all(|index| {
            let height = Height(index * CHECKPOINT_INTERVAL_BLOCKS);
            let found = cluster
                .get_store(SUBJECT)
                .find_permanent_finalization(height)
                .unwrap();
            found
                .into_option()
                .map(|found| found.header.height.0 / CHECKPOINT_INTERVAL_BLOCKS)
                == Some(index)
        })
    });
}
