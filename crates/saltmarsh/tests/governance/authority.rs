//! The authority's quorum and suspensions, while participant 0 pays.

use saltmarsh_types::Parameters;

use crate::load::Load;
use crate::network::Network;
use crate::workspace::PROGRAM;
use crate::{start_network, wait_until_auditable};

/// Proposes `action` as `NAME.json`, approves it with `keys`, and returns the command that submits it.
fn approve_action(network: &Network, name: &str, action: &str, keys: &[&str]) -> String {
    let workspace = &network.workspace;
    let height = &workspace.run_json("transfer --from 0 --to 1 --amount 1")["height"];
    workspace.run_command(&format!(
        "authority propose {action} -o {name}.json --min-height {height}"
    ));
    let approvals = keys.iter().map(|key| {
        workspace.run_command(&format!(
            "authority approve {name}.json --authority-key {key}.key -o {name}-{key}.json"
        ));
        format!(" {name}-{key}.json")
    });
    format!(
        "authority submit --min-height {height} {name}.json{}",
        String::from_iter(approvals)
    )
}

#[test]
fn quorum_administers_the_ledger_and_validators_replace_it_under_load() {
    const QUORUM: &[&str] = &["authority-0", "authority-2"];
    let mut network = start_network(16);
    let load = Load::start(&network, 1000);
    let workspace = &network.workspace;
    for name in ["bank", "offline", "next-0", "next-1"] {
        workspace.run_command(&format!("key generate --output {name}.key"));
    }
    let config = String::from_utf8(workspace.read_file("client.toml")).unwrap();
    let identity = "participant = 0\nkey_file = 'payer.key'";
    workspace.write_file(
        "bank.toml",
        config.replace(identity, "participant = 2\nkey_file = 'bank.key'"),
    );
    workspace.write_file(
        "single.toml",
        config.replace(identity, "key_file = 'authority-0.key'"),
    );
    let execute = |name, action| {
        workspace.run_json(&approve_action(&network, name, action, QUORUM))["height"].clone()
    };

    workspace.assert_error(
        "open-accounts --owner 0 --config single.toml",
        4,
        "need approvals",
    );
    execute("register", "register --name Bank --public-key bank.key.pub");
    execute("open", "open-accounts --owner 2");
    let issue = approve_action(
        &network,
        "issue",
        "issue --account 1001 --amount 1250",
        QUORUM,
    );
    assert!(
        workspace
            .run_command("authority show issue.json")
            .contains("12.50 EUR issued to account 1001")
    );
    workspace.assert_failure(
        &issue.replace("authority-2", "authority-0"),
        "approval_count 1 is below",
    );
    workspace.assert_failure(
        &issue.replace("issue-authority-2", "open-authority-2"),
        "open-authority-2.json is invalid",
    );
    workspace.assert_failure(
        "authority approve issue.json --authority-key bank.key",
        "not one of the authority's keys",
    );
    let results = std::thread::scope(|scope| {
        [(); 3]
            .map(|()| scope.spawn(|| workspace.run_json(&issue)))
            .map(|thread| thread.join().unwrap())
    });
    assert!(
        results
            .iter()
            .all(|result| result["batch_id"] == results[0]["batch_id"])
    );
    assert_eq!(
        results
            .iter()
            .filter(|result| result["was_final"] == false)
            .count(),
        1
    );
    network.wait_for_validator_height(0, &results[0]["height"]);
    // One validator could name the batch of another proposal with the same content.
    let sections = Vec::from_iter(config.split("[[endpoint]]").take(2));
    workspace.write_file("one-endpoint.toml", sections.join("[[endpoint]]"));
    let output = workspace.run_expecting(&format!("{issue} --config one-endpoint.toml"), 4);
    assert!(String::from_utf8_lossy(&output.stderr).contains("cannot confirm a validator's claim"));

    // Two validators that lag would refuse a batch that depends on `result`.
    let wait_for_validators = |result: &serde_json::Value| {
        (0..4).for_each(|index| network.wait_for_validator_height(index, &result["height"]));
    };
    let set_key = "participant set-offline-key --public-key offline.key.pub --config bank.toml";
    wait_for_validators(&workspace.run_json(set_key));
    workspace.run_expecting(
        "participant set-offline-key --public-key next-0.key.pub --config bank.toml",
        3,
    );
    let suspension =
        workspace.run_json("participant suspend --offline-key offline.key --config bank.toml");
    let resume = approve_action(&network, "resume", "resume --participant 2", QUORUM);
    let pay = "transfer --from 1001 --to 1 --amount 250 --config bank.toml";
    wait_for_validators(&suspension);
    workspace.assert_error(pay, 4, "participant 2 is suspended");
    for (result, signer, expected) in [
        (&suspension, "offline:2", "suspension of participant 2"),
        (
            &results[0],
            "authority",
            "1250 minor units issued to account 1001",
        ),
    ] {
        let id = result["batch_id"].as_str().unwrap();
        workspace.run_command(&format!(
            "proof batch {id} --participant {signer} --output {id}.proof"
        ));
        let report = workspace.run_command(&format!("verify {id}.proof --genesis genesis.json"));
        assert!(report.contains(expected), "{report}");
    }
    wait_for_validators(&workspace.run_json(&resume));
    workspace.run_command(pay);

    let outdated = approve_action(
        &network,
        "outdated",
        "issue --account 1001 --amount 1",
        QUORUM,
    );
    let height = network.change_membership(
        "--authority-threshold 2 --authority-keys next-0.key.pub next-1.key.pub",
    );
    for index in 0..4 {
        network.wait_for_validator_height(index, &height.into());
    }
    workspace.assert_failure(&outdated, "authority_revision 0; the current one is 1");
    assert_eq!(workspace.run_json(&issue)["was_final"], true);
    workspace.run_command(&approve_action(
        &network,
        "redeem",
        "redeem --account 1001 --amount 400",
        &["next-0", "next-1"],
    ));

    // With validator 3 stopped, every block needs the vote of a validator that started without state.
    network.add_validator("");
    network.cluster.kill_validator(3);
    let redeem = approve_action(
        &network,
        "last",
        "redeem --account 1001 --amount 1",
        &["next-0", "next-1"],
    );
    let height = &network.workspace.run_json(&redeem)["height"];
    let account = network
        .workspace
        .run_json(&format!("balance 1001 --min-height {height}"));
    assert_eq!(account["balance"], "599");
    load.finish();
    wait_until_auditable(&network, 0, 2);
}

