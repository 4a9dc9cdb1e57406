//! Writes one protocol version's test vectors to a new directory:
//! `generate_test_vectors VERSION OUTPUT_DIRECTORY`.
//!
//! Signatures are randomized, so every run writes different bytes. Published vectors are never
//! regenerated.

mod anchors;
mod authority;
mod certificates;
mod claims;
mod falcon_1024;
#[expect(dead_code, reason = "the generator of version 5 uses the rest")]
mod manifest;
mod restarts;
mod version_2;
mod version_3;
mod writer;

use std::path::PathBuf;

use saltmarsh_types::testing::{SampleHistory, sign_vote};
use saltmarsh_types::{
    BatchContent, Decode, Digest, Encode, Epoch, Evidence, EvidenceFile, Operation,
    ProtocolVersion, SignedVote, ValidatorChange, ValidatorIndex, View, Vote,
};

use manifest::{BatchVector, ChangeVector};
use writer::{VALID, Writer, get_epoch_anchor, get_validators_path};

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let (write_vectors, output_directory): (fn(&mut Writer), _) = match &arguments[..] {
        [version, directory] if version == "1" => (write_version_1_vectors, directory),
        [version, directory] if version == "2" => (version_2::write_vectors, directory),
        [version, directory] if version == "3" => (version_3::write_vectors, directory),
        [name, directory] if name == "falcon-1024" => (falcon_1024::write_vectors, directory),
        [name, directory] if name == "authority" => (authority::write_vectors, directory),
        [name, directory] if name == "restarts" => (restarts::write_vectors, directory),
        _ => {
            return Err(
                "usage: generate_test_vectors 1|2|3|falcon-1024|authority|restarts OUTPUT_DIRECTORY".into(),
            );
        }
    };
    let mut writer = Writer::create(PathBuf::from(output_directory))?;
    write_vectors(&mut writer);
    writer.write_json("manifest.json", &writer.manifest);
    Ok(())
}

fn write_version_1_vectors(writer: &mut Writer) {
    let sample = SampleHistory::build_with_version(ProtocolVersion::V1);
    writer.write_json("anchors/genesis.json", &sample.network.genesis);
    for epoch in 0..4 {
        writer.write_json(
            &get_validators_path(epoch),
            sample.chain.get_validator_set(epoch),
        );
    }
    claims::write_vectors(writer, &sample);
    certificates::write_vectors(writer, &sample);
    anchors::write_vectors(writer, &sample);
    write_evidence(writer, &sample);
    write_batches(writer, &sample);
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
