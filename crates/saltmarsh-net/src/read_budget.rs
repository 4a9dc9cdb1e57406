//! How many bytes a lane reads from each peer. TCP's flow control holds back the rest.
//!
//! Bytes are charged to what the lane's owner has granted the peer, then to the peer's equal share of
//! `byte_rate`, then to `shared_byte_rate`. No peer can use another's grant or share. The shared rate
//! goes to the peer that has borrowed least of it, and grants repay what was borrowed.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use saltmarsh_types::TokenBucket;

use crate::{LaneConfig, PeerId, RateLimit};

/// A peer with any balance may overdraw it up to this size, so that throttled reads are few.
const MIN_READ_BYTES: usize = 4 << 10;
/// Peers whose borrowed bytes differ by less share a turn.
const BORROWING_MARGIN_BYTES: usize = 64 << 10;
/// An honest peer sends no less in a larger network, so further peers increase the total.
const MAX_SHARE_COUNT: usize = 160;
/// What each waiting peer gets per turn while this validator is behind.
const BACKLOG_GRANT_BYTES: usize = 16 << 10;
const BORROWING_HALF_LIFE: Duration = Duration::from_secs(60);

struct PeerBudget {
    share: TokenBucket<Instant>,
    /// The part of a grant that exceeded the burst of `share`.
    granted_bytes: usize,
    /// What the peer has taken from the shared rate, less the grants that exceeded the burst of `share`.
    borrowed_bytes: usize,
}

impl PeerBudget {
    fn count_own_bytes(&self, now: Instant) -> usize {
        self.granted_bytes
            .saturating_add(self.share.count_tokens(now))
    }
}

pub(crate) struct ReadBudget {
    byte_rate: RateLimit,
    /// The entries outlast connections.
    peers: BTreeMap<PeerId, PeerBudget>,
    shared: TokenBucket<Instant>,
    /// The least `borrowed_bytes` of the waiting peers. A peer with more gets nothing of `shared`.
    min_borrowed_bytes: usize,
    halved_at: Instant,
}

impl ReadBudget {
    pub fn new(limits: &LaneConfig, now: Instant) -> Self {
        Self {
            byte_rate: limits.byte_rate,
            peers: BTreeMap::new(),
            shared: TokenBucket::new(limits.shared_byte_rate),
            min_borrowed_bytes: usize::MAX,
            halved_at: now,
        }
    }

    /// Divides `byte_rate` between `peers`.
    pub fn set_peers(&mut self, peers: &[PeerId], now: Instant) {
        let share_count = peers.len().clamp(1, MAX_SHARE_COUNT) as u64;
        let limit = RateLimit::new(
            self.byte_rate.per_second / share_count,
            (self.byte_rate.burst / share_count).max(1),
        );
        let mut previous = std::mem::take(&mut self.peers);
        for &peer in peers {
            let mut budget = previous.remove(&peer).unwrap_or(PeerBudget {
                share: TokenBucket::new(limit),
                granted_bytes: 0,
                borrowed_bytes: 0,
            });
            budget.share.set_limit(limit, now);
            self.peers.insert(peer, budget);
        }
    }

    /// Gives the next turn on the shared rate to one of `waiting_peers`, or to any peer that has borrowed less.
    pub fn start_turn(&mut self, waiting_peers: impl Iterator<Item = PeerId>, now: Instant) {
        if now >= self.halved_at + BORROWING_HALF_LIFE {
            self.halved_at = now;
            self.peers
                .values_mut()
                .for_each(|budget| budget.borrowed_bytes /= 2);
        }
        self.min_borrowed_bytes = waiting_peers
            .filter_map(|peer| Some(self.peers.get(&peer)?.borrowed_bytes))
            .fold(usize::MAX, usize::min);
    }

