//! Decoding, validating and journaling blocks (N3).
//!
//! A block becomes a candidate only through a vote of this validator, f + 1 votes or a certificate,
//! for it or for a descendant, and is decoded only from f + 1 voters' shards or from a response.

use std::collections::{BTreeMap, VecDeque};
use std::mem;
use std::time::Duration;

use bytes::Bytes;
use saltmarsh_types::{Bitmap, Block, Digest, Header, ValidatorIndex, View};

use super::PayloadInbox;
use crate::{Application, Coder, Offense, Shard, Verdict};

/// Finalized blocks are kept for repair up to these bounds. Older ones are served by catch-up.
pub(crate) const RECENT_BLOCK_COUNT: usize = 16;
const RECENT_BLOCK_BYTES: usize = 8 << 20;
/// Blocks that became final within the last [`BURST_RETENTION`] are kept up to this count instead,
/// because a faulty leader can finalize [`RECENT_BLOCK_COUNT`] blocks before a request arrives.
const BURST_BLOCK_COUNT: usize = 64;
const BURST_RETENTION: Duration = Duration::from_millis(600);
/// Final blocks further than this above the finalized height are left to catch-up (C3).
const REPAIR_DEPTH: u64 = 48;

#[derive(Default)]
struct Candidate {
    /// The view of its header or, until that is known, an upper bound on it.
    view: View,
    header: Option<Header>,
    payload: Option<Bytes>,
    /// `Valid` or `Invalid` once known. A valid block has a valid or finalized parent.
    verdict: Option<Verdict>,
    /// Whether it or a descendant has a certificate.
    is_certified: bool,
    is_journaled: bool,
    verified_shards: BTreeMap<ValidatorIndex, Bytes>,
}

impl Candidate {
    fn get_block(&self) -> Option<Block> {
        Some(Block {
            payload: self.payload.clone()?,
            header: self.header.clone()?,
        })
    }

    fn needs_payload(&self) -> bool {
        self.payload.is_none() && self.verdict.is_none()
    }
}

/// A candidate without a payload.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct MissingBlock {
    pub view: View,
    pub digest: Digest,
    pub has_header: bool,
    pub is_certified: bool,
}

pub(crate) struct PayloadStore {
    coder: Coder,
    /// The last finalized block whose payload, and whose ancestors' payloads, are held.
    finalized: Header,
    finalized_digest: Digest,
    /// The highest view that is known to be final.
    finalization_view: View,
    candidates: BTreeMap<Digest, Candidate>,
    /// Newest first, each with the time at which it became final.
    recent_blocks: VecDeque<(Digest, Block, Duration)>,
    invalid_senders: Vec<ValidatorIndex>,
}

impl PayloadStore {
    pub fn new(coder: Coder, finalized: Header) -> Self {
        Self {
            coder,
            finalized_digest: finalized.compute_digest(),
            finalization_view: finalized.view,
            finalized,
            candidates: BTreeMap::new(),
            recent_blocks: VecDeque::new(),
            invalid_senders: Vec::new(),
        }
    }

    pub fn required_shard_count(&self) -> usize {
        self.coder.data_shard_count()
    }

    pub fn coder(&mut self) -> &mut Coder {
        &mut self.coder
    }

    pub fn finalized(&self) -> &Header {
        &self.finalized
    }

    pub fn finalized_digest(&self) -> Digest {
        self.finalized_digest
    }

    pub fn count_items(&self) -> usize {
        self.candidates.len()
    }

    /// Returns the voters whose shards turned out to be invalid.
    pub fn take_invalid_senders(&mut self) -> Vec<ValidatorIndex> {
        mem::take(&mut self.invalid_senders)
    }

    /// Returns the header of `digest` if that block is a candidate, or is final and recent.
    pub fn get_header(&self, digest: &Digest) -> Option<&Header> {
        match self.candidates.get(digest) {
            Some(candidate) => candidate.header.as_ref(),
            None if *digest == self.finalized_digest => Some(&self.finalized),
            None => Some(&self.find_recent_block(digest)?.header),
        }
    }

    pub fn list_candidate_headers(&self) -> impl Iterator<Item = &Header> {
        let candidates = self.candidates.values();
        candidates.filter_map(|candidate| candidate.header.as_ref())
    }

    /// Returns the header of `digest` if that block is the finalized one or a valid descendant.
    pub fn get_valid_header(&self, digest: &Digest) -> Option<&Header> {
        if *digest == self.finalized_digest {
            return Some(&self.finalized);
        }
        let candidate = self.candidates.get(digest)?;
        candidate
            .header
            .as_ref()
            .filter(|_| candidate.verdict == Some(Verdict::Valid))
    }

