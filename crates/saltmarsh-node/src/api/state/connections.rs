//! Decides which API connections stay open, so that no client can exclude the others or exhaust
//! the memory.
//!
//! A connection is evictable until an authenticated request protects it, and each owner protects a
//! bounded number. A part of each limit stays evictable, so that a new client can authenticate.
//! Loopback has no per-address limit, because a local proxy or load generator
//! represents many clients. When the requests of all connections exceed their memory limit,
//! anonymous ones beyond a small share close first, and then the largest one of the owner that uses
//! the most.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv6Addr};
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::task::yield_now;

use super::owner::Owner;

/// One owner protects at most this fraction of the lower of the total and per-address limits.
const OWNER_SHARE_DIVISOR: usize = 4;
/// This fraction of the total and per-address limits is never protected.
const EVICTABLE_SHARE_DIVISOR: usize = 4;
/// Anonymous requests up to this fraction of `max_request_bytes` are not evicted first.
const ANONYMOUS_SHARE_DIVISOR: usize = 128;
/// One IPv6 host commonly controls a whole /64 prefix.
const IPV6_PREFIX_MASK: Ipv6Addr = Ipv6Addr::from_bits(u128::MAX << 64);
/// The stream tables of an HTTP/2 connection keep the size of its highest concurrency.
const RETAINED_BYTES_PER_REQUEST: usize = 1 << 10;

/// Returns the IPv4 address or IPv6 /64 prefix under which the limits count `address`.
pub fn normalize_address(address: IpAddr) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V6(address) if !address.is_loopback() => (address & IPV6_PREFIX_MASK).into(),
        address => address,
    }
}

#[derive(Clone, Copy)]
pub struct ConnectionLimits {
    pub max_connections: usize,
    pub max_connections_per_address: usize,
    /// For the requests in progress on all connections, without their bodies.
    pub max_request_bytes: usize,
}

struct Entry {
    address: IpAddr,
    /// The owner of the first authenticated request.
    owner: Owner,
    is_protected: bool,
    request_count: usize,
    max_request_count: usize,
    request_bytes: usize,
    eviction: Arc<Notify>,
}

#[derive(Default)]
struct Registry {
    /// By ascending connection ID. An evicted connection has no entry.
    entries: BTreeMap<u64, Entry>,
    next_id: u64,
    request_bytes: usize,
    /// These two have one entry per authenticated owner.
    protected_counts: BTreeMap<Owner, usize>,
    read_queues: BTreeMap<Owner, Arc<tokio::sync::Mutex<()>>>,
}

impl Registry {
    fn evict_connection(&mut self, id: u64) {
        if let Some(entry) = self.entries.remove(&id) {
            self.request_bytes -= entry.request_bytes;
            *self.protected_counts.entry(entry.owner).or_default() -=
                usize::from(entry.is_protected);
            entry.eviction.notify_one();
        }
    }

    /// Evicts the oldest evictable connection of the address that has the most of them, among the
    /// addresses that satisfy `is_candidate`. Returns whether there was one.
    fn evict_unprotected_connection(&mut self, is_candidate: impl Fn(IpAddr) -> bool) -> bool {
        let mut ranks = BTreeMap::new();
        for (&id, entry) in &self.entries {
            if !entry.is_protected && is_candidate(entry.address) {
                ranks.entry(entry.address).or_insert((0, Reverse(id))).0 += 1;
            }
        }
        let rank = ranks.into_values().max();
        rank.map(|(_, Reverse(id))| self.evict_connection(id))
            .is_some()
    }

    /// Returns whether `owner` can protect another of the `limit` connections whose addresses
    /// satisfy `is_candidate`. For that, the owner with the most can lose the protection of one.
    fn reserve_protection(
        &mut self,
        owner: Owner,
        limit: usize,
        is_candidate: impl Fn(IpAddr) -> bool,
    ) -> bool {
        let is_protected = |entry: &Entry| entry.is_protected && is_candidate(entry.address);
        let entries = self.entries.values();
        let protected_count = entries.filter(|entry| is_protected(entry)).count();
        if protected_count < limit - limit / EVICTABLE_SHARE_DIVISOR {
            return true;
        }
        let counts = &mut self.protected_counts;
        let min_count = counts[&owner] + 2;
        let entries = self.entries.values_mut();
        let largest = entries
            .filter(|entry| is_protected(entry) && counts[&entry.owner] >= min_count)
            .max_by_key(|entry| counts[&entry.owner]);
        largest.is_some_and(|entry| {
            entry.is_protected = false;
            *counts.entry(entry.owner).or_default() -= 1;
            true
        })
    }

