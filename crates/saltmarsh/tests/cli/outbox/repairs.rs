//! Records that change while an outbox completes them. A proxy injects each fault at a chosen request.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};

use http_body_util::BodyExt;
use hyper::Request;
use hyper::body::Incoming;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use saltmarsh_client::outbox::{ContentQuery, OutboxError};
use saltmarsh_types::Height;

use super::omission::{
    build_pruned_response, connect_through_handler, forward_request, parse_query_height,
    serve_pruned_history,
};
use super::reversals::{add_blocks, pay_without_reference};
use super::*;

#[derive(Clone, Copy, PartialEq)]
enum Fault {
    None,
    OmitPayments,
    Refuse,
    UnderstateCount(u64),
}

/// Gets the last segment of a request's path.
type SelectFault = Box<dyn FnMut(&str) -> Fault + Send>;

/// One validator, and a state directory that is a link, so that it can be replaced atomically.
struct Scenario {
    network: Network,
    first_height: Arc<AtomicU64>,
    select_fault: Arc<Mutex<SelectFault>>,
}

/// Points `link` at a new directory with the files of `backup`, which was created through `link`.
fn replace_directory(link: &Path, backup: &Backup) {
    let directory = tempfile::tempdir_in(link.parent().unwrap()).unwrap().keep();
    for (path, bytes) in backup {
        let path = directory.join(path.strip_prefix(link).unwrap());
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, bytes).unwrap();
    }
    let new_link = directory.with_extension("link");
    std::os::unix::fs::symlink(&directory, &new_link).unwrap();
    fs::rename(new_link, link).unwrap();
}

impl Scenario {
    fn start() -> Self {
        let mut network = Network::generate(1, |spec| spec.parameters.block_interval_ms = 10);
        network.start_validators();
        replace_directory(&network.get_path("host"), &Backup::new());
        Self {
            network,
            first_height: Arc::default(),
            select_fault: Arc::new(Mutex::new(Box::new(|_| Fault::None))),
        }
    }

    fn get_directory(&self) -> PathBuf {
        self.network.get_path("host")
    }

    fn set_faults(&self, select_fault: impl FnMut(&str) -> Fault + Send + 'static) {
        *self.select_fault.lock().unwrap() = Box::new(select_fault);
    }

    async fn pay_elsewhere(&self, number: u32) -> Height {
        pay_without_guard(&self.network, number).await.cursor.height
    }

    async fn prune_blocks(&self, last_height: Height) {
        add_blocks(&self.network, 1).await;
        self.first_height
            .store(last_height.next().0, Ordering::SeqCst);
    }

    async fn open_outbox(&self, accepted_pruned_height: Option<Height>) -> Outbox {
        let (first_height, select_fault) = (self.first_height.clone(), self.select_fault.clone());
        let handle_request = move |url, request: Request<Incoming>| {
            let name = request.uri().path().rsplit('/').next().unwrap();
            let fault = select_fault.lock().unwrap()(name);
            let first_height = Height(first_height.load(Ordering::SeqCst));
            let is_retained = parse_query_height(&request, "cursor=") >= Some(first_height);
            async move {
                let mut response = match fault {
                    Fault::Refuse => return build_pruned_response(),
                    Fault::OmitPayments if is_retained => {
                        forward_request(url, request, true).await?
                    }
                    _ => serve_pruned_history(url, request, first_height).await?,
                };
                if let Fault::UnderstateCount(count) = fault {
                    let body = response.body().clone().collect().await?.to_bytes();
                    let mut log: serde_json::Value = serde_json::from_slice(&body)?;
                    log["reference_count"] = count.into();
                    *response.body_mut() = log.to_string().into();
                    response.headers_mut().remove(http::header::CONTENT_LENGTH);
                }
                Ok(response)
            }
        };
        let options = OutboxOptions {
            accepted_pruned_height,
            ..build_options(self.get_directory())
        };
        let participant = connect_through_handler(&self.network, 1, handle_request).await;
        Outbox::open(participant, options).await.unwrap()
    }

    /// The first page of the feed has no payments. With `Fault::Refuse`, no count follows the second page.
    fn omit_first_page(&self, later_count_fault: Fault) {
        let mut page_count = 0;
        self.set_faults(move |name| {
            page_count += usize::from(name == "feed");
            match (name, page_count) {
                ("feed", 1) => Fault::OmitPayments,
                ("references", 2..) => later_count_fault,
                _ => Fault::None,
            }
        });
    }

