//! The public order of leaders, for terms without a lottery winner (L1).

use std::cell::RefCell;

use saltmarsh_crypto::hash_parts;
use saltmarsh_types::{ValidatorIndex, ValidatorSet};

const ROTATION_TAG: &[u8; 8] = b"SM1:LEAD";

/// Gives every validator one position in each cycle of n positions, in a new shuffle per cycle.
pub(super) struct Rotation {
    validators: ValidatorSet,
    cached_cycle: RefCell<Option<(u64, Vec<ValidatorIndex>)>>,
}

impl Rotation {
    pub fn new(validators: ValidatorSet) -> Self {
        Self {
            validators,
            cached_cycle: RefCell::default(),
        }
    }

    pub fn get_index(&self, position: u64) -> ValidatorIndex {
        let validator_count = self.validators.validator_count() as u64;
        let (cycle, offset) = (
            position / validator_count,
            (position % validator_count) as usize,
        );
        let mut cached_cycle = self.cached_cycle.borrow_mut();
        cached_cycle.take_if(|(cached, _)| *cached != cycle);
        let (_, leaders) =
            cached_cycle.get_or_insert_with(|| (cycle, self.shuffle_validators(cycle)));
        leaders[offset]
    }

    /// The seed contains nothing that a validator can choose, such as a key or the epoch.
    fn shuffle_validators(&self, cycle: u64) -> Vec<ValidatorIndex> {
        let network_id = self.validators.network_id().0;
        let mut leaders: Vec<_> = self.validators.list_indexes().collect();
        leaders.sort_by_cached_key(|index| {
            let id = self.validators.members()[index.as_usize()].id;
            hash_parts(&[
                ROTATION_TAG,
                &network_id.0,
                &cycle.to_be_bytes(),
                &id.0.to_be_bytes(),
            ])
        });
        leaders
    }
}
