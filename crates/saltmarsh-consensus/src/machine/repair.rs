//! Requesting certificates and blocks that direct messages did not bring (C3, C5).
//!
//! Repair runs on a periodic tick. Something is requested only if it was already missing at the
//! previous tick, which is the grace period for direct messages.

use std::collections::BTreeMap;
use std::mem;
use std::time::Duration;

use saltmarsh_types::{Digest, ValidatorIndex, View, Vote, VoteKind};

use super::Consensus;
use crate::{Body, Status};

/// The number of peers asked at once doubles at each tick, this many times.
const MAX_FANOUT_DOUBLINGS: u32 = 4;
/// At the largest fanout, requests go out once in this many ticks.
const RETRY_INTERVAL_TICKS: u32 = 4;
/// At most this many nullifications, and this many blocks, are requested at a time.
const MAX_CONCURRENT_ITEMS: usize = 4;
/// When more blocks are missing, each group of them is requested for this long.
const BLOCK_TURN: Duration = Duration::from_secs(2);

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Item {
    Certificate(VoteKind, View),
    Block(View, Digest),
}

impl Item {
    fn may_be_held_by(self, status: &Status) -> bool {
        match self {
            Self::Certificate(_, view) => status.finalization_view < view && view < status.view,
            Self::Block(view, _) => status.complete_view >= view,
        }
    }
}

/// Rotates through the peers with a growing fanout, so that every holder is asked in the end.
#[derive(Clone, Copy)]
struct Rotation {
    next_index: usize,
    tick_count: u32,
}

impl Rotation {
    fn select_peers(
        &mut self,
        peer_count: usize,
        is_eligible: impl Fn(usize) -> bool,
    ) -> Vec<ValidatorIndex> {
        let fanout = 1 << self.tick_count.min(MAX_FANOUT_DOUBLINGS);
        let indexes = (0..peer_count).map(|offset| (self.next_index + offset) % peer_count);
        let selected: Vec<usize> = indexes
            .filter(|&index| is_eligible(index))
            .take(fanout)
            .collect();
        let Some(last_index) = selected.last() else {
            return Vec::new();
        };
        let is_due = self.tick_count < MAX_FANOUT_DOUBLINGS
            || self.tick_count.is_multiple_of(RETRY_INTERVAL_TICKS);
        self.tick_count = self.tick_count.wrapping_add(1);
        if !is_due {
            return Vec::new();
        }
        self.next_index = last_index + 1;
        selected
            .into_iter()
            .map(|index| ValidatorIndex(index as u16))
            .collect()
    }
}

pub(super) struct Repair {
    /// A peer whose response was useful since the previous step.
    pub latest_responder: Option<ValidatorIndex>,
    next_tick_at: Duration,
    /// This validator's status at the previous tick.
    earlier_status: Status,
    advertiser_rotation: Rotation,
    missing_items: BTreeMap<Item, Rotation>,
    /// The index at which the newest item's rotation started.
    first_index: u16,
}

impl Repair {
    pub fn new(own_index: ValidatorIndex) -> Self {
        Self {
            latest_responder: None,
            next_tick_at: Duration::ZERO,
            earlier_status: Status::default(),
            advertiser_rotation: Rotation {
                next_index: own_index.as_usize() + 1,
                tick_count: 0,
            },
            missing_items: BTreeMap::new(),
            first_index: own_index.0,
        }
    }

    /// Starts the grace period of `item`. Each item's rotation starts at another peer.
    fn add_missing_item(&mut self, item: Item) {
        self.first_index = self.first_index.wrapping_add(1);
        self.missing_items.insert(
            item,
            Rotation {
                next_index: self.first_index.into(),
                tick_count: 0,
            },
        );
    }
}

impl Consensus {
    pub(super) fn request_repairs(&mut self) {
        if self.now.monotonic >= self.repair.next_tick_at {
            self.repair.next_tick_at = self.now.monotonic + self.timing.get_repair_interval();
            self.accept_advertised_skips();
            self.request_advertised_certificates();
            self.request_missing_items();
        }
        // What a response revealed to be missing, such as a parent, needs no grace period.
        if let Some(responder) = self.repair.latest_responder.take() {
            for item in self.list_missing_items() {
                if !self.repair.missing_items.contains_key(&item) {
                    self.repair.add_missing_item(item);
                    self.request_item(responder, item);
                }
            }
        }
        self.poll_timer(self.repair.next_tick_at);
    }

    /// Returns the view above which every skipped view needs proof, to vote or to propose.
    fn get_lowest_parent_view(&self) -> View {
        let proposal = self.get_proposal(self.view);
        proposal
            .map_or(self.complete_view, |proposal| proposal.parent_view)
            .max(self.get_finalization_view())
    }

