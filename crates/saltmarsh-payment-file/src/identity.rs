//! The run ID, and the tags and references that are derived from it.
//!
//! These values are stored on the chain. A change of any derivation would pay old runs again.

use std::fmt;
use std::str::FromStr;

use anyhow::{Result, bail, ensure};
use saltmarsh_client::outbox::{BatchTag, DERIVED_REFERENCE_MARKER, Payment};
use saltmarsh_crypto::{Hasher, hash_parts};
use saltmarsh_types::{AccountId, Digest, NetworkId, ParticipantId, Reference};
use unicode_normalization::UnicodeNormalization;
use uuid::{Builder, Uuid};

use crate::duplicates::find_date_ms;
use crate::input::{MAX_ROWS, Row, is_absent_reference, normalize_reference};

const MAX_RUN_ID_BYTES: usize = 200;
/// The leading bytes that all derived references of a run share. The other three hold the index.
const PREFIX_BYTES: usize = 13;
const _: () = assert!(MAX_ROWS < 1 << (8 * (16 - PREFIX_BYTES)));

pub type ReferencePrefix = [u8; PREFIX_BYTES];

pub fn get_reference_prefix(reference: Reference) -> ReferencePrefix {
    truncate_bytes(reference.0.as_bytes())
}

/// Returns the tag of the run that has derived `reference`.
pub fn get_run_tag(reference: Reference) -> BatchTag {
    BatchTag(truncate_bytes(reference.0.as_bytes()))
}

/// Whether some run can have derived `reference`, for a row or for its registration.
pub fn is_derived_reference(reference: Reference) -> bool {
    Payment::new(reference, AccountId(0), AccountId(0), 0).has_derived_reference()
}

pub fn is_registration_reference(reference: Reference) -> bool {
    is_derived_reference(reference) && reference.0.as_bytes()[PREFIX_BYTES..] == [0; 3]
}

/// Returns the tag of the registration that binds `run_tag` to `payments_digest`.
pub fn compute_digest_tag(run_tag: BatchTag, payments_digest: &Digest) -> BatchTag {
    BatchTag(truncate_bytes(
        &hash_parts(&[&run_tag.0, &payments_digest.0]).0,
    ))
}

/// Returns the `original_reference` of the registration that binds `run_tag` to `contents_digest`. It
/// ends with [`RunIdentity::latest_date_s`].
pub fn compute_contents_reference(
    run_tag: BatchTag,
    contents_digest: &Digest,
    latest_date_s: u32,
) -> Reference {
    let digest = hash_parts(&[b"SM6:RUNC", &run_tag.0, &contents_digest.0]);
    let mut bytes: [u8; 16] = truncate_bytes(&digest.0);
    bytes[12..].copy_from_slice(&latest_date_s.to_be_bytes());
    Reference(Builder::from_custom_bytes(bytes).into_uuid())
}

/// Returns the `latest_date_s` of a result of [`compute_contents_reference`].
pub fn get_latest_date_s(contents_reference: Reference) -> u32 {
    contents_reference.0.as_u128() as u32
}

fn truncate_bytes<const LENGTH: usize>(bytes: &[u8]) -> [u8; LENGTH] {
    std::array::from_fn(|index| bytes[index])
}

/// The user's name for one set of payments, in a spelling that survives a spreadsheet.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct RunId(String);

impl RunId {
    /// Combines `--run-id` with the value of the file's `run_id` column.
    pub fn select(option: Option<Self>, column: Option<&str>) -> Result<Self> {
        match (option, column.map(Self::from_str).transpose()?) {
            (Some(option), Some(column)) if option != column => {
                bail!("--run-id is \"{option}\", but the file's run ID is \"{column}\"")
            }
            (Some(run_id), _) | (_, Some(run_id)) => Ok(run_id),
            (None, None) => bail!(
                "the file has no run ID; add --run-id with a name for these payments, such as payroll-2027-01, and use the same one whenever you repeat the command"
            ),
        }
    }

    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl FromStr for RunId {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let composed: String = text.nfkc().collect();
        let normalized = normalize_reference(composed.trim())
            .map_err(|error| error.context("the run ID is not a valid text reference"))?;
        ensure!(
            !is_absent_reference(normalized) && normalized.contains(char::is_alphanumeric),
            "run ID {text:?} is empty or a placeholder; use a name such as payroll-2027-01"
        );
        ensure!(
            normalized.len() <= MAX_RUN_ID_BYTES,
            "the run ID has {} bytes, and the limit is {MAX_RUN_ID_BYTES}",
            normalized.len()
        );
        Ok(Self(match Uuid::try_parse(normalized) {
            Ok(uuid) => uuid.to_string(),
            Err(_) => normalized.to_lowercase(),
        }))
    }
}

