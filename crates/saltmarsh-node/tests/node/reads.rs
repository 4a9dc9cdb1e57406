//! Reads of state, blocks, status, metrics and the OpenAPI document.

use std::path::Path;

use saltmarsh_api::*;
use saltmarsh_node::build_openapi_document;
use saltmarsh_types::{AccountId, ExecutedBlock, Height};

use crate::support::*;

#[tokio::test]
async fn reads_describe_the_finalized_chain() {
    let cluster = TestCluster::start(1, |_| {}).await;
    let (endpoint, genesis) = (cluster.get_endpoint(0), &cluster.network.genesis);
    let batch = cluster.sign_batch(&[(0, 10, 5)]);
    let height = endpoint.finalize_batch(&batch).await.height;

    let build_block_get = || endpoint.build_get(paths::BLOCK, &[&height]);
    let block: ExecutedBlock = fetch_binary(build_block_get().query(&[("format", "binary")])).await;
    assert_eq!(block.batches, [batch]);
    let response: BlockResponse =
        fetch_json(build_block_get().query(&[("include_batches", true)])).await;
    assert_eq!(
        response,
        BlockResponse::from_block(&block, response.finalized_height)
    );
    let page: HeadersResponse = fetch_json(
        endpoint
            .build_get(paths::HEADERS, &[])
            .query(&[("from_height", height.0 - 1), ("limit", 2)]),
    )
    .await;
    let digests: Vec<_> = page.headers.iter().map(|entry| entry.digest).collect();
    assert_eq!(digests, [block.header.parent, block.digest]);
    let recent: RecentBlocksResponse = fetch_json(
        endpoint
            .build_get(paths::RECENT_BLOCKS, &[])
            .query(&[("from_height", height)]),
    )
    .await;
    assert_eq!(
        (recent.blocks[0].height, recent.blocks[0].receipt_count),
        (height, 1)
    );
    assert!(recent.blocks[0].finalized_at_ms >= block.header.timestamp_ms);

    let participant: ParticipantResponse =
        fetch_json(endpoint.build_get(paths::PARTICIPANT, &[&1])).await;
    assert_eq!(
        participant.accounts,
        [AccountRangeJson {
            first_account: AccountId(10),
            account_count: 10
        }]
    );
    let supply: SupplyResponse = fetch_json(endpoint.build_get(paths::SUPPLY, &[])).await;
    assert_eq!(supply.total, u128::from(30 * INITIAL_BALANCE));
    let status: StatusResponse = fetch_json(endpoint.build_get(paths::STATUS, &[])).await;
    assert!(status.is_voting && status.finalized_height >= height);
    assert_eq!(status.first_available_height, Height(0));
    let network: NetworkResponse = fetch_json(endpoint.build_get(paths::NETWORK, &[])).await;
    assert_eq!(network.parameters, *genesis.parameters());
    let response: GenesisResponse = fetch_json(endpoint.build_get(paths::GENESIS, &[])).await;
    assert_eq!(response.genesis.network_id(), genesis.network_id());
    let response: EvidenceResponse = fetch_json(endpoint.build_get(paths::EVIDENCE, &[])).await;
    assert_eq!(response.evidence, []);
}

#[tokio::test]
async fn invalid_reads_get_a_stable_code_and_the_finalized_height() {
    let cluster = TestCluster::start(1, |_| {}).await;
    let endpoint = cluster.get_endpoint(0);
    for (path, expected_code) in [
        ("/v1/accounts/30", ErrorCode::AccountNotFound),
        ("/v1/accounts/first", ErrorCode::InvalidRequest),
        ("/v1/accounts/0?minimum_height=1", ErrorCode::InvalidRequest),
        (
            "/v1/accounts/0?min_height=1000000",
            ErrorCode::HeightNotReached,
        ),
        ("/v1/participants/3", ErrorCode::ParticipantNotFound),
        ("/v1/batches", ErrorCode::MethodNotAllowed),
        ("/v1/batches/0/1234", ErrorCode::InvalidRequest),
        ("/v1/blocks/18446744073709551615", ErrorCode::BlockNotFound),
        ("/v1/finalizations/1000000", ErrorCode::BlockNotFound),
        (
            "/v1/headers?from_height=0&limit=1001",
            ErrorCode::InvalidRequest,
        ),
        ("/v1/validators?epoch=1", ErrorCode::EpochNotFound),
        ("/v1/transitions/0", ErrorCode::EpochNotFound),
        (
            "/v1/transitions/18446744073709551615",
            ErrorCode::EpochNotFound,
        ),
        (
            "/v1/proofs/balances/0?certified_height=0",
            ErrorCode::CheckpointNotFound,
        ),
        ("/v2/status", ErrorCode::NotFound),
    ] {
        let error = expect_error(endpoint.build_get(path, &[]), expected_code).await;
        assert!(error.finalized_height.is_some(), "{path}");
    }
}

