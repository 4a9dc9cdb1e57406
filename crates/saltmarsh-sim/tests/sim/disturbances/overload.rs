//! Faulty validators or a backlog together with starved threads or a saturated link.
//!
//! Each test with `should_panic` is an expected failure. `journal/bugs/faults-during-overload.md` has the measured values.

use std::time::Duration;

use saltmarsh_consensus::FailureCause;
use saltmarsh_engine::Lane;
use saltmarsh_sim::{Cluster, ClusterConfig, Envelope, FilterAction, HostLoad, Payload, WanConfig};
use saltmarsh_types::testing::build_transfer;
use saltmarsh_types::{Parameters, Reference, Transfer};

use super::run_scenario;

const MAX_LATENCY: Duration = Duration::from_secs(10);
/// The faulty validators corrupt their messages, and the cores are contended from second 5 to 15.
const CONTENTION_ARGUMENTS: &str =
    "junk --onset-s 0 --disturbance-start-s 5 --disturbance-end-s 15";

#[test]
fn network_recovers_within_10_s_from_cpu_contention_with_invalid_messages() {
    let report = run_scenario(&format!(
        "{CONTENTION_ARGUMENTS} --transfers-per-s 5000 --cpu-percent 0.1"
    ));
    let timeline = report.format_timeline();
    assert!(report.network_gap > Duration::from_secs(5), "{timeline}");
    for second in &report.timeline[25..] {
        assert!(second.max_latency < Duration::from_secs(1), "{timeline}");
    }
    assert_eq!(report.load.unacknowledged_count, 0, "{report}");
}

#[test]
#[should_panic(expected = "honest terms failed")]
fn cpu_contention_with_invalid_messages_replaces_no_honest_leader() {
    let report = run_scenario(&format!("{CONTENTION_ARGUMENTS} --cpu-percent 0.5"));
    assert_eq!(
        report.count_failed_honest_terms(),
        0,
        "honest terms failed: {report}"
    );
}

/// The quorum needs voters that take 120 ms per block, which exceeds the block interval.
#[test]
fn voters_that_are_slower_than_the_block_interval_replace_no_honest_leader() {
    let report = run_scenario(
        "none --protocol-version 5 --profile high-throughput --link-mbit-s 1000 --validators 31 --batch-size 100 \
         --transfers-per-s 30000 --low-load-s 1 --duration-s 8 --disturbed-voters 14 --disturbance-start-s 2 \
         --consensus-message-us 2000",
    );
    assert_eq!(report.count_failed_honest_terms(), 0, "{report}");
    assert!(report.load.goodput_per_s > 20_000.0, "{report}");
}

#[test]
fn censor_delays_no_batch_by_10_s_while_batch_threads_are_late() {
    let report = run_scenario("sustained-censor --faulty-leader --onset-s 5 --relay-delay-ms 600");
    assert!(
        report.load.max < MAX_LATENCY,
        "a censor delays a batch: {report}"
    );
}

/// Four honest nodes have batch threads that are up to `relay_delay` late. One that does not lead gets
/// 16 large batches every 7 s. Returns whether the term ends after a suspicion of censorship.
fn does_backlog_end_term(seed: u64, relay_delay: Duration) -> bool {
    let mut config = ClusterConfig::new(4);
    config.seed = seed;
    config.message_delay = Duration::from_millis(1)..=Duration::from_millis(1);
    config.genesis.parameters = Parameters {
        term_duration_ms: 60_000,
        ..Parameters::for_new_network()
    };
    let mut cluster = Cluster::new(config);
    cluster.start_all_nodes();
    cluster.run_for(Duration::from_secs(3));
    let ingress = (cluster.get_leader(0).unwrap() + 1) % 4;
    let get_term = |cluster: &Cluster| cluster.get_consensus(0).unwrap().get_leadership().term;
    let initial_term = get_term(&cluster);
    let load = HostLoad {
        relay_delay,
        ..HostLoad::default()
    };
    (0..4).for_each(|node| cluster.set_host_load(node, load));
    let mut is_suspected = false;
    for _ in 0..2 {
        for batch_index in 0..16 {
            let transfer = Transfer {
                reference: Some(Reference(uuid::Uuid::max())),
                ..build_transfer(batch_index % 7, 7, 1 << 40)
            };
            let batch = cluster.build_batch(vec![transfer; 3900]);
            // A full mempool may refuse the batch.
            let _ = cluster.submit_batch(ingress, &batch).unwrap();
        }
        for _ in 0..700 {
            cluster.run_for(Duration::from_millis(10));
            is_suspected |= (0..4).any(|node| {
                let suspicion = cluster.get_consensus(node).unwrap().get_suspicion();
                suspicion == Some(FailureCause::Censorship)
            });
        }
    }
    is_suspected && get_term(&cluster) != initial_term
}

#[test]
fn backlog_with_late_batch_threads_replaces_no_honest_leader() {
    for seed in 8..10 {
        assert!(!does_backlog_end_term(seed, Duration::ZERO), "seed {seed}");
        assert!(
            !does_backlog_end_term(seed, Duration::from_secs(1)),
            "seed {seed}: an honest term ends for censorship"
        );
    }
}

