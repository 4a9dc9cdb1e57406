//! The record's index from fingerprints to payment IDs: a log-structured merge tree.
//!
//! Each insertion adds an immutable run, and advances the merges in proportion to its own size.
//! A row's checksum covers the random ID of its run, so a missing or outdated row is an error and
//! never hides an entry.

use std::ops::Range;

use foldhash::HashMap;
use rusqlite::{Connection, params};
use saltmarsh_types::codec::write_list;
use saltmarsh_types::{Decode, DecodeError, Encode, Reader, impl_struct_codec};

use super::database::DatabaseError;

pub(super) const FINGERPRINT_BITS: u32 = 56;
/// A fingerprint, then a payment ID.
const ENTRY_BYTES: usize = 12;
const MEAN_BUCKET_ENTRIES: u64 = 64;
/// With 12 bits per entry, about 1% of the lookups in a run read a bucket in vain.
const FILTER_WORDS_PER_BUCKET: u64 = 12;
const FILTER_BITS_PER_ENTRY: u32 = 5;
/// A group is a row with a Bloom filter, followed by a row for each of the filter's buckets.
const BUCKETS_PER_GROUP: u64 = 32;
const FILTER_WORDS_PER_GROUP: u64 = BUCKETS_PER_GROUP * FILTER_WORDS_PER_BUCKET;
const RUNS_PER_MERGE: usize = 4;
/// A merge thus ends before half of the inputs of the next one on its level exist.
const MERGED_ENTRIES_PER_INSERTION: u64 = 2;
/// 200 MB, which cover 134 million entries.
const MAX_CACHED_FILTERS: usize = 1 << 16;

type Result<T, E = DatabaseError> = std::result::Result<T, E>;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Entry {
    pub fingerprint: u64,
    pub payment_id: u64,
}

impl Entry {
    fn to_bytes(self) -> [u8; ENTRY_BYTES] {
        let value = u128::from(self.payment_id) << FINGERPRINT_BITS | u128::from(self.fingerprint);
        std::array::from_fn(|index| value.to_le_bytes()[index])
    }

    fn from_bytes(bytes: &[u8; ENTRY_BYTES]) -> Self {
        let mut padded = [0; 16];
        padded[..ENTRY_BYTES].copy_from_slice(bytes);
        let value = u128::from_le_bytes(padded);
        Self {
            fingerprint: (value % (1 << FINGERPRINT_BITS)) as u64,
            payment_id: (value >> FINGERPRINT_BITS) as u64,
        }
    }
}

/// Entries in buckets of equal fingerprint ranges.
#[derive(Clone, Copy)]
struct Run {
    id: u64,
    first_row_id: u64,
    entry_count: u64,
}

impl_struct_codec!(Run {
    id,
    first_row_id,
    entry_count
});

fn compute_filter_mask(fingerprint: u64) -> u64 {
    (0..FILTER_BITS_PER_ENTRY).fold(0, |mask, index| {
        mask | 1 << ((fingerprint >> (6 * index)) % 64)
    })
}

impl Run {
    fn level(self) -> u32 {
        self.entry_count.max(1).ilog(RUNS_PER_MERGE as u64)
    }

    fn bucket_count(self) -> u64 {
        self.entry_count.div_ceil(MEAN_BUCKET_ENTRIES)
    }

    fn group_count(self) -> u64 {
        self.bucket_count().div_ceil(BUCKETS_PER_GROUP)
    }

    fn row_ids(self) -> Range<u64> {
        self.first_row_id..self.first_row_id + self.group_count() + self.bucket_count()
    }

    fn get_word_index(self, fingerprint: u64) -> u64 {
        let word_count = self.bucket_count() * FILTER_WORDS_PER_BUCKET;
        ((u128::from(fingerprint) * u128::from(word_count)) >> FINGERPRINT_BITS) as u64
    }

    fn get_bucket_index(self, fingerprint: u64) -> u64 {
        self.get_word_index(fingerprint) / FILTER_WORDS_PER_BUCKET
    }

    fn get_bucket_indexes(self, group_index: u64) -> Range<u64> {
        let start = group_index * BUCKETS_PER_GROUP;
        start..self.bucket_count().min(start + BUCKETS_PER_GROUP)
    }

    fn get_fingerprints(self, group_index: u64) -> Range<u64> {
        let Range { start, end } = self.get_bucket_indexes(group_index);
        let get_first_fingerprint = |bucket_index| {
            (u128::from(bucket_index) << FINGERPRINT_BITS).div_ceil(self.bucket_count().into())
                as u64
        };
        get_first_fingerprint(start)..get_first_fingerprint(end)
    }

    fn get_filter_row_id(self, group_index: u64) -> u64 {
        self.first_row_id + group_index * (BUCKETS_PER_GROUP + 1)
    }

