//! The vectors of an authority with several keys, and of suspensions.

use saltmarsh_crypto::{Scheme, hash_bytes};
use saltmarsh_types::testing::{
    TestAuthority, TestChain, TestConfig, TestNetwork, approve_proposal, build_batch_id,
    build_transfer, derive_key,
};
use saltmarsh_types::{
    AccountId, Batch, BatchContent, BatchKey, ClaimedReceipts, Encode, Genesis, GenesisFields,
    Height, MembershipProposal, Operation, Outcome, ParticipantId, ProposalContext,
};

use crate::manifest::{Anchor, BatchVector, ChangeVector};
use crate::version_3::prove_batch;
use crate::writer::{VALID, Writer, get_validators_path};

const AUTHORITY: ParticipantId = ParticipantId::AUTHORITY;

pub fn write_vectors(writer: &mut Writer) {
    let scheme = Scheme::falcon512();
    let (network, keys) = (
        TestNetwork::new(&TestConfig::default()),
        TestAuthority::new(scheme, "first"),
    );
    let genesis = Genesis::new(GenesisFields {
        authority: keys.authority.clone(),
        ..network.genesis.fields().clone()
    })
    .expect("the genesis has protocol version 3");
    let network_id = *genesis.network_id();
    let mut chain = TestChain::new(&genesis);
    let anchor = Anchor::Genesis {
        genesis: writer.write_json("anchors/genesis.json", &genesis),
    };
    writer.write_json(&get_validators_path(0), chain.validators());

    let (participant, offline_key) = (ParticipantId(0), derive_key(scheme, "offline"));
    let build_operation = |operation| BatchContent::Operation(Box::new(operation));
    let build_payment = |payer| BatchContent::Transfers(vec![build_transfer(payer, 1, 100)]);
    let build_resumption = |height| {
        build_operation(Operation::ResumeParticipant {
            participant,
            suspension_height: Height(height),
        })
    };
    let public_key = offline_key.public_key().clone();
    let next_authority = TestAuthority::new(scheme, "second").authority;
    for (name, signer, content, outcome) in [
        (
            "approved-issuance",
            AUTHORITY,
            build_payment(AccountId::ISSUANCE.0),
            Outcome::Settled,
        ),
        (
            "offline-key",
            participant,
            build_operation(Operation::SetOfflineKey {
                participant,
                public_key,
            }),
            Outcome::Settled,
        ),
        (
            "suspension",
            participant.get_offline_signer(),
            build_operation(Operation::SuspendParticipant { participant }),
            Outcome::Settled,
        ),
        (
            "participant-suspended",
            participant,
            build_payment(0),
            Outcome::ParticipantSuspended,
        ),
        (
            "suspension-mismatch",
            AUTHORITY,
            build_resumption(2),
            Outcome::SuspensionMismatch,
        ),
        (
            "resumption",
            AUTHORITY,
            build_resumption(3),
            Outcome::Settled,
        ),
        (
            "new-authority",
            AUTHORITY,
            build_operation(Operation::SetAuthority(next_authority)),
            Outcome::Settled,
        ),
    ] {
        let (height, timestamp_ms) = (
            chain.blocks.len() as u64,
            chain.last_block().header.timestamp_ms,
        );
        let key = BatchKey {
            id: build_batch_id(timestamp_ms, height),
            participant: signer,
        };
        let batch = if signer == AUTHORITY {
            let context = ProposalContext {
                network_id,
                authority_revision: 0,
                valid_until_ms: timestamp_ms + 3_600_000,
                nonce: hash_bytes(name.as_bytes()),
            };
            keys.approve_batch(key.id, context, &content)
        } else {
            let secret_key = if signer == participant {
                &network.participant_keys[0]
            } else {
                &offline_key
            };
            Batch::sign(&network_id, key, &content, secret_key).expect("the content is valid")
        };
        chain.append_block(vec![batch], vec![outcome]);
        writer.add_proof(name, &prove_batch(&chain, height), VALID);
    }
    writer.add_bytes(
        "genesis-with-several-keys",
        &prove_batch(&chain, 1).to_bytes(),
        &anchor,
        VALID,
    );

    let approved = &chain.blocks[1].batches[0];
    let file = writer.write_file("signed/approved.batch", approved.encoding());
    writer.manifest.batches.push(BatchVector {
        file,
        digest: approved.digest(),
    });
    let mut proof = prove_batch(&chain, 1);
    if let ClaimedReceipts::Batch { batch, .. } = &mut proof.claims.blocks[0].receipts[0].content {
        *batch = approved.clone();
    }
    writer.add_proof("claimed-batch-with-approvals", &proof, "malformed_file");

    let proposal = MembershipProposal {
        authority: Some(keys.authority),
        ..MembershipProposal::new(chain.validators())
    };
    let change = approve_proposal(chain.validators(), proposal);
    chain.append_validator_change(&change);
    writer.manifest.changes.push(ChangeVector {
        file: writer.write_file("signed/authority.change", &change.to_bytes()),
        json_file: writer.write_json("signed/authority.json", &change),
        height: chain.last_block().header.height,
        validators: get_validators_path(0),
        next_validators: writer.write_json(&get_validators_path(1), chain.validators()),
    });
}
