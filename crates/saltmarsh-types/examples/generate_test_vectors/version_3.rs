//! The vectors that protocol version 3 adds: guarded batches, the guard policy and their outcomes.

use saltmarsh_types::testing::{
    TestChain, TestConfig, TestNetwork, build_batch_id, build_transfer,
};
use saltmarsh_types::{
    Batch, BatchContent, ClaimedReceipts, Decode, Guard, Height, Operation, Outcome, ParticipantId,
    Proof, ProtocolVersion, Reference, Transfer,
};

use crate::manifest::BatchVector;
use crate::writer::{VALID, Writer, get_validators_path};

const GUARD: Guard = Guard {
    height: Height(1),
    reference_count: 1,
};

pub fn write_vectors(writer: &mut Writer) {
    let network = TestNetwork::new(&TestConfig {
        protocol_version: ProtocolVersion::V3,
        ..TestConfig::default()
    });
    let mut chain = TestChain::new(&network.genesis);
    writer.write_json("anchors/genesis.json", &network.genesis);
    writer.write_json(&get_validators_path(0), chain.validators());
    let build_guarded = |guard, references: &[u8]| BatchContent::GuardedTransfers {
        guard,
        transfers: build_transfers(references),
    };
    let policy = BatchContent::Operation(Box::new(Operation::SetGuardPolicy {
        is_guard_required: true,
    }));
    let false_guard = Guard {
        reference_count: 0,
        ..GUARD
    };
    for (name, content, outcomes) in [
        (
            "guard-of-an-empty-log",
            build_guarded(Guard::default(), &[1]),
            vec![Outcome::Settled],
        ),
        (
            "duplicate-reference",
            build_guarded(GUARD, &[2, 2]),
            vec![Outcome::Settled, Outcome::DuplicateReference],
        ),
        (
            "guard-mismatch",
            build_guarded(false_guard, &[3]),
            vec![Outcome::GuardMismatch],
        ),
        ("guard-policy", policy, vec![Outcome::Settled]),
        (
            "guard-required",
            BatchContent::Transfers(build_transfers(&[4])),
            vec![Outcome::GuardRequired],
        ),
        (
            "stale-guard",
            build_guarded(GUARD, &[5]),
            vec![Outcome::StaleGuard],
        ),
    ] {
        while outcomes == [Outcome::StaleGuard] && chain.blocks.len() < 70 {
            chain.append_block(Vec::new(), Vec::new());
        }
        let height = chain.blocks.len() as u64;
        let id = build_batch_id(chain.last_block().header.timestamp_ms, height);
        chain.append_block(
            vec![network.sign_batch(ParticipantId(0), id, &content)],
            outcomes,
        );
        writer.add_proof(name, &prove_batch(&chain, height), VALID);
    }
    writer.add_proof(
        "guarded-transfer",
        &chain.prove_receipts(5, &[(2, 0)]),
        VALID,
    );

    let batch = &chain.blocks[2].batches[0];
    let file = writer.write_file("signed/guarded.batch", batch.encoding());
    writer.manifest.batches.push(BatchVector {
        file,
        digest: batch.digest(),
    });

    let mut proof = prove_batch(&chain, 2);
    if let ClaimedReceipts::Batch { batch, .. } = &mut proof.claims.blocks[0].receipts[0].content {
        *batch = Batch::assemble(batch.key(), &build_guarded(GUARD, &[2, 2]), |_| {
            Default::default()
        })
        .expect("the content is valid");
    }
    writer.add_proof("claimed-batch-with-guard", &proof, "malformed_file");
}

fn build_transfers(references: &[u8]) -> Vec<Transfer> {
    let transfers = references.iter().map(|&byte| Transfer {
        reference: Reference::from_slice(&[byte; 16]).ok(),
        ..build_transfer(0, 1, 100)
    });
    transfers.collect()
}

pub fn prove_batch(chain: &TestChain, height: u64) -> Proof {
    chain.build_proof(height, |builder| {
        let block = &chain.blocks[height as usize];
        builder
            .add_batch(block, &[], &block.batches[0].key(), None)
            .expect("the batch exists");
    })
}
