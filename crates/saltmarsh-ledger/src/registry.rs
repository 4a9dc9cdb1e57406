//! The authority, the participants, their keys and suspensions, and the accounts' owners and restrictions.

use std::sync::{Arc, OnceLock};

use rpds::{RedBlackTreeMapSync, RedBlackTreeSetSync};
use saltmarsh_crypto::PublicKey;
use saltmarsh_types::codec::write_varint;
use saltmarsh_types::{
    AccountId, AccountRestrictions, Authority, Batch, DecodeError, Encode, Height,
    MAX_PARTICIPANTS, Operation, Participant, ParticipantId, Reader, impl_struct_codec,
};

use crate::AuthorityState;
use crate::restrictions::RestrictionTable;

/// A maximal run of consecutive accounts with one owner.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct OwnedRange {
    pub owner: ParticipantId,
    pub first_account: AccountId,
    pub account_count: u32,
}

impl OwnedRange {
    #[inline]
    pub fn contains(&self, account: AccountId) -> bool {
        account.0.wrapping_sub(self.first_account.0) < self.account_count
    }

    /// The number that follows the range's last account.
    pub(crate) fn end(&self) -> u32 {
        self.first_account.0 + self.account_count
    }
}

/// Returns the ascending `ranges` without those that end before `account`.
#[inline]
pub(crate) fn skip_ranges_below(ranges: &[OwnedRange], account: AccountId) -> &[OwnedRange] {
    &ranges[ranges.partition_point(|range| range.end() <= account.0)..]
}

/// The owner of every account, as adjacent ranges that start at account 0.
#[derive(Clone, Default)]
pub(crate) struct Ownership {
    ranges: Arc<Vec<OwnedRange>>,
    account_count: u32,
    /// Derived from `ranges` on first use.
    buckets: Arc<OnceLock<RangeBuckets>>,
}

/// Divides the accounts into buckets of `2^shift`, of which most intersect at most two ranges.
struct RangeBuckets {
    shift: u32,
    /// The index of the range that contains each bucket's first account.
    first_indexes: Vec<u32>,
}

impl Ownership {
    pub fn ranges(&self) -> &[OwnedRange] {
        &self.ranges
    }

    pub fn account_count(&self) -> u32 {
        self.account_count
    }

    /// Returns the range that contains `account`, followed by all later ranges.
    pub fn get_ranges_from(&self, account: AccountId) -> &[OwnedRange] {
        skip_ranges_below(&self.ranges, account)
    }

    pub fn find_range(&self, account: AccountId) -> Option<OwnedRange> {
        self.get_ranges_from(account).first().copied()
    }

    /// Returns the owner of each of `accounts`, or the authority for one that does not exist.
    pub fn find_owners(&self, accounts: impl Iterator<Item = AccountId>) -> Vec<ParticipantId> {
        let buckets = self.buckets.get_or_init(|| self.build_buckets());
        let find_owner = |account: AccountId| {
            let first_index = *buckets
                .first_indexes
                .get(account.0 as usize >> buckets.shift)? as usize;
            // Which of two ranges has the account is unpredictable, so this step has no branch.
            let index = first_index + usize::from(self.ranges[first_index].end() <= account.0);
            let range = self
                .ranges
                .get(index)
                .filter(|range| range.contains(account));
            Some(range.copied().or_else(|| self.find_range(account))?.owner)
        };
        let owners =
            accounts.map(|account| find_owner(account).unwrap_or(ParticipantId::AUTHORITY));
        owners.collect()
    }

    fn build_buckets(&self) -> RangeBuckets {
        let mean_range_accounts = self.account_count as usize / self.ranges.len().max(1);
        let shift = mean_range_accounts.max(1).ilog2();
        let mut first_indexes = Vec::new();
        for (range, index) in self.ranges.iter().zip(0..) {
            first_indexes.resize((range.end() as usize).div_ceil(1 << shift), index);
        }
        RangeBuckets {
            shift,
            first_indexes,
        }
    }

    pub fn append_accounts(&mut self, owner: ParticipantId, account_count: u32) {
        if account_count == 0 {
            return;
        }
        self.buckets = Arc::default();
        let ranges = Arc::make_mut(&mut self.ranges);
        match ranges.last_mut() {
            Some(last) if last.owner == owner => last.account_count += account_count,
            _ => ranges.push(OwnedRange {
                owner,
                first_account: AccountId(self.account_count),
                account_count,
            }),
        }
        self.account_count += account_count;
    }
}

/// Whether a participant is suspended, and the key with which it can suspend itself.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct SuspensionState {
    pub offline_key: Option<PublicKey>,
    /// The height of the latest suspension, unless the participant has been resumed since.
    pub suspension_height: Option<Height>,
}

impl_struct_codec!(SuspensionState {
    offline_key,
    suspension_height
});

