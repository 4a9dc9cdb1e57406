//! One client against scripted validators, in virtual time.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use saltmarsh_dispatch::*;
use saltmarsh_types::{Height, ValidatorId};

const VALIDATOR_COUNT: u32 = 151;
/// Validator `i` is in region `i % 4`.
const ROUND_TRIPS_MS: [u64; 4] = [2, 60, 80, 160];
/// From the arrival of a batch at an honest validator to its finality.
const FINALITY_DELAY_MS: u64 = 400;
/// The target under attack.
const MAX_LATENCY_MS: u64 = 3000;
const BATCH_TTL_MS: u64 = 60_000;
const SEED_COUNT: u8 = 40;

#[derive(Debug, Clone, Copy, PartialEq)]
enum Fault {
    Down,
    Silent,
    Drop,
    Withhold,
    Decline,
    /// Executes its batches in order, one per this many milliseconds.
    Queue(u64),
}

struct Fixture {
    dispatcher: Dispatcher,
    /// It is also the finalized height.
    time_ms: u64,
    faults: BTreeMap<ValidatorId, Fault>,
    is_stalled: bool,
    /// The last time at which the chain was stalled.
    resumed_ms: u64,
    /// Added to every round trip, as by a client that lacks CPU time.
    local_delay_ms: u64,
    /// Whether response heads report height 0, which shows no progress of the chain.
    is_height_frozen: bool,
    /// With the time of their response heads.
    requests: Vec<(u64, Action)>,
    /// With the time of the acceptance, and the delay of the answer.
    waiters: BTreeMap<AttemptId, (u64, u64)>,
    finality_times_ms: BTreeMap<SubmissionId, u64>,
    start_times_ms: BTreeMap<SubmissionId, u64>,
    latencies_ms: Vec<u64>,
    batch_request_count: usize,
    send_times_ms: BTreeMap<SubmissionId, Vec<u64>>,
    queue_ends_ms: BTreeMap<ValidatorId, u64>,
    checked_validators: Vec<ValidatorId>,
    contacted_validators: BTreeSet<ValidatorId>,
}

fn get_validator(action: Action) -> ValidatorId {
    match action {
        Action::CheckHealth(validator) => validator,
        Action::Submit(id) | Action::Copy(id) | Action::Cancel(id) => id.validator,
    }
}

fn get_round_trip_ms(validator: ValidatorId) -> u64 {
    ROUND_TRIPS_MS[validator.0 as usize % ROUND_TRIPS_MS.len()]
}

impl Fixture {
    /// Returns a client that has submitted for a while, and then been idle.
    fn start(seed: u8) -> Self {
        let mut fixture = Self::new(seed);
        fixture.submit_batches(10, 500);
        fixture.advance_time(10_000);
        fixture.latencies_ms.clear();
        fixture.checked_validators.clear();
        fixture.batch_request_count = 0;
        fixture
    }

    fn new(seed: u8) -> Self {
        let mut dispatcher = Dispatcher::new([seed; 32]);
        dispatcher.set_config(NetworkConfig {
            validators: (0..VALIDATOR_COUNT).map(ValidatorId).collect(),
            block_interval: Duration::from_millis(400),
            batch_ttl: Duration::from_millis(BATCH_TTL_MS),
            are_validators_trusted: false,
        });
        Self {
            dispatcher,
            time_ms: 0,
            faults: BTreeMap::new(),
            is_stalled: false,
            resumed_ms: 0,
            local_delay_ms: 0,
            is_height_frozen: false,
            requests: Vec::new(),
            waiters: BTreeMap::new(),
            finality_times_ms: BTreeMap::new(),
            start_times_ms: BTreeMap::new(),
            latencies_ms: Vec::new(),
            batch_request_count: 0,
            send_times_ms: BTreeMap::new(),
            queue_ends_ms: BTreeMap::new(),
            checked_validators: Vec::new(),
            contacted_validators: BTreeSet::new(),
        }
    }

    fn get_time(&self) -> Time {
        Time::from_millis(self.time_ms)
    }

    fn get_primary(&self) -> ValidatorId {
        self.dispatcher.get_primary().unwrap()
    }

