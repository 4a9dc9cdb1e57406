//! The balances that one payload accesses, in a dense array.
//!
//! The caches are cold when a block arrives. Each pass here reads memory in order or makes
//! independent loads, so its cache and TLB misses overlap.

use std::hash::BuildHasher;
use std::sync::Arc;

use foldhash::fast::RandomState;
use hashbrown::HashTable;
use saltmarsh_crypto::parallel;
use saltmarsh_types::{AccountId, AccountValue, Batch, MAX_BLOCK_TRANSFERS, Transfer};

use crate::balances::{Balances, Overlay};

/// The index of an account in a [`WorkingSet`].
pub(crate) type Slot = u16;
const _: () = assert!(2 * MAX_BLOCK_TRANSFERS <= Slot::MAX as usize);

struct SlotIndex {
    hasher: RandomState,
    table: HashTable<Slot>,
    /// By slot.
    accounts: Vec<AccountId>,
}

impl SlotIndex {
    #[inline]
    fn find_slot(&self, account: AccountId) -> Option<Slot> {
        let is_match = |&slot: &Slot| self.accounts[usize::from(slot)] == account;
        self.table
            .find(self.hasher.hash_one(account), is_match)
            .copied()
    }

    /// Returns the balances that `overlays`, newest first, have for these accounts, oldest first.
    ///
    /// A leader runs many blocks ahead of finality, and most of their accounts are not in this block.
    /// A Bloom filter with one hash function removes those without an unpredictable branch.
    fn list_changes(&self, overlays: &[Arc<Overlay>]) -> Vec<(Slot, AccountValue)> {
        const BITS_PER_ACCOUNT: usize = 16;
        const CHUNK_ENTRIES: usize = 256;
        if overlays.is_empty() || self.accounts.is_empty() {
            return Vec::new();
        }
        let bit_count = (BITS_PER_ACCOUNT * self.accounts.len()).next_power_of_two();
        let get_bit_index =
            |account: AccountId| self.hasher.hash_one(account) as usize & (bit_count - 1);
        let mut filter = vec![0_u8; bit_count / 8];
        for index in self.accounts.iter().copied().map(get_bit_index) {
            filter[index / 8] |= 1 << (index % 8);
        }
        let (mut changes, mut candidates) = (Vec::new(), [Default::default(); CHUNK_ENTRIES]);
        for chunk in overlays
            .iter()
            .rev()
            .flat_map(|overlay| overlay.chunks(CHUNK_ENTRIES))
        {
            let mut candidate_count = 0;
            for &entry in chunk {
                let index = get_bit_index(entry.0);
                candidates[candidate_count] = entry;
                candidate_count += usize::from(filter[index / 8] >> (index % 8) & 1);
            }
            let find_change = |&(account, value)| Some((self.find_slot(account)?, value));
            changes.extend(candidates[..candidate_count].iter().filter_map(find_change));
        }
        changes
    }

    #[inline]
    fn assign_slot(&mut self, account: AccountId) -> Slot {
        self.find_slot(account).unwrap_or_else(|| {
            let slot = Slot::try_from(self.accounts.len())
                .expect("a payload has at most MAX_BLOCK_TRANSFERS transfers");
            self.accounts.push(account);
            let hash_slot = |&slot: &Slot| self.hasher.hash_one(self.accounts[usize::from(slot)]);
            self.table.insert_unique(hash_slot(&slot), slot, hash_slot);
            slot
        })
    }
}

/// Every field is indexed by slot. An account that does not exist has a slot too, with a balance of 0.
pub(crate) struct WorkingSet {
    /// Execution leaves the values from before the block. Deriving the entries then advances them.
    pub accounts: Overlay,
    balances: Vec<u64>,
}

impl WorkingSet {
    /// Loads the accounts of `batches` from the latest version `finalized_balances` with
    /// `ancestor_overlays`, newest first. Also returns the slots of each transfer's payer and payee.
    pub fn load(
        finalized_balances: &Balances,
        ancestor_overlays: &[Arc<Overlay>],
        batches: &[Batch],
    ) -> (Self, Vec<[Slot; 2]>) {
        let receipt_count: usize = batches.iter().map(Batch::receipt_count).sum();
        let mut index = SlotIndex {
            hasher: RandomState::default(),
            table: HashTable::with_capacity(2 * receipt_count),
            accounts: Vec::with_capacity(2 * receipt_count),
        };
        let mut transfer_slots = Vec::with_capacity(receipt_count);
        for transfer in batches.iter().flat_map(Batch::transfers) {
            transfer_slots.push([
                index.assign_slot(transfer.payer),
                index.assign_slot(transfer.payee),
            ]);
        }
        let load_accounts = || -> Overlay {
            let load_account = |&account| (account, finalized_balances.load_latest(account));
            index.accounts.iter().map(load_account).collect()
        };
        let (mut accounts, changes) =
            parallel::join(size_of::<Transfer>() * receipt_count, load_accounts, || {
                index.list_changes(ancestor_overlays)
            });
        for (slot, value) in changes {
            accounts[usize::from(slot)].1 = value;
        }
        let balances = accounts.iter().map(|(_, value)| value.balance).collect();
        (Self { accounts, balances }, transfer_slots)
    }

    #[inline]
    pub fn get_balance_mut(&mut self, slot: Slot) -> &mut u64 {
        &mut self.balances[usize::from(slot)]
    }

    /// Returns the values of the accounts below `account_count`.
    ///
    /// # Panics
    /// Panics if `has_entries` is set, and the entries end with other balances than execution did.
    pub fn into_overlay(self, account_count: u32, has_entries: bool) -> Overlay {
        let (mut overlay, mut balances) = (self.accounts, self.balances.into_iter());
        overlay.retain_mut(|(account, value)| {
            let balance = balances.next().expect("each slot has a balance");
            assert!(
                !has_entries || value.balance == balance,
                "the entries misstate the balance of account {account}"
            );
            value.balance = balance;
            account.0 < account_count
        });
        overlay
    }
}

#[cfg(test)]
mod tests {
    use saltmarsh_types::testing::build_transfer;
    use saltmarsh_types::{BatchContent, BatchId, BatchKey, ParticipantId, Start};

    use super::*;

    #[test]
    fn overlay_has_the_newest_balance_of_each_existing_account_once() {
        let key = BatchKey {
            id: BatchId::new(0, [0; 10]),
            participant: ParticipantId(0),
        };
        let transfers =
            [(2, 0), (0, 4), (1, u32::MAX)].map(|(payer, payee)| build_transfer(payer, payee, 1));
        let batch =
            Batch::from_parts(key, None, &BatchContent::Transfers(transfers.into()), &[]).unwrap();
        let build_value = |balance| AccountValue {
            balance,
            start: Start(balance + 100),
        };
        let build_overlay = |entries: &[(u32, u64)]| {
            Overlay::from_iter(
                entries
                    .iter()
                    .map(|&(account, balance)| (AccountId(account), build_value(balance))),
            )
        };
        let ancestor_overlays = [
            build_overlay(&[(1, 31), (3, 33)]),
            build_overlay(&[(1, 21), (2, 22)]),
        ]
        .map(Arc::new);
        let balances = Balances::new([10, 11, 12, 13].map(build_value).into());
        let (working_set, transfer_slots) =
            WorkingSet::load(&balances, &ancestor_overlays, &[batch]);
        assert_eq!(transfer_slots, [[0, 1], [1, 2], [3, 4]]);
        assert_eq!(
            working_set.into_overlay(4, false),
            build_overlay(&[(2, 22), (0, 10), (1, 31)])
        );
    }
}
