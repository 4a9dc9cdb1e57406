//! Only its signer and operators see a rejected transfer, on every route.

use reqwest::header::ACCEPT;
use reqwest::{RequestBuilder, StatusCode};
use saltmarsh_api::{
    BINARY_CONTENT_TYPE, BatchJson, BatchResponse, BatchStatus, BundleRequest, ClaimRequest,
    Cursor, ErrorCode, ErrorResponse, FeedPage, ProvenFeedPage, StatementResponse, paths,
};
use saltmarsh_types::testing::{build_hold, build_transfer};
use saltmarsh_types::{
    Batch, BatchContent, BatchKey, ClaimedReceipts, Height, Outcome, ParticipantId, Resolution,
    Transfer,
};

use crate::access::{build_operator, build_participant, start_protected_validator};
use crate::feed::build_query;
use crate::support::*;

const REFERENCE: &str = "8a562c67-ca16-48ba-b074-65581be6f002";
/// Participant 0 signs these. The second lacks funds, and the third has a payer of participant 1.
const TRANSFERS: [(u32, u32, u64); 3] = [(0, 10, 1), (0, 10, 5000), (10, 20, 7)];

async fn start_with_rejections() -> (TestCluster, Batch) {
    let cluster = start_protected_validator(|_| {}).await;
    let transfers = TRANSFERS.map(|(payer, payee, amount)| Transfer {
        reference: REFERENCE.parse().ok(),
        ..build_transfer(payer, payee, amount)
    });
    let batch = cluster.sign_transfers(generate_batch_id(), transfers.into());
    build_operator(&cluster).finalize_batch(&batch).await;
    (cluster, batch)
}

/// Returns the transfer indexes in the first page of each of the three formats.
async fn list_indexes(endpoint: &Endpoint, query: &str) -> [Vec<u16>; 3] {
    let json_page: FeedPage = fetch_json(build_query(endpoint, paths::FEED, query)).await;
    let request = build_query(endpoint, paths::FEED_STREAM, query);
    let (mut stream, mut event) = (request.send().await.unwrap(), String::new());
    while !event.contains("\n\n") {
        event += str::from_utf8(&stream.chunk().await.unwrap().unwrap()).unwrap();
    }
    let data = event.lines().find_map(|line| line.strip_prefix("data: "));
    let event_page: FeedPage = serde_json::from_str(data.unwrap()).unwrap();
    let request = build_query(endpoint, paths::FEED, query).header(ACCEPT, BINARY_CONTENT_TYPE);
    let binary_page: ProvenFeedPage = fetch_binary(request).await;
    let claims = binary_page
        .claims
        .blocks
        .iter()
        .flat_map(|block| &block.receipts);
    let claimed_indexes = claims.map(|claim| match &claim.content {
        ClaimedReceipts::Single { receipt, .. } => receipt.index,
        _ => panic!("the page claims a whole batch"),
    });
    let list =
        |page: FeedPage| Vec::from_iter(page.entries.iter().map(|entry| entry.transfer_index));
    [list(json_page), list(event_page), claimed_indexes.collect()]
}

#[tokio::test]
async fn feed_shows_a_rejection_only_to_its_signer_and_operators() {
    let (cluster, _) = start_with_rejections().await;
    let operator = build_operator(&cluster);
    let [signer, payee, third_party] = [0, 1, 2].map(|id| build_participant(&cluster, id));
    let by_reference = format!("reference={REFERENCE}");
    for (endpoint, filter, expected) in [
        (&payee, "participant=1", &[0][..]),
        (&payee, "account=10", &[0]),
        (&payee, "participant=1&account=0", &[0]),
        (&payee, &by_reference, &[0]),
        (&third_party, "participant=2", &[]),
        (&third_party, "account=20", &[]),
        (&third_party, &by_reference, &[]),
        (&signer, "participant=0", &[0, 1, 2]),
        (&signer, "account=0", &[0, 1]),
        (&signer, &by_reference, &[0, 1, 2]),
        (&operator, "account=10", &[0, 1, 2]),
        (&operator, &by_reference, &[0, 1, 2]),
        (&operator, "participant=1", &[0]),
    ] {
        let query = format!("{filter}&include_rejected=true");
        assert_eq!(
            list_indexes(endpoint, &query).await,
            [expected; 3],
            "{query}"
        );
    }
    for format in ["json", "csv"] {
        let request = payee.build_get(paths::STATEMENT, &[&10]);
        let body = fetch_bytes(request.query(&[("format", format)])).await;
        let text = String::from_utf8(body).unwrap();
        assert_eq!(text.matches(REFERENCE).count(), 1, "{text}");
    }
}

