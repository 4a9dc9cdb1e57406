//! Recovery from crashes, lost WALs and rollbacks (D1, R1 to R5), across an epoch boundary (E2).
//!
//! The voting model assumes S1 and S2. This one shows that they survive disk faults: a validator is
//! never permitted to sign in the view of a vote that it has forgotten. Votes have no kind and no
//! block here, so any two honest votes of a view form a certificate, which permits more than the
//! protocol. The Byzantine validator answers every query at once and claims view 0.
//!
//! A rollback that the validator's own query misses is a second fault, so the model excludes it.

mod progress;
mod state;

use stateright::{Model, Property};

use self::state::{FIRST_VIEW, MAX_EPOCH_COUNT, Phase, State, Validator, Wal};
use crate::checker::find_lowest_permutation;
use crate::{Bounds, HONEST_COUNT, NO_SECOND_VOTE, PROGRESS, QUORUM, Rule, SymmetricModel};

#[derive(Debug, Clone, Copy, clap::Args)]
pub struct RecoveryModel {
    #[command(flatten)]
    pub bounds: Bounds,
    #[arg(long, value_parser = clap::value_parser!(u8).range(1..=MAX_EPOCH_COUNT as i64))]
    pub epoch_count: u8,
    /// Wiped and rolled-back disks in one run. Crashes are unlimited.
    #[arg(long)]
    pub max_disk_faults: u8,
    #[arg(long)]
    pub removed_rule: Option<Rule>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Action {
    SignVote {
        views_ahead: u8,
    },
    EnterNextView,
    EnterNextTerm,
    /// Learns that the block of `block_view` is final and is the last of epoch 0.
    EnterNextEpoch {
        block_view: u8,
    },
    Restart,
    WipeDisk,
    RollBackDisk {
        epoch: u8,
        view: u8,
    },
    DetectRollback,
    ReceiveAnswer {
        peer_index: usize,
    },
    EndQuery,
    /// Learns a finalization of the view above c, in term t.
    ContinueTerm,
    /// Learns a finalization of the lowest clear view of term t + `term_offset`.
    ClearLostRecord {
        term_offset: u8,
    },
}

impl RecoveryModel {
    fn has_rule(&self, rule: Rule) -> bool {
        rule.is_enabled(self.removed_rule)
    }

