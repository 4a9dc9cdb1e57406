//! What each peer has advertised (C2), whether it is live (L4) and whether it is suspended (C7).

use std::cell::Cell;
use std::cmp::Reverse;
use std::mem;
use std::time::Duration;

use saltmarsh_types::{SignedVote, ValidatorIndex, ValidatorSet, View};

use crate::{Status, Term};

/// Each return costs handshakes and a catch-up, and only a faulty peer is ever suspended.
const FIRST_SUSPENSION: Duration = Duration::from_secs(30);
const SUSPENSION_GROWTH_FACTOR: u32 = 4;
const MAX_SUSPENSION: Duration = Duration::from_secs(480);
/// Suspensions end at least this far apart, so that f peers cannot resume a flood together.
const READMISSION_INTERVAL: Duration = Duration::from_secs(2);
/// After this long without an offense, the next suspension is the shortest again.
const OFFENSE_RETENTION: Duration = Duration::from_secs(600);
/// A round trip is clearly longer than another if it exceeds it by this much.
const DISTANCE_MARGIN_MS: u16 = 10;
/// Monitoring verifies at most one vote of each peer in this time.
const VOTE_SAMPLE_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Clone)]
struct ReceivedVote {
    signed: SignedVote,
    /// The view of the vote, lowered to this validator's view at its arrival.
    view: View,
    received_at: Duration,
}

#[derive(Default, Clone)]
struct Peer {
    /// The latest advertisement for this epoch on the current connection.
    status: Option<Status>,
    status_received_at: Duration,
    /// The term in which it was last sent the lottery state on the current connection.
    lottery_state_term: Option<Term>,
    round_trip: Option<Duration>,
    /// Its vote with the highest [`ReceivedVote::view`].
    latest_vote: Option<ReceivedVote>,
    /// The arrival time and the validity of the vote that monitoring verified last.
    vote_sample: Cell<Option<(Duration, bool)>>,
    suspended_until: Duration,
    last_suspension: Duration,
}

pub(crate) struct PeerTable {
    validators: ValidatorSet,
    quorum: usize,
    /// By validator index. This validator's entry never has a status.
    peers: Vec<Peer>,
}

impl PeerTable {
    pub fn new(validators: &ValidatorSet) -> Self {
        Self {
            validators: validators.clone(),
            quorum: validators.quorum(),
            peers: vec![Peer::default(); validators.validator_count()],
        }
    }

    pub fn get_status(&self, peer: ValidatorIndex) -> Option<&Status> {
        self.peers[peer.as_usize()].status.as_ref()
    }

    pub fn list_statuses(&self) -> impl Iterator<Item = (ValidatorIndex, &Status)> {
        (0..)
            .zip(&self.peers)
            .filter_map(|(index, peer)| Some((ValidatorIndex(index), peer.status.as_ref()?)))
    }

    /// Returns the previous status.
    pub fn set_status(
        &mut self,
        now: Duration,
        peer: ValidatorIndex,
        status: Status,
    ) -> Option<Status> {
        let peer = &mut self.peers[peer.as_usize()];
        peer.status_received_at = now;
        peer.status.replace(status)
    }

    /// Returns the previous value.
    pub fn set_lottery_state_term(
        &mut self,
        peer: ValidatorIndex,
        term: Option<Term>,
    ) -> Option<Term> {
        mem::replace(&mut self.peers[peer.as_usize()].lottery_state_term, term)
    }

    pub fn clear_status(&mut self, peer: ValidatorIndex) {
        self.peers[peer.as_usize()].status = None;
    }

    pub fn record_vote(&mut self, now: Duration, signed: &SignedVote, view: View) {
        let latest_vote = &mut self.peers[signed.signer.as_usize()].latest_vote;
        if latest_vote
            .as_ref()
            .is_none_or(|latest| latest.view <= view)
        {
            *latest_vote = Some(ReceivedVote {
                signed: signed.clone(),
                view,
                received_at: now,
            });
        }
    }

    /// Returns `None` while the latest sample of the votes of `peer` is invalid. Consensus itself
    /// verifies no vote that arrives after its certificate (C1).
    pub fn get_latest_vote_view(&self, peer: ValidatorIndex) -> Option<View> {
        let peer = &self.peers[peer.as_usize()];
        let vote = peer.latest_vote.as_ref()?;
        let sample = peer
            .vote_sample
            .get()
            .filter(|&(time, _)| vote.received_at < time + VOTE_SAMPLE_INTERVAL)
            .unwrap_or_else(|| (vote.received_at, vote.signed.is_valid(&self.validators)));
        peer.vote_sample.set(Some(sample));
        let (_, is_valid) = sample;
        is_valid.then_some(vote.view)
    }

    pub fn set_round_trip(&mut self, peer: ValidatorIndex, round_trip: Duration) {
        self.peers[peer.as_usize()].round_trip = Some(round_trip);
    }

    pub fn get_round_trip(&self, peer: ValidatorIndex) -> Option<Duration> {
        self.peers[peer.as_usize()].round_trip
    }

    /// Returns when the latest message of `peer` arrived.
    pub fn get_status_time(&self, peer: ValidatorIndex) -> Duration {
        self.peers[peer.as_usize()].status_received_at
    }

    /// Returns the smallest of `values`, one per peer, that q - 1 of them do not exceed.
    fn select_for_quorum<T: Ord + Copy>(&self, values: impl Iterator<Item = T>) -> Option<T> {
        let mut values: Vec<T> = values.collect();
        let index = self
            .quorum
            .checked_sub(2)
            .filter(|&index| index < values.len())?;
        Some(*values.select_nth_unstable(index).1)
    }

