//! The entries for each term's lottery, and its winner (L1).

use std::collections::BTreeMap;

use saltmarsh_types::{ValidatorIndex, ValidatorSet, impl_struct_codec};

use super::{CommitmentStore, Period, Ticket};
use crate::Term;

/// A peer that is one term ahead can have entered the lottery after that one too.
const RETAINED_TERM_COUNT: usize = 3;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct LotteryEntry {
    pub term: Term,
    /// `None` if the sender abstains.
    pub ticket: Option<Ticket>,
}

impl_struct_codec!(LotteryEntry { term, ticket });

pub(crate) struct Lottery {
    validators: ValidatorSet,
    /// Each validator's first entries for its highest terms, unverified.
    entries: Vec<BTreeMap<Term, Option<Ticket>>>,
    entry_counts: BTreeMap<Term, usize>,
}

impl Lottery {
    pub fn new(validators: ValidatorSet) -> Self {
        Self {
            entries: vec![BTreeMap::new(); validators.validator_count()],
            entry_counts: BTreeMap::new(),
            validators,
        }
    }

    pub fn insert_entry(&mut self, owner: ValidatorIndex, entry: LotteryEntry) {
        let entries = &mut self.entries[owner.as_usize()];
        if entries.contains_key(&entry.term) {
            return;
        }
        entries.insert(entry.term, entry.ticket);
        *self.entry_counts.entry(entry.term).or_default() += 1;
        if entries.len() > RETAINED_TERM_COUNT
            && let Some((term, _)) = entries.pop_first()
            && let Some(count @ 2..) = self.entry_counts.remove(&term)
        {
            self.entry_counts.insert(term, count - 1);
        }
    }

    pub fn has_entered(&self, owner: ValidatorIndex, term: Term) -> bool {
        self.entries[owner.as_usize()].contains_key(&term)
    }

    pub fn has_ticket(&self, owner: ValidatorIndex, term: Term) -> bool {
        self.entries[owner.as_usize()]
            .get(&term)
            .is_some_and(Option::is_some)
    }

    pub fn count_entries(&self, term: Term) -> usize {
        self.entry_counts.get(&term).copied().unwrap_or(0)
    }

    /// Returns the entries of `owner` for `lowest_term` and later terms.
    pub fn list_entries(&self, owner: ValidatorIndex, lowest_term: Term) -> Vec<LotteryEntry> {
        self.entries[owner.as_usize()]
            .range(lowest_term..)
            .map(|(&term, &ticket)| LotteryEntry { term, ticket })
            .collect()
    }

    /// Returns the one of `candidates` whose valid ticket for `term` has the lowest rank.
    pub fn find_winner(
        &self,
        term: Term,
        seed: u32,
        commitments: &CommitmentStore,
        candidates: impl Iterator<Item = ValidatorIndex>,
    ) -> Option<ValidatorIndex> {
        let mut tickets: Vec<_> = candidates
            .filter_map(|owner| Some((owner, (*self.entries[owner.as_usize()].get(&term)?)?)))
            .collect();
        tickets.sort_by_cached_key(|(_, ticket)| ticket.compute_rank(seed));
        let (winner, _) = tickets.into_iter().find(|&(owner, ticket)| {
            let id = self.validators.members()[owner.as_usize()].id;
            let commitment = ticket.compute_commitment(id, term);
            commitments.is_established(owner, Period::from_term(term), commitment)
        })?;
        Some(winner)
    }
}
