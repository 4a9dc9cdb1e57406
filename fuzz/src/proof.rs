//! The files that an auditor reads: proofs, claims, transition chains, restart histories and evidence.

use std::sync::LazyLock;

use saltmarsh_types::testing::{build_restart_record, certify_restart, sign_vote};
use saltmarsh_types::{
    Claims, Digest, Encode, Epoch, Evidence, EvidenceFile, Proof, RestartHistory, RestartRecord,
    TransitionChain, TrustAnchor, ValidatorIndex, VerifiedProof, View, Vote, list_receipts,
};

use crate::{GENESIS, SAMPLE, decode_canonical};

static ANCHOR: LazyLock<TrustAnchor> = LazyLock::new(|| {
    TrustAnchor::from_chain(GENESIS.network_id(), SAMPLE.chain.transitions.clone())
        .expect("the chain starts at genesis")
});

/// The heights of the records that the seeds sign.
const RESTART_HEIGHTS: [u64; 2] = [5, 3];

pub fn check_input(input: &[u8]) {
    if let Some(Ok(verified)) =
        decode_canonical::<Proof>(input).map(|proof| ANCHOR.verify_proof(&proof))
    {
        check_against_history(&verified);
    }
    decode_canonical::<Claims>(input);
    if let Some(chain) = decode_canonical::<TransitionChain>(input)
        && chain.genesis().network_id() == GENESIS.network_id()
    {
        let validators = chain.latest_validator_set();
        assert_eq!(
            validators.digest(),
            SAMPLE
                .chain
                .get_validator_set(validators.epoch().0)
                .digest()
        );
    }
    if let Some(history) = decode_canonical::<RestartHistory>(input)
        && history
            .verify(&SAMPLE.chain.transitions, GENESIS.validator_set())
            .is_ok()
    {
        let mut heights = history.records().iter().map(|record| record.height.0);
        assert!(heights.all(|height| RESTART_HEIGHTS.contains(&height)));
    }
    if let Some(EvidenceFile(evidence)) = decode_canonical(input) {
        let _ = ANCHOR.verify_evidence(&evidence);
    }
}

/// Checks that an accepted proof states only what the sample history contains. Block digests
/// depend on randomized batch signatures, so they differ from those of the seeds.
fn check_against_history(verified: &VerifiedProof) {
    for block in verified.blocks() {
        assert_eq!(
            block.timestamp_ms(),
            SAMPLE.chain.blocks[block.height().0 as usize]
                .header
                .timestamp_ms
        );
    }
    for receipt in verified.list_receipts() {
        let block = &SAMPLE.chain.blocks[receipt.block().height().0 as usize];
        assert_eq!(
            Some(receipt.receipt().clone()),
            list_receipts(&block.batches, &block.outcomes).nth(receipt.position())
        );
    }
    assert!(
        verified
            .list_balances()
            .all(|balance| SAMPLE.records.contains(balance.record()))
    );
}

pub fn build_seeds() -> Vec<Vec<u8>> {
    let chain = &SAMPLE.chain;
    let proofs = [
        chain.prove_blocks(6, &[0, 2, 6]),
        chain.prove_receipts(6, &[(1, 0), (1, 3), (3, 0), (4, 0), (6, 1)]),
        chain.prove_receipts(13, &[(8, 0), (12, 2)]),
        SAMPLE.prove_batch(6, 5, 0),
        SAMPLE.prove_batch(6, 3, 0),
        SAMPLE.prove_balances(6, 6, &[1, 9]),
        SAMPLE.prove_balances(8, 6, &[19]),
    ];
    let [first, second] = [
        Vote::nullify(Epoch(0), View(1)),
        Vote::finalize(Epoch(0), View(1), Digest::ZERO),
    ]
    .map(|vote| sign_vote(GENESIS.validator_set(), vote, ValidatorIndex(0)));
    let mut histories = vec![RestartHistory::default()];
    for (index, height) in RESTART_HEIGHTS.into_iter().enumerate() {
        let record = RestartRecord {
            is_retroactive: index == 0,
            window_root: (index == 0).then_some(Digest::ZERO),
            ..build_restart_record(&histories[index], &chain.blocks[height as usize].header)
        };
        histories.push(certify_restart(
            &histories[index],
            record,
            GENESIS.validator_set(),
        ));
    }
    let encoded_proofs = proofs
        .iter()
        .flat_map(|proof| [proof.to_bytes(), proof.claims.to_bytes()]);
    encoded_proofs
        .chain([0, 7, 9].map(|height| chain.fork_at(height).transitions.to_bytes()))
        .chain([EvidenceFile(Evidence { first, second }).to_bytes()])
        .chain(histories.iter().map(Encode::to_bytes))
        .collect()
}
