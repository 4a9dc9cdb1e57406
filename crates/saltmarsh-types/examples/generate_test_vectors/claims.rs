//! Vectors for every kind of claim, and for claims that the certified header does not commit to.

use saltmarsh_types::testing::SampleHistory;
use saltmarsh_types::{
    BalanceClaims, Batch, BatchContent, BlockClaim, ClaimedHeader, ClaimedReceipts, Digest,
    HeaderSummary, Outcome, Proof, Receipt, ReceiptSubject, Transfer,
};

use crate::writer::{VALID, Writer};

const HISTORY: &str = "history_mismatch";
const MALFORMED: &str = "malformed_claim";
const RECEIPTS: &str = "receipts_mismatch";
const STATE: &str = "state_mismatch";

pub fn write_vectors(writer: &mut Writer, sample: &SampleHistory) {
    let chain = &sample.chain;
    let mut mixed = chain.prove_receipts(10, &[(1, 6), (8, 0), (10, 3)]);
    mixed.claims.blocks[1] = sample.prove_batch(10, 8, 0).claims.blocks.remove(0);
    mixed.claims.blocks[2].balances = sample
        .prove_balances(10, 10, &[2])
        .claims
        .blocks
        .remove(0)
        .balances;
    for (name, proof) in [
        ("finalization-only", chain.prove_blocks(5, &[])),
        ("certified-block", chain.prove_blocks(5, &[5])),
        ("empty-ancestor-block", chain.prove_blocks(5, &[2])),
        ("genesis-block", chain.prove_blocks(1, &[0])),
        ("all-blocks", chain.prove_blocks(6, &[0, 1, 2, 3, 4, 5, 6])),
        (
            "transfer-in-certified-block",
            chain.prove_receipts(5, &[(5, 2)]),
        ),
        ("transfer-in-ancestor", chain.prove_receipts(6, &[(1, 6)])),
        ("rejected-transfer", chain.prove_receipts(6, &[(5, 3)])),
        ("issuance", chain.prove_receipts(5, &[(4, 0)])),
        ("operation-receipt", chain.prove_receipts(5, &[(3, 0)])),
        (
            "bundle",
            chain.prove_receipts(6, &[(1, 0), (1, 1), (1, 5), (4, 0), (5, 3), (6, 6)]),
        ),
        ("batch-in-certified-block", sample.prove_batch(5, 5, 0)),
        ("batch-in-ancestor", sample.prove_batch(6, 1, 1)),
        ("operation-batch", sample.prove_batch(6, 3, 0)),
        ("validator-change-batch", sample.prove_batch(7, 7, 0)),
        ("balance", sample.prove_balances(6, 6, &[19])),
        (
            "balances-in-ancestor",
            sample.prove_balances(8, 6, &[0, 1, 7, 16]),
        ),
        ("mixed-claims", mixed),
        (
            "old-transfer-under-later-set",
            chain.prove_receipts(10, &[(1, 0)]),
        ),
        ("ml-dsa-transfer", chain.prove_receipts(13, &[(12, 4)])),
        (
            "ml-dsa-bundle-across-epochs",
            chain.prove_receipts(13, &[(1, 0), (8, 1), (10, 2), (13, 3)]),
        ),
        ("ml-dsa-batch", sample.prove_batch(12, 12, 0)),
        ("ml-dsa-balance", sample.prove_balances(13, 6, &[3])),
    ] {
        writer.add_proof(name, &proof, VALID);
    }
    write_receipt_mutations(writer, sample);
    write_block_mutations(writer, sample);
    write_batch_mutations(writer, sample);
    write_balance_mutations(writer, sample);
}

fn get_block(proof: &mut Proof) -> &mut BlockClaim {
    &mut proof.claims.blocks[0]
}

fn get_receipt(proof: &mut Proof) -> &mut Receipt {
    match &mut get_block(proof).receipts[0].content {
        ClaimedReceipts::Single { receipt, .. } => receipt,
        ClaimedReceipts::Batch { .. } => panic!("the first claim is a batch"),
    }
}

fn get_transfer(proof: &mut Proof) -> &mut Transfer {
    match &mut get_receipt(proof).subject {
        ReceiptSubject::Transfer(transfer) => transfer,
        _ => panic!("the first receipt is no transfer"),
    }
}

