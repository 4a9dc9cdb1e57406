//! A benchmark network's directory: the files of `generate_network`, plus the workload.

mod chain;

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use saltmarsh_api::files::{ClientFile, read_secret_file, read_secret_key};
use saltmarsh_client::{Client, ClientOptions, EndpointOptions, Observer};
use saltmarsh_crypto::SecretKey;
use saltmarsh_devnet::{Endpoints, NetworkLayout, NetworkSpec, PortReservation, generate_network};
use saltmarsh_node::{NodeConfig, read_json};
use saltmarsh_types::{Genesis, ParticipantId, ValidatorId};

use crate::clock::{RunClock, get_unix_ms};
use crate::emulator::{get_client_api_url, get_source_address, get_tls_endpoints};
use crate::files::copy_directory;
use crate::history::{Recorder, Role, Start};
use crate::traffic::Traffic;
use crate::workload::Workload;

pub const WORKLOAD_FILE_NAME: &str = "resolved-workload.toml";
/// Outstanding reads of a silent validator delay the audit by this much.
const READ_TIMEOUT: Duration = Duration::from_secs(5);

/// Runs validator `i` on `hosts[i % hosts.len()]`, with ports `base_port + 2i` and the next one.
#[derive(Debug, Clone, clap::Args)]
pub struct Placement {
    /// Names or IPv4 addresses; validator i runs on host i modulo their number.
    #[arg(long, required = true, value_delimiter = ',')]
    pub hosts: Vec<String>,
    /// Validator i uses this port plus 2i for peers, and the next one for its API.
    #[arg(long, default_value_t = 7400)]
    pub base_port: u16,
}

impl Placement {
    fn list_endpoints(&self, validator_count: usize) -> Result<Vec<Endpoints>> {
        let last_port = usize::from(self.base_port) + 2 * validator_count - 1;
        ensure!(
            last_port <= u16::MAX.into(),
            "base_port {} needs ports up to {last_port}, above the limit {}",
            self.base_port,
            u16::MAX
        );
        let ports = (self.base_port..last_port as u16).step_by(2);
        let pairs = self.hosts.iter().cycle().zip(ports);
        Ok(pairs
            .map(|(host, port)| Endpoints::new(host, port, port + 1))
            .collect())
    }
}

pub struct Network {
    pub layout: NetworkLayout,
    pub workload: Workload,
    pub genesis: Arc<Genesis>,
    _port_reservation: Option<PortReservation>,
}

impl Network {
    /// Without `placement` or links, the validators get loopback ports that are reserved until the
    /// drop.
    pub fn generate(
        workload: Workload,
        directory: &Path,
        placement: Option<&Placement>,
    ) -> Result<Self> {
        let settings = &workload.network;
        let parameters = settings.get_parameters();
        let history_duration_ms = settings
            .get_initial_height()
            .saturating_mul(parameters.block_interval_ms);
        let endpoints = match placement {
            Some(placement) => Some(placement.list_endpoints(settings.validators)?),
            None => workload.links.as_ref().map(|links| {
                (0..settings.validators)
                    .map(|validator| get_tls_endpoints(validator, links.region_count()))
                    .collect()
            }),
        };
        let generated = generate_network(&NetworkSpec {
            endpoints,
            // Participants get their own shares of the API, as in production. Also, a validator
            // cannot find the local user of a connection that passes through the emulator.
            has_loopback_tokens: true,
            network_name: "benchmark".into(),
            timestamp_ms: get_unix_ms()
                .checked_sub(history_duration_ms)
                .with_context(|| {
                    format!("a generated chain of {history_duration_ms} ms would start before 1970")
                })?,
            parameters,
            protocol_version: settings.get_protocol_version(),
            participant_count: settings.participants,
            account_count: settings.accounts,
            initial_balance: settings.initial_balance,
            ..NetworkSpec::new(directory, settings.validators)
        })?;
        workload.save(&directory.join(WORKLOAD_FILE_NAME))?;
        // Each of these unused files lists every endpoint, and the directory is copied to every host.
        for participant in (0..settings.participants).map(ParticipantId) {
            std::fs::remove_file(generated.layout.get_participant_config_file(participant))?;
        }
        Ok(Self {
            layout: generated.layout,
            workload,
            genesis: generated.genesis.into(),
            _port_reservation: generated.port_reservation,
        })
    }

    /// `workload_file` and `overrides` may change everything that the generated files do not fix.
    pub fn open(
        directory: &Path,
        workload_file: Option<&Path>,
        overrides: &[String],
    ) -> Result<Self> {
        let original_file = directory.join(WORKLOAD_FILE_NAME);
        let mut original = Workload::load(&original_file, &[])?;
        let workload = Workload::load(workload_file.unwrap_or(&original_file), overrides)?;
        original.network.verify_cost_us = workload.network.verify_cost_us;
        ensure!(
            workload.network == original.network,
            "the workload has {:?}, but {} was generated for {:?}",
            workload.network,
            directory.display(),
            original.network
        );
        let layout = NetworkLayout::new(directory);
        Ok(Self {
            genesis: Arc::new(read_json(&layout.get_genesis_file())?),
            layout,
            workload,
            _port_reservation: None,
        })
    }

