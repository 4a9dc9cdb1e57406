//! Makes the archive contain the permanent finalizations of this chain, and none of a reversed one.

use saltmarsh_types::{
    Decode, Encode, Finalization, Header, Height, Transition, VerifiedFinalization,
};

use super::upload::{Upload, ignore_archive_error};
use crate::block_store::archive::identity::{
    build_later_chain_error, has_restart_below, record_restart,
};
use crate::block_store::archive::window::{
    FINALIZATION_SUFFIX, TOMBSTONE, TRANSITION_SUFFIX, get_directory, get_object_name,
};
use crate::block_store::commit::get_unit_range;
use crate::block_store::lookup::{ReadError, ReadResult};
use crate::{Lookup, Result, StorageError};

/// Whether `header`, of another chain, is later than `tip`. After a restart, the timestamps of the
/// current chain are the earlier ones for a while, and so are its views if release 0.3.0 planned it.
fn is_later(header: &Header, tip: &Header) -> bool {
    header.view > tip.view || header.timestamp_ms > tip.timestamp_ms
}

impl Upload {
    /// Stores the permanent finalizations of the consecutive `headers` in ascending order, and
    /// returns the heights of those that do not end an epoch.
    pub fn store_certificates(&mut self, headers: &[Header]) -> ReadResult<Vec<Height>> {
        let interval_blocks = self.store.0.checkpoint_schedule.interval_blocks;
        let (mut checkpoint_finalization, mut checkpoint_heights) = (None, Vec::new());
        for (index, header) in headers.iter().enumerate() {
            if index == 0 || header.height.0.is_multiple_of(interval_blocks) {
                let lookup = self.store.get_checkpoint_finalization(header.height)?;
                checkpoint_finalization = lookup.into_option();
            }
            let finalization = match header.is_epoch_boundary() {
                true => Some(self.store.read_epoch_finalization(header.epoch.0)?),
                false => checkpoint_finalization.take_if(|stored| stored.header == *header),
            };
            if let Some(finalization) = finalization {
                self.store_finalization(&finalization)?;
                checkpoint_heights.extend((!header.is_epoch_boundary()).then_some(header.height));
            }
        }
        Ok(checkpoint_heights)
    }

    /// Another validator may have stored a certificate with other signers, which is as good.
    fn store_finalization(&mut self, finalization: &Finalization) -> ReadResult<()> {
        let header = &finalization.header;
        let validators = self.store.get_validator_set(header.epoch)?.into_option();
        let validators = validators.ok_or(ReadError::Missing)?;
        let get_name = |suffix| get_object_name(&get_unit_range(header.height.0), suffix);
        if header.is_epoch_boundary() {
            let transition = Transition {
                finalization: finalization.clone(),
                next_validators: self.store.read_validator_set(header.epoch.next().0)?,
            };
            self.store_valid_object(
                &get_name(TRANSITION_SUFFIX),
                transition.to_bytes().into(),
                |stored| {
                    Transition::from_bytes(stored).is_ok_and(|stored| {
                        stored.finalization.header == *header && stored.verify(&validators).is_ok()
                    })
                },
            )?;
        }
        Ok(self.store_valid_object(
            &get_name(FINALIZATION_SUFFIX),
            finalization.to_bytes().into(),
            |stored| {
                Finalization::from_bytes(stored).is_ok_and(|stored| {
                    stored.header == *header
                        && VerifiedFinalization::new(&stored, &validators).is_ok()
                })
            },
        )?)
    }

