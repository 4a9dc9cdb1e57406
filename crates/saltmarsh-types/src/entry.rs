//! Entries and feed heads, which link the receipts of each feed and each account.
//!
//! Receipt i of a block has the entries 2i and 2i + 1. Each states where the previous receipt of its
//! feed and of its account ended, so a sequence of entries shows that it omits no receipt.

use saltmarsh_crypto::{Digest, hash_parts};

use crate::{
    AccountId, Batch, Decode, DecodeError, Encode, Guard, Height, Outcome, ParticipantId, Reader,
    Start, impl_struct_codec,
};

const ENTRY_SALT_TAG: &[u8; 8] = b"SM5:ESLT";
const HEAD_SALT_TAG: &[u8; 8] = b"SM5:HSLT";

/// Largest number of heads in one block.
pub const MAX_BLOCK_HEADS: usize = 4096;

/// Returns the key of the entries' salts in the block with `salt_seed`. Stored blocks reveal it.
pub fn derive_entry_salt_key(salt_seed: &Digest) -> Digest {
    hash_parts(&[ENTRY_SALT_TAG, &salt_seed.0])
}

/// Returns the key of the heads' salts in the block with `salt_seed`.
pub fn derive_head_salt_key(salt_seed: &Digest) -> Digest {
    hash_parts(&[HEAD_SALT_TAG, &salt_seed.0])
}

impl ParticipantId {
    /// Returns the participant whose feed has this signer's receipts.
    pub fn get_feed(self) -> Self {
        match self {
            Self::GOVERNANCE => Self::AUTHORITY,
            _ => self.get_offline_key_owner().unwrap_or(self),
        }
    }
}

/// The part of an account's state that transfers change.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct AccountValue {
    pub balance: u64,
    /// The cursor after the account's latest settled receipt.
    pub start: Start,
}

/// The state of one feed and one account before a receipt.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Entry {
    pub participant: ParticipantId,
    pub feed_start: Start,
    /// [`AccountId::ISSUANCE`] unless the receipt changes an account of `participant`.
    pub account: AccountId,
    /// Zero without an account.
    pub account_value: AccountValue,
}

impl Entry {
    /// The second entry of a receipt that belongs to one feed. Governance has no feed of its own. The
    /// entry has a salt like any other, so that its hash does not reveal a rejection.
    pub const BLANK: Self = Self {
        participant: ParticipantId::GOVERNANCE,
        feed_start: Start(0),
        account: AccountId::ISSUANCE,
        account_value: AccountValue {
            balance: 0,
            start: Start(0),
        },
    };
}

impl Encode for Entry {
    #[inline]
    fn encode(&self, output: &mut Vec<u8>) {
        let words = [
            u64::from(self.participant.0) << u32::BITS | u64::from(self.account.0),
            self.feed_start.0,
            self.account_value.start.0,
            self.account_value.balance,
        ];
        output.extend_from_slice(words.map(u64::to_be_bytes).as_flattened());
    }
}

impl Decode for Entry {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(Self {
            participant: reader.read()?,
            account: reader.read()?,
            feed_start: reader.read()?,
            account_value: AccountValue {
                start: reader.read()?,
                balance: reader.read()?,
            },
        })
    }
}

/// The state of a feed after a block.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct FeedHead {
    pub participant: ParticipantId,
    pub feed_start: Start,
    /// The length of the participant's reference log, and the height of its last reference.
    pub log_end: Guard,
    pub is_guard_required: bool,
}

impl_struct_codec!(FeedHead {
    participant,
    feed_start,
    log_end,
    is_guard_required
});

/// The feeds and accounts that [`derive_entries`] reads and advances. `None` means that a value is missing.
pub trait EntryState {
    /// Returns the owner and the value of `account`. It is the payer of the block's transfer
    /// `transfer_index` if `side` is 0, and otherwise its payee.
    fn find_account(
        &mut self,
        account: AccountId,
        transfer_index: usize,
        side: usize,
    ) -> Option<(ParticipantId, &mut AccountValue)>;

