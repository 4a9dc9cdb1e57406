//! The connections of one lane. It has several only while the server's limit of streams requires them,
//! as that of a proxy can.

use std::sync::Arc;

use super::verification::PendingClient;

/// Bounds the connections that a server with a tiny limit causes. With nginx's default, they carry 4,096 requests.
const MAX_CONNECTIONS: usize = 32;

/// The changed CA certificates, and whether the server must prove its address.
type Trust = (Option<Arc<str>>, bool);

/// A request holds a clone until its response ends.
#[derive(Clone)]
pub(super) struct ConnectionLease(pub Arc<PendingClient>);

struct Entry {
    lease: ConnectionLease,
    /// Since the last call of [`LaneConnections::close_idle_connections`].
    was_used: bool,
}

impl Entry {
    fn count_requests(&self) -> usize {
        Arc::strong_count(&self.lease.0) - 1
    }
}

#[derive(Default)]
pub(super) struct LaneConnections {
    entries: Vec<Entry>,
    /// That with which the entries were built.
    trust: Trust,
    /// Whether the lane must keep its one connection, because its server is being verified.
    is_pinned: bool,
}

impl LaneConnections {
    pub fn from_pinned_client(client: PendingClient) -> Self {
        let mut connections = Self {
            is_pinned: true,
            ..Self::default()
        };
        connections.add_client(client);
        connections
    }

    fn add_client(&mut self, client: PendingClient) {
        self.entries.push(Entry {
            lease: ConnectionLease(Arc::new(client)),
            was_used: true,
        });
    }

    /// Returns the first connection with fewer than `stream_count` requests, or else a new one, or
    /// else the one with the fewest.
    pub fn select_connection(
        &mut self,
        trust: Trust,
        stream_count: usize,
        open_connection: impl FnOnce() -> PendingClient,
    ) -> ConnectionLease {
        if self.trust != trust && !self.is_pinned {
            (self.entries, self.trust) = (Vec::new(), trust);
        }
        let count_excess =
            |entry: &Entry| (entry.count_requests() + 1).saturating_sub(stream_count);
        let max_count = if self.is_pinned { 1 } else { MAX_CONNECTIONS };
        if self.entries.len() < max_count
            && self.entries.iter().all(|entry| count_excess(entry) > 0)
        {
            self.add_client(open_connection());
        }
        let entries = self.entries.iter_mut();
        let entry = entries.min_by_key(|entry| count_excess(entry));
        let entry = entry.expect("an empty lane has got a connection");
        entry.was_used = true;
        entry.lease.clone()
    }

    /// Whether the next request probably needs no proof of the server's address.
    pub fn has_verified_connection(&self) -> bool {
        let first = self.entries.first();
        first.is_some_and(|entry| matches!(entry.lease.0.peek(), Some(Ok(_))))
    }

    /// A pinned lane keeps its closed connection, so that no other server answers in place of the first.
    pub fn remove_connection(&mut self, lease: &ConnectionLease) {
        let is_kept = |entry: &Entry| self.is_pinned || !Arc::ptr_eq(&entry.lease.0, &lease.0);
        self.entries.retain(is_kept);
    }

    /// Like [`Self::remove_connection`] for each connection.
    pub fn remove_connections(&mut self) {
        self.entries.retain(|_| self.is_pinned);
    }

    pub fn close_idle_connections(&mut self, should_keep_first: bool) {
        if let Some(first) = self.entries.first_mut() {
            first.was_used |= should_keep_first;
        }
        self.entries
            .retain_mut(|entry| std::mem::take(&mut entry.was_used));
    }
}
