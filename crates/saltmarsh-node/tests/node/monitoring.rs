//! The example alert rules, and the data of the status page.

use saltmarsh_api::{ErrorCode, ParticipationResponse, Readiness, RecentBlocksResponse, paths};
use saltmarsh_node::read_clocks;
use saltmarsh_types::ValidatorId;

use crate::access::{build_operator, start_protected_validator};
use crate::support::*;

const ALERT_RULES: &str = include_str!("../../../../deploy/alerts.yml");
const DASHBOARD: &str = include_str!("../../../../deploy/dashboard.json");
const RUNBOOKS: &str = include_str!("../../../../docs/operators/runbooks.md");

async fn get_participation(endpoint: &Endpoint) -> ParticipationResponse {
    fetch_json(endpoint.build_get(paths::PARTICIPATION, &[])).await
}

/// `series` has its labels, and no prefix.
async fn get_metric(endpoint: &Endpoint, series: &str) -> f64 {
    let bytes = fetch_bytes(endpoint.build_get(paths::METRICS, &[])).await;
    let prefix = format!("saltmarsh_{series} ");
    let mut lines = str::from_utf8(&bytes).unwrap().lines();
    lines
        .find_map(|line| line.strip_prefix(&prefix)?.parse().ok())
        .expect(series)
}

/// Starts four validators. Returns a term that ends only if its leader stops, and that leader.
async fn start_long_term() -> (TestCluster, u64, usize) {
    let cluster = TestCluster::start(4, |spec| {
        spec.parameters.term_duration_ms = 60_000;
        spec.parameters.view_timeout_ms = 5000;
    })
    .await;
    for index in 0..4 {
        cluster.get_endpoint(index).wait_for_height(3).await;
    }
    let response = get_participation(&cluster.get_endpoint(0)).await;
    (
        cluster,
        response.term.unwrap(),
        response.leader.unwrap().0 as usize,
    )
}

#[tokio::test]
async fn alert_rules_and_dashboard_name_only_exported_metrics() {
    let cluster = start_protected_validator(|_| {}).await;
    let endpoint = build_operator(&cluster);
    endpoint.wait_for_height(2).await;
    let metrics =
        String::from_utf8(fetch_bytes(endpoint.build_get(paths::METRICS, &[])).await).unwrap();
    let names: Vec<_> = [ALERT_RULES, DASHBOARD]
        .iter()
        .flat_map(|text| {
            text.split(|letter: char| !letter.is_ascii_alphanumeric() && letter != '_')
        })
        // Only a follower exports its lag, which the tests of followers read.
        .filter(|word| {
            word.starts_with("saltmarsh_") && *word != "saltmarsh_follower_lag_milliseconds"
        })
        .collect();
    assert!(!names.is_empty());
    for name in names {
        let is_exported = metrics
            .lines()
            .any(|line| line.split([' ', '{']).next() == Some(name));
        assert!(is_exported, "{name} is not exported");
    }
}

#[tokio::test]
async fn metrics_count_receipts_by_outcome() {
    let cluster = TestCluster::start(1, |_| {}).await;
    let endpoint = cluster.get_endpoint(0);
    let batch = cluster.sign_batch(&[(0, 10, 1), (0, 10, 1), (1, 11, u64::MAX), (0, 10, 1)]);
    endpoint.finalize_batch(&batch).await;
    for (outcome, count) in [("settled", 3), ("insufficient_funds", 1), ("overflow", 0)] {
        let line = format!("saltmarsh_receipts_total{{outcome=\"{outcome}\"}} {count}");
        endpoint.wait_for_metric(&line).await;
    }
}

#[test]
fn each_alert_links_to_a_runbook() {
    let anchors: Vec<_> = RUNBOOKS
        .lines()
        .filter_map(|line| Some(line.strip_prefix("## ")?.to_lowercase().replace(' ', "-")))
        .collect();
    let rules: Vec<_> = ALERT_RULES.split("- alert: ").skip(1).collect();
    assert!(!rules.is_empty());
    for rule in rules {
        let (_, anchor) = rule
            .split_once("runbook_url: docs/operators/runbooks.md#")
            .expect(rule);
        assert!(anchors.contains(&anchor.trim().into()), "{rule}");
    }
}

