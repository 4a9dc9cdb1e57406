//! The file in which a stopped validator states what its disk holds.

use bytes::Bytes;
use saltmarsh_crypto::{Hasher, SecretKey};
use saltmarsh_types::codec::{write_bytes, write_varint};
use saltmarsh_types::{
    Block, Certificate, Decode, DecodeError, Encode, Epoch, Header, NetworkId, Reader, ValidatorId,
    ValidatorSet,
};

use super::RestartError;

const REPORT_TAG: [u8; 8] = *b"SM3:RPRT";
/// Marks a report without `timestamp_ms`.
const UNDATED_REPORT_TAG: [u8; 8] = *b"SM1:RPRT";
/// Bound on the certificates, and separately on the blocks, of one report.
const MAX_ITEM_COUNT: usize = 1 << 20;

/// A validator's finalized tip, and the blocks and certificates of later views in its WAL.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Report {
    pub network_id: NetworkId,
    pub epoch: Epoch,
    pub validator: ValidatorId,
    pub is_wal_lost: bool,
    /// The Unix time at which an intact WAL was read, or by which a lost one had been lost. Releases
    /// up to 0.3.0 did not record it.
    pub timestamp_ms: Option<u64>,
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
        let has_timestamp = match reader.read()? {
            REPORT_TAG => true,
            UNDATED_REPORT_TAG => false,
            _ => return Err(DecodeError::invalid("tag", "expected SM3:RPRT or SM1:RPRT")),
        };
        Ok(Self {
            network_id: reader.read()?,
            epoch: reader.read()?,
            validator: reader.read()?,
            is_wal_lost: reader.read()?,
            timestamp_ms: has_timestamp.then(|| reader.read()).transpose()?,
            tip: reader.read()?,
            certificates: reader.read_list("certificate_count", MAX_ITEM_COUNT)?,
            blocks: reader.read_list("block_count", MAX_ITEM_COUNT)?,
        })
    }
}

impl Report {
    fn get_tag(&self) -> [u8; 8] {
        self.timestamp_ms.map_or(UNDATED_REPORT_TAG, |_| REPORT_TAG)
    }

    /// Passes the encoding to `visit_part` in parts, so that hashing needs no copy of the report.
    fn visit_encoding(&self, mut visit_part: impl FnMut(&[u8])) {
        let mut part = self.get_tag().to_vec();
        self.network_id.encode(&mut part);
        self.epoch.encode(&mut part);
        self.validator.encode(&mut part);
        self.is_wal_lost.encode(&mut part);
        if let Some(timestamp_ms) = self.timestamp_ms {
            timestamp_ms.encode(&mut part);
        }
        self.tip.encode(&mut part);
        visit_part(&part);
        visit_list(&self.certificates, &mut visit_part);
        visit_list(&self.blocks, &mut visit_part);
    }

    fn get_signing_message(&self) -> Vec<u8> {
        let mut hasher = Hasher::new();
        self.visit_encoding(|part| hasher.update(part));
        [&self.get_tag()[..], hasher.finalize().as_bytes()].concat()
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
    /// Checks that a member of `validators` signed the report, and that its certificates are valid.
    pub(super) fn verify(&self, validators: &ValidatorSet) -> Result<&Report, RestartError> {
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
            timestamp_ms: Some(3),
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
