//! `saltmarsh status`.

use std::time::Duration;

use crate::support::{Network, wait_until};

/// Each of `endpoints` has a validator's ID, and the index of the member whose URL it gets. They
/// have no token, and so the scope `metrics`.
fn write_config(network: &Network, name: &str, endpoints: &[(usize, usize)]) {
    let members = network.generated.genesis.validator_set().members();
    let mut config = String::from("genesis_file = 'genesis.json'\n");
    for &(validator, url_index) in endpoints {
        let url = &members[url_index].api_url;
        config += &format!("[[endpoint]]\nvalidator = {validator}\nurl = '{url}'\n");
    }
    std::fs::write(network.get_path(name), config).unwrap();
}

#[test]
fn checks_every_member_whatever_the_endpoints_are() {
    let mut network = Network::start(4);
    write_config(&network, "one.toml", &[(0, 0)]);
    write_config(&network, "misrouted.toml", &[(1, 1), (2, 2), (3, 0)]);
    wait_until(|| {
        network
            .run_command("status --all --config one.toml")
            .exit_code
            == 0
    });
    network.cluster.kill_validator(3);
    for name in ["one.toml", "misrouted.toml"] {
        let output = network.run_command(&format!(
            "status --all --json --timeout-s 3 --config {name}"
        ));
        output.assert_result(1, "of 4 validators are ready");
        assert!(output.parse_json(1)[3]["error"].is_string());
    }
}

#[test]
fn shows_the_only_validator_that_runs() {
    let mut network = Network::start(4);
    network.count_transfers(0, network.settle_transfer());
    (1..4).for_each(|index| network.cluster.kill_validator(index));
    let max_age_ms = network.generated.genesis.parameters().max_clock_skew_ms + 2_000;
    std::thread::sleep(Duration::from_millis(max_age_ms));
    let output = network.run_command("status");
    output.assert_result(0, "finalized height");
    let output = network.run_command("status --all --json");
    assert!(output.parse_json(1)[0]["finalized_height"].is_u64());
}

#[test]
fn participant_without_urls_sees_the_readiness_of_the_last_running_validator() {
    let mut network = Network::start(4);
    std::fs::copy(
        network.get_path("operator.token"),
        network.get_path("bank.token"),
    )
    .unwrap();
    let mut config = String::from("genesis_file = 'genesis.json'\nparticipant = 0\n");
    for validator in 0..4 {
        config += &format!("[[endpoint]]\nvalidator = {validator}\ntoken_file = 'bank.token'\n");
    }
    std::fs::write(network.get_path("bank.toml"), config).unwrap();
    for index in 1..4 {
        network.cluster.kill_validator(index);
    }
    wait_until(|| network.get_json("status --validator 0")["readiness"] == "stalled");
    for selection in ["--all", "--validator 0"] {
        let arguments = format!("status {selection} --timeout-s 5 --config bank.toml");
        let output = network.run_command(&arguments);
        output.assert_result(1, "stalled");
        output.assert_result(1, "the token was not sent");
    }
}
