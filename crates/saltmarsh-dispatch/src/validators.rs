//! What a client knows about each validator, and its choice of the primary and the backups (C1).
//!
//! The client checks validators in a random order until it knows a few near ones, and then stops.
//! It does not monitor the others, so their crash or return causes no connection attempts.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use rand::Rng;
use saltmarsh_types::{RateLimit, TokenBucket, ValidatorId};

use crate::budget::ConnectionBudget;
use crate::moves::DECLINE_LIFETIME;
use crate::{Failure, Time};

/// The longest round trip of a near validator, and the least gain for which the primary changes.
const NEAR_ROUND_TRIP: Duration = Duration::from_millis(25);
/// The search ends with this many near validators: the primary, a backup and its successor.
const NEAR_VALIDATOR_COUNT: usize = 3;
/// It also ends with this many measurements: no validator may be near, or the client's own delay may
/// inflate them all. With a quarter of the validators near, 1 client in 1,000 then knows none.
const MAX_MEASURED_COUNT: usize = 24;
/// Backups that are drawn from all validators, because a whole region can be faulty.
const RANDOM_BACKUP_COUNT: usize = 2;
/// New random backups are drawn once per this many seconds, because all clients may try it at once.
const BACKUP_REPLACEMENT_COST: usize = 8;
const BACKUP_REPLACEMENT_LIMIT: RateLimit = RateLimit::new(1, 3 * BACKUP_REPLACEMENT_COST as u64);
const CHECKS_PER_ROUND: usize = 4;
/// A near validator usually answers within this time, so the next round is not needed.
const ROUND_INTERVAL: Duration = Duration::from_millis(30);
/// The limit of health checks, each of which may open a connection.
const CHECK_LIMIT: RateLimit = RateLimit::new(4, 40);
const CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// A check that fails within this time was refused, so it has not used the connection budget.
const REFUSAL_TIMEOUT: Duration = Duration::from_secs(1);
/// A client without a primary may have this many checks open, whatever its connection budget.
const MIN_OPEN_CHECK_COUNT: usize = 2;
/// A caller's choice of validator opens one connection per this many seconds.
const NAMED_CONNECTION_COST: usize = 2;
const NAMED_CONNECTION_LIMIT: RateLimit = RateLimit::new(1, 4 * NAMED_CONNECTION_COST as u64);
/// An unused connection stays open for at least this long.
pub const CONNECTION_IDLE_TIMEOUT: Duration = Duration::from_secs(5);
/// The search for near validators leaves this many checks for a missing primary or backup.
const RESERVED_CHECK_COUNT: usize = 20;
/// A penalized validator becomes the primary if no other has passed a check within this time.
const SELECTION_TIMEOUT: Duration = Duration::from_millis(500);
/// A validator that is down is skipped for this long, doubled per consecutive failure.
const MIN_DOWN_DURATION: Duration = Duration::from_secs(1);
const MAX_DOWN_DURATION: Duration = Duration::from_secs(16);
/// How long a validator ranks last after it was suspected or slow.
const PENALTY_DURATION: Duration = Duration::from_secs(60);
/// While the search lasts, it measures a distant validator again after this time.
const ROUND_TRIP_LIFETIME: Duration = Duration::from_secs(600);

#[derive(Default)]
struct Entry {
    /// Orders validators that are otherwise equal.
    random_rank: u64,
    /// The minimum since its last failure.
    round_trip: Option<Duration>,
    /// Whether `round_trip` includes a measurement from a time at which the client was not late.
    is_round_trip_reliable: bool,
    /// The start of its last health check, or its last failure.
    checked_at: Option<Time>,
    is_checking: bool,
    /// Whether it has been down or not ready, and has not reported that it is ready since.
    needs_check: bool,
    /// Whether it has passed a health check since the last primary was lost.
    is_candidate: bool,
    /// Until when its connection is open because of a request.
    connected_until: Time,
    down_duration: Duration,
    down_until: Time,
    throttled_until: Time,
    /// Until when it has asked for no further batch.
    full_until: Time,
    penalized_until: Time,
    slow_until: Time,
    /// How often it was selected as a random backup.
    backup_count: u32,
}

impl Entry {
    fn is_available(&self, now: Time) -> bool {
        self.down_until.max(self.throttled_until) <= now
    }

    fn is_penalized(&self, now: Time) -> bool {
        self.penalized_until > now
    }

    fn is_healthy(&self, now: Time) -> bool {
        self.is_available(now) && !self.is_penalized(now)
    }