#[tokio::test]
async fn participation_shows_a_stopped_validator() {
    let mut cluster = TestCluster::start(4, |_| {}).await;
    cluster.stop_validator(2);
    let endpoint = cluster.get_endpoint(0);
    wait_until(
        "only validator 2 is disconnected and does not vote",
        async || {
            let response: ParticipationResponse =
                fetch_json(endpoint.build_get(paths::PARTICIPATION, &[])).await;
            assert_eq!(response.quorum, 3);
            let states = response
                .validators
                .iter()
                .map(|member| [member.is_connected, member.is_voting]);
            states.eq([[true; 2], [true; 2], [false; 2], [true; 2]])
        },
    )
    .await;
}

#[tokio::test]
async fn status_and_metrics_show_a_failed_term_and_its_cause() {
    let (mut cluster, term, leader) = start_long_term().await;
    let endpoint = cluster.get_endpoint((leader + 1) % 4);
    let started_at_ms = read_clocks().unix_ms;
    cluster.stop_validator(leader);
    wait_until("a block of a later term is final", async || {
        let RecentBlocksResponse { blocks, .. } =
            fetch_json(endpoint.build_get(paths::RECENT_BLOCKS, &[])).await;
        let next_block = blocks.iter().find(|block| block.term > term);
        next_block
            .inspect(|block| assert_eq!(block.failed_term_count, block.term - term))
            .is_some()
    })
    .await;
    let failed_terms = get_participation(&endpoint).await.failed_terms;
    let failed = failed_terms
        .iter()
        .find(|failed| failed.term == term)
        .unwrap();
    assert_eq!(failed.leader, Some(ValidatorId(leader as u32)));
    assert_eq!(failed.cause.as_deref(), Some("leader_not_live"));
    assert!((started_at_ms..=read_clocks().unix_ms).contains(&failed.ended_at_ms));
    for series in [
        "term",
        "failed_terms_total",
        r#"abandoned_terms_total{cause="leader_not_live"}"#,
        &format!(r#"peer_failed_terms_total{{peer="{leader}"}}"#),
    ] {
        assert!(get_metric(&endpoint, series).await > 0.0, "{series} is 0");
    }
}

#[tokio::test]
async fn terms_that_end_with_their_last_block_are_no_failures() {
    let cluster = TestCluster::start(1, |spec| spec.parameters.view_timeout_ms = 5000).await;
    let endpoint = cluster.get_endpoint(0);
    wait_until("three terms have ended", async || {
        get_participation(&endpoint).await.term > Some(4)
    })
    .await;
    assert_eq!(get_participation(&endpoint).await.failed_terms, []);
    let RecentBlocksResponse { blocks, .. } =
        fetch_json(endpoint.build_get(paths::RECENT_BLOCKS, &[])).await;
    assert!(blocks.iter().all(|block| block.failed_term_count == 0));
}

#[tokio::test]
async fn suspicion_without_a_majority_is_no_failure() {
    let (mut cluster, term, leader) = start_long_term().await;
    let endpoint = cluster.get_endpoint((leader + 1) % 4);
    let suspicion_count = get_metric(&endpoint, "suspicions_total").await;
    let expected = get_participation(&endpoint).await.failed_terms;
    for offset in [2, 3] {
        cluster.stop_validator((leader + offset) % 4);
    }
    wait_until("the validator suspects the leader", async || {
        get_metric(&endpoint, "suspicions_total").await > suspicion_count
    })
    .await;
    let response = get_participation(&endpoint).await;
    assert_eq!(
        (response.term, response.failed_terms),
        (Some(term), expected)
    );
}

#[tokio::test]
async fn recovering_validator_lists_the_members_only_on_request_and_without_a_position() {
    let mut cluster = TestCluster::start(4, |_| {}).await;
    (0..4).for_each(|index| cluster.stop_validator(index));
    cluster.start_validator(0);
    let endpoint = cluster.get_endpoint(0);
    let build_request =
        |query: &[(&str, &str)]| endpoint.build_get(paths::PARTICIPATION, &[]).query(query);
    let allow_unconfirmed = ("allow_unconfirmed", "true");
    for query in [&[][..], &[allow_unconfirmed, ("min_height", "0")]] {
        expect_error(build_request(query), ErrorCode::NotReady).await;
    }
    let response: ParticipationResponse = fetch_json(build_request(&[allow_unconfirmed])).await;
    assert_eq!((response.finalized_height, response.term), (None, None));
    let states = response.validators.iter().map(|member| member.is_connected);
    assert!(states.eq([true, false, false, false]));
    // The alert for the quorum needs these.
    for line in ["saltmarsh_validators 4", "saltmarsh_quorum 3"] {
        endpoint.wait_for_metric(line).await;
    }
}

#[tokio::test]
async fn participation_and_metrics_follow_a_stall_despite_low_disk_space() {
    let mut cluster = TestCluster::generate(7, |spec| {
        spec.node_config.storage.min_free_bytes = u64::MAX >> 1
    });
    (0..7).for_each(|index| cluster.start_validator(index));
    let endpoint = cluster.get_endpoint(0);
    endpoint.wait_for_metric("saltmarsh_voting_peers 6").await;
    // The view cannot change after the third stop.
    (3..7).for_each(|index| cluster.stop_validator(index));
    endpoint.wait_for_metric("saltmarsh_voting_peers 2").await;
    let response: ParticipationResponse =
        fetch_json(endpoint.build_get(paths::PARTICIPATION, &[])).await;
    for (index, member) in response.validators.iter().enumerate() {
        assert_eq!([member.is_connected, member.is_voting], [index < 3; 2]);
        let details = [member.build.is_some(), member.protocol_versions.is_some()];
        assert_eq!(details, [index < 3; 2]);
        assert_eq!(member.api_url, cluster.get_endpoint(index).url);
    }
    endpoint.wait_for_readiness(Readiness::Stalled).await;
    let reason = endpoint.get_health().await.reason.unwrap();
    assert!(
        reason.contains("3 of 7 connected, 5 needed") && reason.contains("min_free_bytes"),
        "{reason}"
    );
}

#[tokio::test]
async fn recent_blocks_mark_those_that_a_restarted_validator_missed() {
    let mut cluster =
        TestCluster::start(4, |spec| spec.node_config.api.stall_timeout_ms = 1000).await;
    cluster.stop_validator(0);
    let peer = cluster.get_endpoint(1);
    let missed = peer
        .finalize_batch(&cluster.sign_batch(&[(0, 10, 5)]))
        .await;
    peer.wait_for_height(missed.height.0 + 40).await;
    cluster.start_validator(0);
    let endpoint = cluster.get_endpoint(0);
    endpoint.wait_for_readiness(Readiness::Ready).await;
    wait_until("the validator takes part in a block", async || {
        let RecentBlocksResponse { blocks, .. } =
            fetch_json(endpoint.build_get(paths::RECENT_BLOCKS, &[])).await;
        assert!(
            blocks
                .iter()
                .all(|block| block.is_catch_up || block.height > missed.height)
        );
        blocks.iter().any(|block| !block.is_catch_up)
    })
    .await;
}

#[tokio::test]
async fn scrape_reports_an_invalid_tokens_file() {
    let cluster = start_protected_validator(|_| {}).await;
    let endpoint = build_operator(&cluster);
    std::fs::remove_file(cluster.network.layout.get_access_tokens_file()).unwrap();
    endpoint
        .wait_for_readiness(Readiness::InvalidAccessTokens)
        .await;
    let response = endpoint.build_get(paths::METRICS, &[]).send().await;
    let status = response.unwrap().status();
    assert!(status.is_success(), "the scrape is refused: {status}");
    assert_eq!(get_metric(&endpoint, "api_credentials_invalid").await, 1.0);
    let text = fetch_bytes(endpoint.build_get(paths::METRICS, &[])).await;
    assert_eq!(
        text.split(|&byte| byte == b'\n').count(),
        4,
        "it has other metrics"
    );
}

#[tokio::test]
async fn metrics_count_a_missing_epoch_file() {
    let mut cluster = TestCluster::start(1, configure_frequent_checkpoints).await;
    for _ in 0..2 {
        crate::epochs::rotate_keys(&cluster, 0).await;
    }
    let endpoint = cluster.get_endpoint(0);
    endpoint.wait_for_metric("saltmarsh_epoch 2").await;
    assert_eq!(get_metric(&endpoint, "sync_missing_epoch_files").await, 0.0);
    cluster.stop_validator(0);
    let directory = cluster.network.layout.get_data_directory(0);
    std::fs::remove_file(directory.join("finalizations/0000000000.epoch")).unwrap();
    cluster.start_validator(0);
    wait_until("a read has found the file missing", async || {
        let request = endpoint.build_get(paths::TRANSITION, &[&0]);
        drop(request.send().await.unwrap());
        get_metric(&endpoint, "sync_missing_epoch_files").await == 1.0
    })
    .await;
}
