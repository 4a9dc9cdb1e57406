//! The schema of `manifest.json`, and the verification of one vector.

use std::path::Path;

use saltmarsh_types::{
    CertificateError, Decode, DecodeError, Digest, EvidenceFile, FileKind, Height, NetworkId,
    Proof, ProofError, TrustAnchor, VerifiedProof,
};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

#[derive(Default, Serialize, Deserialize)]
pub struct Manifest {
    pub vectors: Vec<Vector>,
    pub changes: Vec<ChangeVector>,
    pub batches: Vec<BatchVector>,
}

#[derive(Serialize, Deserialize)]
pub struct Vector {
    pub name: String,
    pub file: String,
    pub anchor: Anchor,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub pin: Option<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub restarts: Option<String>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub links: Vec<String>,
    #[serde(flatten)]
    pub verdict: Verdict,
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(untagged)]
pub enum Anchor {
    Validators {
        validators: String,
    },
    Genesis {
        genesis: String,
    },
    Chain {
        network_id: NetworkId,
        chain: String,
    },
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Verdict {
    /// The authenticated values.
    Expected(Value),
    /// The class of the rejection.
    Error(String),
}

/// A validator change, in both forms, that turns `validators` into `next_validators` at `height`.
#[derive(Serialize, Deserialize)]
pub struct ChangeVector {
    pub file: String,
    pub json_file: String,
    pub height: Height,
    pub validators: String,
    pub next_validators: String,
}

/// A batch that is signed with a key of `genesis.json`.
#[derive(Serialize, Deserialize)]
pub struct BatchVector {
    pub file: String,
    pub digest: Digest,
}

#[derive(Debug)]
pub struct ErrorClass(&'static str);

impl From<DecodeError> for ErrorClass {
    fn from(error: DecodeError) -> Self {
        Self(match error {
            DecodeError::Invalid {
                field: "transition chain",
                ..
            } => "invalid_transition",
            _ => "malformed_file",
        })
    }
}

impl From<ProofError> for ErrorClass {
    fn from(error: ProofError) -> Self {
        Self(match error {
            ProofError::Certificate(error) => match error {
                CertificateError::WrongEpoch { .. } => "wrong_vote_epoch",
                CertificateError::WrongScheme { .. } => "wrong_scheme",
                CertificateError::WrongSignerCount { .. } | CertificateError::WrongSize { .. } => {
                    "wrong_signer_count"
                }
                CertificateError::UnknownSigner(_) => "unknown_signer",
                CertificateError::InvalidSignature(_) => "invalid_signature",
                CertificateError::WrongKind(_) => "wrong_vote_kind",
                CertificateError::HeaderMismatch(_) => "header_mismatch",
            },
            ProofError::Evidence(_) => "invalid_evidence",
            ProofError::UnknownEpoch(_) => "unknown_epoch",
            ProofError::WrongValidatorSet { .. } => "wrong_validator_set",
            ProofError::WrongCertifiedHeight { .. } | ProofError::MalformedClaim { .. } => {
                "malformed_claim"
            }
            ProofError::ReceiptsMismatch(_) => "receipts_mismatch",
            ProofError::StateMismatch(_) => "state_mismatch",
            ProofError::HistoryMismatch(_) => "history_mismatch",
            ProofError::EntriesMismatch(_) => "entries_mismatch",
            ProofError::HeadMismatch(_) => "head_mismatch",
            ProofError::MalformedRange(_) | ProofError::ForeignClaim(_) => "malformed_range",
            ProofError::IncompleteRange { .. } => "incomplete_range",
            ProofError::WrongNetwork { .. } => "wrong_network",
            ProofError::InvalidTransition { .. } => "invalid_transition",
            ProofError::OutsideEpoch { .. } => "outside_epoch",
            ProofError::PinConflict { .. } => "pin_conflict",
            ProofError::MissingLink { .. } => "missing_link",
            ProofError::RetiredSigners { .. } => "retired_signers",
            ProofError::Reversed { .. } => "reversed",
        })
    }
}

pub fn read_file(directory: &Path, name: &str) -> Vec<u8> {
    std::fs::read(directory.join(name))
        .unwrap_or_else(|error| panic!("cannot read {name}: {error}"))
}

pub fn read_json<T: DeserializeOwned>(directory: &Path, name: &str) -> Result<T, ErrorClass> {
    serde_json::from_slice(&read_file(directory, name)).map_err(|_| ErrorClass("malformed_json"))
}

pub fn read_binary<T: Decode>(directory: &Path, name: &str) -> Result<T, DecodeError> {
    T::from_bytes(read_file(directory, name))
}

impl Vector {
    /// Verifies this vector's files, which are relative to `directory`.
    pub fn compute_verdict(&self, directory: &Path) -> Verdict {
        self.verify_files(directory).map_or_else(
            |class| Verdict::Error(class.0.to_owned()),
            Verdict::Expected,
        )
    }

    fn verify_files(&self, directory: &Path) -> Result<Value, ErrorClass> {
        let mut anchor = match &self.anchor {
            Anchor::Validators { validators } => {
                TrustAnchor::from_validator_set(read_json(directory, validators)?)
            }
            Anchor::Genesis { genesis } => {
                TrustAnchor::from_genesis(&read_json(directory, genesis)?)
            }
            Anchor::Chain { network_id, chain } => {
                TrustAnchor::from_chain(network_id, read_binary(directory, chain)?)?
            }
        };
        let links = self.links.iter().map(|link| read_binary(directory, link));
        let links = links.collect::<Result<Vec<_>, _>>()?;
        if let Some(pin) = &self.pin {
            anchor = anchor.with_pin(pin.parse()?, &links)?;
        }
        if let Some(restarts) = &self.restarts {
            anchor = anchor.with_restarts(read_binary(directory, restarts)?, &links)?;
        }
        let bytes = read_file(directory, &self.file);
        if FileKind::detect(&bytes) == Some(FileKind::Evidence) {
            let validator = anchor.verify_evidence(&EvidenceFile::from_bytes(bytes)?.0)?;
            return Ok(json!({ "validator": validator.id }));
        }
        Ok(describe_proof(
            &anchor.verify_proof(&Proof::from_bytes(bytes)?)?,
        ))
    }
}

fn describe_proof(proof: &VerifiedProof) -> Value {
    let blocks = proof.blocks().iter().map(|block| {
        json!({
            "height": block.height(),
            "digest": block.digest(),
            "timestamp_ms": block.timestamp_ms(),
        })
    });
    let receipts = proof.list_receipts().map(|verified| {
        let receipt = verified.receipt();
        json!({
            "height": verified.block().height(),
            "position": verified.position(),
            "participant": receipt.batch_key.participant,
            "batch_id": receipt.batch_key.id,
            "batch_digest": receipt.batch_digest(),
            "index": receipt.index,
            "outcome": receipt.outcome,
            "transfer": receipt.transfer().map(|transfer| json!({
                "payer": transfer.payer,
                "payee": transfer.payee,
                "amount": transfer.amount.to_string(),
                "reference": transfer.reference,
            })),
        })
    });
    let balances = proof.list_balances().map(|balance| {
        json!({
            "checkpoint_height": balance.checkpoint_height(),
            "account": balance.record().account,
            "owner": balance.record().owner,
            "balance": balance.record().balance.to_string(),
        })
    });
    json!({
        "certified_height": proof.finalization().header().height,
        "certified_digest": proof.finalization().digest(),
        "blocks": blocks.collect::<Value>(),
        "receipts": receipts.collect::<Value>(),
        "balances": balances.collect::<Value>(),
    })
}
