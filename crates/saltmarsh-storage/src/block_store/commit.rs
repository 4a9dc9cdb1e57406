//! The commit: one frame that atomically defines the durable chain.
//!
//! Commits alternate between two files that are overwritten in place, so the latest finalization
//! occupies constant space and a torn write leaves the previous commit intact.

use std::ops::Range;
use std::sync::Arc;

use rangemap::RangeSet;
use saltmarsh_crypto::merkle::Frontier;
use saltmarsh_types::codec::{write_list, write_varint};
use saltmarsh_types::{
    Decode, DecodeError, Encode, Finalization, Header, Reader, ValidatorSet, hash_history_leaf,
    impl_struct_codec,
};

use super::segment::SegmentBoundary;
use crate::envelope::{
    COMMIT_TAG, DIRECTORY_VERSION, DataDirectory, ENTRIES_DIRECTORY_VERSION, MIN_DIRECTORY_VERSION,
};
use crate::file_system::check_readable;
use crate::frame::{FrameCodec, Integrity};
use crate::{Result, StorageError, reject_newer_format};

/// Commit `sequence` is in `COMMIT_PATHS[sequence % 2]`.
pub(crate) const COMMIT_PATHS: [&str; 2] = ["blocks/commit-0", "blocks/commit-1"];
/// Space by which a commit can grow before the files are replaced.
const SPARE_BYTES: usize = 1024;
/// Beyond this many separate ranges, corruption is reported to readers but not recorded. A later
/// read or scrub records it.
const MAX_CORRUPT_RANGES: usize = 1024;

/// The tip, and which parts of its history are stored.
#[derive(Clone, Default, PartialEq, Eq)]
pub(super) struct ChainState {
    pub tip: Header,
    /// Covers every block up to and including `tip`.
    pub frontier: Frontier,
    pub finalization: Option<Arc<Finalization>>,
    pub is_tip_lowered: bool,
    /// The operator pruned every payload below this height.
    pub prune_height: u64,
    /// The last height that the current scrub pass checked.
    pub scrubbed_height: u64,
    pub missing_headers: RangeSet<u64>,
    /// Disjoint from `pruned_payloads`.
    pub missing_payloads: RangeSet<u64>,
    pub pruned_payloads: RangeSet<u64>,
    /// The missing heights that were stored and then found damaged.
    pub corrupt_heights: RangeSet<u64>,
    /// The epochs whose validator set is stored.
    pub validator_set_epochs: RangeSet<u64>,
    /// The epochs whose last finalization is stored.
    pub finalization_epochs: RangeSet<u64>,
}

/// Returns the range that contains only `value`.
pub(super) fn get_unit_range(value: u64) -> Range<u64> {
    value..value + 1
}

pub(super) fn contains_all(values: &RangeSet<u64>, range: &Range<u64>) -> bool {
    values.gaps(range).next().is_none()
}

/// Returns the elements of `values` that are not in `excluded`.
pub(super) fn subtract_ranges(values: &RangeSet<u64>, excluded: &RangeSet<u64>) -> RangeSet<u64> {
    values
        .iter()
        .flat_map(|range| excluded.gaps(range))
        .collect()
}

/// Returns the elements of `values` that are in `range`.
pub(super) fn clip_ranges(values: &RangeSet<u64>, range: &Range<u64>) -> RangeSet<u64> {
    let ranges = values.overlapping(range);
    ranges
        .map(|other| other.start.max(range.start)..other.end.min(range.end))
        .filter(|range| !range.is_empty())
        .collect()
}

impl ChainState {
    pub fn from_genesis(genesis_header: &Header) -> Self {
        let mut frontier = Frontier::default();
        frontier.push(hash_history_leaf(&genesis_header.compute_digest()));
        Self {
            tip: genesis_header.clone(),
            frontier,
            ..Self::default()
        }
    }

    /// Returns the epoch of the tip's child.
    pub fn get_current_epoch(&self) -> u64 {
        self.tip.epoch.0 + u64::from(self.tip.is_epoch_boundary())
    }

    /// Marks every payload below `end_height` as pruned.
    pub fn record_pruning(&mut self, end_height: u64) {
        if end_height > self.prune_height {
            self.prune_height = end_height;
            self.record_pruned_payloads(0..end_height);
        }
    }

    pub fn record_pruned_payloads(&mut self, heights: Range<u64>) {
        self.missing_payloads.remove(heights.clone());
        for range in self.missing_headers.gaps(&heights) {
            self.corrupt_heights.remove(range);
        }
        self.pruned_payloads.insert(heights);
    }