    /// Returns the state after validator `index` takes `action`, if the action is possible.
    fn apply_action(&self, previous: &State, index: usize, action: Action) -> Option<State> {
        let mut state = *previous;
        let validator = &mut state.validators[index];
        let certified_view = previous.get_certified_view(validator.epoch);
        match action {
            Action::SignVote { views_ahead } => {
                let view = validator.view + views_ahead;
                check_condition(view <= self.bounds.get_window_end(validator.view))?;
                check_condition(validator.is_voting())?;
                let signed_view = &mut validator.signed_views[usize::from(validator.epoch)];
                *signed_view = view.max(*signed_view);
            }
            Action::EnterNextView => {
                check_condition(validator.view <= certified_view)?;
                check_condition(validator.view < self.bounds.get_term_end(validator.view))?;
                validator.view += 1;
            }
            Action::EnterNextTerm => {
                check_condition(self.bounds.get_term_start(validator.view) <= certified_view)?;
                // The highest certificate ends the term, because that excludes the fewest finalizations.
                if self
                    .find_term_end(previous, validator.epoch, validator.view)
                    .is_none()
                {
                    state.term_ends[usize::from(validator.epoch)]
                        .insert(self.bounds.get_term_end(validator.view).min(certified_view));
                }
                validator.view = self.bounds.get_next_term_start(validator.view);
            }
            Action::EnterNextEpoch { block_view } => {
                check_condition(validator.epoch + 1 < self.epoch_count)?;
                check_condition(
                    (previous.final_block_view..=certified_view).contains(&block_view),
                )?;
                check_condition(
                    !previous.has_epoch_ended || block_view == previous.final_block_view,
                )?;
                self.enter_next_epoch(validator);
                (state.final_block_view, state.has_epoch_ended) = (block_view, true);
            }
            Action::Restart => self.restart_validator(validator),
            Action::WipeDisk => {
                validator.restart_at(0, FIRST_VIEW);
                validator.wal = if self.has_rule(Rule::MissingWalIsLost) {
                    Wal::Lost
                } else {
                    Wal::Trusted
                };
                state.disk_fault_count += 1;
            }
            Action::RollBackDisk { epoch, view } => {
                check_condition((epoch, view) <= (validator.epoch, validator.view))?;
                validator.restart_at(epoch, view);
                validator.wal = if self.has_rule(Rule::RollbackDetection) {
                    Wal::RolledBack
                } else {
                    Wal::Trusted
                };
                if !self.has_rule(Rule::QueryAtEveryStart) {
                    validator.phase = Phase::Unrestricted;
                }
                state.disk_fault_count += 1;
            }
            Action::DetectRollback => {
                check_condition(validator.wal == Wal::RolledBack && !validator.is_voting())?;
                validator.wal = Wal::Lost;
            }
            Action::ReceiveAnswer { peer_index } => {
                check_condition(peer_index != index)?;
                self.receive_answer(validator, peer_index, &previous.validators[peer_index])?;
            }
            Action::EndQuery => validator.phase = self.end_query(validator)?,
            Action::ContinueTerm => {
                let Phase::Ended { query_view, .. } = validator.phase else {
                    return None;
                };
                let view = query_view + u8::from(self.has_rule(Rule::ContinuationDistance));
                check_condition(view <= self.bounds.get_term_end(query_view))?;
                validator.phase = Phase::Ended {
                    query_view,
                    first_voting_view: self.bounds.get_next_term_start(query_view),
                };
                self.learn_finalization(&mut state, index, view)?;
            }
            Action::ClearLostRecord { term_offset } => {
                let view = self.find_clear_view(validator.phase, term_offset)?;
                (validator.wal, validator.phase) = (Wal::Trusted, Phase::Unrestricted);
                let forgotten_view = &mut validator.forgotten_views[usize::from(validator.epoch)];
                if *forgotten_view <= view {
                    *forgotten_view = 0;
                }
                self.learn_finalization(&mut state, index, view)?;
            }
        }
        (state != *previous).then_some(state)
    }

    /// Returns the view whose certificate ended the term of `view`.
    fn find_term_end(&self, state: &State, epoch: u8, view: u8) -> Option<u8> {
        state.term_ends[usize::from(epoch)]
            .find_lowest(self.bounds.get_term_start(view)..=self.bounds.get_term_end(view))
    }

    /// Records that the block of `view` is final at validator `index`, if it can be.
    fn learn_finalization(&self, state: &mut State, index: usize, view: u8) -> Option<()> {
        let Validator {
            epoch,
            view: current_view,
            ..
        } = state.validators[index];
        check_condition(view < current_view && view <= state.get_certified_view(epoch))?;
        // The voting model shows that no view above the end of its term has a finalization.
        let term_end = self.find_term_end(state, epoch, view);
        check_condition(
            term_end.is_none_or(|term_end| view <= term_end)
                || !self.has_rule(Rule::ClearByFinalization),
        )?;
        // By E1, no block of a view above that of the epoch's last block is ever final.
        if epoch + 1 < self.epoch_count
            && view > state.final_block_view
            && self.has_rule(Rule::ClearByBlockView)
        {
            check_condition(!state.has_epoch_ended)?;
            state.final_block_view = view;
        }
        Some(())
    }

