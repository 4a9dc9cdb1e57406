//! The feed's `reference` filter, and its binary pages.

use std::fs;

use reqwest::header::ACCEPT;
use saltmarsh_api::{
    BINARY_CONTENT_TYPE, Cursor, ErrorCode, FeedEntry, FeedPage, ProvenFeedPage, paths,
};
use saltmarsh_types::testing::build_transfer;
use saltmarsh_types::*;

use crate::access::{build_operator, build_participant, start_protected_validator};
use crate::feed::build_query;
use crate::support::*;

const REFERENCE: &str = "8a562c67-ca16-48ba-b074-65581be6f001";

/// Signs a transfer without a reference, and then one with [`REFERENCE`] per `(payee, amount)`.
fn sign_payments(cluster: &TestCluster, payments: &[(u32, u64)]) -> Batch {
    let mut transfers = vec![build_transfer(0, 10, 9)];
    transfers.extend(payments.iter().map(|&(payee, amount)| Transfer {
        reference: REFERENCE.parse().ok(),
        ..build_transfer(0, payee, amount)
    }));
    cluster.sign_transfers(generate_batch_id(), transfers)
}

async fn find_amounts(endpoint: &Endpoint, query: &str) -> Vec<u64> {
    let query = format!("reference={REFERENCE}&{query}");
    let page: FeedPage = fetch_json(build_query(endpoint, paths::FEED, &query)).await;
    assert!(page.next_cursor.position.height > page.finalized_height);
    page.entries.iter().map(|entry| entry.amount).collect()
}

#[tokio::test]
async fn search_is_limited_to_the_token() {
    let cluster = start_protected_validator(|_| {}).await;
    let [payer, payee, third_party] = [0, 1, 2].map(|id| build_participant(&cluster, id));
    payer
        .finalize_batch(&sign_payments(&cluster, &[(10, 1), (1, 2), (10, 5000)]))
        .await;
    for (endpoint, query, expected) in [
        (&build_operator(&cluster), "", &[1, 2][..]),
        (&payer, "include_rejected=true", &[1, 2, 5000]),
        (&payee, "", &[1]),
        (&payee, "account=1", &[]),
        (&third_party, "include_rejected=true", &[]),
        (&third_party, "account=0", &[]),
    ] {
        assert_eq!(find_amounts(endpoint, query).await, expected, "{query}");
    }
    for (query, expected_code) in [
        (
            format!("reference={REFERENCE}&participant=0"),
            ErrorCode::Forbidden,
        ),
        ("reference=E2E-1".into(), ErrorCode::InvalidRequest),
    ] {
        expect_error(
            build_query(&third_party, paths::FEED, &query),
            expected_code,
        )
        .await;
    }
}

#[tokio::test]
async fn search_is_equal_with_an_intact_damaged_or_rebuilt_index() {
    let cluster = TestCluster::start(1, |spec| {
        spec.parameters.block_interval_ms = 1;
        spec.parameters.term_duration_ms = 10;
    })
    .await;
    let endpoint = cluster.get_endpoint(0);
    for (amount, min_height) in (1..).zip([0, 300, 512, 550]) {
        endpoint.wait_for_height(min_height).await;
        endpoint
            .finalize_batch(&sign_payments(&cluster, &[(10, amount)]))
            .await;
    }
    let directory = cluster.network.layout.get_data_directory(0);
    let path = directory.join("reference-index/000000000000-1.index");
    for should_damage in [false, true, false] {
        wait_until("the index file exists", async || path.exists()).await;
        if should_damage {
            fs::write(&path, "damaged").unwrap();
        }
        assert_eq!(find_amounts(&endpoint, "").await, [1, 2, 3, 4]);
        assert_ne!(fs::read(&path).unwrap_or_default(), b"damaged");
    }
}

#[tokio::test]
async fn binary_pages_prove_exactly_the_entries_of_json_pages() {
    let cluster = start_protected_validator(|_| {}).await;
    let (operator, payee) = (build_operator(&cluster), build_participant(&cluster, 1));
    for _ in 0..3 {
        let payments = [(10, 1), (1, 2), (11, 3), (12, 5000), (13, 4)];
        operator
            .finalize_batch(&sign_payments(&cluster, &payments))
            .await;
    }
    for (endpoint, query, expected_count) in [
        (&operator, "include_rejected=true", 18),
        (&payee, "participant=1", 12),
        (&payee, "account=10&limit=3", 3),
        (&payee, "account=19", 0),
    ] {
        let build_request = || build_query(endpoint, paths::FEED, query);
        let expected: FeedPage = fetch_json(build_request()).await;
        let page: ProvenFeedPage =
            fetch_binary(build_request().header(ACCEPT, BINARY_CONTENT_TYPE)).await;
        let request = endpoint.build_get(paths::FINALIZATION, &[&page.claims.certified_height]);
        let proof = Proof {
            finalization: fetch_binary(request).await,
            claims: page.claims,
        };
        let proof = proof
            .verify(cluster.network.genesis.validator_set())
            .unwrap();
        let entries = proof.list_receipts().map(|verified| {
            let cursor = Cursor {
                height: verified.block().height(),
                index: verified.position() as u16,
            };
            assert!(cursor < page.next_cursor);
            FeedEntry::from_receipt(cursor, verified.block().timestamp_ms(), verified.receipt())
                .unwrap()
        });
        assert_eq!(Vec::from_iter(entries), expected.entries, "{query}");
        assert_eq!(expected.entries.len(), expected_count, "{query}");
    }
}
