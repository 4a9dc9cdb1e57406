//! A file that an earlier release began is compared with the payments since its start.

use std::fs;
use std::time::SystemTime;

use saltmarsh_client::{BatchId, generate_batch_id};
use saltmarsh_types::testing::build_transfer;

use crate::earlier_files::{HEADER, pay_rows, write_lines};
use crate::edited_files::generate_later_time;
use crate::equal_files::pay_on_host;
use crate::file_sequences::{MONTH, downgrade_journal, set_modification_time};
use crate::old_journals::{encode_journal, format_signed_record};
use crate::payment_files::assert_paid_amount;
use crate::repeated_files::start_file;
use crate::sdk::load_participant;
use crate::support::{Network, STATE_DIRECTORY};

const ROW: &str = "0,700,1,,Invoice 17,";
const PATH: &str = "a/payments.csv";

/// Leaves `PATH` as release 0.3.0 does if it has sent nothing.
fn start_old_file(network: &Network) {
    start_file(network, PATH, ROW);
    downgrade_journal(network, &network.get_path(PATH));
}

/// Pays a copy of `PATH` with the state directory `host_name`, and asserts that `PATH` does not resume.
fn assert_refusal_after_copy(network: &Network, host_name: &str) {
    generate_later_time(network);
    pay_on_host(network, host_name, "b/payments.csv", ROW).assert_result(0, "");
    for _ in 0..2 {
        let output = network.run_command(&format!("transfer --file {PATH}"));
        output.assert_result(1, "1 rows may be paid already");
        set_modification_time(&network.get_path(PATH), SystemTime::now() + MONTH);
    }
    assert_paid_amount(network, 1);
    pay_rows(network, &format!("{PATH} --allow-duplicate"), ROW).assert_result(0, "");
    assert_paid_amount(network, 2);
}

#[test]
fn does_not_resume_a_file_of_release_0_3_0_whose_copy_was_paid() {
    for host_name in ["host", STATE_DIRECTORY] {
        let network = Network::start(1);
        start_old_file(&network);
        assert_refusal_after_copy(&network, host_name);
    }
}

#[test]
fn does_not_resume_a_file_of_release_0_2_0_whose_copy_was_paid() {
    let network = Network::start(1);
    let (participant, transfers) = (load_participant(&network, 0), [build_transfer(0, 700, 1)]);
    let batch_id = BatchId::new(generate_batch_id().timestamp_ms() - 86_400_000, [0; 10]);
    let batch = participant.sign_transfers(batch_id, &transfers);
    let journal = encode_journal(
        &participant,
        &transfers,
        &format_signed_record(&batch.unwrap()),
    );
    write_lines(&network, PATH, &format!("{HEADER}|{ROW}"));
    fs::write(network.get_path(&format!("{PATH}.journal")), journal).unwrap();
    assert_refusal_after_copy(&network, "host");
}

#[test]
fn resumes_a_file_of_release_0_3_0_whose_equal_predecessor_was_paid_before_it() {
    let network = Network::start(1);
    pay_on_host(&network, "host", "b/payments.csv", ROW).assert_result(0, "");
    generate_later_time(&network);
    start_file(&network, &format!("{PATH} --allow-duplicate"), ROW);
    downgrade_journal(&network, &network.get_path(PATH));
    let output = network.run_command(&format!("transfer --file {PATH}"));
    output.assert_result(0, "");
    assert_paid_amount(&network, 2);
}

/// Copies the directory of `PATH` with new file times, as `cp -r` does, and returns the input's new path.
fn copy_without_times(network: &Network) -> &'static str {
    generate_later_time(network);
    let output_directory = network.get_path("c");
    fs::create_dir(&output_directory).unwrap();
    for entry in fs::read_dir(network.get_path("a")).unwrap() {
        let entry = entry.unwrap();
        let bytes = fs::read(entry.path()).unwrap();
        fs::write(output_directory.join(entry.file_name()), bytes).unwrap();
    }
    "c/payments.csv"
}

/// The journal has no time or height, so the directory equals that of the next test.
#[test]
#[should_panic(expected = "the row was paid twice")]
fn does_not_resume_a_file_of_release_0_3_0_that_lost_its_times_after_its_copy_was_paid() {
    let network = Network::start(1);
    start_old_file(&network);
    generate_later_time(&network);
    pay_on_host(&network, "host", "b/payments.csv", ROW).assert_result(0, "");
    let path = copy_without_times(&network);
    let output = network.run_command(&format!("transfer --file {path}"));
    if output.exit_code == 0 {
        assert_paid_amount(&network, 2);
        panic!("the row was paid twice");
    }
    output.assert_result(1, "1 rows may be paid already");
    assert_paid_amount(&network, 1);
}

#[test]
fn resumes_a_file_of_release_0_3_0_that_lost_its_times_after_its_equal_predecessor_was_paid() {
    let network = Network::start(1);
    pay_on_host(&network, "host", "b/payments.csv", ROW).assert_result(0, "");
    generate_later_time(&network);
    start_file(&network, &format!("{PATH} --allow-duplicate"), ROW);
    downgrade_journal(&network, &network.get_path(PATH));
    let path = copy_without_times(&network);
    let output = network.run_command(&format!("transfer --file {path}"));
    output.assert_result(0, "");
    assert_paid_amount(&network, 2);
}
