//! Restart records, which state where each coordinated restart has replaced the chain.
//!
//! A reversed chain has the network ID and valid certificates of the current one. Only these records
//! tell the two apart.

use std::collections::BTreeMap;

use saltmarsh_crypto::{Digest, SecretKey, Signature, hash_parts};
use serde::{Deserialize, Serialize};

use crate::codec::{write_bytes, write_list};
use crate::{
    Decode, DecodeError, Encode, Epoch, Header, Height, Incarnation, MAX_VALIDATORS,
    PinnedCheckpoint, Reader, TransitionChain, Validator, ValidatorIndex, ValidatorSet, View,
    define_format_version,
};

/// Largest number of records in a [`RestartHistory`].
pub const MAX_RESTART_RECORDS: usize = 1024;
/// Bound on the encoding of a [`RestartHistory`], in bytes.
pub const MAX_RESTART_HISTORY_BYTES: usize = 4 << 20;
/// How long a client relies on the validators' answer that there is no further restart record.
pub const MAX_RESTART_CHECK_AGE_MS: u64 = 5_000;
/// The first bytes of an encoded [`RestartHistory`].
pub const RESTART_HISTORY_MAGIC: [u8; 8] = *b"SALTRSTR";

const RECORD_TAG: &[u8; 8] = b"SM5:RREC";
const SIGNATURE_TAG: &[u8; 8] = b"SM5:RSIG";

define_format_version! { RestartHistoryVersion("restart history version") { V1 = 1 } }

impl Incarnation {
    /// The incarnation that starts at genesis.
    pub const FIRST: Self = Self(Digest::ZERO);
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum RestartRecordError {
    #[error("restart record {0} does not follow the previous record")]
    NotConsecutive(u64),
    #[error("there are more than {MAX_RESTART_RECORDS} restart records")]
    TooManyRecords,
    #[error("the restart record is signed in epoch {actual}; expected epoch {expected}")]
    WrongEpoch { actual: Epoch, expected: Epoch },
    #[error("the restart record is signed in epoch {0}, whose validator set is unknown")]
    UnknownEpoch(Epoch),
    #[error("the restart record has {signer_count} signers; expected a quorum of {quorum}")]
    WrongSignerCount { signer_count: usize, quorum: usize },
    #[error("the restart record's signature of signer index {0} is invalid")]
    InvalidSignature(ValidatorIndex),
    #[error(
        "the restart record's signers may be retired: {member_count} of their keys are valid in \
         epoch {epoch}; expected at least {required_count}"
    )]
    RetiredSigners {
        epoch: Epoch,
        member_count: usize,
        required_count: usize,
    },
}

/// One coordinated restart. Blocks of earlier incarnations are reversed from `height` on.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct RestartRecord {
    /// 1 for the first restart.
    pub number: u64,
    pub previous: Incarnation,
    /// The epoch of the restart block.
    pub epoch: Epoch,
    /// The height of the restart block. It is at least 1.
    pub height: Height,
    /// The restart block's view. If that block ends its epoch and data may be lost, it is the later
    /// view of its finalization.
    pub view: View,
    pub block_digest: Digest,
    /// Whether the restart was made by a release without records. Data and archive objects of both
    /// chains then name `previous`.
    pub is_retroactive: bool,
    /// The root of the history subtree over the 1,024 blocks around the restart block. A validator
    /// keeps it when it prunes their headers. Only a retroactive record has it, if those blocks existed.
    pub window_root: Option<Digest>,
}

impl Encode for RestartRecord {
    fn encode(&self, output: &mut Vec<u8>) {
        self.number.encode(output);
        self.previous.encode(output);
        self.epoch.encode(output);
        self.height.encode(output);
        self.view.encode(output);
        self.block_digest.encode(output);
        self.is_retroactive.encode(output);
        if self.is_retroactive {
            self.window_root.encode(output);
        }
    }
}

impl Decode for RestartRecord {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let mut record = Self {
            number: reader.read()?,
            previous: reader.read()?,
            epoch: reader.read()?,
            height: reader.read()?,
            view: reader.read()?,
            block_digest: reader.read()?,
            is_retroactive: reader.read()?,
            window_root: None,
        };
        if record.is_retroactive {
            record.window_root = reader.read()?;
        }
        Ok(record)
    }
}

impl RestartRecord {
    /// Returns the incarnation that this restart begins.
    pub fn compute_incarnation(&self) -> Incarnation {
        Incarnation(hash_parts(&[RECORD_TAG, &self.to_bytes()]))
    }

    /// Whether a chain that contains `header` continues this restart.
    ///
    /// This is false if the restart block ends its epoch and data may be lost. The reversed chain
    /// can then contain that block too.
    pub fn is_proven_by(&self, header: &Header) -> bool {
        header.view == self.view && header.compute_digest() == self.block_digest
    }

