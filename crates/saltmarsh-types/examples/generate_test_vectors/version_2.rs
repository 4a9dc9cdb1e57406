//! The vectors that protocol version 2 adds, on a network that starts at version 1 and on one that
//! starts at version 2.

use saltmarsh_types::testing::{
    SampleHistory, TestChain, TestConfig, TestNetwork, append_sample_transfers, build_batch_id,
    build_key_rotation, build_protocol_change, derive_key,
};
use saltmarsh_types::{
    Encode, HEADER_BYTES, Operation, Outcome, ParticipantId, ProtocolVersion, ValidatorChange,
    ValidatorId,
};

use crate::anchors::write_chain;
use crate::manifest::{Anchor, ChangeVector};
use crate::writer::{VALID, Writer, get_epoch_anchor, get_validators_path};

/// The offset of the version byte in a proof or chain file.
const FILE_VERSION_OFFSET: usize = 8;
const LEADER_STATE_OFFSET: usize = FILE_VERSION_OFFSET + 1 + HEADER_BYTES;

pub fn write_vectors(writer: &mut Writer) {
    let network = TestNetwork::new(&TestConfig {
        protocol_version: ProtocolVersion::V1,
        ..TestConfig::default()
    });
    let chain = build_upgraded_chain(writer, &network);
    writer.write_json("anchors/genesis.json", &network.genesis);
    for epoch in 0..4 {
        writer.write_json(&get_validators_path(epoch), chain.get_validator_set(epoch));
    }
    let upgraded = write_chain(writer, "upgraded", &chain);
    for (name, certified_height, height) in [
        ("chain-before-the-upgrade", 2, 1),
        ("chain-after-the-upgrade", 4, 4),
        ("chain-after-a-parameter-change", 7, 6),
    ] {
        let proof = chain.prove_receipts(certified_height, &[(height, 0)]);
        writer.add_bytes(name, &proof.to_bytes(), &upgraded, VALID);
    }
    writer.add_proof(
        "version-1-transfer-under-a-version-2-header",
        &chain.prove_receipts(7, &[(1, 0)]),
        VALID,
    );
    writer.add_proof(
        "headers-of-both-versions",
        &chain.prove_blocks(7, &[0, 3, 4, 7]),
        VALID,
    );
    let rotation = chain.build_proof(7, |builder| {
        let block = &chain.blocks[7];
        builder
            .add_batch(block, &[], &block.batches[0].key(), None)
            .expect("the batch exists");
    });
    writer.add_proof("rotation-with-proof-of-possession", &rotation, VALID);
    write_header_mutations(writer, &chain);
    write_anchor_mutations(writer, &chain);
    write_version_2_genesis(writer);
}

/// Blocks 2, 3 and 5 end the epochs, and block 7 has a leader state and a key rotation.
fn build_upgraded_chain(writer: &mut Writer, network: &TestNetwork) -> TestChain {
    let mut chain = TestChain::new(&network.genesis);
    let mut append_change = |chain: &mut TestChain, name: &str, change: ValidatorChange| {
        let epoch = chain.validators().epoch().0;
        chain.append_validator_change(&change);
        writer.manifest.changes.push(ChangeVector {
            file: writer.write_file(&format!("signed/{name}.change"), &change.to_bytes()),
            json_file: writer.write_json(&format!("signed/{name}.json"), &change),
            height: chain.last_block().header.height,
            validators: get_validators_path(epoch),
            next_validators: get_validators_path(epoch + 1),
        });
        if epoch > 0 {
            append_sample_transfers(network, chain, 100);
        }
    };
    append_sample_transfers(network, &mut chain, 100);
    let change = build_key_rotation(chain.validators(), ValidatorId(1), 1);
    append_change(&mut chain, "update", change);
    let change = build_protocol_change(chain.validators(), ProtocolVersion::V2, |_| {});
    append_change(&mut chain, "upgrade", change);
    let change = build_protocol_change(chain.validators(), ProtocolVersion::V2, |parameters| {
        parameters.block_interval_ms = 50
    });
    append_change(&mut chain, "parameters", change);

    let (participant, new_key) = (
        ParticipantId(0),
        derive_key(chain.validators().scheme(), "rotated"),
    );
    let operation =
        Operation::build_key_rotation(network.genesis.network_id(), participant, &new_key);
    let id = build_batch_id(chain.last_block().header.timestamp_ms, 1);
    let batch = network.sign_operation(participant, id, operation);
    chain.append_block_with(vec![batch], vec![Outcome::Settled], |header| {
        header.leader_state = vec![7; 20].into()
    });
    chain
}

fn write_header_mutations(writer: &mut Writer, chain: &TestChain) {
    let bytes = chain.prove_blocks(7, &[7]).to_bytes();
    let state_start = LEADER_STATE_OFFSET + 2;
    let edits: [(_, _, &[u8], _); _] = [
        (
            "changed-leader-state",
            state_start..state_start + 1,
            &[8],
            "header_mismatch",
        ),
        (
            "removed-leader-state",
            LEADER_STATE_OFFSET..state_start + 20,
            &[0, 0],
            "header_mismatch",
        ),
        (
            "excessive-leader-state",
            LEADER_STATE_OFFSET..state_start,
            &2356_u16.to_be_bytes(),
            "malformed_file",
        ),
        ("header-version-3", 9..10, &[3], "malformed_file"),
    ];
    for (name, range, replacement, error) in edits {
        let edited = [&bytes[..range.start], replacement, &bytes[range.end..]].concat();
        writer.add_bytes(name, &edited, &get_epoch_anchor(3), error);
    }
    let mut downgraded = chain.prove_blocks(6, &[6]);
    downgraded.finalization.header.version = ProtocolVersion::V1.rules().header_version;
    writer.add_proof(
        "header-relabeled-as-version-1",
        &downgraded,
        "header_mismatch",
    );
}

fn write_anchor_mutations(writer: &mut Writer, chain: &TestChain) {
    let proof = chain.prove_blocks(7, &[7]).to_bytes();
    let mut set = serde_json::to_value(chain.validators()).expect("the set is serializable");
    set["protocol"]["parameters"]["block_interval_ms"] = 51.into();
    set["digest"] = serde_json::Value::Null;
    let validators = writer.write_json("anchors/validators-changed-parameter.json", &set);
    writer.add_bytes(
        "set-with-a-changed-parameter",
        &proof,
        &Anchor::Validators { validators },
        "wrong_validator_set",
    );

    let mut bytes = chain.fork_at(0).transitions.to_bytes();
    bytes[FILE_VERSION_OFFSET] = 2;
    let anchor = Anchor::Chain {
        network_id: *chain.validators().network_id(),
        chain: writer.write_file("anchors/needless-version-2.chain", &bytes),
    };
    writer.add_bytes(
        "chain-with-a-needless-version",
        &chain.prove_blocks(1, &[1]).to_bytes(),
        &anchor,
        "malformed_file",
    );
}

fn write_version_2_genesis(writer: &mut Writer) {
    let sample = SampleHistory::build_with_version(ProtocolVersion::V2);
    let genesis = writer.write_json("anchors/genesis-version-2.json", &sample.network.genesis);
    let proof = sample.prove_balances(6, 6, &[3]);
    writer.add_bytes(
        "version-2-genesis-anchor",
        &proof.to_bytes(),
        &Anchor::Genesis { genesis },
        VALID,
    );
    let anchor = write_chain(writer, "version-2-genesis", &sample.chain.fork_at(8));
    writer.add_bytes(
        "version-2-genesis-chain",
        &sample.chain.prove_blocks(8, &[0, 7]).to_bytes(),
        &anchor,
        VALID,
    );
}
