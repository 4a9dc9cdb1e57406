//! The file in which a stopped validator states what its disk holds.

use bytes::Bytes;
use saltmarsh_crypto::{Hasher, SecretKey};
use saltmarsh_storage::ProcessIds;
use saltmarsh_types::codec::{write_bytes, write_varint};
use saltmarsh_types::{
    Block, Certificate, Decode, DecodeError, Encode, Epoch, Header, Incarnation, NetworkId, Reader,
    ValidatorId, ValidatorSet,
};

use super::RestartError;

/// Bound on the certificates, and separately on the blocks, of one report.
const MAX_ITEM_COUNT: usize = 1 << 20;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum ReportFormat {
    Undated,
    /// It adds `timestamp_ms`.
    Dated,
    /// It adds `incarnation` and `process_ids`.
    Current,
}

impl ReportFormat {
    const ALL: [Self; 3] = [Self::Undated, Self::Dated, Self::Current];

    fn get_tag(self) -> [u8; 8] {
        *[b"SM1:RPRT", b"SM3:RPRT", b"SM5:RPRT"][self as usize]
    }
}

/// A validator's finalized tip, and the blocks and certificates of later views in its WAL.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Report {
    pub(super) format: ReportFormat,
    pub network_id: NetworkId,
    pub epoch: Epoch,
    pub validator: ValidatorId,
    pub is_wal_lost: bool,
    pub timestamp_ms: u64,
    pub incarnation: Incarnation,
    /// With an intact WAL, the latest process of each peer. With a lost one, the own latest process,
    /// if one has run since the loss.
    pub process_ids: ProcessIds,
    pub tip: Header,
    pub certificates: Vec<Certificate>,
    pub blocks: Vec<Block>,
}

impl Encode for Report {
    fn encode(&self, output: &mut Vec<u8>) {
        self.visit_encoding(|part| output.extend_from_slice(part));
    }
}

impl Decode for Report {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let tag = reader.read::<[u8; 8]>()?;
        let format = ReportFormat::ALL
            .into_iter()
            .find(|format| format.get_tag() == tag);
        let format = format.ok_or_else(|| DecodeError::invalid("tag", "expected SM5:RPRT"))?;
        Ok(Self {
            format,
            network_id: reader.read()?,
            epoch: reader.read()?,
            validator: reader.read()?,
            is_wal_lost: reader.read()?,
            timestamp_ms: read_field(reader, format >= ReportFormat::Dated)?,
            incarnation: read_field(reader, format == ReportFormat::Current)?,
            process_ids: read_field(reader, format == ReportFormat::Current)?,
            tip: reader.read()?,
            certificates: reader.read_list("certificate_count", MAX_ITEM_COUNT)?,
            blocks: reader.read_list("block_count", MAX_ITEM_COUNT)?,
        })
    }
}

/// Returns the default unless the format `has_field`.
fn read_field<T: Decode + Default>(reader: &mut Reader, has_field: bool) -> Result<T, DecodeError> {
    Ok(has_field
        .then(|| reader.read())
        .transpose()?
        .unwrap_or_default())
}

impl Report {
    pub(super) fn find_process_id(&self, validator: ValidatorId) -> Option<u128> {
        self.process_ids.0.get(&validator).copied()
    }

    /// Passes the encoding to `visit_part` in parts, so that hashing needs no copy of the report.
    fn visit_encoding(&self, mut visit_part: impl FnMut(&[u8])) {
        let mut part = self.format.get_tag().to_vec();
        self.network_id.encode(&mut part);
        self.epoch.encode(&mut part);
        self.validator.encode(&mut part);
        self.is_wal_lost.encode(&mut part);
        if self.format >= ReportFormat::Dated {
            self.timestamp_ms.encode(&mut part);
        }
        if self.format == ReportFormat::Current {
            self.incarnation.encode(&mut part);
            self.process_ids.encode(&mut part);
        }
        self.tip.encode(&mut part);
        visit_part(&part);
        visit_list(&self.certificates, &mut visit_part);
        visit_list(&self.blocks, &mut visit_part);
    }

