use saltmarsh_types::{Digest, NetworkId, ParticipantId};

use super::*;

#[test]
fn a_position_above_the_end_of_the_log_with_a_lower_count_is_incomplete() {
    let directory = tempfile::tempdir().unwrap();
    let imports = ImportDirectory {
        path: directory.path().join("imports"),
        owner: (NetworkId(Digest([0; 32])), ParticipantId(0)),
    };
    let history = History::open(&directory.path().join("record.sqlite"), imports).unwrap();
    let log_start = Height(1);
    history
        .edit_progress(Height(0), log_start, |progress, _| {
            progress.position.height = Height(20)
        })
        .unwrap();
    let payment = PaymentReceipt {
        payment: crate::outbox::payment::Payment {
            reference: crate::parse_reference("INV-1"),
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
            cursor: saltmarsh_api::Cursor::from_height(Height(30)),
            timestamp_ms: 0,
            outcome: saltmarsh_types::Outcome::Settled,
        },
        is_repeated: true,
    };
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
