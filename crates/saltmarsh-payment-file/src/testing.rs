//! Receipts for unit tests.

use saltmarsh_api::Cursor;
use saltmarsh_client::TransferReceipt;
use saltmarsh_client::outbox::{BatchTag, Payment, PaymentReceipt};
use saltmarsh_types::{BatchKey, Height, Outcome, ParticipantId};

/// Block `height` has the timestamp `1000 * height`, and one batch per tag.
pub fn build_receipt(
    payment: Payment,
    tag: BatchTag,
    height: u64,
    outcome: Outcome,
) -> PaymentReceipt {
    let id = format!("{height:08x}-0000-7000-8000-{tag}");
    PaymentReceipt {
        payment,
        receipt: TransferReceipt {
            batch_key: BatchKey {
                id: id.parse().unwrap(),
                participant: ParticipantId(0),
            },
            index: 0,
            cursor: Cursor {
                height: Height(height),
                index: 0,
            },
            timestamp_ms: 1000 * height,
            outcome,
        },
        hold_outcome: None,
        is_repeated: true,
    }
}