/// Flips a bit of the first claim's salt or salt key.
fn flip_salt_bit(proof: &mut Proof) {
    match &mut get_block(proof).receipts[0].content {
        ClaimedReceipts::Single { salt, .. } => salt[0] ^= 1,
        ClaimedReceipts::Batch { salt_key, .. } => salt_key.0[0] ^= 1,
    }
}

fn get_summary(proof: &mut Proof) -> &mut HeaderSummary {
    match &mut get_block(proof).header {
        ClaimedHeader::Summary(summary) => summary,
        _ => panic!("the first block has a full header"),
    }
}

fn get_balances(proof: &mut Proof) -> &mut BalanceClaims {
    get_block(proof)
        .balances
        .as_mut()
        .expect("the first block has balances")
}

fn write_receipt_mutations(writer: &mut Writer, sample: &SampleHistory) {
    let other_receipt = get_receipt(&mut sample.chain.prove_receipts(5, &[(5, 2)])).clone();
    writer.add_mutations(
        &sample.chain.prove_receipts(5, &[(5, 3)]),
        &[
            ("changed-outcome", RECEIPTS, &|proof| {
                get_receipt(proof).outcome = Outcome::Settled
            }),
            ("changed-amount", RECEIPTS, &|proof| {
                get_transfer(proof).amount += 1
            }),
            ("changed-payee", RECEIPTS, &|proof| {
                get_transfer(proof).payee.0 += 1
            }),
            ("changed-participant", RECEIPTS, &|proof| {
                get_receipt(proof).batch_key.participant.0 += 1
            }),
            ("changed-receipt-salt", RECEIPTS, &flip_salt_bit),
            ("changed-last-flag", RECEIPTS, &|proof| {
                get_receipt(proof).is_last = true
            }),
            ("changed-position", RECEIPTS, &|proof| {
                get_block(proof).receipts[0].position = 2
            }),
            ("position-out-of-range", RECEIPTS, &|proof| {
                get_block(proof).receipts[0].position += 8
            }),
            ("proof-of-another-transfer", RECEIPTS, &|proof| {
                *get_receipt(proof) = other_receipt.clone()
            }),
            ("reordered-receipt-path", RECEIPTS, &|proof| {
                get_block(proof).receipt_siblings.swap(0, 1)
            }),
            ("short-receipt-path", RECEIPTS, &|proof| {
                get_block(proof).receipt_siblings.truncate(2)
            }),
            ("surplus-receipt-sibling", RECEIPTS, &|proof| {
                get_block(proof).receipt_siblings.push(Digest::ZERO)
            }),
            ("receipt-path-without-receipt", RECEIPTS, &|proof| {
                get_block(proof).receipts.clear()
            }),
            ("repeated-receipt", RECEIPTS, &|proof| {
                get_block(proof).receipts.extend_from_within(..)
            }),
            ("history-path-without-ancestor", HISTORY, &|proof| {
                proof.claims.history_siblings.push(Digest::ZERO)
            }),
        ],
    );
    writer.add_mutations(
        &sample.chain.prove_receipts(6, &[(1, 3)]),
        &[
            ("changed-outcome-in-ancestor", HISTORY, &|proof| {
                get_receipt(proof).outcome = Outcome::Settled
            }),
            ("changed-ancestor-timestamp", HISTORY, &|proof| {
                get_summary(proof).timestamp_ms -= 1
            }),
            ("changed-ancestor-height", HISTORY, &|proof| {
                get_summary(proof).height.0 = 3
            }),
            ("changed-receipt-count", HISTORY, &|proof| {
                get_summary(proof).receipt_count = 8
            }),
            ("ancestor-at-certified-height", MALFORMED, &|proof| {
                get_summary(proof).height.0 = 6;
                proof.claims.history_siblings.clear();
            }),
            ("ancestor-above-certified-height", MALFORMED, &|proof| {
                get_summary(proof).height.0 += 8
            }),
            ("swapped-paths", HISTORY, &|proof| {
                let claims = &mut proof.claims;
                std::mem::swap(
                    &mut claims.history_siblings,
                    &mut claims.blocks[0].receipt_siblings,
                );
            }),
            ("short-history-path", HISTORY, &|proof| {
                proof.claims.history_siblings.truncate(2)
            }),
            ("surplus-history-sibling", HISTORY, &|proof| {
                proof.claims.history_siblings.push(Digest::ZERO)
            }),
            ("summary-without-receipt", MALFORMED, &|proof| {
                get_block(proof).receipts.clear();
                get_block(proof).receipt_siblings.clear();
            }),
            ("wrong-certified-height", MALFORMED, &|proof| {
                proof.claims.certified_height.0 = 7
            }),
            ("claims-from-another-history", HISTORY, &|proof| {
                proof.claims = sample.build_fork(0, 6).prove_receipts(6, &[(1, 3)]).claims
            }),
        ],
    );
}