    fn submit_batches(&mut self, count: usize, interval_ms: u64) {
        let request = SubmissionRequest {
            batch_size_bytes: Some(700),
            first_validator: None,
        };
        for _ in 0..count {
            let id = self.dispatcher.start_submission(self.get_time(), request);
            self.start_times_ms.insert(id, self.time_ms);
            self.advance_time(interval_ms);
        }
    }

    /// Returns the highest latency, after all batches are acknowledged.
    fn drain_batches(&mut self) -> u64 {
        self.advance_time(10_000);
        assert!(self.start_times_ms.is_empty());
        assert_eq!(self.dispatcher.get_deadline(self.get_time()), None);
        self.latencies_ms.drain(..).max().unwrap()
    }

    fn advance_time(&mut self, duration_ms: u64) {
        for _ in 0..duration_ms {
            while let Some(action) = self.dispatcher.poll_action() {
                self.contacted_validators.insert(get_validator(action));
                match action {
                    Action::CheckHealth(validator) => self.checked_validators.push(validator),
                    Action::Submit(id) | Action::Copy(id) => {
                        self.batch_request_count += 1;
                        let times_ms = self.send_times_ms.entry(id.submission).or_default();
                        times_ms.push(self.time_ms);
                        // C2, in every test. An action is polled up to 1 ms after its decision.
                        if let [.., first_ms, _, last_ms] = times_ms[..] {
                            assert!(last_ms - first_ms >= 999, "{times_ms:?}");
                        }
                    }
                    Action::Cancel(_) => {}
                }
                self.requests.push((
                    self.time_ms + self.local_delay_ms + get_round_trip_ms(get_validator(action)),
                    action,
                ));
            }
            self.time_ms += 1;
            if self.is_stalled {
                self.resumed_ms = self.time_ms;
            }
            let now = self.get_time();
            let due = self
                .requests
                .extract_if(.., |request| request.0 <= self.time_ms);
            for (_, action) in Vec::from_iter(due) {
                self.answer_request(action);
            }
            self.acknowledge_batches();
            if self
                .dispatcher
                .get_deadline(now)
                .is_some_and(|deadline| deadline <= now)
            {
                let timer_delay = Duration::from_millis(self.local_delay_ms / 4);
                self.dispatcher.record_timer_delay(timer_delay);
                self.dispatcher.handle_timeout(now);
                assert!(
                    self.dispatcher
                        .get_deadline(now)
                        .is_none_or(|deadline| deadline > now)
                );
            }
        }
    }

    fn answer_request(&mut self, action: Action) {
        let (now, validator) = (self.get_time(), get_validator(action));
        let dispatcher = &mut self.dispatcher;
        match (action, self.faults.get(&validator).copied()) {
            (_, Some(Fault::Silent)) => {}
            (Action::Cancel(id), _) => self.waiters.retain(|&other, _| other != id),
            (Action::CheckHealth(_), Some(Fault::Down)) => {
                dispatcher.handle_health(now, validator, None)
            }
            (Action::CheckHealth(_), _) => {
                dispatcher.record_round_trip(
                    validator,
                    Duration::from_millis(self.local_delay_ms + get_round_trip_ms(validator)),
                );
                dispatcher.handle_health(now, validator, Some(true));
            }
            (Action::Submit(id) | Action::Copy(id), Some(Fault::Down)) => {
                dispatcher.handle_answer(now, id, Answer::Failed(Failure::Down));
            }
            (Action::Submit(id) | Action::Copy(id), Some(Fault::Decline)) => {
                let retry_delay = Duration::from_millis(100);
                dispatcher.handle_answer(now, id, Answer::Declined { retry_delay });
            }
            (Action::Submit(id) | Action::Copy(id), fault) => {
                let mut forwarded_ms = self.time_ms;
                if let Some(Fault::Queue(interval_ms)) = fault {
                    let end_ms = self.queue_ends_ms.entry(validator).or_default();
                    *end_ms = forwarded_ms.max(*end_ms + interval_ms);
                    forwarded_ms = *end_ms;
                }
                if fault != Some(Fault::Drop) {
                    let final_ms = self
                        .finality_times_ms
                        .entry(id.submission)
                        .or_insert(u64::MAX);
                    *final_ms = (forwarded_ms + FINALITY_DELAY_MS).min(*final_ms);
                }
                let finalized_height = Height(if self.is_stalled || self.is_height_frozen {
                    0
                } else {
                    self.time_ms
                });
                dispatcher.handle_acceptance(
                    now,
                    id,
                    Acceptance {
                        finalized_height,
                        is_ready: true,
                    },
                );
                let delay_ms = match action {
                    Action::Copy(_) => COPY_ANSWER_DELAY.as_millis() as u64,
                    _ => 0,
                };
                self.waiters.insert(id, (self.time_ms, delay_ms));
            }
        }
    }

