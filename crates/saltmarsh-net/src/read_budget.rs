//! How many bytes a lane reads from each peer. TCP's flow control holds back the rest.
//!
//! Bytes are charged to what the lane's owner has granted the peer. All others take tokens from one bucket
//! and become the peer's debt. A peer must leave as many tokens as it owes, so those with less debt go first.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use saltmarsh_types::TokenBucket;

use crate::{PeerId, RateLimit};

/// The time between the turns of the peers that must wait.
pub const THROTTLE_DURATION: Duration = Duration::from_millis(20);
/// Exceeds a round trip and a vote. A longer lifetime would let faulty peers save grants for a burst.
pub const MIN_GRANT_LIFETIME: Duration = Duration::from_millis(500);
/// No read is limited to less, so that throttled reads are few. A peer with less debt never waits.
const MIN_READ_BYTES: usize = 4 << 10;
/// One read takes only this fraction of the spare tokens, so that the first peers of a flood leave some to the others.
const READ_DIVISOR: usize = 32;
/// What each waiting peer gets per turn while this validator is behind.
const BACKLOG_GRANT_BYTES: usize = 16 << 10;

struct PeerBudget {
    /// The debt is what this bucket lacks. It refills at an equal share of the lane's rate.
    balance: TokenBucket<Instant>,
    /// The unused grants from before and after the latest [`ReadBudget::expire_grants`].
    granted_bytes: [usize; 2],
}

pub struct ReadBudget {
    limit: RateLimit,
    bucket: TokenBucket<Instant>,
    /// The entries outlast connections.
    peers: BTreeMap<PeerId, PeerBudget>,
}

impl ReadBudget {
    pub fn new(limit: RateLimit) -> Self {
        Self {
            limit,
            bucket: TokenBucket::new(limit),
            peers: BTreeMap::new(),
        }
    }

    pub fn set_peers(&mut self, peers: &[PeerId], now: Instant) {
        let bytes_per_s = self.limit.per_second / peers.len().max(1) as u64;
        let limit = RateLimit::new(bytes_per_s, self.limit.burst);
        let mut previous = std::mem::take(&mut self.peers);
        for &peer in peers {
            let mut budget = previous.remove(&peer).unwrap_or(PeerBudget {
                balance: TokenBucket::new(limit),
                granted_bytes: [0; 2],
            });
            budget.balance.set_limit(limit, now);
            self.peers.insert(peer, budget);
        }
    }

    pub fn set_rate(&mut self, bytes_per_s: u64, now: Instant) {
        self.limit.per_second = bytes_per_s;
        self.bucket.set_limit(self.limit, now);
        self.set_peers(&Vec::from_iter(self.peers.keys().copied()), now);
    }

    /// Returns the most that the next read from `peer` may take. It is 0 while `peer` must wait.
    pub fn get_read_limit(&self, peer: PeerId, now: Instant) -> usize {
        let max_debt_bytes = self.limit.burst as usize / 2;
        let debt_bytes = self.get_debt_bytes(peer, now).min(max_debt_bytes);
        let spare_bytes = self.bucket.count_tokens(now).saturating_sub(debt_bytes);
        let ungranted_bytes = match spare_bytes {
            0 if debt_bytes >= MIN_READ_BYTES.min(max_debt_bytes) => 0,
            _ => (spare_bytes / READ_DIVISOR).max(MIN_READ_BYTES),
        };
        ungranted_bytes.saturating_add(self.get_granted_bytes(peer))
    }

    pub fn charge_bytes(&mut self, peer: PeerId, mut byte_count: usize, now: Instant) {
        let Some(budget) = self.peers.get_mut(&peer) else {
            return;
        };
        for granted_bytes in &mut budget.granted_bytes {
            let used_bytes = byte_count.min(*granted_bytes);
            *granted_bytes -= used_bytes;
            byte_count -= used_bytes;
        }
        self.bucket.consume_tokens(byte_count, now);
        let added_debt_bytes = byte_count.min(budget.balance.count_tokens(now));
        budget.balance.consume_tokens(added_debt_bytes, now);
    }

    pub fn get_debt_bytes(&self, peer: PeerId, now: Instant) -> usize {
        self.peers.get(&peer).map_or(usize::MAX, |budget| {
            self.limit.burst as usize - budget.balance.count_tokens(now)
        })
    }

    pub fn get_granted_bytes(&self, peer: PeerId) -> usize {
        let budget = self.peers.get(&peer);
        let [older, newer] = budget.map_or([0; 2], |budget| budget.granted_bytes);
        older.saturating_add(newer)
    }

    pub fn grant_bytes(&mut self, peer: PeerId, byte_count: usize) {
        if let Some(budget) = self.peers.get_mut(&peer) {
            budget.granted_bytes[1] = budget.granted_bytes[1].saturating_add(byte_count);
        }
    }

    /// If a third of the peers wait, honest ones do. Where all send alike, the owner is then
    /// behind with its grants, and needs their bytes to catch up. Returns whether it is.
    pub fn grant_backlog(&mut self, waiting_peers: &[PeerId]) -> bool {
        let is_behind = 3 * waiting_peers.len() >= self.peers.len().max(1);
        if is_behind {
            for &peer in waiting_peers {
                self.grant_bytes(peer, BACKLOG_GRANT_BYTES);
            }
        }
        is_behind
    }

    /// Withdraws the grants from before the previous call.
    pub fn expire_grants(&mut self) {
        for budget in self.peers.values_mut() {
            budget.granted_bytes = [budget.granted_bytes[1], 0];
        }
    }

