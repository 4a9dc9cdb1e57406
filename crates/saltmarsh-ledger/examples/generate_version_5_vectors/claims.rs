//! Proofs of transfer options, holds, new outcomes and operations, account records and header version 3.

use saltmarsh_types::testing::TestChain;
use saltmarsh_types::{
    AccountId, AccountRecord, ClaimedReceipts, Decision, Digest, Encode, HeaderVersion, Outcome,
    Proof, Receipt, ReceiptSubject, Start, TransferOptions,
};

use crate::manifest::{BatchVector, MessageVector};
use crate::sample::{
    CREDITS_HEIGHT, HOLDS_HEIGHT, LARGE_HEIGHT, MESSAGE, MESSAGE_SALT, OPTIONS_HEIGHT,
    REJECTIONS_HEIGHT, RESOLUTIONS_HEIGHT, RESTRICTIONS_HEIGHT, Sample, TIP_HEIGHT, UPGRADE_HEIGHT,
};
use crate::writer::{VALID, Writer, get_epoch_anchor, get_validators_path};

/// The offset of the certified header's version in a proof file.
const HEADER_VERSION_OFFSET: usize = 9;
const DEADLINE_FLAG: u8 = 2;
const LINKED_FLAG: u8 = 16;
const HOLD_FLAG: u8 = 32;

pub fn write_vectors(writer: &mut Writer, sample: &Sample) {
    let chain = &sample.chain;
    write_receipts(writer, chain);
    write_option_mutations(writer, chain);
    write_messages(writer, chain);
    write_headers(writer, chain);
    write_records(writer, sample);
    write_holds(writer, chain);
    for block in &chain.blocks {
        let path = format!("signed/{}.block", block.header.height);
        writer
            .manifest
            .blocks
            .push(writer.write_file(&path, &block.to_bytes()));
    }
    for height in [
        OPTIONS_HEIGHT,
        RESTRICTIONS_HEIGHT,
        HOLDS_HEIGHT,
        RESOLUTIONS_HEIGHT,
    ] {
        let batch = &chain.blocks[height as usize].batches[0];
        writer.manifest.batches.push(BatchVector {
            file: writer.write_file(&format!("signed/{height}.batch"), batch.encoding()),
            digest: batch.digest(),
        });
    }
}

fn prove_receipt(chain: &TestChain, height: u64, position: usize) -> Proof {
    chain.prove_receipts(height, &[(height, position)])
}

fn prove_batches(chain: &TestChain, height: u64) -> Proof {
    chain.build_proof(height, |builder| {
        let block = &chain.blocks[height as usize];
        for batch in &block.batches {
            builder
                .add_batch(block, &[], &batch.key(), None)
                .expect("the batch exists");
        }
    })
}

fn write_receipts(writer: &mut Writer, chain: &TestChain) {
    let names = [
        "deadline",
        "message-digest",
        "original-reference",
        "all-options",
    ];
    for (position, name) in names.into_iter().enumerate() {
        let proof = prove_receipt(chain, OPTIONS_HEIGHT, position);
        writer.add_proof(&format!("transfer-with-{name}"), &proof, VALID);
    }
    let outcomes = &chain.blocks[REJECTIONS_HEIGHT as usize].outcomes;
    for (position, outcome) in outcomes.iter().enumerate() {
        let name = format!("outcome-{outcome}").replace('_', "-");
        writer.add_proof(
            &name,
            &prove_receipt(chain, REJECTIONS_HEIGHT, position),
            VALID,
        );
    }
    for (name, height) in [
        ("batch-with-options", OPTIONS_HEIGHT),
        ("account-operations", RESTRICTIONS_HEIGHT),
        ("batch-with-a-failed-group", REJECTIONS_HEIGHT),
        ("batch-of-holds", HOLDS_HEIGHT),
        ("batch-of-resolutions", RESOLUTIONS_HEIGHT),
    ] {
        writer.add_proof(name, &prove_batches(chain, height), VALID);
    }
    writer.add_proof(
        "receipt-4000",
        &prove_receipt(chain, LARGE_HEIGHT, 4000),
        VALID,
    );
}

fn get_receipt(proof: &mut Proof) -> &mut Receipt {
    match &mut proof.claims.blocks[0].receipts[0].content {
        ClaimedReceipts::Single { receipt, .. } => receipt,
        ClaimedReceipts::Batch { .. } => panic!("the proof claims one receipt"),
    }
}

/// Adds `proof` after `edit_part` has changed the encoding of its `part`.
fn add_malformed_proof(
    writer: &mut Writer,
    name: &str,
    proof: &Proof,
    part: &impl Encode,
    edit_part: fn(&mut Vec<u8>),
) {
    let (mut bytes, mut part) = (proof.to_bytes(), part.to_bytes());
    let offset = bytes.windows(part.len()).position(|window| window == part);
    let offset = offset.expect("the proof contains the part");
    let range = offset..offset + part.len();
    edit_part(&mut part);
    bytes.splice(range, part);
    let anchor = get_epoch_anchor(proof.finalization.header.epoch.0);
    writer.add_bytes(name, &bytes, &anchor, "malformed_file");
}

