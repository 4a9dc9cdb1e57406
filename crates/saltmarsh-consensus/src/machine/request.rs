//! Finding and requesting what direct messages did not bring (C3, C5).

use std::time::Duration;

use saltmarsh_types::{Bitmap, Digest, ValidatorIndex, View, Vote, VoteKind};

use super::Consensus;
use crate::payloads::{MissingBlock, RECENT_BLOCK_COUNT};
use crate::repair::Item;
use crate::{Body, Status};

/// At most this many items of each kind are requested at a time.
const MAX_CONCURRENT_ITEMS: usize = 4;
/// A leader can withhold W proposals per round trip, whose shards still arrive with the votes.
const MAX_CONCURRENT_HEADERS: usize = 16;
/// When more blocks are missing, each group of them is requested for this long.
const BLOCK_TURN: Duration = Duration::from_secs(2);
/// A vote that lacks at most this many signers probably lacks only lost packets.
const MAX_LOST_VOTES: usize = 3;

/// A validator can enter a term after a restart block before it knows that block, which skips up to
/// one term per millisecond of reversed history (R6).
const MAX_NEEDED_SKIPS: usize = 1024;

impl Consensus {
    pub(super) fn request_repairs(&mut self) {
        if !self.requests.poll_scan(&mut self.clock) {
            return;
        }
        self.requests.set_timeout(self.get_timeouts().view_timeout);
        self.budget
            .set_backoff_factor(self.requests.backoff_factor());
        self.accept_advertised_skips();
        let items = self.list_missing_items();
        for item in self.requests.select_due_items(&mut self.clock, items) {
            let needs_catch_up = self.needs_catch_up();
            self.widen_subscriptions(item, needs_catch_up);
            if needs_catch_up
                && matches!(item, Item::Header(..) | Item::Shards(..) | Item::Block(..))
            {
                continue;
            }
            let holders = self
                .peers
                .list_statuses()
                .filter(|(peer, status)| self.may_hold_item(*peer, status, item))
                .map(|(peer, _)| (peer, self.peers.get_round_trip(peer).unwrap_or_default()))
                .collect();
            for peer in self.requests.select_sources(&mut self.clock, item, holders) {
                self.request_item(peer, item);
            }
        }
    }

    /// Whether f + 1 peers no longer keep the next final block for repair. Later blocks cannot be
    /// executed, and would only take the link from catch-up (C3).
    pub(super) fn needs_catch_up(&self) -> bool {
        let max_height = self.finalized().height.0 + RECENT_BLOCK_COUNT as u64;
        let statuses = self.peers.list_statuses();
        let distant_peers = statuses.filter(|(_, status)| status.finalized_height.0 > max_height);
        self.certificates.finalization_view() > self.finalized().view
            && !self.has_recent_block()
            && distant_peers.count() > self.config.validators.max_faulty()
    }

    /// Subscribes to more voters if the overdue `item` is a block that lacks shards (C9).
    fn widen_subscriptions(&mut self, item: Item, needs_catch_up: bool) {
        let required_count = self.payloads.required_shard_count();
        let (view, digest) = match item {
            Item::Block(view, digest) | Item::Shards(view, digest) => (view, digest),
            Item::Header(view, digest)
                if self.inbox.list_shards(view, digest).count() < required_count =>
            {
                (view, digest)
            }
            _ => return,
        };
        let validators = &self.config.validators;
        let has_voted = |&peer: &_| {
            self.votes
                .get_vote(peer, VoteKind::Notarize, view)
                .is_some()
        };
        let voters: Bitmap = validators.list_indexes().filter(has_voted).collect();
        // Downloads delay all shards. Only sources that withhold theirs from a quorum's votes are replaced.
        if needs_catch_up
            && (voters.len() < validators.quorum()
                || self.subscriptions.is_widened(self.clock.now()))
        {
            return;
        }
        let held_shards = self.payloads.verify_voter_shards(&mut self.inbox, digest);
        if self
            .subscriptions
            .record_shortage(self.clock.now(), &voters, &held_shards)
        {
            self.update_subscriptions();
        }
    }