    /// Returns the lowest clear view of term t + `term_offset`, if the query has ended in `phase`.
    fn find_clear_view(&self, phase: Phase, term_offset: u8) -> Option<u8> {
        let Phase::Ended {
            query_view,
            first_voting_view,
        } = phase
        else {
            return None;
        };
        let bounds = &self.bounds;
        let term_start = bounds.get_term_start(query_view) + term_offset * bounds.term_length;
        let view = match term_offset {
            0 => query_view + bounds.window + u8::from(self.has_rule(Rule::ClearViewDistance)),
            _ if term_start >= first_voting_view => term_start,
            _ => term_start + bounds.window - u8::from(!self.has_rule(Rule::ClearIndexInNextTerm)),
        };
        (view <= bounds.get_term_end(term_start)).then_some(view)
    }

    /// Returns the lowest view in which a voting `validator` may sign, by N2, N4 or N5.
    fn get_lowest_voting_view(&self, validator: &Validator) -> u8 {
        match validator.phase {
            Phase::Ended {
                first_voting_view, ..
            } if self.has_rule(Rule::AbstainInEarlierTerms) => first_voting_view,
            _ => FIRST_VIEW,
        }
    }

    fn enter_next_epoch(&self, validator: &mut Validator) {
        (validator.epoch, validator.view) = (validator.epoch + 1, FIRST_VIEW);
        if matches!(validator.phase, Phase::Ended { .. }) && !self.has_rule(Rule::QueryInNextEpoch)
        {
            (validator.wal, validator.phase) = (Wal::Trusted, Phase::Unrestricted);
        } else if validator.phase != Phase::Unrestricted {
            validator.phase = Phase::NEW_QUERY;
        }
    }

    fn restart_validator(&self, validator: &mut Validator) {
        validator.phase = Phase::NEW_QUERY;
        if !self.has_rule(Rule::SyncBeforeSend) {
            validator.restart_at(validator.epoch, validator.view);
        }
        if !self.has_rule(Rule::DurableEpochStart) && validator.epoch > 0 {
            validator.restart_at(0, validator.signed_views[0] + 1);
        }
        if !self.has_rule(Rule::DurableLostRecord) && validator.wal == Wal::Lost {
            validator.wal = Wal::Trusted;
        }
    }

    /// An answer is stored when it is sent. A delayed answer equals a delayed end of the query.
    fn receive_answer(
        &self,
        validator: &mut Validator,
        peer_index: usize,
        peer: &Validator,
    ) -> Option<()> {
        let Phase::Querying {
            has_answered,
            highest_claimed_view,
            highest_covered_view,
        } = &mut validator.phase
        else {
            return None;
        };
        let restriction = if peer.wal == Wal::Lost {
            Rule::LostValidatorIsSilent
        } else {
            Rule::ConfirmedAnswers
        };
        check_condition(validator.wal != Wal::Trusted && !has_answered[peer_index])?;
        check_condition(peer.is_voting() || !self.has_rule(restriction))?;
        check_condition(peer.epoch == validator.epoch || !self.has_rule(Rule::IgnoreOtherEpochs))?;
        has_answered[peer_index] = true;
        if self.has_rule(Rule::FreshNonce) {
            *highest_claimed_view = peer.view.max(*highest_claimed_view);
            let voted_view =
                peer.get_remembered_view() * u8::from(self.has_rule(Rule::AnsweredVotes));
            *highest_covered_view = voted_view.max(peer.view).max(*highest_covered_view);
        }
        Some(())
    }

    /// The query of a trusted WAL may end at any time, which permits more than R3.
    fn end_query(&self, validator: &Validator) -> Option<Phase> {
        let Phase::Querying {
            has_answered,
            highest_claimed_view,
            highest_covered_view,
        } = validator.phase
        else {
            return None;
        };
        if validator.wal != Wal::Lost {
            return (validator.wal == Wal::Trusted).then_some(Phase::Unrestricted);
        }
        let answer_count = 1 + has_answered
            .iter()
            .filter(|&&has_answered| has_answered)
            .count();
        check_condition(
            answer_count >= QUORUM - usize::from(!self.has_rule(Rule::LostAnswerCount)),
        )?;
        check_condition(
            validator.view >= highest_claimed_view || !self.has_rule(Rule::ReachClaimedView),
        )?;
        let extra_term_count = u8::from(self.has_rule(Rule::AbstentionLength));
        Some(Phase::Ended {
            query_view: highest_covered_view
                .clamp(validator.view, self.bounds.get_term_end(validator.view)),
            first_voting_view: self.bounds.get_next_term_start(validator.view)
                + extra_term_count * self.bounds.term_length,
        })
    }
}

fn check_condition(condition: bool) -> Option<()> {
    condition.then_some(())
}

impl Model for RecoveryModel {
    type State = State;
    /// A validator's index and its action.
    type Action = (usize, Action);

