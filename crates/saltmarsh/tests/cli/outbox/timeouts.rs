//! Single payments that reach `--timeout-s`.

use std::time::{Duration, Instant};

use super::*;
use crate::support::STATE_DIRECTORY;

/// How long the outbox waits for a locked record if nothing cancels it.
const RECORD_LOCK_TIMEOUT: Duration = Duration::from_secs(120);

#[tokio::test(flavor = "multi_thread")]
async fn the_timeout_ends_a_payment_whose_record_is_locked() {
    let network = Network::start(1);
    network.get_json(&format_transfer(0));
    let mut paths = list_files(&network.get_path(STATE_DIRECTORY)).into_iter();
    let record_path = paths.find(|path| path.to_string_lossy().ends_with(".record.sqlite"));
    let connection = rusqlite::Connection::open(record_path.unwrap()).unwrap();
    connection.execute_batch("BEGIN IMMEDIATE").unwrap();
    let started_at = Instant::now();
    let output = network.run_command(&format!("{} --timeout-s 3", format_transfer(1)));
    assert!(started_at.elapsed() < RECORD_LOCK_TIMEOUT, "{output:?}");
    output.assert_result(4, "--timeout-s");
    drop(connection);
    network.get_json(&format_transfer(1));
    assert_paid_once(&network, 2).await;
}

#[test]
#[should_panic(expected = "a settled hold exits with 1")]
fn repeating_a_settled_hold_during_an_outage_reports_no_failure() {
    let mut network = Network::start(1);
    let hold = format!("{} --hold --deadline-in-s 55", format_transfer(0));
    let output = super::hold_commands::run_with_payee(&network, &hold, |cursor| {
        network.get_json(&format!(
            "hold accept {cursor} --config participants/2.toml"
        ));
    });
    output.assert_result(0, "");
    network.cluster.stop_all();
    let output = network.run_command(&format!("{hold} --timeout-s 1"));
    assert_ne!(output.exit_code, 1, "a settled hold exits with 1");
}