#[tokio::test]
async fn both_owners_see_a_hold_only_on_request_and_never_its_failures() {
    let cluster = start_protected_validator(|_| {}).await;
    let [payer, payee, third_party] = [0, 1, 2].map(|id| build_participant(&cluster, id));
    let id = generate_batch_id();
    let holds = [1, 2, 5000].map(|amount| build_hold(0, 10, amount, id.timestamp_ms() + 59_000));
    let batch = cluster.sign_transfers(id, holds.to_vec());
    let height = payer.finalize_batch(&batch).await.height;
    // Receipts 0 to 2 fail, so that the indexes in both batches differ.
    let resolutions = [2, 2, 2, 0, 1].map(|index| {
        let reason = "AC04".parse().ok().filter(|_| index == 1);
        Resolution::new(
            Cursor { height, index },
            holds[usize::from(index)].clone(),
            reason,
        )
    });
    let content = BatchContent::Resolutions(resolutions.into_iter().collect());
    let (network, participant) = (&cluster.network, ParticipantId(1));
    let (network_id, secret_key) = (network.genesis.network_id(), &network.participant_keys[1]);
    let answer = Batch::sign(
        network_id,
        BatchKey { id, participant },
        &content,
        secret_key,
    )
    .unwrap();
    let request = payee
        .build_post(paths::BATCHES)
        .query(&[("wait_ms", 60_000)]);
    let response: BatchResponse = fetch_json(request.json(&BatchJson::from(&answer))).await;
    let BatchStatus::Final(execution) = response.status else {
        panic!("{response:?}");
    };
    assert_eq!(
        execution.outcomes[2..],
        [
            Outcome::HoldNotOpen,
            Outcome::Settled,
            Outcome::HoldRejected
        ]
    );
    for (endpoint, query, expected) in [
        (&payer, "participant=0", &[3][..]),
        (&payee, "participant=1", &[3]),
        (&payer, "participant=0&include_holds=true", &[0, 1, 3, 4]),
        (&payee, "account=10&include_holds=true", &[0, 1, 3, 4]),
        (&payer, "account=0&include_rejected=true", &[0, 1, 2, 3, 4]),
        (
            &payee,
            "participant=1&include_rejected=true",
            &[0, 1, 0, 1, 2, 3, 4],
        ),
        (
            &third_party,
            "participant=2&account=0&include_rejected=true",
            &[],
        ),
    ] {
        assert_eq!(
            list_indexes(endpoint, query).await,
            [expected; 3],
            "{query}"
        );
    }
    for (endpoint, batch, index) in [
        (&payee, &batch, 2),
        (&payer, &answer, 0),
        (&third_party, &batch, 0),
    ] {
        get_refusal(endpoint.build_transfer_proof_get(batch, index)).await;
    }
    for (endpoint, batch, index) in [(&payee, &batch, 0), (&payer, &answer, 4)] {
        fetch_bytes(endpoint.build_transfer_proof_get(batch, index)).await;
    }
}

fn list_transfer_requests(endpoint: &Endpoint, batch: &Batch, index: u16) -> [RequestBuilder; 2] {
    let claims = vec![ClaimRequest::for_transfer(batch.key(), index)];
    [
        endpoint.build_transfer_proof_get(batch, index),
        endpoint
            .build_post(paths::BUNDLE_PROOF)
            .json(&BundleRequest { claims }),
    ]
}

async fn get_refusal(request: RequestBuilder) -> ErrorResponse {
    ErrorResponse {
        finalized_height: None,
        ..expect_error(request, ErrorCode::Forbidden).await
    }
}