fn write_option_mutations(writer: &mut Writer, chain: &TestChain) {
    let mut valid_proof = prove_receipt(chain, OPTIONS_HEIGHT, 3);
    let edits: [(_, fn(&mut TransferOptions)); _] = [
        ("changed-deadline", |options| options.deadline_ms = Some(1)),
        ("removed-deadline", |options| options.deadline_ms = None),
        ("changed-message-digest", |options| {
            options.message_digest = Some(Digest::ZERO)
        }),
        ("removed-original-reference", |options| {
            options.original_reference = None
        }),
        ("removed-link", |options| options.is_linked = false),
    ];
    for (name, edit_options) in edits {
        let mut proof = valid_proof.clone();
        if let ReceiptSubject::Transfer(transfer) = &mut get_receipt(&mut proof).subject {
            let mut options = *transfer.options;
            edit_options(&mut options);
            transfer.options = options.into();
        }
        writer.add_proof(name, &proof, "receipts_mismatch");
    }
    let receipt = get_receipt(&mut valid_proof).clone();
    let transfer = receipt.transfer().expect("the receipt has a transfer");
    // The flags follow the payer, the payee and two bytes of the amount.
    add_malformed_proof(
        writer,
        "unknown-transfer-flag",
        &valid_proof,
        &transfer,
        |bytes| bytes[4] |= 128,
    );
    add_malformed_proof(writer, "unknown-outcome", &valid_proof, &receipt, |bytes| {
        bytes.pop();
        bytes.push(0xff);
    });

    let mut proof = prove_receipt(chain, REJECTIONS_HEIGHT, 5);
    get_receipt(&mut proof).outcome = Outcome::Settled;
    writer.add_proof("failed-leg-claimed-as-settled", &proof, "receipts_mismatch");
    let last_transfer = chain.blocks[OPTIONS_HEIGHT as usize].batches[0]
        .transfers()
        .last();
    let last_transfer = last_transfer.expect("the batch has transfers");
    let proof = prove_batches(chain, OPTIONS_HEIGHT);
    add_malformed_proof(
        writer,
        "batch-that-ends-with-a-link",
        &proof,
        last_transfer,
        |bytes| bytes[3] |= LINKED_FLAG,
    );
}

fn write_holds(writer: &mut Writer, chain: &TestChain) {
    let mut hold = prove_receipt(chain, HOLDS_HEIGHT, 0);
    let [acceptance, mut rejection, late_acceptance] =
        [0, 1, 2].map(|position| prove_receipt(chain, RESOLUTIONS_HEIGHT, position));
    for (name, proof) in [
        ("outcome-held", &hold),
        ("accepted-hold", &acceptance),
        ("outcome-hold-rejected", &rejection),
        ("outcome-hold-not-open", &late_acceptance),
    ] {
        writer.add_proof(name, proof, VALID);
    }
    let edit_decision = |proof: &mut Proof, edit: fn(&mut Decision)| {
        if let ReceiptSubject::Resolution(resolution) = &mut get_receipt(proof).subject {
            edit(&mut resolution.decision);
        }
    };
    writer.add_mutations(
        &rejection,
        &[
            (
                "resolution-with-a-changed-hold-cursor",
                "receipts_mismatch",
                &|proof| edit_decision(proof, |decision| decision.hold_cursor.index += 1),
            ),
            (
                "resolution-without-its-reason",
                "receipts_mismatch",
                &|proof| edit_decision(proof, |decision| decision.rejection_reason = None),
            ),
        ],
    );
    let receipt = get_receipt(&mut rejection).clone();
    add_malformed_proof(
        writer,
        "reason-in-lower-case",
        &rejection,
        &receipt,
        |bytes| {
            let reason_index = bytes.len() - 5;
            bytes[reason_index] = b'a';
        },
    );
    let transfer = receipt.transfer().expect("a resolution repeats its hold");
    // The flags follow the payer, the payee and the amount.
    add_malformed_proof(
        writer,
        "resolution-of-a-plain-transfer",
        &rejection,
        &transfer,
        |bytes| bytes[3] ^= HOLD_FLAG,
    );
    let batch = prove_batches(chain, HOLDS_HEIGHT);
    add_malformed_proof(
        writer,
        "hold-in-a-linked-group",
        &batch,
        &transfer,
        |bytes| bytes[3] |= LINKED_FLAG,
    );
    add_malformed_proof(
        writer,
        "hold-after-a-linked-transfer",
        &batch,
        &transfer,
        |bytes| bytes[3] ^= HOLD_FLAG | LINKED_FLAG,
    );
    add_malformed_proof(
        writer,
        "hold-without-a-deadline",
        &batch,
        &transfer,
        |bytes| {
            bytes[3] ^= DEADLINE_FLAG;
            bytes.truncate(bytes.len() - 8);
        },
    );
    get_receipt(&mut hold).outcome = Outcome::Settled;
    writer.add_proof("hold-claimed-as-settled", &hold, "receipts_mismatch");
}

