//! The transfer feed and account statements.

use std::fs;

use reqwest::{RequestBuilder, Response};
use saltmarsh_api::{Cursor, ErrorCode, FeedEntry, FeedPage, StatementResponse, paths};
use saltmarsh_types::{Height, Outcome};

use crate::support::*;

pub fn build_query(endpoint: &Endpoint, path: &str, query: &str) -> RequestBuilder {
    endpoint
        .client
        .get(format!("{}{path}?{query}", endpoint.url))
}

pub fn build_statement_get(endpoint: &Endpoint, account: u32, query: &str) -> RequestBuilder {
    build_query(
        endpoint,
        &paths::build_path(paths::STATEMENT, &[&account]),
        query,
    )
}

async fn fetch_page(endpoint: &Endpoint, query: &str) -> FeedPage {
    fetch_json(build_query(endpoint, paths::FEED, query)).await
}

async fn fetch_statement(endpoint: &Endpoint, account: u32, query: &str) -> StatementResponse {
    fetch_json(build_statement_get(endpoint, account, query)).await
}

fn list_amounts(entries: &[FeedEntry]) -> Vec<u64> {
    entries.iter().map(|entry| entry.amount).collect()
}

/// Returns the opening balance, the balance after each entry, and the closing balance.
fn list_balances(statement: &StatementResponse) -> Vec<u64> {
    let balances = statement.entries.iter().map(|entry| entry.balance);
    [statement.opening_balance]
        .into_iter()
        .chain(balances)
        .chain([statement.closing_balance])
        .collect()
}

struct EventStream {
    response: Response,
    buffer: String,
}

impl EventStream {
    async fn open(request: RequestBuilder) -> Self {
        let response = request.send().await.unwrap();
        assert_eq!(response.headers()["content-type"], "text/event-stream");
        Self {
            response,
            buffer: String::new(),
        }
    }

    async fn read_page(&mut self) -> FeedPage {
        while !self.buffer.contains("\n\n") {
            self.buffer += str::from_utf8(&self.response.chunk().await.unwrap().unwrap()).unwrap();
        }
        let event: String = self
            .buffer
            .drain(..self.buffer.find("\n\n").unwrap() + 2)
            .collect();
        let (id_line, data) = event.split_once("\ndata: ").unwrap();
        let page: FeedPage = serde_json::from_str(data).unwrap();
        assert_eq!(id_line, format!("id: {}", page.next_cursor));
        page
    }
}

#[tokio::test]
async fn filters_entries_and_advances_on_empty_pages() {
    let cluster = TestCluster::start(1, |_| {}).await;
    let endpoint = cluster.get_endpoint(0);
    let batch = cluster.sign_batch(&[(0, 10, 1), (0, 1, 2), (1, 11, 5000), (1, 11, 4)]);
    let (long_poll, execution) = tokio::join!(
        fetch_page(&endpoint, "account=11&wait_ms=50000"),
        endpoint.finalize_batch(&batch)
    );
    assert_eq!(
        long_poll.entries[0].cursor,
        Cursor {
            height: execution.height,
            index: 3
        }
    );
    for (query, expected) in [
        ("", &[1, 2, 4][..]),
        ("participant=0", &[1, 2, 4]),
        ("participant=1", &[1, 4]),
        ("participant=2", &[]),
        ("participant=2&wait_ms=100", &[]),
        ("account=1", &[2, 4]),
        ("account=1&participant=1", &[4]),
        ("account=11&include_rejected=true", &[5000, 4]),
    ] {
        let page = fetch_page(&endpoint, query).await;
        assert_eq!(list_amounts(&page.entries), expected, "{query}");
        assert_eq!(
            page.next_cursor.position,
            Cursor::from_height(page.finalized_height.next())
        );
        assert!(
            page.entries
                .iter()
                .all(|entry| (entry.outcome == Outcome::Settled) == (entry.amount < 5000))
        );
    }
    let cursor = format!("{}:65535", u64::MAX);
    assert_eq!(
        fetch_page(&endpoint, &format!("cursor={cursor}"))
            .await
            .next_cursor
            .position
            .to_string(),
        cursor
    );
}