    fn get_bucket_row_id(self, bucket_index: u64) -> u64 {
        self.first_row_id + bucket_index + bucket_index / BUCKETS_PER_GROUP + 1
    }

    fn compute_checksum(self, row_id: u64, data: &[u8]) -> u32 {
        let mut hasher = crc32fast::Hasher::new();
        for part in [&self.id.to_le_bytes(), &row_id.to_le_bytes(), data] {
            hasher.update(part);
        }
        hasher.finalize()
    }

    fn read_row(self, connection: &Connection, row_id: u64) -> Result<Vec<u8>> {
        let mut statement =
            connection.prepare_cached("SELECT checksum, data FROM runs WHERE id = ?1")?;
        let (checksum, data): (u32, Vec<u8>) =
            statement.query_row([row_id.cast_signed()], |row| row.try_into())?;
        if checksum != self.compute_checksum(row_id, &data) {
            return Err(
                DecodeError::invalid("checksum", "it differs from that of the run's row").into(),
            );
        }
        Ok(data)
    }

    fn write_row(self, connection: &Connection, row_id: u64, data: &[u8]) -> Result<()> {
        let parameters = params![
            row_id.cast_signed(),
            self.compute_checksum(row_id, data),
            data
        ];
        let mut statement = connection.prepare_cached("REPLACE INTO runs VALUES (?1, ?2, ?3)")?;
        statement.execute(parameters)?;
        Ok(())
    }

    /// Appends the entries with one of `fingerprints` to `output`.
    fn read_entries(
        self,
        connection: &Connection,
        fingerprints: &Range<u64>,
        output: &mut Vec<Entry>,
    ) -> Result<()> {
        let first_index = self.get_bucket_index(fingerprints.start);
        for bucket_index in first_index..=self.get_bucket_index(fingerprints.end - 1) {
            let bucket = self.read_row(connection, self.get_bucket_row_id(bucket_index))?;
            let entries = bucket.as_chunks().0.iter().map(Entry::from_bytes);
            output.extend(entries.filter(|entry| fingerprints.contains(&entry.fingerprint)));
        }
        Ok(())
    }

    /// `entries` are sorted, and include all those of the group.
    fn write_group(
        self,
        connection: &Connection,
        group_index: u64,
        entries: &[Entry],
    ) -> Result<()> {
        let (mut filter, mut buckets) = (Vec::new(), Vec::new());
        for bucket_index in self.get_bucket_indexes(group_index) {
            let [start, end] = [bucket_index, bucket_index + 1].map(|index| {
                entries.partition_point(|entry| self.get_bucket_index(entry.fingerprint) < index)
            });
            let (mut words, mut bucket) = ([0; FILTER_WORDS_PER_BUCKET as usize], Vec::new());
            for entry in &entries[start..end] {
                let word_index = self.get_word_index(entry.fingerprint) % FILTER_WORDS_PER_BUCKET;
                words[word_index as usize] |= compute_filter_mask(entry.fingerprint);
                bucket.extend(entry.to_bytes());
            }
            filter.extend(words.map(u64::to_le_bytes).as_flattened());
            buckets.push((self.get_bucket_row_id(bucket_index), bucket));
        }
        self.write_row(connection, self.get_filter_row_id(group_index), &filter)?;
        let mut buckets = buckets.into_iter();
        buckets.try_for_each(|(row_id, bucket)| self.write_row(connection, row_id, &bucket))
    }
}

/// Lookups use the inputs until the output is complete.
struct Merge {
    inputs: Vec<Run>,
    output: Run,
    written_group_count: u64,
}

impl Encode for Merge {
    fn encode(&self, output: &mut Vec<u8>) {
        write_list(output, &self.inputs);
        self.output.encode(output);
        self.written_group_count.encode(output);
    }
}

impl Decode for Merge {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(Self {
            inputs: reader.read_list("input count", RUNS_PER_MERGE)?,
            output: reader.read()?,
            written_group_count: reader.read()?,
        })
    }
}

impl Merge {
    /// Writes up to `group_count` groups. Returns whether the output has replaced the inputs.
    fn write_groups(&mut self, connection: &Connection, group_count: u64) -> Result<bool> {
        let group_indexes = self.written_group_count..self.output.group_count();
        for group_index in group_indexes.take(group_count as usize) {
            let (fingerprints, mut entries) =
                (self.output.get_fingerprints(group_index), Vec::new());
            for input in &self.inputs {
                input.read_entries(connection, &fingerprints, &mut entries)?;
            }
            entries.sort();
            self.output.write_group(connection, group_index, &entries)?;
            self.written_group_count += 1;
        }
        if self.written_group_count < self.output.group_count() {
            return Ok(false);
        }
        for Range { start, end } in self.inputs.iter().map(|input| input.row_ids()) {
            let sql = "DELETE FROM runs WHERE id >= ?1 AND id < ?2";
            connection.execute(sql, [start, end].map(u64::cast_signed))?;
        }
        Ok(true)
    }
}