/// Both usually wait for the same block. The one that executes cancels the other.
#[test]
fn submission_fails_as_soon_as_a_replacement_of_the_authority_cancels_it() {
    let mut network = Network::run_ceremony(1, Parameters::default());
    network.start_validators();
    let action = "set-keys --threshold 2 --public-keys authority-0.key.pub authority-1.key.pub";
    let children = ["first", "second"]
        .map(|name| approve_action(&network, name, action, &["authority-0", "authority-2"]))
        .map(|command| {
            std::process::Command::new(PROGRAM)
                .args(command.split(' '))
                .env_remove("SALTMARSH_CONFIG")
                .current_dir(network.workspace.get_path(""))
                .stdout(std::process::Stdio::null())
                .stderr(std::process::Stdio::piped())
                .spawn()
                .unwrap()
        });
    let mut outputs = children.map(|child| child.wait_with_output().unwrap());
    outputs.sort_by_key(|output| output.status.code());
    let message = String::from_utf8_lossy(&outputs[1].stderr);
    let exit_codes = outputs.each_ref().map(|output| output.status.code());
    assert_eq!(exit_codes, [Some(0), Some(1)], "{message}");
    assert!(
        message.contains("authority_revision 0; the current one is 1"),
        "{message}"
    );
}

#[test]
fn second_proposal_does_not_repeat_a_transfer_with_a_reference() {
    const REFERENCE: &str = "4f8e1c1e-6a52-4d0b-9a57-0c2f6f1b7a11";
    const QUORUM: &[&str] = &["authority-0", "authority-2"];
    let network = start_network(16);
    let workspace = &network.workspace;
    let approve_issuance = |name, amount: u64| {
        let action = format!("issue --account 5 --amount {amount} --reference {REFERENCE}");
        approve_action(&network, name, &action, QUORUM)
    };
    let first = approve_issuance("first", 1250);
    let batch_id = workspace.run_json(&first)["batch_id"].clone();
    workspace.assert_failure(
        &approve_issuance("second", 1250),
        batch_id.as_str().unwrap(),
    );
    assert_eq!(workspace.run_json(&first)["batch_id"], batch_id);
    workspace.run_json(&approve_issuance("other-amount", 1251));
    let feed = workspace.run_command("feed --account 5 --json");
    assert_eq!(feed.lines().count(), 2, "{feed}");
}