    /// Continues with a copy of the files in `directory`, so that a run leaves the originals unused.
    pub fn copy_to(mut self, directory: &Path) -> Result<Self> {
        // Other directories are outputs, in which a running host may be changing its data.
        let own_directories = [
            self.layout.get_participant_directory(),
            self.layout.get_administration_directory(),
            self.layout.get_validator_directory(0),
        ];
        let should_include = |entry: &walkdir::DirEntry| {
            entry.depth() != 1
                || !entry.file_type().is_dir()
                || own_directories
                    .iter()
                    .any(|path| path.starts_with(entry.path()))
        };
        copy_directory(self.layout.directory(), directory, should_include, |_| {
            false
        })?;
        self.layout = NetworkLayout::new(directory);
        Ok(self)
    }

    /// Returns the validators on `hosts`, or all of them if `hosts` is empty.
    pub fn list_validators_on(&self, hosts: &[String]) -> Result<BTreeSet<usize>> {
        let members = self.genesis.validator_set().members();
        let is_on_host = |index: usize, host: &str| {
            members[index]
                .peer_address
                .rsplit_once(':')
                .is_some_and(|(name, _)| name == host)
        };
        let indexes = 0..members.len();
        for host in hosts {
            ensure!(
                indexes.clone().any(|index| is_on_host(index, host)),
                "no validator runs on host {host:?}"
            );
        }
        Ok(indexes
            .filter(|&index| hosts.is_empty() || hosts.iter().any(|host| is_on_host(index, host)))
            .collect())
    }

    /// Applies the workload's `node` table to the configuration files of `validators`.
    pub fn configure_validators(&self, validators: &BTreeSet<usize>) -> Result<()> {
        for &validator in validators {
            let path = self.layout.get_node_config_file(validator);
            let mut table = toml::Table::try_from(NodeConfig::load(&path)?)?;
            merge_tables(&mut table, &self.workload.node);
            let mut config: NodeConfig = table
                .try_into()
                .context("the workload's node table is invalid")?;
            if self.workload.links.is_some() {
                config.peer.source_address = Some(get_source_address(validator).into());
            }
            config.validate()?;
            config.save(&path)?;
        }
        Ok(())
    }

    pub fn create_recorder(
        &self,
        output_directory: &Path,
        role: Role,
        validators: &BTreeSet<usize>,
        clock: &RunClock,
    ) -> Result<Recorder> {
        let start = Start {
            network_id: *self.genesis.network_id(),
            start_unix_ms: clock.start_unix_ms(),
            role,
            validators: validators.clone(),
        };
        Recorder::create(output_directory, start)
    }

    /// A client without a `region` bypasses the emulated links. One without a `participant` has the
    /// operator's access.
    pub fn create_client(
        &self,
        region: Option<usize>,
        participant: Option<ParticipantId>,
        observer: Option<Arc<dyn Observer>>,
    ) -> Result<Client> {
        let file = ClientFile::read(&self.layout.get_client_config_file())?;
        let mut options = ClientOptions {
            verify_proofs: self.workload.traffic.verify_acknowledgements,
            observer,
            read_timeout: READ_TIMEOUT,
            ..ClientOptions::from_file(&file)?
        };
        let mut token = options
            .endpoints
            .first()
            .and_then(|endpoint| endpoint.token.clone());
        if let Some(participant) = participant.filter(|_| token.is_some()) {
            let file = self.layout.get_participant_token_file(participant);
            token = Some(read_secret_file(&file)?.trim().to_owned());
        }
        let region = region.filter(|_| self.workload.links.is_some());
        let endpoints = (0..self.workload.network.validators).map(|validator| EndpointOptions {
            validator: ValidatorId(validator as u32),
            url: region.map(|region| get_client_api_url(region, validator)),
            token: token.clone(),
        });
        options.endpoints = endpoints.collect();
        Ok(Client::new(Genesis::clone(&self.genesis), options)?)
    }

    /// Returns one client with the operator's access for each region of `validators`.
    pub fn create_regional_clients(
        &self,
        validators: &BTreeSet<usize>,
    ) -> Result<BTreeMap<usize, Client>> {
        let regions = validators
            .iter()
            .map(|&validator| self.workload.get_region(validator));
        BTreeSet::from_iter(regions)
            .into_iter()
            .map(|region| Ok((region, self.create_client(Some(region), None, None)?)))
            .collect()
    }

    pub fn create_traffic(&self) -> Traffic {
        Traffic::new(&self.workload, &self.genesis.fields().accounts)
    }

    /// The result is indexed by participant.
    pub fn read_participant_keys(&self) -> Result<Vec<SecretKey>> {
        let participants = (0..self.workload.network.participants).map(ParticipantId);
        participants
            .map(|participant| {
                Ok(read_secret_key(
                    &self.layout.get_participant_key_file(participant),
                )?)
            })
            .collect()
    }
}

fn merge_tables(target: &mut toml::Table, overrides: &toml::Table) {
    for (key, value) in overrides {
        if let (Some(toml::Value::Table(nested)), toml::Value::Table(overrides)) =
            (target.get_mut(key), value)
        {
            merge_tables(nested, overrides);
        } else {
            target.insert(key.clone(), value.clone());
        }
    }
}