#[tokio::test]
async fn slow_reconnecting_consumer_gets_each_of_4000_credits_once() {
    let cluster = TestCluster::start(4, |spec| spec.initial_balance = 10_000_000).await;
    let expected: Vec<u64> = (1..=4000).collect();
    let transfers: Vec<_> = expected.iter().map(|&amount| (0, 10, amount)).collect();
    let build_request = |index: usize| {
        build_query(
            &cluster.get_endpoint(index % 4),
            paths::FEED_STREAM,
            "participant=1&limit=70",
        )
    };
    let mut stream = EventStream::open(build_request(0)).await;
    let endpoint = cluster.get_endpoint(0);
    let height = endpoint
        .finalize_batch(&cluster.sign_batch(&transfers))
        .await
        .height;
    endpoint.wait_for_height(height.0 + 10).await;
    let (mut entries, mut page_count) = (Vec::new(), 0);
    loop {
        let page = stream.read_page().await;
        entries.extend(page.entries);
        page_count += 1;
        if page.next_cursor.position.height > height {
            break;
        } else if page_count % 5 == 0 {
            stream = EventStream::open(
                build_request(page_count).header("last-event-id", page.next_cursor.to_string()),
            )
            .await;
        }
    }
    assert_eq!(list_amounts(&entries), expected);
}

#[tokio::test]
async fn statements_reconcile_for_height_and_time_ranges() {
    let cluster = TestCluster::start(1, |_| {}).await;
    let endpoint = cluster.get_endpoint(0);
    for transfers in [
        &[(0, 10, 100)][..],
        &[(1, 0, 30), (0, 0, 7), (0, 1, 5000)],
        &[(0, 1, 5)],
    ] {
        let height = endpoint
            .finalize_batch(&cluster.sign_batch(transfers))
            .await
            .height;
        endpoint.wait_for_height(height.0 + 2).await;
    }
    let whole = fetch_statement(&endpoint, 0, "").await;
    assert_eq!(list_balances(&whole), [1000, 900, 930, 930, 925, 925]);
    assert_eq!(
        (whole.total_credits, whole.total_debits, whole.next_height),
        (37, 112, None)
    );

    let FeedEntry {
        cursor: Cursor { height, .. },
        timestamp_ms,
        ..
    } = whole.entries[1].transfer;
    for (query, expected) in [
        (
            format!("from_height={height}&to_height={height}"),
            &[900, 930, 930, 930][..],
        ),
        (
            format!("from_height={}&to_height={height}", height.next()),
            &[930, 930],
        ),
        (
            format!("from_time_ms={timestamp_ms}"),
            &[900, 930, 930, 925, 925],
        ),
        (format!("to_time_ms={timestamp_ms}"), &[1000, 900, 900]),
        ("to_time_ms=0".to_owned(), &[1000, 1000]),
    ] {
        assert_eq!(
            list_balances(&fetch_statement(&endpoint, 0, &query).await),
            expected,
            "{query}"
        );
    }

    let query = format!("limit=1&to_height={}", whole.to_height);
    let mut joined = fetch_statement(&endpoint, 0, &query).await;
    assert_eq!(joined.entries.len(), 1);
    while let Some(height) = joined.next_height {
        let page = fetch_statement(&endpoint, 0, &format!("{query}&from_height={height}")).await;
        assert_eq!(page.opening_balance, joined.closing_balance);
        joined.append_page(page);
    }
    assert_eq!(joined.format_csv(), whole.format_csv());
    let csv = fetch_bytes(build_statement_get(
        &endpoint,
        0,
        &format!("{query}&format=csv"),
    ))
    .await;
    assert_eq!(String::from_utf8(csv).unwrap(), whole.format_csv());
}

#[tokio::test]
async fn answers_are_equal_with_an_intact_damaged_or_rebuilt_index() {
    let mut cluster = TestCluster::start(1, |spec| {
        spec.parameters.block_interval_ms = 1;
        spec.parameters.term_duration_ms = 10;
    })
    .await;
    let endpoint = cluster.get_endpoint(0);
    let mut heights = Vec::new();
    for min_height in [0, 1024, 1500, 2048] {
        endpoint.wait_for_height(min_height).await;
        heights.push(
            endpoint
                .finalize_batch(&cluster.sign_batch(&[(0, 10, 1)]))
                .await
                .height,
        );
    }
    let path = cluster
        .network
        .layout
        .get_data_directory(0)
        .join("account-index/000000000000.index");
    for should_damage in [false, true, false] {
        // A restart discards the cached balances.
        cluster.stop_validator(0);
        cluster.start_validator(0);
        endpoint.wait_for_height(heights[3].0).await;
        wait_until("the index file exists", async || path.exists()).await;
        if should_damage {
            fs::write(&path, "damaged").unwrap();
        }
        for from_height in [1024, 0, 1025, heights[2].0, 2048].map(Height) {
            let earlier_count = heights.partition_point(|&height| height < from_height) as u64;
            let expected: Vec<_> = (1000 + earlier_count..=1004).chain([1004]).collect();
            let statement =
                fetch_statement(&endpoint, 10, &format!("from_height={from_height}")).await;
            assert_eq!(list_balances(&statement), expected);
        }
        let page = fetch_page(&endpoint, "account=10").await;
        assert_eq!(
            Vec::from_iter(page.entries.iter().map(|entry| entry.cursor.height)),
            heights
        );
    }
}

