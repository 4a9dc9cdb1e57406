//! The snapshot manifest, chunk verification and balance proof paths.

use bytes::Bytes;
use saltmarsh_crypto::merkle::{self, Frontier, MerkleTree};
use saltmarsh_crypto::{hash_bytes, hash_parts};
use saltmarsh_types::codec::{write_list, write_varint};
use saltmarsh_types::{
    AccountId, AccountRecord, Decode, DecodeError, Digest, Encode, Header, Height, MAX_ACCOUNTS,
    Reader, Start, StateSummary, ValidatorSet, define_format_version, hash_account_leaves,
};

use super::account_chunk::{AccountChunk, CHUNK_ACCOUNTS};
use crate::{SnapshotError, Supply};

const METADATA_TAG: &[u8; 8] = b"SM1:META";
/// Largest number of metadata chunks, which hold 64 GiB.
const MAX_METADATA_CHUNKS: usize = 1 << 16;

define_format_version! {
    SnapshotVersion("snapshot version") {
        V1 = 1,
        /// The checkpoint block executed under protocol version 5 or later.
        V2 = 2,
    }
}

/// The preimage of [`StateSummary::metadata_digest`].
#[derive(Debug, Clone, PartialEq, Eq)]
pub(super) struct Metadata {
    /// The first cursor of protocol version 5. Only snapshot version 2 has it.
    pub first_start: Option<Start>,
    pub header: Header,
    pub history: Frontier,
    pub validator_set: ValidatorSet,
    pub supply: Supply,
    pub salt_seed: Digest,
    /// SHA-256 of each metadata chunk.
    pub chunk_digests: Vec<Digest>,
}

fn read_digests(reader: &mut Reader, digest_count: usize) -> Result<Vec<Digest>, DecodeError> {
    (0..digest_count).map(|_| reader.read()).collect()
}

impl Encode for Metadata {
    fn encode(&self, output: &mut Vec<u8>) {
        match self.first_start {
            None => SnapshotVersion::V1.encode(output),
            Some(first_start) => {
                SnapshotVersion::V2.encode(output);
                first_start.encode(output);
            }
        }
        self.header.encode(output);
        self.history
            .peaks()
            .iter()
            .for_each(|peak| peak.encode(output));
        self.validator_set.encode(output);
        self.supply.encode(output);
        self.salt_seed.encode(output);
        write_list(output, &self.chunk_digests);
    }
}

impl Decode for Metadata {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let first_start = match reader.read()? {
            SnapshotVersion::V1 => None,
            SnapshotVersion::V2 => Some(reader.read()?),
        };
        let header: Header = reader.read()?;
        let peaks = read_digests(reader, header.height.0.count_ones() as usize)?;
        Ok(Self {
            first_start,
            history: Frontier::from_peaks(header.height.0, peaks)
                .expect("one peak was read per set bit of the height"),
            header,
            validator_set: reader.read()?,
            supply: reader.read()?,
            salt_seed: reader.read()?,
            chunk_digests: reader.read_list("metadata chunk count", MAX_METADATA_CHUNKS)?,
        })
    }
}

/// An account at a checkpoint, and its inclusion path to `summary.accounts_root`.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct AccountPath {
    pub summary: StateSummary,
    pub record: AccountRecord,
    pub path: Vec<Digest>,
}

/// The description of a snapshot. A decoded manifest is untrusted until [`Self::verify`] succeeds.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct SnapshotManifest {
    pub(super) metadata: Metadata,
    pub(super) account_count: usize,
    pub(super) account_chunk_roots: Vec<Digest>,
}

impl SnapshotManifest {
    /// The header of the checkpoint block.
    pub fn header(&self) -> &Header {
        &self.metadata.header
    }

    /// The validator set of the checkpoint block's child.
    pub fn validator_set(&self) -> &ValidatorSet {
        &self.metadata.validator_set
    }

    /// The tree of the headers below the checkpoint block, whose root is `header().history_root`.
    pub fn history_frontier(&self) -> &Frontier {
        &self.metadata.history
    }

    pub fn supply(&self) -> Supply {
        self.metadata.supply
    }

    pub(super) fn has_restrictions(&self) -> bool {
        self.metadata.first_start.is_some()
    }

    pub fn chunk_count(&self) -> usize {
        self.account_chunk_roots.len() + self.metadata.chunk_digests.len()
    }

