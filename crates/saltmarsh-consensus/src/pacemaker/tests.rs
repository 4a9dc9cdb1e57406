use std::time::Duration;

use saltmarsh_types::View;

use super::Pacemaker;
use crate::testing::{build_validators, get_view};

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
