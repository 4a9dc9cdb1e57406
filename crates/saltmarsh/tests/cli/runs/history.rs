//! Runs on a chain whose blocks are pruned or reversed.

use saltmarsh_devnet::NetworkLayout;
use saltmarsh_node::NodeConfig;

use super::testbed::{MONTH_HOURS, Testbed, wait_for_output};
use crate::support::wait_until;

#[test]
fn pays_a_new_run_but_not_an_old_one_after_the_validator_has_pruned() {
    let mut testbed = Testbed::start_with(|spec| {
        spec.parameters.block_interval_ms = 50;
        spec.parameters.checkpoint_interval_blocks = 4;
        spec.parameters.checkpoint_delay_blocks = 2;
    });
    let (paid_row, killed_row) = ("0,700,1,,,", "0,700,2,,,");
    testbed
        .pay_rows("a/1.csv paid", paid_row)
        .assert_result(0, "");
    testbed.release_batches(testbed.kill_run("b/2.csv killed", killed_row));
    testbed
        .pay_rows("a/1.csv paid", paid_row)
        .assert_result(9, "");
    let height = testbed.finalize_block();
    // Pruning starts only now, because each host had to read the other one's payments.
    let config_path = NetworkLayout::new(&testbed.directory).get_node_config_file(0);
    let mut config = NodeConfig::load(&config_path).unwrap();
    config.storage.max_payload_bytes = Some(0);
    config.storage.prune_without_archive = true;
    config.save(&config_path).unwrap();
    testbed.advance_time(1);
    wait_until(|| {
        let feed = testbed.spawn_command("operator", &format!("feed --cursor {height}"));
        wait_for_output(feed).stderr.contains("history_pruned")
    });
    testbed
        .pay_rows("a/2.csv killed", killed_row)
        .assert_result(9, "");
    testbed
        .pay_rows("new/1.csv paid", paid_row)
        .assert_result(1, "--accept-pruned-history");
    let option = format!(
        "--accept-pruned-history {} --allow-duplicate",
        testbed.finalize_block()
    );
    (testbed.pay_rows(&format!("new/3.csv new {option}"), "0,700,4,,,")).assert_result(0, "");
    let account = testbed.run_command("balance 700 --json").parse_json(0);
    assert_eq!(
        account["balance"],
        (crate::support::INITIAL_BALANCE + 7).to_string()
    );
}

#[test]
fn refuses_a_killed_run_after_pruning_despite_the_accepted_height() {
    let (testbed, row) = (Testbed::start(), "0,700,1,,,");
    testbed.release_batches(testbed.kill_run("a/1.csv may", row));
    let options = format!(
        "--accept-pruned-history {} --allow-duplicate",
        testbed.prune_blocks()
    );
    let outputs =
        ["", &options].map(|options| testbed.pay_rows(&format!("a/1.csv may {options}"), row));
    testbed.assert_paid(700, &[1]);
    outputs
        .iter()
        .for_each(|output| output.assert_result(1, "pruned"));
}

#[test]
fn accepts_pruned_history_for_one_invocation_and_one_gap() {
    let (mut testbed, old_row) = (Testbed::start(), "0,700,1,,,");
    testbed
        .pay_rows("a/1.csv old", old_row)
        .assert_result(0, "");
    let option = format!("--accept-pruned-history {}", testbed.prune_blocks());
    // The declaration is true, but the duplicate check cannot read its window.
    (testbed.pay_rows(&format!("b/1.csv copy {option}"), old_row))
        .assert_result(1, "--allow-duplicate");
    testbed.advance_time(MONTH_HOURS);
    (testbed.pay_rows(&format!("b/2.csv new {option}"), "0,700,2,,,")).assert_result(0, "");
    testbed
        .pay_rows("b/1.csv old", old_row)
        .assert_result(1, "--accept-pruned-history");
    testbed
        .pay_rows("a/3.csv later", "0,700,4,,,")
        .assert_result(0, "");
    testbed.prune_blocks();
    for option in [&option, "--accept-pruned-history 999999999"] {
        let output = testbed.pay_rows(
            &format!("b/3.csv later --allow-duplicate {option}"),
            "0,700,4,,,",
        );
        output.assert_result(1, "pruned");
    }
    testbed.assert_paid(700, &[1, 2, 4]);
}

#[test]
fn reads_the_available_blocks_below_the_accepted_height() {
    let testbed = Testbed::start();
    testbed
        .pay_rows("a/1.csv old", "0,700,1,,,")
        .assert_result(0, "");
    testbed.prune_blocks();
    testbed
        .pay_rows("a/2.csv may", "0,700,2,INV-2,,")
        .assert_result(0, "");
    let arguments = format!(
        "b/2.csv june --allow-duplicate --accept-pruned-history {}",
        testbed.finalize_block()
    );
    testbed
        .pay_rows(&arguments, "0,700,2,INV-2,,")
        .assert_result(8, "");
    testbed.assert_paid(700, &[1, 2]);
}

#[test]
fn does_not_report_a_rejection_whose_retry_is_pruned() {
    let (testbed, row) = (Testbed::start(), "1,700,1,,,");
    testbed.drain_account(1);
    testbed.pay_rows("a/1.csv may", row).assert_result(3, "");
    testbed.fund_account(1);
    testbed
        .pay_rows("b/1.csv may --retry-rejected", row)
        .assert_result(0, "");
    let option = format!("--accept-pruned-history {}", testbed.prune_blocks());
    for options in [
        "",
        &option,
        &format!("{option} --retry-rejected --allow-duplicate"),
    ] {
        testbed
            .pay_rows(&format!("a/1.csv may {options}"), row)
            .assert_result(1, "pruned");
    }
    testbed.assert_paid(700, &[1]);
}

