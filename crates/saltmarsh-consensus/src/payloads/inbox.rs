//! Proposals, headers and shards that nobody has vouched for yet, within a quota per sender (C6).

use std::collections::BTreeMap;
use std::time::Duration;

use saltmarsh_types::{Digest, Header, ValidatorIndex, View};

use crate::Shard;

const MIN_QUOTA_BYTES: usize = 1 << 20;
/// The quota holds at least this many of the largest shards.
const QUOTA_SHARD_COUNT: usize = 8;
/// A short message can keep an allocation of this size alive.
const MIN_ITEM_BYTES: usize = 16 << 10;

pub(crate) struct ReceivedProposal {
    pub header: Header,
    pub digest: Digest,
    pub parent_view: View,
    /// This validator's shard, unverified.
    pub own_shard: Option<Shard>,
    pub received_at: Duration,
}

pub(crate) struct PayloadInbox {
    quota_bytes: usize,
    used_bytes: Vec<usize>,
    /// The first view of the current term.
    term_start: View,
    proposals: BTreeMap<(View, ValidatorIndex), ReceivedProposal>,
    /// Each voter's unverified shard, with the digest that it voted for.
    shards: BTreeMap<(View, ValidatorIndex), (Digest, Shard)>,
    /// The headers that voters sent, with their digests.
    headers: BTreeMap<(View, ValidatorIndex), (Digest, Header)>,
}

fn get_charged_bytes(shard: Option<&Shard>) -> usize {
    shard
        .map_or(0, |shard| shard.data.len())
        .max(MIN_ITEM_BYTES)
}

fn get_key_range(view: View) -> std::ops::RangeInclusive<(View, ValidatorIndex)> {
    (view, ValidatorIndex(0))..=(view, ValidatorIndex(u16::MAX))
}

impl PayloadInbox {
    pub fn new(validator_count: usize, max_shard_bytes: usize) -> Self {
        Self {
            quota_bytes: MIN_QUOTA_BYTES.max(QUOTA_SHARD_COUNT * max_shard_bytes),
            used_bytes: vec![0; validator_count],
            term_start: View(0),
            proposals: BTreeMap::new(),
            shards: BTreeMap::new(),
            headers: BTreeMap::new(),
        }
    }

    pub fn start_term(&mut self, term_start: View) {
        self.term_start = term_start;
    }

    /// An item of the current or a later term displaces its sender's items of earlier terms, which
    /// equivocating leaders can have made useless.
    fn try_charge(
        &mut self,
        (view, sender): (View, ValidatorIndex),
        shard: Option<&Shard>,
    ) -> bool {
        if view >= self.term_start
            && self.used_bytes[sender.as_usize()] + get_charged_bytes(shard) > self.quota_bytes
        {
            self.discard_items(self.term_start, |other| other == sender);
        }
        let used_bytes = self.used_bytes[sender.as_usize()] + get_charged_bytes(shard);
        let has_capacity = used_bytes <= self.quota_bytes;
        if has_capacity {
            self.used_bytes[sender.as_usize()] = used_bytes;
        }
        has_capacity
    }

    /// Stores the first proposal of `sender` for `view`.
    pub fn insert_proposal(
        &mut self,
        view: View,
        sender: ValidatorIndex,
        proposal: ReceivedProposal,
    ) {
        if !self.proposals.contains_key(&(view, sender))
            && self.try_charge((view, sender), proposal.own_shard.as_ref())
        {
            self.proposals.insert((view, sender), proposal);
        }
    }

    pub fn get_proposal(&self, view: View, sender: ValidatorIndex) -> Option<&ReceivedProposal> {
        self.proposals.get(&(view, sender))
    }

    pub fn list_proposals(
        &self,
        view: View,
    ) -> impl Iterator<Item = (ValidatorIndex, &ReceivedProposal)> {
        self.proposals
            .range(get_key_range(view))
            .map(|((_, sender), proposal)| (*sender, proposal))
    }

    pub fn take_proposal(
        &mut self,
        view: View,
        sender: ValidatorIndex,
    ) -> Option<ReceivedProposal> {
        let proposal = self.proposals.remove(&(view, sender))?;
        self.used_bytes[sender.as_usize()] -= get_charged_bytes(proposal.own_shard.as_ref());
        Some(proposal)
    }

    pub fn find_header(&self, digest: &Digest) -> Option<&Header> {
        self.proposals
            .values()
            .map(|proposal| (proposal.digest, &proposal.header))
            .chain(self.headers.values().map(|entry| (entry.0, &entry.1)))
            .find_map(|entry| (entry.0 == *digest).then_some(entry.1))
    }

    /// Stores the first header of `sender` for its view.
    pub fn insert_header(&mut self, sender: ValidatorIndex, digest: Digest, header: Header) {
        let key = (header.view, sender);
        if !self.headers.contains_key(&key) && self.try_charge(key, None) {
            self.headers.insert(key, (digest, header));
        }
    }

    /// Stores the first shard that its holder sent for `view`.
    pub fn insert_shard(&mut self, view: View, digest: Digest, shard: Shard) {
        let key = (view, shard.index);
        if !self.shards.contains_key(&key) && self.try_charge(key, Some(&shard)) {
            self.shards.insert(key, (digest, shard));
        }
    }

    pub fn list_shards(&self, view: View, digest: Digest) -> impl Iterator<Item = &Shard> {
        self.shards
            .range(get_key_range(view))
            .filter(move |(_, entry)| entry.0 == digest)
            .map(|(_, entry)| &entry.1)
    }

    pub fn take_shards(&mut self, view: View, digest: Digest) -> Vec<Shard> {
        let entries = self
            .shards
            .extract_if(get_key_range(view), |_, entry| entry.0 == digest);
        let shards: Vec<Shard> = entries.map(|(_, (_, shard))| shard).collect();
        for shard in &shards {
            self.used_bytes[shard.index.as_usize()] -= get_charged_bytes(Some(shard));
        }
        shards
    }

    pub fn discard_below(&mut self, lowest_view: View) {
        self.discard_items(lowest_view, |_| true);
    }

    /// Discards the items below `lowest_view` of the senders that `is_selected` accepts.
    fn discard_items(&mut self, lowest_view: View, is_selected: impl Fn(ValidatorIndex) -> bool) {
        let keys = ..(lowest_view, ValidatorIndex(0));
        for ((_, sender), proposal) in self.proposals.extract_if(keys, |key, _| is_selected(key.1))
        {
            self.used_bytes[sender.as_usize()] -= get_charged_bytes(proposal.own_shard.as_ref());
        }
        for ((_, sender), _) in self.headers.extract_if(keys, |key, _| is_selected(key.1)) {
            self.used_bytes[sender.as_usize()] -= get_charged_bytes(None);
        }
        for ((_, sender), (_, shard)) in self.shards.extract_if(keys, |key, _| is_selected(key.1)) {
            self.used_bytes[sender.as_usize()] -= get_charged_bytes(Some(&shard));
        }
    }
}