    fn acknowledge_batches(&mut self) {
        let now = self.get_time();
        self.waiters.retain(|&id, &mut (accepted_ms, delay_ms)| {
            let answer = match (
                self.faults.get(&id.validator),
                self.finality_times_ms.get(&id.submission),
            ) {
                (Some(Fault::Down), _) => Answer::Failed(Failure::Down),
                (Some(Fault::Silent | Fault::Withhold), _) => return true,
                (_, Some(&final_ms))
                    if final_ms.max(self.resumed_ms) + delay_ms <= self.time_ms
                        && !self.is_stalled =>
                {
                    let started_ms = self.start_times_ms.remove(&id.submission);
                    self.latencies_ms
                        .extend(started_ms.map(|started_ms| self.time_ms - started_ms));
                    Answer::Executed {
                        is_new: accepted_ms < final_ms,
                    }
                }
                _ => return true,
            };
            self.dispatcher.handle_answer(now, id, answer);
            false
        });
    }
}

#[test]
fn uses_a_near_validator_and_copies_two_batches_per_second() {
    for mut fixture in (0..SEED_COUNT).map(Fixture::start) {
        assert_eq!(get_round_trip_ms(fixture.get_primary()), 2);
        assert_eq!(fixture.dispatcher.list_members(fixture.get_time()).len(), 4);
        fixture.submit_batches(1000, 10);
        assert_eq!(fixture.drain_batches(), FINALITY_DELAY_MS + 2);
        // A burst of eight, and two per second for just under ten seconds.
        assert_eq!(fixture.batch_request_count, 1000 + 27);
        assert_eq!(fixture.checked_validators, []);
    }
}

#[test]
fn occasional_batches_need_no_timeout_when_the_primary_drops_them() {
    let mut fixture = Fixture::start(0);
    fixture.faults.insert(fixture.get_primary(), Fault::Drop);
    fixture.submit_batches(20, 1000);
    assert_eq!(fixture.drain_batches(), FINALITY_DELAY_MS + 2);
}

#[test]
fn copies_resume_before_the_declines_of_an_overload_expire() {
    for mut fixture in (0..SEED_COUNT).map(Fixture::start) {
        let validators = (0..VALIDATOR_COUNT).map(ValidatorId);
        fixture.faults = validators.map(|id| (id, Fault::Decline)).collect();
        fixture.submit_batches(8, 100);
        fixture.faults.clear();
        fixture.advance_time(2000);
        let previous_count = fixture.batch_request_count;
        fixture.submit_batches(1, 1);
        assert_eq!(fixture.batch_request_count - previous_count, 2);
    }
}

#[test]
fn busy_client_replaces_a_faulty_primary() {
    use Fault::*;
    for fault in [Down, Silent, Drop, Withhold, Decline] {
        for mut fixture in (0..SEED_COUNT).map(Fixture::start) {
            fixture.submit_batches(200, 10);
            let primary = fixture.get_primary();
            fixture.faults.insert(primary, fault);
            fixture.submit_batches(500, 10);
            assert!(fixture.drain_batches() <= 2000, "{fault:?}");
            assert_ne!(fixture.get_primary(), primary, "{fault:?}");
        }
    }
}

#[test]
fn burst_without_later_batches_gets_past_a_faulty_primary() {
    for fault in [Fault::Drop, Fault::Withhold] {
        let mut fixture = Fixture::start(0);
        fixture.faults.insert(fixture.get_primary(), fault);
        fixture.submit_batches(100, 0);
        assert!(fixture.drain_batches() <= MAX_LATENCY_MS, "{fault:?}");
    }
}

