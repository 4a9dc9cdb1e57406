//! The recent entries of the reference logs, against which guarded batches are checked.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use foldhash::{HashMap, HashMapExt, HashSet};
use rpds::RedBlackTreeMapSync;
use saltmarsh_types::codec::{write_list, write_varint};
use saltmarsh_types::{
    DecodeError, Encode, GUARD_WINDOW_BLOCKS, GUARD_WINDOW_REFERENCES, Guard, Height,
    MAX_BLOCK_TRANSFERS, Outcome, ParticipantId, ProtocolRules, Reader, Reference,
};

/// Limits the time that building one [`Run`]'s hash table takes.
const MAX_RUN_ENTRIES: usize = 1 << 16;

/// The entries that one block adds to one log.
#[derive(Default)]
pub(crate) struct Segment {
    /// The end of the log before the block.
    pub start: Guard,
    pub references: Vec<Reference>,
    /// Built by the first lookup, so that signers without guards cost no hashing.
    index: OnceLock<Box<HashSet<Reference>>>,
}

impl Segment {
    pub fn new(start: Guard) -> Self {
        Self {
            start,
            ..Self::default()
        }
    }

    pub fn contains(&self, reference: &Reference) -> bool {
        let build_index = || Box::new(self.references.iter().copied().collect());
        self.index.get_or_init(build_index).contains(reference)
    }

    #[inline]
    pub fn append_reference(&mut self, reference: Reference) {
        self.references.push(reference);
        if let Some(index) = self.index.get_mut() {
            index.insert(reference);
        }
    }
}

pub(crate) type BlockSegments = BTreeMap<ParticipantId, Segment>;

/// A block's segments, sorted by signer. A map would allocate space for 11 signers in each block.
type StoredSegments = Arc<[(ParticipantId, Segment)]>;

fn count_entries(segments: &StoredSegments) -> usize {
    segments
        .iter()
        .map(|(_, segment)| segment.references.len())
        .sum()
}

/// Consecutive blocks that share one hash table. A run never changes, so forks can share it.
struct Run {
    blocks: Vec<(Height, StoredSegments)>,
    last_height: Height,
    entry_count: usize,
    /// The latest height of each reference of each signer. The first lookup builds it.
    heights: OnceLock<HashMap<(ParticipantId, Reference), Height>>,
    /// The height and the start of each signer's segments, in order. The first lookup builds it.
    starts: OnceLock<HashMap<ParticipantId, Vec<(Height, Guard)>>>,
}

impl Run {
    /// Returns the height and the start of the first segment of `signer` above `height`.
    fn find_start(&self, signer: ParticipantId, height: Height) -> Option<(Height, Guard)> {
        let starts = self.starts.get_or_init(|| {
            let mut starts = HashMap::<_, Vec<_>>::new();
            for (height, segments) in &self.blocks {
                for &(signer, ref segment) in segments.iter() {
                    starts
                        .entry(signer)
                        .or_default()
                        .push((*height, segment.start));
                }
            }
            starts
        });
        let starts = starts.get(&signer)?;
        starts
            .get(starts.partition_point(|start| start.0 <= height))
            .copied()
    }

    fn find_height(&self, signer: ParticipantId, reference: Reference) -> Option<Height> {
        let heights = self.heights.get_or_init(|| {
            let mut heights = HashMap::with_capacity(self.entry_count);
            for (height, segments) in &self.blocks {
                for &(signer, ref segment) in segments.iter() {
                    let keys = segment
                        .references
                        .iter()
                        .map(|&reference| (signer, reference));
                    heights.extend(keys.map(|key| (key, *height)));
                }
            }
            heights
        });
        heights.get(&(signer, reference)).copied()
    }
}

/// Makes the cost of a lookup independent of the number of blocks. It is derived from the segments.
#[derive(Clone, Default)]
pub(crate) struct WindowIndex {
    /// Oldest first. The first can include blocks that have left the window. No lookup counts
    /// their entries, because a guard below such an entry is stale.
    runs: Vec<Arc<Run>>,
    /// The number of entries in the window, including those that repeat a reference.
    entry_count: usize,
}