    /// Returns the heights up to the tip whose payload is neither missing nor pruned.
    pub fn list_stored_payloads(&self) -> RangeSet<u64> {
        let absent_heights = &self.missing_payloads | &self.pruned_payloads;
        absent_heights
            .gaps(&(0..self.tip.height.next().0))
            .collect()
    }

    pub fn are_payloads_pruned(&self, heights: Range<u64>) -> bool {
        // The genesis block has no payload.
        let heights = heights.start.max(1)..heights.end;
        contains_all(&self.pruned_payloads, &heights)
    }

    /// Records that only the archive has the headers and the payloads at `heights`.
    pub fn record_pruned_headers(&mut self, heights: Range<u64>) {
        self.missing_headers.remove(heights.clone());
        self.missing_payloads.remove(heights.clone());
        self.corrupt_heights.remove(heights.clone());
        self.pruned_payloads.insert(heights);
    }

    /// Adds `height` to `corrupt_heights` and to the set that `select_missing` returns.
    pub fn record_corruption(
        &mut self,
        height: u64,
        select_missing: fn(&mut Self) -> &mut RangeSet<u64>,
    ) {
        if self.corrupt_heights.len() < MAX_CORRUPT_RANGES {
            self.corrupt_heights.insert(get_unit_range(height));
            select_missing(self).insert(get_unit_range(height));
        }
    }
}

fn read_ranges(reader: &mut Reader) -> Result<RangeSet<u64>, DecodeError> {
    (0..reader.read_varint()?)
        .map(|_| {
            let range = reader.read_varint()?..reader.read_varint()?;
            if range.is_empty() {
                return Err(DecodeError::invalid("range", "it is empty"));
            }
            Ok(range)
        })
        .collect()
}

impl Encode for ChainState {
    fn encode(&self, output: &mut Vec<u8>) {
        self.tip.encode(output);
        write_list(output, self.frontier.peaks());
        self.finalization.as_deref().cloned().encode(output);
        self.is_tip_lowered.encode(output);
        self.prune_height.encode(output);
        self.scrubbed_height.encode(output);
        for ranges in [
            &self.missing_headers,
            &self.missing_payloads,
            &self.pruned_payloads,
            &self.corrupt_heights,
            &self.validator_set_epochs,
            &self.finalization_epochs,
        ] {
            write_varint(output, ranges.len() as u64);
            for range in ranges.iter() {
                write_varint(output, range.start);
                write_varint(output, range.end);
            }
        }
    }
}

impl Decode for ChainState {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let tip: Header = reader.read()?;
        let frontier =
            Frontier::from_peaks(tip.height.next().0, reader.read_list("peak_count", 64)?);
        Ok(Self {
            tip,
            frontier: frontier.ok_or_else(|| {
                DecodeError::invalid("peak_count", "it does not match the tip's height")
            })?,
            finalization: reader.read::<Option<Finalization>>()?.map(Arc::new),
            is_tip_lowered: reader.read()?,
            prune_height: reader.read()?,
            scrubbed_height: reader.read()?,
            missing_headers: read_ranges(reader)?,
            missing_payloads: read_ranges(reader)?,
            pruned_payloads: read_ranges(reader)?,
            corrupt_heights: read_ranges(reader)?,
            validator_set_epochs: read_ranges(reader)?,
            finalization_epochs: read_ranges(reader)?,
        })
    }
}

#[derive(Clone, Default, PartialEq, Eq)]
pub(super) struct Commit {
    pub chain: ChainState,
    pub segments_start: SegmentBoundary,
    pub segments_end: SegmentBoundary,
    /// The size of the location index at its last sync. A smaller index was truncated.
    pub synced_location_count: u64,
}

impl_struct_codec!(Commit {
    chain,
    segments_start,
    segments_end,
    synced_location_count
});

struct CommitRecord {
    /// The size of the other commit file. A smaller file was truncated or removed.
    other_file_bytes: u64,
    commit: Commit,
}

impl_struct_codec!(CommitRecord {
    other_file_bytes,
    commit
});

pub(super) struct CommitFiles {
    next_sequence: u64,
    /// The size of both files; 0 until they are replaced.
    file_bytes: usize,
    has_restarts: bool,
    /// Once set, it stays set in every later process.
    has_latest_protocol: bool,
}

