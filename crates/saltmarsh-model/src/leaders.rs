//! One term: its lottery, suspicions that can be withdrawn, and its end (N4, N5, L1 and L3).
//!
//! The thresholds f + 1, n / 2 and q differ only from n = 7 on, so this model takes f as a
//! parameter. The f Byzantine validators reveal tickets, propose, suspect and vote selectively at any
//! time. An action is *guaranteed* if it needs neither them nor a delayed message. Only suspicions
//! can be undone, so every fair execution reaches a state without a guaranteed action.

use stateright::{Model, Property};

use crate::view_set::ViewSet;
use crate::{LEADER_REPLACEMENT, LEADER_RETENTION, Rule, SymmetricModel, TERM_END};

/// The rank of a ticket, which identifies its holder and that holder's blocks. The lowest wins.
type Ticket = u8;
const BYZANTINE_TICKET: Ticket = 0;
const LOWEST_HONEST_TICKET: Ticket = 1;

#[derive(Debug, Clone, Copy, clap::Args)]
pub struct LeaderModel {
    /// f, of n = 3f + 1 validators.
    #[arg(long, value_parser = clap::value_parser!(u8).range(1..=3))]
    pub faulty_count: u8,
    /// The views of the term.
    #[arg(long, value_parser = clap::value_parser!(u8).range(1..=9))]
    pub view_count: u8,
    /// Start before the lottery. Otherwise all validators start with the same leader.
    #[arg(long = "lottery")]
    pub has_lottery: bool,
    /// A Byzantine leader has votes for all its views. Suspicions last for the term, and validators
    /// act on them without delay.
    #[arg(long = "censorship", conflicts_with = "has_lottery")]
    pub has_censorship: bool,
    #[arg(long)]
    pub removed_rule: Option<Rule>,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Validator {
    ticket: Ticket,
    has_sent_entry: bool,
    has_entered_term: bool,
    leader: Option<Ticket>,
    suspects_leader: bool,
    /// The proposer of the block that it voted for in view 1.
    first_vote: Option<Ticket>,
    notarize_votes: ViewSet,
    finalize_votes: ViewSet,
    nullify_votes: ViewSet,
    complete_view: u8,
    finalized_view: u8,
    has_nullification: bool,
}

impl Validator {
    fn has_nullified_above(&self, view: u8) -> bool {
        self.nullify_votes.get_highest() > view
    }

    fn has_abandoned_term(&self) -> bool {
        self.has_nullified_above(self.finalized_view)
    }

    fn has_notarized(&self, view: u8, proposer: Ticket) -> bool {
        let voted_proposer = if view == 1 {
            self.first_vote
        } else {
            self.leader
        };
        self.notarize_votes.contains(view) && voted_proposer == Some(proposer)
    }
}

#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct State {
    /// An honest validator has the lowest ticket, honest messages arrive before any timer expires,
    /// and the false suspicions at any moment, with f Byzantine ones, are no majority.
    is_timely: bool,
    /// With censorship, the highest honest finalize vote when the last honest validator nullified.
    max_finalizable_view: Option<u8>,
    validators: Vec<Validator>,
}

