//! Conversions of arguments and results.

use std::fmt::{Arguments, Display};
use std::str::FromStr;

use pyo3::exceptions::{PyTypeError, PyValueError};
use pyo3::prelude::*;
use pyo3::types::{PyBool, PyString};
use saltmarsh_client::outbox::Payment;
use saltmarsh_client::types::Decode;
use saltmarsh_client::{AccountId, Batch, PublicKey, Reference, Transfer, keys, parse_reference};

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

/// Converts an iterable of `saltmarsh.Transfer`. An error names the index and the field.
pub fn extract_transfers(transfers: &Bound<'_, PyAny>) -> PyResult<Vec<Transfer>> {
    transfers
        .try_iter()?
        .enumerate()
        .map(|(index, item)| {
            let name = format_args!("transfers[{index}]");
            let (transfer, reference) = split_transfer(&item?, name)?;
            let reference = (!reference.is_none())
                .then(|| parse_argument(&format!("{name}.reference"), &reference.to_string()));
            Ok(Transfer {
                reference: reference.transpose()?,
                ..transfer
            })
        })
        .collect()
}

/// Converts a `saltmarsh.Transfer` whose reference is a UUID or any text.
pub fn extract_payment(transfer: &Bound<'_, PyAny>) -> PyResult<Payment> {
    let (
        Transfer {
            payer,
            payee,
            amount,
            ..
        },
        reference,
    ) = split_transfer(transfer, format_args!("transfer"))?;
    Ok(Payment {
        reference: extract_reference(&reference, "transfer.reference")?,
        payer,
        payee,
        amount,
    })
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
    let (payer, payee, amount, reference) = item
        .extract()
        .map_err(|_| PyTypeError::new_err(format!("{name} is not a Transfer")))?;
    let transfer = Transfer {
        payer: AccountId(extract_integer(&payer, name, "payer", u32::MAX.into())? as u32),
        payee: AccountId(extract_integer(&payee, name, "payee", u32::MAX.into())? as u32),
        amount: extract_integer(&amount, name, "amount (minor units)", u64::MAX)?,
        reference: None,
        options: Default::default(),
    };
    Ok((transfer, reference))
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
