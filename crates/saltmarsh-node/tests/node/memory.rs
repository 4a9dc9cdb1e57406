//! The memory that waiting and running requests retain.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use reqwest::RequestBuilder;
use saltmarsh_api::{BundleRequest, ClaimRequest, ErrorCode, FINALIZED_HEIGHT_HEADER, paths};
use saltmarsh_engine::Services;
use saltmarsh_ledger::{FinalizedState, LedgerReader};
use saltmarsh_node::{NodeHooks, start_node_with_hooks};
use saltmarsh_types::{Batch, Height, MAX_TRANSFERS, ValidatorId};
use tokio::task::JoinSet;

use crate::support::*;

struct LedgerCapture(Arc<OnceLock<LedgerReader>>);

impl NodeHooks for LedgerCapture {
    fn handle_start(&self, _: ValidatorId, services: &Arc<Services>) {
        self.0.get_or_init(|| services.ledger.clone());
    }
}

/// Each transfer has 4 encoded bytes.
async fn finalize_full_batches(cluster: &TestCluster, batch_count: usize) -> Vec<Batch> {
    let (endpoint, mut batches) = (cluster.get_endpoint(0), Vec::new());
    endpoint
        .wait_for_readiness(saltmarsh_api::Readiness::Ready)
        .await;
    for _ in 0..batch_count {
        let batch = cluster.sign_batch(&[(0, 1, 0); MAX_TRANSFERS]);
        endpoint.finalize_batch(&batch).await;
        batches.push(batch);
    }
    batches
}

fn build_bundle_request(cluster: &TestCluster, batches: &[Batch]) -> RequestBuilder {
    let claims = batches.iter().map(|batch| ClaimRequest::Batch {
        participant: batch.key().participant,
        batch_id: batch.key().id,
    });
    let request = cluster.get_endpoint(0).build_post(paths::BUNDLE_PROOF);
    request.json(&BundleRequest {
        claims: claims.collect(),
    })
}

/// Sends `requests` at once. Returns whether the state that the slowest one read was retained for
/// less than half of the blocks that became final meanwhile.
async fn is_state_released(ledger: &LedgerReader, requests: Vec<RequestBuilder>) -> bool {
    let start_height = ledger.get_finalized_height();
    let mut responses: JoinSet<_> = requests.into_iter().map(RequestBuilder::send).collect();
    // Each state, with the finalized height at which it was last seen retained.
    let mut states = BTreeMap::<Height, (Weak<FinalizedState>, Height)>::new();
    let mut read_height = start_height;
    while !responses.is_empty() {
        let state = ledger.get_state();
        let height = state.height();
        states.insert(height, (Arc::downgrade(&state), height));
        drop(state);
        for entry in states
            .values_mut()
            .filter(|entry| entry.0.strong_count() > 0)
        {
            entry.1 = height;
        }
        while let Some(result) = responses.try_join_next() {
            let response = result.unwrap().unwrap().error_for_status().unwrap();
            let header = response.headers()[FINALIZED_HEIGHT_HEADER].to_str();
            read_height = header.unwrap().parse().unwrap();
        }
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
    let block_count = ledger.get_finalized_height().0 - start_height.0;
    block_count >= 16
        && states
            .get(&read_height)
            .is_some_and(|(_, last_height)| 2 * (last_height.0 - read_height.0) < block_count)
}

/// A `FinalizedState` retains up to 128 KB for each later block.
#[tokio::test]
async fn running_and_queued_jobs_retain_no_balances() {
    let cluster = TestCluster::generate(1, |spec| {
        spec.parameters.block_interval_ms = 5;
        // An idle chain has ten blocks per term, and a measurement needs 16 on a fast machine too.
        spec.parameters.term_duration_ms = 50;
        spec.node_config.api.blocking_threads = 1;
    });
    let ledger = Arc::new(OnceLock::new());
    let _node =
        start_node_with_hooks(cluster.load_config(0), LedgerCapture(ledger.clone())).unwrap();
    let batches = finalize_full_batches(&cluster, 500).await;
    let ledger = ledger.get().unwrap();
    let endpoint = cluster.get_endpoint(0);
    let build_status_request = |batch| {
        let request = endpoint.build_batch_get(paths::BATCH, batch);
        request.query(&[("include_claims", true)])
    };
    // A busy machine can distort one measurement in either direction.
    for is_bundle in [true, false] {
        let mut success_count = 0;
        wait_until(
            &format!("the state is released, is_bundle = {is_bundle}"),
            async || {
                let requests = match is_bundle {
                    true => vec![build_bundle_request(&cluster, &batches)],
                    false => batches[..200].iter().map(build_status_request).collect(),
                };
                success_count += usize::from(is_state_released(ledger, requests).await);
                success_count == 3
            },
        )
        .await;
    }
}

#[tokio::test]
async fn claimed_batches_count_with_their_decoded_size() {
    let cluster = TestCluster::start(1, |spec| {
        spec.parameters.block_interval_ms = 5;
        spec.node_config.api.max_memory_bytes = Some(256 << 20);
    })
    .await;
    // The client's share is 36 MiB. These have 4 MB of encodings, and 38 MB of decoded transfers.
    let batches = finalize_full_batches(&cluster, 240).await;
    expect_error(
        build_bundle_request(&cluster, &batches),
        ErrorCode::Overloaded,
    )
    .await;
    fetch_bytes(build_bundle_request(&cluster, &batches[..150])).await;
}