    /// Returns the parent's view of the current term's first proposal or, without one, of the block
    /// that this validator would extend. Returns `None` once the term has a complete view.
    fn get_needed_parent_view(&self) -> Option<View> {
        // The lottery may have given f + 1 voters another leader.
        let supported_proposal =
            self.inbox
                .list_proposals(self.view())
                .find_map(|(_, proposal)| {
                    let vote = Vote::notarize(self.epoch(), self.view(), proposal.digest);
                    self.votes
                        .list_supported_votes()
                        .any(|entry| entry.0 == vote)
                        .then_some(proposal)
                });
        let proposal = supported_proposal.or_else(|| self.get_leader_proposal(self.view()));
        let own_choice = self
            .plan
            .parent_view
            .unwrap_or(self.pacemaker.complete_view());
        let view = proposal.map_or(own_choice, |proposal| proposal.parent_view);
        (self.layout.get_index(self.view()) == 0)
            .then(|| view.max(self.certificates.finalization_view()))
    }

    /// Returns the views after the needed parent that are not known to be skipped, highest first.
    fn list_needed_skips(&self) -> Vec<View> {
        let Some(parent_view) = self.get_needed_parent_view() else {
            return Vec::new();
        };
        let next_view = match self.get_complete_block(parent_view) {
            Some((_, header)) => self.selector.get_next_view(parent_view, header),
            None => self.layout.get_next_term_start(parent_view),
        };
        self.certificates
            .list_unproven_skips(next_view, self.pacemaker.term())
            .take(MAX_NEEDED_SKIPS)
            .collect()
    }

    /// Whether `status` advertises `view` as nullified.
    fn is_advertised_skip(&self, status: &Status, view: View) -> bool {
        (status.nullified_from..self.layout.get_term_start(status.view)).contains(&view)
    }

    /// Returns the view below this validator's run of nullified views, if a peer's run includes it.
    /// Its nullification may lower the parent of the current term, and so change the leader (N1).
    fn find_earlier_skip(&self) -> Option<View> {
        let view = self
            .certificates
            .get_nullified_run_start(self.pacemaker.term())
            .previous();
        let is_needed = self.layout.get_index(self.view()) == 0
            && self.certificates.needs_certificate(VoteKind::Nullify, view)
            && self
                .peers
                .list_statuses()
                .any(|(_, status)| self.is_advertised_skip(status, view));
        is_needed.then_some(view)
    }

    /// Marks the views that f + 1 peers advertise as nullified, since one of them is honest (C5).
    fn accept_advertised_skips(&mut self) {
        for view in self.list_needed_skips() {
            let advertisers = self
                .peers
                .list_statuses()
                .filter(|(_, status)| self.is_advertised_skip(status, view));
            if advertisers.count() <= self.config.validators.max_faulty() {
                return;
            }
            self.certificates.record_advertised_skip(view);
            self.clock.schedule_step(self.clock.now());
        }
    }

    /// Returns the view of the certificate of `kind` that `status` advertises, if it would advance
    /// this validator.
    fn get_advertised_view(&self, status: &Status, kind: VoteKind) -> Option<View> {
        let view = match kind {
            VoteKind::Finalize => status.finalization_view,
            VoteKind::Notarize => Some(status.complete_view).filter(|&view| {
                view > self.pacemaker.complete_view().max(status.finalization_view)
            })?,
            VoteKind::Nullify => Some(self.layout.get_term_start(status.view).previous())
                .filter(|&view| view >= self.view() && self.is_advertised_skip(status, view))?,
        };
        self.certificates
            .needs_certificate(kind, view)
            .then_some(view)
    }

    /// Returns up to `max_count` of the needed blocks whose header is held or not, by `has_header`.
    fn list_block_items(&self, has_header: bool, max_count: usize) -> Vec<Item> {
        let mut items: Vec<Item> = self
            .payloads
            .list_missing_blocks()
            .filter(|block| block.has_header == has_header)
            .filter_map(|block| {
                let MissingBlock { view, digest, .. } = block;
                if block.is_certified {
                    return Some(Item::Block(view, digest));
                }
                // Without a proposal, this validator needs the block in order to vote (N2).
                let lacks_proposal = self.may_vote(VoteKind::Notarize, view)
                    && self.get_leader_proposal(view).is_none();
                match block.has_header {
                    _ if view < self.get_lowest_open_view() => None,
                    false => Some(Item::Header(view, digest)),
                    true => lacks_proposal.then_some(Item::Shards(view, digest)),
                }
            })
            .collect();
        if items.len() > max_count {
            // A block that nobody holds must not starve the others.
            let turn = (self.clock.now().as_millis() / BLOCK_TURN.as_millis()) as usize;
            let first_index = turn * max_count % items.len();
            items.rotate_left(first_index);
            items.truncate(max_count);
        }
        items
    }

