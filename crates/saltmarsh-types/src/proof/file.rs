//! The binary files that an auditor receives, and their size bounds.

use saltmarsh_crypto::{SALT_BYTES, Scheme};

use crate::{
    Claims, Decode, DecodeError, Encode, Evidence, FEED_ROOTS_BYTES, Finalization, HEADER_BYTES,
    MAX_BLOCK_TRANSFERS, MAX_DECISION_BYTES, MAX_RECEIPT_BYTES, MAX_TRANSFER_OPTIONS_BYTES,
    MAX_TRANSFERS, ProtocolVersion, Reader, define_format_version, get_max_leader_state_bytes,
    get_quorum,
};

/// Largest proof file, in bytes.
pub const MAX_PROOF_FILE_BYTES: usize = 256 << 20;
/// A bundle of k transfers certified at a height of at most 2^32 exceeds [`get_max_proof_bytes`]
/// by at most k - 1 times this. Each further doubling of the height adds 32 bytes per transfer.
pub const MAX_FURTHER_TRANSFER_BYTES: usize = 1500;

const MAGIC_BYTES: usize = 8;

define_format_version! { ProofFileVersion("proof file version") { V1 = 1 } }
define_format_version! { EvidenceFileVersion("evidence file version") { V1 = 1 } }

/// Returns the largest size of a proof of one transfer that is certified below height 2^40.
/// The transfer executed under `version`.
pub fn get_max_proof_bytes(
    validator_count: usize,
    scheme: Scheme,
    version: ProtocolVersion,
) -> usize {
    const VOTE_BYTES: usize = 49;
    const HEADER_SUMMARY_BYTES: usize = 52;
    const HISTORY_DEPTH: usize = 40;
    /// The version, scheme, certified height, position, two kinds, one flag and four list lengths.
    const FRAMING_BYTES: usize = 1 + 1 + 8 + 2 + 2 + 1 + 4;
    let (max_receipt_count, extension_bytes) = match version < ProtocolVersion::V5 {
        true => (MAX_TRANSFERS, 0),
        false => (
            MAX_BLOCK_TRANSFERS,
            MAX_TRANSFER_OPTIONS_BYTES + MAX_DECISION_BYTES + FEED_ROOTS_BYTES,
        ),
    };
    let receipts_depth = max_receipt_count.next_power_of_two().ilog2() as usize;
    let bitmap_bytes = validator_count.div_ceil(8) + 1;
    MAGIC_BYTES
        + FRAMING_BYTES
        + HEADER_BYTES
        + size_of::<u16>()
        + get_max_leader_state_bytes(validator_count)
        + VOTE_BYTES
        + HEADER_SUMMARY_BYTES
        + MAX_RECEIPT_BYTES
        + extension_bytes
        + SALT_BYTES
        + 32 * (HISTORY_DEPTH + receipts_depth)
        + bitmap_bytes
        + get_quorum(validator_count) * scheme.signature_size()
}

/// The type of a binary file, which its first 8 bytes identify.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum FileKind {
    /// A [`Proof`].
    Proof,
    /// A [`crate::TransitionChain`].
    TransitionChain,
    /// An [`EvidenceFile`].
    Evidence,
    /// A [`crate::RangeProof`].
    RangeProof,
}

impl FileKind {
    /// Returns the kind of the file that starts with `bytes`.
    pub fn detect(bytes: &[u8]) -> Option<Self> {
        [
            Self::Proof,
            Self::TransitionChain,
            Self::Evidence,
            Self::RangeProof,
        ]
        .into_iter()
        .find(|kind| bytes.starts_with(kind.magic()))
    }

    pub fn magic(self) -> &'static [u8; MAGIC_BYTES] {
        match self {
            Self::Proof => b"SALTPROF",
            Self::TransitionChain => b"SALTCHAN",
            Self::Evidence => b"SALTEVID",
            Self::RangeProof => b"SALTRANG",
        }
    }

    pub fn name(self) -> &'static str {
        match self {
            Self::Proof => "proof",
            Self::TransitionChain => "transition chain",
            Self::Evidence => "evidence",
            Self::RangeProof => "range proof",
        }
    }

    pub(super) fn write_prefix(self, version: impl Encode, output: &mut Vec<u8>) {
        self.magic().encode(output);
        version.encode(output);
    }

    pub(super) fn read_prefix<Version: Decode>(
        self,
        reader: &mut Reader,
    ) -> Result<Version, DecodeError> {
        let actual = Self::detect(reader.read_slice(MAGIC_BYTES)?);
        if actual != Some(self) {
            let actual = actual.map_or("unknown", Self::name);
            return Err(DecodeError::invalid(
                "magic",
                format!("the file kind is {actual}; expected {}", self.name()),
            ));
        }
        reader.read()
    }
}

/// One finalization and any number of claims under it. The encoding is the proof file.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Proof {
    pub finalization: Finalization,
    pub claims: Claims,
}

impl Encode for Proof {
    fn encode(&self, output: &mut Vec<u8>) {
        FileKind::Proof.write_prefix(ProofFileVersion::V1, output);
        self.finalization.encode(output);
        self.claims.encode(output);
    }
}

impl Decode for Proof {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        crate::codec::check_limit("proof size", reader.remaining(), MAX_PROOF_FILE_BYTES)?;
        FileKind::Proof.read_prefix::<ProofFileVersion>(reader)?;
        Ok(Self {
            finalization: reader.read()?,
            claims: reader.read()?,
        })
    }
}

/// [`Evidence`] whose encoding is the evidence file.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct EvidenceFile(pub Evidence);

impl Encode for EvidenceFile {
    fn encode(&self, output: &mut Vec<u8>) {
        FileKind::Evidence.write_prefix(EvidenceFileVersion::V1, output);
        self.0.encode(output);
    }
}

impl Decode for EvidenceFile {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        FileKind::Evidence.read_prefix::<EvidenceFileVersion>(reader)?;
        reader.read().map(Self)
    }
}
