//! The division of view numbers into terms (E3).

use saltmarsh_types::{ValidatorSet, View, impl_struct_codec};

const VIEWS_PER_TERM: u64 = 10_000;
/// Before protocol version 5, notarize votes may run ahead by the blocks of this duration.
const LOOKAHEAD_MS: u64 = 800;
const MIN_LOOKAHEAD_VIEWS: u64 = 5;
const MAX_LOOKAHEAD_VIEWS: u64 = 16;

/// A run of views with one leader.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Term(pub u64);

impl_struct_codec!(Term { 0 });

impl Term {
    pub fn next(self) -> Self {
        Self(self.0.saturating_add(1))
    }
}

/// The terms of one epoch. In protocol version 1, each view is a term.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct TermLayout {
    views_per_term: u64,
    lookahead: u64,
}

impl TermLayout {
    pub fn new(validators: &ValidatorSet) -> Self {
        if !validators.rules().has_terms {
            return Self {
                views_per_term: 1,
                lookahead: 0,
            };
        }
        let lookahead = if validators.rules().has_fixed_lookahead {
            MAX_LOOKAHEAD_VIEWS
        } else {
            LOOKAHEAD_MS
                .div_ceil(validators.parameters().block_interval_ms.max(1))
                .clamp(MIN_LOOKAHEAD_VIEWS, MAX_LOOKAHEAD_VIEWS)
        };
        Self {
            views_per_term: VIEWS_PER_TERM,
            lookahead,
        }
    }

    /// Whether a leader proposes more than one block in a row.
    pub fn has_stable_leaders(self) -> bool {
        self.views_per_term > 1
    }

    /// W: how many views above the current one a notarize vote may be.
    pub fn lookahead(self) -> u64 {
        self.lookahead
    }

    pub fn get_term(self, view: View) -> Term {
        Term(view.0 / self.views_per_term)
    }

    pub fn get_index(self, view: View) -> u64 {
        view.0 % self.views_per_term
    }

    pub fn get_first_view(self, term: Term) -> View {
        View(term.0.saturating_mul(self.views_per_term))
    }

    /// Returns the first view of the term that contains `view`.
    pub fn get_term_start(self, view: View) -> View {
        self.get_first_view(self.get_term(view))
    }

    /// Returns the first view of the term after the one that contains `view`.
    pub fn get_next_term_start(self, view: View) -> View {
        self.get_first_view(self.get_term(view).next())
    }

    pub fn is_last_index(self, view: View) -> bool {
        self.get_index(view) + 1 == self.views_per_term
    }
}
