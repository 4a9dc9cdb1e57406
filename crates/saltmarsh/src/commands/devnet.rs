//! `saltmarsh devnet`: generates or resumes a local network, and supervises its processes.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::pin::pin;
use std::time::Duration;

use anyhow::{Result, ensure};
use saltmarsh_client::read_genesis;
use saltmarsh_devnet::{
    Endpoints, LocalCluster, NetworkLayout, NetworkSpec, PortReservation, Source,
    distribute_operator_token, generate_follower, generate_network,
};
use saltmarsh_node::NodeConfig;
use saltmarsh_types::{Genesis, ParticipantId, Profile, ProtocolVersion};

use crate::local_network::{listen_for_shutdown, start_cluster};
use crate::output::print_field;

const SUPERVISION_INTERVAL: Duration = Duration::from_millis(250);
const MAX_LISTED_ITEMS: usize = 8;
const MAX_SOURCES: usize = 3;

#[derive(clap::Args)]
pub struct Arguments {
    /// Number of validators [default: 4]
    #[arg(long, value_name = "COUNT")]
    validators: Option<usize>,
    /// Number of followers. Each downloads from the first three validators [default: 0]
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u8).range(..=64))]
    followers: Option<u8>,
    /// Directory of the keys, configurations, data and logs. An existing network in it is resumed
    #[arg(
        long,
        alias = "directory",
        default_value = "devnet",
        value_name = "DIRECTORY"
    )]
    output_directory: PathBuf,
    /// Number of participants [default: 4]
    #[arg(long, value_name = "COUNT")]
    participants: Option<u32>,
    /// Number of accounts, divided evenly among the participants [default: 1000]
    #[arg(long, value_name = "COUNT")]
    accounts: Option<u32>,
    /// Parameters for a high load: `high-throughput`. --block-interval-ms overrides its interval
    #[arg(long, value_name = "NAME")]
    profile: Option<Profile>,
    /// Time between blocks that are not full [default: 400]
    #[arg(long, value_name = "MILLISECONDS")]
    block_interval_ms: Option<u64>,
    /// Blocks between the checkpoints at which balances can be proven [default: 1024]
    #[arg(long, value_name = "COUNT")]
    checkpoint_interval_blocks: Option<u64>,
    /// The protocol version of the genesis, for example to rehearse an upgrade [default: the latest]
    #[arg(long, value_name = "VERSION", value_parser = clap::value_parser!(u16).range(2..=ProtocolVersion::LATEST.0.into()))]
    protocol_version: Option<u16>,
}

impl Arguments {
    fn build_spec(&self) -> NetworkSpec {
        let mut spec = NetworkSpec::new(&self.output_directory, self.validators.unwrap_or(4));
        spec.protocol_version = self
            .protocol_version
            .map_or(spec.protocol_version, ProtocolVersion);
        spec.participant_count = self.participants.unwrap_or(spec.participant_count);
        spec.account_count = self.accounts.unwrap_or(spec.account_count);
        spec.parameters = spec
            .parameters
            .apply_profile(self.profile, spec.protocol_version);
        spec.parameters.block_interval_ms = self
            .block_interval_ms
            .unwrap_or(spec.parameters.block_interval_ms);
        if let Some(interval_blocks) = self.checkpoint_interval_blocks {
            spec.parameters.checkpoint_interval_blocks = interval_blocks;
            spec.parameters.checkpoint_delay_blocks = interval_blocks.div_ceil(4);
        }
        spec
    }

    /// Fails if an argument contradicts the `genesis` of the network to resume.
    fn check_genesis(&self, genesis: &Genesis) -> Result<()> {
        let fields = genesis.fields();
        let account_count = fields
            .accounts
            .iter()
            .map(|range| u64::from(range.account_count))
            .sum();
        for (name, requested, actual) in [
            (
                "validators",
                self.validators.map(|count| count as u64),
                fields.validators.len() as u64,
            ),
            (
                "participants",
                self.participants.map(u64::from),
                fields.participants.len() as u64,
            ),
            ("accounts", self.accounts.map(u64::from), account_count),
            (
                "protocol-version",
                self.protocol_version.map(u64::from),
                fields.protocol_version.0.into(),
            ),
            (
                "block-interval-ms",
                self.block_interval_ms,
                fields.parameters.block_interval_ms,
            ),
            (
                "checkpoint-interval-blocks",
                self.checkpoint_interval_blocks,
                fields.parameters.checkpoint_interval_blocks,
            ),
        ] {
            let requested = requested.unwrap_or(actual);
            ensure!(
                requested == actual,
                "--{name} is {requested}, but the existing network in {} has {actual}; delete it or choose another --output-directory",
                self.output_directory.display()
            );
        }
        let mut expected = fields
            .parameters
            .apply_profile(self.profile, fields.protocol_version);
        expected.block_interval_ms = self.block_interval_ms.unwrap_or(expected.block_interval_ms);
        for ((name, requested), (_, actual)) in
            expected.list_values().zip(fields.parameters.list_values())
        {
            ensure!(
                requested == actual,
                "--profile sets {name} to {requested}, but the existing network in {} has {actual}; delete it or choose another --output-directory",
                self.output_directory.display()
            );
        }
        Ok(())
    }
}

