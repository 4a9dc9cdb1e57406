//! Non-blocking name resolution.
//!
//! Each lookup runs on its own short-lived thread, at most one per listed name, so a slow name
//! delays no other. The last successful result stays in use until a lookup replaces it.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{io, thread};

use crate::ResolveFn;
use crate::shared::{Command, Shared};

/// A name is looked up again when it is dialed this long after its last result.
const REFRESH_INTERVAL: Duration = Duration::from_secs(2);
const MAX_ADDRESSES_PER_NAME: usize = 8;

struct Entry {
    addresses: Vec<SocketAddr>,
    /// `None` while a lookup is running.
    refresh_at: Option<Instant>,
}

pub(super) struct Resolver {
    resolve: ResolveFn,
    shared: Arc<Shared>,
    entries: BTreeMap<String, Entry>,
}

impl Resolver {
    pub fn new(resolve: ResolveFn, shared: Arc<Shared>) -> Self {
        Self {
            resolve,
            shared,
            entries: BTreeMap::new(),
        }
    }

    /// Returns the known addresses of `name`, and starts a lookup if they are missing or old.
    pub fn get_addresses(&mut self, name: &str, now: Instant) -> Vec<SocketAddr> {
        if let Ok(address) = name.parse() {
            return vec![address];
        }
        let entry = self.entries.entry(name.to_owned()).or_insert(Entry {
            addresses: Vec::new(),
            refresh_at: Some(now),
        });
        if entry.refresh_at.take_if(|time| *time <= now).is_some() {
            let (name, resolve, shared) = (name.to_owned(), self.resolve, self.shared.clone());
            let spawn_result =
                thread::Builder::new()
                    .name("net-resolver".into())
                    .spawn(move || {
                        let result = resolve(&name);
                        shared.send_command(Command::Resolved { name, result });
                    });
            if spawn_result.is_err() {
                entry.refresh_at = Some(now + REFRESH_INTERVAL);
            }
        }
        entry.addresses.clone()
    }

    pub fn store_result(&mut self, name: &str, result: io::Result<Vec<SocketAddr>>, now: Instant) {
        let Some(entry) = self.entries.get_mut(name) else {
            return;
        };
        entry.refresh_at = Some(now + REFRESH_INTERVAL);
        match result {
            Ok(addresses) => {
                entry.addresses = addresses.into_iter().take(MAX_ADDRESSES_PER_NAME).collect()
            }
            Err(error) => tracing::debug!(name, %error, "cannot resolve a peer address"),
        }
    }

    pub fn retain_names(&mut self, is_listed: impl Fn(&str) -> bool) {
        self.entries.retain(|name, _| is_listed(name));
    }
}
