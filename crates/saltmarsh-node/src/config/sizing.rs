//! The limits that a validator derives at its start from its machine and its network. A key in the
//! configuration file overrides the derived value.

use saltmarsh_storage::BlockStoreConfig;
use saltmarsh_types::Parameters;

use super::{ApiConfig, StorageConfig};

/// A client has separate connections for submissions and downloads. The rest is headroom.
const CONNECTIONS_PER_PARTICIPANT: usize = 4;
const MIN_CONNECTIONS: usize = 1024;
/// Admission scans all connections, and the systemd unit's limit of open files must suffice.
const MAX_CONNECTIONS: usize = 16_384;
/// Of `max_memory_bytes`, of which connections get half.
const MEMORY_BYTES_PER_CONNECTION: usize = 1 << 20;
/// The API's clients get at most this fraction of the machine's memory.
const API_MEMORY_DIVISOR: usize = 3;
/// One address gets this fraction of all connections, because a proxy represents many clients.
const ADDRESS_SHARE_DIVISOR: usize = 4;
const CORES_PER_API_THREAD: usize = 4;
/// The payload rate that one API thread can admit as batches of one transfer.
const BYTES_PER_S_PER_API_THREAD: u64 = 25_000_000;
/// The cache holds the payloads of this time, for which feeds and proofs are most frequent.
const CACHED_DURATION_S: u64 = 2;
const CACHE_MEMORY_DIVISOR: usize = 32;

/// What the process may use.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Machine {
    core_count: usize,
    memory_bytes: usize,
}

impl Machine {
    pub fn detect() -> Self {
        let information = rustix::system::sysinfo();
        let physical_bytes = information.totalram as usize * information.mem_unit as usize;
        // The file exists in a container, and contains `max` unless that has a limit.
        let container_bytes = std::fs::read_to_string("/sys/fs/cgroup/memory.max")
            .ok()
            .and_then(|text| text.trim().parse().ok());
        Self {
            core_count: std::thread::available_parallelism().map_or(1, usize::from),
            memory_bytes: physical_bytes.min(container_bytes.unwrap_or(usize::MAX)),
        }
    }
}

/// The values of the [`ApiConfig`] keys with the same names.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct ApiLimits {
    pub max_memory_bytes: usize,
    pub worker_threads: usize,
    pub max_connections: usize,
    pub max_connections_per_address: usize,
}

impl ApiConfig {
    pub(crate) fn derive_limits(
        &self,
        machine: Machine,
        parameters: &Parameters,
        participant_count: usize,
    ) -> ApiLimits {
        let needed_count = (CONNECTIONS_PER_PARTICIPANT * participant_count)
            .clamp(MIN_CONNECTIONS, MAX_CONNECTIONS);
        let max_memory_bytes = self.max_memory_bytes.unwrap_or_else(|| {
            (self.max_connections.unwrap_or(needed_count) * MEMORY_BYTES_PER_CONNECTION)
                .min(machine.memory_bytes / API_MEMORY_DIVISOR)
                .max(MIN_CONNECTIONS * MEMORY_BYTES_PER_CONNECTION)
        });
        let max_connections = self
            .max_connections
            .unwrap_or(needed_count.min(max_memory_bytes / MEMORY_BYTES_PER_CONNECTION));
        let needed_thread_count = parameters
            .max_payload_bytes_per_s
            .div_ceil(BYTES_PER_S_PER_API_THREAD) as usize;
        let thread_count = needed_thread_count.min(machine.core_count / CORES_PER_API_THREAD);
        ApiLimits {
            max_memory_bytes,
            worker_threads: self.worker_threads.unwrap_or(thread_count.max(1)),
            max_connections,
            max_connections_per_address: self
                .max_connections_per_address
                .unwrap_or(max_connections.max(MIN_CONNECTIONS) / ADDRESS_SHARE_DIVISOR),
        }
    }
}

impl StorageConfig {
    pub(crate) fn derive_cache_bytes(&self, machine: Machine, parameters: &Parameters) -> usize {
        self.cache_size_bytes.unwrap_or_else(|| {
            ((CACHED_DURATION_S * parameters.max_payload_bytes_per_s) as usize)
                .min(machine.memory_bytes / CACHE_MEMORY_DIVISOR)
                .max(BlockStoreConfig::default().cache_size_bytes)
        })
    }
}

#[cfg(test)]
mod tests {
    use saltmarsh_types::Profile;

    use super::*;

    #[test]
    fn limits_follow_the_machine_and_the_network() {
        let fast = Some(Profile::HighThroughput);
        // Memory in MiB, threads, connections, connections per address, and the cache in MB.
        for (core_count, memory_gib, profile, participant_count, expected) in [
            (32, 128, None, 3, [1024, 1, 1024, 256, 20]),
            (4, 16, fast, 2000, [5461, 1, 5461, 1365, 200]),
            (32, 128, fast, 2000, [8000, 4, 8000, 2000, 200]),
            (32, 128, None, 100_000, [16_384, 1, 16_384, 4096, 20]),
            (1, 1, fast, 2000, [1024, 1, 1024, 256, 33]),
        ] {
            let machine = Machine {
                core_count,
                memory_bytes: memory_gib << 30,
            };
            let parameters = Parameters::default()
                .apply_profile(profile, saltmarsh_types::ProtocolVersion::LATEST);
            let limits =
                ApiConfig::default().derive_limits(machine, &parameters, participant_count);
            let actual = [
                limits.max_memory_bytes >> 20,
                limits.worker_threads,
                limits.max_connections,
                limits.max_connections_per_address,
                StorageConfig::default().derive_cache_bytes(machine, &parameters) / 1_000_000,
            ];
            assert_eq!(actual, expected);
        }
    }

    #[test]
    fn configured_keys_override_the_derived_limits() {
        let text = "max_memory_bytes = 268435456\nworker_threads = 3\nmax_connections = 8";
        let config: ApiConfig = toml::from_str(text).unwrap();
        let expected = ApiLimits {
            max_memory_bytes: 256 << 20,
            worker_threads: 3,
            max_connections: 8,
            max_connections_per_address: 256,
        };
        let limits = config.derive_limits(Machine::detect(), &Parameters::default(), 2000);
        assert_eq!(limits, expected);
    }
}
