//! Builds, merges and prunes the files of the reference index, in about 2 MB of memory.

use std::cmp::Reverse;
use std::collections::binary_heap::PeekMut;
use std::collections::{BTreeSet, BinaryHeap};

use saltmarsh_types::{Batch, BatchContent, Height, Transfer};

use super::pages::{RunFile, RunWriter, get_temporary_path};
use super::{DIRECTORY, FAN_OUT_BITS, Run, RunError, compute_fingerprint, convert_to_option};
use crate::block_store::account_index::decode_contents;
use crate::block_store::archive::IndexKind;
use crate::{BlockStore, Result};

const ENTRIES_PER_STEP: u64 = 1 << 15;

impl BlockStore {
    /// Indexes the stored blocks, latest first, and removes the files of pruned blocks. One thread
    /// at a time may call this.
    ///
    /// `should_continue` is called between steps of a few milliseconds, and `false` ends the work.
    pub fn update_reference_index(&self, should_continue: impl FnMut() -> bool) -> Result<()> {
        let file_system = &self.0.directory.file_system;
        let names = file_system.list_directory(DIRECTORY)?;
        if names.is_empty() {
            file_system.create_directory(DIRECTORY)?;
        }
        let local_runs = names.iter().filter_map(|name| Run::parse_name(name));
        let slot_indexes = self
            .0
            .archive
            .list_index_files(IndexKind::Reference)
            .into_iter();
        let stored_runs = local_runs.chain(slot_indexes.flatten().map(Run::from_slot_index));
        let mut builder = IndexBuilder {
            store: self,
            stored_runs: stored_runs.collect(),
            should_continue,
        };
        builder.remove_unused_runs()?;
        let result = builder.build_missing_runs();
        result.and(file_system.remove_file(&get_temporary_path()))
    }
}

struct IndexBuilder<'a, F> {
    store: &'a BlockStore,
    /// The runs that had a file at the start of the update.
    stored_runs: BTreeSet<Run>,
    should_continue: F,
}

impl<F: FnMut() -> bool> IndexBuilder<'_, F> {
    /// Returns the largest stored run that contains all of `run`.
    fn find_covering_run(&self, run: Run) -> Option<Run> {
        Run::list_containing(run.first_height)
            .find(|other| other.level >= run.level && self.stored_runs.contains(other))
    }

    fn remove_run(&self, run: Run) -> Result<()> {
        self.store.0.archive.remove_index_file(&run.get_file_id())
    }

    /// Returns the height below which no file is needed.
    fn get_min_height(&self) -> Height {
        match self.store.has_archive() {
            true => Height(0),
            false => self.store.get_prune_height(),
        }
    }

    /// A crash after a merge leaves its inputs.
    fn remove_unused_runs(&self) -> Result<()> {
        let min_height = self.get_min_height().0;
        for &run in &self.stored_runs {
            if run.heights().end <= min_height || self.find_covering_run(run) != Some(run) {
                self.remove_run(run)?;
            }
        }
        Ok(())
    }

    /// Covers each range of available blocks with the largest runs that fit.
    fn build_missing_runs(&mut self) -> Result<()> {
        for range in self.store.list_available_ranges().into_iter().rev() {
            let start_height = self.get_min_height().max(*range.start()).0;
            let mut end_height = Run::from_height(range.end().next().0, 0).first_height;
            while end_height > start_height
                && (self.should_continue)()
                && let Some(run) = Run::list_containing(end_height - 1)
                    .find(|run| run.first_height >= start_height && run.heights().end == end_height)
            {
                convert_to_option(self.build_run(run))?;
                end_height = run.first_height;
            }
        }
        Ok(())
    }

    fn build_run(&mut self, run: Run) -> Result<(), RunError> {
        if self.find_covering_run(run).is_some() {
            return Ok(());
        }
        let Some(child_level) = run.level.checked_sub(1) else {
            return self.index_blocks(run);
        };
        let children: Vec<_> = run
            .heights()
            .step_by(1 << (run.offset_bits() - FAN_OUT_BITS))
            .map(|height| Run::from_height(height, child_level))
            .collect();
        for &child in children.iter().rev() {
            self.build_run(child)?;
        }
        self.merge_runs(&children, run)?;
        for child in children {
            self.remove_run(child)?;
        }
        Ok(())
    }

    fn check_cancellation(&mut self) -> Result<(), RunError> {
        match (self.should_continue)() {
            true => Ok(()),
            false => Err(RunError::Unavailable),
        }
    }

    fn index_blocks(&mut self, run: Run) -> Result<(), RunError> {
        let mut entries = Vec::new();
        for height in run.heights() {
            self.check_cancellation()?;
            let mut add_content = |content: &BatchContent| {
                let references = content
                    .transfers()
                    .iter()
                    .flat_map(Transfer::list_references);
                let fingerprints = references.map(compute_fingerprint);
                entries
                    .extend(fingerprints.map(|fingerprint| run.encode_entry(fingerprint, height)));
            };
            // Reading and decoding a block costs more than indexing it.
            if self.store.is_block_in_memory(Height(height)) {
                let block = self.store.get_uncached_block(Height(height))?.into_option();
                let batches = &block.ok_or(RunError::Unavailable)?.batches;
                batches.iter().map(Batch::content).for_each(add_content);
                continue;
            }
            let encoding = self.store.get_encoded_block(Height(height))?.into_option();
            let Some(Ok((contents, _))) = encoding.map(decode_contents) else {
                return Err(RunError::Unavailable);
            };
            contents.iter().for_each(&mut add_content);
        }
        entries.sort_unstable();
        entries.dedup();
        let mut writer = RunWriter::create(self.store, run)?;
        for entry in entries {
            writer.append_entry(entry)?;
        }
        Ok(writer.finish_file()?)
    }

    fn merge_runs(&mut self, children: &[Run], run: Run) -> Result<(), RunError> {
        let (mut inputs, mut heap) = (Vec::new(), BinaryHeap::new());
        for (index, &child) in children.iter().enumerate() {
            let mut input = MergeInput {
                file: RunFile::open(self.store, child)?,
                next_page_index: 0,
                entries: Vec::new().into_iter(),
            };
            heap.extend(input.read_entry(run)?.map(|entry| Reverse((entry, index))));
            inputs.push(input);
        }
        let (mut writer, mut entry_count) = (RunWriter::create(self.store, run)?, 0);
        while let Some(mut minimum) = heap.peek_mut() {
            let Reverse((entry, index)) = *minimum;
            writer.append_entry(entry)?;
            match inputs[index].read_entry(run)? {
                Some(next_entry) => *minimum = Reverse((next_entry, index)),
                None => _ = PeekMut::pop(minimum),
            }
            entry_count += 1;
            if entry_count % ENTRIES_PER_STEP == 0 {
                self.check_cancellation()?;
            }
        }
        Ok(writer.finish_file()?)
    }
}

struct MergeInput<'a> {
    file: RunFile<'a>,
    next_page_index: u64,
    entries: std::vec::IntoIter<u64>,
}

impl MergeInput<'_> {
    /// Returns the next entry, in the encoding of `output_run`.
    fn read_entry(&mut self, output_run: Run) -> Result<Option<u64>, RunError> {
        while self.entries.len() == 0 && self.next_page_index < self.file.page_count {
            self.entries = self.file.read_page(self.next_page_index)?.into_iter();
            self.next_page_index += 1;
        }
        Ok(self.entries.next().map(|entry| {
            let (fingerprint, height) = self.file.run.decode_entry(entry);
            output_run.encode_entry(fingerprint, height)
        }))
    }
}
