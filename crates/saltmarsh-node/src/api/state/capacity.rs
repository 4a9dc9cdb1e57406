//! Bounded resources of the API. A request that does not fit is refused, never queued.
//!
//! The owners of one participant can together hold three times as many units as remain free, which is
//! three quarters of an otherwise unused resource. The last eighth is reserved for owners that hold at
//! most 1/128, so even several owners with a backlog or leaked streams do not exclude other clients.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use saltmarsh_api::ErrorCode;

use super::owner::Owner;
use crate::api::error::{ApiError, ApiResult};

const MAX_UNITS_PER_FREE_UNIT: usize = 3;
const RESERVE_DIVISOR: usize = 8;
const SMALL_SHARE_DIVISOR: usize = 128;

#[derive(Default)]
struct Usage {
    total_count: usize,
    /// One entry per authenticated owner.
    owner_counts: BTreeMap<Owner, usize>,
    /// By [`Owner::get_group`].
    group_counts: BTreeMap<Owner, usize>,
}

pub struct Capacity {
    unit_name: &'static str,
    limit: usize,
    usage: Mutex<Usage>,
}

impl Capacity {
    pub fn new(unit_name: &'static str, limit: usize) -> Arc<Self> {
        Arc::new(Self {
            unit_name,
            limit,
            usage: Mutex::default(),
        })
    }

    pub fn reserve_units(self: &Arc<Self>, owner: Owner, count: usize) -> ApiResult<Permit> {
        let mut permit = Permit {
            capacity: self.clone(),
            owner,
            count: 0,
        };
        permit.add_units(count)?;
        Ok(permit)
    }

    fn is_within_share(&self, owner_count: usize, group_count: usize, total_count: usize) -> bool {
        self.limit
            .checked_sub(total_count)
            .is_some_and(|free_count| {
                owner_count <= self.limit.div_ceil(SMALL_SHARE_DIVISOR)
                    || (group_count <= MAX_UNITS_PER_FREE_UNIT * free_count
                        && free_count >= self.limit / RESERVE_DIVISOR)
            })
    }
}

/// Units of a [`Capacity`], which are released on drop.
pub struct Permit {
    capacity: Arc<Capacity>,
    owner: Owner,
    count: usize,
}

impl Permit {
    pub fn add_units(&mut self, count: usize) -> ApiResult<()> {
        if count == 0 {
            return Ok(());
        }
        let capacity = &*self.capacity;
        let usage = &mut *capacity.usage.lock();
        let owner_count = usage.owner_counts.entry(self.owner).or_default();
        let group_count = usage
            .group_counts
            .entry(self.owner.get_group())
            .or_default();
        if !capacity.is_within_share(
            *owner_count + count,
            *group_count + count,
            usage.total_count + count,
        ) {
            let message = format!(
                "this client has {group_count} of the validator's {} {}, and {count} more exceed its share",
                capacity.limit, capacity.unit_name
            );
            return Err(ApiError::new(ErrorCode::Overloaded, message));
        }
        *owner_count += count;
        *group_count += count;
        usage.total_count += count;
        self.count += count;
        Ok(())
    }

    pub fn get_count(&self) -> usize {
        self.count
    }

    /// Releases the units above `max_count`.
    pub fn reduce_to(&mut self, max_count: usize) {
        let excess_count = self.count.saturating_sub(max_count);
        if excess_count > 0 {
            let mut usage = self.capacity.usage.lock();
            usage.total_count -= excess_count;
            *usage.owner_counts.entry(self.owner).or_default() -= excess_count;
            *usage
                .group_counts
                .entry(self.owner.get_group())
                .or_default() -= excess_count;
            self.count = max_count;
        }
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        self.reduce_to(0);
    }
}

#[cfg(test)]
mod tests {
    use saltmarsh_types::ParticipantId;

    use super::*;

    fn exhaust_share(capacity: &Arc<Capacity>, owner: Owner) -> Permit {
        let mut permit = capacity.reserve_units(owner, 0).unwrap();
        while permit.add_units(1).is_ok() {}
        permit
    }

    #[test]
    fn credentials_of_one_participant_have_one_large_share_and_separate_small_ones() {
        let (capacity, id) = (Capacity::new("units", 1024), ParticipantId(3));
        let owners = [
            Owner::Session(id),
            Owner::Participant(id),
            Owner::Session(id.get_offline_signer()),
            Owner::Session(ParticipantId(4)),
        ];
        let permits = owners.map(|owner| exhaust_share(&capacity, owner));
        assert_eq!(permits.each_ref().map(Permit::get_count), [768, 8, 8, 112]);
    }

    #[test]
    fn owners_with_a_backlog_leave_units_for_others() {
        let capacity = Capacity::new("units", 1024);
        let reserve_all = |id| exhaust_share(&capacity, Owner::Participant(ParticipantId(id)));
        let permits: Vec<_> = (0..18).map(reserve_all).collect();
        let counts: Vec<_> = permits.iter().map(|permit| permit.count).collect();
        assert_eq!(counts[..2], [768, 128]);
        assert_eq!(counts[2..], [8; 16]);
        drop(permits);
        assert_eq!(reserve_all(17).count, 768);
    }
}
