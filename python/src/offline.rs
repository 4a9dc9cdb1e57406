//! Functions that need no network.

use std::path::PathBuf;

use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use saltmarsh_client::SecretKey;
use saltmarsh_client::api::TransferJson;
use saltmarsh_client::api::files::read_trust_anchor;
use saltmarsh_client::api::report::ProofReport;
use saltmarsh_client::keys::write_key_file;
use saltmarsh_client::types::{
    Decode, Digest, FileKind, Genesis, Proof, RangeProof, RestartHistory, TransitionChain,
    TrustAnchor, json,
};

use crate::convert::{
    build_value_error, decode_batch, extract_reference, format_json, parse_argument,
};
use crate::error::{build_config_error, build_proof_error};

#[pyfunction]
pub fn generate_batch_id() -> String {
    saltmarsh_client::generate_batch_id().to_string()
}

#[pyfunction]
pub fn compute_message_digest(message: &[u8], salt: &[u8]) -> PyResult<String> {
    let salt = salt
        .try_into()
        .map_err(|_| build_value_error("salt", "expected 32 bytes"))?;
    Ok(saltmarsh_client::compute_message_digest(&Digest(salt), message).to_string())
}

#[pyfunction]
pub fn derive_message_salt(reference: &Bound<'_, PyAny>, message: &[u8]) -> PyResult<Vec<u8>> {
    let reference = extract_reference(reference, "reference")?;
    Ok(saltmarsh_client::derive_message_salt(reference, message)
        .0
        .into())
}

/// Returns the JSON of the batch's transfers.
#[pyfunction]
pub fn list_transfers(encoding: &[u8]) -> PyResult<String> {
    let batch = decode_batch(encoding)?;
    let transfers = batch.transfers().iter().cloned().map(TransferJson::from);
    Ok(format_json(transfers.collect::<Vec<_>>()))
}

/// Returns the participant, ID and digest.
#[pyfunction]
pub fn describe_batch(encoding: &[u8]) -> PyResult<(u32, String, String)> {
    let batch = decode_batch(encoding)?;
    Ok((
        batch.key().participant.0,
        batch.key().id.to_string(),
        batch.digest().to_string(),
    ))
}

#[pyfunction]
pub fn generate_key(
    py: Python<'_>,
    path: PathBuf,
    scheme: &str,
    passphrase: Option<&str>,
) -> PyResult<String> {
    let scheme = json::parse_scheme(scheme).map_err(|cause| build_value_error("scheme", cause))?;
    py.detach(|| {
        let secret_key = SecretKey::generate(scheme);
        write_key_file(&path, &secret_key, passphrase).map_err(build_config_error)?;
        Ok(json::format_public_key(secret_key.public_key()))
    })
}

/// `genesis_file`, `validators_file`, `network_id` and `chain`.
type AnchorArguments = (
    Option<PathBuf>,
    Option<PathBuf>,
    Option<String>,
    Option<Vec<u8>>,
);

fn build_anchor(arguments: AnchorArguments) -> PyResult<TrustAnchor> {
    let (genesis_file, validators_file, network_id, chain) = arguments;
    let genesis = genesis_file
        .as_deref()
        .map(read_trust_anchor::<Genesis>)
        .transpose()
        .map_err(build_config_error)?;
    let (network_id, chain) = match (genesis, validators_file, network_id, chain) {
        (Some(genesis), None, None, None) => return Ok(TrustAnchor::from_genesis(&genesis)),
        (None, Some(path), None, None) => {
            return read_trust_anchor(&path)
                .map(TrustAnchor::from_validator_set)
                .map_err(build_config_error);
        }
        (Some(genesis), None, None, Some(chain)) => (*genesis.network_id(), chain),
        (None, None, Some(network_id), Some(chain)) => {
            (parse_argument("network_id", &network_id)?, chain)
        }
        _ => {
            return Err(PyValueError::new_err(
                "expected one trust anchor: validators_file, genesis_file with an optional chain, or network_id with chain",
            ));
        }
    };
    let chain = TransitionChain::from_bytes(chain).map_err(build_proof_error)?;
    TrustAnchor::from_chain(&network_id, chain).map_err(build_proof_error)
}

#[pyfunction]
pub fn verify_proof(
    py: Python<'_>,
    encoding: &[u8],
    anchor: AnchorArguments,
    pin: Option<&str>,
    restarts: Option<Vec<u8>>,
    links: Vec<Vec<u8>>,
) -> PyResult<String> {
    py.detach(|| {
        let restarts = restarts.map(RestartHistory::from_bytes).transpose();
        let restarts = restarts.map_err(build_proof_error)?.unwrap_or_default();
        let links: Vec<_> = links
            .into_iter()
            .map(Proof::from_bytes)
            .collect::<Result<_, _>>()
            .map_err(build_proof_error)?;
        let mut anchor = build_anchor(anchor)?
            .with_restarts(restarts, &links)
            .map_err(build_proof_error)?;
        if let Some(pin) = pin {
            anchor = anchor
                .with_pin(parse_argument("pin", pin)?, &[])
                .map_err(build_proof_error)?;
        }
        if FileKind::detect(encoding) == Some(FileKind::RangeProof) {
            let proof = RangeProof::from_bytes(encoding.to_vec()).map_err(build_proof_error)?;
            let range = anchor.verify_range(&proof).map_err(build_proof_error)?;
            return Ok(format_json(ProofReport::from_range(&range)));
        }
        let proof = Proof::from_bytes(encoding.to_vec()).map_err(build_proof_error)?;
        Ok(format_json(ProofReport::new(
            &anchor.verify_proof(&proof).map_err(build_proof_error)?,
        )))
    })
}
