//! A network that loses final blocks, emulated by restoring the disk of its only validator.

use std::os::unix::fs::PermissionsExt;
use std::process::Command;

use saltmarsh_client::outbox::OutboxError;

use super::*;
use crate::payment_files::assert_paid_amount;
use crate::support::STATE_DIRECTORY;

pub const DATA_DIRECTORY: &str = "validators/0/data";

pub fn copy_directory(network: &mut Network, source: &str, target: &str) {
    network.cluster.stop_all();
    let _ = fs::remove_dir_all(network.get_path(target));
    let mut command = Command::new("cp");
    command
        .args(["-a", source, target])
        .current_dir(&network.directory);
    assert!(command.status().unwrap().success());
    network.start_validators();
}

#[track_caller]
fn assert_already_paid(network: &Network, expected: &[bool]) {
    for (number, &is_paid) in (0..).zip(expected) {
        let report = network.get_json(&format_transfer(number));
        assert_eq!(report["already_paid"], is_paid, "payment {number}");
    }
}

#[tokio::test]
async fn pays_reversed_payments_again_and_finds_those_of_the_new_chain() {
    for version in [ProtocolVersion::V3, ProtocolVersion::V2] {
        let mut network = start_network(1, version);
        assert_already_paid(&network, &[false]);
        copy_directory(&mut network, DATA_DIRECTORY, "backup");
        assert_already_paid(&network, &[true, false]);
        let backup = create_backup(&network.get_path(STATE_DIRECTORY));
        copy_directory(&mut network, "backup", DATA_DIRECTORY);
        // Both chains then count two payments.
        pay_numbers(&open_outbox(&network, "other").await, 2..3).await;
        assert_already_paid(&network, &[true, false, true, false]);
        Damage::Restore.damage_directory(&network.get_path(STATE_DIRECTORY), &backup);
        let receipts = pay_numbers(&open_outbox(&network, STATE_DIRECTORY).await, 0..5).await;
        let entries = assert_paid_once(&network, 5).await;
        let batch_ids = receipts.iter().map(|paid| paid.receipt.batch_key.id);
        assert!(batch_ids.eq(entries.iter().map(|entry| entry.batch_id)));
    }
}

#[test]
fn keeps_the_pruned_payments_below_the_reversed_blocks() {
    let mut network = start_pruning_network(ProtocolVersion::V3);
    wait_for_pruning(&network, &network.get_json(&format_transfer(0))["height"]);
    copy_directory(&mut network, DATA_DIRECTORY, "backup");
    assert_already_paid(&network, &[true, false, false]);
    copy_directory(&mut network, "backup", DATA_DIRECTORY);
    assert_already_paid(&network, &[true, false, false]);
    assert_paid_amount(&network, 6);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_outbox_that_outlives_a_reversal_stops_and_leaves_a_correctable_record() {
    let mut network = start_network(1, ProtocolVersion::V3);
    copy_directory(&mut network, DATA_DIRECTORY, "backup");
    let outbox = open_outbox(&network, STATE_DIRECTORY).await;
    pay_numbers(&outbox, 0..1).await;
    copy_directory(&mut network, "backup", DATA_DIRECTORY);
    network.get_json("transfer --from 0 --to 0 --amount 0");
    let result = outbox.find_payments(&[build_payment(0).reference]).await;
    assert!(
        matches!(result, Err(OutboxError::ChainReplaced { .. })),
        "{result:?}"
    );
    outbox.send_payment(build_payment(0)).await.unwrap_err();
    outbox.close().await.unwrap();
    assert_already_paid(&network, &[false]);
    assert_paid_once(&network, 1).await;
}

#[test]
fn pays_a_payment_again_that_was_reversed_while_block_time_stood_still() {
    let mut network = Network::generate(1, |_| {});
    let (script_path, program) = (
        network.get_path("ahead.sh"),
        env!("CARGO_BIN_EXE_saltmarsh"),
    );
    let script = format!(
        "#!/bin/sh\nexport LD_PRELOAD='/usr/$LIB/faketime/libfaketimeMT.so.1' FAKETIME=+1h \
         DONT_FAKE_MONOTONIC=1\nexec '{program}' \"$@\"\n"
    );
    fs::write(&script_path, script).unwrap();
    fs::set_permissions(&script_path, fs::Permissions::from_mode(0o700)).unwrap();
    network.cluster.set_command(0, script_path, &[""; 0]);
    network.start_validators();
    assert_already_paid(&network, &[false]);
    network.cluster.set_command(0, program, &[""; 0]);
    copy_directory(&mut network, DATA_DIRECTORY, "backup");
    assert_already_paid(&network, &[true, false]);
    let height = network.get_json("transfer --from 0 --to 0 --amount 0")["height"].clone();
    copy_directory(&mut network, "backup", DATA_DIRECTORY);
    let command = format!("balance 0 --min-height {height}");
    wait_until(|| network.run_command(&command).exit_code == 0);
    assert_already_paid(&network, &[true, false]);
    assert_paid_amount(&network, 3);
}
