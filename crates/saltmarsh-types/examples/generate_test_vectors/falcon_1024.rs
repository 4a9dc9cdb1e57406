//! The vectors of a network that changes its scheme from Falcon-512 to Falcon-1024.

use saltmarsh_crypto::Scheme;
use saltmarsh_types::testing::{
    TestChain, TestConfig, TestNetwork, build_batch_id, build_membership_change, build_transfer,
};
use saltmarsh_types::{Encode, Outcome, ParticipantId};

use crate::manifest::Anchor;
use crate::writer::{VALID, Writer, get_validators_path};

pub fn write_vectors(writer: &mut Writer) {
    let network = TestNetwork::new(&TestConfig::default());
    let mut chain = TestChain::new(&network.genesis);
    let id = build_batch_id(chain.last_block().header.timestamp_ms, 0);
    let batch = network.sign_transfers(ParticipantId(0), id, vec![build_transfer(0, 1, 100)]);
    chain.append_block(vec![batch], vec![Outcome::Settled]);
    let change = build_membership_change(chain.validators(), &[], 0, Some(Scheme::falcon1024()));
    chain.append_validator_change(&change);
    chain.append_block(Vec::new(), Vec::new());
    writer.write_json(&get_validators_path(1), chain.validators());

    let proof = chain.prove_receipts(3, &[(1, 0)]);
    writer.add_proof("falcon-1024", &proof, VALID);
    let anchor = Anchor::Chain {
        network_id: *network.genesis.network_id(),
        chain: writer.write_file("anchors/chain.bin", &chain.transitions.to_bytes()),
    };
    writer.add_bytes(
        "falcon-1024-from-genesis",
        &proof.to_bytes(),
        &anchor,
        VALID,
    );
    for (name, offset, mask) in [
        ("header-of-falcon-512", 0, 0x03),
        ("altered-nonce", 1, 0x01),
        ("altered-coefficient", 41, 0x01),
        ("nonzero-padding", 1279, 0x01),
    ] {
        let mut altered = proof.clone();
        let certificate = &mut altered.finalization.certificate;
        let mut signatures = certificate.signatures.to_vec();
        signatures[offset] ^= mask;
        certificate.signatures = signatures.into();
        writer.add_proof(
            &format!("falcon-1024-{name}"),
            &altered,
            "invalid_signature",
        );
    }
}