    /// Evicts the largest connection of the owner with the most request bytes. Anonymous clients
    /// precede all owners above their share of `max_request_bytes`. Among them, the address with
    /// the most bytes loses its oldest connection, so that a new request does not evict itself.
    fn evict_largest_connection(&mut self, max_request_bytes: usize) {
        let mut owner_bytes = BTreeMap::<_, usize>::new();
        let mut anonymous_address_bytes = BTreeMap::<_, usize>::new();
        for entry in self.entries.values() {
            *owner_bytes.entry(entry.owner).or_default() += entry.request_bytes;
            if entry.owner == Owner::Anonymous {
                *anonymous_address_bytes.entry(entry.address).or_default() += entry.request_bytes;
            }
        }
        let entries = self.entries.iter();
        let candidates = entries.filter(|(_, entry)| entry.request_bytes > 0);
        let largest = candidates.max_by_key(|&(&id, entry)| {
            let total_bytes = owner_bytes[&entry.owner];
            let (exceeds_anonymous_share, byte_count) = match entry.owner {
                Owner::Anonymous => (
                    total_bytes > max_request_bytes / ANONYMOUS_SHARE_DIVISOR,
                    anonymous_address_bytes[&entry.address],
                ),
                _ => (false, entry.request_bytes),
            };
            (
                exceeds_anonymous_share,
                total_bytes,
                byte_count,
                Reverse(id),
            )
        });
        if let Some((&id, _)) = largest {
            self.evict_connection(id);
        }
    }
}

pub struct ConnectionTable {
    limits: ConnectionLimits,
    registry: Mutex<Registry>,
}

impl ConnectionTable {
    pub fn new(limits: ConnectionLimits) -> Arc<Self> {
        Arc::new(Self {
            limits,
            registry: Mutex::default(),
        })
    }

    /// Returns `None` if `address` or the table is at its limit and has no evictable connection.
    pub fn admit_connection(self: &Arc<Self>, address: IpAddr) -> Option<Arc<Connection>> {
        let address = normalize_address(address);
        let mut registry = self.registry.lock();
        let address_count = registry
            .entries
            .values()
            .filter(|entry| entry.address == address)
            .count();
        let is_address_full =
            address_count >= self.limits.max_connections_per_address && !address.is_loopback();
        if (is_address_full || registry.entries.len() >= self.limits.max_connections)
            && !registry.evict_unprotected_connection(|other| !is_address_full || other == address)
        {
            return None;
        }
        registry.next_id += 1;
        let (id, eviction) = (registry.next_id, Arc::<Notify>::default());
        let entry = Entry {
            address,
            owner: Owner::Anonymous,
            is_protected: false,
            request_count: 0,
            max_request_count: 0,
            request_bytes: 0,
            eviction: eviction.clone(),
        };
        registry.entries.insert(id, entry);
        Some(Arc::new(Connection {
            table: self.clone(),
            id,
            eviction,
        }))
    }
}

/// An entry of the table.
pub struct Connection {
    table: Arc<ConnectionTable>,
    id: u64,
    eviction: Arc<Notify>,
}

impl Connection {
    /// Protects the connection from eviction, unless `owner` has its share of such connections.
    pub fn record_authentication(&self, owner: Owner) {
        let limits = self.table.limits;
        let max_protected_count = limits
            .max_connections
            .min(limits.max_connections_per_address)
            .div_ceil(OWNER_SHARE_DIVISOR);
        let registry = &mut *self.table.registry.lock();
        let entry = registry.entries.get_mut(&self.id);
        let Some(entry) = entry.filter(|entry| !entry.is_protected) else {
            return;
        };
        entry.owner = owner;
        let address = entry.address;
        if *registry.protected_counts.entry(owner).or_default() >= max_protected_count {
            return;
        }
        let address_limit = limits.max_connections_per_address;
        if (address.is_loopback()
            || registry.reserve_protection(owner, address_limit, |other| other == address))
            && registry.reserve_protection(owner, limits.max_connections, |_| true)
        {
            let entry = registry.entries.entry(self.id);
            entry.and_modify(|entry| entry.is_protected = true);
            *registry.protected_counts.entry(owner).or_default() += 1;
        }
    }

