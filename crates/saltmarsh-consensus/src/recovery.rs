//! The progress of recovery after a start, on a disk that may be old or empty (R1 to R5, R7).

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use saltmarsh_types::{ValidatorIndex, ValidatorSet, View, Vote};

use crate::clock::Clock;
use crate::{Record, Status, TermLayout, VoteHistory};

/// Peers that have not answered are asked again at this interval.
const QUERY_INTERVAL: Duration = Duration::from_millis(500);

pub(crate) struct Recovery {
    layout: TermLayout,
    quorum: usize,
    is_lost: bool,
    phase: Phase,
}

enum Phase {
    Querying(Query),
    Ended(QueryResult),
}

struct Query {
    /// The durable finalized view at the start. The WAL has every own vote above it, unless lost.
    finalized_view: View,
    journaled_votes: BTreeSet<Vote>,
    /// The status with which each peer answered, and the highest view in which it may have voted.
    answers: BTreeMap<ValidatorIndex, (Status, View)>,
    next_query_at: Duration,
}

#[derive(Default)]
struct QueryResult {
    /// c of R2. No certificate of a higher view existed before the query.
    view: View,
    /// Unless the WAL is lost, clients are served once a block of this view or a later one is final.
    first_serving_view: View,
    /// Nothing is signed until catch-up has reached the finalized block of this view.
    catch_up_view: View,
    /// Whether a block of a clear view has its own finalization and is final (R4).
    has_clear_block: bool,
    /// Whether a view above `view` in its term has a finalization. No earlier process can then
    /// have entered the next term.
    has_term_continued: bool,
}

impl QueryResult {
    fn count_terms_until(&self, layout: TermLayout, view: View) -> Option<u64> {
        layout
            .get_term(view)
            .0
            .checked_sub(layout.get_term(self.view).0)
    }
}

impl Recovery {
    pub fn new(
        validators: &ValidatorSet,
        vote_history: VoteHistory,
        finalized_view: View,
        records: &[Record],
    ) -> Self {
        let journaled_votes = records.iter().filter_map(|record| match record {
            Record::Vote(message) => Some(message.signed.vote),
            Record::Certificate(_) | Record::Block(_) => None,
        });
        Self {
            layout: TermLayout::new(validators),
            quorum: validators.quorum(),
            is_lost: vote_history == VoteHistory::Lost,
            phase: match vote_history {
                VoteHistory::Complete => Phase::Ended(QueryResult::default()),
                VoteHistory::Unconfirmed | VoteHistory::Lost => Phase::Querying(Query {
                    finalized_view,
                    journaled_votes: journaled_votes.collect(),
                    answers: BTreeMap::new(),
                    next_query_at: Duration::ZERO,
                }),
            },
        }
    }

    pub fn is_lost(&self) -> bool {
        self.is_lost
    }

    pub fn mark_lost(&mut self) {
        self.is_lost = true;
    }

    /// Records that the block whose header has `view` is final by a finalization of its own.
    pub fn record_finalization(&mut self, view: View) {
        let layout = self.layout;
        if let Phase::Ended(result) = &mut self.phase {
            result.has_clear_block |= match result.count_terms_until(layout, view) {
                None => false,
                Some(0) => {
                    result.has_term_continued |= view > result.view;
                    view.0 > result.view.0 + layout.lookahead()
                }
                Some(1) => {
                    result.has_term_continued || layout.get_index(view) >= layout.lookahead()
                }
                Some(_) => true,
            };
        }
    }

    /// `finalized_view` is the view in the header of the last finalized block.
    pub fn get_vote_history(&self, finalized_view: View) -> VoteHistory {
        match &self.phase {
            Phase::Ended(result) if self.is_lost && result.has_clear_block => VoteHistory::Complete,
            _ if self.is_lost => VoteHistory::Lost,
            Phase::Ended(result) if finalized_view >= result.first_serving_view => {
                VoteHistory::Complete
            }
            _ => VoteHistory::Unconfirmed,
        }
    }

    /// Whether recovery permits a vote in `view` (S3).
    pub fn permits_vote(&self, view: View, finalized_view: View) -> bool {
        let Phase::Ended(result) = &self.phase else {
            return false;
        };
        finalized_view >= result.catch_up_view
            && (!self.is_lost || self.excludes_earlier_votes(view) || result.has_clear_block)
    }

    /// Whether no earlier process can have voted in `view` (R4, R7).
    pub fn excludes_earlier_votes(&self, view: View) -> bool {
        matches!(&self.phase, Phase::Ended(result)
            if result.count_terms_until(self.layout, view) >= Some(2 - u64::from(result.has_term_continued)))
    }

    /// Whether the query needs an answer from `peer`, which now claims `peer_view` (R2).
    ///
    /// An answer that does not count in `view` is replaced by one with a lower view, as if it had
    /// been lost. A higher view replaces nothing, or no answer might count while this validator lags.
    pub fn needs_answer(&self, peer: ValidatorIndex, peer_view: View, view: View) -> bool {
        matches!(&self.phase, Phase::Querying(query)
            if query.answers.get(&peer).is_none_or(|(status, _)| status.view > view.max(peer_view)))
    }

    /// Records the answer of `peer`, for which [`Self::needs_answer`] holds.
    pub fn record_answer(&mut self, peer: ValidatorIndex, status: Status, views_ahead: u8) {
        if let Phase::Querying(query) = &mut self.phase {
            let views_ahead = self.layout.lookahead().min(views_ahead.into());
            let voted_view = View(status.view.0.saturating_add(views_ahead));
            query.answers.insert(peer, (status, voted_view));
        }
    }

    /// Whether an own signature over `vote` shows that the WAL is lost (R2).
    pub fn reveals_rollback(&self, vote: &Vote) -> bool {
        !self.is_lost
            && matches!(&self.phase, Phase::Querying(query)
                if vote.view > query.finalized_view && !query.journaled_votes.contains(vote))
    }

    /// Ends the query if enough answers count in `view` (R3, R4). Returns whether it did.
    ///
    /// `highest_final_view` bounds the views below `view` that can be final.
    pub fn try_end_query(
        &mut self,
        view: View,
        highest_final_view: View,
        finalization_view: View,
    ) -> bool {
        let Phase::Querying(query) = &mut self.phase else {
            return false;
        };
        if self.is_lost {
            // A peer whose own query has not ended may be rolled back to a lower view.
            query.answers.retain(|_, (status, _)| status.can_lead);
        }
        // An answer counts once certificates have taken this validator to the view that it claims,
        // so a false claim has the effect of no answer.
        let counting = query
            .answers
            .values()
            .filter(|(status, _)| status.view <= view);
        let has_ended = counting.clone().count() + usize::from(!self.is_lost) >= self.quorum;
        if has_ended {
            let voted_view = counting.fold(view, |highest, answer| highest.max(answer.1));
            self.phase = Phase::Ended(QueryResult {
                view: voted_view.min(self.layout.get_next_term_start(view).previous()),
                first_serving_view: highest_final_view,
                catch_up_view: finalization_view,
                has_clear_block: false,
                has_term_continued: false,
            });
        }
        has_ended
    }

    /// Whether the query must be sent again now.
    pub fn poll_query_timer(&mut self, clock: &mut Clock) -> bool {
        let Phase::Querying(query) = &mut self.phase else {
            return false;
        };
        let is_due = clock.now() >= query.next_query_at;
        if is_due {
            query.next_query_at = clock.now() + QUERY_INTERVAL;
        }
        clock.schedule_step(query.next_query_at);
        is_due
    }
}

#[cfg(test)]
mod tests;
