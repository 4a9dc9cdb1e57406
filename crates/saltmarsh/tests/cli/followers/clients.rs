//! What clients get from a follower.

use std::fs;

use futures_util::future::join_all;
use saltmarsh_api::files::{ClientFile, EndpointEntry};
use saltmarsh_client::{Client, ClientOptions, Participant};
use saltmarsh_types::{AccountId, Outcome, ParticipantId, Transfer, ValidatorId};

use super::{PAYEE, Testbed};
use crate::support::{EXPIRING_HOLD_TIMEOUT, wait_until};

impl Testbed {
    fn edit_client_file(&self, edit: impl FnOnce(&mut ClientFile)) {
        let path = self.followers.layout().get_follower_client_file(0);
        let mut file = ClientFile::read(&path).unwrap();
        edit(&mut file);
        file.write(&path).unwrap();
    }
}

#[test]
fn bank_pays_and_reads_through_the_second_of_two_chained_followers() {
    let mut testbed = Testbed::start_chain();
    let run_command = |arguments: &str| testbed.run_command(1, arguments);

    let payment = format!("transfer --from 0 --to {PAYEE} --amount 1 --reference invoice-1 --json");
    let height = run_command(&payment).parse_json(0)["height"]
        .as_u64()
        .unwrap();
    assert_eq!(run_command(&payment).parse_json(0)["height"], height);
    assert_eq!(testbed.network.count_transfers(2, height), 1);
    run_command(&format!("balance {PAYEE}")).assert_result(0, "1000.01 EUR");
    run_command("find invoice-1").assert_result(0, &height.to_string());
    run_command("feed --participant 0").assert_result(0, &format!("{height}:0"));
    // The feed's proof ends with a head, which only an executing node has.
    for subject in ["feed 0", "statement 0"] {
        let end_height = height + 2;
        wait_until(|| {
            run_command(&format!("proof {subject} --to-height {end_height}")).exit_code == 0
        });
        let report = (testbed.network).get_json("verify proof.bin --genesis genesis.json");
        assert_eq!(report["receipts"][0]["height"], height);
    }
    let status = run_command("status --json").parse_json(0);
    assert_eq!(status["follower"]["connected_source_count"], 1);
    assert_eq!(testbed.get_gauge(0, "connected_followers"), Some(1));

    testbed.network.cluster.pause_validator(0);
    testbed.wait_until_unready(1, "no connected source serves clients");
    assert!(testbed.get_gauge(1, "follower_lag_milliseconds") > Some(0));
    testbed.network.cluster.resume_validator(0);
    testbed.assert_transfers(1, &[height, testbed.network.settle_transfer()]);
}

#[test]
fn follower_forwards_streams_past_a_stopped_source() {
    const BATCH_COUNT: u64 = 500;
    let mut testbed = Testbed::start(&[0, 1]);
    let file = ClientFile::read(&testbed.followers.layout().get_follower_client_file(0)).unwrap();
    let generated = &testbed.network.generated;
    let (genesis, key) = (
        generated.genesis.clone(),
        generated.participant_keys[0].clone(),
    );
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let _guard = runtime.enter();
    let client = Client::new(genesis, ClientOptions::from_file(&file).unwrap()).unwrap();
    let participant = Participant::new(client, ParticipantId(0), key);
    // One of the two is the subscribed source.
    for index in [0, 1] {
        wait_until(|| testbed.get_gauge(0, "follower_sources") == Some(2));
        testbed.network.cluster.pause_validator(index);
        let transfer = Transfer::new(AccountId(0), AccountId(PAYEE), 1);
        let submissions = (0..BATCH_COUNT).map(|_| participant.send_transfer(transfer.clone()));
        for result in runtime.block_on(join_all(submissions)) {
            assert_eq!(result.unwrap().outcome, Outcome::Settled);
        }
        testbed.network.cluster.resume_validator(index);
    }
    wait_until(|| {
        testbed
            .read_payee(0)
            .is_some_and(|(_, count)| count == 2 * BATCH_COUNT)
    });
    wait_until(|| testbed.get_gauge(0, "mempool_batches") == Some(0));
}

#[test]
fn follower_counts_toward_no_confirmation() {
    let testbed = Testbed::start(&[0]);
    let height = testbed.settle_transfer(0);
    let balance_command = format!("balance {PAYEE} --timeout-s 3");
    let build_endpoint = |validator, url| EndpointEntry {
        validator: ValidatorId(validator),
        url,
        token_file: Some(testbed.network.get_path("operator.token")),
    };

    testbed.edit_client_file(|file| file.confirmation_count = None);
    testbed
        .run_command(0, &format!("block {height}"))
        .assert_result(0, "");
    assert_eq!(testbed.run_command(0, &balance_command).exit_code, 1);

    testbed.edit_client_file(|file| {
        file.confirmation_count = Some(2.try_into().unwrap());
        file.endpoints = vec![build_endpoint(0, None)];
    });
    let output = testbed.run_command(0, "find absent --timeout-s 3");
    output.assert_result(1, "1 validators can confirm the result");

    testbed.edit_client_file(|file| {
        file.endpoints = vec![build_endpoint(1, Some(file.followers.remove(0).url))];
        file.confirmation_count = Some(1.try_into().unwrap());
    });
    (testbed.run_command(0, &balance_command)).assert_result(1, "list it as [[follower]]");
}

