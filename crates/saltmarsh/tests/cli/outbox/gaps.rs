//! Payment records that lack pruned payments. Proxies emulate each validator's retention.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use futures_util::future::join_all;
use http_body_util::BodyExt;
use hyper::body::Incoming;
use hyper::{Request, Response};
use saltmarsh_api::files::ClientFile;
use saltmarsh_api::{Cursor, FeedPage};
use saltmarsh_client::outbox::OutboxError;
use saltmarsh_client::{Client, ClientError, ClientOptions, TransferReceipt, ValidatorId};
use saltmarsh_types::Height;

use super::omission::{
    ProxyResult, build_outage_response, connect_through_handler, forward_request,
    parse_query_height, serve_pruned_history, start_proxy,
};
use super::reversals::add_blocks;
use super::*;
use crate::support::{INITIAL_BALANCE, STATE_DIRECTORY, TIMEOUT};

/// Four validators with payment 0, which the payment record of the host `second` lacks.
struct Scenario {
    network: Network,
    receipt: TransferReceipt,
    /// The height of payment 0.
    gap_end: Height,
    read_timeout: Duration,
}

impl Scenario {
    async fn start(version: ProtocolVersion, empty_block_count: usize) -> Self {
        let mut network = Network::generate(4, |spec| {
            spec.protocol_version = version;
            spec.parameters.block_interval_ms = 10;
        });
        network.start_validators();
        add_blocks(&network, empty_block_count).await;
        let receipt = pay_without_guard(&network, 0).await;
        add_blocks(&network, 1).await;
        Self {
            network,
            receipt,
            gap_end: receipt.cursor.height,
            read_timeout: TIMEOUT,
        }
    }

    /// The first `holder_count` validators answer with `serve_holder`, which gets their URL. The others
    /// have pruned the blocks up to `gap_end`.
    async fn connect<F: Future<Output = ProxyResult> + Send + 'static>(
        &self,
        holder_count: usize,
        serve_holder: impl Fn(String, Request<Incoming>) -> F + Clone + Send + 'static,
    ) -> Participant {
        let genesis = load_participant(&self.network, 0)
            .client()
            .genesis()
            .clone();
        let config_path = self.network.get_path("client.toml");
        let file = ClientFile::read(&config_path).unwrap();
        let mut options = ClientOptions::from_file(&file).unwrap();
        options.read_timeout = self.read_timeout;
        for (index, member) in genesis.validator_set().members().iter().enumerate() {
            let (url, serve_holder) = (member.api_url.clone(), serve_holder.clone());
            let first_height = self.gap_end.next();
            options.endpoints[index].url = Some(match index < holder_count {
                true => start_proxy(move |request| serve_holder(url.clone(), request)).await,
                false => {
                    start_proxy(move |request| {
                        serve_pruned_history(url.clone(), request, first_height)
                    })
                    .await
                }
            });
        }
        Participant::from_client(Client::new(genesis, options).unwrap(), &config_path).unwrap()
    }

    async fn open_outbox(&self, participant: Participant, accepts_gap: bool) -> Outbox {
        let options = OutboxOptions {
            accepted_pruned_height: accepts_gap.then_some(self.gap_end),
            ..build_options(self.network.get_path("second"))
        };
        Outbox::open(participant, options).await.unwrap()
    }

    /// The holders have every block in an archive, which fails while `is_archive_down` is set.
    async fn connect_to_archives(
        &self,
        holder_count: usize,
        is_archive_down: Arc<AtomicBool>,
    ) -> Participant {
        let gap_end = self.gap_end;
        self.connect(holder_count, move |url, request| {
            let is_down = is_archive_down.load(Ordering::SeqCst);
            async move {
                match parse_query_height(&request, "cursor=") {
                    Some(height) if is_down && height <= gap_end => build_outage_response(),
                    _ => forward_request(url, request, false).await,
                }
            }
        })
        .await
    }

    async fn open_with_archives(&self, holder_count: usize, accepts_gap: bool) -> Outbox {
        let participant = self.connect_to_archives(holder_count, Arc::default()).await;
        self.open_outbox(participant, accepts_gap).await
    }

    async fn assert_payment_is_found(&self, outbox: &Outbox) {
        let found = outbox.find_payments(&[build_payment(0).reference]).await;
        assert_eq!(
            found.unwrap()[0].map(|found| found.receipt),
            Some(self.receipt)
        );
    }

    async fn assert_refusal(&self, outbox: &Outbox) {
        let result = outbox.send_payment(build_payment(9)).await;
        let gap_end = self.gap_end;
        assert_eq!(result, Err(OutboxError::HistoryPruned { gap_end }));
    }
}

