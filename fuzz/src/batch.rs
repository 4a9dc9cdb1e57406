//! Batches, payloads and validator changes: decoding, admission and execution.

use std::sync::{Arc, LazyLock};

use bytes::Bytes;
use saltmarsh_ledger::{Ledger, Mempool, MempoolLimits};
use saltmarsh_types::testing::{
    TestConfig, TestNetwork, build_batch_id, build_hold, build_transfer,
};
use saltmarsh_types::{
    AccountId, Batch, BatchContent, Cursor, Encode, Height, Operation, ParticipantId,
    ProtocolVersion, Resolution, ValidatorChange, View, decode_payload, encode_payload,
};

use crate::{SAMPLE, decode_canonical, get_timestamp_ms};

/// Signing is slow, so only this many batches of an input are executed.
const MAX_SIGNED_BATCHES: usize = 2;

/// The sample's network has an earlier protocol version, which refuses holds and transfer options.
static LATEST_NETWORK: LazyLock<TestNetwork> = LazyLock::new(|| {
    TestNetwork::new(&TestConfig {
        protocol_version: ProtocolVersion::LATEST,
        ..TestConfig::default()
    })
});

pub fn check_input(input: &[u8]) {
    decode_canonical::<Batch>(input);
    decode_canonical::<ValidatorChange>(input);
    let Ok(batches) = decode_payload(&Bytes::copy_from_slice(input)) else {
        return;
    };
    assert_eq!(encode_payload(&batches), input);
    for network in [&SAMPLE.network, &LATEST_NETWORK] {
        execute_batches(network, &batches);
    }
}

fn execute_batches(network: &TestNetwork, batches: &[Batch]) {
    let build_ledger = || Ledger::from_genesis(Arc::new(network.genesis.clone()));
    let ledger = build_ledger();
    let mempool = Mempool::new(ledger.get_reader(), MempoolLimits::default());
    for batch in batches.iter().take(MAX_SIGNED_BATCHES) {
        let _ = mempool.submit_batch(&sign_batch(network, batch), get_timestamp_ms());
    }
    let block = ledger.build_block(
        &ledger.get_finalized_digest(),
        View(1),
        get_timestamp_ms(),
        &mempool,
        usize::MAX,
    );
    build_ledger()
        .validate_block(&block.expect("genesis has no pending state root"))
        .expect("a built block is valid");
}

/// Replaces the signature, so that mutated content reaches execution.
fn sign_batch(network: &TestNetwork, batch: &Batch) -> Batch {
    let key = batch.key();
    if key.participant != ParticipantId::AUTHORITY
        && key.participant.0 as usize >= network.participant_keys.len()
    {
        return batch.clone();
    }
    let signed = network.sign_batch(key.participant, key.id, batch.content());
    assert_eq!(
        signed.digest(),
        batch.digest(),
        "the batch content is not canonical"
    );
    signed
}

pub fn build_seeds() -> Vec<Vec<u8>> {
    let (network, id) = (&SAMPLE.network, build_batch_id(get_timestamp_ms(), 9));
    let public_key = network.authority_key.public_key().clone();
    let operations = [
        Operation::RegisterParticipant {
            participant: ParticipantId(2),
            name: "bank".to_owned(),
            public_key: public_key.clone(),
        },
        Operation::SetOfflineKey {
            participant: ParticipantId(1),
            public_key: public_key.clone(),
        },
        Operation::SuspendParticipant {
            participant: ParticipantId(1),
        },
        Operation::RotateParticipantKey {
            participant: ParticipantId(1),
            public_key,
            possession_proof: None,
        },
        Operation::SetGuardPolicy {
            is_guard_required: true,
        },
        Operation::OpenAccounts {
            owner: ParticipantId(1),
            first_account: AccountId(20),
            account_count: 5,
        },
    ];
    let transfers = vec![
        build_transfer(AccountId::ISSUANCE.0, 1, u64::MAX),
        build_transfer(1, AccountId::ISSUANCE.0, 1),
    ];
    let batches = operations
        .map(|operation| network.sign_operation(ParticipantId::AUTHORITY, id, operation))
        .into_iter()
        .chain([network.sign_transfers(ParticipantId::AUTHORITY, id, transfers)]);
    // The first block opens two holds, and accepts and rejects them.
    let hold = build_hold(0, 10, 5, get_timestamp_ms());
    let resolutions = [(0, None), (1, "AC04".parse().ok())].map(|(index, reason)| {
        let height = Height(1);
        Resolution::new(Cursor { height, index }, hold.clone(), reason)
    });
    let resolutions = BatchContent::Resolutions(resolutions.into_iter().collect());
    let holds = encode_payload(&[
        network.sign_transfers(ParticipantId(0), id, vec![hold; 2]),
        network.sign_batch(ParticipantId(1), id, &resolutions),
    ]);
    let payloads = SAMPLE
        .chain
        .blocks
        .iter()
        .map(|block| block.payload.to_vec());
    batches
        .map(|batch| batch.to_bytes())
        .chain(payloads)
        .chain([holds.to_vec()])
        .chain([include_bytes!("../../test-vectors/authority/signed/approved.batch").to_vec()])
        .collect()
}