#[test]
fn source_reloads_its_list_of_followers() {
    let testbed = Testbed::start(&[0]);
    let directory = testbed.sources[0].get_follower_directory();
    fs::write(directory.join("damaged.pub"), "ml-dsa-44:00").unwrap();
    fs::rename(directory.join("0.pub"), directory.join("0.revoked")).unwrap();
    testbed.wait_until_unready(0, "list this follower's public key");
    let height = testbed.network.settle_transfer();
    assert!(testbed.get_gauge(0, "executed_height").unwrap() < height);
    fs::rename(directory.join("0.revoked"), directory.join("0.pub")).unwrap();
    testbed.assert_transfers(0, &[height]);
    let log = fs::read_to_string(testbed.network.generated.layout.get_log_file(0)).unwrap();
    assert_eq!(log.matches("damaged.pub").count(), 1);
}

#[test]
fn commands_name_a_wrong_role_and_a_missing_key() {
    let mut testbed = Testbed::generate(1, |_| {});
    testbed.add_follower(&[0]);
    let network = &testbed.network;
    fs::remove_file(network.get_path("followers/0/keys/replication.key")).unwrap();
    for (arguments, expected_text) in [
        ("node --config followers/0/node.toml", "saltmarsh follow"),
        (
            "follow --config validators/0/node.toml",
            "has no [[source]]",
        ),
        (
            "follow --config followers/0/node.toml",
            "saltmarsh key generate",
        ),
    ] {
        network
            .run_command(arguments)
            .assert_result(78, expected_text);
    }
}

#[test]
fn bank_opens_a_session_at_a_follower() {
    let testbed = Testbed::start(&[0]);
    testbed.edit_client_file(|file| file.followers[0].token_file = None);
    let payment = format!("transfer --from 0 --to {PAYEE} --amount 1");
    testbed.run_command(0, &payment).assert_result(0, "SETTLED");
    let output = testbed.run_command(0, &format!("balance {PAYEE}"));
    output.assert_result(1, "forbidden");
}

#[test]
fn outbox_pays_and_holds_through_one_untrusted_follower() {
    let testbed = Testbed::start(&[0]);
    testbed.edit_client_file(|file| file.confirmation_count = None);
    let pay =
        |number: u32| format!("transfer --from 0 --to {PAYEE} --amount 1 --reference INV-{number}");
    // Another host has paid this one.
    let height = testbed.network.get_json(&pay(0))["height"].clone();
    fs::remove_dir_all(testbed.network.get_path(crate::support::STATE_DIRECTORY)).unwrap();
    let run_command = |arguments: String| testbed.run_command(0, &format!("{arguments} --json"));
    assert_eq!(run_command(pay(0)).parse_json(0)["height"], height);
    let timeout_s = EXPIRING_HOLD_TIMEOUT.as_secs();
    let hold = format!("{} --hold --deadline-in-s {timeout_s}", pay(1));
    let expired = run_command(hold).parse_json(3);
    assert_eq!(expired["hold"]["outcome"], "deadline_passed");
    assert_eq!(run_command(pay(1)).parse_json(3)["already_rejected"], true);
    assert_eq!(
        run_command("hold list".into()).parse_json(0)["holds"],
        serde_json::json!([])
    );
    let paid = run_command(pay(1) + " --retry-rejected").parse_json(0);
    testbed.assert_transfers(
        0,
        &[height.as_u64().unwrap(), paid["height"].as_u64().unwrap()],
    );
}

#[test]
#[should_panic(expected = "the follower is ready")]
fn follower_is_not_ready_while_its_only_source_refuses_batches() {
    let mut testbed = Testbed::generate(1, |_| {});
    testbed.add_follower(&[0]);
    let path = testbed.network.generated.layout.get_node_config_file(0);
    let mut config = saltmarsh_node::NodeConfig::load(&path).unwrap();
    config.storage.min_free_bytes = 1 << 50;
    config.save(&path).unwrap();
    testbed.network.cluster.start_all().unwrap();
    testbed.followers.start_all().unwrap();
    wait_until(|| {
        let response = testbed.send_request(0, "/health/ready");
        response.is_some_and(|(status, body)| {
            assert_ne!(status, 200, "the follower is ready");
            body.contains("low_disk_space")
        })
    });
}
