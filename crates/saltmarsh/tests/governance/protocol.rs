//! Changes of the protocol version and the parameters on a running network.

use saltmarsh_api::files::read_secret_key;
use saltmarsh_client::Client;
use saltmarsh_node::{read_json, write_json};
use saltmarsh_types::{
    Approval, Genesis, GenesisFields, MembershipProposal, Parameters, Protocol, ProtocolVersion,
    ValidatorChange, ValidatorId,
};

use crate::load::Load;
use crate::network::{Network, wait_until};
use crate::{start_network, wait_until_auditable};

#[test]
fn changes_the_block_interval_under_load_without_a_gap() {
    let network = start_network(1024);
    let load = Load::start(&network, 1000);
    for interval_ms in [400, 50] {
        let height =
            network.change_membership(&format!("--parameter block_interval_ms={interval_ms}"));
        assert_eq!(
            network.read_validators().parameters().block_interval_ms,
            interval_ms
        );
        let [boundary_ms, first_ms, fifth_ms] =
            [0, 1, 5].map(|offset| network.wait_for_block(height + offset));
        assert!(
            first_ms - boundary_ms <= 2000,
            "a gap of {} ms",
            first_ms - boundary_ms
        );
        assert!(fifth_ms - first_ms >= 3 * interval_ms);
    }
    load.finish();
}

fn start_version_1_network(parameters: Parameters) -> Network {
    let mut network = Network::run_ceremony(4, Parameters::default());
    let genesis: Genesis = read_json(&network.workspace.get_path("genesis.json")).unwrap();
    let fields = GenesisFields {
        protocol_version: ProtocolVersion::V1,
        parameters,
        authority: genesis.fields().authority.keys()[0].clone().into(),
        ..genesis.fields().clone()
    };
    let genesis = Genesis::new(fields).unwrap();
    let directories = (0..4).map(|index| format!("validators/{index}/"));
    for directory in directories.chain([String::new()]) {
        let path = format!("{directory}genesis.json");
        network
            .workspace
            .write_file(&path, serde_json::to_vec(&genesis).unwrap());
    }
    network.start_validators();
    network
}

#[test]
fn upgrade_accepts_the_fixed_parameters_and_keeps_the_account_limit() {
    for max_clock_skew_ms in [50, 60_000] {
        let network = start_version_1_network(Parameters {
            block_interval_ms: 50,
            max_clock_skew_ms,
            ..Parameters::default()
        });
        let upgrade = format!("--protocol-version {}", ProtocolVersion::LATEST);
        let approvals =
            network.approve_proposal(&format!("{upgrade} --parameter max_accounts=1000"));
        network.workspace.assert_failure(
            &format!("governance submit proposal.json {}", approvals.join(" ")),
            "max_accounts 1000 is below the 1001 existing accounts",
        );
        network.change_membership(&upgrade);
        assert_eq!(network.read_validators().parameters().max_accounts, 1 << 28);
        network.change_membership("--parameter view_timeout_ms=900");
        assert_eq!(network.prove_new_transfer("new.proof")["epoch"], 2);
        network.workspace.assert_failure(
            "governance propose --parameter view_timeout_ms=20000",
            "batches would expire",
        );
    }
}

#[test]
fn moves_a_version_1_network_to_version_2() {
    let parameters = Parameters {
        block_interval_ms: 50,
        checkpoint_interval_blocks: 16,
        checkpoint_delay_blocks: 4,
        ..Parameters::default()
    };
    let mut network = start_version_1_network(parameters);
    let load = Load::start(&network, 1000);
    network.rotate_keys(0);
    network.prove_new_transfer("old.proof");
    network.workspace.assert_failure(
        "governance propose --parameter block_interval_ms=60",
        "add --protocol-version 6",
    );

    network.change_membership("--protocol-version 2 --parameter max_accounts=5000");
    let expected = Protocol {
        version: ProtocolVersion::V2,
        parameters: Parameters {
            max_accounts: 5000,
            term_duration_ms: 60_000,
            ..parameters
        },
    };
    assert_eq!(network.read_validators().fields().protocol, expected);
    network.prove_new_transfer("new.proof");
    network.verify_proof("old.proof");
    load.finish();

    network.cluster.kill_validator(3);
    std::fs::remove_dir_all(network.cluster.layout().get_data_directory(3)).unwrap();
    network.cluster.start_validator(3).unwrap();
    network.cluster.restart_validator(1).unwrap();
    for index in [1, 3] {
        network.wait_until_voting(index, 2);
        wait_until_auditable(&network, index, 2);
    }
}