    fn init_states(&self) -> Vec<State> {
        vec![State::new()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Self::Action>) {
        for index in 0..HONEST_COUNT {
            let mut add_action = |action| actions.push((index, action));
            [
                Action::ContinueTerm,
                Action::EnterNextView,
                Action::EnterNextTerm,
                Action::Restart,
                Action::DetectRollback,
                Action::EndQuery,
            ]
            .into_iter()
            .chain((0..=self.bounds.window).map(|views_ahead| Action::SignVote { views_ahead }))
            .chain((0..=2).map(|term_offset| Action::ClearLostRecord { term_offset }))
            .chain((0..HONEST_COUNT).map(|peer_index| Action::ReceiveAnswer { peer_index }))
            .chain(
                (FIRST_VIEW..=self.bounds.view_count)
                    .map(|block_view| Action::EnterNextEpoch { block_view }),
            )
            .for_each(&mut add_action);
            if state.disk_fault_count < self.max_disk_faults {
                add_action(Action::WipeDisk);
                for epoch in 0..self.epoch_count {
                    (FIRST_VIEW..=self.bounds.view_count)
                        .for_each(|view| add_action(Action::RollBackDisk { epoch, view }));
                }
            }
        }
    }

    fn next_state(&self, state: &State, (index, action): Self::Action) -> Option<State> {
        check_condition(
            !matches!(action, Action::SignVote { .. })
                || state.validators[index].view <= self.bounds.view_count,
        )?;
        let mut state = self.apply_action(state, index, action)?;
        // The query of a trusted WAL only disables actions, so the search ends it at once.
        if state.validators[index].wal == Wal::Trusted {
            state.validators[index].phase = Phase::Unrestricted;
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(NO_SECOND_VOTE, |model, state| {
                state.validators.iter().all(|validator| {
                    !validator.is_voting()
                        || model.get_lowest_voting_view(validator)
                            > validator.forgotten_views[usize::from(validator.epoch)]
                })
            }),
            // Every removable rule here is a safety rule, so its counterexample must not be a stall.
            Property::<Self>::always(PROGRESS, |model, state| {
                model.removed_rule.is_some() || model.can_progress(state)
            }),
            Property::<Self>::sometimes(
                "a lost validator votes above a forgotten vote",
                |_, state| {
                    state.validators.iter().any(|validator| {
                        validator.is_voting()
                            && validator.forgotten_views[usize::from(validator.epoch)] > 0
                    })
                },
            ),
            Property::<Self>::sometimes("every disk fault is recovered from", |model, state| {
                state.disk_fault_count == model.max_disk_faults
                    && state.validators.iter().all(|validator| {
                        validator.wal == Wal::Trusted && validator.epoch + 1 == model.epoch_count
                    })
            }),
        ]
    }
}

impl SymmetricModel for RecoveryModel {
    fn find_representative(state: &State) -> State {
        find_lowest_permutation(|permutation| {
            let mut validators = permutation.map(|index| state.validators[index]);
            for validator in &mut validators {
                if let Phase::Querying { has_answered, .. } = &mut validator.phase {
                    *has_answered = permutation.map(|index| has_answered[index]);
                }
            }
            State {
                validators,
                ..*state
            }
        })
    }
}