    /// Returns what this validator lacks in order to advance, to complete a block, to vote or to propose.
    fn list_missing_items(&self) -> Vec<Item> {
        let mut items = self.list_block_items(true, MAX_CONCURRENT_ITEMS);
        items.extend(self.list_block_items(false, MAX_CONCURRENT_HEADERS));
        // Own progress replaces each of these items, and so restarts its grace period.
        for (kind, own_view) in [
            (VoteKind::Finalize, self.certificates.finalization_view()),
            (VoteKind::Notarize, self.pacemaker.complete_view()),
            (VoteKind::Nullify, self.layout.get_term_start(self.view())),
        ] {
            if self
                .peers
                .list_statuses()
                .any(|(_, status)| self.get_advertised_view(status, kind).is_some())
            {
                items.push(Item::Advertised(kind, own_view));
            }
        }
        let parent_view = self.get_needed_parent_view().filter(|&view| {
            self.certificates
                .needs_certificate(VoteKind::Notarize, view)
        });
        items.extend(parent_view.map(|view| Item::Certificate(VoteKind::Notarize, view)));
        let skips = self
            .list_needed_skips()
            .into_iter()
            .take(MAX_CONCURRENT_ITEMS)
            .collect::<Vec<_>>();
        let earlier_skip = self.find_earlier_skip().filter(|_| skips.is_empty());
        let skips = skips.into_iter().chain(earlier_skip);
        items.extend(skips.map(|view| Item::Certificate(VoteKind::Nullify, view)));
        let almost_complete = self.list_needed_votes().filter(|(vote, missing_count)| {
            // Peers advertise a notarization with their finalize votes.
            *missing_count <= MAX_LOST_VOTES
                && vote.kind != VoteKind::Notarize
                && self.layout.get_next_term_start(vote.view)
                    >= self.layout.get_term_start(self.view())
        });
        let almost_complete = almost_complete.take(MAX_CONCURRENT_ITEMS);
        items.extend(almost_complete.map(|(vote, _)| Item::LastVotes(vote.kind, vote.view)));
        items
    }

    fn may_hold_item(&self, peer: ValidatorIndex, status: &Status, item: Item) -> bool {
        let has_voted = |view, digest| {
            let vote = self.votes.get_vote(peer, VoteKind::Notarize, view);
            vote.is_some_and(|vote| vote.digest == digest)
        };
        match item {
            Item::Advertised(kind, _) => self.get_advertised_view(status, kind).is_some(),
            Item::Certificate(VoteKind::Nullify, view) => {
                status.finalization_view < view && view < self.layout.get_term_start(status.view)
            }
            Item::Certificate(_, view) => {
                status.finalization_view < view && view <= status.complete_view
            }
            Item::LastVotes(kind, view) => self.votes.get_vote(peer, kind, view).is_some(),
            Item::Header(view, digest) => status.complete_view >= view || has_voted(view, digest),
            // The shards of an overdue block may be those that retransmissions have omitted (C1).
            Item::Shards(view, digest) | Item::Block(view, digest) => {
                status.complete_view >= view || (self.is_overdue(view) && has_voted(view, digest))
            }
        }
    }

    /// Asks `peer` for the parts of `item` that this validator lacks.
    fn request_item(&mut self, peer: ValidatorIndex, item: Item) {
        let body = match item {
            Item::Advertised(kind, _) => {
                let status = self.peers.get_status(peer);
                let Some(view) = status.and_then(|status| self.get_advertised_view(status, kind))
                else {
                    return;
                };
                self.build_certificate_request(kind, view)
            }
            Item::Certificate(kind, view) | Item::LastVotes(kind, view) => {
                self.build_certificate_request(kind, view)
            }
            Item::Header(_, digest) | Item::Shards(_, digest) | Item::Block(_, digest) => {
                Body::BlockRequest {
                    digest,
                    held_shards: self.payloads.verify_voter_shards(&mut self.inbox, digest),
                }
            }
        };
        self.counters.repair_requests += 1;
        self.send_to_peer(peer, body);
    }

    fn build_certificate_request(&mut self, kind: VoteKind, view: View) -> Body {
        // Any nullification at or below `view` in its term settles it.
        let lowest_view = if kind == VoteKind::Nullify {
            self.layout.get_term_start(view)
        } else {
            view
        };
        let leading_vote = self.votes.find_leading_vote(kind, lowest_view, view);
        let held_vote = leading_vote.unwrap_or(Vote {
            epoch: self.epoch(),
            view,
            kind,
            digest: Digest::ZERO,
        });
        Body::CertificateRequest {
            vote: held_vote,
            held_signers: self.votes.verify_up_to_quorum(held_vote),
        }
    }
}