#[tokio::test]
async fn pruned_history_is_an_error_and_later_statements_still_reconcile() {
    let cluster = TestCluster::start(1, |spec| {
        configure_frequent_checkpoints(spec);
        spec.parameters.batch_ttl_ms = 6000;
        spec.node_config.storage.max_payload_bytes = Some(0);
        spec.node_config.storage.prune_without_archive = true;
    })
    .await;
    let endpoint = cluster.get_endpoint(0);
    let height = endpoint
        .finalize_batch(&cluster.sign_batch(&[(0, 10, 5)]))
        .await
        .height;
    wait_until("the block is pruned", async || {
        fetch_page(&endpoint, "").await.entries.is_empty()
    })
    .await;
    assert_eq!(
        fetch_page(&endpoint, "").await.next_cursor.position,
        Cursor::from_height(height)
    );
    for request in [
        build_query(
            &endpoint,
            paths::FEED,
            &format!("cursor={height}&account=10"),
        ),
        build_query(&endpoint, paths::FEED_STREAM, &format!("cursor={height}")),
        build_statement_get(&endpoint, 10, ""),
    ] {
        expect_error(request, ErrorCode::HistoryPruned).await;
    }
    let events = fetch_bytes(build_query(&endpoint, paths::FEED_STREAM, "")).await;
    assert!(
        String::from_utf8(events)
            .unwrap()
            .contains("event: error\ndata: {\"code\":\"history_pruned\"")
    );
    let statement = fetch_statement(&endpoint, 10, &format!("from_height={}", height.next())).await;
    assert_eq!(list_balances(&statement), [1005, 1005]);
}

#[tokio::test]
async fn rejects_invalid_parameters_by_name() {
    use ErrorCode::*;
    const STATEMENT: &str = "/v1/accounts/0/statement";
    let cluster = TestCluster::start(1, |_| {}).await;
    for (path, query, expected_code, expected_text) in [
        (paths::FEED, "cursor=1:x", InvalidRequest, "cursor"),
        (paths::FEED, "limit=0", InvalidRequest, "limit"),
        (paths::FEED, "wait_ms=60001", InvalidRequest, "wait_ms"),
        (paths::FEED, "account=30", AccountNotFound, "account 30"),
        (
            paths::FEED_STREAM,
            "participant=3",
            ParticipantNotFound,
            "participant 3",
        ),
        (STATEMENT, "limit=10001", InvalidRequest, "limit"),
        (
            STATEMENT,
            "from_height=1&from_time_ms=1",
            InvalidRequest,
            "from_time_ms",
        ),
        (
            STATEMENT,
            "from_height=900000&to_height=0",
            InvalidRequest,
            "from_height",
        ),
        (
            STATEMENT,
            "to_time_ms=99999999999999",
            InvalidRequest,
            "to_time_ms",
        ),
        (
            STATEMENT,
            "to_height=18446744073709551615",
            HeightNotReached,
            "height",
        ),
    ] {
        let error = expect_error(
            build_query(&cluster.get_endpoint(0), path, query),
            expected_code,
        )
        .await;
        assert!(error.message.contains(expected_text), "{error}");
    }
}

#[tokio::test]
async fn recovering_validator_serves_no_feed_or_statement() {
    let mut cluster = TestCluster::generate(4, |_| {});
    cluster.start_validator(0);
    for path in [paths::FEED, paths::FEED_STREAM, "/v1/accounts/0/statement"] {
        expect_error(
            build_query(&cluster.get_endpoint(0), path, ""),
            ErrorCode::NotReady,
        )
        .await;
    }
}
