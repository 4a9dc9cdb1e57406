//! The upgrade, and the formats that contain a raised block limit.

use saltmarsh_types::testing::{TestChain, build_transfer};
use saltmarsh_types::{Encode, ProtocolVersion};

use crate::manifest::{Anchor, ChangeVector};
use crate::sample::{CREDITS_HEIGHT, LARGE_HEIGHT, Sample, TIP_HEIGHT, UPGRADE_HEIGHT};
use crate::writer::{VALID, Writer, get_validators_path};

pub fn write_vectors(writer: &mut Writer, sample: &Sample) {
    let chain = &sample.chain;
    writer.write_json("anchors/genesis.json", chain.transitions.genesis());
    writer.write_json(&get_validators_path(0), chain.get_validator_set(0));
    let transitions = chain.transitions.transitions();
    for ((name, change), transition) in sample.changes.iter().zip(transitions) {
        let header = &transition.finalization.header;
        let next_path = get_validators_path(header.epoch.0 + 1);
        writer.manifest.changes.push(ChangeVector {
            file: writer.write_file(&format!("signed/{name}.change"), &change.to_bytes()),
            json_file: writer.write_json(&format!("signed/{name}.json"), change),
            height: header.height,
            validators: get_validators_path(header.epoch.0),
            next_validators: writer.write_json(&next_path, &transition.next_validators),
        });
    }
    let chain_bytes = chain.transitions.to_bytes();
    let anchor = write_chain(writer, "upgraded", chain, &chain_bytes);
    for (name, certified_height, height) in [
        ("chain-before-version-5", UPGRADE_HEIGHT, 1),
        (
            "version-4-transfer-under-a-version-5-header",
            UPGRADE_HEIGHT + 1,
            1,
        ),
        (
            "chain-with-a-raised-block-limit",
            LARGE_HEIGHT,
            LARGE_HEIGHT,
        ),
        ("chain-with-two-block-limits", TIP_HEIGHT, CREDITS_HEIGHT),
    ] {
        let proof = chain.prove_receipts(certified_height, &[(height, 0)]);
        writer.add_bytes(name, &proof.to_bytes(), &anchor, VALID);
    }
    write_limit_mutations(writer, chain, &chain_bytes);
    write_genesis_vectors(writer, "version-5-genesis", 4000);
    write_genesis_vectors(writer, "genesis-with-a-raised-block-limit", 16_000);
}

fn write_chain(writer: &Writer, name: &str, chain: &TestChain, bytes: &[u8]) -> Anchor {
    Anchor::Chain {
        network_id: *chain.validators().network_id(),
        chain: writer.write_file(&format!("anchors/{name}.chain"), bytes),
    }
}

fn write_limit_mutations(writer: &mut Writer, chain: &TestChain, chain_bytes: &[u8]) {
    let proof = chain.prove_blocks(TIP_HEIGHT, &[TIP_HEIGHT]).to_bytes();
    let mut set = serde_json::to_value(chain.validators()).expect("the set is serializable");
    set["protocol"]["parameters"]["max_block_transfers"] = 31_999.into();
    set["digest"] = serde_json::Value::Null;
    let validators = writer.write_json("anchors/validators-changed-block-limit.json", &set);
    let anchor = Anchor::Validators { validators };
    writer.add_bytes(
        "set-with-a-changed-block-limit",
        &proof,
        &anchor,
        "wrong_validator_set",
    );

    let mut windows = chain_bytes.windows(8);
    let offset = windows.rposition(|window| window == 32_000_u64.to_be_bytes());
    let offset = offset.expect("the last transition has the limit");
    for (name, limit, error) in [
        (
            "chain-with-a-changed-block-limit",
            31_999_u64,
            "invalid_transition",
        ),
        (
            "chain-with-an-encoded-default-block-limit",
            4000,
            "malformed_file",
        ),
        (
            "chain-with-an-excessive-block-limit",
            32_001,
            "malformed_file",
        ),
    ] {
        let mut bytes = chain_bytes.to_vec();
        bytes[offset..][..8].copy_from_slice(&limit.to_be_bytes());
        let anchor = write_chain(writer, name, chain, &bytes);
        writer.add_bytes(name, &proof, &anchor, error);
    }
}

fn write_genesis_vectors(writer: &mut Writer, name: &str, max_block_transfers: u64) {
    let mut sample = Sample::new(ProtocolVersion::V5, max_block_transfers);
    sample.append_transfers(0, vec![build_transfer(0, 10, 1250)]);
    sample.append_empty_blocks(2);
    let chain = &sample.chain;
    let genesis = writer.write_json(&format!("anchors/{name}.json"), chain.transitions.genesis());
    let proof = chain.prove_blocks(2, &[0, 1]).to_bytes();
    let anchor = write_chain(writer, name, chain, &chain.transitions.to_bytes());
    writer.add_bytes(&format!("{name}-chain"), &proof, &anchor, VALID);
    let range = crate::ranges::prove_whole_feed(&sample.history).to_bytes();
    writer.add_bytes(
        &format!("{name}-feed"),
        &range,
        &Anchor::Genesis { genesis },
        VALID,
    );
}