    fn was_checked_within(&self, now: Time, duration: Duration) -> bool {
        self.checked_at.is_some_and(|time| now < time + duration)
    }

    /// Returns the round trip, or the maximum if it is unknown.
    fn get_distance(&self) -> Duration {
        self.round_trip.unwrap_or(Duration::MAX)
    }
}

#[derive(Default)]
pub(crate) struct ValidatorTable {
    entries: BTreeMap<ValidatorId, Entry>,
    primary: Option<ValidatorId>,
    random_backups: Vec<ValidatorId>,
    /// When the latest selection of a primary started; `None` until its first round.
    selection_started_at: Option<Time>,
    next_round_at: Time,
    check_limiter: TokenBucket,
    named_connection_limiter: TokenBucket,
    backup_limiter: TokenBucket,
    unsent_checks: VecDeque<ValidatorId>,
    pub budget: ConnectionBudget,
    /// Whether the client's own delay exceeds the differences between round trips (C6).
    pub is_client_late: bool,
}

impl ValidatorTable {
    pub fn new() -> Self {
        Self {
            check_limiter: TokenBucket::new(CHECK_LIMIT),
            named_connection_limiter: TokenBucket::new(NAMED_CONNECTION_LIMIT),
            backup_limiter: TokenBucket::new(BACKUP_REPLACEMENT_LIMIT),
            ..Self::default()
        }
    }

    /// Validators that remain keep their state.
    pub fn set_validators(&mut self, validators: &[ValidatorId], random: &mut impl Rng) {
        let mut previous = std::mem::take(&mut self.entries);
        for &validator in validators {
            let entry = previous.remove(&validator).unwrap_or_else(|| Entry {
                random_rank: random.random(),
                ..Entry::default()
            });
            self.entries.insert(validator, entry);
        }
        for validator in previous.into_keys() {
            self.remove_roles(validator);
        }
    }

    pub fn primary(&self) -> Option<ValidatorId> {
        self.primary
    }

    pub fn next_round_at(&self) -> Time {
        self.next_round_at
    }

    pub fn poll_check(&mut self) -> Option<ValidatorId> {
        self.unsent_checks.pop_front()
    }

    pub fn is_available(&self, now: Time, validator: ValidatorId) -> bool {
        let entry = self.entries.get(&validator);
        entry.is_some_and(|entry| entry.is_available(now))
    }

    pub fn is_healthy(&self, now: Time, validator: ValidatorId) -> bool {
        let entry = self.entries.get(&validator);
        entry.is_some_and(|entry| entry.is_healthy(now))
    }

    /// Returns whether a validator that the caller names gets the batch. One that has failed gets a
    /// health check instead, when its penalty has expired.
    pub fn admit_named_validator(&mut self, now: Time, validator: ValidatorId) -> bool {
        let entry = self.entries.get(&validator);
        let Some(entry) = entry.filter(|entry| entry.is_healthy(now)) else {
            return false;
        };
        let (needs_check, is_connected) = (entry.needs_check, self.is_connected(now, validator));
        if needs_check && !entry.is_checking {
            self.start_check(now, validator, RESERVED_CHECK_COUNT);
        }
        !needs_check
            && (is_connected
                || (self.budget.has_spare_token()
                    && self
                        .named_connection_limiter
                        .try_consume_tokens(NAMED_CONNECTION_COST, now)))
    }

    fn is_connected(&self, now: Time, validator: ValidatorId) -> bool {
        let entry = self.entries.get(&validator);
        self.primary == Some(validator)
            || entry.is_some_and(|entry| now < entry.connected_until)
            || self.list_members(now).contains(&validator)
    }

    /// C8. Returns a filter for the validators that are connected, or for which the budget suffices.
    pub fn build_budget_filter(&self, now: Time) -> impl Fn(ValidatorId) -> bool {
        let members = (now < self.budget.get_token_time()).then(|| self.list_members(now));
        move |validator| {
            members.as_ref().is_none_or(|members| {
                members.contains(&validator) || now < self.entries[&validator].connected_until
            })
        }
    }

    /// Charges the budget if a request to `validator` opens a connection.
    pub fn record_request(&mut self, now: Time, validator: ValidatorId) {
        if !self.is_connected(now, validator) {
            self.budget.consume_token(now);
        }
        if let Some(entry) = self.entries.get_mut(&validator) {
            entry.connected_until = now + CONNECTION_IDLE_TIMEOUT;
        }
    }

