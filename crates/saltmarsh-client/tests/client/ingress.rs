//! Submissions and certificates while the nearest validators are malicious.

use std::collections::BTreeSet;
use std::time::Duration;

use futures_util::future::{join_all, try_join_all};
use saltmarsh_api::paths;
use saltmarsh_client::generate_batch_id;
use saltmarsh_types::Parameters;

use crate::mock::Behavior;
use crate::support::{Fixture, start_clock_ticks};

#[tokio::test]
async fn needs_no_timeout_when_a_validator_that_behaved_well_turns_malicious() {
    for behavior in [Behavior::DropBatches, Behavior::DelayBatches(3_600_000)] {
        // With this interval, the finality timeout exceeds the submission's timeout.
        let parameters = Parameters {
            block_interval_ms: 60_000,
            batch_ttl_ms: 600_000,
            ..Parameters::default()
        };
        let fixture = Fixture::start_with_parameters(&[0, 80, 80, 80], parameters, |_| {}).await;
        fixture.client.connect_all().await;
        fixture.settle_amounts(&[1]).await;
        fixture.network.set_behavior([0], behavior);
        fixture.settle_amounts(&[2]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn leaves_a_near_validator_that_withholds_acknowledgements_or_certificates() {
    start_clock_ticks();
    for behavior in [
        Behavior::WithholdAcknowledgements,
        Behavior::WithholdCertificates,
    ] {
        let fixture = Fixture::start_near_first().await;
        let submit_batch = async || {
            let request_count = fixture.list_requests(paths::BATCHES).len();
            let batch = fixture.sign_batch(generate_batch_id(), &[1]);
            fixture.client.submit_batch(&batch).await.unwrap();
            fixture.list_requests(paths::BATCHES)[request_count].validator
        };
        let primary = submit_batch().await;
        fixture.network.set_behavior([primary.0 as usize], behavior);
        submit_batch().await;
        submit_batch().await;
        assert_ne!(submit_batch().await, primary, "{behavior:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn contacts_few_validators_and_sends_about_one_request_per_batch() {
    start_clock_ticks();
    let fixture = Fixture::start(31).await;
    for _ in 0..10 {
        let batches = [(); 50].map(|()| fixture.sign_batch(generate_batch_id(), &[1]));
        try_join_all(
            batches
                .iter()
                .map(|batch| fixture.client.submit_batch(batch)),
        )
        .await
        .unwrap();
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
    assert!(fixture.list_requests(paths::READINESS).len() <= 8);
    assert!(fixture.list_requests(paths::BATCHES).len() <= 550);

    fixture.client.connect_all().await;
    assert_eq!(fixture.network.count_connections(), 31);
    tokio::time::sleep(Duration::from_secs(11)).await;
    assert!(fixture.network.count_connections() <= 4);
}

#[tokio::test]
async fn receives_one_certificate_per_block_with_its_acknowledgements() {
    let fixture = Fixture::start(1).await;
    fixture.settle_amounts(&[1]).await;
    assert!(fixture.list_requests(paths::FINALIZATION).is_empty());
    let results = join_all((0..200).map(|_| fixture.settle_amounts(&[1]))).await;
    let heights: BTreeSet<_> = results
        .iter()
        .map(|(_, execution)| execution.height)
        .collect();
    assert_eq!(*fixture.recorder.attachment_count.lock(), heights.len() + 1);
    assert!(fixture.list_requests(paths::BATCH_PROOF).is_empty());
}

#[tokio::test]
async fn downloads_one_certificate_per_block_from_a_validator_that_attaches_none() {
    let fixture = Fixture::start(1).await;
    fixture.network.set_behavior([0], Behavior::OmitAttachments);
    let results = join_all((0..200).map(|_| fixture.settle_amounts(&[1]))).await;
    let heights: BTreeSet<_> = results
        .iter()
        .map(|(_, execution)| execution.height)
        .collect();
    assert_eq!(
        fixture.list_requests(paths::FINALIZATION).len(),
        heights.len()
    );
    assert!(fixture.list_requests(paths::BATCH_PROOF).is_empty());
}
