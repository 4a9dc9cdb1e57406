//! The open holds. The holds of an account never exceed its balance, and each hold closes once.

mod paged_map;

use std::sync::Arc;

use foldhash::HashMap;
use rpds::RedBlackTreeMapSync;
use saltmarsh_types::codec::write_varint;
use saltmarsh_types::{
    AccountId, Cursor, DecodeError, Encode, MAX_OPEN_HOLDS, ParticipantId, Reader, Transfer,
};

use self::paged_map::PagedMap;
use crate::registry::Ownership;

/// The deadline and the cursor. A resolution repeats both, so one order serves it and the expiry.
type HoldKey = (u64, Cursor);

fn get_key(cursor: Cursor, transfer: &Transfer) -> HoldKey {
    (transfer.options.deadline_ms.unwrap_or_default(), cursor)
}

/// The sums of one participant's open holds.
#[derive(Clone, Default)]
struct OwnerTotals {
    hold_count: usize,
    /// By payer, without zeros.
    held_amounts: HashMap<AccountId, u64>,
    /// No value of `held_amounts` exceeds it, so most debits need no lookup.
    max_held_amount: u64,
}

/// The open holds after one block. Clones share their contents.
#[derive(Clone, Default)]
pub(crate) struct HoldTable {
    /// Each with the owner of its payer.
    holds: Arc<PagedMap<HoldKey, (ParticipantId, Transfer)>>,
    /// Those of the participants that have an open hold.
    totals: RedBlackTreeMapSync<ParticipantId, OwnerTotals>,
}

impl HoldTable {
    pub fn get_held_amount(&self, owner: ParticipantId, account: AccountId) -> u64 {
        let totals = self.totals.get(&owner);
        let amount = totals.and_then(|totals| totals.held_amounts.get(&account));
        amount.copied().unwrap_or(0)
    }

    /// Returns an amount that the held amount of no account of `owner` exceeds.
    pub fn get_max_held_amount(&self, owner: ParticipantId) -> u64 {
        let totals = self.totals.get(&owner);
        totals.map_or(0, |totals| totals.max_held_amount)
    }

    /// Whether `owner` has fewer holds than the table has free slots. It can thus take only half of
    /// the slots that the others leave.
    pub fn has_capacity(&self, owner: ParticipantId) -> bool {
        let own_count = self.totals.get(&owner).map_or(0, |own| own.hold_count);
        own_count + self.holds.len() < MAX_OPEN_HOLDS
    }

    /// The payer's balance covers `transfer` and its other holds.
    pub fn open_hold(&mut self, cursor: Cursor, owner: ParticipantId, transfer: &Transfer) {
        if !self.totals.contains_key(&owner) {
            self.totals.insert_mut(owner, OwnerTotals::default());
        }
        let totals = self.totals.get_mut(&owner).expect("the owner has totals");
        totals.hold_count += 1;
        if transfer.amount > 0 {
            let held_amount = totals.held_amounts.entry(transfer.payer).or_default();
            *held_amount += transfer.amount;
            totals.max_held_amount = totals.max_held_amount.max(*held_amount);
        }
        Arc::make_mut(&mut self.holds).insert(get_key(cursor, transfer), (owner, transfer.clone()));
    }

    /// Whether an open hold has exactly this `cursor` and `transfer`.
    pub fn is_open(&self, cursor: Cursor, transfer: &Transfer) -> bool {
        let hold = self.holds.get(get_key(cursor, transfer));
        hold.is_some_and(|(_, held)| held == transfer)
    }

    /// Requires [`Self::is_open`].
    pub fn close_hold(&mut self, cursor: Cursor, transfer: &Transfer) {
        let hold = Arc::make_mut(&mut self.holds).remove(get_key(cursor, transfer));
        release_amount(&mut self.totals, &hold.expect("the hold is open"));
    }

    /// Closes the holds whose deadline is below `timestamp_ms`, and visits no other.
    pub fn expire_holds(&mut self, timestamp_ms: u64) {
        let end = (timestamp_ms, Cursor::default());
        if self.holds.iter().next().is_some_and(|(key, _)| *key < end) {
            Arc::make_mut(&mut self.holds)
                .remove_below(end, |hold| release_amount(&mut self.totals, hold));
        }
    }

    /// Appends the holds in ascending order of deadline and cursor.
    pub fn encode(&self, output: &mut Vec<u8>) {
        write_varint(output, self.holds.len() as u64);
        for ((_, cursor), (_, transfer)) in self.holds.iter() {
            cursor.encode(output);
            transfer.encode(output);
        }
    }

    /// Reads part of an authenticated snapshot's metadata.
    pub fn decode(reader: &mut Reader, ownership: &Ownership) -> Result<Self, DecodeError> {
        let mut table = Self::default();
        for _ in 0..reader.read_count("open hold count", MAX_OPEN_HOLDS)? {
            let (cursor, transfer): (Cursor, Transfer) = (reader.read()?, reader.read()?);
            let is_valid = |&owner: &ParticipantId| {
                table.holds.get(get_key(cursor, &transfer)).is_none()
                    && table.get_held_amount(owner, transfer.payer) <= u64::MAX - transfer.amount
            };
            let owner = ownership
                .find_range(transfer.payer)
                .map(|range| range.owner);
            let owner = owner.filter(is_valid).ok_or_else(|| {
                DecodeError::invalid("open hold", "it is repeated, or its payer cannot cover it")
            })?;
            table.open_hold(cursor, owner, &transfer);
        }
        Ok(table)
    }
}

/// Subtracts a closed hold from the totals of its owner.
fn release_amount(
    all_totals: &mut RedBlackTreeMapSync<ParticipantId, OwnerTotals>,
    (owner, transfer): &(ParticipantId, Transfer),
) {
    let totals = all_totals.get_mut(owner).expect("the owner has totals");
    totals.hold_count -= 1;
    let held_amounts = &mut totals.held_amounts;
    if totals.hold_count == 0 {
        all_totals.remove_mut(owner);
    } else if let Some(held_amount) = held_amounts.get_mut(&transfer.payer) {
        *held_amount -= transfer.amount;
        if *held_amount == 0 {
            held_amounts.remove(&transfer.payer);
        }
        // Each block that changes the totals copies their whole capacity.
        if held_amounts.len() < held_amounts.capacity() / 8 {
            held_amounts.shrink_to_fit();
        }
    }
}