    /// Replaces the certificates of blocks that a restart with data loss has reversed with
    /// tombstones, and returns whether there were any. The writer repeats this for a window with an
    /// unreadable certificate.
    pub fn withdraw_reversed_certificates(&mut self) -> Result<bool> {
        let (mut certificates, mut has_failed_read) = (Vec::new(), false);
        for height in self.window.list_finalization_heights() {
            let lookup = ignore_archive_error(self.window.get_finalization(height))?;
            has_failed_read |= lookup.is_none();
            let finalization = lookup.and_then(Lookup::into_option);
            certificates.push((height, FINALIZATION_SUFFIX, finalization));
        }
        for height in self.window.list_transition_heights() {
            let lookup = ignore_archive_error(self.window.get_transition(height))?;
            has_failed_read |= lookup.is_none();
            let transition = lookup.and_then(Lookup::into_option);
            let finalization = transition.map(|transition| transition.finalization);
            certificates.push((height, TRANSITION_SUFFIX, finalization));
        }
        let is_unchecked = has_failed_read && has_restart_below(&*self.objects, self.heights.end)?;
        let mut has_withdrawn = false;
        for (height, suffix, finalization) in certificates {
            if let Some(finalization) = finalization
                && self.is_reversed(&finalization)?
            {
                let name = get_object_name(&get_unit_range(height.0), suffix);
                // Another validator may have replaced the object meanwhile.
                self.store_valid_object(&name, TOMBSTONE.into(), |stored| {
                    !stored.starts_with(&finalization.to_bytes())
                })?;
                has_withdrawn = true;
            }
        }
        let heights = &mut self
            .store
            .0
            .state
            .lock()
            .archive
            .unchecked_certificate_heights;
        match is_unchecked {
            true => heights.insert(self.heights.clone()),
            false => heights.remove(self.heights.clone()),
        }
        Ok(has_withdrawn)
    }

    pub fn has_unchecked_certificate(&self) -> bool {
        let archive = &self.store.0.state.lock().archive;
        archive
            .unchecked_certificate_heights
            .overlaps(&self.heights)
    }

    /// Whether `finalization` is of a block that cannot be in this chain, and not merely damaged.
    /// Fails if it is this store's chain that appears to be reversed.
    fn is_reversed(&mut self, finalization: &Finalization) -> Result<bool> {
        let (header, tip) = (&finalization.header, self.store.get_tip());
        if let Some(restart) = self.store.find_reversing_block(header)? {
            let is_intact = self.is_intact(finalization)?;
            // Another block would not show which chain is the current one.
            if is_intact && restart.leader_state.is_empty() {
                record_restart(&self.store, &*self.objects, &restart)?;
            }
            return Ok(is_intact);
        }
        let stored = self.store.get_header(header.height)?.into_option();
        let is_conflicting = match header.height > tip.height {
            true => header.view <= tip.view || header.timestamp_ms < tip.timestamp_ms,
            false => stored.as_ref().is_some_and(|stored| stored != header),
        };
        if !is_conflicting || !self.is_intact(finalization)? {
            return Ok(false);
        }
        match is_later(header, &tip) {
            true => Err(self.build_later_chain_error(header)),
            false => Ok(true),
        }
    }

    /// Another chain can have other validator sets, so a second copy of the header suffices.
    fn is_intact(&mut self, finalization: &Finalization) -> Result<bool> {
        let header = &finalization.header;
        let validators = self.store.get_validator_set(header.epoch)?.into_option();
        if validators.is_some_and(|set| VerifiedFinalization::new(finalization, &set).is_ok()) {
            return Ok(true);
        }
        let archived = self
            .window
            .find_header(header.height.0, header.compute_digest());
        Ok(ignore_archive_error(archived)?.flatten().is_some())
    }

    /// Fails if the window has a block below the tip that is later than the tip. A restart
    /// has then reversed this store's chain, and its objects must not replace those of the current one.
    pub fn check_chain_is_latest(&mut self) -> Result<()> {
        let tip = self.store.get_tip();
        for heights in self.window.list_described_heights() {
            let mut read_header = |height| -> Result<_> {
                Ok(ignore_archive_error(self.window.get_header(height))?
                    .and_then(Lookup::into_option))
            };
            let last_height = Height(heights.end - 1);
            // The child's digest of it shows that the header is not damaged.
            if let Some(child) = read_header(last_height)?
                && let Some(header) = read_header(last_height.previous())?
                && child.parent == header.compute_digest()
                && header.height <= tip.height
                && is_later(&header, &tip)
                && self.store.find_reversing_block(&header)?.is_none()
                && self.store.get_block_digest(last_height)?
                    != Lookup::Available(child.compute_digest())
            {
                return Err(self.build_later_chain_error(&header));
            }
        }
        Ok(())
    }

    fn build_later_chain_error(&self, header: &Header) -> StorageError {
        build_later_chain_error(&get_directory(self.heights.start), header.view.0)
    }

    pub fn has_certificate_above(&self, height: Height) -> bool {
        self.window.list_finalization_heights().pop() > Some(height)
    }
}
