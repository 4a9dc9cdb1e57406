//! Divides the process's limit of open files, so that no connection takes a descriptor of storage.
//!
//! Storage and the peers get fixed shares. The unauthenticated connections of both listeners divide
//! the rest. See `journal/descriptor-budget.md`.

use rustix::process::{Resource, getrlimit};
use saltmarsh_net::{DESCRIPTORS_PER_PEER, MIN_PENDING_HANDSHAKES};

use crate::config::ApiConfig;
use crate::error::{NodeError, Result};

/// Files, the archive's connections, listeners and the pollers of all threads.
const STORAGE_DESCRIPTORS: usize = 512;
/// The files that one read of the API has open at once.
const DESCRIPTORS_PER_BLOCKING_THREAD: usize = 4;
/// The transport gets at least this fraction of the spare descriptors.
const TRANSPORT_SHARE_DIVISOR: usize = 4;
const MIN_API_DESCRIPTORS: ApiDescriptors = ApiDescriptors {
    open_count: 16,
    closing_count: 16,
    queued_count: 64,
};
const MAX_CLOSING_CONNECTIONS: usize = 1024;
pub(crate) const MAX_QUEUED_CONNECTIONS: usize = 4096;

/// The API's connections in each of their states.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct ApiDescriptors {
    pub open_count: usize,
    /// Evicted, but not yet closed by their tasks.
    pub closing_count: usize,
    /// Accepted, but not yet served.
    pub queued_count: usize,
}

impl ApiDescriptors {
    fn compute_total(self) -> usize {
        self.open_count + self.closing_count + self.queued_count
    }
}

#[derive(Debug, Clone, Copy)]
pub(crate) struct DescriptorBudget {
    /// For [`saltmarsh_net::TransportConfig::max_descriptors`].
    pub transport_count: usize,
    pub api: ApiDescriptors,
}

impl DescriptorBudget {
    /// Fails if `RLIMIT_NOFILE` is below the sum of the smallest shares.
    pub fn from_process_limit(
        config: &ApiConfig,
        max_connections: usize,
        validator_count: usize,
    ) -> Result<Self> {
        let limit = getrlimit(Resource::Nofile).current;
        let limit = limit.map_or(usize::MAX, |limit| limit as usize);
        Self::divide_limit(limit, config, max_connections, validator_count)
    }

    fn divide_limit(
        limit: usize,
        config: &ApiConfig,
        max_connections: usize,
        validator_count: usize,
    ) -> Result<Self> {
        let storage_count = count_storage_descriptors(config);
        let peer_count = DESCRIPTORS_PER_PEER * validator_count + MIN_PENDING_HANDSHAKES;
        let mut api = MIN_API_DESCRIPTORS;
        let min_limit = storage_count + peer_count + api.compute_total();
        let Some(spare_count) = limit.checked_sub(min_limit) else {
            return Err(NodeError::Config(format!(
                "the limit of open files (RLIMIT_NOFILE) is {limit}, expected at least {min_limit}: \
                 {storage_count} for storage, {peer_count} for {validator_count} validators and {} \
                 for the API; raise it with LimitNOFILE in the systemd unit or with `ulimit -n`",
                api.compute_total()
            )));
        };
        let mut available_count = spare_count - spare_count / TRANSPORT_SHARE_DIVISOR;
        for (count, max_count) in [
            (&mut api.open_count, max_connections),
            (&mut api.queued_count, MAX_QUEUED_CONNECTIONS),
            (&mut api.closing_count, MAX_CLOSING_CONNECTIONS),
        ] {
            available_count += *count;
            *count = available_count.min(max_count);
            available_count -= *count;
        }
        Ok(Self {
            transport_count: limit - storage_count - api.compute_total(),
            api,
        })
    }
}

fn count_storage_descriptors(config: &ApiConfig) -> usize {
    STORAGE_DESCRIPTORS + DESCRIPTORS_PER_BLOCKING_THREAD * config.blocking_threads
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_accepted_limit_leaves_the_shares_of_storage_and_peers() {
        for (max_connections, validator_count) in [(1, 1), (1024, 4), (1 << 20, 151)] {
            let config = ApiConfig::default();
            let peer_count = DESCRIPTORS_PER_PEER * validator_count + MIN_PENDING_HANDSHAKES;
            for limit in (0..12_000).chain([usize::MAX]) {
                let result = DescriptorBudget::divide_limit(
                    limit,
                    &config,
                    max_connections,
                    validator_count,
                );
                assert_eq!(result.is_ok(), limit >= 632 + 16 * validator_count);
                if let Ok(DescriptorBudget {
                    transport_count,
                    api,
                }) = result
                {
                    assert_eq!(limit - transport_count - api.compute_total(), 520);
                    assert!(transport_count >= peer_count);
                    assert!((max_connections.min(16)..=max_connections).contains(&api.open_count));
                    assert!(api.closing_count >= 16 && api.queued_count >= 64);
                }
            }
        }
    }

    #[test]
    fn limit_of_the_systemd_unit_suffices_for_the_largest_validator_set() {
        let validator_count = saltmarsh_types::MAX_VALIDATORS;
        let budget =
            DescriptorBudget::divide_limit(65_536, &ApiConfig::default(), 16_384, 4).unwrap();
        assert!(budget.transport_count >= DESCRIPTORS_PER_PEER * validator_count + 1024);
        assert_eq!(budget.api.compute_total(), 16_384 + 1024 + 4096);
    }
}
