//! The reference index: the blocks that may contain a transfer with a given reference.
//!
//! A file is an immutable sorted run, derived from an aligned range of blocks. Sixteen runs of one
//! level are merged into one of the next. A read that finds damage removes the file, so losing any
//! file costs time and never changes an answer.
//!
//! # Format
//!
//! `reference-index/HEIGHT-LEVEL.index` covers 32 blocks at level 0, and 131,072 at level 3.
//!
//! | Part | Contents |
//! |---|---|
//! | Entry | The high 36 bits of the reference's SipHash-1-3 with a zero key, followed by the block's offset in `5 + 4 × level` bits |
//! | Page | Ascending entries as varint differences, the first from -1; zeros up to 4,092 bytes, except in the last page; checksum |
//! | Checksum | The CRC-32 of `SM3:RIDX`, the digest of the file's last block, `level u8`, `is_last_page u8`, `page u64` and the contents |

mod build;
mod pages;

use std::ops::Range;

use saltmarsh_types::{Height, Reference};
use siphasher::sip::SipHasher13;

use self::pages::RunFile;
use super::BlockStore;
use super::archive::{IndexFileId, IndexKind};
use crate::{Result, StorageError};

pub(crate) const DIRECTORY: &str = "reference-index";
const LEVEL_COUNT: u32 = 4;
const FAN_OUT_BITS: u32 = 4;
/// The reference index grows by this many blocks at a time.
pub const REFERENCE_RUN_BLOCKS: u64 = 32;
/// A lookup reads one block in vain per 69 billion stored references.
const FINGERPRINT_BITS: u32 = 36;

/// The blocks of one file.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Run {
    /// A multiple of the number of blocks.
    first_height: u64,
    level: u32,
}

impl Run {
    /// Returns the run of `level` that contains `height`.
    fn from_height(height: u64, level: u32) -> Self {
        let block_count = REFERENCE_RUN_BLOCKS << (FAN_OUT_BITS * level);
        Self {
            first_height: height - height % block_count,
            level,
        }
    }

    /// Returns the runs that contain `height`, largest first.
    fn list_containing(height: u64) -> impl Iterator<Item = Self> {
        (0..LEVEL_COUNT)
            .rev()
            .map(move |level| Self::from_height(height, level))
    }

    fn parse_name(name: &str) -> Option<Self> {
        let first_height = name.split_once('-')?.0.parse().ok()?;
        Self::list_containing(first_height).find(|run| run.format_name() == name)
    }

    fn format_name(self) -> String {
        format!("{:012}-{}.index", self.first_height, self.level)
    }

    fn get_path(self) -> String {
        format!("{DIRECTORY}/{}", self.format_name())
    }

    /// Only a run of the last level, which no merge needs, moves to the archive.
    fn get_file_id(self) -> IndexFileId {
        let is_last_level = self.level == LEVEL_COUNT - 1;
        IndexFileId {
            kind: IndexKind::Reference,
            path: self.get_path(),
            first_height: self.first_height,
            slot_index: is_last_level.then_some(get_slot_index(self.first_height)),
        }
    }

    fn from_slot_index(slot_index: u64) -> Self {
        let run = Self::from_height(0, LEVEL_COUNT - 1);
        Self::from_height(slot_index << run.offset_bits(), run.level)
    }

    fn offset_bits(self) -> u32 {
        REFERENCE_RUN_BLOCKS.ilog2() + FAN_OUT_BITS * self.level
    }

    fn heights(self) -> Range<u64> {
        self.first_height..self.first_height.saturating_add(1 << self.offset_bits())
    }

    fn encode_entry(self, fingerprint: u64, height: u64) -> u64 {
        fingerprint << self.offset_bits() | (height - self.first_height)
    }

    /// Returns the fingerprint and the height of `entry`.
    fn decode_entry(self, entry: u64) -> (u64, u64) {
        let bit_count = self.offset_bits();
        (
            entry >> bit_count,
            self.first_height + entry % (1 << bit_count),
        )
    }
}

/// Returns the [`IndexFileId::slot_index`] of the file that covers `height`.
pub(super) fn get_slot_index(height: u64) -> u64 {
    height >> Run::from_height(0, LEVEL_COUNT - 1).offset_bits()
}

enum RunError {
    /// A file or block is missing or damaged, or the caller cancelled the work.
    Unavailable,
    Storage(StorageError),
}

impl From<StorageError> for RunError {
    fn from(error: StorageError) -> Self {
        Self::Storage(error)
    }
}

fn convert_to_option<T>(result: Result<T, RunError>) -> Result<Option<T>> {
    match result {
        Ok(value) => Ok(Some(value)),
        Err(RunError::Unavailable) => Ok(None),
        Err(RunError::Storage(error)) => Err(error),
    }
}

/// The hash needs no secret key: a signer that could cause a collision can also repeat the reference.
fn compute_fingerprint(reference: Reference) -> u64 {
    SipHasher13::new().hash(reference.0.as_bytes()) >> (64 - FINGERPRINT_BITS)
}

/// The result of searching one index file.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct ReferenceCandidates {
    /// Ascending. Includes each block of the searched range that has the reference, and rarely another.
    pub heights: Vec<Height>,
    /// The exclusive end of the searched range.
    pub end_height: Height,
}

impl BlockStore {
    /// Returns a local file that no merge needs and whose blocks are all pruned.
    pub(super) fn find_pruned_reference_file(&self) -> Result<Option<IndexFileId>> {
        let names = self.0.directory.file_system.list_directory(DIRECTORY)?;
        let mut runs = names.iter().filter_map(|name| Run::parse_name(name));
        Ok(runs
            .find(|run| run.level == LEVEL_COUNT - 1 && self.are_payloads_pruned(run.heights()))
            .map(Run::get_file_id))
    }

    /// Returns the paths of the local files that cover a block from `min_height` on.
    pub(super) fn list_reference_paths_from(&self, min_height: u64) -> Result<Vec<String>> {
        let names = self.0.directory.file_system.list_directory(DIRECTORY)?;
        let runs = names.iter().filter_map(|name| Run::parse_name(name));
        let runs = runs.filter(|run| run.heights().end > min_height);
        Ok(runs.map(Run::get_path).collect())
    }

    /// Searches the blocks from `from_height` to the end of the largest intact index file that
    /// covers it. Returns `None` if there is no such file.
    pub fn find_reference_candidates(
        &self,
        reference: Reference,
        from_height: Height,
    ) -> Result<Option<ReferenceCandidates>> {
        let fingerprint = compute_fingerprint(reference);
        for run in Run::list_containing(from_height.0) {
            let end_height = run.heights().end;
            let range = run.encode_entry(fingerprint, from_height.0)
                ..=run.encode_entry(fingerprint, end_height - 1);
            let result = RunFile::open(self, run).and_then(|file| file.find_entries(range));
            if let Some(entries) = convert_to_option(result)? {
                let heights = entries.into_iter().map(|entry| run.decode_entry(entry).1);
                return Ok(Some(ReferenceCandidates {
                    heights: heights.map(Height).collect(),
                    end_height: Height(end_height),
                }));
            }
        }
        Ok(None)
    }
}
