use std::fs;
use std::path::Path;

use saltmarsh_types::{AccountId, Encode, NetworkId, ParticipantId};
use tempfile::TempDir;

use super::*;
use crate::outbox::local_time::LocalTime;
use crate::parse_reference;

fn build_payment(amount: u64) -> Payment {
    Payment {
        reference: parse_reference(&format!("INV-{amount}")),
        payer: AccountId(0),
        payee: AccountId(700),
        amount,
    }
}

fn create_directory() -> (TempDir, PathBuf) {
    let directory = TempDir::new().unwrap();
    let path = directory.path().join("state/participant-0.queue.sqlite");
    (directory, path)
}

fn open_queue(path: &Path, signer: u32) -> Result<(Queue, Vec<Payment>), OutboxError> {
    let (queue, rows) = Queue::open(path.into(), (NetworkId::default(), ParticipantId(signer)))?;
    Ok((
        queue,
        rows.into_iter().flat_map(|row| row.payments).collect(),
    ))
}

async fn store_payments(queue: &Queue, amounts: &[u64]) -> Result<(), OutboxError> {
    for &amount in amounts {
        queue.insert_row(QueueRow {
            id: queue.allocate_row_id(),
            origin: Origin {
                time: LocalTime {
                    unix_ms: amount,
                    ..LocalTime::now()
                },
                ..Origin::default()
            },
            payments: vec![build_payment(amount)],
        });
    }
    let (completion, receiver) = oneshot::channel();
    queue.flush_changes(completion);
    receiver.await.unwrap()
}

async fn create_queue(path: &Path, amounts: &[u64]) {
    let (queue, _) = open_queue(path, 0).unwrap();
    store_payments(&queue, amounts).await.unwrap();
    queue.close().await.unwrap();
}

#[track_caller]
fn assert_corruption(path: &Path, signer: u32) {
    let result = open_queue(path, signer).map(|(_, payments)| payments);
    let message = result.unwrap_err().to_string();
    assert!(
        message.contains("unfinished payments are lost"),
        "{message}"
    );
}

#[tokio::test]
async fn reports_an_altered_row_once_and_resumes_the_others() {
    let (_directory, path) = create_directory();
    create_queue(&path, &[1, 2, 3]).await;
    let (original, payment) = (fs::read(&path).unwrap(), build_payment(2).to_bytes());
    let mut windows = original.windows(payment.len());
    let start = windows.position(|window| window == payment).unwrap();
    // The row's origin precedes its payments.
    for offset in (start - 20..start + payment.len()).step_by(4) {
        let mut bytes = original.clone();
        bytes[offset] ^= 0x10;
        fs::write(&path, bytes).unwrap();
        assert_corruption(&path, 0);
        let (queue, payments) = open_queue(&path, 0).unwrap();
        assert_eq!(payments, [1, 3].map(build_payment));
        queue.close().await.unwrap();
    }
}

#[tokio::test]
async fn reports_a_missing_row_and_the_queue_of_another_signer() {
    let (_directory, path) = create_directory();
    create_queue(&path, &[1, 2]).await;
    let sql = "DELETE FROM payment_groups WHERE id = session_id";
    rusqlite::Connection::open(&path)
        .unwrap()
        .execute(sql, [])
        .unwrap();
    assert_corruption(&path, 0);
    assert_corruption(&path, 1);
    assert_eq!(open_queue(&path, 1).unwrap().1, []);
}

#[tokio::test]
async fn keeps_the_rows_of_two_outboxes_after_their_directory_is_deleted() {
    let (_directory, path) = create_directory();
    let (first, _) = open_queue(&path, 0).unwrap();
    store_payments(&first, &[1]).await.unwrap();
    let state_directory = path.parent().unwrap();
    fs::rename(state_directory, state_directory.with_extension("deleted")).unwrap();
    let (second, _) = open_queue(&path, 0).unwrap();
    store_payments(&first, &[2, 3]).await.unwrap();
    store_payments(&second, &[4, 5]).await.unwrap();
    assert_eq!(open_queue(&path, 0).unwrap().1, []);
    for queue in [first, second] {
        queue.close().await.unwrap();
    }
    assert_eq!(
        open_queue(&path, 0).unwrap().1,
        [1, 2, 3, 4, 5].map(build_payment)
    );
}

#[tokio::test]
async fn a_successful_write_includes_the_rows_of_a_failed_one() {
    let (_directory, path) = create_directory();
    let (queue, _) = open_queue(&path, 0).unwrap();
    fs::remove_file(&path).unwrap();
    fs::create_dir(&path).unwrap();
    store_payments(&queue, &[1]).await.unwrap_err();
    fs::remove_dir(&path).unwrap();
    store_payments(&queue, &[2]).await.unwrap();
    queue.close().await.unwrap();
    assert_eq!(open_queue(&path, 0).unwrap().1, [1, 2].map(build_payment));
}

#[tokio::test]
async fn a_running_outbox_replaces_a_corrupt_file_and_the_next_one_reports_it() {
    let (_directory, path) = create_directory();
    let (queue, _) = open_queue(&path, 0).unwrap();
    store_payments(&queue, &[1]).await.unwrap();
    let damaged_path = path.with_extension("damaged");
    fs::write(&damaged_path, [1; 4096]).unwrap();
    fs::rename(damaged_path, &path).unwrap();
    store_payments(&queue, &[2]).await.unwrap();
    queue.close().await.unwrap();
    assert_corruption(&path, 0);
    assert_eq!(open_queue(&path, 0).unwrap().1, [1, 2].map(build_payment));
}