    /// Returns the preimage of the state root.
    pub fn compute_summary(&self) -> StateSummary {
        StateSummary {
            checkpoint_height: self.header().height,
            account_count: self.account_count as u64,
            accounts_root: merkle::compute_root(&self.account_chunk_roots),
            metadata_digest: hash_parts(&[METADATA_TAG, &self.metadata.to_bytes()]),
        }
    }

    /// Authenticates the manifest with these two fields of a certified header.
    pub fn verify(
        &self,
        checkpoint_height: Height,
        state_root: &Digest,
    ) -> Result<(), SnapshotError> {
        let actual = self.header().height;
        if actual != checkpoint_height {
            return Err(SnapshotError::HeightMismatch {
                actual,
                expected: checkpoint_height,
            });
        }
        let actual = self.compute_summary().compute_root();
        if actual != *state_root {
            return Err(SnapshotError::RootMismatch {
                actual,
                expected: *state_root,
            });
        }
        Ok(())
    }

    /// Checks that `bytes` is exactly chunk `chunk_index`.
    pub fn verify_chunk(&self, chunk_index: usize, bytes: &Bytes) -> Result<(), SnapshotError> {
        let chunk_count = self.chunk_count();
        if chunk_index >= chunk_count {
            return Err(SnapshotError::UnknownChunk {
                chunk_index,
                chunk_count,
            });
        }
        let is_valid = match chunk_index.checked_sub(self.account_chunk_roots.len()) {
            Some(metadata_index) => {
                hash_bytes(bytes) == self.metadata.chunk_digests[metadata_index]
            }
            None => self
                .decode_account_chunk(chunk_index, bytes.clone())?
                .has_valid_group_roots(),
        };
        is_valid
            .then_some(())
            .ok_or(SnapshotError::ChunkMismatch(chunk_index))
    }

    /// Decodes an account chunk and authenticates its group roots, but not its accounts.
    pub(super) fn decode_account_chunk(
        &self,
        chunk_index: usize,
        bytes: Bytes,
    ) -> Result<AccountChunk, SnapshotError> {
        let account_count = CHUNK_ACCOUNTS.min(self.account_count - chunk_index * CHUNK_ACCOUNTS);
        let chunk = AccountChunk::decode(
            chunk_index,
            self.metadata.salt_seed,
            account_count,
            self.metadata.first_start,
            bytes,
        )?;
        if chunk.compute_root() != self.account_chunk_roots[chunk_index] {
            return Err(SnapshotError::ChunkMismatch(chunk_index));
        }
        Ok(chunk)
    }

    /// Returns the index of the one chunk that [`Self::build_account_path`] needs for `account`.
    pub fn find_account_chunk(&self, account: AccountId) -> Result<usize, SnapshotError> {
        let index = account.0 as usize;
        if index >= self.account_count {
            return Err(SnapshotError::UnknownAccount(account));
        }
        Ok(index / CHUNK_ACCOUNTS)
    }

    /// Builds and verifies the inclusion path of `account`, so `chunk` need not be trusted.
    pub fn build_account_path(
        &self,
        account: AccountId,
        chunk: Bytes,
    ) -> Result<AccountPath, SnapshotError> {
        let chunk_index = self.find_account_chunk(account)?;
        let (record, mut path) = self
            .decode_account_chunk(chunk_index, chunk)?
            .build_path(account);
        path.extend(MerkleTree::new(self.account_chunk_roots.clone()).get_path(chunk_index));
        let (summary, leaf_hash) = (self.compute_summary(), hash_account_leaves(&[record])[0]);
        let StateSummary {
            account_count,
            accounts_root,
            ..
        } = summary;
        if !merkle::verify_path(
            &leaf_hash,
            account.0.into(),
            account_count,
            &path,
            &accounts_root,
        ) {
            return Err(SnapshotError::ChunkMismatch(chunk_index));
        }
        Ok(AccountPath {
            summary,
            record,
            path,
        })
    }
}

impl Encode for SnapshotManifest {
    fn encode(&self, output: &mut Vec<u8>) {
        self.metadata.encode(output);
        write_varint(output, self.account_count as u64);
        self.account_chunk_roots
            .iter()
            .for_each(|root| root.encode(output));
    }
}

impl Decode for SnapshotManifest {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let metadata = reader.read()?;
        let account_count = reader.read_count("account_count", MAX_ACCOUNTS)?;
        let account_chunk_roots = read_digests(reader, account_count.div_ceil(CHUNK_ACCOUNTS))?;
        Ok(Self {
            metadata,
            account_count,
            account_chunk_roots,
        })
    }
}
