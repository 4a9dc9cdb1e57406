use std::time::Duration;

use bytes::Bytes;
use saltmarsh_types::testing::{TestConfig, TestNetwork};
use saltmarsh_types::{Block, Digest, Header, ValidatorIndex, View};

use super::{PayloadInbox, PayloadStore, PayloadWindow, RateCap};
use crate::testing::{MILLISECOND, build_validators};
use crate::{Application, Backlog, BuildRequest, Coder, Shard, Verdict};

const KIB: usize = 1 << 10;
const VIEW_TIMEOUT: Duration = Duration::from_millis(600);

struct AcceptingApplication;

impl Application for AcceptingApplication {
    fn get_backlog(&mut self, _parent: &Digest, _max_payload_bytes: usize) -> Backlog {
        Backlog::Empty
    }

    fn build_block(&mut self, _request: BuildRequest) -> Option<Block> {
        None
    }

    fn validate_block(&mut self, _block: &Block) -> Verdict {
        Verdict::Valid
    }
}

fn build_child(parent: &Header, view: u64) -> Header {
    Header {
        view: View(view),
        height: parent.height.next(),
        parent: parent.compute_digest(),
        ..Header::default()
    }
}

fn build_store() -> (PayloadStore, PayloadInbox) {
    (
        PayloadStore::new(Coder::with_shard_counts(4, 2), Header::default()),
        PayloadInbox::new(4, 0),
    )
}

#[test]
fn inbox_quota_is_per_sender_and_is_released_with_the_shards() {
    for (shard_bytes, expected_count) in [(2, 64), (256 * KIB, 4)] {
        let (mut inbox, data) = (PayloadInbox::new(2, 0), Bytes::from(vec![0; shard_bytes]));
        let try_insert = |inbox: &mut PayloadInbox, view, sender| {
            let shard = Shard {
                index: ValidatorIndex(sender),
                data: data.clone(),
                path: Bytes::new(),
            };
            inbox.insert_shard(View(view), Digest::ZERO, shard.clone());
            inbox
                .list_shards(View(view), Digest::ZERO)
                .any(|stored| *stored == shard)
        };
        assert_eq!(
            (0..100)
                .filter(|&view| try_insert(&mut inbox, view, 0))
                .count(),
            expected_count
        );
        assert!(try_insert(&mut inbox, 99, 1));
        inbox.discard_below(View(1));
        assert_eq!(inbox.take_shards(View(1), Digest::ZERO).len(), 1);
        assert_eq!(
            (100..200)
                .filter(|&view| try_insert(&mut inbox, view, 0))
                .count(),
            2
        );
    }
}

#[test]
fn certified_block_makes_its_ancestors_missing_and_journals_them_parents_first() {
    let (mut store, mut inbox) = build_store();
    let parent = build_child(&Header::default(), 1);
    let child = build_child(&parent, 5);
    let digests = [&parent, &child].map(Header::compute_digest);
    assert_eq!(store.add_response(&inbox, &child, &[]), Ok(false));
    store.add_candidate(&inbox, digests[1], child.view, true);
    assert_eq!(store.add_response(&inbox, &child, &[]), Ok(true));
    assert_eq!(
        store.advance_candidates(&mut inbox, &mut AcceptingApplication),
        []
    );
    assert_eq!(
        Vec::from_iter(store.list_missing_blocks().map(|block| (
            block.view,
            block.digest,
            block.is_certified
        ))),
        [(View(4), digests[0], true)]
    );
    assert_eq!(store.add_response(&inbox, &parent, &[]), Ok(true));
    assert_eq!(
        store.advance_candidates(&mut inbox, &mut AcceptingApplication),
        digests.map(|digest| (digest, Verdict::Valid))
    );
    let journaled = store
        .take_unjournaled_blocks()
        .into_iter()
        .map(|block| block.header);
    assert_eq!(Vec::from_iter(journaled), [parent, child]);
    assert_eq!(store.take_unjournaled_blocks(), []);
    assert_eq!(
        store.finalize_block(std::time::Duration::ZERO, digests[1]),
        digests
    );
}

