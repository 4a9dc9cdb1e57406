use std::time::Duration;

use saltmarsh_types::View;
use saltmarsh_types::testing::{TestConfig, TestNetwork};

use super::Pacemaker;
use crate::testing::{MILLISECOND, build_validators, get_view};

fn build_pacemaker(validator_count: u32) -> Pacemaker {
    Pacemaker::new(
        &build_validators(validator_count),
        View(0),
        get_view(1, 0),
        Duration::ZERO,
    )
}

#[test]
fn window_surrounds_the_highest_entered_view_or_the_start_of_each_near_term() {
    let mut pacemaker = build_pacemaker(4);
    for view in [get_view(9, 50), get_view(10, 100), get_view(10, 99)] {
        pacemaker.enter_view(Duration::ZERO, view, View(0));
    }
    for (term, expected) in [
        (5, 0..0),
        (6, 0..19),
        (9, 32..69),
        (10, 82..119),
        (11, 0..19),
        (14, 0..19),
        (15, 0..0),
    ] {
        let indexes = (0..10_000).filter(|&index| pacemaker.is_in_window(get_view(term, index)));
        assert!(indexes.eq(expected), "term {term}");
    }
    assert!(!pacemaker.is_in_window(View(u64::MAX)));
}

#[test]
fn later_arrival_of_a_lower_view_does_not_restart_the_finalization_timer() {
    let mut pacemaker = build_pacemaker(4);
    pacemaker.record_arrival(get_view(1, 5), Duration::from_millis(100));
    pacemaker.record_arrival(get_view(1, 1), Duration::from_millis(500));
    assert_eq!(
        pacemaker.get_finalization_start(View(0)),
        Some(Duration::from_millis(100))
    );
}

#[test]
fn rare_pauses_of_a_leader_are_tolerated_up_to_the_idle_interval() {
    let mut config = TestConfig::default();
    config.parameters.block_interval_ms = 50;
    let validators = TestNetwork::new(&config).validators().clone();
    let mut pacemaker = Pacemaker::new(&validators, View(0), get_view(1, 0), Duration::ZERO);
    // Each row has a view, its arrival, the interval after it, and the expected timeout of its child.
    for (view, arrived_at_ms, interval_ms, expected_ms) in [
        (get_view(1, 0), 0, 400, 550),
        (get_view(1, 1), 400, 50, 550),
        (get_view(1, 2), 600, 50, 550),
        (get_view(1, 3), 1000, 50, 350),
        (get_view(1, 4), 1350, 50, 204),
        (get_view(2, 0), 1950, 50, 210),
        (get_view(3, 0), 60_000, 50, 550),
    ] {
        let now = arrived_at_ms * MILLISECOND;
        pacemaker.record_arrival(view, now);
        pacemaker.record_completion(now, view, interval_ms * MILLISECOND);
        pacemaker.enter_view(now, view.next(), view);
        let timeout = pacemaker.get_proposal_deadline().unwrap() - now;
        assert!(
            timeout.abs_diff(expected_ms * MILLISECOND) < MILLISECOND,
            "{view:?} has a timeout of {timeout:?}"
        );
    }
}
