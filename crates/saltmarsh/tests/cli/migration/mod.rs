//! Payments of earlier releases in states that no stored fixture has. `compatibility/` migrates the fixtures.

mod generated_references;
mod old_journals;
mod old_transfers;

use std::fs;
use std::path::Path;

use saltmarsh_client::{BatchId, Participant, generate_batch_id};
use saltmarsh_types::testing::build_transfer;
use saltmarsh_types::{Batch, Encode, ProtocolVersion, Transfer};
use serde_json::json;

use crate::outbox::read_feed;
use crate::sdk::load_participant;
use crate::support::{Network, Output, run_command};

const RESULTS_HEADER: &str =
    "line,status,reason,payer,payee,amount_minor_units,reference,batch_id,index,height,time";

/// Changes a network with at most four validators to protocol version 3.
pub fn upgrade_protocol(directory: &Path) {
    let run_step = |arguments: &str| run_command(directory, arguments).assert_result(0, "");
    run_step("export validators");
    run_step("governance propose --genesis genesis.json --protocol-version 3");
    let mut command = "governance submit proposal.json".to_owned();
    for id in (0..4).filter(|id| directory.join(format!("validators/{id}")).exists()) {
        run_step(&format!(
            "governance approve proposal.json --genesis genesis.json --administration-key administration/{id}.key --output approval-{id}.json"
        ));
        command += &format!(" approval-{id}.json");
    }
    run_step(&command);
}

pub fn pay_file(directory: &Path, arguments: &str) -> Output {
    run_command(
        directory,
        &format!("transfer --no-control-total --file {arguments}"),
    )
}

/// Returns the amounts of the feed's settled transfers to `payee`, in ascending order.
pub fn list_paid_amounts(directory: &Path, payee: u32) -> Vec<u64> {
    let config_path = directory.join("client.toml");
    let read_entries =
        async { read_feed(&Participant::from_config_file(config_path).unwrap()).await };
    // The caller's thread can have a runtime.
    let reader = std::thread::spawn(|| {
        tokio::runtime::Runtime::new()
            .unwrap()
            .block_on(read_entries)
    });
    let mut entries = reader.join().unwrap();
    entries.retain(|entry| entry.outcome.is_settled() && entry.payee.0 == payee);
    let mut amounts = Vec::from_iter(entries.iter().map(|entry| entry.to_transfer().amount));
    amounts.sort_unstable();
    amounts
}

/// Returns the status of each row in `NAME.migration.csv`, separated by spaces.
pub fn read_statuses(directory: &Path, name: &str) -> String {
    let text = fs::read_to_string(directory.join(format!("{name}.migration.csv"))).unwrap();
    let statuses = text
        .lines()
        .skip(1)
        .map(|line| line.split(',').next().unwrap());
    Vec::from_iter(statuses).join(" ")
}

fn start_old_network(validator_count: usize) -> Network {
    let mut network = Network::generate(validator_count, |spec| {
        spec.protocol_version = ProtocolVersion::V2;
        // The first payment after the upgrade waits for up to their sum.
        spec.parameters.batch_ttl_ms = 6000;
        spec.parameters.max_clock_skew_ms = 2000;
    });
    network.start_validators();
    network
}

/// Writes the file `NAME.csv`. Row `i` pays `i + 1` minor units from account `i` to account 700.
fn write_rows(network: &Network, name: &str, column_name: &str, rows: &[(usize, &str)]) {
    let format_row =
        |(index, value): &(usize, &str)| format!("{index},700,0.0{},{value}\n", index + 1);
    let text = format!("payer,payee,amount,{column_name}\n")
        + &String::from_iter(rows.iter().map(format_row));
    fs::write(network.get_path(&format!("{name}.csv")), text).unwrap();
}

/// Writes the files of a run of `old.csv` by release 0.2.0, which signed its first two rows without
/// references and was then killed.
fn write_old_run(
    network: &Network,
    batch_id: BatchId,
    column_name: &str,
    values: &[&str],
) -> Batch {
    let participant = load_participant(network, 0);
    let rows = Vec::from_iter(values.iter().copied().enumerate());
    let transfers = Vec::from_iter(
        (0..rows.len() as u32).map(|index| build_transfer(index, 700, u64::from(index) + 1)),
    );
    let batch = participant
        .sign_transfers(batch_id, &transfers[..2])
        .unwrap();
    let mut results = format!("{RESULTS_HEADER},{column_name}\n");
    for (index, value) in &rows {
        results += &format!(
            "{},unknown,,{index},700,{},,,,,,{value}\n",
            index + 2,
            index + 1
        );
    }
    write_rows(network, "old", column_name, &rows);
    fs::write(network.get_path("old.results.csv"), results).unwrap();
    write_journal(network, &transfers, &format_signed_record(&batch));
    batch
}

fn format_signed_record(batch: &Batch) -> String {
    let encoding = String::from_iter(batch.encoding().iter().map(|byte| format!("{byte:02x}")));
    let fields = json!({ "batch_index": 0, "batch_id": batch.key().id, "encoding": encoding });
    format!("{}\n", json!({ "signed": fields }))
}

fn write_journal(network: &Network, transfers: &[Transfer], records: &str) {
    let participant = load_participant(network, 0);
    let mut journal = b"SM1:PAYJ".to_vec();
    participant
        .client()
        .genesis()
        .network_id()
        .encode(&mut journal);
    participant.id().encode(&mut journal);
    let encoding = Vec::from_iter(transfers.iter().flat_map(Encode::to_bytes));
    saltmarsh_crypto::hash_parts(&[b"SM1:PAYF", &encoding]).encode(&mut journal);
    (records.len() as u64).encode(&mut journal);
    crc32fast::hash(format!("SM1:PAYJ{records}").as_bytes()).encode(&mut journal);
    journal.extend(records.bytes());
    fs::write(network.get_path("old.csv.journal"), journal).unwrap();
}

/// Starts a network on which the batch of [`write_old_run`] executed before protocol version 3.
async fn start_after_old_run(
    validator_count: usize,
    column_name: &str,
    values: &[&str],
) -> Network {
    let network = start_old_network(validator_count);
    let batch = write_old_run(&network, generate_batch_id(), column_name, values);
    load_participant(&network, 0)
        .client()
        .submit_batch(&batch)
        .await
        .unwrap();
    upgrade_protocol(network.directory.path());
    network
}
