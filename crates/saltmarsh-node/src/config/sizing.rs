//! The limits that a validator derives at its start from its machine and its network. A key in the
//! configuration file overrides the derived value.

use std::fs;
use std::path::Path;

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
/// Per byte of `max_payload_bytes_per_s`. A validator can then hold two seconds of the whole
/// network's batches of one transfer, while they wait for their acknowledgements.
const MEMORY_BYTES_PER_PAYLOAD_BYTE: usize = 40;
/// The API's clients get at most this fraction of the machine's memory.
const API_MEMORY_DIVISOR: usize = 3;
/// One address gets this fraction of all connections, because a proxy represents many clients.
const ADDRESS_SHARE_DIVISOR: usize = 4;
/// The cache holds the payloads of this time, for which feeds and proofs are most frequent.
const CACHED_DURATION_S: u64 = 2;
const CACHE_MEMORY_DIVISOR: usize = 32;

/// What the process may use.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Machine {
    memory_bytes: usize,
}

impl Machine {
    pub fn detect() -> Self {
        let information = rustix::system::sysinfo();
        let physical_bytes = information.totalram as usize * information.mem_unit as usize;
        let membership = fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
        let limit_bytes = read_memory_limit(Path::new("/sys/fs/cgroup"), &membership);
        Self {
            memory_bytes: physical_bytes.min(limit_bytes.unwrap_or(usize::MAX)),
        }
    }
}

/// Returns the lowest limit of the process's control group and its ancestors, as a container or a
/// systemd unit sets it. `membership` is the text of `/proc/self/cgroup`.
fn read_memory_limit(root_directory: &Path, membership: &str) -> Option<usize> {
    let find_group = |controller: &str| {
        let group = membership.lines().find_map(|line| {
            let (controllers, group) = line.split_once(':')?.1.split_once(":/")?;
            (controllers.split(',').any(|name| name == controller)).then_some(group)
        });
        Path::new(group.unwrap_or_default())
    };
    // Version 2 has one hierarchy without a name, and version 1 has one per controller.
    let limit_files = [
        ("", "memory.max"),
        ("", "memory.high"),
        ("memory", "memory.limit_in_bytes"),
    ];
    let paths = limit_files.into_iter().flat_map(|(controller, name)| {
        let groups = find_group(controller).ancestors();
        groups.map(move |group| root_directory.join(controller).join(group).join(name))
    });
    paths
        .filter_map(|path| fs::read_to_string(path).ok())
        // A group without a limit has the value `max`.
        .filter_map(|text| text.trim().parse().ok())
        .min()
}

/// The values of the [`ApiConfig`] keys with the same names.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct ApiLimits {
    pub max_memory_bytes: usize,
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
                .max(MEMORY_BYTES_PER_PAYLOAD_BYTE * parameters.max_payload_bytes_per_s as usize)
                .min(machine.memory_bytes / API_MEMORY_DIVISOR)
                .max(MIN_CONNECTIONS * MEMORY_BYTES_PER_CONNECTION)
        });
        let max_connections = self
            .max_connections
            .unwrap_or(needed_count.min(max_memory_bytes / MEMORY_BYTES_PER_CONNECTION));
        ApiLimits {
            max_memory_bytes,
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
    fn memory_limit_is_the_lowest_of_the_control_group_and_its_ancestors() {
        let root = tempfile::tempdir().unwrap();
        for (group, limit) in [("", "9000"), ("slice", "4000"), ("slice/unit", "max")] {
            let directory = root.path().join(group);
            fs::create_dir_all(&directory).unwrap();
            fs::write(directory.join("memory.max"), format!("{limit}\n")).unwrap();
        }
        for (membership, expected_bytes) in [("1:cpu:/\n0::/slice/unit\n", 4000), ("0::/\n", 9000)]
        {
            assert_eq!(
                read_memory_limit(root.path(), membership),
                Some(expected_bytes)
            );
        }
    }

    #[test]
    fn memory_limit_includes_version_1_and_the_throttling_limit() {
        let membership = "5:cpu,memory:/docker/node\n0::/unit\n";
        for name in [
            "memory/docker/node/memory.limit_in_bytes",
            "memory/memory.limit_in_bytes",
            "unit/memory.high",
        ] {
            let root = tempfile::tempdir().unwrap();
            let path = root.path().join(name);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, "3000\n").unwrap();
            assert_eq!(
                read_memory_limit(root.path(), membership),
                Some(3000),
                "{name}"
            );
        }
    }

    #[test]
    fn limits_follow_the_machine_and_the_network() {
        let fast = Some(Profile::HighThroughput);
        // Memory in MiB, connections, connections per address, and the cache in MB.
        for (memory_gib, profile, participant_count, expected) in [
            (128, None, 3, [1024, 1024, 256, 20]),
            (16, fast, 3, [3814, 1024, 256, 200]),
            (16, fast, 2000, [5461, 5461, 1365, 200]),
            (128, fast, 2000, [8000, 8000, 2000, 200]),
            (128, None, 100_000, [16_384, 16_384, 4096, 20]),
            (1, fast, 2000, [1024, 1024, 256, 33]),
        ] {
            let machine = Machine {
                memory_bytes: memory_gib << 30,
            };
            let parameters = Parameters::default()
                .apply_profile(profile, saltmarsh_types::ProtocolVersion::LATEST);
            let limits =
                ApiConfig::default().derive_limits(machine, &parameters, participant_count);
            let actual = [
                limits.max_memory_bytes >> 20,
                limits.max_connections,
                limits.max_connections_per_address,
                StorageConfig::default().derive_cache_bytes(machine, &parameters) / 1_000_000,
            ];
            assert_eq!(actual, expected);
        }
    }

    #[test]
    fn configured_keys_override_the_derived_limits() {
        let text = "max_memory_bytes = 268435456\nmax_connections = 8";
        let config: ApiConfig = toml::from_str(text).unwrap();
        let expected = ApiLimits {
            max_memory_bytes: 256 << 20,
            max_connections: 8,
            max_connections_per_address: 256,
        };
        let limits = config.derive_limits(Machine::detect(), &Parameters::default(), 2000);
        assert_eq!(limits, expected);
    }
}
