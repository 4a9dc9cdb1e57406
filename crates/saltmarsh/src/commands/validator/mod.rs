//! `saltmarsh validator`: one operator's keys and signed descriptors. No action uses the network,
//! and only `sign` reads the administration key, so that key can stay on an offline machine.

mod backup;
mod current_tip;
pub mod descriptor;
mod pending_replacement;
mod recover;
mod request;
mod retire;
mod sign;

use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use saltmarsh_crypto::Scheme;
use saltmarsh_node::{KeyDirectory, NodeConfig, read_json};
use saltmarsh_types::json::parse_scheme;
use saltmarsh_types::{Validator, ValidatorSet};

use crate::files::{create_directory, write_file};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    action: Action,
    /// The validator's configuration, which names its key and data directories
    #[arg(long, global = true, default_value = "node.toml", value_name = "FILE")]
    config: PathBuf,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Generate the first voting and transport keys, the WAL and, if it is absent, the configuration
    Init {
        /// The scheme of the network's votes: falcon-512, falcon-1024 or ml-dsa-44
        #[arg(long, default_value = "falcon-512", value_parser = parse_scheme)]
        scheme: Scheme,
        /// peer.listen_address of a new configuration [default: 0.0.0.0:7400]
        #[arg(long, value_name = "IP:PORT")]
        peer_listen_address: Option<SocketAddr>,
        /// The loopback port of the API in a new configuration [default: 7401]
        #[arg(long, value_name = "PORT")]
        api_port: Option<u16>,
    },
    /// Write a request for an entry in the validator set, signed by the voting and transport keys
    Request(request::Arguments),
    /// Show a request, and sign it with the offline administration key
    Sign(sign::Arguments),
    /// Delete the voting and transport keys that are older than the current ones
    RetireKeys {
        /// The current set, from `saltmarsh export validators`
        #[arg(long, default_value = "validators.json", value_name = "FILE")]
        validators: PathBuf,
        /// A history backup with a block of the current keys. Without it, the next such `backup` deletes the keys
        #[arg(long, value_name = "DIR")]
        backup: Option<PathBuf>,
    },
    /// Copy the history to a new directory, without keys and WAL. The validator may be running
    Backup {
        #[arg(value_name = "DIR")]
        output_directory: PathBuf,
        /// An earlier backup on the same file system, to which unchanged and since pruned files are hard-linked
        #[arg(long, value_name = "DIR")]
        previous: Option<PathBuf>,
    },
    /// Restart a network that has lost more than f disks. Read docs/operators/recovery.md first
    ///
    /// Every validator of the network must stay stopped from `report` until `finish`. A validator
    /// that alone has lost its disk needs none of this: start it, and it recovers from its peers.
    #[command(subcommand)]
    Recover(recover::Step),
}

pub fn run_command(arguments: Arguments) -> Result<()> {
    let config_file = &arguments.config;
    match arguments.action {
        Action::Init {
            scheme,
            peer_listen_address,
            api_port,
        } => {
            create_config_file(config_file, peer_listen_address, api_port)?;
            let config = NodeConfig::load(config_file)?;
            KeyDirectory::new(&config.key_directory).initialize(scheme, &config.data_directory)?;
            print_line!(
                "Generated the voting and transport keys in {} and the WAL in {}",
                config.key_directory.display(),
                config.data_directory.display()
            )
        }
        Action::Request(request) => {
            request::write_request(request, &open_key_directory(config_file)?)
        }
        Action::Backup {
            output_directory,
            previous,
        } => {
            let config = NodeConfig::load(config_file)?;
            backup::write_backup(&config, &output_directory, previous.as_deref())?;
            retire::finish_pending_retirement(&config, &output_directory);
            Ok(())
        }
        Action::Recover(step) => recover::run_step(step, &NodeConfig::load(config_file)?),
        Action::Sign(signing) => sign::sign_request(signing),
        Action::RetireKeys { validators, backup } => retire::retire_keys(
            &NodeConfig::load(config_file)?,
            &read_json(&validators)?,
            backup.as_deref(),
        ),
    }
}

/// Writes a configuration to `path` unless one exists.
fn create_config_file(
    path: &Path,
    peer_listen_address: Option<SocketAddr>,
    api_port: Option<u16>,
) -> Result<()> {
    if path.exists() {
        ensure!(
            peer_listen_address.is_none() && api_port.is_none(),
            "{} exists; set the listen addresses in it instead of passing --peer-listen-address or --api-port",
            path.display()
        );
        return Ok(());
    }
    let NodeConfig {
        genesis_file,
        key_directory,
        data_directory,
        peer,
        mut api,
        ..
    } = NodeConfig::default();
    api.listen_address
        .set_port(api_port.unwrap_or(api.listen_address.port()));
    let text = format!(
        "genesis_file = {genesis_file:?}\nkey_directory = {key_directory:?}\ndata_directory = {data_directory:?}\n\n\
         [peer]\nlisten_address = \"{}\"\n\n[api]\nlisten_address = \"{}\"\n",
        peer_listen_address.unwrap_or(peer.listen_address),
        api.listen_address
    );
    path.parent().map_or(Ok(()), create_directory)?;
    write_file(path, text.as_bytes())?;
    print_line!("Wrote {}", path.display())
}

fn open_key_directory(config_file: &Path) -> Result<KeyDirectory> {
    Ok(KeyDirectory::new(
        NodeConfig::load(config_file)?.key_directory,
    ))
}

/// Returns the member of `validators` whose voting key is in `keys`.
fn find_own_entry<'a>(keys: &KeyDirectory, validators: &'a ValidatorSet) -> Result<&'a Validator> {
    let voting_keys = keys.read_voting_keys()?;
    let is_own = |member: &&Validator| {
        voting_keys
            .iter()
            .any(|key| *key.public_key() == member.voting_key)
    };
    let member = validators.members().iter().find(is_own);
    if member.is_none() {
        keys.check_key_files()?;
    }
    member.with_context(|| {
        format!(
            "the validator set of epoch {} names no voting key of {}",
            validators.epoch(),
            keys.path().display()
        )
    })
}
