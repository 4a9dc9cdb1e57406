//! The files and reports that commands write.

use std::fs;

use crate::support::{INITIAL_BALANCE, Network, build_command, collect_output};

#[test]
fn an_output_replaces_only_an_empty_file_or_an_output_of_its_kind() {
    let network = Network::start(1);
    let key = "--administration-key administration/0.key";
    let commands = [
        ("transfer --from 0 --to 700 --amount 1 --proof", "proof.bin"),
        ("proof block 1 --output", "block.bin"),
        ("export chain --output", "chain.bin"),
        ("export validators --output", "validators.json"),
        (
            "validator request update --new-keys --config validators/0/node.toml --output",
            "request.json",
        ),
        (
            &format!("validator sign request.json {key} --output"),
            "update.json",
        ),
    ];
    fs::write(
        network.get_path("payments.csv"),
        "payer,payee,amount\n1,701,0.01\n",
    )
    .unwrap();
    network.get_json("transfer --file payments.csv --run-id first --expect-total 0.01");
    let assert_preserved = |command: &str, name: &str| {
        let contents = fs::read(network.get_path(name)).unwrap();
        let output = network.run_command(&format!("{command} {name}"));
        output.assert_result(1, "choose another output path");
        assert_eq!(fs::read(network.get_path(name)).unwrap(), contents);
    };
    std::os::unix::fs::symlink("administration/0.key", network.get_path("link")).unwrap();
    for (command, output_name) in commands {
        fs::write(network.get_path(output_name), "").unwrap();
        for _ in 0..2 {
            let output = network.run_command(&format!("{command} {output_name}"));
            output.assert_result(0, "");
        }
        for name in [
            "administration/0.key",
            "link",
            "operator.token",
            "client.toml",
            "genesis.json",
            "payments.csv",
            "payments.results.csv",
        ] {
            assert_preserved(command, name);
        }
    }
    assert_preserved(commands[5].0, "request.json");
    assert_preserved(commands[2].0, "proof.bin");
    assert_eq!(network.get_balance(700), INITIAL_BALANCE + 2);
}

#[test]
fn an_operation_that_settled_exits_with_5_if_its_report_cannot_be_written() {
    let network = Network::start(1);
    for arguments in [
        "open-accounts --owner 0 --config authority.toml",
        "participant require-guards",
    ] {
        let mut command = build_command(network.directory.path(), arguments);
        command.stdout(fs::File::create("/dev/full").unwrap());
        collect_output(&mut command).assert_result(5, "the operation settled");
    }
}

#[test]
fn a_claim_can_name_an_offline_signer() {
    let batch = "offline:0:00000000-0000-7000-8000-000000000000";
    let output = Network::start(1).run_command(&format!(
        "proof bundle --batch {batch} --transfer {batch}:0"
    ));
    output.assert_result(1, "no final batch has participant 2147483648");
}
