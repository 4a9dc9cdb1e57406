use saltmarsh_types::{Digest, NetworkId, ParticipantId};

use super::*;
use crate::outbox::anchor::Anchor;

fn open_history(directory: &Path) -> History {
    let imports = ImportDirectory {
        path: directory.join("imports"),
        owner: (NetworkId(Digest([0; 32])), ParticipantId(0)),
    };
    History::open(&directory.join("record.sqlite"), imports).unwrap()
}

fn build_payment(height: Height) -> PaymentReceipt {
    PaymentReceipt {
        payment: crate::outbox::payment::Payment {
            reference: crate::parse_reference(&format!("INV-{height}")),
            payer: saltmarsh_types::AccountId(0),
            payee: saltmarsh_types::AccountId(1),
            amount: 1,
            options: Default::default(),
        },
        receipt: crate::TransferReceipt {
            batch_key: saltmarsh_types::BatchKey {
                id: saltmarsh_types::BatchId::new(0, [0; 10]),
                participant: ParticipantId(0),
            },
            index: 0,
            cursor: saltmarsh_api::Cursor::from_height(height),
            timestamp_ms: 0,
            outcome: saltmarsh_types::Outcome::Settled,
        },
        hold_outcome: None,
        is_repeated: true,
    }
}

#[test]
fn a_position_above_the_end_of_the_log_with_a_lower_count_is_incomplete() {
    let directory = tempfile::tempdir().unwrap();
    let history = open_history(directory.path());
    let log_start = Height(1);
    history
        .edit_progress(Height(0), log_start, |progress, _| {
            progress.position.height = Height(20)
        })
        .unwrap();
    let payment = build_payment(Height(30));
    // The range of an empty map is not checked.
    history.add_payments(&[payment], None);
    let end = Guard {
        height: Height(10),
        reference_count: 1,
    };
    assert_eq!(history.complete_by_count(end, log_start), Ok(false));
    // The position then counts one payment, but that is above `end`.
    history.complete_range(Height(20), Height(30));
    history.flush_payments(0, log_start).unwrap();
    assert_eq!(history.complete_by_count(end, log_start), Ok(false));
}

#[test]
fn a_rollback_keeps_the_tip_of_a_payment_that_was_written_after_its_listing() {
    let directory = tempfile::tempdir().unwrap();
    let [survivor, history] = [(); 2].map(|()| open_history(directory.path()));
    let [first, second, last] = [10, 20, 30].map(|height| build_payment(Height(height)));
    survivor.anchors.lock().tips.insert(Anchor::from(&last));
    survivor.store_payments(&[first]).unwrap();
    let build_rollback = || {
        let listing = history.list_blocks(Height(1)).unwrap();
        Rollback {
            reversed: &listing.tips | &listing.payment_blocks,
            listing,
            restart_height: None,
        }
    };
    let find_second = || history.find_payments(&[second.payment.reference], Height(1));
    let rollback = build_rollback();
    survivor.store_payments(&[second]).unwrap();
    history.remove_blocks(&rollback).unwrap();
    // The reversed tip causes another rollback.
    assert_eq!(find_second().unwrap().metadata.tips, rollback.listing.tips);
    history.remove_blocks(&build_rollback()).unwrap();
    let lookup = find_second().unwrap();
    assert!(lookup.results[0].is_empty() && lookup.metadata.tips.is_empty());
}