/// Clones share their contents until an operation changes them.
#[derive(Clone)]
pub(crate) struct Registry {
    pub authority: Arc<AuthorityState>,
    pub participants: Arc<Vec<Participant>>,
    /// Only the participants that have ever had an offline key or a suspension.
    suspensions: RedBlackTreeMapSync<ParticipantId, SuspensionState>,
    /// Derived from `suspensions`.
    suspended_participants: RedBlackTreeSetSync<ParticipantId>,
    pub ownership: Ownership,
    /// Present from the first block that executes under protocol version 5.
    pub restrictions: Option<RestrictionTable>,
}

impl Registry {
    pub fn new(authority: Authority, participants: Vec<Participant>, ownership: Ownership) -> Self {
        Self {
            authority: Arc::new(AuthorityState::new(authority)),
            participants: Arc::new(participants),
            suspensions: RedBlackTreeMapSync::default(),
            suspended_participants: RedBlackTreeSetSync::default(),
            ownership,
            restrictions: None,
        }
    }

    pub fn get_participant(&self, participant: ParticipantId) -> Option<&Participant> {
        self.participants.get(participant.0 as usize)
    }

    /// Returns the key that verifies the batches of `signer`.
    pub fn get_public_key(&self, signer: ParticipantId) -> Option<&PublicKey> {
        if signer == ParticipantId::AUTHORITY {
            return self.authority.authority().get_single_key();
        }
        match signer.get_offline_key_owner() {
            Some(owner) => self.suspensions.get(&owner)?.offline_key.as_ref(),
            None => Some(&self.get_participant(signer)?.public_key),
        }
    }

    /// Whether [`Self::get_public_key`] reads the same allocations in `other`, so that no key differs.
    pub fn shares_keys(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.participants, &other.participants)
            && Arc::ptr_eq(&self.authority, &other.authority)
            && self.suspensions.ptr_eq(&other.suspensions)
    }

    pub fn get_suspension_state(&self, participant: ParticipantId) -> SuspensionState {
        self.suspensions
            .get(&participant)
            .cloned()
            .unwrap_or_default()
    }

    pub fn set_suspension_state(&mut self, participant: ParticipantId, state: SuspensionState) {
        match state.suspension_height {
            Some(_) => self.suspended_participants.insert_mut(participant),
            None => _ = self.suspended_participants.remove_mut(&participant),
        }
        self.suspensions.insert_mut(participant, state);
    }

    pub fn is_suspended(&self, signer: ParticipantId) -> bool {
        self.suspended_participants.contains(&signer)
    }

    /// Returns the accounts of the suspended participants, in ascending order.
    pub fn list_suspended_ranges(&self) -> Vec<OwnedRange> {
        if self.suspended_participants.is_empty() {
            return Vec::new();
        }
        let ranges = self.ownership.ranges().iter().copied();
        ranges
            .filter(|range| self.is_suspended(range.owner))
            .collect()
    }

    #[inline]
    pub fn get_restrictions(&self, account: AccountId) -> AccountRestrictions {
        let table = self.restrictions.as_ref();
        table.map_or_else(Default::default, |table| table.get_restrictions(account))
    }

    /// Returns the active participant that executing `batch` would suspend.
    pub fn find_suspension_target(&self, batch: &Batch) -> Option<ParticipantId> {
        let &Operation::SuspendParticipant { participant } = batch.operation()? else {
            return None;
        };
        let is_active =
            self.get_participant(participant).is_some() && !self.is_suspended(participant);
        (is_active && can_suspend(batch.key().participant, participant)).then_some(participant)
    }

    /// Whether it has state that [`Self::new`] does not reproduce, which needs protocol version 3.
    pub fn has_extension(&self) -> bool {
        !self.authority.is_initial() || !self.suspensions.is_empty()
    }

    pub fn encode_extension(&self, output: &mut Vec<u8>) {
        self.authority.encode_record(output);
        write_varint(output, self.suspensions.size() as u64);
        for (participant, state) in &self.suspensions {
            participant.encode(output);
            state.encode(output);
        }
    }

    pub fn decode_extension(&mut self, reader: &mut Reader) -> Result<(), DecodeError> {
        Arc::make_mut(&mut self.authority).decode_record(reader)?;
        for _ in 0..reader.read_count("suspension state count", MAX_PARTICIPANTS)? {
            self.set_suspension_state(reader.read()?, reader.read()?);
        }
        Ok(())
    }
}

pub(crate) fn can_suspend(signer: ParticipantId, participant: ParticipantId) -> bool {
    signer == ParticipantId::AUTHORITY || signer.get_offline_key_owner() == Some(participant)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn owners_from_buckets_equal_those_from_a_search() {
        let mut ownership = Ownership::default();
        for (account_count, owner) in [0, 1, 1, 200, 3, 1, 2, 64, 64, 1, 500].into_iter().zip(0..) {
            let parent = ownership.clone();
            ownership.append_accounts(ParticipantId(owner), account_count);
            for ownership in [&ownership, &parent] {
                let accounts = (0..1100).chain([u32::MAX]).map(AccountId);
                let expected = accounts.clone().map(|account| {
                    let range = ownership.find_range(account);
                    range.map_or(ParticipantId::AUTHORITY, |range| range.owner)
                });
                assert!(expected.eq(ownership.find_owners(accounts)));
            }
        }
    }
}