#[test]
fn backlog_that_the_primary_dropped_during_a_stall_moves_once() {
    let mut fixture = Fixture::start(0);
    fixture.faults.insert(fixture.get_primary(), Fault::Drop);
    fixture.is_stalled = true;
    fixture.submit_batches(1500, 10);
    fixture.is_stalled = false;
    fixture.drain_batches();
    assert!(fixture.batch_request_count < 2 * 1500 + 100);
}

#[test]
fn occasional_payer_replaces_a_primary_that_withholds_two_acknowledgements() {
    let mut fixture = Fixture::start(0);
    fixture
        .faults
        .insert(fixture.get_primary(), Fault::Withhold);
    fixture.submit_batches(2, 5000);
    assert!(fixture.drain_batches() < 1000);
    fixture.submit_batches(2, 5000);
    assert_eq!(fixture.drain_batches(), FINALITY_DELAY_MS + 2);
}

#[test]
fn finds_an_honest_validator_when_the_primary_and_all_backups_collude() {
    for fault in [Fault::Drop, Fault::Decline] {
        for mut fixture in (0..SEED_COUNT).map(Fixture::start) {
            for validator in fixture.dispatcher.list_members(fixture.get_time()) {
                fixture.faults.insert(validator, fault);
            }
            fixture.submit_batches(500, 10);
            let latency_ms = fixture.drain_batches();
            assert!(latency_ms <= MAX_LATENCY_MS, "{fault:?}: {latency_ms}");
        }
    }
}

#[test]
fn stall_changes_no_primary_and_multiplies_no_requests() {
    for mut fixture in (0..4).map(Fixture::start) {
        let primary = fixture.get_primary();
        fixture.is_stalled = true;
        fixture.submit_batches(1500, 10);
        fixture.is_stalled = false;
        fixture.drain_batches();
        assert_eq!(fixture.get_primary(), primary);
        assert!(
            fixture.batch_request_count < 1600,
            "{}",
            fixture.batch_request_count
        );
        assert!(fixture.checked_validators.len() <= 2 * 15);
    }
}

#[test]
fn outage_of_all_validators_costs_a_bounded_rate_of_health_checks() {
    for mut fixture in (0..SEED_COUNT).map(Fixture::start) {
        fixture
            .faults
            .extend((0..VALIDATOR_COUNT).map(|id| (ValidatorId(id), Fault::Down)));
        fixture.submit_batches(1500, 10);
        assert!(fixture.checked_validators.len() <= 41 + 4 * 15);
        assert!(fixture.batch_request_count <= 3);
        fixture.faults.clear();
        fixture.advance_time(1000);
        assert_eq!(fixture.latencies_ms.len(), 1500);
        assert!(fixture.batch_request_count < 1520);
    }
}

#[test]
fn named_validators_open_at_most_four_connections_at_once_and_reuse_them() {
    let mut fixture = Fixture::start(0);
    let members = fixture.dispatcher.list_members(fixture.get_time());
    let others = (0..30).map(ValidatorId).filter(|id| !members.contains(id));
    let mut recipients = Vec::new();
    for validator in others.clone().chain(others) {
        let request = SubmissionRequest {
            batch_size_bytes: Some(700),
            first_validator: Some(validator),
        };
        fixture
            .dispatcher
            .start_submission(fixture.get_time(), request);
        while let Some(action) = fixture.dispatcher.poll_action() {
            if let Action::Copy(id) = action
                && id.validator == validator
            {
                recipients.push(validator);
            }
        }
    }
    assert_eq!(recipients.len(), 8);
    assert_eq!(recipients[..4], recipients[4..]);
}

#[test]
fn client_that_lacks_cpu_time_ends_its_search_and_hedges_nothing() {
    let mut fixture = Fixture::new(0);
    fixture.local_delay_ms = 1000;
    fixture.submit_batches(100, 100);
    assert!(
        fixture.checked_validators.len() <= 48,
        "{}",
        fixture.checked_validators.len()
    );
    fixture.checked_validators.clear();
    fixture.batch_request_count = 0;
    fixture.submit_batches(200, 100);
    fixture.drain_batches();
    assert_eq!(fixture.checked_validators, []);
    // Two copies per second (C1).
    assert!(
        fixture.batch_request_count <= 200 + 2 * 21,
        "{}",
        fixture.batch_request_count
    );
}