#[test]
fn pays_one_of_two_copies_that_two_hosts_with_incomplete_records_send_at_once() {
    let (mut testbed, row) = (Testbed::start(), "0,700,2,,,");
    testbed
        .pay_rows("a/1.csv old", "0,700,1,,,")
        .assert_result(0, "");
    let option = format!("--accept-pruned-history {}", testbed.prune_blocks());
    testbed.advance_time(MONTH_HOURS);
    let arguments = ["b/2.csv first", "c/2.csv second"].map(|prefix| format!("{prefix} {option}"));
    let exit_codes = testbed.pay_together([(&arguments[0], row), (&arguments[1], row)]);
    assert!(matches!(exit_codes, [0, 1] | [1, 0]), "{exit_codes:?}");
    testbed.assert_paid(700, &[1, 2]);
}

#[test]
fn pays_reversed_rows_again_under_the_same_references() {
    let (mut testbed, rows) = (Testbed::start(), "0,700,1,,,|0,700,2,INV-2,,");
    testbed.kill_run("a/1.csv kept", rows);
    testbed.back_up_validator();
    testbed.pay_rows("a/1.csv kept", rows).assert_result(0, "");
    testbed
        .pay_rows("a/2.csv reversed", "0,700,4,,,")
        .assert_result(0, "");
    let reference = testbed.read_results("a/1.csv")[0]["reference"].clone();
    testbed.restart_with_data_loss();
    testbed.assert_paid(700, &[]);
    testbed
        .pay_rows("b/2.csv copy", "0,700,4,,,")
        .assert_result(0, "");
    testbed.pay_rows("a/1.csv kept", rows).assert_result(0, "");
    assert_eq!(testbed.read_results("a/1.csv")[0]["reference"], reference);
    testbed
        .pay_rows("a/2.csv reversed", "0,700,4,,,")
        .assert_result(1, "--allow-duplicate");
    testbed.assert_paid(700, &[1, 2, 4]);
}

#[test]
fn executes_no_batch_of_a_reversed_chain() {
    let (mut testbed, row) = (Testbed::start(), "0,700,1,,,");
    testbed.back_up_validator();
    // The guard is then above the blocks in which the new chain pays the row.
    for _ in 0..30 {
        testbed.finalize_block();
    }
    testbed
        .pay_rows("a/2.csv padding", "0,701,1,,,")
        .assert_result(0, "");
    let batches = testbed.kill_run("a/1.csv may", row);
    let end_height = testbed.finalize_block();
    testbed.restart_with_data_loss();
    // The new chain's log has the length that the guard states.
    testbed.pay_rows("b/1.csv may", row).assert_result(0, "");
    testbed.run_command("transfer --from 0 --to 701 --amount 1 --reference INV-1");
    wait_until(|| testbed.finalize_block() > end_height);
    testbed.release_batches(batches);
    testbed.assert_paid(700, &[1]);
}

#[test]
fn sends_no_row_after_the_reversal_of_its_registration() {
    let mut testbed = Testbed::start_with(|spec| {
        spec.parameters.batch_ttl_ms = 6000;
        spec.parameters.max_clock_skew_ms = 1000;
    });
    testbed.back_up_validator();
    testbed.proxy.hold_batches(1);
    let mut runs = [testbed.spawn_rows("a/2.csv june", "0,701,2,,,")];
    let batches = testbed.wait_for_batches(&mut runs);
    testbed.restart_with_data_loss();
    testbed.release_batches(batches);
    let [output] = runs.map(wait_for_output);
    output.assert_result(4, "");
    testbed.assert_paid(701, &[]);
}

#[test]
fn reports_no_row_as_settled_after_it_has_seen_a_reversal() {
    check_retry_across_a_reversal(Testbed::restart_with_data_loss);
}

/// After 5 s the outbox checks the restart records again, before it compares any block.
#[test]
fn reports_no_row_as_settled_after_it_has_read_a_restart_record() {
    check_retry_across_a_reversal(|testbed| {
        std::thread::sleep(std::time::Duration::from_secs(5));
        testbed.restart_with_data_loss();
    });
}

/// The run then finds neither a reversed payment in the record, nor a new restart record.
#[test]
fn reports_no_row_as_settled_after_another_process_has_corrected_the_record() {
    check_retry_across_a_reversal(|testbed| {
        testbed.restart_with_data_loss();
        (testbed.pay_rows("a/2.csv other", "0,701,5,,,")).assert_result(0, "");
    });
}

fn check_retry_across_a_reversal(restart_network: fn(&mut Testbed)) {
    let (mut testbed, rows) = (Testbed::start(), "0,700,1,,,|1,700,2,,,");
    testbed.drain_account(1);
    testbed.back_up_validator();
    testbed.pay_rows("a/1.csv may", rows).assert_result(3, "");
    testbed.proxy.hold_batches(0);
    let mut runs = [testbed.spawn_rows("a/1.csv may --retry-rejected", rows)];
    let batches = testbed.wait_for_batches(&mut runs);
    testbed.stop_validator();
    restart_network(&mut testbed);
    testbed.release_batches(batches);
    let [output] = runs.map(wait_for_output);
    output.assert_result(4, "restart with data loss");
    assert!(!output.stdout.contains("previously paid"), "{output:?}");
    testbed.assert_paid(700, &[]);
    testbed.assert_statuses("a/1.csv", &["unknown"; 2]);
}
