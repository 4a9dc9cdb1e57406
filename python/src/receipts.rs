//! Creates the named tuples of results as `NamedTuple._make` does, without running Python code.

use pyo3::prelude::*;
use pyo3::types::PyTuple;
use saltmarsh_client::outbox::PaymentReceipt;
use saltmarsh_client::{HoldOutcome, TransferReceipt};

use crate::feed::build_uuid_factory;

type Object<'py> = PyResult<Bound<'py, PyAny>>;
type UuidFactory<'py> = Box<dyn Fn(&[u8; 16]) -> Object<'py> + 'py>;

pub struct ReceiptFactory<'py> {
    create_uuid: UuidFactory<'py>,
    create_tuple: Bound<'py, PyAny>,
    transfer_class: Bound<'py, PyAny>,
    receipt_class: Bound<'py, PyAny>,
    hold_class: Bound<'py, PyAny>,
    payment_class: Bound<'py, PyAny>,
}

impl<'py> ReceiptFactory<'py> {
    pub fn new(py: Python<'py>) -> PyResult<Self> {
        let models = py.import("saltmarsh.models")?;
        Ok(Self {
            create_uuid: Box::new(build_uuid_factory(py)?),
            create_tuple: py.get_type::<PyTuple>().getattr("__new__")?,
            transfer_class: models.getattr("Transfer")?,
            receipt_class: models.getattr("Receipt")?,
            hold_class: models.getattr("HoldOutcome")?,
            payment_class: models.getattr("PaymentReceipt")?,
        })
    }

    pub fn create_receipt(&self, receipt: TransferReceipt) -> Object<'py> {
        let fields = (
            receipt.outcome.to_string(),
            receipt.batch_key.participant.0,
            (self.create_uuid)(receipt.batch_key.id.as_bytes())?,
            receipt.index,
            receipt.cursor.height.0,
            receipt.timestamp_ms,
        );
        self.create_tuple.call1((&self.receipt_class, fields))
    }

    pub fn create_hold_outcome(&self, outcome: HoldOutcome) -> Object<'py> {
        let resolution = outcome
            .get_resolution()
            .map(|receipt| self.create_receipt(receipt));
        let fields = (
            outcome.to_outcome().to_string(),
            resolution.transpose()?,
            outcome
                .get_rejection_reason()
                .map(|reason| reason.to_string()),
        );
        self.create_tuple.call1((&self.hold_class, fields))
    }

    pub fn create_payment_receipt(&self, paid: PaymentReceipt) -> Object<'py> {
        let (payment, options) = (paid.payment, paid.payment.options);
        let original = (options.original_reference)
            .map(|reference| (self.create_uuid)(reference.0.as_bytes()));
        let transfer_fields = (
            payment.payer.0,
            payment.payee.0,
            payment.amount,
            (self.create_uuid)(payment.reference.0.as_bytes())?,
            options.deadline_ms,
            options.message_digest.map(|digest| digest.to_string()),
            original.transpose()?,
            options.is_linked,
            options.is_hold,
        );
        let hold_outcome = paid
            .hold_outcome
            .map(|outcome| self.create_hold_outcome(outcome));
        let fields = (
            self.create_tuple
                .call1((&self.transfer_class, transfer_fields))?,
            self.create_receipt(paid.receipt)?,
            paid.is_repeated,
            hold_outcome.transpose()?,
        );
        self.create_tuple.call1((&self.payment_class, fields))
    }
}