    pub fn get_block(&self, digest: &Digest) -> Option<Block> {
        match self.candidates.get(digest) {
            Some(candidate) => candidate.get_block(),
            None => self.find_recent_block(digest).cloned(),
        }
    }

    fn find_recent_block(&self, digest: &Digest) -> Option<&Block> {
        Some(
            &self
                .recent_blocks
                .iter()
                .find(|entry| entry.0 == *digest)?
                .1,
        )
    }

    pub fn is_invalid(&self, digest: &Digest) -> bool {
        self.candidates
            .get(digest)
            .is_some_and(|entry| entry.verdict == Some(Verdict::Invalid))
    }

    /// Whether a shard of block `digest` can still be of use.
    pub fn accepts_shards(&self, digest: &Digest) -> bool {
        self.candidates
            .get(digest)
            .is_none_or(Candidate::needs_payload)
    }

    pub fn list_missing_blocks(&self) -> impl Iterator<Item = MissingBlock> {
        let entries = self
            .candidates
            .iter()
            .filter(|(_, entry)| entry.needs_payload());
        entries.map(|(digest, entry)| MissingBlock {
            view: entry.view,
            digest: *digest,
            has_header: entry.header.is_some(),
            is_certified: entry.is_certified,
        })
    }

    /// Adds the block `digest`, whose own view is at most `view`, and its known ancestors. The
    /// lowest bound is kept, because repair asks only peers whose views reach it (C3).
    pub fn add_candidate(
        &mut self,
        inbox: &PayloadInbox,
        digest: Digest,
        view: View,
        is_certified: bool,
    ) {
        let mut next = Some((digest, view));
        while let Some((digest, view)) =
            next.take().filter(|entry| entry.0 != self.finalized_digest)
        {
            let candidate = self.candidates.entry(digest).or_insert_with(|| Candidate {
                view,
                header: inbox.find_header(&digest).cloned(),
                ..Candidate::default()
            });
            candidate.is_certified |= is_certified;
            candidate.view = candidate
                .header
                .as_ref()
                .map_or(candidate.view.min(view), |header| header.view);
            let depth = candidate.header.as_ref().map_or(0, |header| {
                header.height.0.saturating_sub(self.finalized.height.0)
            });
            let is_left_to_catch_up =
                depth > REPAIR_DEPTH && candidate.view <= self.finalization_view;
            if let Some(header) = &candidate.header
                && depth > 1
                && !is_left_to_catch_up
            {
                let (parent, parent_view_bound) = (header.parent, header.view.previous());
                let is_linked = self.candidates.get(&parent).is_some_and(|entry| {
                    entry.header.is_some() && entry.is_certified >= is_certified
                });
                next = (!is_linked).then_some((parent, parent_view_bound));
            }
        }
    }

    /// Gives the candidate `digest` its header, if there is such a candidate.
    pub fn offer_header(&mut self, inbox: &PayloadInbox, digest: Digest, header: &Header) {
        if let Some(candidate) = self.candidates.get_mut(&digest)
            && candidate.header.is_none()
        {
            candidate.header = Some(header.clone());
            let is_certified = candidate.is_certified;
            self.add_candidate(inbox, digest, header.view, is_certified);
        }
    }

    /// Adds a block that this validator built or, if `is_journaled`, read from its WAL.
    pub fn add_block(&mut self, inbox: &PayloadInbox, block: Block, is_journaled: bool) {
        let digest = block.header.compute_digest();
        self.add_candidate(inbox, digest, block.header.view, is_journaled);
        self.offer_header(inbox, digest, &block.header);
        if let Some(candidate) = self.candidates.get_mut(&digest) {
            candidate.payload = Some(block.payload);
            candidate.is_journaled |= is_journaled;
        }
    }

    /// Stores the contents of a response. Returns whether the block was needed.
    pub fn add_response(
        &mut self,
        inbox: &PayloadInbox,
        header: &Header,
        shards: &[Shard],
    ) -> Result<bool, Offense> {
        let digest = header.compute_digest();
        let Some(candidate) = self
            .candidates
            .get_mut(&digest)
            .filter(|entry| entry.needs_payload())
        else {
            return Ok(false);
        };
        if shards.len() > self.coder.get_required_count(header) {
            return Err(Offense::MalformedMessage);
        }
        let mut is_useful = candidate.header.is_none();
        for shard in shards {
            if candidate.verified_shards.contains_key(&shard.index) {
                continue;
            }
            if !self.coder.verify_shard(header, shard) {
                return Err(Offense::InvalidShard);
            }
            // A slice would keep the whole response in memory.
            candidate
                .verified_shards
                .insert(shard.index, Bytes::copy_from_slice(&shard.data));
            is_useful = true;
        }
        self.offer_header(inbox, digest, header);
        Ok(is_useful)
    }