/// Nodes 0 and 1 do not vote, and each sends node 2 `flood_bytes` per 100 ms, whatever it has read.
/// Returns whether a transfer that is submitted after 15 s becomes final in time.
fn is_transfer_final_during_flood(flood_bytes: usize) -> bool {
    let mut config = ClusterConfig::new(7);
    config.wan = Some(WanConfig::default());
    let mut cluster = Cluster::new(config);
    cluster.start_all_nodes();
    cluster.run_for(Duration::from_secs(3));
    (0..2).for_each(|node| cluster.mark_byzantine(node));
    cluster.add_filter(|envelope| match envelope.payload.get_signed_vote_kind() {
        Some(_) if envelope.sender < 2 => FilterAction::Drop,
        _ => FilterAction::Deliver,
    });
    let payload = Payload::from_bytes(Lane::Batch, vec![0; flood_bytes]);
    let send_flood = |cluster: &mut Cluster, duration: Duration| {
        let end_time = cluster.get_time() + duration;
        while cluster.get_time() < end_time {
            for sender in 0..2 {
                let payload = payload.clone();
                cluster.send_envelope(Envelope {
                    sender,
                    recipient: 2,
                    payload,
                });
            }
            cluster.run_for(Duration::from_millis(100));
        }
    };
    send_flood(&mut cluster, Duration::from_secs(15));
    let batch = cluster.build_batch(vec![build_transfer(0, 1, 1)]);
    cluster.submit_batch(3, &batch).unwrap().unwrap();
    send_flood(&mut cluster, MAX_LATENCY);
    cluster.chain().find_batch(&batch.key()).is_some()
}

/// Each flood has the bandwidth of its victim's link, or a tenth of it.
#[test]
#[should_panic(expected = "a flood stops finality")]
fn transfers_become_final_while_a_flood_ignores_flow_control() {
    assert!(is_transfer_final_during_flood(125_000));
    assert!(
        is_transfer_final_during_flood(1_250_000),
        "a flood stops finality"
    );
}

/// A peak of single transfers through the SDK, with the parameters and the links for it.
const PEAK_ARGUMENTS: &str = "none --protocol-version 5 --profile high-throughput --link-mbit-s 1000 \
    --batch-size 1 --sdk-clients 200 --client-per-participant --low-load-s 1";

/// Each block costs the slow voters 74 ms, as the 302 votes of 151 validators do on a quarter of a core.
#[test]
fn leader_change_at_the_peak_causes_no_backlog_although_the_quorum_needs_slow_voters() {
    let report = run_scenario(&format!(
        "{PEAK_ARGUMENTS} --validators 31 --transfers-per-s 8000 --duration-s 7 --crash-at-s 3 \
        --disturbed-voters 14 --consensus-message-us 1200"
    ));
    let timeline = report.format_timeline();
    assert_eq!(report.count_failed_honest_terms(), 1, "{timeline}");
    for second in &report.timeline[5..] {
        assert!(second.max_latency < Duration::from_secs(1), "{timeline}");
    }
    assert_eq!(report.load.sdk.unwrap().refusal_count, 0);
}

/// The 26 votes of each block cost the slow voters 156 ms.
#[test]
#[should_panic(expected = "honest terms failed")]
fn quorum_that_cannot_process_ten_blocks_per_second_replaces_no_honest_leader() {
    let report = run_scenario(&format!(
        "{PEAK_ARGUMENTS} --transfers-per-s 2000 --duration-s 8 \
        --disturbed-voters 6 --consensus-message-us 6000"
    ));
    let failure_count = report.count_failed_honest_terms();
    assert_eq!(failure_count, 0, "honest terms failed: {report}");
}

#[test]
fn twofold_overload_refuses_sdk_clients_on_arrival_and_keeps_the_goodput() {
    check_twofold_overload(0);
}

#[test]
#[should_panic(expected = "refusals are late")]
fn twofold_overload_refuses_sdk_clients_on_arrival_while_a_backlog_moves() {
    check_twofold_overload(2);
}

/// The links carry about 6,000 single transfers per second.
fn check_twofold_overload(seed: u64) {
    let report = run_scenario(&format!(
        "none --protocol-version 5 --batch-size 1 --sdk-clients 200 --client-per-participant \
        --low-load-s 1 --transfers-per-s 12000 --peak-end-s 11 --duration-s 20 --seed {seed}"
    ));
    let sdk = report.load.sdk.as_ref().unwrap();
    assert!(sdk.refusal_count > 10_000, "{report}");
    assert!(sdk.get_requests_per_batch() < 2.0, "{report}");
    assert!(report.load.goodput_per_s >= 5400.0, "{report}");
    assert_eq!(report.count_failed_honest_terms(), 0, "{report}");
    assert_eq!(report.load.unacknowledged_count, 0, "{report}");
    // 250 ms and the longest round trip. It is last, so that its expected failure hides no other.
    assert!(
        sdk.refusal_p99 <= Duration::from_millis(470),
        "refusals are late: {report}"
    );
}