impl fmt::Display for RunId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.0)
    }
}

/// What identifies a run and its rows on the chain.
pub struct RunIdentity {
    pub participant: ParticipantId,
    pub run_id: RunId,
    /// Derived reference 0.
    pub registration_reference: Reference,
    /// It covers the payments, but not their order, notes or message. Two messages that differ
    /// only in their IDs are thus equal runs.
    pub payments_digest: Digest,
    /// It covers only the accounts and amounts.
    pub contents_digest: Digest,
    /// The Unix time of the latest execution date, rounded up, or the maximum if a row has no date.
    pub latest_date_s: u32,
    /// By row index: the own reference, or else the derived one. All are distinct.
    pub references: Vec<Reference>,
}

impl RunIdentity {
    pub fn new(
        network_id: &NetworkId,
        participant: ParticipantId,
        run_id: RunId,
        rows: &[Row],
    ) -> Result<Self> {
        let run_key = hash_parts(&[
            b"SM5:RUNK",
            &network_id.0.0,
            &participant.0.to_be_bytes(),
            run_id.0.as_bytes(),
        ]);
        let registration_reference = derive_reference(&run_key, 0);
        let prefix = get_reference_prefix(registration_reference);
        let mut sort_keys = Vec::with_capacity(rows.len());
        for (row_index, row) in rows.iter().enumerate() {
            let (transfer, time) = (row.transfer.clone(), row.execution_time);
            ensure!(
                transfer.reference.map(get_reference_prefix) != Some(prefix),
                "line {}: its reference was derived from run ID \"{run_id}\"; rows that are copied from results need a new --run-id",
                row.line_number
            );
            let content = (transfer.payer, transfer.payee, transfer.amount);
            sort_keys.push((content, transfer.reference, time, row_index));
        }
        sort_keys.sort_unstable();

        let mut references = vec![registration_reference; rows.len()];
        let (mut hasher, mut contents_hasher) = (Hasher::new(), Hasher::new());
        for (sorted_index, (content, reference, time, row_index)) in (1..).zip(sort_keys) {
            references[row_index] =
                reference.unwrap_or_else(|| derive_reference(&run_key, sorted_index));
            let (payer, payee, amount) = content;
            let content =
                u128::from(payer.0) << 96 | u128::from(payee.0) << 64 | u128::from(amount);
            hasher.update(&content.to_be_bytes());
            contents_hasher.update(&content.to_be_bytes());
            // The nil UUID is never an own reference.
            hasher.update(reference.map_or(Uuid::nil(), |own| own.0).as_bytes());
            hasher.update(&time.earliest_ms.to_be_bytes());
            hasher.update(&time.latest_ms.to_be_bytes());
        }
        let dates = rows.iter().map(|row| find_date_ms(row).unwrap_or(u64::MAX));
        let latest_date_s = dates.max().unwrap_or(u64::MAX).div_ceil(1000);
        Ok(Self {
            latest_date_s: latest_date_s.try_into().unwrap_or(u32::MAX),
            participant,
            run_id,
            registration_reference,
            payments_digest: hasher.finalize(),
            contents_digest: contents_hasher.finalize(),
            references,
        })
    }

    /// The end of the ID of each batch of rows.
    pub fn run_tag(&self) -> BatchTag {
        get_run_tag(self.registration_reference)
    }

    /// The end of the ID of the registration's batch.
    pub fn digest_tag(&self) -> BatchTag {
        compute_digest_tag(self.run_tag(), &self.payments_digest)
    }
}

/// It does not depend on any amount, which a payee could otherwise test guesses of.
fn derive_reference(run_key: &Digest, index: u32) -> Reference {
    let mut bytes: [u8; 16] = truncate_bytes(&run_key.0);
    bytes[9..PREFIX_BYTES].copy_from_slice(&DERIVED_REFERENCE_MARKER);
    bytes[PREFIX_BYTES..].copy_from_slice(&index.to_be_bytes()[1..]);
    Reference(Builder::from_custom_bytes(bytes).into_uuid())
}

#[cfg(test)]
mod tests;