fn write_block_mutations(writer: &mut Writer, sample: &SampleHistory) {
    let mut changed_header = sample.chain.blocks[2].header.clone();
    changed_header.total_transfer_count += 1;
    writer.add_mutations(
        &sample.chain.prove_blocks(6, &[2, 5, 6]),
        &[
            ("changed-ancestor-header", HISTORY, &|proof| {
                get_block(proof).header = ClaimedHeader::Full(changed_header.clone().into())
            }),
            ("unsorted-blocks", MALFORMED, &|proof| {
                proof.claims.blocks.swap(0, 1)
            }),
            ("repeated-block", MALFORMED, &|proof| {
                proof.claims.blocks.extend_from_within(2..)
            }),
        ],
    );
    let mut fork = sample.chain.fork_at(3);
    fork.append_block_with(Vec::new(), Vec::new(), |header| {
        header.history_root = Digest::ZERO
    });
    fork.append_block(Vec::new(), Vec::new());
    writer.add_proof(
        "ancestor-history-is-not-a-prefix",
        &fork.prove_blocks(5, &[4]),
        HISTORY,
    );
}

fn write_batch_mutations(writer: &mut Writer, sample: &SampleHistory) {
    let block = &sample.chain.blocks[5];
    let signed = &block.batches[0];
    let build_prefix = |transfer_count| {
        let content = BatchContent::Transfers(signed.transfers()[..transfer_count].to_vec());
        Batch::assemble(signed.key(), &content, |_| Default::default())
            .expect("transfer_count is positive")
    };
    let set_batch = |proof: &mut Proof, batch, outcomes: &[Outcome]| {
        get_block(proof).receipts[0].content = ClaimedReceipts::Batch {
            batch,
            salt_key: signed.derive_salt_key(),
            outcomes: outcomes.to_vec(),
        };
    };
    writer.add_mutations(
        &sample.prove_batch(5, 5, 0),
        &[
            ("batch-with-changed-outcome", RECEIPTS, &|proof| {
                set_batch(proof, build_prefix(5), &[Outcome::Settled; 5])
            }),
            ("batch-with-changed-salt-key", RECEIPTS, &flip_salt_bit),
            ("batch-with-signature", MALFORMED, &|proof| {
                set_batch(proof, signed.clone(), &block.outcomes[..5])
            }),
            ("incomplete-batch", RECEIPTS, &|proof| {
                *proof = sample.chain.prove_receipts(5, &[(5, 0)]);
                set_batch(proof, build_prefix(1), &block.outcomes[..1]);
            }),
        ],
    );
}

fn write_balance_mutations(writer: &mut Writer, sample: &SampleHistory) {
    let move_balances = |proof: &mut Proof, mut target: Proof| {
        get_block(&mut target).balances = get_block(proof).balances.take();
        *proof = target;
    };
    writer.add_mutations(
        &sample.prove_balances(6, 6, &[3]),
        &[
            ("changed-balance", STATE, &|proof| {
                get_balances(proof).records[0].balance += 1
            }),
            ("changed-account", STATE, &|proof| {
                get_balances(proof).records[0].account.0 = 2
            }),
            ("changed-account-salt", STATE, &|proof| {
                get_balances(proof).records[0].salt[0] ^= 1
            }),
            ("changed-owner", STATE, &|proof| {
                get_balances(proof).records[0].owner.0 = 1
            }),
            ("changed-account-count", STATE, &|proof| {
                get_balances(proof).account_count += 1
            }),
            ("balances-without-record", STATE, &|proof| {
                get_balances(proof).records.clear()
            }),
            ("balance-before-first-checkpoint", STATE, &|proof| {
                move_balances(proof, sample.chain.prove_blocks(5, &[5]))
            }),
            ("balance-under-summary", MALFORMED, &|proof| {
                move_balances(proof, sample.chain.prove_receipts(7, &[(6, 0)]))
            }),
        ],
    );
}
