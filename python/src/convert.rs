//! Conversions of arguments and results.

use std::fmt::{Arguments, Display};
use std::str::FromStr;

use pyo3::exceptions::{PyTypeError, PyValueError};
use pyo3::intern;
use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;
use pyo3::types::{PyBool, PyString, PyType};
use saltmarsh_client::outbox::Payment;
use saltmarsh_client::types::Decode;
use saltmarsh_client::{
    AccountId, Batch, PublicKey, Reference, Transfer, TransferOptions, keys, parse_reference,
};

pub fn format_json(value: impl serde::Serialize) -> String {
    serde_json::to_string(&value).expect("API types are serializable")
}

pub fn build_value_error(name: &str, cause: impl Display) -> PyErr {
    PyValueError::new_err(format!("{name} is invalid: {cause}"))
}

pub fn parse_argument<T: FromStr<Err: Display>>(name: &str, text: &str) -> PyResult<T> {
    text.parse()
        .map_err(|cause| build_value_error(&format!("{name} {text:?}"), cause))
}

pub fn parse_json<T: serde::de::DeserializeOwned>(name: &str, text: &str) -> PyResult<T> {
    serde_json::from_str(text).map_err(|cause| build_value_error(name, cause))
}

pub fn parse_public_key(text: &str) -> PyResult<PublicKey> {
    keys::parse_public_key(text).map_err(|cause| build_value_error("public_key", cause))
}

pub fn decode_batch(encoding: &[u8]) -> PyResult<Batch> {
    Batch::from_bytes(encoding.to_vec()).map_err(|cause| build_value_error("batch", cause))
}

/// Returns `None` unless `value` is exactly a `uuid.UUID`. Its `__str__` would take ten times as long.
fn read_uuid(value: &Bound<'_, PyAny>) -> Option<Reference> {
    static UUID_TYPE: PyOnceLock<Py<PyType>> = PyOnceLock::new();
    let py = value.py();
    if !value.is_exact_instance(UUID_TYPE.import(py, "uuid", "UUID").ok()?) {
        return None;
    }
    let integer = value.getattr(intern!(py, "int")).ok()?.extract().ok()?;
    Some(Reference(uuid::Uuid::from_u128(integer)))
}

/// Converts an iterable of `saltmarsh.Transfer`. An error names the index and the field.
pub fn extract_transfers(transfers: &Bound<'_, PyAny>) -> PyResult<Vec<Transfer>> {
    transfers
        .try_iter()?
        .enumerate()
        .map(|(index, item)| {
            let name = format_args!("transfers[{index}]");
            let (transfer, reference) = split_transfer(&item?, name)?;
            let reference = (!reference.is_none()).then(|| match read_uuid(&reference) {
                Some(reference) => Ok(reference),
                None => parse_argument(&format!("{name}.reference"), &reference.to_string()),
            });
            Ok(Transfer {
                reference: reference.transpose()?,
                ..transfer
            })
        })
        .collect()
}

/// Converts a `saltmarsh.Transfer` whose reference is a UUID or any text.
pub fn extract_payment(transfer: &Bound<'_, PyAny>) -> PyResult<Payment> {
    let (transfer, reference) = split_transfer(transfer, format_args!("transfer"))?;
    let reference = extract_reference(&reference, "transfer.reference")?;
    let payment = Payment::new(reference, transfer.payer, transfer.payee, transfer.amount);
    Ok(payment.with_options(*transfer.options))
}

pub fn extract_reference(value: &Bound<'_, PyAny>, name: &str) -> PyResult<Reference> {
    let Ok(text) = value.cast::<PyString>() else {
        return value.to_string().parse().map_err(|_| {
            PyTypeError::new_err(format!("{name} must be a UUID or a str, not {value:?}"))
        });
    };
    match text.to_str()?.trim() {
        text if saltmarsh_client::is_placeholder_reference(text) => Err(build_value_error(
            name,
            format_args!("{value:?} is a placeholder"),
        )),
        text => Ok(parse_reference(text)),
    }
}

/// Returns the transfer without its reference, and the unconverted reference.
fn split_transfer<'py>(
    item: &Bound<'py, PyAny>,
    name: Arguments<'_>,
) -> PyResult<(Transfer, Bound<'py, PyAny>)> {
    let build_error = |_| PyTypeError::new_err(format!("{name} is not a Transfer"));
    // A plain tuple can omit the options.
    let ((payer, payee, amount, reference), options) = if item.len().map_err(build_error)? == 4 {
        (item.extract().map_err(build_error)?, TransferOptions::NONE)
    } else {
        let (payer, payee, amount, reference, deadline, digest, original, is_linked, is_hold) =
            item.extract().map_err(build_error)?;
        let options = extract_options([&deadline, &digest, &original, &is_linked, &is_hold], name)?;
        ((payer, payee, amount, reference), options)
    };
    let transfer = Transfer {
        payer: AccountId(extract_integer(&payer, name, "payer", u32::MAX.into())? as u32),
        payee: AccountId(extract_integer(&payee, name, "payee", u32::MAX.into())? as u32),
        amount: extract_integer(&amount, name, "amount (minor units)", u64::MAX)?,
        reference: None,
        options: options.into(),
    };
    Ok((transfer, reference))
}

fn extract_options(
    [
        deadline_ms,
        message_digest,
        original_reference,
        is_linked,
        is_hold,
    ]: [&Bound<'_, PyAny>; 5],
    name: Arguments<'_>,
) -> PyResult<TransferOptions> {
    let mut options = TransferOptions::NONE;
    if !deadline_ms.is_none() {
        options.deadline_ms = Some(extract_integer(deadline_ms, name, "deadline_ms", u64::MAX)?);
    }
    if !message_digest.is_none() {
        let name = format!("{name}.message_digest");
        options.message_digest = Some(parse_argument(&name, &message_digest.to_string())?);
    }
    if !original_reference.is_none() {
        let name = format!("{name}.original_reference");
        options.original_reference = Some(extract_reference(original_reference, &name)?);
    }
    let extract_flag = |value: &Bound<'_, PyAny>, field| {
        let build_error =
            |_| PyTypeError::new_err(format!("{name}.{field} must be a bool, not {value:?}"));
        value.extract().map_err(build_error)
    };
    options.is_linked = extract_flag(is_linked, "is_linked")?;
    options.is_hold = extract_flag(is_hold, "is_hold")?;
    Ok(options)
}

fn extract_integer(
    value: &Bound<'_, PyAny>,
    name: Arguments<'_>,
    field: &str,
    limit: u64,
) -> PyResult<u64> {
    let format_message =
        || format!("{name}.{field} must be an int from 0 to {limit}, not {value:?}");
    match value.extract::<u64>() {
        _ if value.is_instance_of::<PyBool>() => Err(PyTypeError::new_err(format_message())),
        Ok(integer) if integer <= limit => Ok(integer),
        Err(error) if error.is_instance_of::<PyTypeError>(value.py()) => {
            Err(PyTypeError::new_err(format_message()))
        }
        _ => Err(PyValueError::new_err(format_message())),
    }
}
