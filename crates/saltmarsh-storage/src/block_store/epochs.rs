//! Validator sets and permanent finalizations, each in its own immutable file.

use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use rangemap::RangeSet;
use saltmarsh_types::{Epoch, Finalization, Header, HeaderVersion, Height, ValidatorSet};

use super::commit::{ChainState, get_unit_range};
use super::lookup::{ReadError, ReadResult, convert_to_lookup};
use super::{BlockStore, Layer, Lookup, State};
use crate::Result;
use crate::envelope::{DataDirectory, Tag};

pub(super) const FINALIZATION_DIRECTORY: &str = "finalizations";
pub(super) const VALIDATOR_SET_DIRECTORY: &str = "validator-sets";
const FINALIZATION_TAG: Tag = b"SM1:FINL";
const VALIDATOR_SET_TAG: Tag = b"SM1:VALS";
const CHECKPOINT_SUFFIX: &str = ".checkpoint";
const EPOCH_SUFFIX: &str = ".epoch";
/// Largest number of checkpoint intervals that one search for a finalization examines.
const MAX_SEARCHED_INTERVALS: usize = 128;

/// The reason why a finalization is permanent.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum FinalizationKey {
    /// Its height divided by the checkpoint interval has this quotient. It is the first with that
    /// quotient or, where checkpoints are timed, the first with a new state root. The last one
    /// before a snapshot's gap replaces that.
    Checkpoint(u64),
    /// It is the last of this epoch.
    Epoch(u64),
}

impl FinalizationKey {
    fn get_path(self) -> String {
        match self {
            Self::Checkpoint(index) => {
                format!("{FINALIZATION_DIRECTORY}/{index:010}{CHECKPOINT_SUFFIX}")
            }
            Self::Epoch(epoch) => format!("{FINALIZATION_DIRECTORY}/{epoch:010}{EPOCH_SUFFIX}"),
        }
    }
}

fn get_validator_set_path(epoch: u64) -> String {
    format!("{VALIDATOR_SET_DIRECTORY}/{epoch:010}{EPOCH_SUFFIX}")
}

/// Returns the set of `epoch`, which is above 0, unless its file is missing or damaged.
pub(super) fn read_validator_set_file(
    directory: &DataDirectory,
    epoch: u64,
) -> Result<Option<ValidatorSet>> {
    directory.read_value(&get_validator_set_path(epoch), VALIDATOR_SET_TAG)
}

/// Like [`BlockStore::find_state_root_header`], for any source of headers.
pub fn find_state_root_header<E>(
    checkpoint_height: Height,
    delay_blocks: u64,
    get_header: impl Fn(Height) -> Result<Lookup<Header>, E>,
) -> Result<Lookup<Header>, E> {
    let mut height = checkpoint_height;
    loop {
        height.0 = height.0.saturating_add(delay_blocks);
        match get_header(height)? {
            Lookup::Available(header) if header.checkpoint_height < checkpoint_height => {}
            lookup => return Ok(lookup),
        }
    }
}

impl State {
    pub(super) fn add_validator_set(&mut self, validator_set: ValidatorSet) {
        let epoch = validator_set.epoch().0;
        if epoch > 0 && !self.chain.validator_set_epochs.contains(&epoch) {
            self.chain
                .validator_set_epochs
                .insert(get_unit_range(epoch));
            self.tail.validator_sets.insert(epoch, validator_set);
        }
    }

    pub(super) fn add_permanent_finalization(
        &mut self,
        key: FinalizationKey,
        finalization: Arc<Finalization>,
    ) {
        if let FinalizationKey::Epoch(epoch) = key {
            self.chain.finalization_epochs.insert(get_unit_range(epoch));
        }
        self.tail.add_finalization(key, finalization);
    }
}

impl BlockStore {
    /// Stores `validator_set` in memory. Call it before appending the block that announces the
    /// set, so that no flush covers that block without it.
    pub fn put_validator_set(&self, validator_set: ValidatorSet) {
        self.0.state.lock().add_validator_set(validator_set);
    }

    pub fn get_validator_set(&self, epoch: Epoch) -> Result<Lookup<ValidatorSet>> {
        let cached = self.0.cache.lock().get_validator_set(epoch);
        let result = cached.map(Ok).unwrap_or_else(|| {
            self.read_validator_set(epoch.0)
                .inspect(|set| self.0.cache.lock().insert_validator_set(set.clone()))
        });
        convert_to_lookup(result.map(|set| set.inherit_parameters(&self.0.genesis_validator_set)))
    }