    /// Refunds the token of a health check that has just failed, unless it has timed out.
    pub fn refund_refused_check(&mut self, now: Time, validator: ValidatorId) {
        let entry = self.entries.get(&validator);
        if entry.is_some_and(|entry| entry.was_checked_within(now, REFUSAL_TIMEOUT)) {
            self.budget.refund_token();
        }
    }

    pub fn get_round_trip(&self, validator: ValidatorId) -> Option<Duration> {
        self.entries.get(&validator)?.round_trip
    }

    /// Returns the primary, the nearest other validator and the random backups, in this order.
    pub fn list_members(&self, now: Time) -> Vec<ValidatorId> {
        let nearest = self.find_best(|validator, entry| {
            let has_role =
                Some(validator) == self.primary || self.random_backups.contains(&validator);
            let distance = entry.round_trip?.max(NEAR_ROUND_TRIP);
            (!has_role && entry.is_healthy(now)).then_some(distance)
        });
        let members = self.primary.iter().chain(&nearest);
        members.chain(&self.random_backups).copied().collect()
    }

    /// Returns the best available validator for a request. `get_attempt_count` returns how often a
    /// validator has got that request, or `None` to exclude it.
    pub fn select_validator(
        &self,
        now: Time,
        get_attempt_count: impl Fn(ValidatorId) -> Option<u32>,
    ) -> Option<ValidatorId> {
        // While checks are under way, waiting for one is faster than trying an unknown validator.
        let accepts_unknown = self.primary.is_some()
            && (self.has_selection_timed_out(now)
                || !self.entries.values().any(|entry| entry.is_checking));
        self.find_best(|validator, entry| {
            let is_eligible =
                entry.is_available(now) && (accepts_unknown || entry.round_trip.is_some());
            is_eligible.then_some((
                get_attempt_count(validator)?,
                entry.is_penalized(now),
                entry.slow_until > now,
                Some(validator) != self.primary,
                entry.get_distance().max(NEAR_ROUND_TRIP),
            ))
        })
    }

    /// Returns the validator with the lowest key. `get_key` returns `None` to exclude one.
    fn find_best<Key: Ord>(
        &self,
        get_key: impl Fn(ValidatorId, &Entry) -> Option<Key>,
    ) -> Option<ValidatorId> {
        let keys = self.entries.iter().filter_map(|(&validator, entry)| {
            Some((get_key(validator, entry)?, entry.random_rank, validator))
        });
        keys.min().map(|(_, _, validator)| validator)
    }

    pub fn record_round_trip(&mut self, validator: ValidatorId, round_trip: Duration) {
        if let Some(entry) = self.entries.get_mut(&validator) {
            entry.is_round_trip_reliable = !self.is_client_late
                || (entry.is_round_trip_reliable && entry.round_trip.is_some());
            entry.round_trip = Some(entry.get_distance().min(round_trip));
        }
    }

    pub fn record_acceptance(&mut self, validator: ValidatorId) {
        if let Some(entry) = self.entries.get_mut(&validator) {
            entry.needs_check = false;
        }
    }

    pub fn record_decline(&mut self, validator: ValidatorId, retry_at: Time) {
        if let Some(entry) = self.entries.get_mut(&validator) {
            entry.full_until = entry.full_until.max(retry_at);
        }
    }

    /// Whether `validator` is available, and the delay of its last decline has passed.
    pub fn has_capacity(&self, now: Time, validator: ValidatorId) -> bool {
        let entry = self.entries.get(&validator);
        entry.is_some_and(|entry| entry.is_available(now) && entry.full_until <= now)
    }

    /// Whether the delay of the last decline of `validator` ended less than [`DECLINE_LIFETIME`] ago.
    pub fn has_declined_recently(&self, now: Time, validator: ValidatorId) -> bool {
        self.entries.get(&validator).is_some_and(|entry| {
            !entry.full_until.is_zero() && now < entry.full_until + DECLINE_LIFETIME
        })
    }

    pub fn end_check(&mut self, validator: ValidatorId) {
        if let Some(entry) = self.entries.get_mut(&validator) {
            entry.is_checking = false;
        }
    }

    /// Records that `validator` has passed a health check.
    pub fn record_health(&mut self, now: Time, validator: ValidatorId, is_ready: bool) {
        let Some(entry) = self.entries.get_mut(&validator) else {
            return;
        };
        (entry.is_candidate, entry.needs_check) = (true, false);
        (entry.down_until, entry.down_duration) = (now, Duration::ZERO);
        if !is_ready {
            self.record_not_ready(now, validator);
        }
        if self.is_nearer_than_primary(now, &self.entries[&validator]) {
            self.set_primary(now, validator);
        }
        self.select_primary(now);
    }

