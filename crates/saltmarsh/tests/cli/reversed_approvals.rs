//! Approvals that executed in a reversed chain, on real processes.

use std::fs;

use saltmarsh_api::files::{ClientFile, read_json, read_json_document};
use saltmarsh_client::SubmitError;
use saltmarsh_types::{
    Batch, BatchContent, ParticipantId, ProtocolVersion, ValidatorChange, testing::build_transfer,
};
use serde_json::Value;

use crate::restart_records::restart_from_backups;
use crate::sdk::load_participant;
use crate::support::{INITIAL_BALANCE, Network, TIMEOUT};

fn run_commands(network: &Network, commands: impl IntoIterator<Item = String>) {
    for arguments in commands {
        network.run_command(&arguments).assert_result(0, "");
    }
}

/// Returns the command that submits the issuance.
fn approve_issuance(network: &Network, name: &str) -> String {
    run_commands(
        network,
        [
            format!("authority propose issue --account 5 --amount 7 -o {name}.json"),
            format!("authority approve {name}.json --authority-key authority.key -o {name}-0.json"),
        ],
    );
    format!("authority submit {name}.json {name}-0.json")
}

/// Returns the command that submits the proposal with `options`.
fn approve_change(network: &Network, name: &str, options: &str) -> String {
    run_commands(
        network,
        [
            "export validators".to_owned(),
            format!("governance propose {options} -o {name}.json"),
        ],
    );
    run_commands(network, (0..3).map(|index| {
        format!("governance approve {name}.json --administration-key administration/{index}.key -o {name}-{index}.json")
    }));
    format!("governance submit {name}.json {name}-0.json {name}-1.json {name}-2.json")
}

/// Returns the command that submits an update of validator 1.
fn sign_update(network: &Network, name: &str) -> String {
    run_commands(
        network,
        [
            "export validators".to_owned(),
            "validator --config validators/1/node.toml request update --new-keys".to_owned(),
            format!(
                "validator sign request.json --administration-key administration/1.key -o {name}.json"
            ),
        ],
    );
    format!("governance submit {name}.json")
}

/// Reverses an issuance and a change of the parameters, and cancels an update. Returns their commands.
fn reverse_approvals(version: ProtocolVersion) -> (Network, [String; 3]) {
    let mut network = Network::generate(4, |spec| spec.protocol_version = version);
    network.start_validators();
    network.count_transfers(0, network.settle_transfer());
    network.cluster.stop_all();
    for index in 0..3 {
        let output = network.run_validator_command(0, &format!("backup old-{index}"));
        output.assert_result(0, "Wrote");
    }
    network.start_validators();
    let commands = [
        approve_issuance(&network, "issuance"),
        approve_change(&network, "change", "--parameter block_interval_ms=60"),
        sign_update(&network, "update"),
    ];
    run_commands(&network, commands[..2].iter().cloned());
    restart_from_backups(&mut network);
    for index in 0..4 {
        let _ = network.cluster.start_validator(index);
    }
    network.cluster.wait_until_ready(TIMEOUT).unwrap();
    (network, commands)
}

/// Submits the files of [`reverse_approvals`] without the checks of the commands, and returns each error.
async fn replay_approvals(network: &Network, include_update: bool) -> Vec<SubmitError> {
    let participant = load_participant(network, 0);
    let client = participant.client();
    let read_approval = |name: &str| read_json(&network.get_path(&format!("{name}.json"))).unwrap();
    let issuance: Value = read_json_document(&network.get_path("issuance.json")).unwrap();
    let context = serde_json::from_value(issuance["context"].clone()).unwrap();
    let content = BatchContent::Transfers(vec![build_transfer(u32::MAX, 5, 7)]);
    let id = client.generate_batch_id().await.unwrap();
    let approvals = vec![read_approval("issuance-0")];
    let mut batches = vec![Batch::assemble_approved(id, context, &content, approvals).unwrap()];
    assert_eq!(batches[0].key().participant, ParticipantId::AUTHORITY);
    let mut changes = vec![ValidatorChange::assemble_membership(
        read_json(&network.get_path("change.json")).unwrap(),
        Vec::from(["change-0", "change-1", "change-2"].map(read_approval)),
    )];
    changes.extend(include_update.then(|| read_json(&network.get_path("update.json")).unwrap()));
    for change in changes {
        batches.push(
            change
                .build_batch(client.generate_batch_id().await.unwrap())
                .unwrap(),
        );
    }
    let mut errors = Vec::new();
    for batch in &batches {
        errors.push(client.submit_batch(batch).await.unwrap_err());
    }
    errors
}

