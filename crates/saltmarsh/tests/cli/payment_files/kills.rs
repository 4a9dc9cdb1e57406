//! Interrupted and concurrent invocations.

use std::fs;
use std::process::{Child, Stdio};
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use rustix::process::{Pid, Signal, kill_process};

use super::{COMMAND, RESULTS, assert_paid_amount, read_column, write_payments};
use crate::support::{Network, STATE_DIRECTORY, build_command, wait_until};

fn spawn_run(network: &Network, arguments: &str) -> Child {
    build_command(network.directory.path(), &format!("{COMMAND} {arguments}"))
        .stdout(Stdio::null())
        .stderr(Stdio::piped())
        .spawn()
        .unwrap()
}

#[test]
fn pays_each_row_once_through_repeated_kills_of_concurrent_runs() {
    const ROW_COUNT: usize = 200_000;
    let network = Network::start(4);
    // Validators are ready before the first block, whose time a run needs within its read timeout.
    wait_until(|| network.run_command("balance 700 --min-height 1").exit_code == 0);
    write_payments(&network, ROW_COUNT);
    let mut random = StdRng::seed_from_u64(1);
    let mut unresolved_run_count = 0;
    for round in 0..8 {
        let previous_balance = network.get_balance(700);
        let mut runs = [spawn_run(&network, ""), spawn_run(&network, "")];
        wait_until(|| {
            network.get_balance(700) > previous_balance
                || runs.iter_mut().all(|run| run.try_wait().unwrap().is_some())
        });
        std::thread::sleep(Duration::from_millis(random.random_range(0..30)));
        runs.iter_mut().for_each(|run| run.kill().unwrap());
        let outputs = runs.map(|run| run.wait_with_output().unwrap());
        println!("round {round}: {outputs:?}");
        let results = fs::read_to_string(network.get_path(RESULTS)).unwrap();
        unresolved_run_count += usize::from(results.contains(",unknown,"));
        if round % 3 == 0 {
            fs::remove_dir_all(network.get_path(STATE_DIRECTORY)).unwrap();
        }
    }
    assert!(unresolved_run_count > 0);
    assert_eq!(
        network.get_json(&format!("{COMMAND} --accept-already-paid"))["rows"]["settled_count"],
        ROW_COUNT
    );
    assert_eq!(
        fs::read_to_string(network.get_path(RESULTS))
            .unwrap()
            .matches(",settled,")
            .count(),
        ROW_COUNT
    );
    assert_paid_amount(&network, ROW_COUNT as u64);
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

#[test]
fn pays_one_of_several_copies_that_start_together() {
    const ROUND_COUNT: u64 = 5;
    let network = Network::start(1);
    for round in 0..ROUND_COUNT {
        let runs = [0, 1, 2, 3, 4, 5, 6, 7].map(|copy| {
            let name = format!("{round}-{copy}.csv");
            let text = format!("payer,payee,amount\n{round},700,0.01\n");
            fs::write(network.get_path(&name), text).unwrap();
            let arguments = format!("transfer --file {name} --run-id {name} --expect-total 0.01");
            let mut command = build_command(network.directory.path(), &arguments);
            command.stdout(Stdio::null()).stderr(Stdio::null());
            command.spawn().unwrap()
        });
        let statuses = runs.map(|mut run| run.wait().unwrap());
        assert_eq!(statuses.iter().filter(|status| status.success()).count(), 1);
    }
    assert_paid_amount(&network, ROUND_COUNT);
}