    /// Returns the finalization of the last block of `epoch`, or [`Lookup::AboveTip`] if the
    /// epoch has not ended.
    pub fn get_epoch_finalization(&self, epoch: Epoch) -> Result<Lookup<Arc<Finalization>>> {
        convert_to_lookup(self.read_epoch_finalization(epoch.0))
    }

    /// Returns a permanent finalization at or after `height` and in the same epoch: the nearest,
    /// unless backfill omitted it. Returns [`Lookup::AboveTip`] if there is none and the epoch has
    /// not ended; use [`Self::get_latest_finalization`] then. Returns [`Lookup::Pruned`] if the header
    /// at `height` is pruned.
    pub fn find_permanent_finalization(&self, height: Height) -> Result<Lookup<Arc<Finalization>>> {
        convert_to_lookup(self.read_local_header(height.0).and_then(|header| {
            let indexes =
                self.get_interval_index(height)..=self.get_interval_index(self.get_tip().height);
            for index in indexes.take(MAX_SEARCHED_INTERVALS) {
                match self.read_checkpoint_of_chain(index)? {
                    Some(finalization) if finalization.header.epoch > header.epoch => break,
                    Some(finalization) if finalization.header.height >= height => {
                        return Ok(finalization);
                    }
                    _ => {}
                }
            }
            self.read_epoch_finalization(header.epoch.0)
        }))
    }

    /// Returns the finalization of checkpoint interval `index` if it is of the stored header. One of
    /// another header is from a reversed chain, and is removed.
    fn read_checkpoint_of_chain(&self, index: u64) -> Result<Option<Arc<Finalization>>> {
        let key = FinalizationKey::Checkpoint(index);
        let Some(finalization) = self.read_finalization(key)? else {
            return Ok(None);
        };
        let file_system = &self.0.directory.file_system;
        match convert_to_lookup(self.read_local_header(finalization.header.height.0))? {
            Lookup::Available(header) if header == finalization.header => Ok(Some(finalization)),
            Lookup::Available(_) if !file_system.is_read_only() => {
                file_system.remove_file(&key.get_path()).map(|()| None)
            }
            _ => Ok(None),
        }
    }

    /// Replaces each damaged checkpoint finalization with an intact one of `sources`, or else removes it.
    pub(super) fn repair_checkpoint_finalizations(&self, sources: &[&Self]) -> Result<()> {
        let directory = &self.0.directory;
        for index in directory.list_numbers(FINALIZATION_DIRECTORY, CHECKPOINT_SUFFIX)? {
            let key = FinalizationKey::Checkpoint(index);
            if self.read_finalization(key)?.is_some() {
                continue;
            }
            directory.file_system.remove_file(&key.get_path())?;
            for source in sources {
                if let Some(finalization) = source.read_finalization(key)?
                    && self.get_header(finalization.header.height)?
                        == Lookup::Available(finalization.header.clone())
                {
                    self.backfill_finalization(finalization)?;
                }
            }
        }
        directory.file_system.sync_directory(FINALIZATION_DIRECTORY)
    }

    /// Removes the finalizations above the tip that no commit covers. A crash or a backup of a
    /// running validator leaves them, and a restart with data loss can reverse their blocks.
    pub(super) fn remove_uncommitted_finalizations(&self, chain: &ChainState) -> Result<()> {
        let directory = &self.0.directory;
        let indexes = directory
            .list_numbers(FINALIZATION_DIRECTORY, CHECKPOINT_SUFFIX)?
            .into_iter();
        let indexes = indexes.filter(|&index| index >= self.get_interval_index(chain.tip.height));
        let epochs = directory
            .list_numbers(FINALIZATION_DIRECTORY, EPOCH_SUFFIX)?
            .into_iter();
        let epochs = epochs.filter(|epoch| !chain.finalization_epochs.contains(epoch));
        for key in
            (indexes.map(FinalizationKey::Checkpoint)).chain(epochs.map(FinalizationKey::Epoch))
        {
            let finalization = self.read_finalization(key)?;
            if finalization
                .is_some_and(|finalization| finalization.header.height > chain.tip.height)
            {
                directory.file_system.remove_file(&key.get_path())?;
                directory
                    .file_system
                    .sync_directory(FINALIZATION_DIRECTORY)?;
            }
        }
        Ok(())
    }

