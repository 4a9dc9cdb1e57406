//! Batch tags, and the queries of the payment record that runs of payment files need.

use saltmarsh_client::Reference;
use saltmarsh_client::outbox::{BatchTag, ContentQuery};

use super::*;

/// Returns a derived reference that starts with `tag`, and ends with `index`.
fn derive_reference(tag: BatchTag, index: u32) -> Reference {
    format!("{tag}80008052554e35{index:06x}").parse().unwrap()
}

async fn pay_with_tag(
    outbox: &Outbox,
    payments: Vec<Payment>,
    tag: BatchTag,
) -> Vec<PaymentReceipt> {
    let results = outbox
        .send_tagged_payments(payments, tag)
        .map(Result::unwrap);
    let receipts: Vec<_> = results.collect().await;
    assert!(receipts.iter().all(|paid| paid.batch_tag() == tag));
    let mark_repeated = |paid| PaymentReceipt {
        is_repeated: true,
        ..paid
    };
    receipts.into_iter().map(mark_repeated).collect()
}

#[tokio::test]
async fn finds_registrations_and_the_latest_equal_payments_in_memory_and_in_the_record() {
    let network = start_network(1, ProtocolVersion::V3);
    let outbox = open_outbox(&network, "host").await;
    let [first_tag, second_tag] = [1, 2].map(|byte| BatchTag([byte; 6]));
    let build_registration = |tag| Payment {
        reference: derive_reference(tag, 0),
        payer: AccountId(0),
        payee: AccountId(0),
        amount: 0,
        options: Default::default(),
    };
    let derived = Payment {
        reference: derive_reference(first_tag, 1),
        ..build_payment(0)
    };
    let (first_run, second_run) = tokio::join!(
        pay_with_tag(
            &outbox,
            vec![build_registration(first_tag), derived],
            first_tag
        ),
        pay_with_tag(&outbox, vec![build_payment(1)], second_tag),
    );
    assert_ne!(first_run[0].batch_id(), second_run[0].batch_id());
    // The content of payment 0 recurs every 750 numbers.
    pay_numbers(&outbox, 2..9000).await;
    let own = pay_with_tag(&outbox, vec![build_payment(9000)], second_tag).await[0];
    let last = pay_with_tag(&outbox, vec![build_registration(second_tag)], first_tag).await[0];
    let queries = [false, true].map(|is_derived_only| ContentQuery {
        content: derived.content(),
        is_derived_only,
    });
    let assert_queries = async |outbox: &Outbox| {
        let status = outbox.update_record().await.unwrap();
        assert_eq!(
            outbox.list_registrations(&status).await,
            Ok(vec![first_run[0], last])
        );
        for (min_timestamp_ms, max_height, expected) in [
            (0, own.height(), [Some(own), Some(first_run[1])]),
            (own.timestamp_ms(), own.height(), [Some(own), None]),
            (own.timestamp_ms() + 1, own.height(), [None, None]),
            (0, first_run[1].height(), [Some(first_run[1]); 2]),
        ] {
            let is_match = move |found: &PaymentReceipt| found.height() <= max_height;
            let search =
                outbox.find_equal_payments(&status, queries.into(), min_timestamp_ms, is_match);
            let matches = search.await.unwrap();
            assert_eq!(queries.map(|query| matches.get(&query).copied()), expected);
        }
    };
    assert_queries(&outbox).await;
    outbox.close().await.unwrap();
    assert_queries(&open_outbox(&network, "host").await).await;
    // Release 0.4.0 writes neither the index nor its row of the root.
    let mut paths = list_files(&network.get_path("host")).into_iter();
    let path = paths.find(|path| path.ends_with("participant-0.record.sqlite"));
    let sql = "DELETE FROM root WHERE id = 2; DELETE FROM summaries; DELETE FROM registrations";
    let connection = rusqlite::Connection::open(path.unwrap()).unwrap();
    connection.execute_batch(sql).unwrap();
    assert_queries(&open_outbox(&network, "host").await).await;
    connection
        .execute_batch("DELETE FROM summaries WHERE id = 0")
        .unwrap();
    drop(connection);
    assert_queries(&open_outbox(&network, "host").await).await;
}
