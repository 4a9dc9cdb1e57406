//! Two processes pay the same references at once, while they are killed and lose their records.

use std::io::{BufRead, BufReader, Write};
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::sync::mpsc;
use std::time::Duration;

use futures_util::future::join_all;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use saltmarsh_client::outbox::Outbox;
use saltmarsh_client::{Cursor, Outcome, Participant};
use saltmarsh_types::ProtocolVersion;

use super::*;
use crate::support::TIMEOUT;

const HOST_VARIABLE: &str = "SALTMARSH_TEST_HOST_DIRECTORY";

/// Sums of these identify a set of receipts.
fn compute_checksum(number: u32, cursor: Cursor) -> u128 {
    crc32fast::hash(format!("{number} {cursor}").as_bytes()).into()
}

/// For each count on standard input, pays the numbers below it in a random order, and prints the
/// checksum of all receipts.
#[test]
#[ignore = "the other tests of this module run it as a child process"]
fn run_host() {
    let Some(state_directory) = std::env::var_os(HOST_VARIABLE) else {
        return;
    };
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let participant = Participant::from_config_file("client.toml").unwrap();
    let outbox = runtime.block_on(Outbox::open(
        participant,
        build_options(state_directory.into()),
    ));
    let (outbox, mut paid_count, mut checksum) = (&outbox.unwrap(), 0, 0);
    for line in std::io::stdin().lines() {
        let payment_count: u32 = line.unwrap().parse().unwrap();
        let mut numbers = Vec::from_iter(paid_count..payment_count);
        numbers.shuffle(&mut rand::rng());
        let payments = numbers.into_iter().map(|number| async move {
            let paid = outbox.send_payment(build_payment(number)).await.unwrap();
            compute_checksum(number, paid.receipt.cursor)
        });
        checksum += runtime.block_on(join_all(payments)).iter().sum::<u128>();
        paid_count = payment_count;
        println!("\npaid {payment_count} {checksum}");
    }
}

struct Host {
    process: Child,
    output_lines: mpsc::Receiver<String>,
}

impl Host {
    fn spawn(network: &Network, state_directory: &PathBuf) -> Self {
        let mut process = Command::new(std::env::current_exe().unwrap())
            .args([
                "outbox::kills::run_host",
                "--exact",
                "--ignored",
                "--nocapture",
            ])
            .env(HOST_VARIABLE, state_directory)
            .current_dir(&network.directory)
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .spawn()
            .unwrap();
        let (sender, output_lines) = mpsc::channel();
        let lines = BufReader::new(process.stdout.take().unwrap()).lines();
        std::thread::spawn(move || {
            lines
                .map_while(Result::ok)
                .try_for_each(|line| sender.send(line))
        });
        Self {
            process,
            output_lines,
        }
    }

    fn request_payments(&mut self, payment_count: u32) {
        writeln!(self.process.stdin.as_mut().unwrap(), "{payment_count}").unwrap();
    }

    /// Returns the checksum of the receipts.
    fn wait_for_payments(&self, payment_count: u32) -> u128 {
        loop {
            let line = self.output_lines.recv_timeout(TIMEOUT).unwrap();
            if let Some(checksum) = line.strip_prefix(&format!("paid {payment_count} ")) {
                return checksum.parse().unwrap();
            }
        }
    }
}

impl Drop for Host {
    fn drop(&mut self) {
        self.process.kill().unwrap();
        self.process.wait().unwrap();
    }
}

async fn pay_through_kills(payment_count: u32, kill_count: u32) {
    let network = start_network(4, ProtocolVersion::V3);
    let mut random = StdRng::seed_from_u64(1);
    let directories = ["first", "second"].map(|name| network.get_path(name));
    let mut hosts = Vec::from_iter(
        directories
            .iter()
            .map(|directory| Host::spawn(&network, directory)),
    );
    let mut backups = [Backup::new(), Backup::new()];
    for kill_number in 1..=kill_count {
        let requested_count = payment_count / kill_count * kill_number;
        hosts
            .iter_mut()
            .for_each(|host| host.request_payments(requested_count));
        let index = random.random_range(0..2);
        std::thread::sleep(Duration::from_millis(random.random_range(0..60)));
        assert_eq!(hosts[index].process.try_wait().unwrap(), None);
        drop(hosts.remove(index));
        if random.random_ratio(1, 3) {
            backups[1 - index] = create_backup(&directories[1 - index]);
        }
        // One kill in eight leaves the files intact.
        if let Some(damage) = Damage::ALL.get(kill_number as usize % 8) {
            damage.damage_directory(&directories[index], &backups[index]);
        }
        hosts.insert(index, Host::spawn(&network, &directories[index]));
        hosts[index].request_payments(requested_count);
        // The next kill then hits a host that is paying. Otherwise it can hit one that recovers.
        if random.random_ratio(2, 3) {
            assert_eq!(
                hosts[0].wait_for_payments(requested_count),
                hosts[1].wait_for_payments(requested_count)
            );
        }
    }
    hosts
        .iter_mut()
        .for_each(|host| host.request_payments(payment_count));
    let checksums = [0, 1].map(|index| hosts[index].wait_for_payments(payment_count));

    // Every batch of a killed process has then executed or expired.
    let participant = load_participant(&network, 0);
    let id = participant.client().generate_batch_id().await.unwrap();
    let unused_key = saltmarsh_client::BatchKey {
        id,
        participant: participant.id(),
    };
    participant
        .client()
        .wait_for_batch(unused_key)
        .await
        .unwrap_err();
    let entries = assert_paid_once(&network, payment_count).await;
    let expected: u128 = (0..)
        .zip(entries)
        .map(|(number, entry)| compute_checksum(number, entry.cursor))
        .sum();
    assert_eq!(checksums, [expected; 2]);
    let mut feed = read_feed(&participant).await;
    feed.retain(|entry| entry.outcome == Outcome::DuplicateReference);
    println!("the chain rejected {} duplicates", feed.len());
    assert!(!feed.is_empty());
}

#[tokio::test]
async fn two_hosts_pay_each_reference_once_through_kills() {
    pay_through_kills(6000, 24).await;
}

#[tokio::test]
#[ignore = "it takes several minutes"]
async fn two_hosts_pay_100_000_references_once_through_200_kills() {
    pay_through_kills(100_000, 200).await;
}