#[tokio::test]
async fn rejection_is_refused_like_a_batch_that_does_not_exist() {
    let (cluster, batch) = start_with_rejections().await;
    let (payee, unsent_batch) = (
        build_participant(&cluster, 1),
        cluster.sign_batch(&TRANSFERS),
    );
    let expected = get_refusal(payee.build_transfer_proof_get(&unsent_batch, 1)).await;
    let mut requests = vec![
        payee.build_batch_get(paths::BATCH, &batch),
        payee.build_batch_get(paths::BATCH_PROOF, &batch),
        payee.build_submission(&batch, 0),
    ];
    requests.extend((1..=3).flat_map(|index| list_transfer_requests(&payee, &batch, index)));
    for request in requests {
        assert_eq!(get_refusal(request).await, expected);
    }
    for query in [("include_batches", "true"), ("format", "binary")] {
        get_refusal(payee.build_get(paths::BLOCK, &[&"latest"]).query(&[query])).await;
    }
    let (signer, operator) = (build_participant(&cluster, 0), build_operator(&cluster));
    for (endpoint, index) in [(&payee, 0), (&signer, 1), (&signer, 2), (&operator, 1)] {
        for request in list_transfer_requests(endpoint, &batch, index) {
            assert_eq!(request.send().await.unwrap().status(), StatusCode::OK);
        }
    }
}

#[tokio::test]
async fn end_of_a_page_reveals_no_block_with_a_rejection() {
    let cluster = start_protected_validator(|_| {}).await;
    let (operator, payee) = (build_operator(&cluster), build_participant(&cluster, 1));
    let mut heights = Vec::new();
    // A payment to account 10, one to another account, and a rejected one to account 10.
    for transfer in [TRANSFERS[0], (0, 1, 1), TRANSFERS[1]] {
        let batch = cluster.sign_batch(&[transfer]);
        heights.push(operator.finalize_batch(&batch).await.height);
    }
    let request = payee.build_get(paths::STATEMENT, &[&10]);
    // This builds the filters with which later scans skip blocks.
    fetch_bytes(request.try_clone().unwrap()).await;
    let page: StatementResponse = fetch_json(request.query(&[("limit", 1)])).await;
    assert_eq!(
        (page.to_height, page.next_height),
        (heights[0], Some(heights[0].next()))
    );
}

/// Returns a page whose request has waited so long for its `min_height` that the page ends before
/// `end_height`. The validator counts that time like the time in the queue of the scan thread.
async fn fetch_delayed_page(endpoint: &Endpoint, filter: &str, end_height: Height) -> FeedPage {
    let (mut lead_blocks, mut tip_height, mut short_page) = (0, Height(0), None);
    wait_until("a delayed page ends early", async || {
        let query = format!("{filter}&min_height={}", tip_height.0 + lead_blocks);
        let response = build_query(endpoint, paths::FEED, &query).send().await;
        match response.unwrap().json::<FeedPage>().await {
            Ok(page) => {
                (lead_blocks, tip_height) =
                    (lead_blocks + lead_blocks / 2 + 1, page.finalized_height);
                short_page = (page.next_cursor.position.height < end_height).then_some(page);
            }
            // The error is `height_not_reached`.
            Err(_) => lead_blocks /= 2,
        }
        short_page.is_some()
    })
    .await;
    short_page.unwrap()
}

#[tokio::test]
async fn delayed_page_ends_early_without_omitting_an_entry_or_revealing_a_rejection() {
    let cluster = start_protected_validator(|_| {}).await;
    let (operator, payee) = (build_operator(&cluster), build_participant(&cluster, 1));
    let mut transfers = vec![
        Transfer {
            reference: REFERENCE.parse().ok(),
            ..build_transfer(0, 0, 1)
        };
        4000
    ];
    transfers[0] = build_transfer(0, 10, 1);
    let mut heights = Vec::new();
    // Large blocks with a payment to account 10 alternate with blocks with a rejected one.
    for _ in 0..8 {
        let batch = cluster.sign_transfers(generate_batch_id(), transfers.clone());
        heights.push(operator.finalize_batch(&batch).await.height);
        let batch = cluster.sign_batch(&[(0, 10, 1_000_000)]);
        operator.finalize_batch(&batch).await;
    }
    for filter in ["participant=1", "account=10"] {
        let mut page = fetch_delayed_page(&payee, filter, heights[7]).await;
        if filter == "account=10" {
            let last_height = page.entries.last().unwrap().cursor.height;
            assert_eq!(
                page.next_cursor.position,
                Cursor::from_height(last_height.next())
            );
        }
        let mut entries = page.entries;
        while page.next_cursor.position.height <= heights[7] {
            let query = format!("{filter}&cursor={}", page.next_cursor);
            page = fetch_json(build_query(&payee, paths::FEED, &query)).await;
            entries.extend(&page.entries);
        }
        let entry_heights = Vec::from_iter(entries.iter().map(|entry| entry.cursor.height));
        assert_eq!(entry_heights, heights, "{filter}");
    }
}