    /// Penalizes a validator that reports a stall. It keeps its role, because all others may
    /// report the same.
    pub fn record_not_ready(&mut self, now: Time, validator: ValidatorId) {
        if let Some(entry) = self.entries.get_mut(&validator) {
            entry.penalized_until = entry.penalized_until.max(now + MIN_DOWN_DURATION);
            entry.needs_check = true;
        }
    }

    /// Returns whether the batches that wait at `validator` now need another one.
    pub fn record_failure(&mut self, now: Time, validator: ValidatorId, failure: Failure) -> bool {
        let Some(entry) = self.entries.get_mut(&validator) else {
            return false;
        };
        match failure {
            Failure::Throttled(duration) => entry.throttled_until = now + duration,
            Failure::Slow => entry.slow_until = now + PENALTY_DURATION,
            // All requests on a connection fail together.
            Failure::Down if entry.down_until > now => return false,
            Failure::Down => {
                entry.down_duration =
                    (entry.down_duration * 2).clamp(MIN_DOWN_DURATION, MAX_DOWN_DURATION);
                (entry.down_until, entry.needs_check) = (now + entry.down_duration, true);
                entry.connected_until = Time::ZERO;
            }
            Failure::Faulty => entry.penalized_until = now + PENALTY_DURATION,
        }
        let is_lost = matches!(failure, Failure::Down | Failure::Faulty);
        if is_lost {
            (entry.round_trip, entry.checked_at, entry.is_candidate) = (None, Some(now), false);
            self.remove_roles(validator);
        }
        is_lost
    }

    fn remove_roles(&mut self, validator: ValidatorId) {
        self.remove_backup(validator);
        if self.primary == Some(validator) {
            (self.primary, self.selection_started_at) = (None, None);
            self.next_round_at = Time::ZERO;
            // Others may have failed at the same time, and none should get the backlog in vain.
            for entry in self.entries.values_mut() {
                entry.is_candidate = false;
            }
        }
    }

    fn remove_backup(&mut self, validator: ValidatorId) {
        self.random_backups.retain(|&backup| backup != validator);
    }

    /// Makes `validator` a member, so that its connection stays open.
    pub fn keep_backup(&mut self, now: Time, validator: ValidatorId) {
        if self.is_healthy(now, validator) && !self.list_members(now).contains(&validator) {
            self.random_backups.insert(0, validator);
            self.random_backups.truncate(RANDOM_BACKUP_COUNT);
        }
    }

    /// Whether the limit of [`Self::replace_backups`] has its whole burst.
    pub fn has_unused_replacements(&self, now: Time) -> bool {
        self.backup_limiter.is_full(now)
    }

    /// Draws new random backups, as far as the rate limits permit.
    pub fn replace_backups(&mut self, now: Time) {
        if self
            .backup_limiter
            .get_refill_time(BACKUP_REPLACEMENT_COST, now)
            .is_some()
        {
            return;
        }
        self.backup_limiter
            .consume_tokens(BACKUP_REPLACEMENT_COST, now);
        self.add_backups(now, self.random_backups.len() + RANDOM_BACKUP_COUNT);
        self.random_backups.truncate(RANDOM_BACKUP_COUNT);
    }

    fn add_backups(&mut self, now: Time, total_count: usize) {
        while self.random_backups.len() < total_count
            && let Some(primary) = self.primary
            && let Some(validator) = self.find_best(|validator, entry| {
                let has_role = validator == primary || self.random_backups.contains(&validator);
                (!has_role && entry.is_healthy(now)).then_some(entry.backup_count)
            })
        {
            // The check opens the connection before a batch needs it.
            let entry = &self.entries[&validator];
            let is_connected =
                entry.is_checking || entry.was_checked_within(now, SELECTION_TIMEOUT);
            if !is_connected && !self.start_check(now, validator, 0) {
                return;
            }
            self.get_entry(validator).backup_count += 1;
            self.random_backups.insert(0, validator);
        }
    }

