//! Reads of a client with at most f + 1 endpoints, while some of them are down.

use std::num::NonZeroUsize;
use std::time::Duration;

use saltmarsh_api::{ErrorCode, StatementQuery};
use saltmarsh_client::*;
use tokio::net::TcpSocket;

use crate::mock::Behavior;
use crate::support::{Fixture, PAYEE, start_clock_ticks};

/// Exceeds the grace period of a poll plus the timeout of an outage check.
const SHORT_READ_TIMEOUT: Duration = Duration::from_secs(6);

async fn start_with_payment(validator_count: usize) -> Fixture {
    let fixture = Fixture::start(validator_count).await;
    fixture.settle_amounts(&[5]).await;
    fixture
}

fn build_options(fixture: &Fixture, endpoint_count: usize) -> ClientOptions {
    ClientOptions {
        endpoints: fixture.network.list_endpoints()[..endpoint_count].to_vec(),
        read_timeout: Duration::from_secs(60),
        ..ClientOptions::default()
    }
}

/// Makes validator 0 refuse connections while the returned socket exists.
fn close_first_endpoint(options: &mut ClientOptions) -> TcpSocket {
    let socket = TcpSocket::new_v4().unwrap();
    socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    options.endpoints[0].url = Some(format!("http://{}", socket.local_addr().unwrap()));
    socket
}

fn create_client(fixture: &Fixture, options: ClientOptions) -> Client {
    Client::new(fixture.client.genesis().clone(), options).unwrap()
}

async fn assert_reads(client: &Client) {
    let mut feed = client.open_feed(FeedOptions::default());
    let (account, statement, page) = tokio::join!(
        client.get_account(PAYEE),
        client.get_statement(PAYEE, StatementQuery::default()),
        feed.next_page(false)
    );
    assert_eq!(account.unwrap().balance, 5);
    assert_eq!(statement.unwrap().closing_balance, 5);
    assert_eq!(page.unwrap()[0].amount, 5);
}

#[tokio::test]
async fn reads_while_one_of_few_endpoints_is_stopped() {
    for (validator_count, endpoint_count) in [(7, 3), (10, 3)] {
        let fixture = start_with_payment(validator_count).await;
        let mut options = build_options(&fixture, endpoint_count);
        let warm_client = create_client(&fixture, options.clone());
        assert_reads(&warm_client).await;
        let _socket = close_first_endpoint(&mut options);
        let client = create_client(&fixture, options);
        assert_reads(&client).await;
        fixture.network.set_behavior([0], Behavior::BadGateway);
        assert_reads(&warm_client).await;

        let code = ErrorCode::AccountNotFound;
        fixture.network.set_behavior(1..3, Behavior::Refuse(code));
        let error = client.get_account(PAYEE).await.unwrap_err();
        assert_eq!(error.code(), Some(code), "{error}");
    }
}

#[tokio::test]
async fn reads_while_one_of_three_endpoints_is_silent() {
    let fixture = start_with_payment(7).await;
    fixture.network.set_behavior([0], Behavior::Silent);
    assert_reads(&create_client(&fixture, build_options(&fixture, 3))).await;
}

/// A value that changes in every block needs rounds that are shorter than the timeout of a check.
#[tokio::test(start_paused = true)]
async fn later_read_does_not_wait_for_the_same_silent_endpoint() {
    start_clock_ticks();
    let fixture = start_with_payment(7).await;
    fixture.network.set_behavior([0], Behavior::Silent);
    let client = create_client(&fixture, build_options(&fixture, 3));
    client.get_account(PAYEE).await.unwrap();
    // The next read needs a new poll.
    tokio::time::sleep(Duration::from_millis(1100)).await;
    let read = tokio::time::timeout(Duration::from_secs(2), client.get_account(PAYEE));
    assert_eq!(read.await.unwrap().unwrap().balance, 5);
}

#[tokio::test]
async fn one_validator_cannot_falsify_a_balance_while_another_is_unavailable() {
    let fixture = start_with_payment(7).await;
    fixture.network.set_behavior([0], Behavior::Silent);
    fixture.network.set_behavior([1], Behavior::FalseState);
    let read_balance = async |endpoint_count, is_stopped: bool, confirmation_count| {
        let mut options = ClientOptions {
            read_timeout: SHORT_READ_TIMEOUT,
            confirmation_count: NonZeroUsize::new(confirmation_count),
            ..build_options(&fixture, endpoint_count)
        };
        let _socket = is_stopped.then(|| close_first_endpoint(&mut options));
        create_client(&fixture, options).get_account(PAYEE).await
    };
    let results = tokio::join!(
        read_balance(2, false, 0),
        read_balance(3, false, 0),
        read_balance(3, true, 0),
        read_balance(2, true, 2),
        read_balance(2, true, 0)
    );
    assert!(
        matches!(results, (Err(_), Err(_), Err(_), Err(_), Err(_))),
        "{results:?}"
    );
}

