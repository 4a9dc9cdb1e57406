//! Requests for a handover, which let an honest leader that is too slow end its term without a failure.
//!
//! A voter cannot tell a slow leader from a faulty one. It therefore sends each verdict to the leader first, and
//! suspects it only after a grace period. That period gains a faulty leader nothing else, because the
//! suspicion follows even if the service recovers.

use std::collections::BTreeMap;
use std::time::Duration;

use saltmarsh_consensus::Term;
use saltmarsh_types::ValidatorId;

use super::service::Verdict;
use super::{RelayMessage, Step};

#[derive(Default)]
pub(super) struct Handover {
    /// The verdict that the leader has been sent, and when it becomes a suspicion.
    deferred_verdict: Option<(Verdict, Duration)>,
    /// The latest term whose last block has arrived. The timeouts of consensus bound the rest of it.
    ended_term: Option<Term>,
    /// The latest term whose leader has let a grace period pass.
    ignored_term: Option<Term>,
    /// The latest term in which this validator has proposed.
    own_term: Option<Term>,
    /// When each peer's latest request for the end of `own_term` expires.
    request_expiry_times: BTreeMap<ValidatorId, Duration>,
}

impl Handover {
    pub fn record_block(&mut self, term: Term, is_own: bool, is_last: bool) {
        if is_own && self.own_term.replace(term) != Some(term) {
            self.request_expiry_times.clear();
        }
        if is_last {
            self.ended_term = Some(term);
        }
        self.deferred_verdict
            .take_if(|(verdict, _)| verdict.term < term || is_last);
    }

    /// Requests a handover for `verdict`, unless an earlier request is in its grace period.
    pub fn defer_verdict(&mut self, step: &mut Step, verdict: Verdict) {
        if self.deferred_verdict.is_none() && self.ended_term != Some(verdict.term) {
            step.send_message(verdict.leader, RelayMessage::HandoverRequest(verdict.term));
            self.deferred_verdict = Some((verdict, step.now + step.limits.grace_period()));
        }
    }

    /// Returns the deferred verdict once its grace period has ended.
    pub fn poll_verdict(&mut self, step: &mut Step) -> Option<Verdict> {
        let &(_, due_at) = self.deferred_verdict.as_ref()?;
        if step.now < due_at {
            step.add_deadline(due_at);
            return None;
        }
        let (verdict, _) = self.deferred_verdict.take()?;
        self.ignored_term = Some(verdict.term);
        Some(verdict)
    }

    pub fn is_ending(&self, term: Term) -> bool {
        self.ended_term == Some(term)
    }

    pub fn was_ignored(&self, term: Term) -> bool {
        self.ignored_term == Some(term) && !self.is_ending(term)
    }

    /// Records the request of `peer`, and returns whether a majority wants this leader to end `term`.
    pub fn handle_request(&mut self, step: &Step, peer: ValidatorId, term: Term) -> bool {
        if self.own_term != Some(term) {
            return false;
        }
        self.request_expiry_times
            .insert(peer, step.now + step.limits.request_lifetime());
        self.request_expiry_times.retain(|_, time| step.now < *time);
        let mut requesters = step.suspecting_peers.clone();
        for &peer in self.request_expiry_times.keys() {
            if let Some(index) = step.validators.find_index(peer) {
                requesters.insert(index);
            }
        }
        2 * requesters.len() > step.validators.validator_count()
    }
}
