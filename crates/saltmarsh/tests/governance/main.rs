//! The genesis ceremony and validator set changes, through the commands and on real processes.

mod authority;
mod ceremony;
mod conflicts;
mod load;
mod membership;
mod network;
mod protocol;
mod restarts;
mod rotation;
#[path = "../support/workspace.rs"]
mod workspace;

use saltmarsh_types::Parameters;

use network::Network;

/// Starts four validators with a checkpoint every `checkpoint_interval_blocks`.
fn start_network(checkpoint_interval_blocks: u64) -> Network {
    let parameters = Parameters {
        block_interval_ms: 50,
        checkpoint_interval_blocks,
        checkpoint_delay_blocks: 4,
        ..Parameters::default()
    };
    let mut network = Network::run_ceremony(4, parameters);
    network.start_validators();
    network
}

/// Waits until the files of validator `index` pass an audit that reaches `epoch`.
fn wait_until_auditable(network: &Network, index: usize, epoch: u64) {
    let mut command = std::process::Command::new(workspace::PROGRAM);
    command
        .args(["audit", "data", "--json"])
        .current_dir(network.cluster.layout().get_validator_directory(index));
    network::wait_until(&format!("validator {index} has the whole history"), || {
        let report: serde_json::Value =
            serde_json::from_slice(&command.output().unwrap().stdout).unwrap_or_default();
        assert!(
            !report["findings"]
                .to_string()
                .contains(r#""kind":"invalid""#),
            "{report}"
        );
        report["passed"] == true && report["epoch"] == epoch
    });
}