impl WindowIndex {
    fn from_blocks(blocks: &RedBlackTreeMapSync<Height, StoredSegments>) -> Self {
        let mut index = Self::default();
        for (&height, segments) in blocks {
            index.insert_latest_block(height, segments);
        }
        index
    }

    fn insert_latest_block(&mut self, height: Height, segments: &StoredSegments) {
        let (mut blocks, mut entry_count) =
            (vec![(height, segments.clone())], count_entries(segments));
        self.entry_count += entry_count;
        // Merging runs of similar sizes rehashes each entry a logarithmic number of times.
        while let Some(previous) = self.runs.pop_if(|previous| {
            previous.entry_count <= 2 * entry_count
                && previous.entry_count + entry_count <= MAX_RUN_ENTRIES
        }) {
            blocks.splice(..0, previous.blocks.iter().cloned());
            entry_count += previous.entry_count;
        }
        self.runs.push(Arc::new(Run {
            blocks,
            last_height: height,
            entry_count,
            heights: OnceLock::new(),
            starts: OnceLock::new(),
        }));
    }

    fn remove_oldest_block(&mut self, height: Height, segments: &StoredSegments) {
        self.entry_count -= count_entries(segments);
        self.runs.retain(|run| run.last_height > height);
    }
}

/// One signer's entries above a guard.
pub(crate) enum UncheckedEntries<'a> {
    Segments(Vec<&'a Segment>),
    Indexed {
        index: &'a WindowIndex,
        signer: ParticipantId,
        guard_height: Height,
    },
}

impl UncheckedEntries<'_> {
    #[inline]
    pub fn contains(&self, reference: &Reference) -> bool {
        match self {
            Self::Segments(segments) => segments.iter().any(|segment| segment.contains(reference)),
            Self::Indexed {
                index,
                signer,
                guard_height,
            } => {
                let mut runs = index
                    .runs
                    .iter()
                    .rev()
                    .take_while(|run| run.last_height > *guard_height);
                runs.any(|run| run.find_height(*signer, *reference) > Some(*guard_height))
            }
        }
    }
}

/// The window after one block. Clones share their contents.
#[derive(Clone, Default)]
pub(crate) struct GuardWindow {
    /// The blocks that have entries.
    blocks: RedBlackTreeMapSync<Height, StoredSegments>,
    /// Absent while the window has at most [`GUARD_WINDOW_BLOCKS`] blocks by rule.
    index: Option<WindowIndex>,
}