/// Verified Bloom filters. A run never changes, so they stay valid whatever happens to the file.
#[derive(Default)]
pub(super) struct FilterCache {
    /// By run ID and group index.
    filters: HashMap<u64, HashMap<u64, Vec<u8>>>,
    filter_count: usize,
}

impl FilterCache {
    /// Evicts the filters of the runs that `index` lacks.
    pub fn retain_runs(&mut self, index: &Index) {
        self.filters
            .retain(|&id, _| index.list_runs().any(|run| run.id == id));
        self.filter_count = self.filters.values().map(HashMap::len).sum();
    }

    fn may_contain(&mut self, connection: &Connection, run: Run, fingerprint: u64) -> Result<bool> {
        let (word_index, mask) = (
            run.get_word_index(fingerprint),
            compute_filter_mask(fingerprint),
        );
        let group_index = word_index / FILTER_WORDS_PER_GROUP;
        let is_match = |filter: &[u8]| {
            let word = filter
                .as_chunks()
                .0
                .get((word_index % FILTER_WORDS_PER_GROUP) as usize);
            word.is_none_or(|&word| u64::from_le_bytes(word) & mask == mask)
        };
        let filters = self.filters.entry(run.id).or_default();
        if let Some(filter) = filters.get(&group_index) {
            return Ok(is_match(filter));
        }
        let filter = run.read_row(connection, run.get_filter_row_id(group_index))?;
        let result = is_match(&filter);
        if self.filter_count < MAX_CACHED_FILTERS {
            self.filter_count += 1;
            filters.insert(group_index, filter);
        }
        Ok(result)
    }
}

/// The description of the index, which the record's root stores.
#[derive(Default)]
pub(super) struct Index {
    next_row_id: u64,
    /// Excludes the inputs of `merges`.
    runs: Vec<Run>,
    merges: Vec<Merge>,
}

impl Encode for Index {
    fn encode(&self, output: &mut Vec<u8>) {
        self.next_row_id.encode(output);
        write_list(output, &self.runs);
        write_list(output, &self.merges);
    }
}

impl Decode for Index {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(Self {
            next_row_id: reader.read()?,
            runs: reader.read_list("run count", reader.remaining())?,
            merges: reader.read_list("merge count", reader.remaining())?,
        })
    }
}

impl Index {
    fn list_runs(&self) -> impl Iterator<Item = Run> {
        let inputs = self.merges.iter().flat_map(|merge| &merge.inputs);
        self.runs.iter().chain(inputs).copied()
    }

    /// Returns the entries with `fingerprint`, in the order of their payment IDs.
    pub fn find_entries(
        &self,
        connection: &Connection,
        cache: &mut FilterCache,
        fingerprint: u64,
    ) -> Result<Vec<Entry>> {
        let mut entries = Vec::new();
        for run in self.list_runs() {
            if cache.may_contain(connection, run, fingerprint)? {
                run.read_entries(connection, &(fingerprint..fingerprint + 1), &mut entries)?;
            }
        }
        entries.sort_unstable();
        Ok(entries)
    }

    pub fn insert_entries(
        &mut self,
        connection: &Connection,
        mut entries: Vec<Entry>,
    ) -> Result<()> {
        if entries.is_empty() {
            return Ok(());
        }
        entries.sort_unstable();
        let run = self.allocate_run(entries.len() as u64);
        for group_index in 0..run.group_count() {
            run.write_group(connection, group_index, &entries)?;
        }
        self.add_run(run);
        for mut merge in std::mem::take(&mut self.merges) {
            match merge
                .write_groups(connection, MERGED_ENTRIES_PER_INSERTION * run.group_count())?
            {
                true => self.add_run(merge.output),
                false => self.merges.push(merge),
            }
        }
        Ok(())
    }

    fn allocate_run(&mut self, entry_count: u64) -> Run {
        let run = Run {
            id: rand::random(),
            first_row_id: self.next_row_id,
            entry_count,
        };
        self.next_row_id = run.row_ids().end;
        run
    }

    /// Starts a merge if `run` fills its level.
    fn add_run(&mut self, run: Run) {
        self.runs.push(run);
        let (inputs, others): (Vec<Run>, _) = self
            .runs
            .iter()
            .partition(|other| other.level() == run.level());
        if inputs.len() == RUNS_PER_MERGE {
            let output = self.allocate_run(inputs.iter().map(|input| input.entry_count).sum());
            self.runs = others;
            self.merges.push(Merge {
                inputs,
                output,
                written_group_count: 0,
            });
        }
    }
}