/// Answers a request for the feed with an empty page of one block.
async fn serve_minimal_page(validator_url: String, request: Request<Incoming>) -> ProxyResult {
    let parse_height = |name| parse_query_height(&request, name);
    let Some(height) = parse_height("cursor=") else {
        return forward_request(validator_url, request, false).await;
    };
    // A pinned read has no `min_height`.
    let finalized_height = parse_height("min_height=").unwrap_or(height);
    tokio::time::sleep(Duration::from_millis(250)).await;
    let page = FeedPage {
        entries: Vec::new(),
        next_cursor: Cursor::from_height(height.next()).into(),
        finalized_height,
    };
    Ok(Response::new(serde_json::to_vec(&page)?.into()))
}

/// Returns a participant whose validator 0 serves minimal pages, and the number of those.
async fn connect_to_slow_holder(scenario: &Scenario) -> (Participant, Arc<AtomicU64>) {
    let page_count = Arc::new(AtomicU64::new(0));
    let proxy_count = page_count.clone();
    let participant = scenario.connect(1, move |url, request| {
        let is_page = request.uri().path().ends_with("/feed");
        proxy_count.fetch_add(is_page.into(), Ordering::SeqCst);
        serve_minimal_page(url, request)
    });
    (participant.await, page_count)
}

async fn assert_few_pages(is_payment_pruned: bool) {
    let mut scenario = Scenario::start(ProtocolVersion::V3, 30).await;
    scenario.gap_end.0 -= u64::from(!is_payment_pruned);
    let (participant, page_count) = connect_to_slow_holder(&scenario).await;
    let outbox = scenario.open_outbox(participant, is_payment_pruned).await;
    let references = [build_payment(0).reference];
    let result = tokio::time::timeout(TIMEOUT, outbox.find_payments(&references)).await;
    let receipt = result.unwrap().unwrap()[0].map(|found| found.receipt);
    assert_eq!(receipt, (!is_payment_pruned).then_some(scenario.receipt));
    let page_count = page_count.load(Ordering::SeqCst);
    assert!(
        page_count < 20,
        "the scan is slow: page_count is {page_count}"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn one_validator_cannot_slow_the_scan_of_blocks_that_the_others_have_pruned() {
    assert_few_pages(false).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn one_validator_cannot_slow_the_search_for_pruned_payments() {
    assert_few_pages(true).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn one_validator_cannot_slow_the_scan_of_pruned_blocks_without_guards() {
    let scenario = Scenario::start(ProtocolVersion::V2, 8).await;
    let (participant, page_count) = connect_to_slow_holder(&scenario).await;
    let outbox = scenario.open_outbox(participant, true).await;
    let status = outbox.update_record().await.unwrap();
    assert_eq!(status.gap_end, Some(scenario.gap_end));
    assert!(
        page_count.load(Ordering::SeqCst) < scenario.gap_end.0,
        "each pruned block took a page"
    );
}

/// Each page of the only archive has one block, and takes 250 ms. The payment is in the last one.
#[tokio::test(flavor = "multi_thread")]
async fn a_slow_archive_gets_one_timeout_and_the_next_call_continues_its_scan() {
    let mut scenario = Scenario::start(ProtocolVersion::V3, 30).await;
    scenario.read_timeout = Duration::from_secs(5);
    let gap_end = scenario.gap_end;
    let participant = scenario.connect(1, move |url, request| async move {
        match parse_query_height(&request, "cursor=") {
            Some(height) if height < gap_end => serve_minimal_page(url, request).await,
            _ => forward_request(url, request, false).await,
        }
    });
    let (participant, mut timeout_count) = (participant.await, 0);
    let paid = loop {
        let outbox = scenario.open_outbox(participant.clone(), false).await;
        match outbox.send_payment(build_payment(0)).await {
            Err(OutboxError::HistoryUnavailable { .. }) if timeout_count < 10 => timeout_count += 1,
            result => break result.unwrap(),
        }
    };
    assert_eq!(paid.receipt, scenario.receipt);
    assert!(timeout_count > 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn finds_a_pruned_payment_at_a_validator_that_is_too_slow_for_a_health_check() {
    let scenario = Scenario::start(ProtocolVersion::V3, 0).await;
    let participant = scenario.connect(1, |url, request| async move {
        tokio::time::sleep(Duration::from_secs(4)).await;
        forward_request(url, request, false).await
    });
    let outbox = scenario.open_outbox(participant.await, false).await;
    scenario.assert_payment_is_found(&outbox).await;
}

async fn assert_archive_outage_is_reported(
    version: ProtocolVersion,
    holder_count: usize,
    outbox_count: usize,
) {
    let mut scenario = Scenario::start(version, 0).await;
    scenario.read_timeout = ClientOptions::default().read_timeout;
    let is_archive_down = Arc::new(AtomicBool::new(true));
    let participant = scenario
        .connect_to_archives(holder_count, is_archive_down.clone())
        .await;
    let outboxes = (0..outbox_count).map(|_| scenario.open_outbox(participant.clone(), false));
    let outboxes = join_all(outboxes).await;
    let payments = outboxes
        .iter()
        .map(|outbox| outbox.send_payment(build_payment(0)));
    for result in join_all(payments).await {
        let error = result.unwrap_err();
        assert!(error.to_string().contains("history_unavailable"), "{error}");
    }
    is_archive_down.store(false, Ordering::SeqCst);
    // A call can share the failure of a read that began during the outage.
    let _ = outboxes[0].update_record().await;
    scenario.assert_payment_is_found(&outboxes[0]).await;
    assert_eq!(outboxes[0].update_record().await.unwrap().gap_end, None);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_outage_of_the_only_archive_is_not_taken_for_pruned_history() {
    assert_archive_outage_is_reported(ProtocolVersion::V3, 1, 1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_outage_of_two_archives_is_not_taken_for_pruned_history() {
    assert_archive_outage_is_reported(ProtocolVersion::V3, 2, 1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_outage_of_two_archives_is_not_taken_for_pruned_history_without_guards() {
    assert_archive_outage_is_reported(ProtocolVersion::V2, 2, 1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn concurrent_outboxes_take_no_archive_outage_for_pruned_history() {
    assert_archive_outage_is_reported(ProtocolVersion::V3, 1, 8).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_accepted_gap_is_closed_after_the_only_archive_has_returned() {
    let mut scenario = Scenario::start(ProtocolVersion::V3, 2).await;
    for number in [1, 2] {
        let outbox = scenario.open_with_archives(0, true).await;
        pay_numbers(&outbox, number..number + 1).await;
        outbox.close().await.unwrap();
        // An acceptance covers the references of one outbox.
        scenario
            .assert_refusal(&scenario.open_with_archives(0, false).await)
            .await;
    }
    scenario.read_timeout = ClientOptions::default().read_timeout;
    let participant = scenario.connect_to_archives(1, Arc::new(true.into())).await;
    let outbox = scenario.open_outbox(participant, false).await;
    let result = outbox.send_payment(build_payment(0)).await;
    let is_unavailable = matches!(result, Err(OutboxError::HistoryUnavailable { .. }));
    assert!(is_unavailable, "{result:?}");
    outbox.close().await.unwrap();
    scenario.read_timeout = TIMEOUT;
    let outbox = scenario.open_with_archives(1, false).await;
    let receipts = pay_numbers(&outbox, 0..3).await;
    assert!(receipts.iter().all(|paid| paid.is_repeated), "{receipts:?}");
    outbox.close().await.unwrap();
    pay_numbers(&scenario.open_with_archives(0, false).await, 0..4).await;
    assert_paid_once(&scenario.network, 4).await;
}

/// No count shows that one validator has supplied all payments.
#[tokio::test(flavor = "multi_thread")]
async fn a_gap_without_guards_is_closed_by_two_archives_but_not_by_one() {
    let scenario = Scenario::start(ProtocolVersion::V2, 2).await;
    for holder_count in [0, 1] {
        scenario
            .assert_refusal(&scenario.open_with_archives(holder_count, false).await)
            .await;
    }
    scenario
        .assert_payment_is_found(&scenario.open_with_archives(0, true).await)
        .await;
    let outbox = scenario.open_with_archives(2, false).await;
    assert_eq!(outbox.update_record().await.unwrap().gap_end, None);
}

/// Validator 0 states the start of its last range of blocks, and also serves an earlier range.
#[tokio::test(flavor = "multi_thread")]
async fn finds_a_payment_in_an_archive_that_lacks_a_later_block() {
    let scenario = Scenario::start(ProtocolVersion::V3, 2).await;
    let first_height = scenario.gap_end.next();
    let participant = scenario.connect(1, move |url, request| async move {
        match parse_query_height(&request, "cursor=") {
            Some(_) => forward_request(url, request, false).await,
            None => serve_pruned_history(url, request, first_height).await,
        }
    });
    let outbox = scenario.open_outbox(participant.await, false).await;
    scenario.assert_payment_is_found(&outbox).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_empty_page_of_one_validator_neither_closes_nor_extends_a_gap() {
    let scenario = Scenario::start(ProtocolVersion::V3, 2).await;
    let participant = scenario.connect(1, |url, request| {
        let is_feed = parse_query_height(&request, "cursor=").is_some();
        forward_request(url, request, is_feed)
    });
    let participant = participant.await;
    for number in [1, 2] {
        scenario
            .assert_refusal(&scenario.open_outbox(participant.clone(), false).await)
            .await;
        let outbox = scenario.open_outbox(participant.clone(), true).await;
        pay_numbers(&outbox, number..number + 1).await;
        outbox.close().await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn pays_with_an_accepted_gap_without_guards_beside_a_lost_archive() {
    let scenario = Scenario::start(ProtocolVersion::V2, 2).await;
    for is_archive_lost in [false, true] {
        let participant = scenario.connect_to_archives(1, Arc::new(is_archive_lost.into()));
        let outbox = scenario.open_outbox(participant.await, true).await;
        // Only the protocol version keeps it from paying.
        let result = outbox.send_payment(build_payment(1)).await;
        assert_eq!(result, Err(OutboxError::ProtocolTooOld));
        outbox.close().await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn pays_with_an_accepted_gap_while_one_of_two_endpoints_is_down() {
    let scenario = Scenario::start(ProtocolVersion::V3, 2).await;
    let outbox = scenario.open_with_archives(0, true).await;
    pay_numbers(&outbox, 1..2).await;
    outbox.close().await.unwrap();
    let fail_request = |_, _| async { anyhow::bail!("validator 0 is down") };
    let participant = connect_through_handler(&scenario.network, 2, fail_request).await;
    pay_numbers(&scenario.open_outbox(participant, true).await, 2..3).await;
    assert_paid_once(&scenario.network, 3).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_proxy_of_a_stopped_validator_claims_no_blocks() {
    let scenario = Scenario::start(ProtocolVersion::V3, 2).await;
    let fail_request =
        |_, _| async { Ok(Response::builder().status(502).body("Bad Gateway".into())?) };
    let participant = scenario.connect(1, fail_request).await;
    scenario
        .assert_refusal(&scenario.open_outbox(participant.clone(), false).await)
        .await;
    pay_numbers(&scenario.open_outbox(participant, true).await, 1..2).await;
    assert_paid_once(&scenario.network, 2).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_validator_that_lags_below_a_pruned_payment_does_not_hang_a_scan() {
    let mut scenario = Scenario::start(ProtocolVersion::V3, 2).await;
    let (gap_end, page_count) = (scenario.gap_end, Arc::new(AtomicU64::new(0)));
    let proxy_count = page_count.clone();
    let serve_holder = move |url, request| {
        let page_count = proxy_count.clone();
        async move {
            let Some(height) = parse_query_height(&request, "cursor=") else {
                return forward_request(url, request, false).await;
            };
            anyhow::ensure!(parse_query_height(&request, "min_height=").is_none());
            page_count.fetch_add(1, Ordering::SeqCst);
            let page = FeedPage {
                entries: Vec::new(),
                next_cursor: Cursor::from_height(height.max(gap_end)).into(),
                finalized_height: gap_end.previous(),
            };
            Ok(Response::new(serde_json::to_vec(&page)?.into()))
        }
    };
    let participant = scenario.connect(1, serve_holder.clone()).await;
    let outbox = scenario.open_outbox(participant, false).await;
    let refusal = tokio::time::timeout(TIMEOUT, scenario.assert_refusal(&outbox));
    refusal.await.unwrap();
    outbox.close().await.unwrap();

    scenario.read_timeout = Duration::from_secs(1);
    let participant = scenario.connect(1, serve_holder).await;
    let mut feed = participant
        .client()
        .pin_validator(ValidatorId(0))
        .open_feed(FeedOptions {
            cursor: gap_end.into(),
            ..Default::default()
        });
    page_count.store(0, Ordering::SeqCst);
    let result = feed.next_final_page().await;
    // Each page that does not advance is followed by a delay of 50 ms.
    let page_count = page_count.load(Ordering::SeqCst);
    assert!(page_count <= 25, "{page_count} requests in 1 s");
    assert!(
        matches!(result, Err(ClientError::Timeout { .. })),
        "{result:?}"
    );
}

#[tokio::test]
async fn refuses_to_pay_if_the_record_lacks_pruned_payments() {
    let network = start_pruning_network(ProtocolVersion::V3);
    let height = network.get_json(&format_transfer(0))["height"].clone();
    wait_for_pruning(&network, &height);
    fs::remove_dir_all(network.get_path(STATE_DIRECTORY)).unwrap();
    let option = format!("--accept-pruned-history {height}");
    for number in [1, 2] {
        network
            .run_command(&format_transfer(0))
            .assert_result(1, &option);
        network.get_json(&format!("{} {option}", format_transfer(number)));
    }
    network
        .run_command(&format!(
            "{} --accept-pruned-history 999999999",
            format_transfer(0)
        ))
        .assert_result(1, "above the latest block");
    assert_eq!(network.get_balance(700), INITIAL_BALANCE + 6);
    // The count shows that another participant has no payment in the pruned blocks.
    network.get_json(
        "transfer --from 250 --to 0 --amount 1 --reference A --config participants/1.toml",
    );
}

#[tokio::test]
async fn an_accepted_height_covers_neither_a_later_gap_nor_a_known_rejection() {
    let network = start_pruning_network(ProtocolVersion::V3);
    let pay_elsewhere = async |payment: Payment| {
        let receipt = load_participant(&network, 0)
            .send_transfer(payment.into())
            .await;
        let height = receipt.unwrap().cursor.height;
        wait_for_pruning(&network, &height.0.into());
        height
    };
    let run_transfer = |arguments: &str, height| {
        network.run_command(&format!("{arguments} --accept-pruned-history {height}"))
    };
    let first_height = pay_elsewhere(build_payment(0)).await;
    let excessive = format!(
        "transfer --from 2 --to 700 --amount {} --reference INV-2",
        u32::MAX
    );
    run_transfer(&excessive, first_height).assert_result(3, "");
    let second_height = pay_elsewhere(build_payment(2)).await;
    run_transfer(&format_transfer(1), first_height)
        .assert_result(1, &format!("--accept-pruned-history {second_height}"));
    for arguments in [excessive, format_transfer(2) + " --retry-rejected"] {
        run_transfer(&arguments, second_height).assert_result(1, "shows whether it is paid");
    }
    run_transfer(&format_transfer(1), second_height).assert_result(0, "");
    assert_eq!(network.get_balance(700), INITIAL_BALANCE + 6);
}

/// The repair's own write of payment 1 changes the record's confirmed position.
#[tokio::test(flavor = "multi_thread")]
async fn a_pruned_payment_is_not_reported_as_absent_after_an_unsaved_payment() {
    let scenario = Scenario::start(ProtocolVersion::V3, 0).await;
    let first_height = Arc::new(AtomicU64::new(1));
    let proxy_height = first_height.clone();
    let participant = scenario.connect(4, move |url, request| {
        serve_pruned_history(url, request, Height(proxy_height.load(Ordering::SeqCst)))
    });
    let outbox = scenario.open_outbox(participant.await, false).await;
    pay_numbers(&outbox, 1..2).await;
    let receipt = pay_without_guard(&scenario.network, 2).await;
    let gap_end = receipt.cursor.height;
    first_height.store(gap_end.next().0, Ordering::SeqCst);
    add_blocks(&scenario.network, 1).await;
    match outbox.find_payments(&[build_payment(2).reference]).await {
        // Maintenance can read the block before it is pruned.
        Ok(found) => assert_eq!(found[0].map(|found| found.receipt), Some(receipt)),
        Err(error) => assert_eq!(error, OutboxError::HistoryPruned { gap_end }),
    }
}

/// The import stands for a repair that has stored an omitted payment, and has not yet counted it.
#[tokio::test(flavor = "multi_thread")]
async fn a_payment_that_the_position_omits_does_not_close_a_gap() {
    let scenario = Scenario::start(ProtocolVersion::V3, 0).await;
    let outbox = scenario.open_with_archives(0, true).await;
    pay_numbers(&outbox, 1..2).await;
    outbox.close().await.unwrap();
    let omitted = PaymentReceipt {
        payment: build_payment(2),
        receipt: pay_without_guard(&scenario.network, 2).await,
        hold_outcome: None,
        is_repeated: true,
    };
    let first_height = scenario.gap_end.next();
    let understate_count = move |url, request: Request<Incoming>| async move {
        let is_count = request.uri().path().ends_with("/references");
        let mut response = serve_pruned_history(url, request, first_height).await?;
        if is_count {
            let body = response.body().clone().collect().await?.to_bytes();
            let text = String::from_utf8_lossy(&body);
            *response.body_mut() = text.replace("count\":3", "count\":2").into();
        }
        Ok(response)
    };
    let participant = connect_through_handler(&scenario.network, 1, understate_count).await;
    let outbox = scenario.open_outbox(participant, false).await;
    outbox.import_payments(vec![omitted]).await.unwrap();
    let _ = outbox.update_record().await;
    outbox.close().await.unwrap();
    let outbox = scenario.open_with_archives(0, false).await;
    let (result, gap_end) = (
        outbox.send_payment(build_payment(0)).await,
        scenario.gap_end,
    );
    assert_eq!(result, Err(OutboxError::HistoryPruned { gap_end }));
}

/// The proxy holds the first page of one outbox's pinned scan while another stores its position.
#[tokio::test(flavor = "multi_thread")]
async fn outboxes_that_share_a_record_take_no_archive_outage_for_pruned_history() {
    let mut scenario = Scenario::start(ProtocolVersion::V3, 2).await;
    scenario.read_timeout = ClientOptions::default().read_timeout;
    let (gap_end, barrier) = (scenario.gap_end, Arc::new(tokio::sync::Barrier::new(2)));
    let (proxy_barrier, should_hold) = (barrier.clone(), Arc::new(AtomicBool::new(true)));
    let serve_holder = move |url, request: Request<Incoming>| {
        let (barrier, should_hold) = (proxy_barrier.clone(), should_hold.clone());
        async move {
            if parse_query_height(&request, "cursor=").is_none_or(|height| height > gap_end) {
                return forward_request(url, request, false).await;
            }
            let is_pinned = parse_query_height(&request, "min_height=").is_none();
            if !is_pinned || !should_hold.swap(false, Ordering::SeqCst) {
                return build_outage_response();
            }
            barrier.wait().await;
            barrier.wait().await;
            serve_minimal_page(url, request).await
        }
    };
    let assert_outage_is_reported = async || {
        let participant = scenario.connect(1, serve_holder.clone()).await;
        let outbox = scenario.open_outbox(participant, false).await;
        let result = outbox.send_payment(build_payment(0)).await;
        let is_unavailable = matches!(result, Err(OutboxError::HistoryUnavailable { .. }));
        assert!(is_unavailable, "{result:?}");
        outbox.close().await.unwrap();
    };
    tokio::join!(assert_outage_is_reported(), async {
        tokio::time::timeout(TIMEOUT, barrier.wait()).await.unwrap();
        assert_outage_is_reported().await;
        // The held request can have timed out.
        let _ = tokio::time::timeout(scenario.read_timeout, barrier.wait()).await;
    });
}

/// The reference log lacks the imported transfer, but the record has it.
#[tokio::test(flavor = "multi_thread")]
async fn an_imported_transfer_without_a_reference_does_not_close_a_gap() {
    let scenario = Scenario::start(ProtocolVersion::V3, 0).await;
    let imported = super::reversals::pay_without_reference(&scenario.network, 5).await;
    let outbox = scenario.open_with_archives(0, false).await;
    scenario.assert_refusal(&outbox).await;
    outbox.import_payments(vec![imported]).await.unwrap();
    let result = outbox.send_payment(build_payment(0)).await;
    assert!(result.is_err(), "the reference was paid twice");
}
