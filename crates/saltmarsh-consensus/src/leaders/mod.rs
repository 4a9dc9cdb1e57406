//! The selection of each term's leader (L1).

mod commitments;
mod lottery;
mod rotation;
mod state;
mod ticket;
mod ticket_secrets;

use saltmarsh_types::{Header, ValidatorId, ValidatorIndex, ValidatorSet, View};

pub(crate) use self::commitments::CommitmentStore;
pub use self::commitments::{Commitments, Echo};
pub(crate) use self::lottery::Lottery;
pub use self::lottery::LotteryEntry;
use self::rotation::Rotation;
pub use self::state::LeaderState;
pub use self::ticket::{Period, TERMS_PER_PERIOD, Ticket, TicketGenerator};
pub use self::ticket_secrets::ReplacedKey;
pub(crate) use self::ticket_secrets::TicketSecrets;
use crate::{Term, TermLayout};

/// A leader that grinds its blocks can choose only this many bits of a seed.
const ENTROPY_BITS_PER_TERM: u32 = 2;
/// A period's seed comes from this many terms before it.
const SEED_TERM_COUNT: u64 = (u32::BITS / ENTROPY_BITS_PER_TERM) as u64;

/// A term that ends below this index has ended early.
const MIN_ESTABLISHED_INDEX: u64 = 16;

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

    /// Returns the view that follows the block of `header` once it is complete in `view` (N6).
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

    /// Returns who would lead after an early failure of `term`, if `parent` is its latest block or
    /// directly precedes it. A fallback's own term never yields another one, so it cannot renew itself.
    fn derive_fallback(&self, parent: &Header, term: Term) -> Option<ValidatorId> {
        let state = LeaderState::from_header(parent)
            .filter(|state| state.fallback != Some(state.leader))?;
        let is_established = self.layout.get_index(parent.view) >= MIN_ESTABLISHED_INDEX;
        let term_distance = term.0.checked_sub(self.layout.get_term(parent.view).0)?;
        match (term_distance, state.is_last, is_established) {
            (0, false, false) => state.fallback,
            (1, true, true) => Some(state.leader),
            _ => None,
        }
    }

    /// Returns the leader of the last successful term, if only its successor has failed before `term`.
    pub fn find_fallback_leader(&self, parent: &Header, term: Term) -> Option<ValidatorIndex> {
        let failed_term = Term(term.0.checked_sub(1)?);
        self.validators
            .find_index(self.derive_fallback(parent, failed_term)?)
    }

    /// Returns the state of a child of `parent` that `leader` proposes in `term`.
    pub fn derive_state(&self, parent: &Header, term: Term, leader: ValidatorIndex) -> LeaderState {
        let id = self.validators.members()[leader.as_usize()].id;
        let mut state = LeaderState {
            is_last: false,
            leader: id,
            ..LeaderState::from_header(parent).unwrap_or_default()
        };
        if term != self.layout.get_term(parent.view) {
            let new_bits = parent.parent.0[0] >> (u8::BITS - ENTROPY_BITS_PER_TERM);
            state.entropy = state.entropy << ENTROPY_BITS_PER_TERM | u32::from(new_bits);
            state.seed = self.derive_seed(parent, term);
            let is_fallback = self.find_fallback_leader(parent, term) == Some(leader);
            state.fallback = is_fallback
                .then_some(id)
                .or(self.derive_fallback(parent, term));
        }
        state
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