fn write_messages(writer: &mut Writer, chain: &TestChain) {
    let message = writer.write_file("signed/message.xml", MESSAGE);
    let other_message = writer.write_file("signed/other-message.xml", MESSAGE.trim_ascii());
    for (name, message, salt, is_bound) in [
        ("message-digest", &message, None, true),
        ("message-digest", &other_message, None, false),
        ("message-digest", &message, Some(MESSAGE_SALT), false),
        ("all-options", &message, Some(MESSAGE_SALT), true),
        ("all-options", &message, None, false),
        ("deadline", &message, Some(MESSAGE_SALT), false),
    ] {
        let vector = MessageVector {
            file: format!("valid/transfer-with-{name}.proof"),
            validators: get_validators_path(chain.blocks[OPTIONS_HEIGHT as usize].header.epoch.0),
            message: message.clone(),
            salt,
            is_bound,
        };
        assert_eq!(
            vector.compute_result(&writer.output_directory).ok(),
            Some(is_bound)
        );
        writer.manifest.messages.push(vector);
    }
}

fn write_headers(writer: &mut Writer, chain: &TestChain) {
    let heights = [
        0,
        UPGRADE_HEIGHT,
        UPGRADE_HEIGHT + 1,
        OPTIONS_HEIGHT,
        CREDITS_HEIGHT,
    ];
    let proof = chain.prove_blocks(CREDITS_HEIGHT, &heights);
    writer.add_proof("headers-of-versions-2-and-3", &proof, VALID);
    writer.add_mutations(
        &proof,
        &[
            ("changed-entries-root", "header_mismatch", &|proof| {
                proof.finalization.header.entries_root.0[0] ^= 1
            }),
            ("changed-heads-root", "header_mismatch", &|proof| {
                proof.finalization.header.heads_root.0[0] ^= 1
            }),
            (
                "header-relabeled-as-version-2",
                "header_mismatch",
                &|proof| proof.finalization.header.version = HeaderVersion::V2,
            ),
        ],
    );
    let mut bytes = proof.to_bytes();
    bytes[HEADER_VERSION_OFFSET] = 0xff;
    let anchor = get_epoch_anchor(proof.finalization.header.epoch.0);
    writer.add_bytes("unknown-header-version", &bytes, &anchor, "malformed_file");
}

fn prove_balances(sample: &Sample, height: u64, accounts: &[u32]) -> Proof {
    let header = &sample.chain.blocks[height as usize].header;
    let checkpoint = &sample.history.checkpoints[&header.checkpoint_height];
    sample.chain.build_proof(height, |builder| {
        for &account in accounts {
            let chunk = checkpoint
                .get_chunk(0)
                .expect("the first chunk has all accounts");
            let found = checkpoint
                .manifest()
                .build_account_path(AccountId(account), chunk);
            let found = found.expect("the account exists");
            builder
                .add_balance(header, &[], &found.summary, found.record, &found.path)
                .expect("the header has the checkpoint's root");
        }
    })
}

fn get_record(proof: &mut Proof) -> &mut AccountRecord {
    let balances = proof.claims.blocks[0].balances.as_mut();
    &mut balances.expect("the proof claims a balance").records[0]
}

fn write_records(writer: &mut Writer, sample: &Sample) {
    let mut proof = prove_balances(sample, UPGRADE_HEIGHT + 1, &[0, 10]);
    assert_eq!(get_record(&mut proof).extension, None);
    writer.add_proof("version-4-records-under-a-version-5-header", &proof, VALID);
    let proof = prove_balances(sample, TIP_HEIGHT, &[0, 1, 11, 12, 13, 39]);
    writer.add_proof("records-with-each-restriction", &proof, VALID);

    let mut proof = prove_balances(sample, TIP_HEIGHT, &[12]);
    let extension = get_record(&mut proof)
        .extension
        .expect("the checkpoint has version 5");
    let (mut unfrozen, mut earlier) = (extension, extension);
    (unfrozen.restrictions.is_frozen, earlier.start) = (false, Start::default());
    for (name, extension) in [
        ("record-with-changed-restrictions", Some(unfrozen)),
        ("record-with-a-changed-start", Some(earlier)),
        ("record-relabeled-as-version-4", None),
    ] {
        let mut proof = proof.clone();
        get_record(&mut proof).extension = extension;
        writer.add_proof(name, &proof, "state_mismatch");
    }
}
