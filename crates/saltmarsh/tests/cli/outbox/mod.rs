//! The outbox against real validators. The feed decides what was paid.

mod deadlines;
mod failed_statuses;
mod gaps;
mod hold_commands;
mod hold_faults;
mod holds;
mod kills;
mod linked_groups;
mod lost_archive;
mod mixed_records;
mod old_records;
pub mod omission;
mod payments;
pub mod proven_feed;
mod queries;
mod records;
mod rejections;
mod repairs;
pub mod restarts;
pub mod reversals;
mod stalls;
mod suspension;
mod timeouts;
mod version_5_upgrade;

use std::collections::BTreeMap;
use std::fs;
use std::ops::Range;
use std::path::{Path, PathBuf};

use futures_util::StreamExt;
use saltmarsh_api::FeedEntry;
use saltmarsh_client::outbox::{Outbox, OutboxOptions, Payment, PaymentReceipt};
use saltmarsh_client::{AccountId, FeedOptions, Participant, parse_reference};
use saltmarsh_types::ProtocolVersion;

use crate::sdk::{load_participant, load_participant_for_outage};
use crate::support::{Network, wait_until};

fn start_network(validator_count: usize, protocol_version: ProtocolVersion) -> Network {
    let mut network = Network::generate(validator_count, |spec| {
        spec.protocol_version = protocol_version;
        // The first payment after an upgrade to guards waits for the sum of these.
        spec.parameters.batch_ttl_ms = 6000;
        spec.parameters.max_clock_skew_ms = 1000;
    });
    network.start_validators();
    network
}

fn start_pruning_network(protocol_version: ProtocolVersion) -> Network {
    start_pruning_validators(1, protocol_version)
}

fn start_pruning_validators(validator_count: usize, protocol_version: ProtocolVersion) -> Network {
    let mut network = Network::generate(validator_count, |spec| {
        spec.protocol_version = protocol_version;
        spec.parameters.batch_ttl_ms = 6000;
        spec.parameters.checkpoint_interval_blocks = 4;
        spec.parameters.checkpoint_delay_blocks = 2;
        spec.node_config.storage.max_payload_bytes = Some(0);
        spec.node_config.storage.prune_without_archive = true;
    });
    network.start_validators();
    network
}

fn wait_for_pruning(network: &Network, height: &serde_json::Value) {
    let arguments = format!("feed --cursor {height}");
    wait_until(|| {
        network
            .run_command(&arguments)
            .stderr
            .contains("history_pruned")
    });
}

fn build_payment(number: u32) -> Payment {
    Payment {
        reference: parse_reference(&format!("INV-{number}")),
        payer: AccountId(number % 250),
        payee: AccountId(700),
        amount: u64::from(1 + number % 3),
        options: Default::default(),
    }
}

fn format_transfer(number: u32) -> String {
    let Payment {
        reference,
        payer,
        payee,
        amount,
        ..
    } = build_payment(number);
    format!("transfer --from {payer} --to {payee} --amount {amount} --reference {reference}")
}

fn build_options(state_directory: PathBuf) -> OutboxOptions {
    OutboxOptions {
        state_directory: Some(state_directory),
        ..OutboxOptions::default()
    }
}

/// Opens the outbox of participant 0 with a new client, in the state directory of `host_name`.
async fn open_outbox(network: &Network, host_name: &str) -> Outbox {
    Outbox::open(
        load_participant(network, 0),
        build_options(network.get_path(host_name)),
    )
    .await
    .unwrap()
}

/// Like [`open_outbox`], with a client that waits for a restart of all validators.
async fn open_outbox_for_outage(network: &Network, host_name: &str) -> Outbox {
    let participant = load_participant_for_outage(network, 0);
    proven_feed::open_for(network, participant, host_name).await
}

async fn pay_numbers(outbox: &Outbox, numbers: Range<u32>) -> Vec<PaymentReceipt> {
    outbox
        .send_payments(numbers.map(build_payment))
        .map(Result::unwrap)
        .collect()
        .await
}

/// Settles payment `number` without an outbox, which is the only way before protocol version 3.
async fn pay_without_guard(network: &Network, number: u32) -> saltmarsh_client::TransferReceipt {
    let participant = load_participant(network, 0);
    let receipt = participant.send_transfer(build_payment(number).into());
    receipt.await.unwrap()
}

