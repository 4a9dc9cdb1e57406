//! The migration of the outbox's queues of releases 0.3.0 and 0.4.0.

use std::fs;
use std::path::PathBuf;

use saltmarsh_client::outbox::Payment;
use saltmarsh_client::parse_reference;
use saltmarsh_types::codec::write_list;
use saltmarsh_types::{AccountId, Encode, Height};
use serde_json::json;

use super::Fixture;
use crate::support::STATE_DIRECTORY;

const NEW_PAYMENT: &str = "transfer --from 0 --to 710 --amount 1 --reference NEW-1";

impl Fixture {
    fn get_queue_path(&self) -> PathBuf {
        let mut entries = self.directory.join(STATE_DIRECTORY).read_dir().unwrap();
        entries
            .next()
            .unwrap()
            .unwrap()
            .path()
            .join("participant-0.queue.sqlite")
    }

    fn alter_queued_amount(&self, amount: u64) {
        let (mut contents, encoding) =
            (fs::read(self.get_queue_path()).unwrap(), amount.to_bytes());
        let offset = contents
            .windows(encoding.len())
            .position(|window| window == encoding);
        contents[offset.unwrap()..][..encoding.len()].copy_from_slice(&(amount + 1).to_bytes());
        fs::write(self.get_queue_path(), contents).unwrap();
    }
}

#[test]
fn exports_each_queued_payment_and_pays_it_once() {
    for (archive, queued_count, expected) in [
        ("0.3.0", 1, &[1, 20, 300, 1250][..]),
        ("0.3.0-outbox", 3, &[1, 20, 300, 4000, 50_000]),
        ("0.4.0", 1, &[1, 20, 300, 1250]),
    ] {
        let fixture = Fixture::start(archive);
        fixture
            .run_command(NEW_PAYMENT)
            .assert_result(1, "saltmarsh migrate");
        assert_eq!(
            fixture.get_json("migrate .")["queue"]["rows"],
            json!({ "remaining": queued_count })
        );
        fixture.get_json(NEW_PAYMENT);
        assert_eq!(
            fixture.list_paid_amounts(700),
            expected[..expected.len() - queued_count]
        );
        assert_eq!(fixture.get_json("migrate .")["queue"]["rows"], json!({}));
        fixture
            .pay_file("queue.remaining.csv --run-id first")
            .assert_result(0, "");
        fixture
            .pay_file("queue.remaining.csv --run-id second")
            .assert_result(8, "");
        assert_eq!(fixture.list_paid_amounts(700), expected);
        assert!(rusqlite::Connection::open(fixture.get_queue_path()).is_err());
    }
}

#[test]
fn sends_nothing_from_a_restored_queue_and_exports_no_payment_with_a_result() {
    let fixture = Fixture::start("0.3.0-outbox");
    let (path, contents) = (
        fixture.get_queue_path(),
        fs::read(fixture.get_queue_path()).unwrap(),
    );
    fixture.get_json("migrate .");
    fixture.get_json("transfer --from 0 --to 700 --amount 300 --reference INV-300");
    fixture.get_json("transfer --from 0 --to 700 --amount 7 --reference INV-4000");
    fixture.get_json("transfer --from 0 --to 1 --amount 99990000");
    let output =
        fixture.run_command("transfer --from 0 --to 700 --amount 50000 --reference INV-50000");
    output.assert_result(3, "insufficient_funds");
    fixture.get_json("transfer --from 1 --to 0 --amount 99990000");

    fs::remove_dir(&path).unwrap();
    fs::write(&path, contents).unwrap();
    fixture
        .run_command(NEW_PAYMENT)
        .assert_result(1, "saltmarsh migrate");
    let report = &fixture.run_command("migrate . --json").parse_json(8)["queue"];
    assert_eq!(
        report["rows"],
        json!({ "settled": 1, "conflict": 1, "rejected": 1 })
    );
    assert_eq!(report["remaining_file"], json!(null));
    assert_eq!(fixture.list_paid_amounts(700), [1, 7, 20, 300]);
}

#[test]
fn does_not_pay_an_altered_row_of_a_queue_without_checksums() {
    let fixture = Fixture::start("0.3.0-outbox");
    fixture.alter_queued_amount(50_000);
    fixture
        .run_command("migrate .")
        .assert_result(0, "stored no checksums");
    fixture.get_json(NEW_PAYMENT);
    let command = "transfer --file queue.remaining.csv --run-id queue --expect-total 543.00";
    fixture.run_command(command).assert_result(1, "543.01");
    assert_eq!(fixture.list_paid_amounts(700), [1, 20]);
}

