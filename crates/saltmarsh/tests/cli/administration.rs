//! Participants, accounts and the money supply on a running network.

use std::fs;

use saltmarsh_api::files::ClientFile;
use saltmarsh_api::paths;

use crate::outbox::omission::{forward_request, start_proxy};
use crate::support::{INITIAL_BALANCE, Network};

#[test]
fn onboards_a_participant_and_rotates_its_key() {
    let network = Network::start(1);
    let run_as = |signer: &str, arguments: &str| {
        network.run_command(&format!("{arguments} --config {signer}.toml"))
    };
    for (name, scheme) in [("old", "falcon-512"), ("new", "ml-dsa-44")] {
        network
            .run_command(&format!(
                "key generate --output {name}.key --scheme {scheme}"
            ))
            .assert_result(0, ".key.pub");
        let config =
            format!("genesis_file = 'genesis.json'\nparticipant = 4\nkey_file = '{name}.key'");
        fs::write(
            network.directory.path().join(format!("{name}.toml")),
            config,
        )
        .unwrap();
    }
    network
        .run_command("key generate --output old.key")
        .assert_result(1, "File exists");
    let transfer = "transfer --from 1001 --to 0 --amount 100";
    run_as("old", transfer).assert_result(4, "unknown_signer");

    run_as(
        "authority",
        "participant register --name Harbour --public-key old.key.pub",
    )
    .assert_result(0, "Registered participant 4");
    run_as("authority", "open-accounts --owner 4 --count 3")
        .assert_result(0, "accounts 1000 to 1002");
    run_as("authority", "issue --account 1001 --amount 5000")
        .assert_result(0, "50.00 EUR issued to account 1001");
    run_as("old", transfer).assert_result(0, "SETTLED");
    let rotation = "participant rotate-key --public-key new.key.pub";
    run_as("old", &format!("{rotation} --secret-key absent.key"))
        .assert_result(1, "requires a signature of the new key");
    run_as("old", &format!("{rotation} --secret-key old.key"))
        .assert_result(1, "old.key is not the secret key of --public-key");
    run_as("old", rotation).assert_result(0, "Replaced the key of participant 4");
    run_as("old", transfer).assert_result(4, "invalid_signature");
    run_as("new", transfer).assert_result(0, "SETTLED");
    run_as("authority", "redeem --account 1001 --amount 800").assert_result(0, "SETTLED");

    assert_eq!(network.get_balance(1001), 4000);
    assert_eq!(
        network.get_json("supply")["total"],
        (1000 * INITIAL_BALANCE + 4200).to_string()
    );
    assert_eq!(
        network.get_json("participant show 4")["public_key"],
        network.run_command("key public new.key").stdout.trim()
    );
}

#[test]
fn rejects_administration_by_a_participant() {
    let network = Network::start(1);
    network
        .run_command("key generate --output other.key")
        .assert_result(0, "");
    for arguments in [
        "issue --account 0 --amount 1",
        "redeem --account 0 --amount 1",
        "open-accounts --owner 0",
        "participant register --name Other --public-key other.key.pub",
        "participant rotate-key --participant 1 --public-key other.key.pub",
    ] {
        network.run_command(arguments).assert_result(3, "");
    }
    network
        .run_command("participant register --name Other --public-key other.key")
        .assert_result(1, "not a public key file");
    assert_eq!(network.get_balance(0), INITIAL_BALANCE);
}

#[test]
fn rotates_the_key_of_the_authority() {
    let network = Network::start(1);
    network
        .run_command("key generate --output new.key")
        .assert_result(0, "");
    fs::write(
        network.get_path("new.toml"),
        "genesis_file = 'genesis.json'\nkey_file = 'new.key'",
    )
    .unwrap();
    let rotate = "participant rotate-key --public-key new.key.pub --config authority.toml";
    network
        .run_command(rotate)
        .assert_result(1, "--participant authority");
    network
        .run_command(&format!("{rotate} --participant authority"))
        .assert_result(0, "Replaced the key of the authority");
    let issue = "issue --account 0 --amount 1 --config";
    network
        .run_command(&format!("{issue} authority.toml"))
        .assert_result(4, "invalid_signature");
    network.get_json(&format!("{issue} new.toml"));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn operation_with_a_lost_response_names_the_command_that_resolves_it() {
    let network = Network::start(1);
    let mut file = ClientFile::read(&network.get_path("authority.toml")).unwrap();
    let genesis = saltmarsh_client::read_genesis(&file.genesis_file).unwrap();
    let validator_url = genesis.validator_set().members()[0].api_url.clone();
    let lose_batch_responses = move |request: http::Request<_>| {
        let is_lost = request.uri().path().starts_with(paths::BATCHES);
        let response = forward_request(validator_url.clone(), request, false);
        async move {
            let response = response.await;
            anyhow::ensure!(!is_lost, "the response is lost");
            response
        }
    };
    file.endpoints[0].url = Some(start_proxy(lose_batch_responses).await);
    file.write(&network.get_path("proxy.toml")).unwrap();
    network
        .run_command("key generate --output bank.key")
        .assert_result(0, "Wrote");
    for command in [
        "open-accounts --owner 0",
        "participant register --name Harbour --public-key bank.key.pub",
    ] {
        let output = network.run_command(&format!("{command} --config proxy.toml --timeout-s 3"));
        output.assert_result(4, "run `saltmarsh batch ");
        let advised_command = output.stderr.split('`').nth(1).unwrap();
        let arguments = advised_command.strip_prefix("saltmarsh ").unwrap();
        network
            .run_command(&format!("{arguments} --config authority.toml"))
            .assert_result(0, "final");
    }
}