    /// Starts the health checks that are due.
    pub fn run_round(&mut self, now: Time) {
        if now < self.next_round_at {
            return;
        }
        self.selection_started_at.get_or_insert(now);
        self.select_primary(now);
        self.add_backups(now, RANDOM_BACKUP_COUNT);
        self.next_round_at = now + CHECK_INTERVAL;
        for _ in 0..CHECKS_PER_ROUND {
            let (validator, reserved_count) = match self.primary {
                None => (self.find_possible_primary(now), 0),
                Some(_) if self.is_client_late || !self.budget.has_spare_token() => return,
                Some(_) => (self.find_possibly_near_validator(now), RESERVED_CHECK_COUNT),
            };
            if !validator.is_some_and(|validator| self.start_check(now, validator, reserved_count))
            {
                return;
            }
        }
        if !self.is_client_late {
            self.next_round_at = now + ROUND_INTERVAL;
        }
    }

    /// Returns whether the rate limit and the budget permitted the check.
    fn start_check(&mut self, now: Time, validator: ValidatorId, reserved_count: usize) -> bool {
        let open_checks = self.entries.values().filter(|entry| entry.is_checking);
        let is_essential = self.primary.is_none() && open_checks.count() < MIN_OPEN_CHECK_COUNT;
        let refill_at = self.check_limiter.get_refill_time(1 + reserved_count, now);
        if refill_at.is_some() || !(is_essential || self.build_budget_filter(now)(validator)) {
            return false;
        }
        self.record_request(now, validator);
        self.check_limiter.consume_tokens(1, now);
        let entry = self.get_entry(validator);
        (entry.is_checking, entry.checked_at) = (true, Some(now));
        self.unsent_checks.push_back(validator);
        true
    }

    fn get_entry(&mut self, validator: ValidatorId) -> &mut Entry {
        let entry = self.entries.get_mut(&validator);
        entry.expect("the validator was selected from the entries")
    }

    fn find_possible_primary(&self, now: Time) -> Option<ValidatorId> {
        self.find_best(|validator, entry| {
            let is_due = entry.is_healthy(now) || !entry.was_checked_within(now, CHECK_INTERVAL);
            (is_due && !entry.is_checking && !entry.is_candidate).then_some((
                entry.is_penalized(now),
                // A backup is connected, so only a near validator is worth more.
                entry.get_distance() > NEAR_ROUND_TRIP && !self.random_backups.contains(&validator),
                entry.get_distance(),
                entry.checked_at,
            ))
        })
    }

    fn find_possibly_near_validator(&self, now: Time) -> Option<ValidatorId> {
        let is_near =
            |entry: &&Entry| entry.is_healthy(now) && entry.get_distance() <= NEAR_ROUND_TRIP;
        let is_measured = |entry: &&Entry| {
            entry.is_checking
                || (entry.round_trip.is_some()
                    && entry.is_round_trip_reliable
                    && entry.was_checked_within(now, ROUND_TRIP_LIFETIME))
        };
        let is_searching = self.entries.values().filter(is_near).count() < NEAR_VALIDATOR_COUNT
            && self.entries.values().filter(is_measured).count() < MAX_MEASURED_COUNT;
        self.find_best(|validator, entry| {
            let is_nearer = self.is_nearer_than_primary(now, entry);
            let is_due =
                is_nearer || (is_searching && !is_measured(&entry) && entry.is_healthy(now));
            (is_due && !entry.is_checking && Some(validator) != self.primary)
                .then_some((!is_nearer, entry.checked_at))
        })
    }

    fn is_nearer_than_primary(&self, now: Time, entry: &Entry) -> bool {
        entry.round_trip.is_some_and(|round_trip| {
            let primary_round_trip = self.primary.and_then(|id| self.get_round_trip(id));
            entry.is_healthy(now) && Some(round_trip + NEAR_ROUND_TRIP) < primary_round_trip
        })
    }

    fn has_selection_timed_out(&self, now: Time) -> bool {
        self.selection_started_at
            .is_some_and(|time| time + SELECTION_TIMEOUT <= now)
    }

    fn select_primary(&mut self, now: Time) {
        let accepts_penalized = self.has_selection_timed_out(now);
        if self.primary.is_none()
            && let Some(validator) = self.find_best(|_, entry| {
                let is_penalized = entry.is_penalized(now);
                (entry.is_candidate && (accepts_penalized || !is_penalized))
                    .then_some((entry.penalized_until.max(now), entry.get_distance()))
            })
        {
            self.set_primary(now, validator);
        }
    }

    fn set_primary(&mut self, now: Time, validator: ValidatorId) {
        self.primary = Some(validator);
        self.remove_backup(validator);
        self.add_backups(now, RANDOM_BACKUP_COUNT);
    }
}
