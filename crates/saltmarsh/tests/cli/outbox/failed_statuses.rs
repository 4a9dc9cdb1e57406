//! `HistoryPruned` asks the user to accept a gap, so a failed status request must not cause it while an
//! archive has the blocks.

use std::sync::Arc;

use hyper::Request;
use hyper::body::Incoming;
use saltmarsh_client::outbox::OutboxError;

use super::omission::{
    ProxyResult, build_outage_response, forward_request, parse_query_height, serve_pruned_history,
    start_proxies,
};
use super::reversals::add_blocks;
use super::*;

/// Payment 0 is below `first_height`. The validators in `holders` have it in an archive that is down.
/// `fail_status` can replace the response to a status request. It gets the validator's index, and
/// whether the last request for the feed, if there is one, was for retained blocks.
async fn assert_outage_is_reported(
    version: ProtocolVersion,
    holders: Range<usize>,
    fail_status: impl Fn(usize, &mut Option<bool>) -> Option<ProxyResult> + Copy + Send + 'static,
) {
    let network = start_network(4, version);
    let first_height = pay_without_guard(&network, 0).await.cursor.height.next();
    add_blocks(&network, 1).await;
    let last_page = Arc::new(std::sync::Mutex::new(None));
    let config = start_proxies(&network, move |index, url, request: Request<Incoming>| {
        let cursor_height = parse_query_height(&request, "cursor=");
        let is_retained = cursor_height.map(|height| height >= first_height);
        let mut last_page = last_page.lock().unwrap();
        *last_page = is_retained.or(*last_page);
        let is_status = request.uri().path() == "/v1/status";
        let failure = is_status.then(|| fail_status(index, &mut last_page));
        let is_holder = holders.contains(&index);
        async move {
            match failure.flatten() {
                Some(result) => result,
                None if !is_holder => serve_pruned_history(url, request, first_height).await,
                None if is_retained == Some(false) => build_outage_response(),
                None => forward_request(url, request, false).await,
            }
        }
    });
    fs::write(network.get_path("proxy.toml"), config.await).unwrap();
    let participant = Participant::from_config_file(network.get_path("proxy.toml")).unwrap();
    let outbox = Outbox::open(participant, build_options(network.get_path("host")));
    let result = outbox.await.unwrap().send_payment(build_payment(0)).await;
    assert!(
        matches!(result, Err(OutboxError::HistoryUnavailable { .. })),
        "{result:?}"
    );
}

/// The first status request to the holder after each read of the feed has no response.
#[tokio::test(flavor = "multi_thread")]
async fn one_failed_status_request_does_not_hide_an_archive() {
    assert_outage_is_reported(ProtocolVersion::V3, 0..1, |index, last_page| {
        let failure = last_page.take_if(|_| index == 0);
        failure.map(|_| Err(anyhow::anyhow!("no response")))
    })
    .await;
}

/// After each page of the retained blocks, only validator 0 answers status requests.
#[tokio::test(flavor = "multi_thread")]
async fn the_status_of_a_single_validator_does_not_hide_an_archive() {
    assert_outage_is_reported(ProtocolVersion::V3, 1..2, |index, last_page| {
        (index > 0 && *last_page == Some(true)).then(|| Err(anyhow::anyhow!("no response")))
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_status_error_does_not_hide_an_archive_without_guards() {
    assert_outage_is_reported(ProtocolVersion::V2, 0..2, |index, _| {
        (index == 0).then(build_outage_response)
    })
    .await;
}
