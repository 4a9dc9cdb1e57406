//! Admission control in the load model, whose time is virtual and whose capacity is 40,000/s.

use crate::load_model::{simulate_load, simulate_load_with_retries};

#[test]
fn refuses_nothing_during_a_burst_with_three_failed_leaders() {
    let report = simulate_load(25_000, 8000, 2000..3200);
    assert!(
        report.refused_batch_count == 0 && report.max_delay_ms < 2000,
        "{report:?}"
    );
}

#[test]
fn bounds_delay_and_traffic_at_twice_the_saturation_rate() {
    let report = simulate_load(80_000, 15_000, 0..0);
    assert!(
        report.refused_batch_count > 0 && report.executed_per_second > 39_000,
        "{report:?}"
    );
    assert!(
        report.p99_delay_ms < 5000 && report.max_delay_ms < 10_000,
        "{report:?}"
    );
    assert!(
        report.mean_forward_count < 10.0 && report.max_forwarded_bytes_per_view < 2 << 20,
        "{report:?}"
    );
    assert!(
        report.small_refused_percent < 15 && report.small_p90_delay_ms < 500,
        "{report:?}"
    );
}

#[test]
fn small_participants_keep_a_low_latency_while_refused_batches_are_retried() {
    let report = simulate_load_with_retries(80_000, 10_000);
    assert!(
        report.executed_per_second > 39_000 && report.small_p99_latency_ms < 500,
        "{report:?}"
    );
}
