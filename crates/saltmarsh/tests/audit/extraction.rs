//! Proofs from history files.

use std::fs;

use saltmarsh_client::parse_reference;
use saltmarsh_types::Height;

use crate::workspace::Workspace;
use crate::{format_reference, write_history};

#[test]
fn extracts_claims_of_every_epoch_under_one_certificate() {
    let workspace = Workspace::new();
    let store = write_history(&workspace, 30).store.clone();
    let get_batch_id = |height| {
        store
            .get_block(Height(height))
            .unwrap()
            .into_option()
            .unwrap()
            .batches[0]
            .key()
            .id
    };
    let (first_id, last_id, reference) = (get_batch_id(2), get_batch_id(30), format_reference(11));
    workspace.run_command(&format!(
        "audit data extract --transfer 0:{first_id}:1 --batch 0:{last_id} --reference {reference} --block 0 --balance 19 --chain-output chain.bin"
    ));
    let proof = workspace
        .run_json("verify proof.bin --genesis genesis.json --chain chain.bin --allow-rejected");
    let receipts = proof["receipts"].as_array().unwrap().iter();
    let receipts: Vec<_> = receipts
        .map(|receipt| {
            (
                receipt["height"].as_u64().unwrap(),
                receipt["outcome"].as_str().unwrap(),
            )
        })
        .collect();
    assert_eq!(
        receipts,
        [
            (2, "insufficient_funds"),
            (11, "settled"),
            (30, "settled"),
            (30, "insufficient_funds")
        ]
    );
    assert_eq!(proof["balances"][0]["checkpoint_height"], 24);
    assert_eq!(proof["balances"][0]["balance"], "1000240");

    workspace.assert_failure(
        &format!("audit data extract --transfer 0:{first_id}:2"),
        "index 2 is not below",
    );
    workspace.assert_failure(
        &format!("audit data extract --batch 1:{first_id}"),
        "no stored block up to height 30",
    );
    workspace.assert_failure(
        &format!("audit data extract --reference {}", format_reference(31)),
        "no stored transfer",
    );
    workspace.assert_failure(
        "audit data extract --block 31",
        "above the last certified height 30",
    );
    fs::remove_dir_all(workspace.get_path("data/segments")).unwrap();
    workspace.assert_failure(
        &format!("audit data extract --batch 0:{first_id}"),
        "is corrupt",
    );
}

#[test]
fn extracts_the_same_proof_for_a_text_reference_and_its_uuid() {
    let workspace = Workspace::new();
    write_history(&workspace, 3);
    let extract_proof = |reference: &str| {
        workspace.run_command(&format!("audit data extract --reference {reference}"));
        workspace.run_command(&format!(
            "verify proof.bin --genesis genesis.json --expect-reference {reference}"
        ));
        fs::read(workspace.get_path("proof.bin")).unwrap()
    };
    let text = format_reference(2);
    let uuid = parse_reference(&text).to_string();
    assert_eq!(extract_proof(&text), extract_proof(&uuid));
}
