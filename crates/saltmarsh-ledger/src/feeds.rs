//! The start of each feed, and the entries and heads that a block of protocol version 5 commits to.
//!
//! The authority's feed has index 0, and that of participant N has index N + 1. The feeds form groups of
//! [`MAX_BLOCK_HEADS`] consecutive indexes, and the blocks have the heads of the groups in turn.

use std::ops::Range;
use std::sync::{Arc, OnceLock};

use saltmarsh_types::codec::write_varint;
use saltmarsh_types::{
    AccountId, AccountValue, Batch, DecodeError, Digest, Entry, EntryState, FeedHead, HeadClaim,
    Height, MAX_BLOCK_HEADS, Outcome, ParticipantId, Reader, SaltedTree, Start, derive_entries,
    derive_head_salt_key,
};

use crate::log_summaries::LogSummaries;
use crate::registry::Registry;
use crate::working_set::Slot;

/// The heads of this many blocks stay in memory. The most participants make 25 groups.
const RECENT_HEADS_BLOCKS: usize = 32;

fn get_feed_index(participant: ParticipantId) -> usize {
    participant.0.wrapping_add(1) as usize
}

/// The heads of one block. They are hashed on first use, which a replay never needs.
pub struct BlockHeads {
    height: Height,
    feed_indexes: Range<usize>,
    starts: Arc<Vec<Start>>,
    logs: LogSummaries,
    salt_key: Digest,
    tree: OnceLock<SaltedTree<FeedHead>>,
}

impl BlockHeads {
    pub fn height(&self) -> Height {
        self.height
    }

    pub fn head_count(&self) -> usize {
        self.feed_indexes.len()
    }

    fn get_tree(&self) -> &SaltedTree<FeedHead> {
        self.tree.get_or_init(|| {
            let heads = self.feed_indexes.clone().map(|index| {
                let participant = ParticipantId((index as u32).wrapping_sub(1));
                let log = self.logs.get_log(participant);
                FeedHead {
                    participant,
                    feed_start: self.starts[index],
                    log_end: log.end,
                    is_guard_required: log.is_guard_required,
                }
            });
            SaltedTree::new(heads.collect(), self.salt_key)
        })
    }

    /// Returns the claim of the head of `participant`, if this block has it.
    pub fn build_claim(&self, participant: ParticipantId) -> Option<HeadClaim> {
        let index = get_feed_index(participant);
        self.feed_indexes.contains(&index).then(|| HeadClaim {
            height: self.height,
            head_count: self.head_count() as u16,
            head: self
                .get_tree()
                .build_claims(&[(index - self.feed_indexes.start) as u16]),
        })
    }
}

/// The feeds after one block. Clones share their contents.
#[derive(Clone)]
pub(crate) struct Feeds {
    /// The first cursor of protocol version 5. It replaces every lower start.
    pub first_start: Start,
    /// By feed index.
    starts: Arc<Vec<Start>>,
    /// Newest first.
    recent_heads: Vec<Arc<BlockHeads>>,
}

impl Feeds {
    /// Returns the feeds before `first_height`, the first block of protocol version 5.
    pub fn new(first_height: Height) -> Self {
        Self {
            first_start: Start::from_height(first_height),
            starts: Arc::default(),
            recent_heads: Vec::new(),
        }
    }

    pub fn get_start(&self, participant: ParticipantId) -> Start {
        let start = self.starts.get(get_feed_index(participant));
        start.copied().unwrap_or(self.first_start)
    }

    pub fn recent_heads(&self) -> &[Arc<BlockHeads>] {
        &self.recent_heads
    }