impl CommitFiles {
    /// Returns the files, the latest intact commit, and the condition of any later one.
    pub fn open(
        directory: &DataDirectory,
        has_restarts: bool,
    ) -> Result<(Self, Option<Commit>, Integrity)> {
        let codec = FrameCodec::new(&[COMMIT_TAG]);
        let mut contents = [Vec::new(), Vec::new()];
        let (mut next_sequence, mut latest, mut has_latest_protocol) = (1, None, false);
        for (path, contents) in COMMIT_PATHS.into_iter().zip(&mut contents) {
            *contents = directory.file_system.read_file(path)?.unwrap_or_default();
            check_readable(path, contents)?;
            if let Some(sequence) = codec
                .read_first_sequence(contents)
                .filter(|&sequence| sequence >= next_sequence)
                && let Some(envelope) = codec.decode_frame(sequence, contents)
                && let Some(body) = directory.decode_envelope(path, COMMIT_TAG, envelope.clone())?
                && let Ok(record) = reject_newer_format(path, CommitRecord::from_bytes(body))?
            {
                (next_sequence, latest) = (sequence + 1, Some(record));
                has_latest_protocol |= envelope[COMMIT_TAG.len()] == DIRECTORY_VERSION;
            }
        }
        let other_contents = &contents[next_sequence as usize % 2];
        let integrity = match &latest {
            Some(record) if other_contents.len() as u64 >= record.other_file_bytes => {
                codec.check_free_space(next_sequence, other_contents)
            }
            None if contents.iter().all(Vec::is_empty) => Integrity::Clean,
            _ => Integrity::Damaged,
        };
        Ok((
            Self {
                next_sequence,
                file_bytes: 0,
                has_restarts,
                has_latest_protocol,
            },
            latest.map(|record| record.commit),
            integrity,
        ))
    }

    /// Makes later commits exclude the releases that cannot execute the epoch of `validators`.
    pub fn record_validator_set(&mut self, validators: &ValidatorSet) {
        self.has_latest_protocol |= validators.protocol_version().0 >= DIRECTORY_VERSION.into();
    }

    /// Returns the path of the file for the next commit, and the frame of `commit`.
    fn encode_commit(&self, directory: &DataDirectory, commit: &Commit) -> (&'static str, Vec<u8>) {
        let record = CommitRecord {
            other_file_bytes: self.file_bytes as u64,
            commit: commit.clone(),
        };
        let version = match self.has_restarts || commit.chain.tip.version.has_entries() {
            _ if self.has_latest_protocol => DIRECTORY_VERSION,
            true => ENTRIES_DIRECTORY_VERSION,
            false => MIN_DIRECTORY_VERSION,
        };
        let envelope = directory.encode_with_version(COMMIT_TAG, version, &record.to_bytes());
        let frame = FrameCodec::new(&[COMMIT_TAG]).encode_frame(self.next_sequence, &envelope);
        (COMMIT_PATHS[self.next_sequence as usize % 2], frame)
    }

    /// Replaces both files, which removes the remnants of torn writes and failed syncs.
    pub fn replace_files(&mut self, directory: &DataDirectory, commit: &Commit) -> Result<()> {
        for _ in COMMIT_PATHS {
            let (path, mut frame) = self.encode_commit(directory, commit);
            frame.resize(frame.len() + SPARE_BYTES, 0);
            directory.file_system.replace_file(path, &frame)?;
            self.file_bytes = frame.len();
            self.next_sequence += 1;
        }
        Ok(())
    }

    /// Makes `commit` durable, with one write and one sync unless the files must grow.
    pub fn write_commit(&mut self, directory: &DataDirectory, commit: &Commit) -> Result<()> {
        let (path, frame) = self.encode_commit(directory, commit);
        // If a write extended the file, a later truncation would resemble a torn write.
        if frame.len() > self.file_bytes {
            return self.replace_files(directory, commit);
        }
        let file = directory.file_system.open_file(path)?;
        let file = file.ok_or_else(|| {
            StorageError::corrupt(path, "it was removed while the block store was open")
        })?;
        file.write_at(0, &frame)?;
        self.next_sequence += 1;
        file.sync()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::decoder_testing::check_mutations;

    #[test]
    fn accepted_commit_survives_round_trip() {
        let mut chain = ChainState::from_genesis(&Header::default());
        chain.record_pruning(5);
        chain.record_corruption(9, |chain| &mut chain.missing_headers);
        let commit = Commit {
            chain,
            ..Commit::default()
        };
        check_mutations(&commit.to_bytes(), |bytes| {
            Commit::from_bytes(bytes)
                .inspect(|decoded| {
                    assert!(Commit::from_bytes(decoded.to_bytes()).as_ref() == Ok(decoded))
                })
                .is_ok()
        });
    }
}