    /// Decodes and validates candidates, parents first. Returns those that got a verdict.
    pub fn advance_candidates(
        &mut self,
        inbox: &mut PayloadInbox,
        application: &mut dyn Application,
    ) -> Vec<(Digest, Verdict)> {
        let mut undecided: Vec<_> = self
            .candidates
            .iter()
            .filter(|(_, candidate)| candidate.verdict.is_none() && candidate.header.is_some())
            .map(|(digest, candidate)| (candidate.view, *digest))
            .collect();
        undecided.sort_unstable();
        let mut verdicts = Vec::new();
        for (_, digest) in undecided {
            let verdict = if self.try_decode(inbox, digest) {
                self.validate_candidate(&digest, application)
            } else {
                Verdict::Invalid
            };
            if let Some(candidate) = self.candidates.get_mut(&digest)
                && verdict != Verdict::Pending
            {
                candidate.verdict = Some(verdict);
                candidate.payload.take_if(|_| verdict == Verdict::Invalid);
                verdicts.push((digest, verdict));
            }
        }
        verdicts
    }

    /// Decodes without verifying voters' shards, because re-encoding checks all of them at once.
    /// Only a mismatch has them verified one by one. Returns `false` if they are no codeword.
    fn try_decode(&mut self, inbox: &mut PayloadInbox, digest: Digest) -> bool {
        loop {
            let candidate = self
                .candidates
                .get_mut(&digest)
                .expect("the digest is of a candidate");
            let (Some(header), None) = (&candidate.header, &candidate.payload) else {
                return true;
            };
            let required_count = self.coder.get_required_count(header);
            let voter_count = inbox.list_shards(header.view, digest).count();
            if candidate.verified_shards.len() + voter_count < required_count {
                return true;
            }
            let mut shards = candidate.verified_shards.clone();
            for shard in inbox.list_shards(header.view, digest) {
                shards
                    .entry(shard.index)
                    .or_insert_with(|| shard.data.clone());
            }
            if shards.len() < required_count {
                return true;
            }
            let are_all_verified = shards.len() == candidate.verified_shards.len();
            candidate.payload = self.coder.decode_payload(header, &shards);
            if candidate.payload.is_some() || are_all_verified {
                inbox.take_shards(header.view, digest);
                candidate.verified_shards.clear();
                return candidate.payload.is_some();
            }
            self.verify_voter_shards(inbox, digest);
        }
    }

    /// Returns the indexes of the held shards of the candidate `digest`. They are verified unless
    /// the header is missing.
    pub fn verify_voter_shards(&mut self, inbox: &mut PayloadInbox, digest: Digest) -> Bitmap {
        let candidate = self
            .candidates
            .get_mut(&digest)
            .expect("the digest is of a candidate");
        let Some(header) = &candidate.header else {
            return inbox
                .list_shards(candidate.view, digest)
                .map(|shard| shard.index)
                .collect();
        };
        for shard in inbox.take_shards(header.view, digest) {
            if self.coder.verify_shard(header, &shard) {
                candidate.verified_shards.insert(shard.index, shard.data);
            } else {
                self.invalid_senders.push(shard.index);
            }
        }
        candidate.verified_shards.keys().copied().collect()
    }

    fn validate_candidate(&self, digest: &Digest, application: &mut dyn Application) -> Verdict {
        let candidate = &self.candidates[digest];
        let has_valid_parent = candidate
            .header
            .as_ref()
            .is_some_and(|header| self.get_valid_header(&header.parent).is_some());
        match has_valid_parent.then(|| candidate.get_block()).flatten() {
            Some(block) => application.validate_block(&block),
            None => Verdict::Pending,
        }
    }

    /// Marks the ancestors of each valid block with a certificate, which `add_candidate` skips
    /// beyond [`REPAIR_DEPTH`]. They are all valid, so this causes no repair.
    fn certify_valid_ancestors(&mut self) {
        let mut digests: Vec<_> = self
            .candidates
            .values()
            .filter(|candidate| candidate.is_certified && candidate.verdict == Some(Verdict::Valid))
            .filter_map(|candidate| Some(candidate.header.as_ref()?.parent))
            .collect();
        while let Some(digest) = digests.pop() {
            if let Some(ancestor) = self.candidates.get_mut(&digest)
                && !mem::replace(&mut ancestor.is_certified, true)
            {
                digests.extend(ancestor.header.as_ref().map(|header| header.parent));
            }
        }
    }

