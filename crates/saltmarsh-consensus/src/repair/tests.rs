use std::time::Duration;

use saltmarsh_types::{Digest, ValidatorIndex, View, VoteKind};

use super::{Item, RepairRequests, ResponseBudget, ResponseKind};
use crate::clock::Clock;
use crate::testing::{MILLISECOND, build_validators};
use crate::{MAX_UNFINALIZED_DEPTH, Now, Offense, Timeouts};

/// Runs the requests for one item from `start_ms` on, in which holder i has a round trip of
/// 1000 - 50i ms. Returns the delay and the peers of the first `attempt_count` attempts.
fn list_attempts(
    requests: &mut RepairRequests,
    start_ms: u32,
    attempt_count: usize,
) -> Vec<(u32, Vec<u16>)> {
    let item = Item::Certificate(VoteKind::Notarize, View(start_ms.into()));
    let holders: Vec<_> = (1..=19)
        .map(|index| {
            (
                ValidatorIndex(index),
                u32::from(1000 - 50 * index) * MILLISECOND,
            )
        })
        .collect();
    let attempts = (0..2000).filter_map(|delay_ms| {
        let mut clock = Clock::new(Now {
            monotonic: (start_ms + delay_ms) * MILLISECOND,
            unix_ms: 0,
        });
        requests.select_due_items(&mut clock, vec![item]).pop()?;
        let peers = requests.select_sources(&mut clock, item, holders.clone());
        Some((delay_ms, peers.into_iter().map(|peer| peer.0).collect()))
    });
    attempts.take(attempt_count).collect()
}

#[test]
fn nearest_holders_are_asked_first_after_40_ms_with_a_doubling_fanout() {
    let attempts = list_attempts(&mut RepairRequests::new(20, ValidatorIndex(0)), 0, 6);
    assert_eq!(attempts[0].0, 40);
    assert_eq!(
        Vec::from_iter(attempts.iter().map(|attempt| attempt.1.len())),
        [1, 2, 4, 8, 4, 8]
    );
    let peers = attempts.into_iter().take(5).flat_map(|attempt| attempt.1);
    assert!(peers.eq((1..=19).rev()));
}

#[test]
fn peer_that_failed_to_answer_is_asked_last_until_it_is_useful() {
    let mut requests = RepairRequests::new(20, ValidatorIndex(0));
    assert_eq!(list_attempts(&mut requests, 0, 2)[0].1, [19]);
    assert_eq!(list_attempts(&mut requests, 1000, 1)[0].1, [18]);
    requests.record_useful_response(ValidatorIndex(19));
    assert_eq!(list_attempts(&mut requests, 2000, 1)[0].1, [19]);
}

#[test]
fn nearest_peer_stays_first_if_each_item_arrives_before_its_second_attempt() {
    let mut requests = RepairRequests::new(20, ValidatorIndex(0));
    for start_ms in [0, 1000, 2000] {
        assert_eq!(list_attempts(&mut requests, start_ms, 1)[0].1, [19]);
    }
}

#[test]
fn each_request_admits_one_response_of_its_recipient() {
    let mut requests = RepairRequests::new(20, ValidatorIndex(0));
    list_attempts(&mut requests, 0, 1);
    let results = [18, 19, 19].map(|peer| requests.admit_response(ValidatorIndex(peer)));
    assert_eq!(results, [Ok(false), Ok(true), Ok(false)]);
    let offense = (0..100).find_map(|_| requests.admit_response(ValidatorIndex(19)).err());
    assert_eq!(offense, Some(Offense::UnsolicitedResponses));
}

/// Returns the KiB/s that `peer_count` of 30 peers get in 100 s, if each requests `byte_count`
/// once per `interval`.
fn measure_response_rate(peer_count: u16, interval: Duration, byte_count: usize) -> usize {
    let mut budget = ResponseBudget::new(&build_validators(31), ValidatorIndex(30));
    let times = (0..)
        .map(|index| index * interval)
        .take_while(|time| time.as_secs() < 100);
    let requests =
        times.flat_map(|time| (0..peer_count).map(move |peer| (time, ValidatorIndex(peer))));
    let responses = requests.filter(|&(time, peer)| {
        budget.admit_request(time, peer)
            && budget.admit_response(time, peer, ResponseKind::Shards, byte_count)
    });
    responses.count() * byte_count / 100 / 1024
}