    /// Returns the owners of the payer and the payee of the block's transfer `transfer_index`.
    fn find_owners(&mut self, transfer_index: usize) -> Option<[ParticipantId; 2]>;

    fn find_feed_start(&mut self, participant: ParticipantId) -> Option<&mut Start>;
}

/// Returns the entries of the block at `height`, and advances `state` from before to after it.
///
/// A transfer with a [shared](Outcome::is_shared) outcome has entries for the owners of its payer and
/// payee. Any other receipt has one for its signer's feed.
pub fn derive_entries(
    height: Height,
    batches: &[Batch],
    outcomes: &[Outcome],
    state: &mut impl EntryState,
) -> Option<Vec<Entry>> {
    let mut entries = Vec::with_capacity(2 * outcomes.len());
    let (mut next_start, mut transfer_index) = (Start::from_height(height), 0);
    let mut outcomes = outcomes.iter();
    for batch in batches {
        let signer_feed = batch.key().participant.get_feed();
        for index in 0..batch.receipt_count() {
            next_start.0 = next_start.0.checked_add(1)?;
            let (transfer, outcome) = (batch.transfers().get(index), outcomes.next()?);
            entries.extend(match transfer.filter(|_| outcome.is_shared()) {
                Some(transfer) if outcome.is_settled() => {
                    let accounts = [transfer.payer, transfer.payee];
                    record_settlement(state, accounts, transfer.amount, transfer_index, next_start)?
                }
                Some(_) => record_hold_change(state, transfer_index, next_start)?,
                None => {
                    let start = state.find_feed_start(signer_feed)?;
                    let entry = Entry {
                        participant: signer_feed,
                        feed_start: std::mem::replace(start, next_start),
                        ..Entry::BLANK
                    };
                    [entry, Entry::BLANK]
                }
            });
            transfer_index += usize::from(transfer.is_some());
        }
    }
    Some(entries)
}

/// Returns the entries of a receipt that opens or rejects a hold, and advances both feeds.
fn record_hold_change(
    state: &mut impl EntryState,
    transfer_index: usize,
    next_start: Start,
) -> Option<[Entry; 2]> {
    let mut entries = [Entry::BLANK; 2];
    for (entry, owner) in entries.iter_mut().zip(state.find_owners(transfer_index)?) {
        (entry.participant, entry.feed_start) = (owner, *state.find_feed_start(owner)?);
    }
    for entry in entries {
        *state.find_feed_start(entry.participant)? = next_start;
    }
    Some(entries)
}

/// Returns the entries of a settled transfer between `accounts`, and applies it to `state`.
#[inline(always)]
fn record_settlement(
    state: &mut impl EntryState,
    accounts: [AccountId; 2],
    amount: u64,
    transfer_index: usize,
    next_start: Start,
) -> Option<[Entry; 2]> {
    let mut entries = [Entry::BLANK; 2];
    for (side, change) in [amount.wrapping_neg(), amount].into_iter().enumerate() {
        let entry = &mut entries[side];
        (entry.participant, entry.account) = (ParticipantId::AUTHORITY, accounts[side]);
        if entry.account != AccountId::ISSUANCE {
            let (owner, value) = state.find_account(entry.account, transfer_index, side)?;
            (entry.participant, entry.account_value) = (owner, *value);
            value.balance = value.balance.wrapping_add(change);
            value.start = next_start;
        }
        entry.feed_start = std::mem::replace(state.find_feed_start(entry.participant)?, next_start);
    }
    // Both entries have the values from before the receipt.
    let [payer, mut payee] = entries;
    if payee.participant == payer.participant {
        payee.feed_start = payer.feed_start;
    }
    if payee.account == payer.account {
        payee.account_value = payer.account_value;
    }
    Some([payer, payee])
}
