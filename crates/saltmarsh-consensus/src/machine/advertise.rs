//! Advertisements (C2), and the retransmission of own votes (C1).

use std::time::Duration;

use saltmarsh_types::{ValidatorIndex, View, VoteKind};

use super::{Consensus, VIEW_WINDOW};
use crate::{Body, Recipient, Status};

/// While views advance on time, a vote carries the status before this is added to the interval.
const STATUS_DELAY: Duration = Duration::from_millis(150);
const MAX_STATUS_INTERVAL: Duration = Duration::from_secs(1);
/// Own votes are sent again at this interval, added to the block interval, while the view is stalled.
const RETRANSMISSION_DELAY: Duration = Duration::from_millis(1500);

#[derive(Default)]
pub(super) struct Advertiser {
    /// The view in the latest status that went to every peer.
    broadcast_view: View,
    next_broadcast_at: Duration,
    /// Whether a peer's latest status from this validator may have `can_lead` unset.
    has_declined_to_lead: bool,
    retransmitted_at: Duration,
}

impl Consensus {
    pub fn get_status(&self) -> Status {
        let highest_unproven = self.list_unproven_skips(self.finalized.view).next();
        Status {
            epoch: self.epoch(),
            view: self.view,
            finalized_height: self.finalized.height,
            finalization_view: self.get_finalization_view(),
            complete_view: self.complete_view,
            nullified_from: highest_unproven.unwrap_or(self.finalized.view).next(),
            can_lead: self.can_lead(),
        }
    }

    pub(super) fn handle_status(&mut self, sender: ValidatorIndex, status: Status) {
        self.peers[sender.as_usize()].status_received_at = self.now.monotonic;
        let previous = self.peers[sender.as_usize()].status.replace(status);
        let accepts_votes =
            |status: Status| status.view.0.saturating_add(VIEW_WINDOW) >= self.view.0;
        let has_missed_votes = accepts_votes(status) && !previous.is_some_and(accepts_votes);
        if previous.is_none() {
            // The peer may have been in an earlier epoch when it received this validator's status.
            self.send_to_peer(
                sender,
                self.build_recovery_request(sender).unwrap_or(Body::Status),
            );
        }
        if has_missed_votes {
            self.retransmit_votes(sender);
        }
    }

    /// Sends `peer` the journaled votes that it can still use.
    fn retransmit_votes(&mut self, peer: ValidatorIndex) {
        let state = &self.peers[peer.as_usize()];
        let Some(status) = state
            .status
            .filter(|_| state.certificate_limiter.has_capacity(self.now.monotonic))
        else {
            return;
        };
        let lowest_view =
            View(self.view.0.saturating_sub(VIEW_WINDOW)).max(status.finalization_view.next());
        let mut byte_count = 0;
        let mut messages = Vec::new();
        for (&view, round) in self.rounds.range(lowest_view..) {
            for message in round.own_votes.iter().flatten() {
                if view >= status.view || message.signed.vote.kind == VoteKind::Finalize {
                    byte_count += message.signed.signature.len()
                        + message.shard.as_ref().map_or(0, |shard| shard.data.len());
                    messages.push((
                        Recipient::Peer(peer),
                        self.build_vote_body(view, message, peer),
                    ));
                }
            }
        }
        self.outbox.extend(messages);
        self.peers[peer.as_usize()]
            .certificate_limiter
            .charge_bytes(self.now.monotonic, byte_count);
    }

    /// Notes that this step sends a message, and so the status, to every peer.
    pub(super) fn record_broadcast(&mut self) {
        self.advertiser.broadcast_view = self.view;
        self.advertiser.has_declined_to_lead = false;
        self.advertiser.next_broadcast_at = self.now.monotonic + self.get_status_interval();
    }

    /// Returns the longest time for which a running validator sends nothing to its peers.
    pub(super) fn get_status_interval(&self) -> Duration {
        (self.block_interval() + STATUS_DELAY).min(MAX_STATUS_INTERVAL)
    }

    /// Returns the status for this step's messages, and sends it alone if no vote carries it in time.
    pub(super) fn advertise_status(&mut self) -> Status {
        let stalled_since = self.view_entered_at.max(self.advertiser.retransmitted_at);
        if self.poll_timer(stalled_since + self.block_interval() + RETRANSMISSION_DELAY) {
            self.advertiser.retransmitted_at = self.now.monotonic;
            self.config
                .validators
                .list_indexes()
                .for_each(|peer| self.retransmit_votes(peer));
        }

        let status = self.get_status();
        let is_due = self.now.monotonic >= self.advertiser.next_broadcast_at
            || self.advertiser.broadcast_view.next() < self.view
            || (self.advertiser.has_declined_to_lead && status.can_lead);
        let has_broadcast = self
            .outbox
            .iter()
            .any(|(recipient, _)| *recipient == Recipient::All);
        if is_due && !has_broadcast {
            self.outbox.push((Recipient::All, Body::Status));
        }
        if is_due || has_broadcast {
            self.record_broadcast();
        }
        self.advertiser.has_declined_to_lead |= !status.can_lead && !self.outbox.is_empty();
        self.poll_timer(self.advertiser.next_broadcast_at);
        status
    }
}
