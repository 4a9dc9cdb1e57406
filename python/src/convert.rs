//! Conversions of arguments and results.

use std::fmt::Display;
use std::str::FromStr;

use pyo3::exceptions::{PyTypeError, PyValueError};
use pyo3::prelude::*;
use pyo3::types::PyBool;
use saltmarsh_client::types::{Decode, json};
use saltmarsh_client::{AccountId, Batch, PublicKey, Transfer};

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
    json::parse_public_key(text.trim()).map_err(|cause| build_value_error("public_key", cause))
}

pub fn decode_batch(encoding: &[u8]) -> PyResult<Batch> {
    Batch::from_bytes(encoding.to_vec()).map_err(|cause| build_value_error("batch", cause))
}

/// Converts an iterable of `saltmarsh.Transfer`. An error names the index and the field.
pub fn extract_transfers(transfers: &Bound<'_, PyAny>) -> PyResult<Vec<Transfer>> {
    let extract_transfer = |(index, item): (usize, PyResult<Bound<'_, PyAny>>)| {
        let (payer, payee, amount, reference): (_, _, _, Option<Bound<'_, PyAny>>) = item?
            .extract()
            .map_err(|_| PyTypeError::new_err(format!("transfers[{index}] is not a Transfer")))?;
        Ok(Transfer {
            payer: AccountId(extract_integer(&payer, index, "payer", u32::MAX.into())? as u32),
            payee: AccountId(extract_integer(&payee, index, "payee", u32::MAX.into())? as u32),
            amount: extract_integer(&amount, index, "amount (minor units)", u64::MAX)?,
            reference: reference
                .map(|value| {
                    parse_argument(&format!("transfers[{index}].reference"), &value.to_string())
                })
                .transpose()?,
        })
    };
    transfers
        .try_iter()?
        .enumerate()
        .map(extract_transfer)
        .collect()
}

fn extract_integer(
    value: &Bound<'_, PyAny>,
    index: usize,
    field: &str,
    limit: u64,
) -> PyResult<u64> {
    let format_message =
        || format!("transfers[{index}].{field} must be an int from 0 to {limit}, not {value:?}");
    match value.extract::<u64>() {
        _ if value.is_instance_of::<PyBool>() => Err(PyTypeError::new_err(format_message())),
        Ok(integer) if integer <= limit => Ok(integer),
        Err(error) if error.is_instance_of::<PyTypeError>(value.py()) => {
            Err(PyTypeError::new_err(format_message()))
        }
        _ => Err(PyValueError::new_err(format_message())),
    }
}