    /// Returns the permanent finalization of the checkpoint interval that contains `height`.
    /// [`Lookup::Missing`] is not damage: catch-up stores no finalization for most intervals.
    pub fn get_checkpoint_finalization(&self, height: Height) -> Result<Lookup<Arc<Finalization>>> {
        let key = FinalizationKey::Checkpoint(self.get_interval_index(height));
        let file = self.0.directory.file_system.open_file(&key.get_path())?;
        Ok(match (self.read_finalization(key)?, file) {
            (Some(finalization), _) => Lookup::Available(finalization),
            (None, Some(_)) => Lookup::Corrupt,
            (None, None) => Lookup::Missing,
        })
    }

    fn get_interval_index(&self, height: Height) -> u64 {
        height.0 / self.0.checkpoint_schedule.interval_blocks
    }

    /// Whether the block rate can make checkpoints rarer than intervals at `header`.
    fn has_timed_checkpoints(&self, header: &Header) -> bool {
        header.version != HeaderVersion::V1 && self.0.checkpoint_schedule.is_timed()
    }

    /// Whether a validator that followed the chain would keep a finalization in the checkpoint
    /// interval that contains `height`. It is `true` if the headers that decide it are unavailable.
    pub fn expects_checkpoint_finalization(&self, height: Height) -> Result<bool> {
        let interval_blocks = self.0.checkpoint_schedule.interval_blocks;
        let start = self.get_interval_index(height) * interval_blocks;
        let [before, last] =
            [start, start + interval_blocks].map(|end| self.get_header(Height(end).previous()));
        Ok(before?
            .into_option()
            .zip(last?.into_option())
            .is_none_or(|(before, last)| {
                !self.has_timed_checkpoints(&before)
                    || last.checkpoint_height > before.checkpoint_height
            }))
    }

    /// Returns the first header whose `checkpoint_height` is at least `checkpoint_height`.
    pub fn find_state_root_header(&self, checkpoint_height: Height) -> Result<Lookup<Header>> {
        let delay_blocks = self.0.checkpoint_schedule.delay_blocks;
        find_state_root_header(checkpoint_height, delay_blocks, |height| {
            self.get_header(height)
        })
    }

    /// Returns the key under which `finalization` can be permanent.
    pub(super) fn get_finalization_key(&self, finalization: &Finalization) -> FinalizationKey {
        let header = &finalization.header;
        if header.is_epoch_boundary() {
            FinalizationKey::Epoch(header.epoch.0)
        } else {
            FinalizationKey::Checkpoint(self.get_interval_index(header.height))
        }
    }

    /// Applies the retention rules to the `finalization` of an appended block.
    pub(super) fn record_finalization(&self, state: &mut State, finalization: Arc<Finalization>) {
        let previous = state.chain.finalization.as_ref();
        let previous = previous.map_or(&self.0.genesis_header, |previous| &previous.header);
        let (header, previous_height) = (&finalization.header, previous.height);
        let key = self.get_finalization_key(&finalization);
        let is_permanent = match key {
            FinalizationKey::Checkpoint(_) if self.has_timed_checkpoints(header) => {
                header.checkpoint_height > previous.checkpoint_height
            }
            FinalizationKey::Checkpoint(index) => index > self.get_interval_index(previous_height),
            FinalizationKey::Epoch(epoch) => !state.chain.finalization_epochs.contains(&epoch),
        };
        if is_permanent {
            state.add_permanent_finalization(key, finalization.clone());
        }
        if finalization.header.height > previous_height {
            state.chain.finalization = Some(finalization);
        }
    }

    /// Returns the finalization under `key`, or `None` if it is missing or damaged.
    pub(super) fn read_finalization(
        &self,
        key: FinalizationKey,
    ) -> Result<Option<Arc<Finalization>>> {
        if let Some(finalization) = self
            .0
            .state
            .lock()
            .find_unflushed(|layer| layer.finalizations.get(&key))
        {
            return Ok(Some(finalization));
        }
        Ok(self
            .0
            .directory
            .read_value(&key.get_path(), FINALIZATION_TAG)?
            .map(Arc::new))
    }

