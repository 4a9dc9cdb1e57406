//! Unverified claims that some receipts are all those of a feed or an account in a range of cursors.

use std::fmt;

use saltmarsh_crypto::Digest;

use crate::codec::write_list;
use crate::{
    AccountId, Claims, Cursor, Decode, DecodeError, Encode, Entry, FeedHead, FileKind,
    Finalization, Header, Height, ItemClaims, MAX_CLAIMS, MAX_PROOF_FILE_BYTES, ParticipantId,
    Reader, SaltedTree, Start, define_format_version, impl_struct_codec,
};

define_format_version! { RangeFileVersion("range proof file version") { V1 = 1 } }

/// Whose receipts a range has.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum RangeSubject {
    Feed(ParticipantId),
    /// Only settled transfers belong to an account.
    Account(AccountId),
}

impl RangeSubject {
    /// Returns this subject's start in `entry`, or `None` if the entry belongs to another or to none.
    #[inline]
    pub fn find_start(self, entry: &Entry) -> Option<Start> {
        match self {
            Self::Feed(participant) => (entry.participant == participant
                && participant != Entry::BLANK.participant)
                .then_some(entry.feed_start),
            Self::Account(account) => (entry.account == account && account != Entry::BLANK.account)
                .then_some(entry.account_value.start),
        }
    }

    /// Returns the index of this subject's first entry in each receipt of a block that has one.
    pub fn list_entry_indexes(self, entries: &[Entry]) -> impl Iterator<Item = u16> {
        let receipts = entries.as_chunks::<2>().0.iter().enumerate();
        receipts.filter_map(move |(position, pair)| {
            let is_own = |entry| self.find_start(entry).is_some();
            Some((2 * position + pair.iter().position(is_own)?) as u16)
        })
    }
}

impl fmt::Display for RangeSubject {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Feed(participant) => write!(formatter, "the feed of participant {participant}"),
            Self::Account(account) => write!(formatter, "account {account}"),
        }
    }
}

impl Encode for RangeSubject {
    fn encode(&self, output: &mut Vec<u8>) {
        let (kind, number) = match self {
            Self::Feed(participant) => (0, participant.0),
            Self::Account(account) => (1, account.0),
        };
        output.push(kind);
        number.encode(output);
    }
}

impl Decode for RangeSubject {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        match reader.read::<u8>()? {
            0 => reader.read().map(Self::Feed),
            1 => reader.read().map(Self::Account),
            kind => Err(DecodeError::unsupported("range subject kind", kind)),
        }
    }
}

/// Some entries of one claimed block.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct EntryClaims {
    pub height: Height,
    /// With `entries_root`, the preimage of the block's `header_hash`.
    pub encoding_hash: Digest,
    pub entries: ItemClaims<Entry>,
}

impl_struct_codec!(EntryClaims {
    height,
    encoding_hash,
    entries
});

impl EntryClaims {
    /// Claims the entries at the ascending `indexes` of `tree`, which is that of the block with `header`.
    pub fn new(header: &Header, tree: &SaltedTree<Entry>, indexes: &[u16]) -> Self {
        Self {
            height: header.height,
            encoding_hash: header.hash_encoding(),
            entries: tree.build_claims(indexes),
        }
    }
}

/// One head of a block whose full header is certified or claimed.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct HeadClaim {
    pub height: Height,
    /// The number of the block's heads.
    pub head_count: u16,
    pub head: ItemClaims<FeedHead>,
}

impl_struct_codec!(HeadClaim {
    height,
    head_count,
    head
});

/// The receipts of `subject` from `cursor` on, without the certificate.
///
/// Each receipt of `claims` has one entry. One more *closing* entry without its receipt, or `head`, or
/// an account record in `claims`, can extend the range beyond the last receipt.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct RangePage {
    pub claims: Claims,
    pub subject: RangeSubject,
    pub cursor: Cursor,
    /// In ascending order of height.
    pub entries: Vec<EntryClaims>,
    pub head: Option<HeadClaim>,
}

impl Encode for RangePage {
    fn encode(&self, output: &mut Vec<u8>) {
        self.claims.encode(output);
        self.subject.encode(output);
        self.cursor.encode(output);
        write_list(output, &self.entries);
        self.head.encode(output);
    }
}

impl Decode for RangePage {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(Self {
            claims: reader.read()?,
            subject: reader.read()?,
            cursor: reader.read()?,
            entries: reader.read_list("entry claim count", MAX_CLAIMS)?,
            head: reader.read()?,
        })
    }
}

/// One finalization and consecutive pages under it. The encoding is the range proof file.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct RangeProof {
    pub finalization: Finalization,
    /// At least one.
    pub pages: Vec<RangePage>,
}

impl Encode for RangeProof {
    fn encode(&self, output: &mut Vec<u8>) {
        FileKind::RangeProof.write_prefix(RangeFileVersion::V1, output);
        self.finalization.encode(output);
        write_list(output, &self.pages);
    }
}

impl Decode for RangeProof {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        crate::codec::check_limit("proof size", reader.remaining(), MAX_PROOF_FILE_BYTES)?;
        FileKind::RangeProof.read_prefix::<RangeFileVersion>(reader)?;
        Ok(Self {
            finalization: reader.read()?,
            pages: reader.read_list("page count", MAX_CLAIMS)?,
        })
    }
}