    /// Returns the valid blocks with a certificate, and their ancestors, that are not in the WAL
    /// yet, parents first (D1, D2).
    pub fn take_unjournaled_blocks(&mut self) -> Vec<Block> {
        self.certify_valid_ancestors();
        let candidates = self.candidates.values_mut().filter(|candidate| {
            candidate.is_certified
                && !candidate.is_journaled
                && candidate.verdict == Some(Verdict::Valid)
        });
        let mut blocks: Vec<Block> = candidates
            .filter_map(|candidate| {
                candidate.is_journaled = true;
                candidate.get_block()
            })
            .collect();
        blocks.sort_by_key(|block| block.header.height);
        blocks
    }

    /// Makes the valid block `digest` the finalized one. Returns the digests of the newly final
    /// blocks in ascending order.
    pub fn finalize_block(&mut self, now: Duration, mut digest: Digest) -> Vec<Digest> {
        let mut chain = Vec::new();
        while digest != self.finalized_digest {
            let block = self.candidates.get(&digest).and_then(Candidate::get_block);
            let block = block.expect("a finalization conflicts with the finalized chain: more than f validators are faulty");
            chain.push((mem::replace(&mut digest, block.header.parent), block, now));
        }
        let digests = chain.iter().rev().map(|(digest, ..)| *digest).collect();
        if let Some((digest, block, _)) = chain.first() {
            (self.finalized_digest, self.finalized) = (*digest, block.header.clone());
        }
        chain.extend(self.recent_blocks.drain(..));
        let (mut retained_bytes, mut retained_count) = (0, 0);
        let retained =
            chain
                .into_iter()
                .take(BURST_BLOCK_COUNT)
                .take_while(|(_, block, finalized_at)| {
                    let has_capacity = retained_bytes < RECENT_BLOCK_BYTES
                        && (retained_count < RECENT_BLOCK_COUNT
                            || now < *finalized_at + BURST_RETENTION);
                    retained_bytes += block.payload.len();
                    retained_count += 1;
                    has_capacity
                });
        self.recent_blocks.extend(retained);
        digests
    }

    /// Adds the final `block`, which precedes every recent one, to the recent blocks.
    pub fn retain_final_block(&mut self, now: Duration, block: Block) {
        self.recent_blocks
            .push_back((block.header.compute_digest(), block, now));
    }

    /// Makes a block that catch-up stored the finalized one.
    pub fn import_block(&mut self, header: Header) {
        self.finalized_digest = header.compute_digest();
        self.finalized = header;
        // A snapshot replaces the application's speculative state, so validation is repeated.
        for candidate in self.candidates.values_mut() {
            candidate
                .verdict
                .take_if(|verdict| *verdict == Verdict::Valid);
        }
    }

    /// Discards the candidates that are final or excluded, those below `lowest_view` that the WAL
    /// lacks, and those below `lowest_voted_view` without a certificate.
    pub fn discard_obsolete(
        &mut self,
        finalization_view: View,
        lowest_view: View,
        lowest_voted_view: View,
    ) {
        self.finalization_view = finalization_view;
        let finalized = &self.finalized;
        self.candidates.retain(|digest, candidate| {
            *digest != self.finalized_digest
                && candidate.view > finalized.view
                && candidate
                    .header
                    .as_ref()
                    .is_none_or(|header| header.height > finalized.height)
                && (candidate.is_journaled || candidate.view >= lowest_view)
                && (candidate.is_certified || candidate.view >= lowest_voted_view)
        });
        self.reset_orphaned_verdicts();
    }

    /// Has each valid block whose parent was discarded validated again, once that parent is back.
    fn reset_orphaned_verdicts(&mut self) {
        let mut links: Vec<_> = self
            .candidates
            .keys()
            .filter_map(|digest| {
                let header = self.get_valid_header(digest)?;
                Some((header.height, *digest, header.parent))
            })
            .collect();
        links.sort_unstable();
        for (_, digest, parent) in links {
            if self.get_valid_header(&parent).is_none()
                && let Some(candidate) = self.candidates.get_mut(&digest)
            {
                candidate.verdict = None;
            }
        }
    }
}