    /// Marks the views that f + 1 peers advertise as nullified, since one of them is honest (C5).
    fn accept_advertised_skips(&mut self) {
        let is_advertised = |view: &View| {
            let statuses = self.peers.iter().filter_map(|peer| peer.status);
            statuses
                .filter(|status| (status.nullified_from..status.view).contains(view))
                .count()
                > self.config.validators.max_faulty()
        };
        let views: Vec<View> = self
            .list_unproven_skips(self.get_lowest_parent_view())
            .take_while(is_advertised)
            .collect();
        for view in views {
            self.rounds.entry(view).or_default().is_nullified = true;
            self.deadline = self.now.monotonic;
        }
    }

    /// Returns the certificates that `status` advertises and that would advance this validator.
    fn list_advertised_items(&self, status: Option<Status>) -> impl Iterator<Item = Item> {
        let certificates = status.into_iter().flat_map(|status| {
            [
                (VoteKind::Finalize, status.finalization_view, true),
                (
                    VoteKind::Notarize,
                    status.complete_view,
                    status.complete_view > self.complete_view.max(status.finalization_view),
                ),
                (
                    VoteKind::Nullify,
                    status.view.previous(),
                    status.view > self.view.max(status.nullified_from),
                ),
            ]
        });
        certificates
            .filter(|&(kind, view, is_ahead)| is_ahead && self.needs_certificate(kind, view))
            .map(|(kind, view, _)| Item::Certificate(kind, view))
    }

    fn request_advertised_certificates(&mut self) {
        let status = self.get_status();
        let mut rotation = self.repair.advertiser_rotation;
        if mem::replace(&mut self.repair.earlier_status, status) != status {
            rotation.tick_count = 0;
        }
        let is_ahead = |status| self.list_advertised_items(status).next().is_some();
        let selected = rotation.select_peers(self.peers.len(), |index| {
            is_ahead(self.peers[index].earlier_status) && is_ahead(self.peers[index].status)
        });
        self.repair.advertiser_rotation = rotation;
        for peer in selected {
            let items: Vec<Item> = self
                .list_advertised_items(self.peers[peer.as_usize()].status)
                .collect();
            items
                .into_iter()
                .for_each(|item| self.request_item(peer, item));
        }
        for peer in &mut self.peers {
            peer.earlier_status = peer.status;
        }
    }

    /// Returns what this validator lacks in order to complete a block, to vote or to propose.
    fn list_missing_items(&self) -> Vec<Item> {
        let incomplete = self
            .candidates
            .iter()
            .filter(|(_, candidate)| candidate.needs_payload());
        let mut items: Vec<Item> = incomplete
            .map(|(digest, candidate)| Item::Block(candidate.view, *digest))
            .collect();
        if items.len() > MAX_CONCURRENT_ITEMS {
            // A notarized block may be undecodable for everyone, and must not starve the others.
            let turn = (self.now.monotonic.as_millis() / BLOCK_TURN.as_millis()) as usize;
            let first_index = turn * MAX_CONCURRENT_ITEMS % items.len();
            items.rotate_left(first_index);
            items.truncate(MAX_CONCURRENT_ITEMS);
        }
        let parent_view = self.get_lowest_parent_view();
        if self.needs_certificate(VoteKind::Notarize, parent_view) {
            items.push(Item::Certificate(VoteKind::Notarize, parent_view));
        }
        let skips = self
            .list_unproven_skips(parent_view)
            .take(MAX_CONCURRENT_ITEMS);
        items.extend(skips.map(|view| Item::Certificate(VoteKind::Nullify, view)));
        items
    }

    fn request_missing_items(&mut self) {
        let mut earlier_items = mem::take(&mut self.repair.missing_items);
        for item in self.list_missing_items() {
            let Some(mut rotation) = earlier_items.remove(&item) else {
                self.repair.add_missing_item(item);
                continue;
            };
            let may_hold = |index: usize| {
                self.peers[index]
                    .status
                    .is_some_and(|status| item.may_be_held_by(&status))
            };
            for peer in rotation.select_peers(self.peers.len(), may_hold) {
                self.request_item(peer, item);
            }
            self.repair.missing_items.insert(item, rotation);
        }
    }

    /// Asks `peer` for the parts of `item` that this validator has not verified (C3).
    pub(super) fn request_item(&mut self, peer: ValidatorIndex, item: Item) {
        let body = match item {
            Item::Certificate(kind, view) => {
                let placeholder = Vote {
                    epoch: self.epoch(),
                    view,
                    kind,
                    digest: Digest::ZERO,
                };
                let leading = self
                    .get_tally(&placeholder)
                    .and_then(|tally| tally.get_leading_vote());
                let vote = leading.map_or(placeholder, |(vote, _)| vote);
                Body::CertificateRequest {
                    vote,
                    held_signers: self.verify_up_to_quorum(vote),
                }
            }
            Item::Block(_, digest) => Body::BlockRequest {
                digest,
                held_shards: self.verify_voter_shards(&digest),
            },
        };
        self.counters.repair_requests += 1;
        self.peers[peer.as_usize()].unanswered_request_count += 1;
        self.send_to_peer(peer, body);
    }
}