#[test]
fn a_damaged_queue_blocks_the_outbox_until_it_is_moved() {
    let fixture = Fixture::start("0.4.0");
    fixture.alter_queued_amount(1250);
    for _ in 0..2 {
        fixture
            .run_command("migrate .")
            .assert_result(1, "only its 0 intact payments");
        fixture
            .run_command(NEW_PAYMENT)
            .assert_result(1, "saltmarsh migrate");
        fs::write(fixture.get_queue_path(), [1; 4096]).unwrap();
    }
    fs::remove_file(fixture.get_queue_path()).unwrap();
    fixture.get_json(NEW_PAYMENT);
}

#[test]
fn continues_after_a_failure_of_each_step() {
    let fixture = Fixture::start("0.4.0");
    let queue_path = fixture.get_queue_path();
    let lock = fs::File::create(queue_path.with_extension("70000.lock")).unwrap();
    lock.lock().unwrap();
    fixture
        .run_command("migrate .")
        .assert_result(1, "stop that process first");
    lock.unlock().unwrap();
    // A directory fails the write of a file with its name.
    for path in [
        fixture.directory.join("queue.remaining.csv"),
        fixture.directory.join("queue.participant-0.migration.csv"),
        queue_path.with_extension("migrated"),
    ] {
        fs::create_dir(&path).unwrap();
        fixture
            .run_command("migrate .")
            .assert_result(1, "cannot migrate queue");
        fixture
            .run_command(NEW_PAYMENT)
            .assert_result(1, "saltmarsh migrate");
        fs::remove_dir(path).unwrap();
    }
    for _ in 0..2 {
        fixture.get_json("migrate .");
        // A kill can leave the queue renamed, without the directory in its place.
        fs::remove_dir(&queue_path).unwrap();
    }
    fixture
        .pay_file("queue.remaining.csv --run-id queue")
        .assert_result(0, "");
    assert_eq!(fixture.list_paid_amounts(700), [1, 20, 300, 1250]);
}

#[test]
fn exports_a_retry_that_was_queued_after_its_rejection() {
    let fixture = Fixture::start("0.3.0-outbox");
    let command = "transfer --from 1 --to 700 --amount 100000001 --reference RETRY --json";
    let (path, moved_path) = (fixture.get_queue_path(), fixture.directory.join("queue"));
    fs::rename(&path, &moved_path).unwrap();
    let height = fixture.run_command(command).parse_json(3)["height"].as_u64();
    fs::rename(&moved_path, &path).unwrap();
    let payment = Payment {
        reference: parse_reference("RETRY"),
        payer: AccountId(1),
        payee: AccountId(700),
        amount: 100_000_001,
        options: Default::default(),
    };
    let mut data = Height(height.unwrap()).to_bytes();
    write_list(&mut data, &[payment]);
    let sql = "INSERT INTO queue SELECT max(id) + 1, ?1 FROM queue";
    let connection = rusqlite::Connection::open(path).unwrap();
    connection.execute(sql, [data]).unwrap();
    drop(connection);
    assert_eq!(
        fixture.get_json("migrate .")["queue"]["rows"],
        json!({ "remaining": 4 })
    );
}

#[test]
fn keeps_a_queue_until_its_unknown_payments_are_decided() {
    use crate::outbox::omission::{serve_pruned_history, start_proxy};

    let fixture = Fixture::start("0.3.0-outbox");
    let queue_path = fixture.get_queue_path();
    let queue = fs::read(&queue_path).unwrap();
    // Another host pays, so this one has no record of the pruned blocks.
    let state_directory = queue_path.with_file_name("");
    fs::remove_dir_all(&state_directory).unwrap();
    let receipt = fixture.get_json("transfer --from 0 --to 1 --amount 1 --reference OTHER-1");
    fs::remove_dir_all(&state_directory).unwrap();
    fs::create_dir(&state_directory).unwrap();
    fs::write(&queue_path, queue).unwrap();

    let height = saltmarsh_types::Height(receipt["height"].as_u64().unwrap());
    let url = fixture.ports.list_endpoints()[0].get_api_url();
    let (runtime, validator_url) = (tokio::runtime::Runtime::new().unwrap(), url.clone());
    let proxy =
        start_proxy(move |request| serve_pruned_history(validator_url.clone(), request, height));
    let proxy_url = runtime.block_on(proxy);
    fixture.edit_file("client.toml", |text| text.replace(&url, &proxy_url));
    (fixture.run_command(&format!("migrate . --accept-pruned-history {height}")))
        .assert_result(4, "unknown");
    fixture.edit_file("client.toml", |text| text.replace(&proxy_url, &url));
    assert_ne!(fixture.get_json("migrate .")["queue"]["rows"], json!({}));
    assert!(fixture.directory.join("queue.remaining.csv").exists());
}
