//! Decides when each fault starts and ends, and what state the active faults require.

use std::collections::{BTreeMap, BTreeSet};

use saltmarsh_consensus::{
    LeaderSelector, LeaderState, SHORT_TERMS_BEFORE_ROTATION, Term, TermLayout,
};
use saltmarsh_types::{Genesis, Header, ValidatorIndex, ValidatorSet};

use crate::clock::{Microseconds, SECOND};
use crate::validator::InjectedFaults;
use crate::workload::{Behavior, FaultKind, Selector, Workload};

/// The age of the data that `rollback_disk` restores.
const ROLLBACK_AGE: Microseconds = 10 * SECOND;
/// Without a new block for this long, the last final block determines the leader.
const LEADER_SELECTION_TIMEOUT: Microseconds = 3 * SECOND;

/// Simultaneous actions happen in the order of these variants. The values are fault indexes.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Action {
    StartMeasurement,
    EndMeasurement,
    CopyDisks(usize),
    UndoFault(usize),
    ApplyFault(usize),
}

#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct ValidatorState {
    pub is_running: bool,
    pub is_paused: bool,
    pub injected: InjectedFaults,
}

pub struct FaultSchedule<'a> {
    workload: &'a Workload,
    validators: &'a ValidatorSet,
    actions: BTreeSet<(Microseconds, Action)>,
    /// The validators, on all hosts, of each active fault.
    active_faults: BTreeMap<usize, BTreeSet<usize>>,
    /// The validator that each index of a selector stands for. `include_leader` permutes them.
    roles: Vec<usize>,
    /// The faults with `include_leader` whose exchange of roles is outstanding.
    pending_exchanges: BTreeSet<usize>,
    finalized_header: Header,
}

impl<'a> FaultSchedule<'a> {
    pub fn new(workload: &'a Workload, genesis: &'a Genesis) -> Self {
        let mut actions = BTreeSet::from([
            (0, Action::StartMeasurement),
            (workload.get_duration_us(), Action::EndMeasurement),
        ]);
        let mut active_faults = BTreeMap::new();
        for (index, fault) in workload.faults.iter().enumerate() {
            let start_us = fault.get_start_us();
            // Faults that start together must all see the same roles.
            let waits_for_leader = fault.depends_on_leader()
                || workload.faults.iter().any(|other| {
                    other.include_leader
                        && other.at_s == fault.at_s
                        && fault.kind != FaultKind::OldDisk
                });
            let max_delay_us = if waits_for_leader {
                LEADER_SELECTION_TIMEOUT
            } else {
                0
            };
            actions.insert((start_us + max_delay_us, Action::ApplyFault(index)));
            if fault.kind == FaultKind::RollbackDisk {
                actions.insert(((start_us - ROLLBACK_AGE).max(0), Action::CopyDisks(index)));
            } else if fault.kind == FaultKind::OldDisk {
                active_faults.insert(index, workload.list_fault_candidates(index));
            }
        }
        Self {
            workload,
            validators: genesis.validator_set(),
            actions,
            active_faults,
            roles: (0..workload.network.validators).collect(),
            pending_exchanges: (0..workload.faults.len())
                .filter(|&index| workload.faults[index].include_leader)
                .collect(),
            finalized_header: genesis.build_block().header,
        }
    }

    pub fn get_next_time_us(&self) -> Option<Microseconds> {
        self.actions.first().map(|entry| entry.0)
    }

    /// Makes the faults that depend on the leader due at the first block that is proposed at or after their
    /// start and does not end its term. All hosts see the same block, so they select the same leaders.
    pub fn handle_finalization(
        &mut self,
        header: &Header,
        proposed_us: Microseconds,
        now_us: Microseconds,
    ) {
        if header.height > self.finalized_header.height {
            self.finalized_header = header.clone();
        }
        if LeaderState::from_header(header).is_some_and(|state| state.is_last) {
            return;
        }
        for (index, fault) in self.workload.faults.iter().enumerate() {
            let (start_us, action) = (fault.get_start_us(), Action::ApplyFault(index));
            if proposed_us >= start_us
                && self
                    .actions
                    .remove(&(start_us + LEADER_SELECTION_TIMEOUT, action))
            {
                self.actions.insert((now_us, action));
            }
        }
    }