    fn get_signing_message(&self) -> Vec<u8> {
        let mut hasher = Hasher::new();
        self.visit_encoding(|part| hasher.update(part));
        [&self.format.get_tag()[..], hasher.finalize().as_bytes()].concat()
    }

    pub(super) fn sign(self, voting_key: &SecretKey) -> SignedReport {
        let signature = voting_key.sign(&self.get_signing_message());
        SignedReport {
            report: self,
            signature,
        }
    }
}

/// Visits the encoding that `write_list` gives `items`.
fn visit_list(items: &[impl Encode], visit_part: &mut impl FnMut(&[u8])) {
    let mut count = Vec::new();
    write_varint(&mut count, items.len() as u64);
    visit_part(&count);
    items.iter().for_each(|item| visit_part(&item.to_bytes()));
}

/// A [`Report`] with the signature of its validator's voting key.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct SignedReport {
    pub report: Report,
    signature: Bytes,
}

impl Encode for SignedReport {
    fn encode(&self, output: &mut Vec<u8>) {
        self.report.encode(output);
        write_bytes(output, &self.signature);
    }
}

impl Decode for SignedReport {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(Self {
            report: reader.read()?,
            signature: reader.read_signature()?,
        })
    }
}

impl SignedReport {
    /// Checks that a member of `validators` signed the report in `incarnation`, and that its certificates are valid.
    pub(super) fn verify(
        &self,
        validators: &ValidatorSet,
        incarnation: Incarnation,
    ) -> Result<&Report, RestartError> {
        let report = &self.report;
        let build_error = |reason| RestartError::InvalidReport {
            validator: report.validator,
            reason,
        };
        if report.network_id != *validators.network_id() {
            return Err(build_error(format!(
                "it is of network {}",
                report.network_id
            )));
        }
        let reported = report.incarnation;
        if reported != incarnation {
            return Err(build_error(format!(
                "it is of incarnation {reported}, but this validator is in {incarnation}; \
                 start both until they are connected, then write new reports"
            )));
        }
        if report.epoch != validators.epoch() {
            return Err(build_error(format!(
                "it is of epoch {}, but this validator is in epoch {}; the earlier one must catch up",
                report.epoch,
                validators.epoch()
            )));
        }
        let is_signed = validators
            .find_index(report.validator)
            .is_some_and(|index| {
                validators.members()[index.as_usize()]
                    .voting_key
                    .verify(&report.get_signing_message(), &self.signature)
            });
        if !is_signed {
            return Err(build_error("its signature does not verify".to_owned()));
        }
        for certificate in &report.certificates {
            certificate
                .verify(validators)
                .map_err(|error| build_error(error.to_string()))?;
        }
        Ok(report)
    }
}

#[cfg(test)]
mod tests {
    use rand_chacha::ChaCha8Rng;
    use rand_chacha::rand_core::{RngCore, SeedableRng};

    use super::*;

    #[test]
    fn mutated_report_is_rejected_or_canonical() {
        let report = Report {
            network_id: NetworkId::default(),
            epoch: Epoch(1),
            validator: ValidatorId(2),
            is_wal_lost: true,
            format: ReportFormat::Current,
            timestamp_ms: 3,
            incarnation: Incarnation::FIRST,
            process_ids: ProcessIds([(ValidatorId(1), 4), (ValidatorId(2), 5)].into()),
            tip: Header::default(),
            certificates: Vec::new(),
            blocks: vec![Block {
                header: Header::default(),
                payload: Bytes::new(),
            }],
        };
        let signed = SignedReport {
            report,
            signature: vec![7; 666].into(),
        };
        assert_eq!(SignedReport::from_bytes(signed.to_bytes()).unwrap(), signed);
        let mut random = ChaCha8Rng::seed_from_u64(0);
        for _ in 0..10_000 {
            let mut bytes = signed.to_bytes();
            let index = random.next_u32() as usize % bytes.len();
            assert!(SignedReport::from_bytes(bytes[..index].to_vec()).is_err());
            bytes[index] = random.next_u32() as u8;
            if let Ok(decoded) = SignedReport::from_bytes(bytes.clone()) {
                assert_eq!(decoded.to_bytes(), bytes);
            }
        }
    }
}
