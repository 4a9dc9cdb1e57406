//! Makes the archive contain the permanent finalizations of this chain.

use saltmarsh_types::{
    Decode, Encode, Finalization, Header, Height, Transition, VerifiedFinalization,
};

use super::upload::Upload;
use crate::block_store::archive::window::{
    FINALIZATION_SUFFIX, TRANSITION_SUFFIX, get_object_name,
};
use crate::block_store::commit::get_unit_range;
use crate::block_store::lookup::{ReadError, ReadResult};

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
}
