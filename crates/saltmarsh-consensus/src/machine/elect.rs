//! Entering and closing each term's lottery (L1).

use saltmarsh_types::{Header, ValidatorIndex, VoteKind};

use super::Consensus;
use crate::leaders::get_seeded_period;
use crate::{Body, LotteryEntry, Period, ReplacedKey, Term};

/// After this many short terms in a row, every second term goes to the rotation, so that progress
/// does not depend on the lottery.
pub const SHORT_TERMS_BEFORE_ROTATION: u64 = 6;

/// The best ticket so far of the next lottery to close.
#[derive(Default)]
pub(super) struct Forecast {
    term: Term,
    entry_count: usize,
    leader: Option<ValidatorIndex>,
}

impl Consensus {
    /// Returns the current leader, if it is known, and the likely winner of a lottery that more than
    /// f validators have entered, each with its term.
    pub fn list_upcoming_leaders(&self) -> Vec<(Term, ValidatorIndex)> {
        let (leadership, forecast) = (self.plan.leadership, &self.plan.forecast);
        [
            (leadership.term, leadership.leader),
            (forecast.term, forecast.leader),
        ]
        .into_iter()
        .filter_map(|(term, leader)| Some((term, leader?)))
        .collect()
    }

    /// Whether the current term is about to reach its duration, and a quorum has entered the next lottery.
    pub fn is_handover_planned(&self) -> bool {
        self.clock.now() >= self.pacemaker.get_planned_lottery_time()
            && self.lottery.count_entries(self.pacemaker.term().next())
                >= self.config.validators.quorum()
    }

    pub(super) fn update_forecast(&mut self) {
        let current = self.plan.leadership.term;
        let term = self.leader().map_or(current, |_| current.next());
        let entry_count = self.lottery.count_entries(term);
        if (term, entry_count) != (self.plan.forecast.term, self.plan.forecast.entry_count) {
            let has_started = entry_count > self.config.validators.max_faulty()
                || !self.layout.has_stable_leaders();
            self.plan.forecast = Forecast {
                term,
                entry_count,
                leader: has_started.then(|| self.select_leader(term)),
            };
        }
    }

    fn list_live_validators(&self) -> impl Iterator<Item = ValidatorIndex> {
        self.config
            .validators
            .list_indexes()
            .filter(|&index| self.is_live(index))
    }

    /// Returns the leader of `term` by the entries so far.
    fn select_leader(&self, term: Term) -> ValidatorIndex {
        let find_winner = || {
            self.lottery.find_winner(
                term,
                self.get_lottery_seed(term),
                &self.commitments,
                self.list_live_validators(),
            )
        };
        let fallback = self
            .selector
            .find_fallback_leader(self.get_tip_header(), term)
            .filter(|&leader| self.is_live(leader) && self.lottery.has_ticket(leader, term));
        let winner = self
            .has_lottery(term)
            .then(|| fallback.or_else(find_winner))
            .flatten();
        winner.unwrap_or_else(|| self.selector.get_rotation_leader(term))
    }

    /// Keeps the commitments and the payload window of `previous`, the state machine of the previous epoch.
    pub fn inherit_from(&mut self, previous: &Self) {
        self.commitments.inherit_commitments(&previous.commitments);
        self.tickets.inherit_secrets(&previous.tickets);
        self.window.inherit_size(&previous.window);
        self.proposer.has_resigned = previous.proposer.has_resigned;
    }

    /// Takes a key from which this validator's tickets still derive, before the first step. Pass
    /// the most recently replaced key first.
    pub fn insert_replaced_key(&mut self, key: &ReplacedKey) {
        self.tickets.insert_replaced_key(key);
    }

    /// Returns what a later process needs to reveal the tickets of replaced voting keys, encrypted
    /// for the current key. It is empty if no such ticket remains.
    pub fn export_ticket_secrets(&self) -> Vec<u8> {
        self.tickets.encrypt_replaced_secrets()
    }

    /// Takes the result of [`Self::export_ticket_secrets`], before the first step.
    pub fn import_ticket_secrets(&mut self, bytes: &[u8]) {
        self.tickets.decrypt_replaced_secrets(bytes);
    }

    /// Determines the leader of the current term, which is in its first view, once the entries of
    /// all honest validators should have arrived.
    pub(super) fn run_lottery(&mut self) {
        let (term, now) = (self.pacemaker.term(), self.clock.now());
        self.enter_lottery(term, true);
        if !self.layout.has_stable_leaders()
            || self.lottery.count_entries(term) >= self.config.validators.quorum()
        {
            self.pacemaker.record_lottery_quorum(now, term);
        }
        if self.pacemaker.awaits_quorum() {
            let entered_count = self
                .peers
                .list_statuses()
                .filter(|(_, status)| status.view >= self.view())
                .count();
            if entered_count + 1 >= self.config.validators.quorum() {
                self.pacemaker.set_awaits_quorum(now, false);
            }
        }
        if self.leader().is_none() && (!self.has_lottery(term) || self.poll_lottery(term)) {
            self.plan.leadership.leader = Some(self.select_leader(term));
        }
    }