#[test]
fn peer_gets_an_equal_share_and_a_flood_gets_only_the_burst() {
    assert_eq!(measure_response_rate(1, 100 * MILLISECOND, 4096), 18);
    assert_eq!(measure_response_rate(1, MILLISECOND, 4096), 0);
}

#[test]
fn large_responses_to_all_peers_share_one_rate() {
    let rate = measure_response_rate(30, 100 * MILLISECOND, 512 << 10);
    assert!((760..780).contains(&rate), "rate {rate}");
}

/// During a stall, 50 of 151 validators request large blocks as often as they may, from second 0 or
/// 10. For 5 s from second 10, an honest one asks each of the other 100 once per second, and again
/// after each block that it gets.
#[test]
fn f_peers_that_ask_first_do_not_starve_another() {
    let (validators, honest_peer) = (build_validators(151), ValidatorIndex(50));
    for onset_ms in [0, 10_000] {
        let mut response_count = 0;
        for own_index in 51..151 {
            let mut budget = ResponseBudget::new(&validators, ValidatorIndex(own_index));
            budget.record_finalization(Duration::ZERO, Timeouts::new(validators.parameters()));
            for time_ms in (onset_ms..=15_000).step_by(100) {
                let mut request_block = |peer, block_index: usize| {
                    let digest = Digest([(block_index as u64 % MAX_UNFINALIZED_DEPTH) as u8; 32]);
                    let time = time_ms * MILLISECOND;
                    budget.admit_request(time, peer)
                        && budget.admit_block(time, peer, digest, 256 << 10)
                };
                for peer in (0..50).map(ValidatorIndex) {
                    request_block(peer, time_ms as usize / 100);
                }
                let is_due = time_ms >= 10_000 && time_ms.is_multiple_of(1000);
                while is_due && request_block(honest_peer, response_count) {
                    response_count += 1;
                }
            }
        }
        // No more blocks with a payload can be unfinalized.
        assert!(
            response_count >= MAX_UNFINALIZED_DEPTH as usize,
            "response_count {response_count} for onset_ms {onset_ms}"
        );
    }
}

#[test]
fn only_a_rate_far_above_the_honest_one_is_an_offense() {
    let peer = ValidatorIndex(1);
    for (interval_ms, expected_offense_at_ms) in [(125, None), (5, Some(350))] {
        let mut requests = RepairRequests::new(151, ValidatorIndex(0));
        let mut times_ms = (0..60_000).step_by(interval_ms);
        let offense_at_ms = times_ms.find(|&time_ms| {
            let now = Duration::from_millis(100_000 + time_ms);
            requests.record_received_request(now, peer) == Err(Offense::RequestFlood)
        });
        assert_eq!(offense_at_ms, expected_offense_at_ms);
    }
}

/// Returns how many requests for 20 items go to their only holder in `duration_ms`.
fn count_requests(duration_ms: u32, has_responses: bool) -> usize {
    let (mut requests, peer) = (
        RepairRequests::new(151, ValidatorIndex(0)),
        ValidatorIndex(1),
    );
    let items = Vec::from_iter((0..20).map(|view| Item::LastVotes(VoteKind::Finalize, View(view))));
    let mut request_count = 0;
    for time_ms in (0..duration_ms).step_by(10) {
        let mut clock = Clock::new(Now {
            monotonic: (100_000 + time_ms) * MILLISECOND,
            unix_ms: 0,
        });
        for item in requests.select_due_items(&mut clock, items.clone()) {
            for peer in requests.select_sources(&mut clock, item, vec![(peer, Duration::ZERO)]) {
                request_count += 1;
                if has_responses {
                    assert_eq!(requests.admit_response(peer), Ok(true));
                }
            }
        }
    }
    request_count
}

#[test]
fn requests_of_a_link_that_was_stalled_for_24_s_are_no_offense() {
    let mut receiver = RepairRequests::new(151, ValidatorIndex(1));
    for _ in 0..count_requests(24_000, false) {
        let result = receiver.record_received_request(Duration::from_secs(124), ValidatorIndex(0));
        assert_eq!(result, Ok(()));
    }
}

#[test]
fn answered_requests_use_no_quota() {
    let request_count = count_requests(10_000, true);
    assert!(request_count > 600, "request_count {request_count}");
    let mut receiver = RepairRequests::new(151, ValidatorIndex(1));
    for _ in 0..request_count {
        let result = receiver.record_received_request(Duration::from_secs(110), ValidatorIndex(0));
        assert_eq!(result, Ok(()));
        receiver.record_sent_response(ValidatorIndex(0));
    }
}