#[test]
fn backlog_is_paced_behind_new_batches_but_not_beyond_half_of_the_ttl() {
    for (outage_ms, expected_held_count) in [(10_000, 80..=90), (50_000, 280..=300)] {
        let mut fixture = Fixture::start(0);
        fixture.faults = (0..VALIDATOR_COUNT)
            .map(|id| (ValidatorId(id), Fault::Down))
            .collect();
        fixture.submit_batches(outage_ms / 100, 100);
        fixture.faults.clear();
        fixture.is_height_frozen = true;
        let resumed_at_ms = fixture.time_ms;
        fixture.submit_batches(1, 1000);
        let pending = &fixture.start_times_ms;
        assert!(pending.values().all(|&time_ms| time_ms < resumed_at_ms));
        assert!(
            expected_held_count.contains(&pending.len()),
            "{}",
            pending.len()
        );
        fixture.advance_time(BATCH_TTL_MS / 2);
        assert!(fixture.drain_batches() <= outage_ms as u64 + 1000);
    }
}

#[test]
fn retries_do_not_grow_with_the_backlog_and_drain_it_when_validators_accept_again() {
    let mut fixture = Fixture::start(0);
    fixture.faults = (0..VALIDATOR_COUNT)
        .map(|id| (ValidatorId(id), Fault::Decline))
        .collect();
    fixture.submit_batches(2000, 5);
    // A burst of eight retries, two per second, and the copies.
    assert!(
        fixture.batch_request_count <= 2000 + 8 + 2 * 10 + 27,
        "{}",
        fixture.batch_request_count
    );
    // Two new backups, at once and after 8 s.
    assert!(fixture.checked_validators.len() <= 4);
    fixture.faults.clear();
    fixture.advance_time(3000);
    assert_eq!(fixture.latencies_ms.len(), 2000);
}

/// Each period of acceptance lasts for four round trips.
#[test]
fn retries_keep_growing_although_validators_decline_a_round_of_them_twice_a_second() {
    let mut fixture = Fixture::start(0);
    let declines =
        BTreeMap::from_iter((0..VALIDATOR_COUNT).map(|id| (ValidatorId(id), Fault::Decline)));
    fixture.faults = declines.clone();
    fixture.submit_batches(2000, 1);
    fixture.local_delay_ms = 80;
    for _ in 0..8 {
        fixture.faults.clear();
        fixture.advance_time(330);
        fixture.faults = declines.clone();
        fixture.advance_time(170);
    }
    assert!(
        fixture.latencies_ms.len() > 800,
        "{}",
        fixture.latencies_ms.len()
    );
}

#[test]
fn batches_in_the_moving_queue_of_a_validator_are_not_sent_again() {
    let mut fixture = Fixture::start(0);
    fixture.faults = (0..VALIDATOR_COUNT)
        .map(|id| (ValidatorId(id), Fault::Queue(20)))
        .collect();
    fixture.submit_batches(200, 10);
    assert!(fixture.drain_batches() > 1000);
    // Only the copies of C1.
    assert_eq!(fixture.batch_request_count, 200 + 11);
}

/// The primary has a queue of 8 s. The others' queues are shorter, so their batches overtake it.
#[test]
fn accepted_batches_stay_in_a_long_queue_while_all_validators_are_overloaded() {
    let mut fixture = Fixture::start(0);
    let validators = || (0..VALIDATOR_COUNT).map(ValidatorId);
    fixture.faults = validators().map(|id| (id, Fault::Queue(20))).collect();
    fixture.queue_ends_ms = validators()
        .map(|id| (id, fixture.time_ms + 1000))
        .collect();
    let primary = fixture.get_primary();
    fixture.queue_ends_ms.remove(&primary);
    fixture.submit_batches(400, 1);
    let accepted_ids = Vec::from_iter(fixture.start_times_ms.keys().copied());
    for fault in [Fault::Decline, Fault::Queue(20)].repeat(10) {
        fixture.faults = validators().map(|id| (id, fault)).collect();
        for end_ms in fixture.queue_ends_ms.values_mut() {
            *end_ms = (fixture.time_ms + 1400).max(*end_ms);
        }
        fixture.submit_batches(8, 50);
    }
    fixture.drain_batches();
    let is_repeated = |id: &&SubmissionId| fixture.send_times_ms[id].len() > 1;
    // The copies of C1, and the hedges.
    let repeated_count = accepted_ids.iter().filter(is_repeated).count();
    assert!(repeated_count <= 9 + 16, "{repeated_count}");
}

