//! The leader schedule (L1).

use std::cell::RefCell;
use std::collections::VecDeque;

use saltmarsh_crypto::hash_parts;
use saltmarsh_types::{ValidatorIndex, ValidatorSet, View};

const SCHEDULE_TAG: &[u8; 8] = b"SM1:LEAD";
const CACHED_CYCLE_COUNT: usize = 4;

/// Assigns every validator one view in each cycle of n views, in a new shuffle per cycle.
pub struct LeaderSchedule {
    validators: ValidatorSet,
    cached_cycles: RefCell<VecDeque<(u64, Vec<ValidatorIndex>)>>,
}

impl LeaderSchedule {
    pub fn new(validators: ValidatorSet) -> Self {
        Self {
            validators,
            cached_cycles: RefCell::default(),
        }
    }

    pub fn get_leader(&self, view: View) -> ValidatorIndex {
        let validator_count = self.validators.validator_count() as u64;
        let (cycle, offset) = (
            view.0 / validator_count,
            (view.0 % validator_count) as usize,
        );
        let mut cached_cycles = self.cached_cycles.borrow_mut();
        if let Some((_, leaders)) = cached_cycles.iter().find(|entry| entry.0 == cycle) {
            return leaders[offset];
        }
        cached_cycles.push_front((cycle, self.shuffle_validators(cycle)));
        cached_cycles.truncate(CACHED_CYCLE_COUNT);
        cached_cycles[0].1[offset]
    }

    /// The seed contains nothing that a validator can choose, such as a key or the epoch.
    fn shuffle_validators(&self, cycle: u64) -> Vec<ValidatorIndex> {
        let network_id = self.validators.network_id().0;
        let mut leaders: Vec<_> = self.validators.list_indexes().collect();
        leaders.sort_by_cached_key(|index| {
            let id = self.validators.members()[index.as_usize()].id;
            hash_parts(&[
                SCHEDULE_TAG,
                &network_id.0,
                &cycle.to_be_bytes(),
                &id.0.to_be_bytes(),
            ])
        });
        leaders
    }
}
