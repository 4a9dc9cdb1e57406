//! The schema of `manifest.json`, and the verification of one vector.

use std::collections::BTreeMap;
use std::path::Path;

use saltmarsh_types::{
    BatchKey, CertificateError, Decode, DecodeError, Digest, EvidenceFile, FileKind, Height,
    HoldResult, NetworkId, Proof, ProofError, RangeProof, RangeSubject, Transfer, TrustAnchor,
    ValidatorSet, VerifiedProof, VerifiedRange, compute_message_digest, derive_message_salt,
};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

#[derive(Default, Serialize, Deserialize)]
pub struct Manifest {
    pub vectors: Vec<Vector>,
    pub changes: Vec<ChangeVector>,
    pub batches: Vec<BatchVector>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub expiries: Vec<ExpiryVector>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub messages: Vec<MessageVector>,
    /// The paths of all stored blocks, from height 0.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub blocks: Vec<String>,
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

/// Whether the valid range proof `file` shows that `batch` has expired.
#[derive(Serialize, Deserialize)]
pub struct ExpiryVector {
    pub file: String,
    pub validators: String,
    pub batch: BatchKey,
    pub is_expired: bool,
}

impl ExpiryVector {
    pub fn compute_result(&self, directory: &Path) -> Result<bool, ErrorClass> {
        let validators: ValidatorSet = read_json(directory, &self.validators)?;
        let parameters = *validators.parameters();
        let anchor = TrustAnchor::from_validator_set(validators);
        let range = anchor.verify_range(&read_binary(directory, &self.file)?)?;
        Ok(range.is_batch_expired(&self.batch, &parameters))
    }
}

/// Whether the first transfer of the valid proof `file` binds the file `message`.
#[derive(Serialize, Deserialize)]
pub struct MessageVector {
    pub file: String,
    pub validators: String,
    pub message: String,
    /// `None` for the default salt.
    pub salt: Option<Digest>,
    pub is_bound: bool,
}

impl MessageVector {
    pub fn compute_result(&self, directory: &Path) -> Result<bool, ErrorClass> {
        let anchor = TrustAnchor::from_validator_set(read_json(directory, &self.validators)?);
        let proof = anchor.verify_proof(&read_binary(directory, &self.file)?)?;
        let receipt = proof.list_receipts().next();
        let transfer = receipt.and_then(|verified| verified.receipt().transfer());
        let transfer = transfer.ok_or(ErrorClass("missing_transfer"))?;
        let message = read_file(directory, &self.message);
        let salt = self
            .salt
            .or_else(|| Some(derive_message_salt(transfer.reference?, &message)));
        Ok(salt.is_some_and(|salt| {
            transfer.options.message_digest == Some(compute_message_digest(&salt, &message))
        }))
    }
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
        if FileKind::detect(&bytes) == Some(FileKind::RangeProof) {
            let range = anchor.verify_range(&RangeProof::from_bytes(bytes)?)?;
            let mut values = describe_pages(range.pages());
            values["range"] = describe_range(&range);
            return Ok(values);
        }
        Ok(describe_pages(&[
            anchor.verify_proof(&Proof::from_bytes(bytes)?)?
        ]))
    }
}

/// Adds the fields of the structure `extension` to the object `value`, unless they are null.
fn add_fields(mut value: Value, extension: impl Serialize) -> Value {
    if let (Value::Object(fields), Value::Object(added)) = (&mut value, json!(extension)) {
        fields.extend(added.into_iter().filter(|(_, field)| !field.is_null()));
    }
    value
}

fn describe_transfer(transfer: Transfer) -> Value {
    let fields = json!({
        "payer": transfer.payer,
        "payee": transfer.payee,
        "amount": transfer.amount.to_string(),
        "reference": transfer.reference,
    });
    let options = json!({
        "deadline_ms": transfer.options.deadline_ms,
        "message_digest": transfer.options.message_digest,
        "original_reference": transfer.options.original_reference,
        "is_linked": transfer.options.is_linked.then_some(true),
    "is_hold": transfer.options.is_hold.then_some(true),
    });
    add_fields(fields, options)
}

fn describe_range(range: &VerifiedRange) -> Value {
    let balances = range.balances();
    let (participant, account) = match range.subject() {
        RangeSubject::Feed(participant) => (Some(participant), None),
        RangeSubject::Account(account) => (balances.map(|known| known.owner), Some(account)),
    };
    let holds = range
        .list_hold_results()
        .into_iter()
        .map(|(cursor, result)| {
            let result = match result {
                HoldResult::Open => "open",
                HoldResult::Accepted { .. } => "accepted",
                HoldResult::Rejected { .. } => "rejected",
                HoldResult::Expired => "expired",
            };
            json!({ "hold_cursor": cursor.to_string(), "result": result })
        });
    let holds = Some(Vec::from_iter(holds)).filter(|holds| !holds.is_empty());
    let fields = json!({
        "participant": participant,
        "account": account,
        "first_cursor": range.cursors().start.to_string(),
        "next_cursor": range.cursors().end.to_string(),
        "from_time_ms": range.find_start_time_ms(),
        "to_time_ms": range.find_end_time_ms(),
        "opening_balance": balances.map(|known| known.opening_balance.to_string()),
        "closing_balance": balances.map(|known| known.closing_balance.to_string()),
    });
    add_fields(fields, json!({ "holds": holds }))
}

/// `pages` are one proof, or the pages of a range.
fn describe_pages(pages: &[VerifiedProof]) -> Value {
    let blocks = pages.iter().flat_map(VerifiedProof::blocks);
    let blocks = BTreeMap::from_iter(blocks.map(|block| (block.height(), block)));
    let blocks = blocks.values().map(|block| {
        json!({
            "height": block.height(),
            "digest": block.digest(),
            "timestamp_ms": block.timestamp_ms(),
        })
    });
    let receipts =
        pages
            .iter()
            .flat_map(VerifiedProof::list_receipts)
            .map(|verified| {
                let receipt = verified.receipt();
                let fields = json!({
                    "height": verified.block().height(),
                    "position": verified.position(),
                    "participant": receipt.batch_key.participant,
                    "batch_id": receipt.batch_key.id,
                    "batch_digest": receipt.batch_digest(),
                    "index": receipt.index,
                    "outcome": receipt.outcome,
                    "transfer": receipt.transfer().map(describe_transfer),
                });
                let decision = receipt.decision().map(|decision| json!({
                "hold_cursor": decision.hold_cursor.to_string(),
                "rejection_reason": decision.rejection_reason.map(|reason| reason.to_string()),
            }));
                add_fields(fields, decision)
            });
    let balances = pages
        .iter()
        .flat_map(VerifiedProof::list_balances)
        .map(|balance| {
            let fields = json!({
                "checkpoint_height": balance.checkpoint_height(),
                "account": balance.record().account,
                "owner": balance.record().owner,
                "balance": balance.record().balance.to_string(),
            });
            let extension = balance.record().extension;
            add_fields(fields, extension.map(|extension| extension.restrictions))
        });
    json!({
        "certified_height": pages[0].finalization().header().height,
        "certified_digest": pages[0].finalization().digest(),
        "blocks": blocks.collect::<Value>(),
        "receipts": receipts.collect::<Value>(),
        "balances": balances.collect::<Value>(),
    })
}
