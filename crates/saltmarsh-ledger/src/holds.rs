//! The open holds. The holds of an account never exceed its balance, and each hold closes once.

use foldhash::fast::RandomState;
use rpds::{HashTrieMapSync, RedBlackTreeMapSync};
use saltmarsh_types::codec::write_varint;
use saltmarsh_types::{
    AccountId, Cursor, DecodeError, Encode, MAX_OPEN_HOLDS, ParticipantId, Reader, Transfer,
};

use crate::registry::Ownership;

/// The deadline and the cursor. A resolution repeats both, so one order serves it and the expiry.
type HoldKey = (u64, Cursor);

fn get_key(cursor: Cursor, transfer: &Transfer) -> HoldKey {
    (transfer.options.deadline_ms.unwrap_or_default(), cursor)
}

/// The open holds after one block. Clones share their contents.
#[derive(Clone)]
pub(crate) struct HoldTable {
    /// Each with its signer.
    holds: RedBlackTreeMapSync<HoldKey, (ParticipantId, Transfer)>,
    /// By payer. It has no zero, and neither has `signer_counts`.
    held_amounts: HashTrieMapSync<AccountId, u64, RandomState>,
    signer_counts: HashTrieMapSync<ParticipantId, u64, RandomState>,
}

impl Default for HoldTable {
    fn default() -> Self {
        Self {
            holds: RedBlackTreeMapSync::new_sync(),
            held_amounts: HashTrieMapSync::new_with_hasher_and_ptr_kind(RandomState::default()),
            signer_counts: HashTrieMapSync::new_with_hasher_and_ptr_kind(RandomState::default()),
        }
    }
}

impl HoldTable {
    pub fn is_empty(&self) -> bool {
        self.holds.is_empty()
    }

    pub fn get_held_amount(&self, account: AccountId) -> u64 {
        self.held_amounts.get(&account).copied().unwrap_or(0)
    }

    pub fn count_holds(&self, signer: ParticipantId) -> usize {
        self.signer_counts
            .get(&signer)
            .map_or(0, |&count| count as usize)
    }

    /// Whether `signer` has fewer holds than the table has free slots. It can thus take only half of
    /// the slots that the others leave.
    pub fn has_capacity(&self, signer: ParticipantId) -> bool {
        self.count_holds(signer) + self.holds.size() < MAX_OPEN_HOLDS
    }

    /// The payer's balance covers `transfer` and its other holds.
    pub fn open_hold(&mut self, cursor: Cursor, signer: ParticipantId, transfer: &Transfer) {
        update_total(&mut self.held_amounts, transfer.payer, |total| {
            total + transfer.amount
        });
        update_total(&mut self.signer_counts, signer, |count| count + 1);
        self.holds
            .insert_mut(get_key(cursor, transfer), (signer, transfer.clone()));
    }

    /// Whether an open hold has exactly this `cursor` and `transfer`.
    pub fn is_open(&self, cursor: Cursor, transfer: &Transfer) -> bool {
        let hold = self.holds.get(&get_key(cursor, transfer));
        hold.is_some_and(|(_, held)| held == transfer)
    }

    /// Requires [`Self::is_open`].
    pub fn close_hold(&mut self, cursor: Cursor, transfer: &Transfer) {
        self.remove_hold(get_key(cursor, transfer));
    }

    /// Closes the holds whose deadline is below `timestamp_ms`, and visits no other.
    pub fn expire_holds(&mut self, timestamp_ms: u64) {
        while let Some((&key, _)) = self.holds.first().filter(|(key, _)| key.0 < timestamp_ms) {
            self.remove_hold(key);
        }
    }

    fn remove_hold(&mut self, key: HoldKey) {
        let (signer, transfer) = self.holds.get(&key).expect("the hold is open");
        update_total(&mut self.held_amounts, transfer.payer, |total| {
            total - transfer.amount
        });
        update_total(&mut self.signer_counts, *signer, |count| count - 1);
        self.holds.remove_mut(&key);
    }

    /// Appends the holds in ascending order of deadline and cursor.
    pub fn encode(&self, output: &mut Vec<u8>) {
        write_varint(output, self.holds.size() as u64);
        for ((_, cursor), (_, transfer)) in &self.holds {
            cursor.encode(output);
            transfer.encode(output);
        }
    }

    /// Reads part of an authenticated snapshot's metadata.
    pub fn decode(reader: &mut Reader, ownership: &Ownership) -> Result<Self, DecodeError> {
        let mut table = Self::default();
        for _ in 0..reader.read_count("open hold count", MAX_OPEN_HOLDS)? {
            let (cursor, transfer): (Cursor, Transfer) = (reader.read()?, reader.read()?);
            let held_amount = table.get_held_amount(transfer.payer);
            let range = (ownership.find_range(transfer.payer))
                .filter(|_| held_amount.checked_add(transfer.amount).is_some())
                .ok_or_else(|| DecodeError::invalid("open hold", "its payer cannot cover it"))?;
            table.open_hold(cursor, range.owner, &transfer);
        }
        Ok(table)
    }
}

/// An absent key has the total 0.
fn update_total<K: Copy + Eq + std::hash::Hash>(
    totals: &mut HashTrieMapSync<K, u64, RandomState>,
    key: K,
    compute_total: impl FnOnce(u64) -> u64,
) {
    match compute_total(totals.get(&key).copied().unwrap_or(0)) {
        0 => drop(totals.remove_mut(&key)),
        total => totals.insert_mut(key, total),
    }
}