    /// Whether the final `header` was made after this restart, whose view is above all earlier ones (R6).
    /// Release 0.3.0 did not ensure that, so this is false for a retroactive record.
    pub fn is_passed_by(&self, header: &Header) -> bool {
        !self.is_retroactive && header.height >= self.height && header.view >= self.view
    }

    pub fn get_pin(&self) -> PinnedCheckpoint {
        PinnedCheckpoint {
            height: self.height,
            digest: self.block_digest,
        }
    }

    fn get_signing_message(&self, validators: &ValidatorSet) -> Vec<u8> {
        let mut message = SIGNATURE_TAG.to_vec();
        validators.network_id().encode(&mut message);
        validators.epoch().encode(&mut message);
        self.compute_incarnation().encode(&mut message);
        message
    }

    /// Signs this record, and through `previous` all earlier ones, as a member of `validators`.
    pub fn sign(
        &self,
        validators: &ValidatorSet,
        signer: ValidatorIndex,
        voting_key: &SecretKey,
    ) -> RestartSignature {
        let signature = voting_key.sign(&self.get_signing_message(validators));
        RestartSignature { signer, signature }
    }

    pub fn verify_signature(
        &self,
        validators: &ValidatorSet,
        signed: &RestartSignature,
    ) -> Result<(), RestartRecordError> {
        let message = self.get_signing_message(validators);
        validators
            .get_member(signed.signer)
            .filter(|member| member.voting_key.verify(&message, &signed.signature))
            .map(drop)
            .ok_or(RestartRecordError::InvalidSignature(signed.signer))
    }
}

/// One validator's signature of a [`RestartRecord`].
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct RestartSignature {
    pub signer: ValidatorIndex,
    pub signature: Signature,
}

impl Encode for RestartSignature {
    fn encode(&self, output: &mut Vec<u8>) {
        self.signer.encode(output);
        write_bytes(output, &self.signature);
    }
}

impl Decode for RestartSignature {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(Self {
            signer: reader.read()?,
            signature: reader.read_signature()?,
        })
    }
}

/// Every restart of a network, oldest first, with a quorum's signatures of the latest.
///
/// Hashes authenticate the earlier records, because a later restart can have reversed the validator
/// sets that signed them. Decoding checks those hashes, but no signature. The default is the history
/// of a network that was never restarted.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct RestartHistory {
    records: Vec<RestartRecord>,
    signer_epoch: Epoch,
    /// In ascending order of their signers.
    signatures: Vec<RestartSignature>,
}

impl RestartHistory {
    /// Returns `records` with a quorum of `signatures`, which members of `validators` made for the last one.
    pub fn assemble(
        records: Vec<RestartRecord>,
        validators: &ValidatorSet,
        signatures: impl IntoIterator<Item = RestartSignature>,
    ) -> Result<Self, RestartRecordError> {
        if records.is_empty() {
            return Ok(Self::default());
        }
        let by_signer =
            BTreeMap::from_iter(signatures.into_iter().map(|signed| (signed.signer, signed)));
        let history = Self {
            records,
            signer_epoch: validators.epoch(),
            signatures: by_signer.into_values().take(validators.quorum()).collect(),
        };
        history.check_records()?;
        history.verify_signatures(validators)?;
        Ok(history)
    }

    pub fn records(&self) -> &[RestartRecord] {
        &self.records
    }

    /// The epoch, on the current chain, of the validator set that signed the latest record.
    pub fn signer_epoch(&self) -> Epoch {
        self.signer_epoch
    }

    /// Returns the current incarnation.
    pub fn get_incarnation(&self) -> Incarnation {
        let latest = self.records.last();
        latest.map_or(Incarnation::FIRST, RestartRecord::compute_incarnation)
    }

    /// Returns the restarts since `incarnation`, or `None` if it is a later or competing one.
    pub fn list_records_after(&self, incarnation: Incarnation) -> Option<&[RestartRecord]> {
        let mut records = self.records.iter();
        match records.position(|record| record.previous == incarnation) {
            Some(index) => Some(&self.records[index..]),
            None => (incarnation == self.get_incarnation()).then_some(&[]),
        }
    }

    /// Whether this history has all records of `other`, and at least one more.
    pub fn extends(&self, other: &Self) -> bool {
        self.records.len() > other.records.len() && self.records.starts_with(&other.records)
    }

    /// Returns the lowest height from which data that was stored under `stored` can differ from the
    /// current chain, or `None` if both histories have the same records. They may be competing.
    pub fn find_reversed_height(&self, stored: &Self) -> Option<Height> {
        let pairs = self.records.iter().zip(&stored.records);
        let common_count = pairs.take_while(|(own, other)| own == other).count();
        let unshared = self.records[common_count..].iter();
        let unshared = unshared.chain(&stored.records[common_count..]);
        unshared.map(|record| record.height).min()
    }

    /// Returns the latest restart at or below `height`. Its incarnation made the current chain's block
    /// of that height. `None` stands for the first incarnation.
    pub fn find_record_at(&self, height: Height) -> Option<&RestartRecord> {
        self.records.iter().rfind(|record| record.height <= height)
    }

