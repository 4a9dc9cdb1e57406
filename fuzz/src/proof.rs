//! The files that an auditor reads: proofs, claims, range proofs, transition chains, restart histories and evidence.

use std::sync::LazyLock;

use saltmarsh_types::testing::{
    TestChain, TestConfig, TestNetwork, build_batch_id, build_hold, build_restart_record,
    build_transfer, certify_restart, sign_vote,
};
use saltmarsh_types::{
    AccountId, BatchContent, Claims, Cursor, Digest, Encode, EntryClaims, Epoch, Evidence,
    EvidenceFile, ExecutedBlock, Outcome, ParticipantId, Proof, ProtocolVersion, RangePage,
    RangeProof, RangeSubject, Resolution, RestartHistory, RestartRecord, TransitionChain,
    TrustAnchor, ValidatorIndex, VerifiedProof, View, Vote, list_receipts,
};

use crate::{GENESIS, SAMPLE, decode_canonical};

static ANCHOR: LazyLock<TrustAnchor> = LazyLock::new(|| {
    TrustAnchor::from_chain(GENESIS.network_id(), SAMPLE.chain.transitions.clone())
        .expect("the chain starts at genesis")
});

/// A chain of protocol version 5. Block 1 has [`RANGE_RECEIPT_COUNT`] payments of account 0.
static RANGE_CHAIN: LazyLock<TestChain> = LazyLock::new(|| {
    let network = TestNetwork::new(&TestConfig {
        protocol_version: ProtocolVersion::V5,
        ..TestConfig::default()
    });
    let transfers = vec![build_transfer(0, 1, 0); RANGE_RECEIPT_COUNT.into()];
    let outcomes = vec![Outcome::Settled; transfers.len()];
    let batch_id = build_batch_id(network.genesis.fields().timestamp_ms, 0);
    let mut chain = TestChain::new(&network.genesis);
    chain.append_block(
        vec![network.sign_transfers(ParticipantId(0), batch_id, transfers)],
        outcomes,
    );
    chain.append_block(Vec::new(), Vec::new());
    chain
});
const RANGE_RECEIPT_COUNT: u16 = 9;

/// The heights of the records that the seeds sign.
const RESTART_HEIGHTS: [u64; 2] = [5, 3];

pub fn check_input(input: &[u8]) {
    if let Some(Ok(verified)) =
        decode_canonical::<Proof>(input).map(|proof| ANCHOR.verify_proof(&proof))
    {
        check_against_history(&verified);
    }
    decode_canonical::<Claims>(input);
    decode_canonical::<ExecutedBlock>(input).map(|block| block.verify_contents());
    if let Some(proof) = decode_canonical::<RangeProof>(input) {
        check_range(&proof);
    }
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

/// Checks that an accepted range omits no receipt of [`RANGE_CHAIN`].
pub(crate) fn check_range(proof: &RangeProof) {
    let anchor = TrustAnchor::from_validator_set(RANGE_CHAIN.validators().clone());
    let Ok(range) = anchor.verify_range(proof) else {
        return;
    };
    let height = RANGE_CHAIN.blocks[1].header.height;
    let cursors = (0..RANGE_RECEIPT_COUNT).map(|index| Cursor { height, index });
    let expected = cursors.filter(|cursor| range.cursors().contains(cursor));
    assert!(expected.eq(range.receipts().iter().map(|own| own.cursor)));
}

/// Returns a proof of the first `receipt_count` receipts of `subject`, with a closing entry.
pub(crate) fn build_range_seed(subject: RangeSubject, receipt_count: u16) -> Vec<u8> {
    let block = &RANGE_CHAIN.blocks[1];
    let receipts = Vec::from_iter((0..receipt_count).map(|position| (1, position.into())));
    let Proof {
        finalization,
        claims,
    } = RANGE_CHAIN.prove_receipts(2, &receipts);
    let tree = block.build_entries_tree().expect("the block is intact");
    let indexes = Vec::from_iter((0..=receipt_count).map(|position| 2 * position));
    let pages = vec![RangePage {
        claims,
        subject,
        cursor: Cursor::default(),
        entries: vec![EntryClaims::new(&block.header, &tree, &indexes)],
        head: None,
    }];
    RangeProof {
        finalization,
        pages,
    }
    .to_bytes()
}

/// Returns a stored block with a hold and its rejection, and a proof of both.
fn build_hold_seeds() -> [Vec<u8>; 2] {
    let (hold, id) = (build_hold(0, 10, 5, 0), build_batch_id(0, 0));
    let rejection = Resolution::new(Cursor::default(), hold.clone(), "AC04".parse().ok());
    let batches = [
        BatchContent::Transfers(vec![hold]),
        BatchContent::Resolutions([rejection].into_iter().collect()),
    ]
    .map(|content| SAMPLE.network.sign_batch(ParticipantId(0), id, &content));
    let mut chain = RANGE_CHAIN.fork_at(0);
    let block = chain.append_block(batches.into(), vec![Outcome::Held, Outcome::HoldRejected]);
    [
        block.to_bytes(),
        chain.prove_receipts(1, &[(1, 0), (1, 1)]).to_bytes(),
    ]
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
        .chain([
            RANGE_CHAIN.blocks[1].to_bytes(),
            build_range_seed(RangeSubject::Feed(ParticipantId(0)), 1),
            build_range_seed(RangeSubject::Account(AccountId(0)), 8),
        ])
        .chain(build_hold_seeds())
        .chain(histories.iter().map(Encode::to_bytes))
        .collect()
}
