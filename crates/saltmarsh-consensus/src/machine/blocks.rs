//! Decoding, validating and journaling certified blocks (V3).
//!
//! A block becomes a candidate only through a certificate for it or for a descendant, so a leader
//! cannot make validators decode or execute anything that a quorum did not vote for. The one
//! exception is the handoff that the next leader executes (O2).

use std::collections::BTreeMap;

use bytes::Bytes;
use saltmarsh_types::{Bitmap, Block, Digest, Header, ValidatorIndex, View};

use super::Consensus;
use crate::{Application, Offense, Record, Shard, Verdict};

#[derive(Default)]
pub(super) struct Candidate {
    /// The view of its header or, until that is known, an upper bound on it.
    pub view: View,
    pub header: Option<Header>,
    pub payload: Option<Bytes>,
    /// `Valid` or `Invalid` once known. A valid block has a valid or finalized parent.
    pub verdict: Option<Verdict>,
    pub is_journaled: bool,
    verified_shards: BTreeMap<ValidatorIndex, Bytes>,
}

impl Candidate {
    pub fn get_block(&self) -> Option<Block> {
        Some(Block {
            payload: self.payload.clone()?,
            header: self.header.clone()?,
        })
    }

    pub fn needs_payload(&self) -> bool {
        self.payload.is_none() && self.verdict.is_none()
    }
}

impl Consensus {
    /// Adds the block `digest`, whose own view is at most `view`. The lowest bound is kept, because
    /// repair asks only peers whose complete view reaches it (C3).
    pub(super) fn add_candidate(&mut self, digest: Digest, view: View) {
        let candidate = self.candidates.entry(digest).or_insert_with(|| Candidate {
            view,
            ..Candidate::default()
        });
        candidate.view = candidate.view.min(view);
    }

    fn get_candidate_mut(&mut self, digest: &Digest) -> &mut Candidate {
        self.candidates
            .get_mut(digest)
            .expect("the digest is of a candidate")
    }

    /// Returns the header of `digest` if that block is the finalized one or a valid descendant.
    pub(super) fn get_valid_header(&self, digest: &Digest) -> Option<&Header> {
        if *digest == self.finalized_digest {
            return Some(&self.finalized);
        }
        self.candidates
            .get(digest)
            .filter(|candidate| candidate.verdict == Some(Verdict::Valid))?
            .header
            .as_ref()
    }

    pub(super) fn restore_block(&mut self, block: Block) {
        let digest = block.header.compute_digest();
        self.add_candidate(digest, block.header.view);
        self.set_header(&digest, block.header);
        let candidate = self.get_candidate_mut(&digest);
        candidate.payload = Some(block.payload);
        candidate.is_journaled = true;
    }

    /// Honest validators voted for the block, so its parent is notarized and is a candidate too.
    fn set_header(&mut self, digest: &Digest, header: Header) {
        let parent_view_bound = header.view.previous();
        if header.height > self.finalized.height.next()
            && !self.is_left_to_catch_up(parent_view_bound)
        {
            self.add_candidate(header.parent, parent_view_bound);
        }
        let candidate = self.get_candidate_mut(digest);
        candidate.view = header.view;
        candidate.header = Some(header);
    }

    /// Stores the contents of a response. Returns whether the block was needed.
    pub(super) fn handle_shards(
        &mut self,
        header: Header,
        shards: Vec<Shard>,
    ) -> Result<bool, Offense> {
        let digest = header.compute_digest();
        if !self
            .candidates
            .get(&digest)
            .is_some_and(Candidate::needs_payload)
        {
            return Ok(false);
        }
        if !shards
            .iter()
            .all(|shard| self.coder.verify_shard(&header, shard))
        {
            return Err(Offense::InvalidShard);
        }
        self.set_header(&digest, header);
        self.get_candidate_mut(&digest)
            .verified_shards
            .extend(shards.into_iter().map(|shard| (shard.index, shard.data)));
        Ok(true)
    }