    /// Verifies the history against `chain`, the transitions of the current chain.
    ///
    /// `trusted` is the latest validator set of the data that the history would reverse, or that of
    /// genesis if there is no such data. Keys that were retired by then cannot reverse it.
    pub fn verify(
        &self,
        chain: &TransitionChain,
        trusted: &ValidatorSet,
    ) -> Result<(), RestartRecordError> {
        let validators = chain
            .get_validator_set(self.signer_epoch)
            .ok_or(RestartRecordError::UnknownEpoch(self.signer_epoch))?;
        self.verify_signatures(validators)?;
        let descends_from_trusted = trusted.epoch() <= self.signer_epoch
            && chain
                .get_validator_set(trusted.epoch())
                .map(ValidatorSet::digest)
                == Some(trusted.digest());
        match descends_from_trusted {
            true => Ok(()),
            false => self.check_signer_overlap(validators, trusted),
        }
    }

    /// Checks that exactly a quorum of `validators` signed the latest record, if there is one.
    pub fn verify_signatures(&self, validators: &ValidatorSet) -> Result<(), RestartRecordError> {
        let Some(latest) = self.records.last() else {
            return Ok(());
        };
        if self.signer_epoch != validators.epoch() {
            return Err(RestartRecordError::WrongEpoch {
                actual: self.signer_epoch,
                expected: validators.epoch(),
            });
        }
        let (signer_count, quorum) = (self.signatures.len(), validators.quorum());
        if signer_count != quorum {
            return Err(RestartRecordError::WrongSignerCount {
                signer_count,
                quorum,
            });
        }
        let mut signatures = self.signatures.iter();
        signatures.try_for_each(|signed| latest.verify_signature(validators, signed))
    }

    /// Returns the members of `validators`, the set of [`Self::signer_epoch`], that have signed.
    pub fn list_signers<'a>(
        &self,
        validators: &'a ValidatorSet,
    ) -> impl Iterator<Item = &'a Validator> {
        let signatures = self.signatures.iter();
        signatures.filter_map(|signed| validators.get_member(signed.signer))
    }

    /// Checks that more than f voting keys of `trusted` are among the signers, whose set is `validators`.
    pub fn check_signer_overlap(
        &self,
        validators: &ValidatorSet,
        trusted: &ValidatorSet,
    ) -> Result<(), RestartRecordError> {
        let signers = Vec::from_iter(self.list_signers(validators));
        let members = trusted.members().iter();
        let member_count = members
            .filter(|member| {
                signers
                    .iter()
                    .any(|signer| signer.voting_key == member.voting_key)
            })
            .count();
        let required_count = trusted.max_faulty() + 1;
        if !self.records.is_empty() && member_count < required_count {
            return Err(RestartRecordError::RetiredSigners {
                epoch: trusted.epoch(),
                member_count,
                required_count,
            });
        }
        Ok(())
    }

    fn check_records(&self) -> Result<(), RestartRecordError> {
        if self.records.len() > MAX_RESTART_RECORDS {
            return Err(RestartRecordError::TooManyRecords);
        }
        let mut previous = Incarnation::FIRST;
        for (number, record) in (1..).zip(&self.records) {
            if record.number != number || record.previous != previous || record.height.0 == 0 {
                return Err(RestartRecordError::NotConsecutive(number));
            }
            previous = record.compute_incarnation();
        }
        match self.records.last() {
            Some(latest) if self.signer_epoch < latest.epoch => {
                Err(RestartRecordError::WrongEpoch {
                    actual: self.signer_epoch,
                    expected: latest.epoch,
                })
            }
            _ => Ok(()),
        }
    }
}

impl Encode for RestartHistory {
    fn encode(&self, output: &mut Vec<u8>) {
        RESTART_HISTORY_MAGIC.encode(output);
        RestartHistoryVersion::V1.encode(output);
        write_list(output, &self.records);
        if !self.records.is_empty() {
            self.signer_epoch.encode(output);
            write_list(output, &self.signatures);
        }
    }
}

impl Decode for RestartHistory {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        if reader.read::<[u8; 8]>()? != RESTART_HISTORY_MAGIC {
            return Err(DecodeError::invalid("magic", "expected SALTRSTR"));
        }
        reader.read::<RestartHistoryVersion>()?;
        let records = reader.read_list("restart record count", MAX_RESTART_RECORDS)?;
        if records.is_empty() {
            return Ok(Self::default());
        }
        let history = Self {
            records,
            signer_epoch: reader.read()?,
            signatures: reader.read_list("signer_count", MAX_VALIDATORS)?,
        };
        let signatures = &history.signatures;
        if !signatures.is_sorted_by(|first, second| first.signer < second.signer) {
            let reason = "the signer indexes are not ascending";
            return Err(DecodeError::invalid("restart history", reason));
        }
        history
            .check_records()
            .map_err(|error| DecodeError::invalid("restart history", error))?;
        Ok(history)
    }
}
