//! The selection of each term's leader (L1).

mod commitments;
mod lottery;
mod rotation;
mod state;
mod ticket;

use saltmarsh_types::{Header, ValidatorIndex, ValidatorSet, View};

pub(crate) use self::commitments::CommitmentStore;
pub use self::commitments::{Commitments, Echo};
pub(crate) use self::lottery::Lottery;
pub use self::lottery::LotteryEntry;
use self::rotation::Rotation;
pub use self::state::LeaderState;
pub use self::ticket::{Period, TERMS_PER_PERIOD, Ticket, TicketGenerator};
use crate::{Term, TermLayout};

/// A leader that grinds its blocks can choose only this many bits of a seed.
const ENTROPY_BITS_PER_TERM: u32 = 2;
/// A period's seed comes from this many terms before it.
const SEED_TERM_COUNT: u64 = (u32::BITS / ENTROPY_BITS_PER_TERM) as u64;

/// Returns the latest period whose seed is partly known in `term`.
pub(crate) fn get_seeded_period(term: Term) -> Period {
    Period::from_term(Term(term.0.saturating_add(SEED_TERM_COUNT)))
}

/// Reads and derives leader states. Its results depend on nothing but its arguments.
pub struct LeaderSelector {
    validators: ValidatorSet,
    layout: TermLayout,
    rotation: Rotation,
}

impl LeaderSelector {
    pub fn new(validators: ValidatorSet) -> Self {
        Self {
            layout: TermLayout::new(&validators),
            rotation: Rotation::new(validators.clone()),
            validators,
        }
    }

    /// Whether no child of the block of `header` can be in the same term.
    pub fn is_last_of_term(&self, header: &Header) -> bool {
        header.leader_state.is_empty()
            || header.epoch != self.validators.epoch()
            || header.is_epoch_boundary()
            || self.layout.is_last_index(header.view)
            || LeaderState::is_marked_last(&header.leader_state)
    }

    /// Returns the view that follows the block of `header` once it is complete in `view` (V6).
    pub fn get_next_view(&self, view: View, header: &Header) -> View {
        if self.is_last_of_term(header) {
            self.layout.get_next_term_start(view)
        } else {
            view.next()
        }
    }

    /// Returns the lottery seed of `term`, which is that of `parent` or a later one. Within a
    /// period it does not depend on the choice of `parent`.
    pub fn derive_seed(&self, parent: &Header, term: Term) -> u32 {
        let state = LeaderState::from_header(parent).unwrap_or_default();
        if Period::from_term(self.layout.get_term(parent.view)) == Period::from_term(term) {
            state.seed
        } else {
            state.entropy
        }
    }

    /// Returns the state of a child of `parent` that `leader` proposes in `term`.
    pub fn derive_state(&self, parent: &Header, term: Term, leader: ValidatorIndex) -> LeaderState {
        let mut entropy = LeaderState::from_header(parent).unwrap_or_default().entropy;
        if term != self.layout.get_term(parent.view) {
            let new_bits = parent.parent.0[0] >> (u8::BITS - ENTROPY_BITS_PER_TERM);
            entropy = entropy << ENTROPY_BITS_PER_TERM | u32::from(new_bits);
        }
        LeaderState {
            is_last: false,
            leader: self.validators.members()[leader.as_usize()].id,
            entropy,
            seed: self.derive_seed(parent, term),
        }
    }

    /// Returns the member that first proposed the block of `header`, if any did.
    pub fn find_proposer(&self, header: &Header) -> Option<ValidatorIndex> {
        if !self.layout.has_stable_leaders() {
            return Some(self.get_rotation_leader(self.layout.get_term(header.view)));
        }
        self.validators
            .find_index(LeaderState::from_header(header)?.leader)
    }

    /// Returns the leader of `term` if it has no lottery winner.
    pub fn get_rotation_leader(&self, term: Term) -> ValidatorIndex {
        self.rotation.get_index(term.0)
    }
}
