//! Recovery after a start, on a disk that may be old or empty (R1 to R5).

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use saltmarsh_types::{SignedVote, ValidatorIndex, View, Vote};

use super::Consensus;
use crate::{Body, Offense, Record, Status, VoteHistory};

/// Peers that have not answered are asked again at this interval.
const QUERY_INTERVAL: Duration = Duration::from_millis(500);

pub(super) struct Recovery {
    is_lost: bool,
    phase: Phase,
}

enum Phase {
    Querying(Query),
    Ended {
        /// The lowest view in which no forgotten vote can exist.
        first_voting_view: View,
        /// Clients are served once a block of this view or a later one is final.
        first_serving_view: View,
        /// Nothing is signed until catch-up has reached the finalized block of this view.
        catch_up_view: View,
    },
}

struct Query {
    /// The durable finalized view at the start. The WAL has every own vote above it, unless lost.
    finalized_view: View,
    journaled_votes: BTreeSet<Vote>,
    /// The status with which each peer answered.
    answers: BTreeMap<ValidatorIndex, Status>,
    next_query_at: Duration,
}

impl Recovery {
    pub fn new(vote_history: VoteHistory, finalized_view: View, records: &[Record]) -> Self {
        let journaled_votes = records.iter().filter_map(|record| match record {
            Record::Vote(message) => Some(message.signed.vote),
            Record::Certificate(_) | Record::Block(_) => None,
        });
        let phase = match vote_history {
            VoteHistory::Complete => Phase::Ended {
                first_voting_view: View(0),
                first_serving_view: View(0),
                catch_up_view: View(0),
            },
            VoteHistory::Unconfirmed | VoteHistory::Lost => Phase::Querying(Query {
                finalized_view,
                journaled_votes: journaled_votes.collect(),
                answers: BTreeMap::new(),
                next_query_at: Duration::ZERO,
            }),
        };
        Self {
            is_lost: vote_history == VoteHistory::Lost,
            phase,
        }
    }
}

impl Consensus {
    /// Returns what is known about earlier votes. Clients are served only while it is `Complete`.
    ///
    /// The caller makes `Lost` durable before the records of the step that reported it, and passes
    /// the value to the next epoch.
    pub fn get_vote_history(&self) -> VoteHistory {
        let is_caught_up = matches!(self.recovery.phase, Phase::Ended { first_serving_view, .. } if self.finalized.view >= first_serving_view);
        match (is_caught_up, self.recovery.is_lost) {
            (true, _) => VoteHistory::Complete,
            (false, true) => VoteHistory::Lost,
            (false, false) => VoteHistory::Unconfirmed,
        }
    }

    /// Whether recovery permits a vote in `view` (S3).
    pub(super) fn permits_vote(&self, view: View) -> bool {
        let Phase::Ended {
            first_voting_view,
            catch_up_view,
            ..
        } = self.recovery.phase
        else {
            return false;
        };
        view >= first_voting_view && self.finalized.view >= catch_up_view
    }

    /// Whether this validator may vote in the current view.
    pub fn is_voting(&self) -> bool {
        self.permits_vote(self.view)
    }

    /// Returns the query for `peer`, if its answer is still needed.
    pub(super) fn build_recovery_request(&self, peer: ValidatorIndex) -> Option<Body> {
        let is_needed = matches!(&self.recovery.phase, Phase::Querying(query) if !query.answers.contains_key(&peer));
        is_needed.then_some(Body::RecoveryRequest {
            nonce: self.config.recovery_nonce,
        })
    }