#[test]
fn finalization_invalidates_the_descendants_of_a_competing_block() {
    let (mut store, mut inbox) = build_store();
    let [finalized, competitor] = [1, 2].map(|view| build_child(&Header::default(), view));
    let orphan = build_child(&competitor, 3);
    for header in [&finalized, &competitor, &orphan] {
        store.add_block(
            &inbox,
            Block {
                header: header.clone(),
                payload: Bytes::new(),
            },
            true,
        );
    }
    assert_eq!(
        store
            .advance_candidates(&mut inbox, &mut AcceptingApplication)
            .len(),
        3
    );
    store.finalize_block(std::time::Duration::ZERO, finalized.compute_digest());
    store.discard_obsolete(View(1), View(2), View(2));
    assert_eq!(
        store.advance_candidates(&mut inbox, &mut AcceptingApplication),
        []
    );
    assert_eq!(store.get_valid_header(&orphan.compute_digest()), None);
}

#[test]
fn ancestors_of_a_final_block_above_the_repair_depth_are_left_to_catch_up() {
    for (height, expected_count) in [(48, 2), (49, 1)] {
        let (mut store, inbox) = build_store();
        let header =
            (1..=height).fold(Header::default(), |parent, view| build_child(&parent, view));
        store.discard_obsolete(header.view, View(1), View(1));
        store.add_candidate(&inbox, header.compute_digest(), header.view, true);
        store.offer_header(&inbox, header.compute_digest(), &header);
        assert_eq!(store.count_items(), expected_count);
    }
}

/// Completes 20 blocks of `payload_bytes` or of the whole window, each after `delay`. Returns the
/// largest budget afterwards.
fn complete_blocks(
    window: &mut PayloadWindow,
    payload_bytes: Option<usize>,
    delay: Duration,
) -> usize {
    let get_budget = |window: &PayloadWindow| window.get_full_budget(false).unwrap();
    for _ in 0..20 {
        let window_bytes = match 2 * get_budget(window) {
            bytes if bytes < 512 * KIB => bytes,
            _ => window.get_admitted_bytes(),
        };
        let payload_bytes = payload_bytes.unwrap_or(window_bytes);
        window.record_block(View(1), payload_bytes, Duration::ZERO, false);
        window.record_completion(delay, View(1), Duration::ZERO, VIEW_TIMEOUT);
    }
    get_budget(window)
}

#[test]
fn window_grows_only_while_it_is_filled_and_shrinks_to_160_kib_when_blocks_are_slow() {
    let mut window = PayloadWindow::new(&build_validators(4));
    for (payload_bytes, delay_ms, expected_kib) in [
        (Some(KIB), 10, 80),
        (None, 450, 80),
        (None, 100, 4096),
        (None, 600, 80),
    ] {
        let budget = complete_blocks(&mut window, payload_bytes, delay_ms * MILLISECOND);
        assert_eq!(
            budget,
            expected_kib * KIB,
            "payload_bytes {payload_bytes:?}, delay_ms {delay_ms}"
        );
    }
}

#[test]
fn window_grows_by_the_spare_delay_beyond_the_round_trip_and_is_halved_by_a_new_term() {
    for (delay_ms, round_trip_ms, expected_kib) in [
        (300, 0, 1536),
        (300, 150, 2048),
        (300, 290, 4096),
        (300, 350, 4096),
    ] {
        let mut window = PayloadWindow::new(&build_validators(4));
        window.record_block(View(1), 1024 * KIB, Duration::ZERO, false);
        window.record_completion(
            delay_ms * MILLISECOND,
            View(1),
            round_trip_ms * MILLISECOND,
            VIEW_TIMEOUT,
        );
        assert_eq!(window.get_admitted_bytes().div_ceil(KIB), expected_kib);
        window.start_term(true);
        assert_eq!(window.get_admitted_bytes().div_ceil(KIB), expected_kib / 2);
    }
}

#[test]
fn one_fast_block_doubles_the_budget_of_its_leader_only() {
    for (is_own, expected_kib) in [(true, 1024), (false, 512)] {
        let mut window = PayloadWindow::new(&build_validators(4));
        window.record_block(View(1), 512 * KIB, Duration::ZERO, is_own);
        window.record_completion(MILLISECOND, View(1), Duration::ZERO, VIEW_TIMEOUT);
        assert_eq!(window.get_full_budget(false), Some(expected_kib * KIB));
    }
}