    /// Whether the lottery of the current `term` is closed.
    fn poll_lottery(&mut self, term: Term) -> bool {
        let have_all_entered = self.list_live_validators().count()
            >= self.config.validators.quorum()
            && self
                .list_live_validators()
                .all(|index| self.lottery.has_entered(index, term));
        self.is_voting()
            && (have_all_entered || self.clock.poll_timer(self.pacemaker.get_lottery_deadline()))
    }

    /// Returns the seed with which the tickets of `term`, the current or the next one, are ranked.
    pub fn get_lottery_seed(&self, term: Term) -> u32 {
        self.selector.derive_seed(self.get_tip_header(), term)
    }

    fn get_tip_header(&self) -> &Header {
        self.payloads
            .get_header(&self.plan.tip)
            .unwrap_or(self.finalized())
    }

    pub(super) fn has_lottery(&self, term: Term) -> bool {
        // Whoever won every term of a period would otherwise choose the next seed, and win again.
        let alternates_with_rotation = get_seeded_period(term) > Period::from_term(term)
            || self.pacemaker.short_term_count() >= SHORT_TERMS_BEFORE_ROTATION;
        // Validators enter an epoch at different times, and exchange their commitments only then.
        self.layout.has_stable_leaders()
            && !self.is_first_term_of_epoch(term)
            && !(alternates_with_rotation && term.0.is_multiple_of(2))
    }

    /// Reveals the ticket for the next term once the current one seems to end, and no earlier.
    pub(super) fn enter_next_lottery(&mut self) {
        let next_term = self.pacemaker.term().next();
        let entry_count = self.lottery.count_entries(next_term);
        if entry_count >= self.config.validators.quorum() {
            self.pacemaker
                .record_lottery_quorum(self.clock.now(), next_term);
        }
        let has_failed = self.get_suspicion().is_some() || self.has_abandoned_term();
        let voted_views = self
            .own_votes
            .list_views_in_term(VoteKind::Notarize, self.view());
        let has_voted_for_last_block = voted_views
            .last()
            .and_then(|view| self.get_optimistic_block(view))
            .is_some_and(|(_, header)| self.selector.is_last_of_term(header));
        // Otherwise a faulty leader could choose whose tickets arrive in time.
        let have_peers_entered = entry_count > self.config.validators.max_faulty();
        let is_due = self
            .clock
            .poll_timer(self.pacemaker.get_planned_lottery_time());
        if has_failed || has_voted_for_last_block || have_peers_entered || is_due {
            // After a failure, every honest ticket lowers the chance of another one.
            let is_candidate = !self.is_leader() && (has_failed || !self.advertiser.is_distant());
            self.enter_lottery(next_term, is_candidate);
        }
    }

    fn enter_lottery(&mut self, term: Term, is_candidate: bool) {
        let own_index = self.config.own_index;
        if self.layout.has_stable_leaders()
            && self.is_voting()
            && !self.lottery.has_entered(own_index, term)
        {
            let ticket = (is_candidate && self.can_lead() && !self.proposer.has_resigned)
                .then(|| self.tickets.find_generator(Period::from_term(term)))
                .flatten()
                .map(|generator| generator.derive_ticket(term));
            if ticket.is_some()
                && self.has_lottery(term)
                && self.finalized().height.0 > 0
                && self.peers.knows_distances()
            {
                self.proposer.drawn_term = Some(term);
            }
            let entry = LotteryEntry { term, ticket };
            self.lottery.insert_entry(own_index, entry);
            self.send_to_all(Body::LotteryEntry(entry));
            if self.has_lottery(term) {
                self.request_missing_echoes(Period::from_term(term));
            }
        }
    }

    /// Echoes are lost if they arrive before this state machine exists.
    fn request_missing_echoes(&mut self, period: Period) {
        for peer in self.config.validators.list_indexes() {
            if self.peers.get_status(peer).is_some() && self.commitments.lacks_echoes(peer, period)
            {
                self.send_to_peer(peer, Body::LotteryRequest);
            }
        }
    }

    /// Commits to the tickets of this period and the next, and broadcasts the new echoes.
    pub(super) fn broadcast_commitments(&mut self) {
        let (period, now) = (Period::from_term(self.pacemaker.term()), self.clock.now());
        if self.is_voting() {
            self.commitments.record_voting(now);
        }
        for period in [period, period.next()] {
            if let Some(generator) = self.tickets.find_generator(period) {
                let derive_commitment = || generator.derive_commitment(period);
                self.commitments.insert_commitment(
                    self.config.own_index,
                    period,
                    derive_commitment,
                );
            }
        }
        for message in self.commitments.take_new_echoes(now, period) {
            self.send_to_all(Body::Commitments(message));
        }
    }

    /// Sends `peer` the echoes and entries that it may have missed, once per connection and term.
    pub(super) fn send_lottery_state(&mut self, peer: ValidatorIndex) {
        let term = self.pacemaker.term();
        if self.peers.set_lottery_state_term(peer, Some(term)) == Some(term) {
            return;
        }
        for message in self.commitments.list_echoes(Period::from_term(term)) {
            self.send_to_peer(peer, Body::Commitments(message));
        }
        for entry in self.lottery.list_entries(self.config.own_index, term) {
            self.send_to_peer(peer, Body::LotteryEntry(entry));
        }
    }
}