    pub(super) fn read_epoch_finalization(&self, epoch: u64) -> ReadResult<Arc<Finalization>> {
        self.read_epoch_value(
            epoch,
            epoch.saturating_add(1),
            |chain| &mut chain.finalization_epochs,
            || self.read_finalization(FinalizationKey::Epoch(epoch)),
        )
    }

    /// Returns the validator set of `epoch`, ignoring the cache.
    pub(super) fn read_validator_set(&self, epoch: u64) -> ReadResult<ValidatorSet> {
        if epoch == 0 {
            return Ok(self.0.genesis_validator_set.clone());
        }
        self.read_epoch_value(
            epoch,
            epoch,
            |chain| &mut chain.validator_set_epochs,
            || {
                if let Some(validator_set) = self
                    .0
                    .state
                    .lock()
                    .find_unflushed(|layer| layer.validator_sets.get(&epoch))
                {
                    return Ok(Some(validator_set));
                }
                self.0
                    .directory
                    .read_value(&get_validator_set_path(epoch), VALIDATOR_SET_TAG)
            },
        )
    }

    /// Calls `read_value` if the set that `select_stored` returns has `epoch`, and removes `epoch`
    /// if the value is damaged. The value exists once the chain reaches `first_known_epoch`.
    fn read_epoch_value<T>(
        &self,
        epoch: u64,
        first_known_epoch: u64,
        select_stored: fn(&mut ChainState) -> &mut RangeSet<u64>,
        read_value: impl FnOnce() -> Result<Option<T>>,
    ) -> ReadResult<T> {
        {
            let chain = &mut self.0.state.lock().chain;
            if !select_stored(chain).contains(&epoch) {
                return Err(if first_known_epoch > chain.get_current_epoch() {
                    ReadError::AboveTip
                } else {
                    ReadError::Missing
                });
            }
        }
        read_value()?.ok_or_else(|| {
            select_stored(&mut self.0.state.lock().chain).remove(get_unit_range(epoch));
            ReadError::Corrupt
        })
    }

    /// Restores the missing epoch finalizations and validator sets whose files are readable again.
    pub(super) fn recheck_epoch_files(&self) -> Result<()> {
        let missing = self.list_missing_ranges();
        let list_epochs = |ranges: Vec<RangeInclusive<Epoch>>| {
            let ranges = ranges.into_iter();
            ranges.flat_map(|epochs| epochs.start().0..=epochs.end().0)
        };
        // A file that no commit has covered can belong to a reversed chain.
        for epoch in list_epochs(missing.epoch_finalizations) {
            if let Some(finalization) = self.read_finalization(FinalizationKey::Epoch(epoch))? {
                let header = &finalization.header;
                let stored = convert_to_lookup(self.read_local_header(header.height.0))?;
                // A window is pruned only after its transitions were read from these files.
                if stored == Lookup::Pruned || stored == Lookup::Available(header.clone()) {
                    let chain = &mut self.0.state.lock().chain;
                    chain.finalization_epochs.insert(get_unit_range(epoch));
                }
            }
        }
        for epoch in list_epochs(missing.validator_sets) {
            let (directory, path) = (&self.0.directory, get_validator_set_path(epoch));
            if let Some(set) = directory.read_value::<ValidatorSet>(&path, VALIDATOR_SET_TAG)? {
                let boundary = self.get_epoch_finalization(Epoch(epoch - 1))?.into_option();
                let header = boundary.map_or_else(|| self.get_tip(), |last| last.header.clone());
                if header.next_validator_set == set.digest() {
                    let chain = &mut self.0.state.lock().chain;
                    chain.validator_set_epochs.insert(get_unit_range(epoch));
                }
            }
        }
        Ok(())
    }

    pub(super) fn write_epoch_files(&self, layer: &Layer) -> Result<()> {
        for (&epoch, validator_set) in &layer.validator_sets {
            self.0.directory.write_value(
                &get_validator_set_path(epoch),
                VALIDATOR_SET_TAG,
                validator_set,
            )?;
            self.0
                .cache
                .lock()
                .insert_validator_set(validator_set.clone());
        }
        for (key, finalization) in &layer.finalizations {
            self.0.directory.write_value(
                &key.get_path(),
                FINALIZATION_TAG,
                finalization.as_ref(),
            )?;
        }
        Ok(())
    }