/// Upgrades a network of one validator to protocol version 3.
fn upgrade_to_guards(network: &Network) {
    for arguments in [
        "export validators",
        "governance propose --protocol-version 3",
        "governance approve proposal.json --administration-key administration/0.key",
        "governance submit proposal.json approval-0.json",
    ] {
        network.run_command(arguments).assert_result(0, "");
    }
}

/// Returns all transfers, the rejected ones included.
pub async fn read_feed(participant: &Participant) -> Vec<FeedEntry> {
    let client = participant.client();
    let mut end_height = client.min_height();
    for validator in client.list_validators() {
        end_height = end_height.max(
            client
                .pin_validator(validator)
                .get_finalized_height()
                .await
                .unwrap(),
        );
    }
    let mut feed = client.open_feed(FeedOptions {
        include_rejected: true,
        ..FeedOptions::default()
    });
    let mut entries = Vec::new();
    while feed.position().height <= end_height {
        entries.extend(feed.next_page(false).await.unwrap());
    }
    entries
}

/// Asserts that exactly the payments below `payment_count` settled, once each, and returns their entries.
async fn assert_paid_once(network: &Network, payment_count: u32) -> Vec<FeedEntry> {
    let mut settled = BTreeMap::new();
    for entry in read_feed(&load_participant(network, 0)).await {
        if let Some(reference) = entry.reference.filter(|_| entry.outcome.is_settled()) {
            assert_eq!(
                settled.insert(reference, entry),
                None,
                "paid again: {entry:?}"
            );
        }
    }
    assert_eq!(settled.len(), payment_count as usize);
    let entries = (0..payment_count).map(build_payment).map(|payment| {
        let entry = settled[&payment.reference];
        assert_eq!(entry.to_transfer(), payment.into());
        entry
    });
    entries.collect()
}

fn list_files(state_directory: &Path) -> Vec<PathBuf> {
    let networks = state_directory.read_dir().into_iter().flatten();
    let files = networks.flat_map(|entry| entry.unwrap().path().read_dir().unwrap());
    files.map(|entry| entry.unwrap().path()).collect()
}

/// A copy of a state directory, which is inconsistent if a process was writing.
type Backup = Vec<(PathBuf, Vec<u8>)>;

fn create_backup(state_directory: &Path) -> Backup {
    let files = list_files(state_directory).into_iter();
    files
        .filter_map(|path| fs::read(&path).ok().map(|bytes| (path, bytes)))
        .collect()
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Damage {
    Delete,
    DeleteWal,
    TruncateToZero,
    TruncateToHalf,
    Restore,
    RestoreWithoutWal,
    /// Restores every other page, as in a copy that was taken during a checkpoint.
    RestoreSomePages,
}

impl Damage {
    const ALL: [Self; 7] = [
        Self::Delete,
        Self::DeleteWal,
        Self::TruncateToZero,
        Self::TruncateToHalf,
        Self::Restore,
        Self::RestoreWithoutWal,
        Self::RestoreSomePages,
    ];

    fn damage_directory(self, state_directory: &Path, backup: &Backup) {
        const PAGE_BYTES: usize = 4096;
        let is_wal = |path: &Path| path.extension() == Some("sqlite-wal".as_ref());
        for (path, mut bytes) in create_backup(state_directory) {
            match self {
                Self::DeleteWal if !is_wal(&path) => {}
                Self::TruncateToZero => fs::write(path, []).unwrap(),
                Self::TruncateToHalf => fs::write(path, &bytes[..bytes.len() / 2]).unwrap(),
                Self::RestoreSomePages => {
                    let old_files = backup.iter().filter(|file| file.0 == path);
                    let old_pages = old_files.flat_map(|file| file.1.chunks_exact(PAGE_BYTES));
                    for (page, old_page) in bytes
                        .chunks_exact_mut(PAGE_BYTES)
                        .zip(old_pages)
                        .skip(2)
                        .step_by(2)
                    {
                        page.copy_from_slice(old_page);
                    }
                    fs::write(path, bytes).unwrap();
                }
                // The last connection deletes the WAL itself.
                _ => match fs::remove_file(path) {
                    Err(error) if error.kind() == std::io::ErrorKind::NotFound => {}
                    result => result.unwrap(),
                },
            }
        }
        for (path, bytes) in backup {
            if self == Self::Restore || (self == Self::RestoreWithoutWal && !is_wal(path)) {
                fs::write(path, bytes).unwrap();
            }
        }
    }
}