pub async fn run_command(arguments: Arguments) -> Result<()> {
    let mut shutdown = pin!(listen_for_shutdown()?);
    let layout = NetworkLayout::new(&arguments.output_directory);
    let (genesis, _port_reservation) = if layout.get_genesis_file().exists() {
        distribute_operator_token(&layout)?;
        (read_genesis(&layout.get_genesis_file())?, None)
    } else {
        let network = generate_network(&arguments.build_spec())?;
        (network.genesis, network.port_reservation)
    };
    arguments.check_genesis(&genesis)?;
    let _follower_ports = add_followers(&layout, arguments.followers)?;
    print_line!(
        "Starting {} validators in {}",
        layout.count_validators(),
        layout.directory().display()
    )?;
    let mut cluster = tokio::select! {
        () = &mut shutdown => return Ok(()),
        cluster = start_cluster(&layout) => cluster?,
    };
    let follower_layout = layout.to_follower_layout();
    let mut followers = tokio::select! {
        () = &mut shutdown => return Ok(()),
        followers = start_cluster(&follower_layout) => followers?,
    };
    print_followers(&followers)?;
    print_instructions(&cluster, &genesis)?;
    tokio::select! {
        biased;
        () = shutdown => {}
        result = supervise_nodes(&mut cluster, ("validator", "node")) => result?,
        result = supervise_nodes(&mut followers, ("follower", "follow")) => result?,
    }
    followers.stop_all();
    cluster.stop_all();
    print_line!("All validators have stopped. Run the same command to resume the network.")
}

/// Generates `requested_count` followers, unless the network has some.
fn add_followers(
    layout: &NetworkLayout,
    requested_count: Option<u8>,
) -> Result<Option<PortReservation>> {
    let existing_count = layout.to_follower_layout().count_validators();
    let count = requested_count.map_or(existing_count, usize::from);
    if count == existing_count {
        return Ok(None);
    }
    ensure!(
        existing_count == 0,
        "--followers is {count}, but the existing network in {} has {existing_count}; delete it or choose another --output-directory",
        layout.directory().display()
    );
    // The validators of a resumed network are stopped, so their ports look free.
    let mut used_ports = BTreeSet::new();
    for index in 0..layout.count_validators() {
        let config = NodeConfig::load(&layout.get_node_config_file(index))?;
        used_ports.extend([
            config.peer.listen_address.port(),
            config.api.listen_address.port(),
        ]);
    }
    let source_count = layout.count_validators().min(MAX_SOURCES);
    let reservation = PortReservation::new(source_count + count + used_ports.len())?;
    let mut ports = (reservation.ports().iter()).filter(|port| !used_ports.contains(port));
    let sources = (0..source_count)
        .zip(&mut ports)
        .map(|(index, &port)| Source::enable(layout, index, &Endpoints::new("127.0.0.1", port, 0)));
    let sources = sources.collect::<Result<Vec<_>, _>>()?;
    for &port in ports.take(count) {
        generate_follower(layout, &sources, port)?;
    }
    Ok(Some(reservation))
}

fn print_followers(followers: &LocalCluster) -> Result<()> {
    let layout = followers.layout();
    for index in (0..followers.validator_count()).take(MAX_LISTED_ITEMS) {
        let description = format!(
            "http://{}  process {}  {}",
            NodeConfig::load(&layout.get_node_config_file(index))?
                .api
                .listen_address,
            followers.get_process_id(index).unwrap_or_default(),
            layout.get_follower_client_file(index).display()
        );
        print_field(&format!("follower {index}"), description)?;
    }
    Ok(())
}

fn print_instructions(cluster: &LocalCluster, genesis: &Genesis) -> Result<()> {
    let layout = cluster.layout();
    print_field("network ID", genesis.network_id())?;
    print_field("status page", &genesis.validator_set().members()[0].api_url)?;
    for (index, member) in genesis
        .validator_set()
        .members()
        .iter()
        .enumerate()
        .take(MAX_LISTED_ITEMS)
    {
        let process_id = cluster.get_process_id(index).unwrap_or_default();
        let description = format!(
            "{}  process {process_id}  {}",
            member.api_url,
            layout.get_log_file(index).display()
        );
        print_field(&format!("validator {index}"), description)?;
    }
    let mut next_account = 0;
    for range in genesis.fields().accounts.iter().take(MAX_LISTED_ITEMS) {
        let config_file = layout.get_participant_config_file(range.owner);
        let description = format!(
            "accounts {next_account} to {}  {}",
            next_account + range.account_count - 1,
            config_file.display()
        );
        print_field(&format!("participant {}", range.owner), description)?;
        next_account += range.account_count;
    }
    print_field(
        "authority",
        layout
            .get_participant_config_file(ParticipantId::AUTHORITY)
            .display(),
    )?;
    let config_file = std::path::absolute(layout.get_client_config_file())?;
    let quoted_path = config_file.display().to_string().replace('\'', r"'\''");
    let payee = next_account - 1;
    print_line!(
        "\nIn another terminal, as participant 0:\n\n  \
         export SALTMARSH_CONFIG='{quoted_path}'\n  \
         saltmarsh transfer --from 0 --to {payee} --amount 1250 --proof proof.bin\n  \
         saltmarsh balance {payee}\n  \
         saltmarsh export validators --output validators.json\n  \
         saltmarsh verify proof.bin --validators validators.json\n\n\
         The network is ready. Press Ctrl-C to stop it."
    )
}

/// Reports each node that exits, and fails when no validator is left.
async fn supervise_nodes(
    cluster: &mut LocalCluster,
    (role, subcommand): (&str, &str),
) -> Result<()> {
    let mut exited = BTreeSet::new();
    loop {
        tokio::time::sleep(SUPERVISION_INTERVAL).await;
        for index in 0..cluster.validator_count() {
            if let Some(status) = cluster.get_exit_status(index)
                && exited.insert(index)
            {
                let config_file = cluster.layout().get_node_config_file(index);
                print_diagnostic!(
                    "{role} {index} exited ({status}); restart it with: saltmarsh {subcommand} --config {}",
                    config_file.display()
                );
            }
        }
        ensure!(
            role != "validator" || exited.len() < cluster.validator_count(),
            "all validators have exited"
        );
    }
}