#[test]
fn backlog_leaves_a_primary_that_drops_it_and_then_declines() {
    for seed in 0..SEED_COUNT {
        let mut fixture = Fixture::start(seed);
        let primary = fixture.get_primary();
        fixture.faults.insert(primary, Fault::Drop);
        fixture.submit_batches(300, 1);
        fixture.faults.insert(primary, Fault::Decline);
        fixture.submit_batches(1, 1);
        let latency_ms = fixture.drain_batches();
        assert!(latency_ms <= MAX_LATENCY_MS, "seed {seed}: {latency_ms}");
    }
}

#[test]
fn slowness_of_all_validators_does_not_refill_the_connection_budget() {
    // Unequal queues let batches overtake each other, which is evidence against every primary.
    let get_queue = |id: u32| Fault::Queue(150 + u64::from(id * 37 % 200));
    for get_fault in [get_queue, |_| Fault::Drop] {
        for mut fixture in (0..4).map(Fixture::start) {
            fixture.faults = (0..VALIDATOR_COUNT)
                .map(|id| (ValidatorId(id), get_fault(id)))
                .collect();
            fixture.contacted_validators.clear();
            fixture.submit_batches(800, 50);
            let contact_count = fixture.contacted_validators.len();
            // The members, the budget, and one connection per 10 s.
            assert!(contact_count <= 4 + 12 + 4, "{contact_count}");
        }
    }
}

#[test]
fn client_that_was_late_at_its_start_finds_a_near_validator_afterwards() {
    for mut fixture in (0..SEED_COUNT).map(Fixture::new) {
        fixture.local_delay_ms = 400;
        fixture.submit_batches(30, 100);
        let check_count = fixture.checked_validators.len();
        assert!(check_count <= 16, "{check_count}");
        fixture.local_delay_ms = 0;
        fixture.submit_batches(100, 100);
        assert_eq!(get_round_trip_ms(fixture.get_primary()), 2);
    }
}

#[test]
fn client_without_a_connection_budget_recovers_from_a_long_outage() {
    let mut fixture = Fixture::start(0);
    let set_faults = |fixture: &mut Fixture, fault| {
        let validators = (0..VALIDATOR_COUNT).map(ValidatorId);
        fixture.faults = validators.map(|id| (id, fault)).collect();
    };
    set_faults(&mut fixture, Fault::Drop);
    fixture.submit_batches(30, 1000);
    set_faults(&mut fixture, Fault::Down);
    fixture.submit_batches(10, 1000);
    fixture.faults.clear();
    fixture.submit_batches(1, 2000);
    assert!(!fixture.latencies_ms.is_empty());
    fixture.advance_time(BATCH_TTL_MS / 2);
    fixture.drain_batches();
}

/// The faulty validators are those that the client tries first, as if its region were faulty.
#[test]
#[should_panic(expected = "a batch takes")]
fn client_that_spends_its_budget_on_faulty_validators_recovers_within_10_s() {
    let [mut probe, mut fixture] = [0, 0].map(Fixture::start);
    let validators = (0..VALIDATOR_COUNT).map(ValidatorId);
    probe.faults = validators.map(|id| (id, Fault::Drop)).collect();
    probe.submit_batches(100, 100);
    let faulty_ids = probe.contacted_validators.iter();
    fixture.faults = faulty_ids.map(|&id| (id, Fault::Drop)).collect();
    assert!(fixture.faults.len() <= 50, "{}", fixture.faults.len());
    fixture.submit_batches(100, 100);
    fixture.advance_time(30_000);
    let latency_ms = fixture.drain_batches();
    assert!(latency_ms <= 10_000, "a batch takes {latency_ms} ms");
}
