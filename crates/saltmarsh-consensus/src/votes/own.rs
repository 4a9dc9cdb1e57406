//! This validator's journaled votes, and the rules S1 and S2 that they impose.

use std::collections::BTreeMap;

use saltmarsh_types::{View, VoteKind};

use crate::{TermLayout, VoteMessage};

pub(crate) struct OwnVotes {
    layout: TermLayout,
    /// By kind. Only votes above the highest finalization are held.
    votes: [BTreeMap<View, VoteMessage>; 3],
}

impl OwnVotes {
    pub fn new(layout: TermLayout) -> Self {
        Self {
            layout,
            votes: Default::default(),
        }
    }

    pub fn insert_vote(&mut self, message: VoteMessage) {
        let vote = message.signed.vote;
        self.votes[vote.kind as usize].insert(vote.view, message);
    }

    /// Call it with each new highest finalization. No vote is signed at or below that view (S3),
    /// and it lifts the restriction of the nullify votes that it covers (S2).
    pub fn discard_through(&mut self, finalization_view: View) {
        for votes in &mut self.votes {
            *votes = votes.split_off(&finalization_view.next());
        }
    }

    pub fn get_vote(&self, kind: VoteKind, view: View) -> Option<&VoteMessage> {
        self.votes[kind as usize].get(&view)
    }

    /// Returns the votes of `kind` in `lowest_view` and above, in ascending order.
    pub fn list_votes(
        &self,
        kind: VoteKind,
        lowest_view: View,
    ) -> impl DoubleEndedIterator<Item = &VoteMessage> {
        self.votes[kind as usize]
            .range(lowest_view..)
            .map(|(_, message)| message)
    }

    /// Returns the views of the term of `view` that have a vote of `kind`, in ascending order.
    pub fn list_views_in_term(
        &self,
        kind: VoteKind,
        view: View,
    ) -> impl DoubleEndedIterator<Item = View> {
        let term_views = self.layout.get_term_start(view)..self.layout.get_next_term_start(view);
        self.votes[kind as usize]
            .range(term_views)
            .map(|(view, _)| *view)
    }

    /// Whether S1 and S2 allow a vote of `kind` in `view`.
    pub fn permits_vote(&self, kind: VoteKind, view: View) -> bool {
        let has_conflicting_vote = match kind {
            VoteKind::Notarize => false,
            VoteKind::Nullify => self
                .list_views_in_term(VoteKind::Finalize, view)
                .any(|finalized| finalized >= view),
            VoteKind::Finalize => self
                .list_views_in_term(VoteKind::Nullify, view)
                .any(|nullified| nullified <= view),
        };
        !has_conflicting_vote && self.get_vote(kind, view).is_none()
    }
}