    /// Returns the round trip within which this validator reaches a quorum, or 0 if it is unknown.
    pub fn compute_quorum_round_trip_ms(&self) -> u16 {
        let round_trips = self
            .peers
            .iter()
            .filter_map(|peer| peer.status.and(peer.round_trip));
        self.select_for_quorum(round_trips).map_or(0, |round_trip| {
            round_trip.as_millis().clamp(1, u16::MAX.into()) as u16
        })
    }

    /// Returns the longest delay that more than half of all validators reach, which lies between two honest ones (L7).
    pub fn compute_median_delay(&self, own_delay: Duration) -> Duration {
        let statuses = self.list_statuses();
        let peer_delays = statuses.map(|(_, status)| Duration::from_millis(status.delay_ms.into()));
        let mut delays = Vec::from_iter(peer_delays.chain([own_delay]));
        delays.resize(self.peers.len(), Duration::ZERO);
        *delays.select_nth_unstable((self.peers.len() - 1) / 2).1
    }

    /// Whether a quorum has advertised its round trip, which takes some seconds after a start.
    pub fn knows_distances(&self) -> bool {
        let claims = self
            .list_statuses()
            .filter(|(_, status)| status.quorum_round_trip_ms > 0);
        claims.count() + 1 >= self.quorum && self.compute_quorum_round_trip_ms() > 0
    }

    /// Whether the validator `own_index` is in the most distant quarter, and clearly more distant than
    /// a majority (L1). Whatever faulty peers advertise, that holds for at most a quarter of all.
    /// A disconnected peer counts as closer, like a faulty one that lies.
    pub fn is_distant(&self, own_index: ValidatorIndex, own_round_trip_ms: u16) -> bool {
        let (mut not_closer_count, mut rank) = (1, 1);
        for (peer, status) in self.list_statuses() {
            let claim_ms = Some(status.quorum_round_trip_ms)
                .filter(|&claim_ms| claim_ms > 0)
                .unwrap_or(u16::MAX);
            let is_similar = claim_ms.abs_diff(own_round_trip_ms) <= DISTANCE_MARGIN_MS;
            not_closer_count += usize::from(is_similar || claim_ms > own_round_trip_ms);
            rank += usize::from((claim_ms, peer) > (own_round_trip_ms, own_index));
        }
        own_round_trip_ms > 0
            && 4 * rank <= self.peers.len()
            && 2 * not_closer_count < self.peers.len()
    }

    /// Returns each connected peer with a Unix time that its clock has reached.
    pub fn list_times_ms(&self, now: Duration) -> impl Iterator<Item = (ValidatorIndex, u64)> {
        self.list_statuses().map(move |(peer, status)| {
            let age = now.saturating_sub(self.peers[peer.as_usize()].status_received_at);
            (
                peer,
                u64::from(status.unix_s) * 1000 + age.as_millis() as u64,
            )
        })
    }

    /// Returns a Unix time that q - 1 clocks have reached, among the peers that `is_counted` selects (L5).
    pub fn estimate_quorum_time_ms(
        &self,
        now: Duration,
        is_counted: impl Fn(ValidatorIndex, u64) -> bool,
    ) -> Option<u64> {
        let times = self
            .list_times_ms(now)
            .filter(|&(peer, time_ms)| is_counted(peer, time_ms));
        Some(
            self.select_for_quorum(times.map(|(_, time_ms)| Reverse(time_ms)))?
                .0,
        )
    }

    /// Returns the latest Unix time that q - 1 peers, and at least f + 2, have advertised (N2).
    /// Faulty peers and one wrong clock cannot raise it above the reading of a correct clock.
    /// `own_unix_s` counts like a peer's time, which gives the time that is attested to the other validators.
    pub fn get_attested_time_ms(&self, own_unix_s: Option<u32>) -> Option<u64> {
        let peer_count = (self.quorum - 1).max(self.validators.max_faulty() + 2);
        let peer_times_s = self.list_statuses().map(|(_, status)| status.unix_s);
        let mut times_s = Vec::from_iter(peer_times_s.chain(own_unix_s));
        let index = times_s.len().checked_sub(peer_count)?;
        Some(u64::from(*times_s.select_nth_unstable(index).1) * 1000)
    }

    /// Returns a Unix time that the clocks of q - 1 peers, which advertise whole seconds, have not passed.
    pub fn estimate_max_time_ms(&self, now: Duration) -> Option<u64> {
        self.select_for_quorum(self.list_times_ms(now).map(|(_, time_ms)| time_ms + 1000))
    }

    pub fn is_suspended(&self, now: Duration, peer: ValidatorIndex) -> bool {
        now < self.peers[peer.as_usize()].suspended_until
    }

    /// Starts a suspension at least four times as long as the previous one, and returns its duration.
    pub fn start_suspension(&mut self, now: Duration, peer: ValidatorIndex) -> Duration {
        let mut ends: Vec<_> = self.peers.iter().map(|peer| peer.suspended_until).collect();
        ends.sort();
        let peer = &mut self.peers[peer.as_usize()];
        if now > peer.suspended_until + OFFENSE_RETENTION {
            peer.last_suspension = Duration::ZERO;
        }
        peer.last_suspension = (peer.last_suspension * SUSPENSION_GROWTH_FACTOR)
            .clamp(FIRST_SUSPENSION, MAX_SUSPENSION);
        peer.suspended_until = ends
            .into_iter()
            .fold(now + peer.last_suspension, |end, other| {
                if end.abs_diff(other) < READMISSION_INTERVAL {
                    other + READMISSION_INTERVAL
                } else {
                    end
                }
            });
        peer.status = None;
        peer.suspended_until - now
    }
}
