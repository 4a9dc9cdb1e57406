//! An invocation that a signal interrupts.

use std::process::{Child, Stdio};

use rustix::process::{Pid, Signal, kill_process};

use super::{COMMAND, RESULTS, assert_paid_amount, read_column, write_payments};
use crate::support::{Network, build_command, wait_until};

fn spawn_run(network: &Network, arguments: &str) -> Child {
    build_command(network.directory.path(), &format!("{COMMAND} {arguments}"))
        .stdout(Stdio::null())
        .stderr(Stdio::piped())
        .spawn()
        .unwrap()
}

#[test]
fn a_signal_leaves_the_open_rows_unknown() {
    const ROW_COUNT: usize = 100_000;
    let network = Network::start(1);
    write_payments(&network, ROW_COUNT);
    let run = spawn_run(&network, "--sequential");
    wait_until(|| network.get_path(RESULTS).exists());
    kill_process(Pid::from_child(&run), Signal::TERM).unwrap();
    let output = run.wait_with_output().unwrap();
    assert_eq!(output.status.code(), Some(4), "{output:?}");
    assert_eq!(read_column(&network, "status")[ROW_COUNT - 1], "unknown");
    network.get_json(COMMAND);
    assert_paid_amount(&network, ROW_COUNT as u64);
}