#[test]
fn one_small_block_only_halves_the_limit_of_the_next_budget() {
    let mut window = PayloadWindow::new(&build_validators(4));
    for (view, payload_kib) in [(1, 2048), (2, 32)] {
        window.record_block(View(view), payload_kib * KIB, Duration::ZERO, true);
    }
    window.record_completion(MILLISECOND, View(1), Duration::ZERO, VIEW_TIMEOUT);
    assert_eq!(window.get_full_budget(false), Some(4096 * KIB));
}

#[test]
fn leader_continues_at_the_load_of_a_term_that_was_not_interrupted() {
    for (was_interrupted, expected_kib) in [
        (true, &[256, 1024, 768][..]),
        (false, &[512, 1024, 1024, 1024, 512]),
    ] {
        let mut window = PayloadWindow::new(&build_validators(4));
        window.admit_notarized_size(8192 * KIB);
        window.record_block(View(0), 1024 * KIB, Duration::ZERO, false);
        window.record_completion(MILLISECOND, View(0), Duration::ZERO, VIEW_TIMEOUT);
        window.start_term(was_interrupted);
        let budgets = (1..).map_while(|view| {
            let budget = window.get_full_budget(view == 1)?;
            window.record_block(View(view), budget, MILLISECOND, true);
            Some(budget / KIB)
        });
        assert_eq!(Vec::from_iter(budgets), expected_kib);
    }
}

#[test]
fn small_block_lowers_the_permitted_load_only_by_half_per_target_delay() {
    let mut window = PayloadWindow::new(&build_validators(4));
    for (view, payload_kib, time_ms) in [(1, 1024, 1), (2, 32, 451)] {
        let time = time_ms * MILLISECOND;
        window.record_block(View(view), payload_kib * KIB, time - MILLISECOND, true);
        window.record_completion(time, View(view), Duration::ZERO, VIEW_TIMEOUT);
    }
    assert_eq!(window.get_full_budget(false), Some(2048 * KIB));
}

#[test]
fn early_blocks_cause_at_most_3000_votes_per_second() {
    let get_interval =
        |count| PayloadWindow::new(&build_validators(count)).get_large_block_interval();
    assert_eq!(
        [13, 151].map(|count| get_interval(count).as_millis()),
        [50, 99]
    );
}

#[test]
fn leader_at_most_quadruples_the_load_of_the_latest_complete_block() {
    let mut window = PayloadWindow::new(&build_validators(4));
    window.record_block(View(0), 512 * KIB, Duration::ZERO, true);
    window.record_completion(MILLISECOND, View(0), Duration::ZERO, VIEW_TIMEOUT);
    for view in 1..=5 {
        assert_eq!(window.get_full_budget(false).is_some(), view <= 4);
        window.record_block(View(view), 512 * KIB, Duration::ZERO, true);
    }
}

#[test]
fn leader_fills_one_window_and_voter_admits_half_as_much_again() {
    let mut window = PayloadWindow::new(&build_validators(4));
    window.record_block(View(0), 128 * KIB, Duration::ZERO, false);
    window.record_completion(MILLISECOND, View(0), Duration::ZERO, VIEW_TIMEOUT);
    for view in 1..=5 {
        let expected_budget = (view <= 2).then_some(256 * KIB);
        assert_eq!(window.get_full_budget(false), expected_budget);
        assert_eq!(window.admits_payload(256 * KIB), view <= 3);
        assert!(window.admits_payload(32 * KIB));
        window.record_block(View(view), 256 * KIB, Duration::ZERO, false);
    }
}

#[test]
fn voter_limits_the_sustained_payload_rate() {
    let mut config = TestConfig::default();
    config.parameters.max_payload_bytes_per_s = 1_000_000;
    config.parameters.max_block_bytes = 500_000;
    let mut rate_cap = RateCap::new(TestNetwork::new(&config).validators());
    assert_eq!(rate_cap.get_min_budget(), 32 * KIB);
    let header = Header {
        payload_size: 500_000,
        ..Header::default()
    };
    for _ in 0..200 {
        rate_cap.record_block(&header, rate_cap.get_vote_time(&header));
    }
    // 100 MB, less a burst of one interval, one block and T.
    assert_eq!(
        rate_cap.get_vote_time(&header),
        (100_000 - 400 - 500 - 600) * MILLISECOND
    );
}
