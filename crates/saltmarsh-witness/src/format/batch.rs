//! The batches, outcomes and receipts of section 4.

use std::fmt;

use anyhow::{Context, Result, bail, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use rand::{RngCore, SeedableRng};
use rand_chacha::ChaCha20Rng;
use uuid::Uuid;

use super::codec::{Reader, write_list, write_varint};
use super::merkle::hash_leaf;
use super::operation::{Authorization, Operation};
use super::{Digest, hash_parts};

pub const MAX_TRANSFER_COUNT: u64 = 4000;
pub const MAX_RECEIPT_COUNT: u64 = 32_000;
pub const ISSUANCE_ACCOUNT: u32 = u32::MAX;
pub const AUTHORITY_PARTICIPANT: u32 = u32::MAX;
pub const GOVERNANCE_PARTICIPANT: u32 = u32::MAX - 1;
pub const FIRST_OFFLINE_SIGNER: u32 = 1 << 31;

/// An index of `OUTCOME_NAMES`.
pub type Outcome = u8;
pub const SETTLED: Outcome = 0;
pub const PAYER_NOT_OWNED: Outcome = 1;
pub const UNKNOWN_ACCOUNT: Outcome = 2;
pub const INSUFFICIENT_FUNDS: Outcome = 3;
pub const OVERFLOW: Outcome = 4;
pub const NOT_AUTHORIZED: Outcome = 5;
pub const UNKNOWN_PARTICIPANT: Outcome = 6;
pub const DUPLICATE_REFERENCE: Outcome = 8;
pub const STALE_GUARD: Outcome = 9;
pub const GUARD_MISMATCH: Outcome = 10;
pub const GUARD_REQUIRED: Outcome = 11;
pub const PARTICIPANT_SUSPENDED: Outcome = 12;
pub const SUSPENSION_MISMATCH: Outcome = 13;
pub const DEADLINE_PASSED: Outcome = 14;
pub const PAYER_BLOCKED: Outcome = 15;
pub const PAYEE_BLOCKED: Outcome = 16;
pub const PAYEE_CLOSED: Outcome = 17;
pub const ACCEPTANCE_REQUIRED: Outcome = 18;
pub const LINKED_FAILED: Outcome = 19;
pub const HELD: Outcome = 20;
pub const HOLD_NOT_OPEN: Outcome = 21;
pub const HOLD_REJECTED: Outcome = 22;
pub const OUTCOME_NAMES: [&str; 23] = [
    "settled",
    "payer_not_owned",
    "unknown_account",
    "insufficient_funds",
    "overflow",
    "not_authorized",
    "unknown_participant",
    "number_mismatch",
    "duplicate_reference",
    "stale_guard",
    "guard_mismatch",
    "guard_required",
    "participant_suspended",
    "suspension_mismatch",
    "deadline_passed",
    "payer_blocked",
    "payee_blocked",
    "payee_closed",
    "acceptance_required",
    "linked_failed",
    "held",
    "hold_not_open",
    "hold_rejected",
];

pub fn parse_outcome(name: &str) -> Result<Outcome> {
    let code = OUTCOME_NAMES.iter().position(|known| *known == name);
    Ok(code.with_context(|| format!("outcome {name:?} is unknown"))? as Outcome)
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct BatchKey {
    pub participant: u32,
    pub batch_id: [u8; 16],
}

impl BatchKey {
    pub fn get_time_ms(&self) -> u64 {
        (u128::from_be_bytes(self.batch_id) >> 80) as u64
    }

    fn decode(reader: &mut Reader) -> Result<Self> {
        let key = Self {
            participant: reader.read_u32()?,
            batch_id: reader.read_array()?,
        };
        ensure!(
            key.batch_id[6] >> 4 == 7 && key.batch_id[8] >> 6 == 2,
            "the ID of batch {key} is not a UUIDv7"
        );
        Ok(key)
    }

    pub fn encode(&self, output: &mut Vec<u8>) {
        output.extend(self.participant.to_be_bytes());
        output.extend(self.batch_id);
    }
}

/// Writes the key as it appears in a route.
impl fmt::Display for BatchKey {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(
            formatter,
            "{}/{}",
            self.participant,
            Uuid::from_bytes(self.batch_id)
        )
    }
}

impl fmt::Debug for BatchKey {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Transfer {
    pub payer: u32,
    pub payee: u32,
    pub amount: u64,
    pub reference: Option<[u8; 16]>,
    pub options: TransferOptions,
    /// With it, this is a resolution, and the other fields repeat its hold.
    pub decision: Option<Decision>,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Decision {
    pub hold_cursor: (u64, u16),
    pub rejection_reason: Option<[u8; 4]>,
}

/// The fields of protocol version 5.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct TransferOptions {
    pub deadline_ms: Option<u64>,
    pub message_digest: Option<Digest>,
    pub original_reference: Option<[u8; 16]>,
    pub is_linked: bool,
    pub is_hold: bool,
}

impl Transfer {
    fn decode(reader: &mut Reader) -> Result<Self> {
        let payer = reader.read_varint(u32::MAX.into())? as u32;
        let payee = reader.read_varint(u32::MAX.into())? as u32;
        let (amount, flags) = (reader.read_varint(u64::MAX)?, reader.read_u8()?);
        ensure!(flags < 64, "transfer flags {flags} are unknown");
        let has_bit = |bit: u8| flags >> bit & 1 == 1;
        Ok(Self {
            payer,
            payee,
            amount,
            reference: has_bit(0).then(|| reader.read_array()).transpose()?,
            options: TransferOptions {
                deadline_ms: has_bit(1).then(|| reader.read_u64()).transpose()?,
                message_digest: has_bit(2).then(|| reader.read_array()).transpose()?,
                original_reference: has_bit(3).then(|| reader.read_array()).transpose()?,
                is_linked: has_bit(4),
                is_hold: has_bit(5),
            },
            decision: None,
        })
    }

    fn decode_resolution(reader: &mut Reader) -> Result<Self> {
        let hold_cursor = (reader.read_u64()?, reader.read_u16()?);
        let hold = Self::decode(reader)?;
        let rejection_reason: Option<[u8; 4]> = reader.read_option(Reader::read_array)?;
        let is_allowed = |byte: &u8| matches!(byte, b'A'..=b'Z' | b'0'..=b'9');
        ensure!(
            hold.is_valid_hold() && rejection_reason.iter().flatten().all(is_allowed),
            "the resolution of hold {hold_cursor:?} is malformed"
        );
        let decision = Some(Decision {
            hold_cursor,
            rejection_reason,
        });
        Ok(Self { decision, ..hold })
    }

    fn is_valid_hold(&self) -> bool {
        self.options.is_hold
            && self.reference.is_some()
            && self.options.deadline_ms.is_some()
            && !self.options.is_linked
            && self.payer.max(self.payee) != ISSUANCE_ACCOUNT
    }

    pub fn encode(&self, output: &mut Vec<u8>) {
        if let Some(decision) = self.decision {
            output.extend(decision.hold_cursor.0.to_be_bytes());
            output.extend(decision.hold_cursor.1.to_be_bytes());
        }
        for value in [self.payer.into(), self.payee.into(), self.amount] {
            write_varint(output, value);
        }
        let options = &self.options;
        let bits = [
            options.is_hold,
            options.is_linked,
            options.original_reference.is_some(),
            options.message_digest.is_some(),
            options.deadline_ms.is_some(),
            self.reference.is_some(),
        ];
        output.push(
            bits.iter()
                .fold(0, |flags, &bit| flags << 1 | u8::from(bit)),
        );
        output.extend(self.reference.iter().flatten());
        output.extend(
            options
                .deadline_ms
                .iter()
                .flat_map(|time| time.to_be_bytes()),
        );
        output.extend(options.message_digest.iter().flatten());
        output.extend(options.original_reference.iter().flatten());
        if let Some(decision) = self.decision {
            output.push(decision.rejection_reason.is_some().into());
            output.extend(decision.rejection_reason.iter().flatten());
        }
    }
}

pub fn encode_batch_body(key: BatchKey, guard: Option<Guard>, transfers: &[Transfer]) -> Vec<u8> {
    let mut body = Vec::new();
    key.encode(&mut body);
    body.push(match transfers.first().and_then(|first| first.decision) {
        Some(_) => 4,
        None if guard.is_some() => 2,
        None => 0,
    });
    body.extend(guard.iter().flat_map(Guard::encode));
    write_list(&mut body, transfers, Transfer::encode);
    body
}

pub fn hash_batch_body(body: &[u8]) -> Digest {
    hash_parts(&[b"SM1:BODY", body])
}

pub fn build_batch_message(network_id: &Digest, digest: &Digest, guard: Option<Guard>) -> Vec<u8> {
    match guard {
        Some(guard) => [b"SM3:GARD".as_slice(), network_id, digest, &guard.encode()].concat(),
        None => [b"SM1:BTCH".as_slice(), network_id, digest].concat(),
    }
}

#[derive(Clone, Copy)]
pub struct Guard {
    pub height: u64,
    pub reference_count: u64,
}

impl Guard {
    fn encode(&self) -> Vec<u8> {
        [self.height, self.reference_count]
            .map(u64::to_be_bytes)
            .concat()
    }
}

pub struct Batch {
    pub key: BatchKey,
    pub digest: Digest,
    /// Empty for an operation.
    pub transfers: Vec<Transfer>,
    pub operation: Option<Operation>,
    pub guard: Option<Guard>,
    /// The digest and the approvals of the authority's proposal.
    pub proposal: Option<(Digest, Authorization)>,
    pub signature: Vec<u8>,
}

impl Batch {
    pub fn decode(reader: &mut Reader) -> Result<Self> {
        let key = BatchKey::decode(reader)?;
        let authorization = (reader.remaining.first() == Some(&3))
            .then(|| reader.read_u8().and_then(|_| Authorization::decode(reader)))
            .transpose()?;
        let content_start = reader.remaining;
        let (mut transfers, mut operation, mut guard) = (Vec::new(), None, None);
        match reader.read_u8()? {
            kind @ (0 | 2 | 4) => {
                if kind == 2 {
                    guard = Some(Guard {
                        height: reader.read_u64()?,
                        reference_count: reader.read_u64()?,
                    });
                }
                let list_start = reader.remaining;
                let decode_item = match kind {
                    4 => Transfer::decode_resolution,
                    _ => Transfer::decode,
                };
                transfers = reader.read_list(MAX_TRANSFER_COUNT, decode_item)?;
                let mut groups = transfers.split_inclusive(|item| !item.options.is_linked);
                ensure!(
                    groups.all(|group| group.iter().all(|item| !item.options.is_hold)
                        || (group.len() == 1 && group[0].is_valid_hold())),
                    "batch {key} has a malformed hold"
                );
                ensure!(
                    reader.get_consumed_bytes(list_start).len() <= 150_000,
                    "the transfers of batch {key} exceed 150,000 bytes"
                );
                ensure!(
                    transfers.last().is_some_and(|last| !last.options.is_linked),
                    "batch {key} has no transfer, or ends with a linked one"
                );
                ensure!(
                    kind == 0 || transfers.iter().all(|item| item.reference.is_some()),
                    "guarded batch {key} has a transfer without a reference"
                );
            }
            1 => operation = Some(Operation::decode(reader)?),
            kind => bail!("content kind {kind} is unknown"),
        }
        let content = reader.get_consumed_bytes(content_start);
        let digest = match guard {
            Some(_) => hash_batch_body(&encode_batch_body(key, None, &transfers)),
            None => hash_batch_body(
                &[&key.participant.to_be_bytes(), &key.batch_id[..], content].concat(),
            ),
        };
        Ok(Self {
            key,
            digest,
            transfers,
            operation,
            guard,
            proposal: authorization.map(|authorization| {
                (
                    authorization.compute_proposal_digest(content),
                    authorization,
                )
            }),
            signature: reader.read_bytes(2420)?.to_vec(),
        })
    }

    pub fn build_signed_message(&self, network_id: &Digest) -> Vec<u8> {
        build_batch_message(network_id, &self.digest, self.guard)
    }

    pub fn needs_version_5(&self) -> bool {
        matches!(
            self.operation,
            Some(Operation::SetAccountStatus { .. } | Operation::SetAccountFrozen { .. })
        ) || self
            .transfers
            .iter()
            .any(|transfer| transfer.options != TransferOptions::default())
    }

    pub fn count_receipts(&self) -> usize {
        self.transfers.len().max(1)
    }

    pub fn derive_salt_key(&self) -> Digest {
        let first_approval = self
            .proposal
            .as_ref()
            .and_then(|(_, authorization)| authorization.approvals.first());
        let signature = first_approval.map_or(&self.signature, |approval| &approval.signature);
        hash_parts(&[b"SM1:SALT", &signature[..signature.len().min(41)]])
    }

    pub fn build_receipts(
        &self,
        salt_key: Digest,
        outcomes: &[Outcome],
    ) -> impl Iterator<Item = Receipt> {
        let mut salts = vec![[0; 16]; outcomes.len()];
        ChaCha20Rng::from_seed(salt_key).fill_bytes(salts.as_flattened_mut());
        outcomes
            .iter()
            .zip(salts)
            .enumerate()
            .map(|(index, (&outcome, salt))| Receipt {
                key: self.key,
                batch_digest: Some(self.digest),
                index: index as u16,
                is_last: index + 1 == self.count_receipts(),
                transfer: self.transfers.get(index).copied(),
                outcome,
                salt,
            })
    }
}

/// Decodes a run-length encoding of exactly `receipt_count` outcomes.
pub fn decode_outcomes(reader: &mut Reader, receipt_count: usize) -> Result<Vec<Outcome>> {
    let mut outcomes = Vec::new();
    while outcomes.len() < receipt_count {
        let length = reader.read_varint((receipt_count - outcomes.len()) as u64)? as usize;
        let outcome = decode_outcome(reader)?;
        ensure!(
            length > 0 && outcomes.last() != Some(&outcome),
            "the run of {length} outcomes {outcome} is not canonical"
        );
        outcomes.resize(outcomes.len() + length, outcome);
    }
    Ok(outcomes)
}

fn decode_outcome(reader: &mut Reader) -> Result<Outcome> {
    let code = reader.read_u8()?;
    ensure!(
        usize::from(code) < OUTCOME_NAMES.len(),
        "outcome code {code} is unknown"
    );
    Ok(code)
}

pub struct Receipt {
    pub key: BatchKey,
    /// `None` for a transfer that is claimed without its batch.
    pub batch_digest: Option<Digest>,
    pub index: u16,
    pub is_last: bool,
    pub transfer: Option<Transfer>,
    pub outcome: Outcome,
    pub salt: [u8; 16],
}

impl Receipt {
    pub fn decode(reader: &mut Reader) -> Result<Self> {
        let (key, index, is_last) = (
            BatchKey::decode(reader)?,
            reader.read_u16()?,
            reader.read_u8()?,
        );
        ensure!(is_last <= 1, "is_last {is_last} is neither 0 nor 1");
        let transfer = match reader.read_u8()? {
            0 => None,
            1 => Some(Transfer::decode(reader)?),
            2 => Some(Transfer::decode_resolution(reader)?),
            kind => bail!("subject kind {kind} is unknown"),
        };
        Ok(Self {
            key,
            batch_digest: transfer
                .is_none()
                .then(|| reader.read_array())
                .transpose()?,
            index,
            is_last: is_last == 1,
            transfer,
            outcome: decode_outcome(reader)?,
            salt: reader.read_array()?,
        })
    }

    pub fn compute_leaf_hash(&self) -> Digest {
        let mut leaf = Vec::with_capacity(96);
        self.key.encode(&mut leaf);
        leaf.extend(self.index.to_be_bytes());
        leaf.push(self.is_last.into());
        leaf.push(
            self.transfer
                .map_or(0, |item| 1 + u8::from(item.decision.is_some())),
        );
        match &self.transfer {
            Some(transfer) => transfer.encode(&mut leaf),
            None => leaf.extend(self.batch_digest.iter().flatten()),
        }
        leaf.push(self.outcome);
        leaf.extend(self.salt);
        hash_leaf(&leaf)
    }
}