    /// Returns the entries of the block at `height`, whose execution produced `outcomes` and `registry`.
    /// It advances the starts, and the values of `accounts`, from before to after the block.
    pub fn record_receipts(
        &mut self,
        height: Height,
        (batches, outcomes): (&[Batch], &[Outcome]),
        registry: &Registry,
        accounts: &mut [(AccountId, AccountValue)],
        transfer_slots: &[[Slot; 2]],
    ) -> Vec<Entry> {
        let feed_count = registry.participants.len() + 1;
        if outcomes.is_empty() && self.starts.len() == feed_count {
            return Vec::new();
        }
        let starts = Arc::make_mut(&mut self.starts);
        starts.resize(feed_count, self.first_start);
        let mut state = ExecutedState {
            first_start: self.first_start,
            starts,
            owners: registry
                .ownership
                .find_owners(accounts.iter().map(|account| account.0)),
            accounts,
            transfer_slots,
        };
        derive_entries(height, batches, outcomes, &mut state)
            .expect("each signer and each owner of an account is registered")
    }

    /// Adds the heads of the block at `height`, after which the state has these feeds.
    pub fn record_heads(&mut self, height: Height, logs: LogSummaries, salt_seed: &Digest) {
        let group_count = self.starts.len().div_ceil(MAX_BLOCK_HEADS) as u64;
        let first_index = (height.0 % group_count) as usize * MAX_BLOCK_HEADS;
        let heads = BlockHeads {
            height,
            feed_indexes: first_index..self.starts.len().min(first_index + MAX_BLOCK_HEADS),
            starts: self.starts.clone(),
            logs,
            salt_key: derive_head_salt_key(salt_seed),
            tree: OnceLock::new(),
        };
        self.recent_heads.truncate(RECENT_HEADS_BLOCKS - 1);
        self.recent_heads.insert(0, Arc::new(heads));
    }

    /// Returns the `heads_root` of the block that [`Self::record_heads`] added last.
    pub fn compute_heads_root(&self) -> Digest {
        self.recent_heads[0].get_tree().root()
    }

    pub fn encode_starts(&self, output: &mut Vec<u8>) {
        write_starts(output, self.first_start, self.starts.iter().copied());
    }

    pub fn decode(
        first_start: Start,
        participant_count: usize,
        reader: &mut Reader,
    ) -> Result<Self, DecodeError> {
        let starts = (0..=participant_count).map(|_| read_start(reader, first_start));
        Ok(Self {
            first_start,
            starts: Arc::new(starts.collect::<Result<_, _>>()?),
            recent_heads: Vec::new(),
        })
    }
}

/// Appends the distance of each of `starts` from `first_start`, so an unused account takes one byte.
pub(crate) fn write_starts(
    output: &mut Vec<u8>,
    first_start: Start,
    starts: impl Iterator<Item = Start>,
) {
    for start in starts {
        write_varint(output, start.0.saturating_sub(first_start.0));
    }
}

pub(crate) fn read_start(reader: &mut Reader, first_start: Start) -> Result<Start, DecodeError> {
    let start = first_start.0.checked_add(reader.read_varint()?).map(Start);
    start.ok_or_else(|| DecodeError::invalid("start", "it exceeds 64 bits"))
}

/// `owners` and `accounts` are indexed by slot.
struct ExecutedState<'a> {
    first_start: Start,
    starts: &'a mut [Start],
    owners: Vec<ParticipantId>,
    accounts: &'a mut [(AccountId, AccountValue)],
    transfer_slots: &'a [[Slot; 2]],
}

impl EntryState for ExecutedState<'_> {
    #[inline]
    fn find_account(
        &mut self,
        _: AccountId,
        transfer_index: usize,
        side: usize,
    ) -> Option<(ParticipantId, &mut AccountValue)> {
        let slot = usize::from(self.transfer_slots[transfer_index][side]);
        let value = &mut self.accounts[slot].1;
        value.start = value.start.max(self.first_start);
        Some((self.owners[slot], value))
    }

    fn find_owners(&mut self, transfer_index: usize) -> Option<[ParticipantId; 2]> {
        Some(self.transfer_slots[transfer_index].map(|slot| self.owners[usize::from(slot)]))
    }

    #[inline]
    fn find_feed_start(&mut self, participant: ParticipantId) -> Option<&mut Start> {
        self.starts.get_mut(get_feed_index(participant))
    }
}