    /// Returns a backup of a record without payments.
    async fn create_early_backup(&self) -> Backup {
        let outbox = self.open_outbox(None).await;
        outbox.update_record().await.unwrap();
        outbox.close().await.unwrap();
        let mut backup = create_backup(&self.get_directory());
        backup.retain(|(path, _)| path.extension() != Some("sqlite-shm".as_ref()));
        backup
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn close_saves_a_payment_whose_count_is_unavailable() {
    let scenario = Scenario::start();
    let outbox = scenario.open_outbox(None).await;
    outbox.update_record().await.unwrap();
    scenario.set_faults(|name| match name {
        "references" => Fault::Refuse,
        _ => Fault::None,
    });
    let height = pay_numbers(&outbox, 0..1).await[0].height();
    outbox.close().await.unwrap();
    scenario.set_faults(|_| Fault::None);
    scenario.prune_blocks(height).await;
    let receipts = pay_numbers(&scenario.open_outbox(None).await, 0..2).await;
    assert!(receipts[0].is_repeated);
    assert_paid_once(&scenario.network, 2).await;
}

/// The reference log lacks the imported transfer, so counting it would offset the next payment.
#[tokio::test(flavor = "multi_thread")]
async fn a_repair_counts_no_imported_transfer_without_a_reference() {
    let scenario = Scenario::start();
    scenario.pay_elsewhere(0).await;
    let imported = pay_without_reference(&scenario.network, 5).await;
    scenario.omit_first_page(Fault::None);
    let outbox = scenario.open_outbox(None).await;
    outbox.import_payments(vec![imported]).await.unwrap();
    outbox.update_record().await.unwrap();
    scenario.pay_elsewhere(1).await;
    outbox.update_record().await.unwrap();
    pay_numbers(&outbox, 0..3).await;
    assert_paid_once(&scenario.network, 3).await;
}

/// An interrupted repair stores payments 3 and 4, which the position omits. The gap has payments 0 and 2.
#[tokio::test(flavor = "multi_thread")]
async fn omitted_payments_do_not_close_an_extended_gap() {
    let scenario = Scenario::start();
    let first_end = scenario.pay_elsewhere(0).await;
    scenario.prune_blocks(first_end).await;
    let outbox = scenario.open_outbox(Some(first_end)).await;
    pay_numbers(&outbox, 1..2).await;
    outbox.close().await.unwrap();
    let gap_end = scenario.pay_elsewhere(2).await;
    scenario.prune_blocks(gap_end).await;
    let outbox = scenario.open_outbox(Some(gap_end)).await;
    assert_eq!(outbox.update_record().await.unwrap().gap_end, Some(gap_end));
    outbox.close().await.unwrap();
    for number in [3, 4] {
        scenario.pay_elsewhere(number).await;
    }
    scenario.omit_first_page(Fault::Refuse);
    let outbox = scenario.open_outbox(Some(gap_end)).await;
    let _ = outbox.update_record().await;
    outbox.close().await.unwrap();
    // This count causes no further repair.
    scenario.set_faults(|name| match name {
        "references" => Fault::UnderstateCount(3),
        _ => Fault::None,
    });
    let outbox = scenario.open_outbox(None).await;
    let _ = outbox.update_record().await;
    outbox.close().await.unwrap();
    scenario.set_faults(|_| Fault::None);
    // An archive returns payment 2.
    scenario.prune_blocks(first_end).await;
    let outbox = scenario.open_outbox(None).await;
    let result = outbox.send_payment(build_payment(0)).await;
    assert_eq!(result, Err(OutboxError::HistoryPruned { gap_end }));
}

/// Another outbox rebuilds the record after `update_record`. It stops at each count in turn, or finishes.
#[tokio::test(flavor = "multi_thread")]
async fn a_status_does_not_cover_a_record_that_was_rebuilt_without_a_payment() {
    let scenario = Scenario::start();
    let (gap_end, references) = (
        scenario.pay_elsewhere(0).await,
        [build_payment(0).reference],
    );
    for (number, max_count_requests) in (1..).zip([1, 2, usize::MAX]) {
        scenario.prune_blocks(Height(0)).await;
        let outbox = scenario.open_outbox(Some(gap_end)).await;
        let status = outbox.update_record().await.unwrap();
        assert_eq!(status.gap_end, None);
        outbox.save_record().await.unwrap();
        scenario.pay_elsewhere(number).await;
        scenario.prune_blocks(gap_end).await;
        replace_directory(&scenario.get_directory(), &Backup::new());
        let mut request_count = 0;
        scenario.set_faults(move |name| {
            request_count += usize::from(name == "references");
            match name == "references" && request_count > max_count_requests {
                true => Fault::Refuse,
                false => Fault::None,
            }
        });
        let other = scenario.open_outbox(Some(gap_end)).await;
        let _ = other.update_record().await;
        other.close().await.unwrap();
        scenario.set_faults(|_| Fault::None);
        let error = Some(OutboxError::HistoryPruned { gap_end });
        let attempts = outbox.list_attempts(&status, &references).await;
        assert_eq!(attempts.err(), error, "{max_count_requests} counts");
        assert_eq!(outbox.list_registrations(&status).await.err(), error);
        outbox.close().await.unwrap();
        replace_directory(&scenario.get_directory(), &Backup::new());
    }
}

/// Another outbox rebuilds the record without payment 0, but with payment 1. It gets no count that reveals this.
#[tokio::test(flavor = "multi_thread")]
async fn a_later_payment_does_not_offset_one_that_a_rebuilt_record_omits() {
    let scenario = Scenario::start();
    let height = scenario.pay_elsewhere(0).await;
    let outbox = scenario.open_outbox(None).await;
    let status = outbox.update_record().await.unwrap();
    outbox.save_record().await.unwrap();
    for number in [1, 2] {
        replace_directory(&scenario.get_directory(), &Backup::new());
        let other = scenario.open_outbox(None).await;
        // The first read omits all payments, and the second one finds `number`.
        for feed_fault in [Fault::OmitPayments, Fault::None] {
            if feed_fault == Fault::None {
                scenario.pay_elsewhere(number).await;
            }
            let mut request_count = 0;
            scenario.set_faults(move |name| {
                request_count += usize::from(name == "references");
                match name {
                    "feed" => feed_fault,
                    "references" if request_count > 1 => Fault::Refuse,
                    _ => Fault::None,
                }
            });
            let _ = other.update_record().await;
        }
        other.close().await.unwrap();
        scenario.set_faults(|_| Fault::None);
        let found = match number {
            1 => {
                let references = [build_payment(0).reference];
                let attempts = outbox.list_attempts(&status, &references).await;
                attempts.unwrap().concat()
            }
            _ => {
                let query = ContentQuery {
                    content: build_payment(0).content(),
                    is_derived_only: false,
                };
                let matches = outbox.find_equal_payments(&status, vec![query], 0, |_| true);
                Vec::from_iter(matches.await.unwrap().into_values())
            }
        };
        let heights = Vec::from_iter(found.iter().map(PaymentReceipt::height));
        assert_eq!(heights, [height], "after payment {number}");
        outbox.save_record().await.unwrap();
    }
}

/// The gap has payment 0. A backup keeps the record's salt, whereas a deletion changes it.
#[tokio::test(flavor = "multi_thread")]
async fn finds_a_payment_above_a_gap_whenever_the_record_is_replaced() {
    let scenario = Scenario::start();
    let early_backup = scenario.create_early_backup().await;
    let gap_end = scenario.pay_elsewhere(0).await;
    scenario.prune_blocks(gap_end).await;
    let height = scenario.pay_elsewhere(1).await;
    for backup in [early_backup.clone(), Backup::new()] {
        for request_index in 0.. {
            replace_directory(&scenario.get_directory(), &early_backup);
            let outbox = scenario.open_outbox(Some(gap_end)).await;
            let (directory, backup) = (scenario.get_directory(), backup.clone());
            let request_count = Arc::new(AtomicU64::new(0));
            let proxy_count = request_count.clone();
            scenario.set_faults(move |name| {
                if matches!(name, "feed" | "references" | "status")
                    && proxy_count.fetch_add(1, Ordering::SeqCst) == request_index
                {
                    replace_directory(&directory, &backup);
                }
                Fault::None
            });
            let found = outbox.find_payments(&[build_payment(1).reference]).await;
            scenario.set_faults(|_| Fault::None);
            let found_height = found.unwrap()[0].map(|found| found.height());
            assert_eq!(found_height, Some(height), "request {request_index}");
            pay_numbers(&outbox, 1..2).await;
            outbox.close().await.unwrap();
            if request_count.load(Ordering::SeqCst) <= request_index {
                break;
            }
        }
    }
    assert_paid_once(&scenario.network, 2).await;
}

/// Two outboxes share a record, and accept the gap of payment 0. The seed selects their calls, the
/// payments of another host, the retention, and the requests at which the record is replaced.
async fn check_shared_record(seed: u64) {
    const STEP_COUNT: u32 = 25;
    let (scenario, mut random) = (Scenario::start(), StdRng::seed_from_u64(seed));
    let backups = [Backup::new(), scenario.create_early_backup().await];
    let accepted_height = scenario.pay_elsewhere(0).await;
    let (mut heights, mut paid) = (vec![accepted_height], BTreeSet::new());
    let outboxes = [
        scenario.open_outbox(Some(accepted_height)).await,
        scenario.open_outbox(Some(accepted_height)).await,
    ];
    let check_error = |error: OutboxError| {
        let is_expected = matches!(
            error,
            OutboxError::HistoryPruned { .. }
                | OutboxError::IncompleteFeed
                | OutboxError::Record(_)
        );
        assert!(is_expected, "seed {seed}: {error}");
    };
    for number in 1..=STEP_COUNT {
        if random.random_bool(0.7) {
            heights.push(scenario.pay_elsewhere(number).await);
            paid.insert(number);
        }
        let pruned_index = random.random_range(0..heights.len()) * random.random_range(0..2);
        scenario.prune_blocks(heights[pruned_index]).await;
        let (directory, backups) = (scenario.get_directory(), backups.clone());
        let mut proxy_random = StdRng::seed_from_u64(random.random());
        scenario.set_faults(move |name| {
            if matches!(name, "feed" | "references") && proxy_random.random_bool(0.1) {
                replace_directory(&directory, &backups[proxy_random.random_range(0..2)]);
            }
            Fault::None
        });
        let payment = build_payment(random.random_range(1..=number));
        let references = Vec::from_iter((1..=number).map(|number| build_payment(number).reference));
        let payer_index = random.random_range(0..2);
        let (result, found) = tokio::join!(
            outboxes[payer_index].send_payment(payment),
            outboxes[1 - payer_index].find_payments(&references)
        );
        let paid_before = paid.clone();
        let feed = read_feed(&load_participant(&scenario.network, 0)).await;
        let settled = Vec::from_iter(feed.iter().filter(|entry| entry.outcome.is_settled()));
        let list_cursors = |reference| {
            let entries = (settled.iter()).filter(|entry| entry.reference == Some(reference));
            Vec::from_iter(entries.map(|entry| entry.cursor))
        };
        for (number, &reference) in (1..).zip(&references) {
            let cursors = list_cursors(reference);
            assert!(cursors.len() <= 1, "seed {seed}: {number} was paid twice");
            paid.extend(cursors.first().map(|_| number));
            match found.as_ref().map(|found| found[number as usize - 1]) {
                Ok(Some(found)) => assert_eq!(cursors, [found.receipt.cursor], "seed {seed}"),
                Ok(None) => assert!(!paid_before.contains(&number), "seed {seed}: no {number}"),
                Err(error) => check_error(error.clone()),
            }
        }
        match result {
            Ok(found) => assert_eq!(list_cursors(payment.reference), [found.receipt.cursor]),
            Err(error) => check_error(error),
        }
    }
    scenario.set_faults(|_| Fault::None);
    scenario.prune_blocks(Height(0)).await;
    let outbox = scenario.open_outbox(None).await;
    pay_numbers(&outbox, 0..STEP_COUNT + 2).await;
    assert_paid_once(&scenario.network, STEP_COUNT + 2).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn two_outboxes_pay_once_while_blocks_are_pruned_and_their_record_is_replaced() {
    for seed in 0..3 {
        check_shared_record(seed).await;
    }
}