    /// Returns the next due action with the validators of its fault, and updates the active faults.
    pub fn pop_action(&mut self, now_us: Microseconds) -> Option<(Action, BTreeSet<usize>)> {
        self.get_next_time_us()
            .filter(|&time_us| time_us <= now_us)?;
        let (time_us, action) = self.actions.pop_first()?;
        let validators = match action {
            Action::StartMeasurement | Action::EndMeasurement => {
                (0..self.workload.network.validators).collect()
            }
            Action::CopyDisks(index) => self.workload.list_fault_candidates(index),
            Action::UndoFault(index) => self.active_faults.remove(&index).unwrap_or_default(),
            Action::ApplyFault(index) => {
                let fault = &self.workload.faults[index];
                // Even a lasting fault ends after the measurement, so that the ledger can be read.
                let deadline_us = self.workload.get_drain_deadline_us();
                let end_us = fault.get_duration_us().map_or(deadline_us, |duration_us| {
                    deadline_us.min(time_us + duration_us)
                });
                self.actions.insert((end_us, Action::UndoFault(index)));
                if fault.kind != FaultKind::OldDisk {
                    self.exchange_roles(fault.at_s);
                }
                let validators = match fault.validators {
                    Selector::NextLeaders(count) => self.list_next_leaders(count),
                    _ if fault.kind == FaultKind::OldDisk => {
                        self.workload.list_selected_validators(index)
                    }
                    _ => self
                        .workload
                        .list_selected_validators(index)
                        .into_iter()
                        .map(|role| self.roles[role])
                        .collect(),
                };
                self.active_faults.insert(index, validators.clone());
                validators
            }
        };
        Some((action, validators))
    }

    /// Gives the current leader a role in each fault with `include_leader` that starts by `at_s`.
    fn exchange_roles(&mut self, at_s: f64) {
        let is_due = |index: &usize| self.workload.faults[*index].at_s <= at_s;
        for index in Vec::from_iter(self.pending_exchanges.extract_if(.., is_due)) {
            let (selected_roles, leaders) = (
                self.workload.list_selected_validators(index),
                self.list_next_leaders(1),
            );
            if let Some(leader_role) = self
                .roles
                .iter()
                .position(|validator| leaders.contains(validator))
                && let Some(&first_role) = selected_roles.first()
                && !selected_roles.contains(&leader_role)
            {
                self.roles.swap(leader_role, first_role);
            }
        }
    }

    /// Returns the current leader, and the only later leaders that are public: those of the rotation,
    /// which has every term in protocol version 1, and otherwise the even terms after consecutive
    /// failures (L1).
    fn list_next_leaders(&self, count: usize) -> BTreeSet<usize> {
        let (selector, layout) = (
            LeaderSelector::new(self.validators.clone()),
            TermLayout::new(self.validators),
        );
        let term = layout.get_term(self.finalized_header.view).0;
        let (mut leader, mut terms) = if layout.has_stable_leaders() {
            let first_term = (term + SHORT_TERMS_BEFORE_ROTATION).next_multiple_of(2);
            (
                selector.find_proposer(&self.finalized_header),
                (first_term..).step_by(2),
            )
        } else {
            (None, (term + 1..).step_by(1))
        };
        let mut leaders = BTreeSet::new();
        while leaders.len() < count {
            let next_leader = leader
                .take()
                .or_else(|| Some(selector.get_rotation_leader(Term(terms.next()?))));
            leaders.extend(next_leader.map(ValidatorIndex::as_usize));
        }
        leaders
    }

    /// Overlapping faults combine: a validator runs only if no active fault stops it.
    pub fn get_required_state(&self, validator: usize) -> ValidatorState {
        let mut state = ValidatorState {
            is_running: true,
            ..ValidatorState::default()
        };
        for (&index, validators) in &self.active_faults {
            let (fault, is_listed) = (
                &self.workload.faults[index],
                validators.contains(&validator),
            );
            if fault.kind == FaultKind::Partition {
                let peers = self.validators.members().iter().enumerate();
                let blocked_peers =
                    peers.filter(|(peer, _)| validators.contains(peer) != is_listed);
                state
                    .injected
                    .blocked_addresses
                    .extend(blocked_peers.map(|(_, member)| member.peer_address.clone()));
            } else if is_listed && fault.kind.stops_process() {
                return ValidatorState::default();
            } else if is_listed {
                state.is_paused |= fault.kind == FaultKind::Pause;
                state.injected.behaviors.extend(fault.behavior);
                let censored = &mut state.injected.censored_participants;
                if let Some(participants) = &fault.participants {
                    censored.extend(&participants.0);
                } else if fault.behavior == Some(Behavior::Censor) {
                    censored.extend(0..self.workload.network.participants as usize);
                }
            }
        }
        if !state.injected.behaviors.is_empty() {
            let faults = self.active_faults.iter();
            let byzantine_faults =
                faults.filter(|entry| self.workload.faults[*entry.0].behavior.is_some());
            state
                .injected
                .accomplices
                .extend(byzantine_faults.flat_map(|entry| entry.1));
        }
        state
    }
}

#[cfg(test)]
mod tests {
    use saltmarsh_types::testing::{TestConfig, TestNetwork};
    use saltmarsh_types::{Encode, Height, ValidatorId, View};

    use super::*;

