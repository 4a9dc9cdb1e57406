//! Rollbacks of a record that has payments of a reversed chain and of the current one, or imports.

use super::reversals::{
    DATA_DIRECTORY, add_blocks, copy_directory, pay_without_reference, wait_for_height,
};
use super::*;

/// The reversed chain ends above the payments of the new one.
const REVERSED_BLOCK_COUNT: usize = 100;

/// Both chains have one payment below the imports, so no count reveals a position of the reversed one.
#[tokio::test(flavor = "multi_thread")]
async fn removes_a_reversed_payment_below_imports_of_the_current_chain() {
    let mut network = start_network(1, ProtocolVersion::V4);
    copy_directory(&mut network, DATA_DIRECTORY, "backup");
    let outbox = open_outbox(&network, "host").await;
    let reversed = pay_numbers(&outbox, 0..1).await[0];
    outbox.close().await.unwrap();
    add_blocks(&network, REVERSED_BLOCK_COUNT).await;
    let outbox = open_outbox(&network, "host").await;
    outbox.update_record().await.unwrap();
    outbox.close().await.unwrap();
    copy_directory(&mut network, "backup", DATA_DIRECTORY);
    let expected = pay_without_guard(&network, 1).await;
    wait_for_height(&network, reversed.height().0 + 5);
    let mut imports = Vec::new();
    for number in 10..18 {
        imports.push(pay_without_reference(&network, number).await);
    }
    let outbox = open_outbox(&network, "host").await;
    outbox.import_payments(imports).await.unwrap();
    let references = [0, 1].map(|number| build_payment(number).reference);
    let found = outbox.find_payments(&references).await.unwrap();
    let receipts = Vec::from_iter(found.iter().map(|found| Some(found.as_ref()?.receipt)));
    assert_eq!(receipts, [None, Some(expected)]);
    pay_numbers(&outbox, 0..3).await;
    assert_paid_once(&network, 3).await;
}

/// The reference log never had the import, so its removal must not lower the record's count.
#[tokio::test(flavor = "multi_thread")]
async fn pays_after_the_reversal_of_an_imported_transfer_without_a_reference() {
    let mut network = start_network(1, ProtocolVersion::V4);
    let _ = pay_without_guard(&network, 0).await;
    copy_directory(&mut network, DATA_DIRECTORY, "backup");
    let imported = pay_without_reference(&network, 1).await;
    let outbox = open_outbox(&network, "host").await;
    outbox.import_payments(vec![imported]).await.unwrap();
    outbox.update_record().await.unwrap();
    pay_numbers(&outbox, 2..3).await;
    outbox.close().await.unwrap();
    copy_directory(&mut network, "backup", DATA_DIRECTORY);
    pay_numbers(&open_outbox(&network, "host").await, 0..3).await;
    assert_paid_once(&network, 3).await;
}