    /// Counts `byte_count` until the result is dropped. Returns `None` if the connection has been
    /// evicted, which this call can cause.
    pub fn admit_request(self: &Arc<Self>, byte_count: usize) -> Option<RequestPermit> {
        let registry = &mut *self.table.registry.lock();
        let entry = registry.entries.get_mut(&self.id)?;
        let mut added_bytes = byte_count;
        entry.request_count += 1;
        if entry.request_count > entry.max_request_count {
            entry.max_request_count = entry.request_count;
            added_bytes += RETAINED_BYTES_PER_REQUEST;
        }
        entry.request_bytes += added_bytes;
        registry.request_bytes += added_bytes;
        while registry.request_bytes > self.table.limits.max_request_bytes {
            registry.evict_largest_connection(self.table.limits.max_request_bytes);
        }
        registry
            .entries
            .contains_key(&self.id)
            .then(|| RequestPermit {
                connection: self.clone(),
                byte_count,
            })
    }

    /// Returns for one connection of each owner per round of the runtime, in order of arrival.
    pub async fn wait_for_read_turn(&self) {
        let queue = {
            let mut registry = self.table.registry.lock();
            let owner = registry
                .entries
                .get(&self.id)
                .map_or(Owner::Anonymous, |entry| entry.owner);
            registry.read_queues.entry(owner).or_default().clone()
        };
        let _turn = queue.lock().await;
        yield_now().await;
    }

    pub async fn wait_for_eviction(&self) {
        self.eviction.notified().await;
    }

    /// Removes the entry of a closed connection, whose requests may end later.
    pub fn remove_entry(&self) {
        self.table.registry.lock().evict_connection(self.id);
    }
}

/// The memory of one request, which is released on drop.
pub struct RequestPermit {
    connection: Arc<Connection>,
    byte_count: usize,
}

