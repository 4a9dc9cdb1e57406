//! Writes a set of test vectors to a new directory: `generate_test_vectors OUTPUT_DIRECTORY`.
//!
//! Signatures are randomized, so every run writes different bytes. Published vectors are never
//! regenerated.

mod anchors;
mod certificates;
mod claims;
mod manifest;
mod writer;

use std::path::PathBuf;

use saltmarsh_types::testing::{SampleHistory, sign_vote};
use saltmarsh_types::{
    BatchContent, Decode, Digest, Encode, Epoch, Evidence, EvidenceFile, Operation, SignedVote,
    ValidatorChange, ValidatorIndex, View, Vote,
};

use manifest::{BatchVector, ChangeVector};
use writer::{VALID, Writer, get_epoch_anchor, get_validators_path};

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let argument = std::env::args_os().nth(1);
    let output_directory =
        PathBuf::from(argument.ok_or("usage: generate_test_vectors OUTPUT_DIRECTORY")?);
    let mut writer = Writer::create(output_directory)?;
    let sample = SampleHistory::build();
    writer.write_json("anchors/genesis.json", &sample.network.genesis);
    for epoch in 0..4 {
        writer.write_json(
            &get_validators_path(epoch),
            sample.chain.get_validator_set(epoch),
        );
    }
    claims::write_vectors(&mut writer, &sample);
    certificates::write_vectors(&mut writer, &sample);
    anchors::write_vectors(&mut writer, &sample);
    write_evidence(&mut writer, &sample);
    write_batches(&mut writer, &sample);
    writer.write_json("manifest.json", &writer.manifest);
    Ok(())
}

fn write_evidence(writer: &mut Writer, sample: &SampleHistory) {
    let sign = |vote: Vote, signer| {
        sign_vote(
            sample.chain.get_validator_set(vote.epoch.0),
            vote,
            ValidatorIndex(signer),
        )
    };
    let notarize = |view, byte| Vote::notarize(Epoch(2), View(view), Digest([byte; 32]));
    let nullify = |epoch| Vote::nullify(Epoch(epoch), View(10));
    let finalize = Vote::finalize(Epoch(3), View(10), Digest([1; 32]));
    let vote = notarize(10, 1);
    let forged = SignedVote {
        vote: notarize(10, 2),
        ..sign(vote, 1)
    };
    for (name, first, second, error) in [
        ("two-notarize-votes", vote, sign(notarize(10, 2), 1), VALID),
        (
            "finalize-and-nullify-ml-dsa",
            finalize,
            sign(nullify(3), 1),
            VALID,
        ),
        (
            "same-vote-signed-twice",
            vote,
            sign(vote, 1),
            "invalid_evidence",
        ),
        (
            "notarize-and-nullify",
            vote,
            sign(nullify(2), 1),
            "invalid_evidence",
        ),
        (
            "different-views",
            vote,
            sign(notarize(11, 2), 1),
            "invalid_evidence",
        ),
        (
            "different-signers",
            vote,
            sign(notarize(10, 2), 2),
            "invalid_evidence",
        ),
        ("forged-vote", vote, forged, "invalid_evidence"),
    ] {
        let file = EvidenceFile(Evidence {
            first: sign(first, 1),
            second,
        });
        writer.add_bytes(
            &format!("evidence-{name}"),
            &file.to_bytes(),
            &get_epoch_anchor(first.epoch.0),
            error,
        );
    }
}

fn write_batches(writer: &mut Writer, sample: &SampleHistory) {
    for (name, height) in [("transfers", 1), ("operation", 3), ("issuance", 4)] {
        let batch = &sample.chain.blocks[height].batches[0];
        let file = writer.write_file(&format!("signed/{name}.batch"), batch.encoding());
        writer.manifest.batches.push(BatchVector {
            file,
            digest: batch.digest(),
        });
    }
    for (name, height) in [("update", 7), ("membership", 9), ("scheme", 11)] {
        let block = &sample.chain.blocks[height];
        if let BatchContent::Operation(operation) = block.batches[0].content()
            && let Operation::ChangeValidators(bytes) = &**operation
        {
            let change = ValidatorChange::from_slice(bytes).expect("the change was applied");
            writer.manifest.changes.push(ChangeVector {
                file: writer.write_file(&format!("signed/{name}.change"), bytes),
                json_file: writer.write_json(&format!("signed/{name}.json"), &change),
                height: block.header.height,
                validators: get_validators_path(block.header.epoch.0),
                next_validators: get_validators_path(block.header.epoch.0 + 1),
            });
        }
    }
}