    /// Decodes and validates candidates, parents first.
    pub(super) fn advance_candidates(&mut self, application: &mut dyn Application) {
        let undecided = self
            .candidates
            .iter()
            .filter(|(_, candidate)| candidate.verdict.is_none());
        let mut digests: Vec<_> = undecided
            .map(|(digest, candidate)| (candidate.view, *digest))
            .collect();
        digests.sort_unstable();
        for (_, digest) in digests {
            if self.candidates[&digest].needs_payload() {
                self.copy_from_proposal(&digest);
                self.try_decode(&digest);
            }
            self.try_validate(&digest, application);
        }
    }

    fn copy_from_proposal(&mut self, digest: &Digest) {
        let mut proposals = self.inboxes.values().flat_map(|inbox| {
            inbox
                .proposal
                .iter()
                .chain(&inbox.early_proposal)
                .chain(inbox.other_proposals.values())
        });
        if self.candidates[digest].header.is_none()
            && let Some(proposal) = proposals.find(|proposal| proposal.digest == *digest)
        {
            let payload = proposal
                .own_payload
                .as_ref()
                .map(|(payload, _)| payload.clone());
            self.set_header(digest, proposal.header.clone());
            self.get_candidate_mut(digest).payload = payload;
        }
    }

    /// Decodes without verifying voters' shards, because re-encoding checks all of them at once.
    /// Only a mismatch has them verified one by one.
    fn try_decode(&mut self, digest: &Digest) {
        loop {
            let candidate = &self.candidates[digest];
            let (Some(header), None) = (&candidate.header, &candidate.payload) else {
                return;
            };
            let mut shards = candidate.verified_shards.clone();
            let voter_shards = self
                .inboxes
                .get(&header.view)
                .into_iter()
                .flat_map(|inbox| inbox.shards.values());
            for (_, shard) in voter_shards.filter(|entry| entry.0 == *digest) {
                shards
                    .entry(shard.index)
                    .or_insert_with(|| shard.data.clone());
            }
            if shards.len() < self.coder.get_required_count(header) {
                return;
            }
            let are_all_verified = shards.len() == candidate.verified_shards.len();
            let payload = self.coder.decode_payload(header, &shards);
            if payload.is_none() && !are_all_verified {
                self.verify_voter_shards(digest);
                continue;
            }
            let candidate = self.get_candidate_mut(digest);
            candidate.verified_shards.clear();
            candidate.payload = payload;
            if candidate.payload.is_none() {
                self.reject_candidate(digest);
            }
            return;
        }
    }

    /// Verifies the shards that voters sent for `digest`, and returns the indexes of all verified
    /// shards. A shard cannot be verified without the header.
    pub(super) fn verify_voter_shards(&mut self, digest: &Digest) -> Bitmap {
        if let Some(header) = self.candidates[digest].header.clone()
            && let Some(inbox) = self.inboxes.get_mut(&header.view)
        {
            let shards: Vec<_> = inbox
                .shards
                .extract_if(.., |_, entry| entry.0 == *digest)
                .collect();
            for (voter, (_, shard)) in shards {
                if self.coder.verify_shard(&header, &shard) {
                    self.get_candidate_mut(digest)
                        .verified_shards
                        .insert(voter, shard.data);
                } else {
                    self.suspend_peer(voter, Offense::InvalidShard);
                }
            }
        }
        self.candidates[digest]
            .verified_shards
            .keys()
            .copied()
            .collect()
    }

    fn try_validate(&mut self, digest: &Digest, application: &mut dyn Application) {
        let Some(block) = self.candidates[digest].get_block() else {
            return;
        };
        if self.get_valid_header(&block.header.parent).is_none() {
            return;
        }
        match application.validate_block(&block) {
            Verdict::Pending => {}
            Verdict::Invalid => self.reject_candidate(digest),
            Verdict::Valid => {
                let candidate = self.get_candidate_mut(digest);
                candidate.verdict = Some(Verdict::Valid);
                if !std::mem::replace(&mut candidate.is_journaled, true) {
                    self.records.push(Record::Block(Box::new(block)));
                }
            }
        }
    }

    fn reject_candidate(&mut self, digest: &Digest) {
        self.counters.invalid_blocks += 1;
        let candidate = self.get_candidate_mut(digest);
        candidate.verdict = Some(Verdict::Invalid);
        candidate.payload = None;
    }
}