impl State {
    fn count_validators(&self, predicate: impl Fn(&Validator) -> bool) -> usize {
        self.validators
            .iter()
            .filter(|peer| predicate(peer))
            .count()
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Action {
    SendEntry,
    EnterTerm,
    CloseLottery(Ticket),
    VoteNotarize(u8, Ticket),
    CompleteView(u8, Ticket),
    VoteFinalize(u8),
    ReceiveFinalization(u8),
    SuspectLeader,
    WithdrawSuspicion,
    VoteNullify(u8),
    ReceiveNullification,
}

/// The enabled actions of one validator.
#[derive(Default)]
struct EnabledActions {
    actions: Vec<Action>,
    has_guaranteed_action: bool,
}

impl EnabledActions {
    fn add_action(&mut self, action: Action, is_possible: bool, is_guaranteed: bool) {
        self.actions
            .extend((is_possible || is_guaranteed).then_some(action));
        self.has_guaranteed_action |= is_guaranteed;
    }
}

impl LeaderModel {
    fn has_rule(&self, rule: Rule) -> bool {
        rule.is_enabled(self.removed_rule)
    }

    fn get_faulty_count(&self) -> usize {
        self.faulty_count.into()
    }

    /// Returns q, which is also the number of honest validators.
    fn get_quorum(&self) -> usize {
        2 * self.get_faulty_count() + 1
    }

    fn get_majority(&self) -> usize {
        (self.get_quorum() + self.get_faulty_count()) / 2 + 1
    }

    fn has_left_term(&self, validator: &Validator) -> bool {
        validator.has_nullification || validator.finalized_view == self.view_count
    }

    /// Returns every action of `validator` except those of its timers.
    fn list_message_actions(&self, state: &State, validator: &Validator) -> EnabledActions {
        let mut enabled = EnabledActions::default();
        if !validator.has_entered_term {
            // It may or may not have signed the certificate that ends the previous term.
            enabled.add_action(Action::SendEntry, !validator.has_sent_entry, false);
            enabled.add_action(Action::EnterTerm, true, true);
        } else if !self.has_left_term(validator) {
            self.add_lottery_results(state, validator, &mut enabled);
            self.add_notarize_votes(state, validator, &mut enabled);
            self.add_finalize_votes(state, validator, &mut enabled);
            self.add_nullify_votes(state, validator, &mut enabled);
            self.add_certificates(state, validator, &mut enabled);
        }
        enabled
    }

    /// Late entries, a missing commitment, another seed, or a parent that names a returning leader
    /// can give a validator any result.
    fn add_lottery_results(
        &self,
        state: &State,
        validator: &Validator,
        enabled: &mut EnabledActions,
    ) {
        let has_all_entries = state.validators.iter().all(|peer| peer.has_sent_entry);
        for winner in self.list_tickets().filter(|_| validator.leader.is_none()) {
            enabled.add_action(
                Action::CloseLottery(winner),
                !state.is_timely,
                has_all_entries && winner == LOWEST_HONEST_TICKET,
            );
        }
    }

    /// N1 and N2. An honest leader's own vote is its proposal.
    fn add_notarize_votes(
        &self,
        state: &State,
        validator: &Validator,
        enabled: &mut EnabledActions,
    ) {
        let view = validator
            .notarize_votes
            .get_highest()
            .max(validator.complete_view)
            + 1;
        if view > self.view_count {
            return;
        }
        for proposer in self.list_tickets() {
            let is_leader = validator.leader == Some(proposer);
            if view > 1 && !is_leader {
                continue;
            }
            let is_proposed = proposer == validator.ticket
                || state
                    .validators
                    .iter()
                    .any(|peer| peer.ticket == proposer && peer.has_notarized(view, proposer));
            let vote_count = if self.has_rule(Rule::AdoptSupportedBlock) {
                state.count_validators(|peer| peer.has_notarized(view, proposer))
            } else {
                0
            };
            enabled.add_action(
                Action::VoteNotarize(view, proposer),
                (is_leader && proposer == BYZANTINE_TICKET) || vote_count > 0,
                (is_leader && is_proposed) || vote_count > self.get_faulty_count(),
            );
        }
    }

    /// Whether N5 makes `validator` abandon the term, if `byzantine_count` Byzantine peers nullify.
    fn has_cause_to_abandon(
        &self,
        state: &State,
        validator: &Validator,
        byzantine_count: usize,
    ) -> bool {
        let is_nullifier = |peer: &Validator| peer.has_nullified_above(validator.finalized_view);
        let suspicion_count = state.count_validators(|peer| {
            peer.suspects_leader || (is_nullifier(peer) && self.has_rule(Rule::NullifiersAccuse))
        });
        let min_nullifiers =
            self.get_faulty_count() + usize::from(self.has_rule(Rule::NullifierCount));
        let min_suspicion_count =
            self.get_majority() - usize::from(!self.has_rule(Rule::AccuserCount));
        state.count_validators(is_nullifier) + byzantine_count >= min_nullifiers
            || suspicion_count + byzantine_count >= min_suspicion_count
    }

    /// N4 and S2. Byzantine suspicions can suppress a vote for any time, without a nullify vote,
    /// which permits more than the protocol.
    fn add_finalize_votes(
        &self,
        state: &State,
        validator: &Validator,
        enabled: &mut EnabledActions,
    ) {
        let view = validator.complete_view;
        let open_views = validator.finalized_view + 1..=view;
        if open_views.is_empty()
            || validator.finalize_votes.contains(view)
            || validator.nullify_votes.find_lowest(open_views).is_some()
        {
            return;
        }
        let is_suppressed = |byzantine_count| {
            self.has_rule(Rule::FinalizeUnlessAbandoning)
                && self.has_cause_to_abandon(state, validator, byzantine_count)
        };
        enabled.add_action(
            Action::VoteFinalize(view),
            !(self.has_censorship && is_suppressed(0)),
            !is_suppressed(self.get_faulty_count()),
        );
    }

    /// N5.
    fn add_nullify_votes(
        &self,
        state: &State,
        validator: &Validator,
        enabled: &mut EnabledActions,
    ) {
        let first_view = validator
            .finalize_votes
            .get_highest()
            .max(validator.finalized_view)
            + 1;
        if validator.has_abandoned_term() {
            for view in first_view..=validator.complete_view + 1 {
                if !validator.nullify_votes.contains(view) {
                    let signer_count =
                        state.count_validators(|peer| peer.nullify_votes.contains(view));
                    enabled.add_action(Action::VoteNullify(view), true, signer_count > 0);
                }
            }
            return;
        }
        enabled.add_action(
            Action::VoteNullify(first_view),
            self.has_cause_to_abandon(state, validator, self.get_faulty_count()),
            self.has_cause_to_abandon(state, validator, 0),
        );
    }

    /// A certificate is guaranteed if all honest validators signed it, or one holds it (C3).
    fn add_certificates(&self, state: &State, validator: &Validator, enabled: &mut EnabledActions) {
        type Predicate<'a> = &'a dyn Fn(&Validator) -> bool;
        let mut add_certificate = |action, is_signer: Predicate, is_holder: Predicate| {
            let signer_count = state.count_validators(is_signer);
            if signer_count + self.get_faulty_count() >= self.get_quorum() {
                let is_guaranteed =
                    signer_count == self.get_quorum() || state.validators.iter().any(is_holder);
                enabled.add_action(action, true, is_guaranteed);
            }
        };
        for view in validator.finalized_view + 1..=self.view_count + 1 {
            add_certificate(
                Action::ReceiveFinalization(view),
                &|peer| peer.finalize_votes.contains(view),
                &|peer| peer.finalized_view == view,
            );
            add_certificate(
                Action::ReceiveNullification,
                &|peer| peer.nullify_votes.contains(view),
                &|peer| peer.has_nullification,
            );
            for proposer in self
                .list_tickets()
                .filter(|_| view > validator.complete_view)
            {
                add_certificate(
                    Action::CompleteView(view, proposer),
                    &|peer| peer.has_notarized(view, proposer),
                    &|peer| peer.complete_view == view,
                );
            }
        }
    }

    fn list_tickets(&self) -> impl Iterator<Item = Ticket> + use<> {
        BYZANTINE_TICKET..=2 * self.faulty_count + 1
    }

    /// Whether a timer of `validator` expires unless it receives another message.
    fn has_running_timer(&self, validator: &Validator) -> bool {
        let highest_view = validator
            .notarize_votes
            .get_highest()
            .max(validator.complete_view);
        let timer = if highest_view > validator.finalized_view {
            Rule::FinalizationTimeout
        } else {
            Rule::ProposalTimeout
        };
        self.may_suspect(validator) && self.has_rule(timer)
    }

    fn may_suspect(&self, validator: &Validator) -> bool {
        validator.has_entered_term
            && !validator.has_abandoned_term()
            && !self.has_left_term(validator)
    }

    fn has_pending_message(&self, state: &State) -> bool {
        state.validators.iter().any(|validator| {
            self.list_message_actions(state, validator)
                .has_guaranteed_action
        })
    }

    /// Whether all honest messages are handled, all timers have expired, and all other suspicions
    /// are withdrawn unless they last for the term.
    fn is_quiescent(&self, state: &State) -> bool {
        state.validators.iter().all(|validator| {
            validator.suspects_leader == (self.has_censorship || self.has_running_timer(validator))
        }) && !self.has_pending_message(state)
    }

    fn build_state(&self, is_timely: bool, build_validator: impl Fn(Ticket) -> Validator) -> State {
        State {
            is_timely,
            max_finalizable_view: None,
            validators: self.list_tickets().skip(1).map(build_validator).collect(),
        }
    }
}

impl Model for LeaderModel {
    type State = State;
    /// A validator's index and its action.
    type Action = (usize, Action);

    fn init_states(&self) -> Vec<State> {
        if self.has_censorship {
            let mut validator = Validator {
                ticket: LOWEST_HONEST_TICKET,
                has_sent_entry: true,
                has_entered_term: true,
                leader: Some(BYZANTINE_TICKET),
                first_vote: Some(BYZANTINE_TICKET),
                ..Validator::default()
            };
            (1..=self.view_count).for_each(|view| validator.notarize_votes.insert(view));
            return vec![self.build_state(false, |_| validator)];
        }
        if !self.has_lottery {
            let starts = [
                (true, LOWEST_HONEST_TICKET),
                (false, LOWEST_HONEST_TICKET),
                (false, BYZANTINE_TICKET),
            ];
            return Vec::from(starts.map(|(is_timely, leader)| {
                self.build_state(is_timely, |ticket| Validator {
                    // Validators that do not lead are interchangeable.
                    ticket: ticket.min(leader + 1),
                    has_sent_entry: true,
                    has_entered_term: true,
                    leader: Some(leader),
                    ..Validator::default()
                })
            }));
        }
        // One validator may lack the commitments, and select a loser that the rotation names.
        let starts = [
            (false, None),
            (true, None),
            (true, Some(LOWEST_HONEST_TICKET + 1)),
        ];
        Vec::from(starts.map(|(is_timely, rotation_leader)| {
            self.build_state(is_timely, |ticket| Validator {
                ticket,
                leader: rotation_leader.filter(|leader| ticket == leader + 1),
                ..Validator::default()
            })
        }))
    }

    fn actions(&self, state: &State, actions: &mut Vec<Self::Action>) {
        let suspicion_count =
            state.count_validators(|peer| peer.suspects_leader) + self.get_faulty_count();
        let may_suspect_falsely = !state.is_timely || suspicion_count + 1 < self.get_majority();
        let may_time_out = may_suspect_falsely || !self.has_pending_message(state);
        let nullifier_index = state.validators.iter().position(|validator| {
            self.has_censorship
                && self.may_suspect(validator)
                && self.has_cause_to_abandon(state, validator, 0)
        });
        for (index, validator) in state.validators.iter().enumerate() {
            // No other validator acts until that one has nullified.
            if nullifier_index.is_some_and(|nullifier_index| nullifier_index != index) {
                continue;
            }
            let mut enabled = self.list_message_actions(state, validator).actions;
            if validator.suspects_leader {
                enabled.extend((!self.has_censorship).then_some(Action::WithdrawSuspicion));
            } else if may_time_out && self.may_suspect(validator) {
                enabled.push(Action::SuspectLeader);
            }
            actions.extend(enabled.into_iter().map(|action| (index, action)));
        }
    }

    fn next_state(&self, previous: &State, (index, action): Self::Action) -> Option<State> {
        let mut state = previous.clone();
        let validator = &mut state.validators[index];
        match action {
            Action::SendEntry => validator.has_sent_entry = true,
            Action::EnterTerm => {
                validator.has_entered_term = true;
                validator.has_sent_entry |= self.has_rule(Rule::EntryAtTermStart);
            }
            Action::CloseLottery(winner) => validator.leader = Some(winner),
            Action::VoteNotarize(view, proposer) => {
                validator.notarize_votes.insert(view);
                validator.leader = Some(proposer);
                if view == 1 {
                    validator.first_vote = Some(proposer);
                }
            }
            Action::CompleteView(view, proposer) => {
                validator.complete_view = view;
                validator.leader = Some(proposer);
            }
            Action::VoteFinalize(view) => validator.finalize_votes.insert(view),
            Action::ReceiveFinalization(view) => {
                validator.finalized_view = view;
                validator.complete_view = validator.complete_view.max(view);
                validator.leader = previous
                    .validators
                    .iter()
                    .find(|peer| peer.finalize_votes.contains(view))?
                    .leader;
            }
            Action::SuspectLeader => validator.suspects_leader = true,
            Action::WithdrawSuspicion => validator.suspects_leader = false,
            Action::VoteNullify(view) => validator.nullify_votes.insert(view),
            Action::ReceiveNullification => validator.has_nullification = true,
        }
        validator.suspects_leader &= self.has_censorship || self.may_suspect(validator);
        let validators = state.validators.iter();
        if self.has_censorship
            && state.max_finalizable_view.is_none()
            && validators
                .clone()
                .all(|peer| peer.suspects_leader && peer.has_nullified_above(0))
        {
            state.max_finalizable_view = validators
                .map(|peer| peer.finalize_votes.get_highest())
                .max();
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let term_end = Property::<Self>::always(TERM_END, |model, state| {
            state
                .validators
                .iter()
                .all(|validator| model.has_left_term(validator))
                || !model.is_quiescent(state)
        });
        if self.has_censorship {
            return vec![
                term_end,
                Property::<Self>::always(LEADER_REPLACEMENT, |_, state| {
                    state.max_finalizable_view.is_none_or(|max_view| {
                        state
                            .validators
                            .iter()
                            .all(|validator| validator.finalized_view <= max_view)
                    })
                }),
                Property::<Self>::sometimes(
                    "a finalization lifts S2 after all have nullified",
                    |_, state| {
                        state.max_finalizable_view.is_some()
                            && !state.validators.iter().all(Validator::has_abandoned_term)
                    },
                ),
            ];
        }
        vec![
            term_end,
            Property::<Self>::always(LEADER_RETENTION, |_, state| {
                !state.is_timely || !state.validators.iter().any(Validator::has_abandoned_term)
            }),
            Property::<Self>::sometimes(
                "one validator has nullified, and all others have withdrawn",
                |_, state| {
                    state.count_validators(Validator::has_abandoned_term) == 1
                        && state.validators.iter().all(|validator| {
                            validator.leader == Some(LOWEST_HONEST_TICKET)
                                && !validator.suspects_leader
                        })
                },
            ),
            Property::<Self>::sometimes(
                "a timely leader finalizes its last view",
                |model, state| {
                    state.is_timely
                        && state
                            .validators
                            .iter()
                            .all(|validator| validator.finalized_view == model.view_count)
                },
            ),
            Property::<Self>::sometimes(
                "two honest validators propose the first view",
                |model, state| {
                    !model.has_lottery
                        || state.count_validators(|validator| {
                            validator.first_vote == Some(validator.ticket)
                        }) > 1
                },
            ),
        ]
    }
}

impl SymmetricModel for LeaderModel {
    fn find_representative(state: &State) -> State {
        let mut state = state.clone();
        state.validators.sort_unstable();
        state
    }
}