/// A faulty peer can make a validator that catches up refuse reads.
#[tokio::test]
async fn validator_that_is_not_ready_is_omitted_only_if_two_others_agree() {
    let fixture = start_with_payment(7).await;
    let refusal = Behavior::Refuse(ErrorCode::NotReady);
    fixture.network.set_behavior([0], refusal);
    assert_reads(&create_client(&fixture, build_options(&fixture, 3))).await;
    fixture.network.set_behavior([1], Behavior::FalseState);
    let mut options = build_options(&fixture, 2);
    options.read_timeout = SHORT_READ_TIMEOUT;
    let result = create_client(&fixture, options).get_account(PAYEE).await;
    assert!(result.is_err(), "{result:?}");
}

#[tokio::test]
async fn validator_that_lies_and_then_stops_confirms_nothing() {
    let fixture = start_with_payment(7).await;
    fixture.network.set_behavior([0, 1], Behavior::FalseState);
    let options = ClientOptions {
        observer: Some(fixture.recorder.clone()),
        ..build_options(&fixture, 3)
    };
    let client = create_client(&fixture, options);
    let mut read = std::pin::pin!(client.get_account(PAYEE));
    let route = saltmarsh_api::paths::ACCOUNT;
    fixture.assert_retrying(&mut read, route, 6).await;
    // Two answers suffice once a validator is down, so its earlier answer must not be one of them.
    fixture.network.set_behavior([0], Behavior::BadGateway);
    fixture.assert_retrying(&mut read, route, 18).await;
    fixture.network.set_behavior([1], Behavior::Honest);
    assert_eq!(read.await.unwrap().balance, 5);
}

#[tokio::test]
async fn absence_of_a_payment_needs_f_plus_one_validators_despite_a_stopped_one() {
    let fixture = start_with_payment(7).await;
    let mut options = build_options(&fixture, 3);
    options.read_timeout = Duration::from_secs(1);
    let _socket = close_first_endpoint(&mut options);
    let client = create_client(&fixture, options);
    let result = client.find_transfers(parse_reference("other")).await;
    assert!(result.is_err(), "{result:?}");
}

#[tokio::test]
async fn only_the_503_of_a_proxy_without_a_server_counts_as_a_stopped_validator() {
    let fixture = start_with_payment(7).await;
    let body = "<h1>503 Service Unavailable</h1>\nNo server is available to handle this request.";
    fixture
        .network
        .set_behavior([2, 3], Behavior::ProxyUnavailable(body));
    assert_reads(&create_client(&fixture, build_options(&fixture, 4))).await;

    let behavior = Behavior::ProxyUnavailable("<h1>503 Service Temporarily Unavailable</h1>");
    fixture.network.set_behavior([2, 3], behavior);
    fixture.network.set_behavior([0, 1], Behavior::FalseState);
    let mut options = build_options(&fixture, 4);
    options.read_timeout = Duration::from_secs(3);
    let result = create_client(&fixture, options).get_account(PAYEE).await;
    assert!(result.is_err(), "{result:?}");
}

/// The hidden blocks could contain an upgrade, after which a statement needs a proof.
#[tokio::test]
async fn one_server_without_a_recent_block_supplies_no_unproven_statement_up_to_the_present() {
    let parameters = types::Parameters {
        block_interval_ms: 100,
        max_clock_skew_ms: 2000,
        ..Default::default()
    };
    let fixture = Fixture::start_with_parameters(&[0; 4], parameters, |_| {}).await;
    fixture.settle_amounts(&[5]).await;
    tokio::time::sleep(Duration::from_millis(2200)).await;
    fixture.settle_amounts(&[1]).await;
    fixture.network.set_behavior([0], Behavior::HideLaterBlocks);
    let client = create_client(&fixture, build_options(&fixture, 1));
    let result = client.get_statement(PAYEE, StatementQuery::default()).await;
    assert!(
        matches!(result, Err(ClientError::Unconfirmed { .. })),
        "{result:?}"
    );
}
