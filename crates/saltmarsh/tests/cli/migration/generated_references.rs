//! The references that releases 0.3.0 and 0.4.0 generated, on a host without their journals.

use saltmarsh_types::Height;

use super::*;
use crate::outbox::omission::{serve_pruned_history, start_proxies};
use crate::support::STATE_DIRECTORY;

const LEGACY_ERROR: &str = "payments from before the upgrade";

fn format_reference(file_index: u8, row_index: u32) -> String {
    format!("8a562c67-ca16-88ba-b074-6558{file_index:02x}{row_index:06x}")
}

fn send_payment(network: &Network, amount: u64, reference: &str) {
    network.get_json(&format!(
        "transfer --from 0 --to 700 --amount {amount} --reference {reference}"
    ));
}

fn pay_rows(network: &Network, run_id: &str, rows: &[(u64, &str)]) -> Output {
    let rows = (rows.iter()).map(|(amount, reference)| format!("0,700,{amount},{reference}\n"));
    let text = "payer,payee,amount_minor_units,EndToEndId\n".to_owned() + &String::from_iter(rows);
    fs::write(network.get_path("new.csv"), text).unwrap();
    pay_file(
        network.directory.path(),
        &format!("new.csv --run-id {run_id}"),
    )
}

#[test]
fn recognizes_a_generated_reference_without_the_first_one_of_its_file() {
    let network = Network::start(1);
    let rows = [(1, 1, 4095), (2, 2, 9000), (3, 2, 9001), (4, 3, 9000)];
    for (amount, file_index, row_index) in rows {
        send_payment(&network, amount, &format_reference(file_index, row_index));
    }
    for amount in 1..=3 {
        pay_rows(&network, "new", &[(amount, "INV-1")]).assert_result(1, LEGACY_ERROR);
    }
    // Nothing tells an isolated reference with a high index from the hash of a text.
    pay_rows(&network, "new", &[(4, "INV-1")]).assert_result(0, "");
}

/// Two hosts began one file under different references, and each exports its last rows.
#[test]
fn pays_a_row_once_that_two_hosts_have_exported() {
    let network = Network::start(1);
    let pay_export = |file_index: u8| {
        let references = [5000, 7000].map(|index| format_reference(file_index, index));
        let rows = [(1, references[0].as_str()), (2, &references[1])];
        pay_rows(&network, &format!("rest-{file_index}"), &rows)
    };
    pay_export(1).assert_result(0, "");
    pay_export(2).assert_result(1, LEGACY_ERROR);
    pay_rows(&network, "own", &[(1, "INV-1"), (2, "INV-2")]).assert_result(1, LEGACY_ERROR);
    assert_eq!(list_paid_amounts(network.directory.path(), 700), [1, 2]);
}

#[test]
fn refuses_an_exported_row_that_was_paid_under_an_own_reference_since() {
    let network = Network::start(1);
    send_payment(&network, 1, &format_reference(1, 0));
    pay_rows(&network, "own", &[(2, "INV-1")]).assert_result(0, "");
    pay_rows(&network, "rest", &[(2, &format_reference(1, 1))]).assert_result(1, LEGACY_ERROR);
}

#[test]
fn does_not_compare_the_rows_of_one_export_with_each_other() {
    let network = Network::start(1);
    let rows = [(60_000, "INV-1"), (60_000, &format_reference(1, 0))];
    pay_rows(&network, "rest", &rows).assert_result(3, "");
    network.get_json("transfer --from 1 --to 0 --amount 20000");
    pay_rows(&network, "rest --retry-rejected", &rows).assert_result(0, "");
}

/// `--accept-pruned-history` declares that the gap has no payment of the rows.
#[tokio::test(flavor = "multi_thread")]
async fn refuses_an_old_file_whose_payments_are_pruned_unless_the_gap_is_accepted() {
    let network = Network::start(1);
    send_payment(&network, 1, &format_reference(1, 0));
    let height = network.get_json("transfer --from 0 --to 0 --amount 0")["height"].clone();
    let pruned_height = Height(height.as_u64().unwrap());
    let config = start_proxies(&network, move |_, url, request| {
        serve_pruned_history(url, request, pruned_height)
    });
    fs::write(network.get_path("proxy.toml"), config.await).unwrap();
    fs::remove_dir_all(network.get_path(STATE_DIRECTORY)).unwrap();
    network.get_json("transfer --from 0 --to 0 --amount 0");
    let options = "old --config proxy.toml --duplicate-window-hours 0 --check";
    pay_rows(&network, options, &[(1, "")]).assert_result(1, "--accept-pruned-history");
    let options = format!("{options} --accept-pruned-history {height}");
    pay_rows(&network, &options, &[(1, "")]).assert_result(0, "");
}
