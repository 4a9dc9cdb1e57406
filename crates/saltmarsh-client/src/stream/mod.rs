//! Sends batches to one validator over [`BATCH_STREAM`](saltmarsh_api::paths::BATCH_STREAM).
//!
//! A *duplex* stream stays open and carries every batch. A proxy may hold a request until its body
//! ends, so a stream carries no batch before it has answered a probe. Until then, batches travel in
//! *groups*: requests whose body is complete when they start.

mod acknowledgement;
mod reader;
mod writer;

use std::sync::{Arc, Weak};
use std::time::Duration;

use tokio::time::Instant;

use self::reader::StreamReader;
pub(crate) use self::writer::StreamEntry;
use self::writer::{StreamBody, StreamKind, StreamWriter};
use crate::client::SharedState;
use crate::endpoint::{CredentialVersion, Endpoint};

/// The `wait_ms` of each attempt. An outstanding one is answered as soon as a stall ends.
pub(crate) const LONG_POLL_TIME: Duration = Duration::from_secs(30);
/// A busy client starts one group per this interval, which bounds its open requests.
const GROUP_INTERVAL: Duration = Duration::from_millis(10);

/// The time between two duplex streams on a path that has carried one, and on any other.
const REOPENING_INTERVAL: Duration = Duration::from_secs(1);
const TRIAL_INTERVAL: Duration = Duration::from_secs(60);

/// The streams to one endpoint that take further batches. Dropping it ends their request bodies.
pub(crate) struct Link {
    pub endpoint: Arc<Endpoint>,
    client: Weak<SharedState>,
    /// The latest duplex stream, and when its request started.
    duplex: Option<(Arc<StreamWriter>, Instant)>,
    /// That with which `duplex` was started.
    credential_version: CredentialVersion,
    has_duplex_worked: bool,
    /// The latest group, and when its request starts.
    group: Option<(Arc<StreamWriter>, Instant)>,
    /// Since the owner last cleared it.
    pub was_used: bool,
}

impl Link {
    pub fn new(endpoint: Arc<Endpoint>, client: Weak<SharedState>) -> Self {
        Self {
            endpoint,
            client,
            duplex: None,
            credential_version: CredentialVersion::default(),
            has_duplex_worked: false,
            group: None,
            was_used: true,
        }
    }

    /// `needs_certificates` is whether the validator attaches them from now on.
    pub fn send_batch(&mut self, mut entry: StreamEntry, needs_certificates: bool, now: Instant) {
        self.was_used = true;
        let append_batch = |stream: &StreamWriter, entry| {
            stream.append_batch(entry, needs_certificates, now).err()
        };
        let credential_version = self.endpoint.get_credential_version();
        if self.credential_version != credential_version {
            self.credential_version = credential_version;
            self.duplex.iter().for_each(|(duplex, _)| duplex.close());
        }
        if let Some((duplex, _)) = &self.duplex {
            let Some(unsent) = append_batch(duplex, entry) else {
                self.has_duplex_worked = true;
                return;
            };
            entry = unsent;
        }
        let interval = match self.has_duplex_worked {
            true => REOPENING_INTERVAL,
            false => TRIAL_INTERVAL,
        };
        let is_replaceable = |(duplex, started_at): &(Arc<StreamWriter>, Instant)| {
            *started_at + interval <= now && duplex.is_closed()
        };
        // A client that sends one batch needs no duplex stream.
        if self.group.is_some() && self.duplex.as_ref().is_none_or(is_replaceable) {
            let duplex = StreamWriter::new(StreamKind::Duplex);
            self.start_reader(duplex.clone(), now);
            self.duplex = Some((duplex, now));
        }
        let mut start_at = now;
        if let Some((group, started_at)) = &self.group {
            let Some(unsent) = append_batch(group, entry) else {
                return;
            };
            entry = unsent;
            // A group that has not started is full.
            if *started_at <= now {
                start_at = now.max(*started_at + GROUP_INTERVAL);
            }
        }
        let group = StreamWriter::new(StreamKind::Group);
        let unsent = append_batch(&group, entry);
        assert!(unsent.is_none(), "an empty group takes any batch");
        self.start_reader(group.clone(), start_at);
        self.group = Some((group, start_at));
    }

    fn start_reader(&self, writer: Arc<StreamWriter>, start_at: Instant) {
        let reader = StreamReader::new(self.client.clone(), self.endpoint.clone(), writer);
        tokio::spawn(reader.run(start_at));
    }
}

impl Drop for Link {
    fn drop(&mut self) {
        self.duplex.iter().for_each(|(duplex, _)| duplex.close());
    }
}