impl Drop for RequestPermit {
    fn drop(&mut self) {
        let registry = &mut *self.connection.table.registry.lock();
        if let Some(entry) = registry.entries.get_mut(&self.connection.id) {
            entry.request_count -= 1;
            entry.request_bytes -= self.byte_count;
            registry.request_bytes -= self.byte_count;
        }
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use saltmarsh_types::{Digest, ParticipantId};

    use super::*;

    const OPERATOR: Owner = Owner::Token(Digest::ZERO);

    fn build_table(
        max_connections: usize,
        max_connections_per_address: usize,
    ) -> Arc<ConnectionTable> {
        ConnectionTable::new(ConnectionLimits {
            max_connections,
            max_connections_per_address,
            max_request_bytes: 100 << 20,
        })
    }

    fn admit_address(table: &Arc<ConnectionTable>, address: &str) -> Option<Arc<Connection>> {
        table.admit_connection(address.parse().unwrap())
    }

    /// Whether `connection` was evicted since the previous call.
    fn is_evicted(connection: &Arc<Connection>) -> bool {
        connection.wait_for_eviction().now_or_never().is_some()
    }

    #[test]
    fn address_at_its_limit_replaces_only_unauthenticated_connections() {
        for [address, alias] in [
            ["192.0.2.1", "::ffff:192.0.2.1"],
            ["2001:db8::1", "2001:db8::2"],
        ] {
            let table = build_table(8, 1);
            let first = admit_address(&table, address).unwrap();
            let second = admit_address(&table, alias).unwrap();
            assert!(is_evicted(&first));
            second.record_authentication(OPERATOR);
            assert!(admit_address(&table, address).is_none());
            let other = admit_address(&table, "2001:db8:0:1::1").unwrap();
            assert!(!is_evicted(&second));
            second.remove_entry();
            other.remove_entry();
            assert!(table.registry.lock().entries.is_empty());
        }
    }

    #[test]
    fn eviction_selects_the_address_with_most_unauthenticated_connections() {
        let table = build_table(5, 8);
        let connections =
            [1, 2, 2, 2, 3].map(|host| admit_address(&table, &format!("192.0.2.{host}")).unwrap());
        connections[1].record_authentication(OPERATOR);
        admit_address(&table, "192.0.2.4").unwrap();
        assert_eq!(
            connections.each_ref().map(is_evicted),
            [false, false, true, false, false]
        );
        admit_address(&table, "192.0.2.5").unwrap();
        assert!(is_evicted(&connections[0]));
    }

    #[test]
    fn one_participant_protects_a_quarter_of_an_address() {
        let table = build_table(64, 4);
        let owner = Owner::Participant(ParticipantId(3));
        let [protected, others @ ..] = [(); 4].map(|()| {
            let connection = admit_address(&table, "192.0.2.1").unwrap();
            connection.record_authentication(owner);
            connection
        });
        admit_address(&table, "192.0.2.1").unwrap();
        assert!(!is_evicted(&protected));
        assert_eq!(others.each_ref().map(is_evicted), [true, false, false]);

        protected.remove_entry();
        others[1].record_authentication(owner);
        for _ in 0..2 {
            admit_address(&table, "192.0.2.1").unwrap();
        }
        assert!(!is_evicted(&others[1]) && is_evicted(&others[2]));
    }

    #[test]
    fn many_owners_share_the_protection_and_leave_evictable_connections() {
        for table in [build_table(16, 64), build_table(64, 16)] {
            let connect = |participant| {
                let connection = admit_address(&table, "192.0.2.1").unwrap();
                connection.record_authentication(Owner::Participant(ParticipantId(participant)));
                connection
            };
            let _connections: Vec<_> = (0..16).map(|index| connect(index / 4)).collect();
            let new_connection = connect(4);
            for _ in 0..32 {
                admit_address(&table, "192.0.2.1").unwrap();
            }
            assert!(!is_evicted(&new_connection));
            let registry = table.registry.lock();
            let mut counts = Vec::from_iter(registry.protected_counts.values().copied());
            counts.sort_unstable();
            assert_eq!(counts, [0, 1, 2, 3, 3, 3], "the first is Owner::Anonymous");
        }
    }

    #[test]
    fn loopback_has_no_address_limit() {
        let table = build_table(8, 1);
        let connections = ["127.0.0.1", "127.0.0.1", "::1", "::1"]
            .map(|address| admit_address(&table, address).unwrap());
        assert!(!connections.iter().any(is_evicted));
    }

    #[test]
    fn memory_limit_evicts_anonymous_clients_and_then_the_largest_owner() {
        let table = build_table(8, 8);
        let connections = [(); 4].map(|()| admit_address(&table, "::1").unwrap());
        for (connection, participant) in connections[1..].iter().zip([1, 1, 2]) {
            connection.record_authentication(Owner::Participant(ParticipantId(participant)));
        }
        let mut permits = Vec::new();
        let mut add_request = |index: usize, size_mib: usize| {
            permits.push(connections[index].admit_request(size_mib << 20));
            connections.each_ref().map(is_evicted)
        };
        for (index, size_mib) in [10, 30, 25, 30].into_iter().enumerate() {
            assert_eq!(add_request(index, size_mib), [false; 4]);
        }
        assert_eq!(add_request(3, 10), [true, false, false, false]);
        assert_eq!(add_request(3, 10), [false, true, false, false]);
        assert!(connections[1].admit_request(0).is_none());
    }

    #[test]
    fn participant_at_the_memory_limit_does_not_exclude_anonymous_requests() {
        let table = build_table(8, 8);
        let [participant, probe] = [(); 2].map(|()| admit_address(&table, "::1").unwrap());
        participant.record_authentication(Owner::Participant(ParticipantId(0)));
        let _permit = participant.admit_request((100 << 20) - (2 << 10)).unwrap();
        assert!(probe.admit_request(9 << 10).is_some());
        assert!(is_evicted(&participant));
    }

    #[test]
    fn small_anonymous_requests_at_the_memory_limit_do_not_exclude_a_larger_one() {
        for probe_address in ["192.0.2.1", "192.0.2.2"] {
            let table = build_table(256, 256);
            let admit_request = |byte_count| {
                let connection = admit_address(&table, "192.0.2.1").unwrap();
                connection.admit_request(byte_count).unwrap()
            };
            let participant_permit = admit_request(0);
            let participant = &participant_permit.connection;
            participant.record_authentication(Owner::Participant(ParticipantId(0)));
            let _permits = [(); 200].map(|()| admit_request(8 << 10));
            let free_bytes = (100 << 20) - table.registry.lock().request_bytes;
            let _permit = participant.admit_request(free_bytes - (2 << 10)).unwrap();
            let probe = admit_address(&table, probe_address).unwrap();
            assert!(probe.admit_request(9 << 10).is_some());
            assert!(!is_evicted(participant));
        }
    }
}
