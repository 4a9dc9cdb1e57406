//! The reasons for which a verifier rejects well-formed input.

use saltmarsh_crypto::Digest;

use crate::{CertificateError, Cursor, Epoch, EvidenceError, Height, NetworkId, RangeSubject};

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum ProofError {
    #[error(transparent)]
    Certificate(#[from] CertificateError),
    #[error(transparent)]
    Evidence(#[from] EvidenceError),
    #[error(
        "the trust anchor has no validator set for epoch {0}; supply that epoch's validator set or a transition chain that reaches it"
    )]
    UnknownEpoch(Epoch),
    #[error(
        "the header names validator set {actual}, but the trusted set is {expected}; it belongs to another network or history"
    )]
    WrongValidatorSet { actual: Digest, expected: Digest },
    #[error(
        "the claims are for certified height {actual}, but the finalization is of height {expected}"
    )]
    WrongCertifiedHeight { actual: Height, expected: Height },
    #[error("the claim for block {height} is malformed: {reason}")]
    MalformedClaim {
        height: Height,
        reason: &'static str,
    },
    #[error(
        "the claimed receipts and their Merkle path do not reproduce the receipts_root of block {0}"
    )]
    ReceiptsMismatch(Height),
    #[error(
        "the claimed balances and their Merkle path do not reproduce the state_root of block {0}"
    )]
    StateMismatch(Height),
    #[error(
        "the claimed blocks, receipts and Merkle paths do not reproduce the history_root of block {0}"
    )]
    HistoryMismatch(Height),
    #[error(
        "the claimed entries and their Merkle path do not reproduce the entries_root of block {0}"
    )]
    EntriesMismatch(Height),
    #[error("the claimed head and its Merkle path do not reproduce the heads_root of block {0}")]
    HeadMismatch(Height),
    #[error("the range proof is malformed: {0}")]
    MalformedRange(&'static str),
    #[error("an entry, a head or an account record has no start for {0}")]
    ForeignClaim(RangeSubject),
    #[error(
        "the range may omit or repeat a receipt: it has reached cursor {cursor}, but its next claim covers {start} to {end}"
    )]
    IncompleteRange {
        cursor: Cursor,
        start: Cursor,
        end: Cursor,
    },
    #[error("the transition chain starts at genesis {actual}; expected {expected}")]
    WrongNetwork {
        actual: NetworkId,
        expected: NetworkId,
    },
    #[error("the transition that ends epoch {epoch} is invalid: {reason}")]
    InvalidTransition { epoch: Epoch, reason: &'static str },
    #[error(
        "the certified block at height {height} is not within epoch {epoch} of the transition chain"
    )]
    OutsideEpoch { height: Height, epoch: Epoch },
    #[error("block {height} has digest {actual}, but the pinned history has {expected}")]
    PinConflict {
        height: Height,
        actual: Digest,
        expected: Digest,
    },
    #[error(
        "nothing links certified block {certified_height} to pinned block {pinned_height}; request one block proof for \
         heights {certified_height} and {pinned_height} from any validator or archive, and supply it as a link"
    )]
    MissingLink {
        certified_height: Height,
        pinned_height: Height,
    },
    #[error(
        "the validator set of epoch {epoch} cannot certify blocks after pinned block {pinned_height}: it was retired or is not a successor of the pinned set"
    )]
    RetiredSigners { epoch: Epoch, pinned_height: Height },
    #[error(
        "the restart at height {restart_height} has reversed certified block {certified_height}; request a new proof \
         of any claim below that height"
    )]
    Reversed {
        certified_height: Height,
        restart_height: Height,
    },
}
