//! What each validator has signed and what it holds.

use crate::{HONEST_COUNT, HONEST_SIGNER_COUNT};

/// Views 0 to 7 fit in a [`ViewSet`].
const VIEW_CAPACITY: usize = 8;

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ViewSet(u8);

impl ViewSet {
    pub fn insert(&mut self, view: u8) {
        self.0 |= 1 << view;
    }

    fn set_member(&mut self, view: u8, is_member: bool) {
        self.0 = self.0 & !(1 << view) | u8::from(is_member) << view;
    }

    pub fn contains(self, view: u8) -> bool {
        self.0 >> view & 1 == 1
    }

    fn get_highest(self) -> u8 {
        self.0.checked_ilog2().unwrap_or(0) as u8
    }

    fn remove_through(&mut self, view: u8) {
        self.0 &= u8::MAX << view << 1;
    }
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Validator {
    pub notarize_votes: ViewSet,
    pub nullify_votes: ViewSet,
    pub finalize_votes: ViewSet,
    /// Unfinalized views whose notarization, block and ancestors it holds.
    pub complete_views: ViewSet,
    pub nullifications: ViewSet,
    /// `nullifications`, and the views that f + 1 peers advertised as nullified (C5).
    pub skippable_views: ViewSet,
    /// The view of its highest finalization.
    pub finalization_view: u8,
    /// The view of the highest finalized block that it holds.
    pub finalized_view: u8,
}

impl Validator {
    pub fn get_complete_view(&self) -> u8 {
        self.complete_views.get_highest().max(self.finalized_view)
    }

    /// V6.
    pub fn get_view(&self) -> u8 {
        self.get_complete_view()
            .max(self.nullifications.get_highest())
            .max(self.finalization_view)
            + 1
    }

    /// Whether every view from `first_view` up to the current one, excluded, is nullified.
    fn may_skip_from(&self, first_view: u8) -> bool {
        (first_view..self.get_view()).all(|view| self.skippable_views.contains(view))
    }

    /// C2.
    pub fn advertises_skip(&self, view: u8) -> bool {
        view < self.get_view() && self.may_skip_from(view)
    }

    /// V1 and V2.
    pub fn accepts_parent(&self, parent_view: u8) -> bool {
        (parent_view == self.finalized_view || self.complete_views.contains(parent_view))
            && self.may_skip_from(parent_view + 1)
    }

    pub fn add_nullification(&mut self, view: u8) {
        if view > self.finalization_view {
            self.nullifications.insert(view);
            self.skippable_views.insert(view);
        }
    }

    /// V4, within S2 and S3.
    pub fn complete_view(&mut self, view: u8) {
        if view <= self.finalization_view {
            return;
        }
        if view > self.get_complete_view() && !self.nullify_votes.contains(view) {
            self.finalize_votes.insert(view);
        }
        self.complete_views.insert(view);
    }

    /// Finalizes the block of the highest finalization.
    pub fn commit_block(&mut self) {
        self.finalized_view = self.finalization_view;
        self.complete_views.remove_through(self.finalized_view);
    }
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct State {
    pub validators: [Validator; HONEST_COUNT],
    /// The parent's view for each view that has a block. View 0 is genesis.
    pub parent_views: [Option<u8>; VIEW_CAPACITY],
}

impl State {
    /// Whether the votes that `get_votes` selects form a certificate with the Byzantine vote.
    pub fn is_certified(&self, view: u8, get_votes: fn(&Validator) -> ViewSet) -> bool {
        self.validators
            .iter()
            .filter(|validator| get_votes(validator).contains(view))
            .count()
            >= HONEST_SIGNER_COUNT
    }

    /// Merges states that differ only in who signed a certificate of `view`, or in a vote that S2
    /// keeps from ever joining one. No rule depends on either.
    pub fn normalize_votes(&mut self, view: u8) {
        let is_notarized = self.is_certified(view, |signer| signer.notarize_votes);
        let is_nullified = self.is_certified(view, |signer| signer.nullify_votes);
        let is_finalized = self.is_certified(view, |signer| signer.finalize_votes);
        for validator in &mut self.validators {
            if is_notarized {
                validator.notarize_votes.insert(view);
            }
            if is_nullified || is_finalized {
                validator.nullify_votes.set_member(view, is_nullified);
                validator.finalize_votes.set_member(view, is_finalized);
            }
        }
    }

    /// Whether the block of `view` is that of `ancestor_view` or descends from it.
    pub fn extends(&self, view: u8, ancestor_view: u8) -> bool {
        std::iter::successors(Some(view), |&view| self.parent_views[usize::from(view)])
            .any(|view| view == ancestor_view)
    }

    pub fn holds_block(&self, index: usize, view: u8) -> bool {
        let validator = &self.validators[index];
        (view..=validator.get_complete_view()).any(|tip| {
            (tip == validator.finalized_view || validator.complete_views.contains(tip))
                && self.extends(tip, view)
        })
    }

    /// V6 and V7.
    pub fn add_finalization(&mut self, index: usize, view: u8) {
        let validator = &mut self.validators[index];
        if view > validator.finalization_view {
            validator.finalization_view = view;
            validator.nullifications.remove_through(view);
            validator.skippable_views.remove_through(view);
            if self.holds_block(index, view) {
                self.validators[index].commit_block();
            }
        }
    }
}