    pub fn revoke_grants(&mut self, peer: PeerId) {
        if let Some(budget) = self.peers.get_mut(&peer) {
            budget.granted_bytes = [0; 2];
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{TransportConfig, TransportKey};

    const LINK_BYTES_PER_S: usize = 12_500_000;
    const READ_INTERVAL: Duration = Duration::from_millis(20);

    fn create_default_budgets(validator_count: u32, now: Instant) -> [ReadBudget; 3] {
        let (address, key) = (([127, 0, 0, 1], 0).into(), TransportKey::generate());
        let config = TransportConfig::new(address, [0; 32], PeerId(0), key, Vec::new());
        [config.consensus, config.batch, config.sync].map(|limits| {
            let mut budget = ReadBudget::new(limits.byte_rate);
            budget.set_peers(&Vec::from_iter((0..validator_count).map(PeerId)), now);
            budget
        })
    }

    /// Reads up to `max_bytes` of `peer`, and returns how many the budget allowed.
    fn read_bytes(budget: &mut ReadBudget, peer: u32, max_bytes: usize, now: Instant) -> usize {
        let mut total_bytes = 0;
        loop {
            let byte_count = budget
                .get_read_limit(PeerId(peer), now)
                .min(max_bytes - total_bytes);
            if byte_count == 0 {
                return total_bytes;
            }
            budget.charge_bytes(PeerId(peer), byte_count, now);
            total_bytes += byte_count;
        }
    }

    /// Reads peers 1 to `peer_count` in turn until all must wait, and returns the total.
    fn read_flood(budget: &mut ReadBudget, peer_count: u32, now: Instant) -> usize {
        let read_round = || {
            let read_peer = |peer| {
                let byte_count = budget.get_read_limit(peer, now);
                budget.charge_bytes(peer, byte_count, now);
                byte_count
            };
            (1..=peer_count).map(PeerId).map(read_peer).sum::<usize>()
        };
        std::iter::repeat_with(read_round)
            .take_while(|&byte_count| byte_count > 0)
            .sum()
    }

    #[test]
    fn faulty_third_gets_a_small_burst_and_a_third_of_the_link_and_delays_no_vote() {
        for validator_count in [4, 31, 151] {
            let start = Instant::now();
            let mut budgets = create_default_budgets(validator_count, start);
            let mut total_bytes = 0;
            for tick in 0..=500 {
                let now = start + READ_INTERVAL * tick;
                for budget in &mut budgets {
                    total_bytes += read_flood(budget, (validator_count - 1) / 3, now);
                }
                let max_bytes = 2_300_000 + LINK_BYTES_PER_S / 3 * tick as usize / 50;
                assert!(
                    total_bytes < max_bytes,
                    "{validator_count}: {total_bytes} at tick {tick}"
                );
                if tick % 20 == 0 {
                    assert_eq!(
                        read_bytes(&mut budgets[0], validator_count - 1, 2500, now),
                        2500
                    );
                }
            }
        }
    }

    #[test]
    fn granted_bytes_are_read_at_once_whatever_the_debt() {
        let now = Instant::now();
        let [mut budget, ..] = create_default_budgets(151, now);
        read_flood(&mut budget, 2, now);
        for _ in 0..100 {
            budget.grant_bytes(PeerId(2), 1 << 20);
            assert_eq!(read_bytes(&mut budget, 2, usize::MAX, now), 1 << 20);
        }
        assert_eq!(budget.get_read_limit(PeerId(1), now), 0);
    }

    #[test]
    fn peer_without_debt_is_read_before_a_flood() {
        let mut now = Instant::now();
        let [_, mut budget, _] = create_default_budgets(151, now);
        let mut unread_bytes = 40_000;
        // In equal turns with the flood, that batch would take 40 ticks.
        for tick in 0..105 {
            now += READ_INTERVAL;
            read_flood(&mut budget, 50, now);
            if tick >= 100 {
                unread_bytes -= read_bytes(&mut budget, 100, unread_bytes, now);
            }
        }
        assert_eq!(unread_bytes, 0);
    }

    #[test]
    fn backlog_is_granted_only_if_an_honest_peer_must_be_waiting() {
        for (validator_count, waiting_count, is_granted) in [
            (151, 50, false),
            (151, 51, true),
            (6, 1, false),
            (6, 2, true),
            (3, 1, true),
        ] {
            let now = Instant::now();
            let [mut budget, ..] = create_default_budgets(validator_count, now);
            read_flood(&mut budget, waiting_count, now);
            let waiting_peers = Vec::from_iter((1..=waiting_count).map(PeerId));
            assert_eq!(budget.grant_backlog(&waiting_peers), is_granted);
            assert_eq!(budget.get_read_limit(PeerId(1), now) > 0, is_granted);
        }
    }

    #[test]
    fn grants_are_used_oldest_first_and_outlast_one_expiry() {
        let (now, peer) = (Instant::now(), PeerId(1));
        let [mut budget, ..] = create_default_budgets(151, now);
        budget.grant_bytes(peer, 5000);
        budget.expire_grants();
        budget.grant_bytes(peer, 300);
        budget.charge_bytes(peer, 1000, now);
        assert_eq!(budget.get_granted_bytes(peer), 4300);
        budget.expire_grants();
        assert_eq!(budget.get_granted_bytes(peer), 300);
        budget.revoke_grants(peer);
        assert_eq!(budget.get_granted_bytes(peer), 0);
    }

    #[test]
    fn debt_outlasts_a_new_peer_list_and_falls_at_an_equal_share() {
        let now = Instant::now();
        let [mut budget, ..] = create_default_budgets(4, now);
        budget.charge_bytes(PeerId(1), 200 << 10, now);
        budget.set_peers(&Vec::from_iter((0..8).map(PeerId)), now);
        let later = now + Duration::from_secs(1);
        assert_eq!(budget.get_debt_bytes(PeerId(1), later), (200 - 128) << 10);
    }
}
