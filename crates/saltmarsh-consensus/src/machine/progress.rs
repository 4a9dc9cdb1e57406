//! Entering views, finalizing blocks and discarding obsolete state (V6, V7).

use saltmarsh_types::{Certificate, Digest, Finalization, Header, View, VoteKind};

use super::{Consensus, VIEW_WINDOW};
use crate::{FinalizedChain, Verdict};

/// Finalized blocks kept for repair. Older ones are served by catch-up.
const RECENT_BLOCK_COUNT: usize = 4;
/// Missing blocks more than this many views below the highest finalization are left to catch-up.
const REPAIR_DEPTH_VIEWS: u64 = 16;
/// View entries remembered for the detection of silent leaders.
const VIEW_ENTRY_COUNT: usize = 64;

impl Consensus {
    /// Enters `view` if it is above the current one (V6).
    pub(super) fn enter_view(&mut self, view: View) {
        if view <= self.view {
            return;
        }
        self.view = view;
        self.view_entered_at = self.now.monotonic;
        self.view_entries.push_front((view, self.now.monotonic));
        self.view_entries.truncate(VIEW_ENTRY_COUNT);
        self.inboxes
            .retain(|inbox_view, _| inbox_view.0 + VIEW_WINDOW >= view.0);
    }

    /// Returns the block that is complete in `view` (V3).
    pub(super) fn get_complete_block(&self, view: View) -> Option<(Digest, &Header)> {
        let digest = if view == self.finalized.view {
            self.finalized_digest
        } else {
            self.get_certificate(VoteKind::Notarize, view)?.vote.digest
        };
        Some((digest, self.get_valid_header(&digest)?))
    }

    /// Returns the block that this validator would extend as the leader.
    pub fn get_tip_digest(&self) -> Digest {
        self.get_speculative_parent().unwrap_or_else(|| {
            self.get_complete_block(self.complete_view)
                .map_or(self.finalized_digest, |(digest, _)| digest)
        })
    }

    /// Leaves every view that has a newly complete block, and votes to finalize it (V4).
    pub(super) fn complete_views(&mut self) {
        let views = self
            .rounds
            .range(self.complete_view.next()..)
            .map(|(view, _)| *view);
        let blocks = views.filter_map(|view| {
            self.get_complete_block(view)
                .map(|(digest, header)| (view, digest, header.clone()))
        });
        for (view, digest, header) in blocks.collect::<Vec<_>>() {
            self.advance_complete_view(view, &header);
            self.try_finalize(view, digest);
        }
    }

    fn advance_complete_view(&mut self, view: View, header: &Header) {
        if view <= self.complete_view {
            return;
        }
        self.complete_view = view;
        if let Some(proposal) = self.get_proposal(view) {
            self.last_proposed_at = proposal.proposed_at;
            self.timing
                .record_delay(self.now.monotonic.saturating_sub(self.last_proposed_at));
        } else {
            self.last_proposed_at = self.estimate_proposal_time(header);
        }
        self.enter_view(view.next());
        // A block that completes after its view has ended must not restart the current timer.
        self.last_proposed_at = self.last_proposed_at.min(self.view_entered_at);
    }

    /// Makes `certificate` the highest finalization, unless a higher one is held.
    pub(super) fn adopt_finalization(&mut self, certificate: Certificate) {
        if certificate.vote.view >= self.get_finalization_view() {
            self.enter_view(certificate.vote.view.next());
            self.finalization = Some(certificate);
            self.timing.record_finalization();
            self.discard_obsolete_state();
        }
    }

    /// Finalizes the highest valid block that has a finalization, and its ancestors (V7).
    pub(super) fn apply_finalization(&mut self) {
        let mut finalizations = self
            .rounds
            .values()
            .rev()
            .filter_map(|round| round.certificates[VoteKind::Finalize as usize].as_ref());
        let Some(finalization) = finalizations.find_map(|certificate| {
            let header = self.get_valid_header(&certificate.vote.digest)?.clone();
            Some(Finalization {
                header,
                certificate: certificate.clone(),
            })
        }) else {
            return;
        };
        let mut chain = Vec::new();
        let mut digest = finalization.certificate.vote.digest;
        while digest != self.finalized_digest {
            let block = self
                .candidates
                .get(&digest)
                .and_then(|candidate| candidate.get_block());
            let block = block.expect("a finalization conflicts with the finalized chain: more than f validators are faulty");
            chain.push((std::mem::replace(&mut digest, block.header.parent), block));
        }
        let digests = chain.iter().rev().map(|(digest, _)| *digest).collect();
        chain.extend(self.recent_blocks.drain(..));
        self.recent_blocks
            .extend(chain.into_iter().take(RECENT_BLOCK_COUNT));
        self.set_finalized(finalization.header.clone());
        self.effects.finalized.push(FinalizedChain {
            digests,
            finalization,
        });
    }

    /// Reports that catch-up made the block of `header`, of this epoch, durably final.
    pub fn handle_imported_block(
        &mut self,
        now: crate::Now,
        header: Header,
        finalization: Option<Certificate>,
    ) {
        assert!(
            header.epoch == self.epoch() && header.height >= self.finalized.height,
            "imported {header:?}"
        );
        self.now = now;
        self.set_finalized(header);
        // A snapshot replaces the application's speculative state, so validation is repeated.
        for candidate in self.candidates.values_mut() {
            candidate
                .verdict
                .take_if(|verdict| *verdict == Verdict::Valid);
        }
        if let Some(certificate) = finalization {
            self.adopt_finalization(certificate);
        }
    }

    fn set_finalized(&mut self, header: Header) {
        self.advance_complete_view(header.view, &header);
        self.finalized_digest = header.compute_digest();
        self.finalized = header;
        self.discard_obsolete_state();
    }

    pub(super) fn is_left_to_catch_up(&self, view: View) -> bool {
        view < self.get_lowest_repaired_view()
    }

    fn get_lowest_repaired_view(&self) -> View {
        View(
            self.get_finalization_view()
                .0
                .saturating_sub(REPAIR_DEPTH_VIEWS),
        )
        .max(self.finalized.view.next())
    }

    /// No vote is signed at or below the highest finalization, so own votes below it may go too.
    fn discard_obsolete_state(&mut self) {
        let (lowest_view, finalized) = (self.get_lowest_repaired_view(), &self.finalized);
        self.rounds = self.rounds.split_off(&lowest_view);
        self.inboxes = self.inboxes.split_off(&lowest_view);
        self.candidates.retain(|digest, candidate| {
            *digest != self.finalized_digest
                && candidate.view > finalized.view
                && candidate
                    .header
                    .as_ref()
                    .is_none_or(|header| header.height > finalized.height)
                && (candidate.is_journaled || candidate.view >= lowest_view)
        });
    }
}