#[tokio::test(flavor = "multi_thread")]
async fn restart_cancels_every_earlier_approval_and_admits_new_ones() {
    let (network, commands) = reverse_approvals(ProtocolVersion::LATEST);
    for error in replay_approvals(&network, true).await {
        assert!(
            error.to_string().contains("cancelled all earlier"),
            "{error}"
        );
    }
    for command in commands {
        network
            .run_command(&command)
            .assert_result(1, "cancelled all earlier");
    }
    assert_eq!(network.get_balance(5), INITIAL_BALANCE);

    network.get_json(&approve_issuance(&network, "new-issuance"));
    assert_eq!(network.get_balance(5), INITIAL_BALANCE + 7);
    let change = approve_change(&network, "new-change", "--parameter block_interval_ms=70");
    assert_eq!(network.get_json(&change)["epoch"], 1);
    assert_eq!(
        network.get_json(&sign_update(&network, "new-update"))["epoch"],
        2
    );
    // An operator can list only its own validator.
    let mut file = ClientFile::read(&network.get_path("client.toml")).unwrap();
    file.endpoints.truncate(1);
    file.write(&network.get_path("own.toml")).unwrap();
    let height = network.settle_transfer();
    run_commands(
        &network,
        [
            format!("export validators --config own.toml --min-height {height}"),
            format!("proof block {height}"),
            "verify proof.bin --validators validators.json".to_owned(),
        ],
    );
    network
        .run_command("governance propose --remove 3")
        .assert_result(0, "incarnation");
}

#[test]
fn directory_of_version_6_excludes_earlier_releases() {
    let mut network = Network::generate(4, |spec| spec.protocol_version = ProtocolVersion::V5);
    network.start_validators();
    let paths = ["commit-0", "commit-1"]
        .map(|name| network.get_path(&format!("validators/0/data/blocks/{name}")));
    let read_versions = || {
        paths.each_ref().map(|path| {
            let contents = fs::read(path).unwrap();
            contents[contents
                .windows(8)
                .position(|tag| tag == b"SM1:COMT")
                .unwrap()
                + 8]
        })
    };
    network.count_transfers(0, network.settle_transfer());
    network.cluster.stop_all();
    assert_eq!(read_versions(), [5, 5]);
    network.start_validators();
    network.get_json(&approve_change(&network, "upgrade", "--protocol-version 6"));
    network.count_transfers(0, network.settle_transfer());
    network.cluster.stop_all();
    assert!(read_versions().contains(&6));
}

#[tokio::test(flavor = "multi_thread")]
async fn restarted_network_of_version_5_refuses_reversed_approvals_before_and_after_its_upgrade() {
    let (network, commands) = reverse_approvals(ProtocolVersion::V5);
    let errors = replay_approvals(&network, false).await;
    assert!(
        errors[0].to_string().contains("cancelled all earlier"),
        "{errors:?}"
    );
    assert!(errors[1].to_string().contains("to version 6"), "{errors:?}");
    run_commands(&network, ["export validators".to_owned()]);
    network
        .run_command("governance propose --remove 3")
        .assert_result(1, "to version 6");
    network.get_json(&approve_issuance(&network, "new-issuance"));

    network.get_json(&approve_change(&network, "upgrade", "--protocol-version 6"));
    network
        .run_command(&commands[2])
        .assert_result(1, "cancelled all earlier");
    let change = approve_change(&network, "new-change", "--parameter block_interval_ms=70");
    assert_eq!(network.get_json(&change)["epoch"], 2);
    assert_eq!(network.get_balance(5), INITIAL_BALANCE + 7);
}
