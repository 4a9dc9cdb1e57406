//! An outbox whose participant is suspended and resumed.

use saltmarsh_api::ErrorCode;
use saltmarsh_client::outbox::OutboxError;
use saltmarsh_client::{Outcome, SubmitError};

use super::*;

#[tokio::test(flavor = "multi_thread")]
async fn pays_each_reference_once_across_a_suspension() {
    let network = start_network(1, ProtocolVersion::V3);
    let outbox = open_outbox(&network, "host").await;
    pay_numbers(&outbox, 0..1).await;
    let payments = tokio::spawn(async move {
        for number in 1.. {
            match outbox.send_payment(build_payment(number)).await {
                Ok(result) => assert!(matches!(
                    result.receipt.outcome,
                    Outcome::Settled | Outcome::ParticipantSuspended
                )),
                Err(error) => return (outbox, number + 1, error),
            }
        }
        unreachable!("the suspension causes an error");
    });
    let run_operation = |name| {
        let arguments = format!("participant {name} --participant 0 --config authority.toml");
        network.get_json(&arguments)["height"].as_u64().unwrap()
    };
    let suspension_height = run_operation("suspend");
    let (outbox, payment_count, error) = payments.await.unwrap();
    assert!(
        matches!(&error, OutboxError::Submit(SubmitError::Refused { cause, .. })
            if cause.code() == Some(ErrorCode::ParticipantSuspended)),
        "{error:?}"
    );
    // A faulty validator can submit the refused batch once the participant is resumed.
    assert!(error.may_have_executed());
    for options in ["", "--reference REFUSED"] {
        let output = network.run_command(&format!("transfer --from 0 --to 1 --amount 1 {options}"));
        output.assert_result(4, "participant_suspended");
    }
    let suspended_heights = suspension_height + 1..=run_operation("resume");
    for paid in pay_numbers(&outbox, 0..payment_count).await {
        let retry = outbox.retry_payment(paid.payment, paid.batch_id()).await;
        assert!(retry.unwrap().is_settled());
    }
    for entry in assert_paid_once(&network, payment_count).await {
        assert!(!suspended_heights.contains(&entry.cursor.height.0));
    }
}