    /// If more than a third of the peers wait, honest ones do. Where all send alike, the owner is then
    /// behind with its grants, and needs their bytes to catch up.
    pub fn grant_backlog(&mut self, waiting_peers: &[PeerId], now: Instant) {
        if 3 * waiting_peers.len() > self.peers.len() {
            for &peer in waiting_peers {
                self.grant_bytes(peer, BACKLOG_GRANT_BYTES, now);
            }
        }
    }

    fn has_turn(&self, peer: PeerId) -> bool {
        self.peers.get(&peer).is_some_and(|budget| {
            budget.borrowed_bytes.saturating_sub(BORROWING_MARGIN_BYTES) <= self.min_borrowed_bytes
        })
    }

    /// Returns the most that the next read from `peer` may take. It is 0 while `peer` must wait.
    pub fn get_read_limit(&self, peer: PeerId, now: Instant) -> usize {
        let own_bytes = self
            .peers
            .get(&peer)
            .map_or(0, |budget| budget.count_own_bytes(now));
        let byte_count = match own_bytes {
            0 if self.has_turn(peer) => self.shared.count_tokens(now),
            _ => own_bytes,
        };
        match byte_count {
            0 => 0,
            _ => byte_count.max(MIN_READ_BYTES),
        }
    }

    /// Returns what `peer` was granted beyond the burst of its share.
    pub fn get_granted_bytes(&self, peer: PeerId) -> usize {
        self.peers
            .get(&peer)
            .map_or(0, |budget| budget.granted_bytes)
    }

    pub fn charge_bytes(&mut self, peer: PeerId, byte_count: usize, now: Instant) {
        let Some(budget) = self.peers.get_mut(&peer) else {
            return;
        };
        if budget.count_own_bytes(now) > 0 {
            let granted_bytes = budget.granted_bytes.min(byte_count);
            budget.granted_bytes -= granted_bytes;
            budget.share.consume_tokens(byte_count - granted_bytes, now);
        } else {
            budget.borrowed_bytes += byte_count;
            self.shared.consume_tokens(byte_count, now);
        }
    }

    pub fn grant_bytes(&mut self, peer: PeerId, byte_count: usize, now: Instant) {
        let Some(budget) = self.peers.get_mut(&peer) else {
            return;
        };
        let excess_bytes = budget.share.add_tokens(byte_count, now);
        let repaid_bytes = budget.borrowed_bytes.min(excess_bytes);
        budget.borrowed_bytes -= repaid_bytes;
        self.shared.add_tokens(repaid_bytes, now);
        let total_bytes = budget.granted_bytes.saturating_add(excess_bytes);
        budget.granted_bytes = total_bytes.min(byte_count).max(budget.granted_bytes);
    }