#[test]
fn refuses_parameters_that_cannot_apply() {
    let network = Network::run_ceremony(1, Parameters::default());
    let workspace = &network.workspace;
    let genesis: Genesis = read_json(&workspace.get_path("genesis.json")).unwrap();
    write_json(
        &workspace.get_path("validators.json"),
        genesis.validator_set(),
    )
    .unwrap();
    for (arguments, expected) in [
        (
            "--parameter batch_ttl_ms=90000",
            "batch_ttl_ms is fixed at genesis",
        ),
        (
            "--parameter block_interval_ms=60001",
            "outside the range 0 to 60000",
        ),
        (
            "--parameter max_block_bytes=1000",
            "max_block_bytes 1000 is outside the range",
        ),
        (
            "--parameter block_interval=50",
            "unknown field `block_interval`",
        ),
        (
            "--parameter max_accounts=1 max_accounts=2",
            "more than once",
        ),
        ("--parameter block_interval_ms=400", "keeps the protocol"),
        (
            "--parameter view_timeout_ms=10",
            "honest leaders would time out",
        ),
        ("--parameter view_timeout_ms=20000", "batches would expire"),
        ("--protocol-version 1", "below the minimum 6"),
        (
            "--protocol-version 7",
            "outside the range 1 to 6 that this build supports",
        ),
    ] {
        workspace.assert_failure(&format!("governance propose {arguments}"), expected);
    }
    workspace.run_command("governance propose --parameter view_timeout_ms=900");
    let review = workspace.run_command("governance show proposal.json");
    assert!(
        review.starts_with("CHANGE view_timeout_ms from 600 to 900\n"),
        "{review}"
    );
    let review = workspace.run_command(
        "governance propose --profile high-throughput --parameter block_interval_ms=50 -o profile.json",
    );
    for change in [
        "block_interval_ms from 400 to 50",
        "max_block_bytes from 4194304 to 12582912",
        "max_block_transfers from 4000 to 32000",
    ] {
        assert!(review.contains(change), "{review}");
    }
}

#[test]
fn validator_stops_before_an_epoch_of_an_unsupported_version() {
    let mut network = Network::run_ceremony(1, Parameters::default());
    network.start_validators();
    let validators = network.read_validators();
    let protocol = Protocol {
        version: ProtocolVersion(7),
        parameters: *validators.parameters(),
    };
    let proposal = MembershipProposal {
        protocol: Some(protocol),
        ..MembershipProposal::new(&validators)
    };
    let key = read_secret_key(&network.workspace.get_path("administration-0.key")).unwrap();
    let approval = Approval::sign(&proposal, ValidatorId(0), &key);
    let change = ValidatorChange::assemble_membership(proposal, vec![approval]);
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let client = Client::from_config_file(network.workspace.get_path("client.toml")).unwrap();
    // The validator can stop before it answers.
    runtime.spawn(async move {
        let batch = change
            .build_batch(client.generate_batch_id().await.unwrap())
            .unwrap();
        client.submit_batch(&batch).await
    });
    for start_count in 1..=2 {
        wait_until("the validator stops", || !network.cluster.is_running(0));
        assert_eq!(network.cluster.get_exit_status(0).unwrap().code(), Some(65));
        let log = std::fs::read_to_string(network.cluster.layout().get_log_file(0)).unwrap();
        let message = "cannot execute epoch 1: protocol_version 7 is outside the range 1 to 6";
        assert!(log.matches(message).count() >= start_count, "{log}");
        network.cluster.start_validator(0).unwrap();
    }
}
