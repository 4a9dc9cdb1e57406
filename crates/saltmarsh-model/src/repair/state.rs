//! What each validator has signed and what it holds.

use crate::bounds::MAX_VIEW_COUNT;
use crate::view_set::ViewSet;
use crate::{Bounds, HONEST_COUNT, HONEST_SIGNER_COUNT};

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Validator {
    pub view: u8,
    pub notarize_votes: ViewSet,
    pub nullify_votes: ViewSet,
    pub finalize_votes: ViewSet,
    /// Unfinalized views whose notarization, block and ancestors it holds. It need not hold the
    /// notarization of any ancestor.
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

    pub fn is_complete(&self, view: u8) -> bool {
        view == self.finalized_view || self.complete_views.contains(view)
    }

    pub fn is_skipped(&self, bounds: &Bounds, view: u8) -> bool {
        self.skippable_views
            .find_lowest(bounds.get_term_start(view)..=view)
            .is_some()
    }

    /// Whether every view from `first_view` up to the current term, excluded, is skipped.
    pub fn may_skip_from(&self, bounds: &Bounds, first_view: u8) -> bool {
        (first_view..bounds.get_term_start(self.view)).all(|view| self.is_skipped(bounds, view))
    }

    /// Whether it has a nullify vote above the highest finalization, in the term of `view` and not
    /// above `view` (S2).
    pub fn has_open_nullify(&self, bounds: &Bounds, view: u8) -> bool {
        let first_view = bounds.get_term_start(view).max(self.finalization_view + 1);
        self.nullify_votes.find_lowest(first_view..=view).is_some()
    }

    pub fn has_abandoned_term(&self, bounds: &Bounds) -> bool {
        self.has_open_nullify(bounds, self.view)
    }

    /// Returns the lowest view that it may nullify (N5).
    pub fn get_first_nullifiable(&self, bounds: &Bounds) -> u8 {
        let highest_view = self
            .finalization_view
            .max(self.finalize_votes.get_highest());
        bounds.get_term_start(self.view).max(highest_view + 1)
    }

    /// N6.
    pub fn enter_view(&mut self, view: u8) {
        self.view = self.view.max(view);
    }

    pub fn add_nullification(&mut self, bounds: &Bounds, view: u8) {
        if view > self.finalization_view {
            self.nullifications.insert(view);
            self.skippable_views.insert(view);
            self.enter_view(bounds.get_next_term_start(view));
        }
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Block {
    pub parent_view: u8,
    /// Whether its leader marked it as the last of the term.
    pub is_last: bool,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct State {
    pub validators: [Validator; HONEST_COUNT],
    /// The block of each view that has one. View 0 is genesis.
    pub blocks: [Option<Block>; MAX_VIEW_COUNT + 1],
}

impl State {
    pub fn new() -> Self {
        let validator = Validator {
            view: 1,
            ..Validator::default()
        };
        Self {
            validators: [validator; HONEST_COUNT],
            blocks: [None; MAX_VIEW_COUNT + 1],
        }
    }

    pub fn count_votes(&self, view: u8, get_votes: fn(&Validator) -> ViewSet) -> usize {
        self.validators
            .iter()
            .filter(|validator| get_votes(validator).contains(view))
            .count()
    }

    /// Whether the votes that `get_votes` selects form a certificate with the Byzantine vote.
    pub fn is_certified(&self, view: u8, get_votes: fn(&Validator) -> ViewSet) -> bool {
        self.count_votes(view, get_votes) >= HONEST_SIGNER_COUNT
    }

    /// Returns the view that follows the block of `view` (N6).
    pub fn get_next_view(&self, bounds: &Bounds, view: u8) -> u8 {
        match self.blocks[usize::from(view)] {
            Some(Block { is_last: true, .. }) => bounds.get_next_term_start(view),
            _ => view + 1,
        }
    }

    /// N1 and N2 at index 0 of the current term of `validator`.
    pub fn accepts_parent(&self, bounds: &Bounds, validator: &Validator, parent_view: u8) -> bool {
        validator.is_complete(parent_view)
            && validator.may_skip_from(bounds, self.get_next_view(bounds, parent_view))
    }

    /// Whether the block of `view` is that of `ancestor_view` or descends from it.
    pub fn extends(&self, view: u8, ancestor_view: u8) -> bool {
        let get_parent = |&view: &u8| self.blocks[usize::from(view)].map(|block| block.parent_view);
        std::iter::successors(Some(view), get_parent).any(|view| view == ancestor_view)
    }

    pub fn holds_block(&self, index: usize, view: u8) -> bool {
        let validator = &self.validators[index];
        (view..=validator.get_complete_view())
            .any(|tip| validator.is_complete(tip) && self.extends(tip, view))
    }

    /// N4 and N6, within S2 and S3.
    pub fn complete_view(&mut self, bounds: &Bounds, index: usize, view: u8) {
        let next_view = self.get_next_view(bounds, view);
        let validator = &mut self.validators[index];
        if view <= validator.finalization_view || validator.complete_views.contains(view) {
            return;
        }
        if !validator.has_open_nullify(bounds, view) {
            validator.finalize_votes.insert(view);
        }
        validator.complete_views.insert(view);
        validator.enter_view(next_view);
    }

    /// N6 and N7. Without the block, a validator cannot tell whether it ends the term.
    pub fn add_finalization(&mut self, bounds: &Bounds, index: usize, view: u8) {
        let validator = &mut self.validators[index];
        if view > validator.finalization_view {
            validator.finalization_view = view;
            validator.nullifications.remove_through(view);
            validator.skippable_views.remove_through(view);
            validator.enter_view(view + 1);
            if self.holds_block(index, view) {
                self.commit_block(bounds, index);
            }
        }
    }

    /// Finalizes the block of the highest finalization.
    pub fn commit_block(&mut self, bounds: &Bounds, index: usize) {
        let view = self.validators[index].finalization_view;
        let next_view = self.get_next_view(bounds, view);
        let validator = &mut self.validators[index];
        validator.finalized_view = view;
        validator.complete_views.remove_through(view);
        validator.enter_view(next_view);
    }
}