    /// Returns the paths of the intact checkpoint finalizations at `heights`.
    pub(super) fn list_checkpoint_paths(&self, heights: Range<u64>) -> Result<Vec<String>> {
        let mut paths = Vec::new();
        let first_index = self.get_interval_index(Height(heights.start));
        for index in first_index..=self.get_interval_index(Height(heights.end - 1)) {
            let key = FinalizationKey::Checkpoint(index);
            if let Some(finalization) = self.read_finalization(key)?
                && heights.contains(&finalization.header.height.0)
            {
                paths.push(key.get_path());
            }
        }
        Ok(paths)
    }

    /// Removes the checkpoint finalizations whose blocks are at `heights`.
    pub(super) fn remove_checkpoint_finalizations(&self, heights: &[Height]) -> Result<()> {
        let file_system = &self.0.directory.file_system;
        for &height in heights {
            let key = FinalizationKey::Checkpoint(self.get_interval_index(height));
            file_system.remove_file(&key.get_path())?;
        }
        file_system.sync_directory(FINALIZATION_DIRECTORY)
    }

    /// Returns the paths of the checkpoint finalizations from `min_height` on, and those of the
    /// transitions that end `first_epoch` or a later one.
    pub(super) fn list_epoch_paths_from(
        &self,
        min_height: Height,
        first_epoch: u64,
    ) -> Result<Vec<String>> {
        let list_numbers = |directory, suffix, min_number| -> Result<_> {
            let numbers = self
                .0
                .directory
                .list_numbers(directory, suffix)?
                .into_iter();
            Ok(numbers.filter(move |&number| number >= min_number))
        };
        let (mut paths, min_index) = (Vec::new(), self.get_interval_index(min_height));
        for index in list_numbers(FINALIZATION_DIRECTORY, CHECKPOINT_SUFFIX, min_index)? {
            let key = FinalizationKey::Checkpoint(index);
            let finalization = self.read_finalization(key)?;
            if finalization.is_none_or(|finalization| finalization.header.height >= min_height) {
                paths.push(key.get_path());
            }
        }
        let epochs = list_numbers(FINALIZATION_DIRECTORY, EPOCH_SUFFIX, first_epoch)?;
        paths.extend(epochs.map(|epoch| FinalizationKey::Epoch(epoch).get_path()));
        let epochs = list_numbers(VALIDATOR_SET_DIRECTORY, EPOCH_SUFFIX, first_epoch + 1)?;
        paths.extend(epochs.map(get_validator_set_path));
        Ok(paths)
    }

    /// Returns the highest intact finalization in the directory that is below `end_height`.
    pub(super) fn read_last_permanent_finalization(
        &self,
        end_height: Height,
    ) -> Result<Option<Arc<Finalization>>> {
        let read_last = |suffix, build_key: fn(u64) -> FinalizationKey| {
            let numbers = self
                .0
                .directory
                .list_numbers(FINALIZATION_DIRECTORY, suffix)?;
            numbers
                .into_iter()
                .rev()
                .filter_map(|number| self.read_finalization(build_key(number)).transpose())
                .find(|result| !matches!(result, Ok(last) if last.header.height >= end_height))
                .transpose()
        };
        let candidates = [
            read_last(CHECKPOINT_SUFFIX, FinalizationKey::Checkpoint)?,
            read_last(EPOCH_SUFFIX, FinalizationKey::Epoch)?,
        ];
        Ok(candidates
            .into_iter()
            .flatten()
            .max_by_key(|finalization| finalization.header.height))
    }

    /// Sets the stored epochs of `chain` from the directory listings.
    pub(super) fn restore_stored_epochs(&self, chain: &mut ChainState) -> Result<()> {
        for (directory, epochs) in [
            (FINALIZATION_DIRECTORY, &mut chain.finalization_epochs),
            (VALIDATOR_SET_DIRECTORY, &mut chain.validator_set_epochs),
        ] {
            *epochs = self
                .0
                .directory
                .list_numbers(directory, EPOCH_SUFFIX)?
                .into_iter()
                .map(get_unit_range)
                .collect();
        }
        Ok(())
    }
}