    fn create_inputs(faults: &str) -> (Workload, TestNetwork) {
        let text = include_str!("../../../../benchmarks/workloads/reference.toml");
        let overrides = ["network.validators=4".into(), format!("fault=[{faults}]")];
        let config = TestConfig {
            validator_count: 4,
            ..TestConfig::default()
        };
        (
            Workload::parse(text, &overrides).unwrap(),
            TestNetwork::new(&config),
        )
    }

    fn list_stopped_validators(schedule: &mut FaultSchedule, time_s: i64) -> Vec<usize> {
        while schedule.pop_action(time_s * SECOND).is_some() {}
        (0..4)
            .filter(|&validator| !schedule.get_required_state(validator).is_running)
            .collect()
    }

    #[test]
    fn validator_restarts_after_its_last_overlapping_fault() {
        let (workload, network) = create_inputs(
            "{at_s=1,duration_s=2,kind='kill',validators='0-1'},\
             {at_s=2,kind='wipe_disk',validators='1'}",
        );
        let mut schedule = FaultSchedule::new(&workload, &network.genesis);
        for (time_s, expected) in [
            (0, &[][..]),
            (2, &[0, 1]),
            (3, &[1]),
            (129, &[1]),
            (130, &[]),
        ] {
            assert_eq!(list_stopped_validators(&mut schedule, time_s), expected);
        }
    }

    #[test]
    fn censor_drops_the_listed_participants_or_all() {
        let (workload, network) = create_inputs(
            "{at_s=0,kind='byzantine',validators='0',behavior='censor',participants='20-22'},\
             {at_s=0,kind='byzantine',validators='1',behavior='censor'}",
        );
        let mut schedule = FaultSchedule::new(&workload, &network.genesis);
        while schedule.pop_action(0).is_some() {}
        for (validator, expected) in [(0, 20..23), (1, 0..200), (2, 0..0)] {
            let injected = schedule.get_required_state(validator).injected;
            assert_eq!(injected.censored_participants, expected.collect());
        }
    }

    /// Returns a block of term 9, whose leader is validator 3.
    fn build_header(is_last: bool) -> Header {
        let state = LeaderState {
            is_last,
            leader: ValidatorId(3),
            ..LeaderState::default()
        };
        Header {
            height: Height(50),
            view: View(90_004),
            leader_state: state.to_bytes().into(),
            ..Header::default()
        }
    }

    #[test]
    fn included_leader_exchanges_roles_in_simultaneous_and_later_faults() {
        let (workload, network) = create_inputs(
            "{at_s=5,duration_s=1,kind='kill',validators='3'},\
             {at_s=5,duration_s=2,kind='kill',validators='0-1',include_leader=true},\
             {at_s=9,kind='kill',validators='0'}",
        );
        let mut schedule = FaultSchedule::new(&workload, &network.genesis);
        assert!(list_stopped_validators(&mut schedule, 5).is_empty());
        schedule.handle_finalization(&build_header(false), 5 * SECOND, 6 * SECOND);
        for (time_s, expected) in [(6, &[0, 1, 3][..]), (7, &[1, 3]), (8, &[]), (9, &[3])] {
            assert_eq!(list_stopped_validators(&mut schedule, time_s), expected);
        }
    }

    #[test]
    fn next_leader_follows_the_first_new_block_or_the_timeout() {
        let (workload, network) = create_inputs("{at_s=5,kind='kill',validators='next_leaders:1'}");
        for (proposed_s, selected_s) in [(5, 6), (4, 8)] {
            let mut schedule = FaultSchedule::new(&workload, &network.genesis);
            schedule.handle_finalization(&build_header(false), proposed_s * SECOND, 6 * SECOND);
            assert!(list_stopped_validators(&mut schedule, selected_s - 1).is_empty());
            assert_eq!(list_stopped_validators(&mut schedule, selected_s), [3]);
        }
    }

    #[test]
    fn next_leaders_are_the_current_one_and_those_of_the_rotation() {
        let (workload, network) = create_inputs("{at_s=5,kind='kill',validators='next_leaders:2'}");
        let mut schedule = FaultSchedule::new(&workload, &network.genesis);
        schedule.handle_finalization(&build_header(true), 5 * SECOND, 6 * SECOND);
        assert!(list_stopped_validators(&mut schedule, 6).is_empty());
        schedule.handle_finalization(&build_header(false), 6 * SECOND, 7 * SECOND);
        let selector = LeaderSelector::new(network.validators().clone());
        let mut rotation = (16..)
            .step_by(2)
            .map(|term| selector.get_rotation_leader(Term(term)).as_usize());
        let expected = [rotation.find(|&leader| leader != 3).unwrap(), 3];
        assert_eq!(list_stopped_validators(&mut schedule, 7), expected);
    }
}