#[tokio::test]
async fn metrics_count_votes_bytes_and_latencies() {
    let cluster = TestCluster::start(2, |_| {}).await;
    let endpoint = cluster.get_endpoint(0);
    endpoint
        .finalize_batch(&cluster.sign_batch(&[(0, 10, 5)]))
        .await;
    let text =
        String::from_utf8(fetch_bytes(endpoint.build_get(paths::METRICS, &[])).await).unwrap();
    for series in [
        "finalized_height",
        "finalized_transfers",
        "signed_votes_total",
        "vote_verifications_total",
        "finality_latency_seconds_count",
        "stage_latency_seconds_count{stage=\"acknowledgement\"}",
        "stage_latency_seconds_sum{stage=\"commit\"}",
        "sent_message_bytes_total{type=\"finalize\"}",
        "socket_sent_bytes_total{lane=\"consensus\"}",
        "wal_bytes",
        "disk_used_bytes",
        "disk_free_bytes",
    ] {
        let value = text
            .lines()
            .find_map(|line| line.strip_prefix(&format!("saltmarsh_{series} ")));
        assert!(
            value.is_some_and(|value| value.parse::<f64>().unwrap() > 0.0),
            "{series} in\n{text}"
        );
    }
    let manual = include_str!("../../../../docs/reference/api.md");
    for line in text
        .lines()
        .filter_map(|line| line.strip_prefix("# TYPE saltmarsh_"))
    {
        let (name, _) = line.split_once(' ').unwrap();
        assert!(
            manual.contains(&format!("`{name}")),
            "docs/reference/api.md lacks the metric {name}"
        );
    }
}

#[tokio::test]
async fn committed_openapi_document_is_current_and_served() {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../docs/openapi.json");
    if std::env::var_os("UPDATE_OPENAPI").is_some() {
        std::fs::write(&path, build_openapi_document()).unwrap();
    }
    let cluster = TestCluster::start(1, |_| {}).await;
    let served = String::from_utf8(
        fetch_bytes(cluster.get_endpoint(0).build_get(paths::OPENAPI, &[])).await,
    )
    .unwrap();
    assert!(
        served == std::fs::read_to_string(path).unwrap(),
        "docs/openapi.json is outdated; run this test with UPDATE_OPENAPI=1"
    );

    let document: serde_json::Value = serde_json::from_str(&served).unwrap();
    for reference in served.split("\"$ref\": \"#").skip(1) {
        let (pointer, _) = reference.split_once('"').unwrap();
        assert!(
            document.pointer(pointer).is_some(),
            "{pointer} is undefined"
        );
    }
}

#[tokio::test]
async fn height_zero_is_answered_before_the_first_finalization() {
    let cluster = TestCluster::start(1, |spec| {
        spec.parameters.block_interval_ms = 60_000;
        spec.parameters.batch_ttl_ms = 600_000;
    })
    .await;
    let endpoint = cluster.get_endpoint(0);
    for path in [
        paths::STATUS,
        paths::RECENT_BLOCKS,
        paths::PARTICIPATION,
        paths::TRANSITIONS,
        paths::RESTARTS,
        "/v1/blocks/0",
        "/v1/headers?from_height=0",
        "/v1/proofs/blocks/0?certified_height=0",
    ] {
        fetch_bytes(endpoint.build_get(path, &[])).await;
    }
    for path in [
        "/v1/finalizations/0",
        "/v1/proofs/blocks/0",
        "/v1/proofs/balances/0",
    ] {
        let response = endpoint.build_get(path, &[]).send().await.unwrap();
        let error: ErrorResponse =
            serde_json::from_slice(&response.bytes().await.unwrap()).unwrap();
        assert_ne!(error.code, ErrorCode::Internal, "{path}");
        assert_eq!(error.finalized_height, Some(Height(0)), "{path}");
    }
}

#[tokio::test]
async fn error_reports_the_height_at_which_the_block_was_absent() {
    let cluster = TestCluster::start(1, |_| {}).await;
    let endpoint = cluster.get_endpoint(0);
    endpoint.wait_for_height(2).await;
    for _ in 0..10 {
        // The other claims delay the error, so that blocks become final during the request.
        let mut claims = vec![ClaimRequest::Block { height: Height(1) }; MAX_BUNDLE_CLAIMS - 1];
        let height = endpoint.get_health().await.finalized_height.unwrap().next();
        claims.push(ClaimRequest::Block { height });
        let request = endpoint
            .build_post(paths::BUNDLE_PROOF)
            .json(&BundleRequest { claims });
        let response = request.send().await.unwrap();
        let header = response.headers()[FINALIZED_HEIGHT_HEADER].to_str();
        let reported_height: Height = header.unwrap().parse().unwrap();
        assert_eq!(response.status().is_success(), height <= reported_height);
    }
}