    pub fn revoke_grant(&mut self, peer: PeerId) {
        if let Some(budget) = self.peers.get_mut(&peer) {
            budget.granted_bytes = 0;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::{TransportConfig, TransportKey};

    const LINK_BYTES_PER_S: usize = 12_500_000;
    const READ_INTERVAL: Duration = Duration::from_millis(20);

    fn create_default_budgets(validator_count: u32, now: Instant) -> [ReadBudget; 3] {
        let (address, key) = (([127, 0, 0, 1], 0).into(), TransportKey::generate());
        let config = TransportConfig::new(address, [0; 32], PeerId(0), key, Vec::new());
        [config.consensus, config.batch, config.sync].map(|limits| {
            let mut budget = ReadBudget::new(&limits, now);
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

    #[test]
    fn faulty_third_gets_less_than_half_of_the_link_and_delays_no_vote() {
        for validator_count in [4, 31, 151] {
            let start = Instant::now();
            let mut budgets = create_default_budgets(validator_count, start);
            let mut sustained_bytes = 0;
            for tick in 0..=500 {
                let now = start + READ_INTERVAL * tick;
                for budget in &mut budgets {
                    for peer in 1..=(validator_count - 1) / 3 {
                        let byte_count = read_bytes(budget, peer, usize::MAX, now);
                        sustained_bytes += if tick > 0 { byte_count } else { 0 };
                    }
                }
                if tick % 20 == 0 {
                    assert_eq!(
                        read_bytes(&mut budgets[0], validator_count - 1, 2500, now),
                        2500
                    );
                }
            }
            assert!(
                sustained_bytes / 10 < LINK_BYTES_PER_S / 2,
                "{validator_count}: {sustained_bytes}"
            );
        }
    }

    #[test]
    fn granted_bytes_are_read_at_once_while_the_shared_rate_is_exhausted() {
        let now = Instant::now();
        let [mut budget, ..] = create_default_budgets(151, now);
        read_bytes(&mut budget, 1, usize::MAX, now);
        for _ in 0..100 {
            budget.grant_bytes(PeerId(2), 1 << 20, now);
            assert_eq!(read_bytes(&mut budget, 2, 1 << 20, now), 1 << 20);
        }
        assert_eq!(budget.get_read_limit(PeerId(1), now), 0);
    }

    #[test]
    fn shared_rate_goes_to_the_peer_that_borrowed_less_and_grants_repay_it() {
        let start = Instant::now();
        let [_, mut budget, _] = create_default_budgets(151, start);
        read_bytes(&mut budget, 1, usize::MAX, start);
        let now = start + Duration::from_secs(1);
        budget.start_turn([1, 2].map(PeerId).into_iter(), now);
        let share_bytes = budget.get_read_limit(PeerId(2), now);
        assert!(read_bytes(&mut budget, 1, usize::MAX, now) <= share_bytes + MIN_READ_BYTES);
        for _ in 0..100 {
            assert_eq!(read_bytes(&mut budget, 2, 100_000, now), 100_000);
            budget.grant_bytes(PeerId(2), 100_000, now);
        }
    }

    #[test]
    fn backlog_is_granted_only_if_an_honest_peer_must_be_waiting() {
        for (waiting_count, is_granted) in [(50, false), (51, true)] {
            let now = Instant::now();
            let [mut budget, ..] = create_default_budgets(151, now);
            for peer in 1..=waiting_count {
                read_bytes(&mut budget, peer, usize::MAX, now);
            }
            budget.grant_backlog(&Vec::from_iter((1..=waiting_count).map(PeerId)), now);
            assert_eq!(budget.get_read_limit(PeerId(1), now) > 0, is_granted);
        }
    }

    #[test]
    fn unused_grants_accumulate_only_up_to_the_largest_one() {
        let now = Instant::now();
        let [mut budget, ..] = create_default_budgets(151, now);
        let burst_bytes = budget.get_read_limit(PeerId(1), now);
        for byte_count in [1000, 500_000, 500_000, 1000] {
            budget.grant_bytes(PeerId(1), byte_count, now);
        }
        assert_eq!(budget.get_read_limit(PeerId(1), now), burst_bytes + 500_000);
        budget.revoke_grant(PeerId(1));
        assert_eq!(budget.get_read_limit(PeerId(1), now), burst_bytes);
    }

    #[test]
    fn new_peer_list_changes_the_shares_and_keeps_the_balances() {
        let now = Instant::now();
        let [mut budget, ..] = create_default_budgets(4, now);
        let burst_bytes = budget.get_read_limit(PeerId(2), now);
        read_bytes(&mut budget, 1, usize::MAX, now);
        budget.set_peers(&Vec::from_iter((0..8).map(PeerId)), now);
        assert_eq!(budget.get_read_limit(PeerId(1), now), 0);
        assert_eq!(budget.get_read_limit(PeerId(7), now), burst_bytes / 2);
        budget.set_peers(&Vec::from_iter((0..601).map(PeerId)), now);
        assert_eq!(
            budget.get_read_limit(PeerId(7), now),
            burst_bytes * 4 / MAX_SHARE_COUNT
        );
    }
}