    /// Ends the query once enough answers count, and repeats it until then (R3, R4).
    pub(super) fn advance_recovery(&mut self) {
        let (is_lost, view, now) = (self.recovery.is_lost, self.view, self.now.monotonic);
        let required_count = if is_lost {
            self.quorum()
        } else {
            self.quorum() - 1
        };
        let Phase::Querying(query) = &mut self.recovery.phase else {
            return;
        };
        if is_lost {
            // A peer whose own query has not ended may be rolled back to a lower view.
            query.answers.retain(|_, status| status.can_lead);
        }
        // An answer counts once certificates have taken this validator to the view that it claims,
        // so a false claim has the effect of no answer.
        if query
            .answers
            .values()
            .filter(|status| status.view <= view)
            .count()
            >= required_count
        {
            let (certified_view, catch_up_view) = (view.previous(), self.get_finalization_view());
            self.recovery.phase = if is_lost {
                let first_unused_view = View(certified_view.0 + 3);
                Phase::Ended {
                    first_voting_view: first_unused_view,
                    first_serving_view: first_unused_view,
                    catch_up_view,
                }
            } else {
                Phase::Ended {
                    first_voting_view: View(0),
                    first_serving_view: certified_view,
                    catch_up_view,
                }
            };
            self.view_entered_at = now;
            if let Some((digest, _)) = self.get_complete_block(self.complete_view) {
                self.try_finalize(self.complete_view, digest);
            }
        } else if now >= query.next_query_at {
            query.next_query_at = now + QUERY_INTERVAL;
            for peer in self.config.validators.list_indexes() {
                if let Some(body) = self.peers[peer.as_usize()]
                    .status
                    .and(self.build_recovery_request(peer))
                {
                    self.send_to_peer(peer, body);
                }
            }
        }
    }

    pub(super) fn handle_recovery_response(
        &mut self,
        sender: ValidatorIndex,
        status: Status,
        nonce: u128,
        latest_vote: Option<SignedVote>,
    ) -> Result<(), Offense> {
        let Phase::Querying(query) = &mut self.recovery.phase else {
            return Ok(());
        };
        if nonce != self.config.recovery_nonce || query.answers.contains_key(&sender) {
            return Ok(());
        }
        query.answers.insert(sender, status);
        let forgotten_vote = latest_vote.filter(|signed| {
            signed.vote.view > query.finalized_view && !query.journaled_votes.contains(&signed.vote)
        });
        if let Some(signed) = forgotten_vote.filter(|_| !self.recovery.is_lost) {
            if signed.signer != self.config.own_index || signed.vote.epoch != self.epoch() {
                return Err(Offense::MalformedMessage);
            }
            self.verify_vote(&signed)?;
            self.recovery.is_lost = true;
        }
        Ok(())
    }

    /// Answers a query, unless this validator may have forgotten a higher view than its own (R5).
    pub(super) fn send_recovery_response(&mut self, peer: ValidatorIndex, nonce: u128) {
        if self.recovery.is_lost && !self.is_voting() {
            return;
        }
        let state = &mut self.peers[peer.as_usize()];
        if !state.certificate_limiter.admit_request(self.now.monotonic) {
            self.counters.refused_requests += 1;
            return;
        }
        state
            .certificate_limiter
            .charge_bytes(self.now.monotonic, 0);
        let direct_vote = state.latest_vote.clone();
        let latest_vote = [self.find_certified_vote(peer), direct_vote]
            .into_iter()
            .flatten()
            .max_by_key(|signed| signed.vote.view);
        self.send_to_peer(peer, Body::RecoveryResponse { nonce, latest_vote });
    }

    /// Returns the latest vote of `signer` in a certificate. Unlike direct votes, it survives a
    /// restart of this validator.
    fn find_certified_vote(&self, signer: ValidatorIndex) -> Option<SignedVote> {
        let certificates = self
            .rounds
            .values()
            .flat_map(|round| round.certificates.iter().flatten());
        self.finalization
            .iter()
            .chain(certificates)
            .rev()
            .find_map(|certificate| {
                let (_, signature) = certificate
                    .list_signatures()
                    .find(|entry| entry.0 == signer)?;
                Some(SignedVote {
                    vote: certificate.vote,
                    signer,
                    signature: Bytes::copy_from_slice(signature),
                })
            })
    }
}