impl GuardWindow {
    /// Returns the entries above `guard` in the log that ends at `end`, or the outcome of a batch
    /// whose guard fails.
    pub fn find_unchecked_entries(
        &self,
        signer: ParticipantId,
        end: Guard,
        guard: Guard,
    ) -> Result<UncheckedEntries<'_>, Outcome> {
        let mut position = end;
        let entries = if let Some(index) = &self.index {
            if end.height > guard.height {
                let runs = index.runs.iter();
                let first_segment = runs
                    .skip_while(|run| run.last_height <= guard.height)
                    .find_map(|run| run.find_start(signer, guard.height));
                position = first_segment
                    .filter(|(height, _)| self.blocks.contains_key(height))
                    .map_or(end, |(_, start)| start);
            }
            UncheckedEntries::Indexed {
                index,
                signer,
                guard_height: guard.height,
            }
        } else {
            let mut segments = Vec::new();
            while position.height > guard.height
                && let Some(block) = self.blocks.get(&position.height)
                && let Ok(index) = block.binary_search_by_key(&signer, |(signer, _)| *signer)
            {
                let (_, segment) = &block[index];
                segments.push(segment);
                position = segment.start;
            }
            UncheckedEntries::Segments(segments)
        };
        if position.height > guard.height {
            return Err(Outcome::StaleGuard);
        }
        if position.reference_count != guard.reference_count {
            return Err(Outcome::GuardMismatch);
        }
        Ok(entries)
    }

    /// Adds the block at `height`, which executed under `rules`, and removes the oldest blocks.
    pub fn append_block(
        &mut self,
        height: Height,
        mut segments: BlockSegments,
        rules: &ProtocolRules,
    ) {
        self.build_index(rules);
        if !segments.is_empty() {
            if self.index.is_some() {
                segments
                    .values_mut()
                    .for_each(|segment| drop(segment.index.take()));
            }
            let segments = Arc::from_iter(segments);
            if let Some(index) = &mut self.index {
                index.insert_latest_block(height, &segments);
            }
            self.blocks.insert_mut(height, segments);
        }
        while let Some((&oldest_height, oldest_segments)) = self.blocks.first() {
            match &mut self.index {
                Some(index) if index.entry_count > GUARD_WINDOW_REFERENCES => {
                    index.remove_oldest_block(oldest_height, oldest_segments);
                }
                None if height.0 - oldest_height.0 >= GUARD_WINDOW_BLOCKS => {}
                _ => break,
            }
            self.blocks.remove_mut(&oldest_height);
        }
    }

    /// Builds the index if `rules` need it. No later epoch has rules that do not.
    fn build_index(&mut self, rules: &ProtocolRules) {
        if rules.counts_window_references && self.index.is_none() {
            self.index = Some(WindowIndex::from_blocks(&self.blocks));
        }
    }

    pub fn encode(&self, output: &mut Vec<u8>) {
        write_varint(output, self.blocks.size() as u64);
        for (height, segments) in &self.blocks {
            height.encode(output);
            write_varint(output, segments.len() as u64);
            for (signer, segment) in segments.iter() {
                signer.encode(output);
                segment.start.encode(output);
                write_list(output, &segment.references);
            }
        }
    }

    /// Reads the window of an authenticated snapshot, whose next block executes under `rules`.
    pub fn decode(reader: &mut Reader, rules: &ProtocolRules) -> Result<Self, DecodeError> {
        let mut window = Self::default();
        for _ in 0..reader.read_count("guard window length", GUARD_WINDOW_REFERENCES)? {
            let (height, mut segments) = (reader.read()?, BlockSegments::new());
            for _ in 0..reader.read_count("reference segment count", MAX_BLOCK_TRANSFERS)? {
                let (signer, mut segment) = (reader.read()?, Segment::new(reader.read()?));
                segment.references = reader.read_list("reference count", MAX_BLOCK_TRANSFERS)?;
                segments.insert(signer, segment);
            }
            window.blocks.insert_mut(height, Arc::from_iter(segments));
        }
        window.build_index(rules);
        Ok(window)
    }
}

#[cfg(test)]
mod tests {
    use saltmarsh_types::ProtocolVersion;

    use super::*;

    fn read_resident_bytes() -> u64 {
        let status = std::fs::read_to_string("/proc/self/status").unwrap();
        let value = status.split("VmRSS:").nth(1).unwrap();
        let size_kib: u64 = value.split_whitespace().next().unwrap().parse().unwrap();
        size_kib << 10
    }

    #[test]
    fn window_of_blocks_with_one_entry_takes_under_400_bytes_per_entry() {
        // The process is shared, so the window must be large beside the memory of other tests.
        const BLOCK_COUNT: u64 = 1_000_000;
        let reference = format!("{:032}", 1).parse().unwrap();
        let (mut window, initial_bytes) = (GuardWindow::default(), read_resident_bytes());
        for height in (1..=BLOCK_COUNT).map(Height) {
            let mut segment = Segment::default();
            segment.append_reference(reference);
            let segments = BlockSegments::from([(ParticipantId(0), segment)]);
            window.append_block(height, segments, ProtocolVersion::LATEST.rules());
        }
        let entry_bytes = read_resident_bytes().saturating_sub(initial_bytes) / BLOCK_COUNT;
        assert!(entry_bytes < 400, "{entry_bytes} bytes per entry");
    }
}
