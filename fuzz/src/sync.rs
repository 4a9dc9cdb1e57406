//! Messages of the sync lane, and the decoding and verification of a response's contents.

use std::sync::LazyLock;

use bytes::Bytes;
use saltmarsh_engine::sync::{RangeRequest, Request, Response, SyncMessage};
use saltmarsh_ledger::{Checkpoint, SnapshotManifest};
use saltmarsh_types::{
    Digest, Encode, Epoch, ExecutedBlock, Finalization, Header, Height, Transition, View,
};

use crate::{GENESIS, SAMPLE, build_ledger, decode_canonical, get_timestamp_ms};

/// Empty blocks contain no randomized signature, so this checkpoint equals that of the seeds.
static CHECKPOINT: LazyLock<Checkpoint> = LazyLock::new(|| build_checkpoint(false));

fn build_checkpoint(has_batches: bool) -> Checkpoint {
    let mut ledger = build_ledger();
    for height in 1..=GENESIS.parameters().checkpoint_interval_blocks {
        let batches = &SAMPLE.chain.blocks[if has_batches { height as usize } else { 0 }].batches;
        let block = ledger
            .build_block_from_batches(
                &ledger.get_finalized_digest(),
                View(height),
                get_timestamp_ms(),
                batches,
            )
            .expect("no state root is pending");
        ledger
            .validate_block(&block)
            .expect("the sample batches are valid");
        ledger.finalize_block(&block.header.compute_digest());
    }
    ledger.take_checkpoint_jobs().remove(0).run()
}

pub fn check_input(input: &[u8]) {
    let Some(SyncMessage::Response { response, .. }) = decode_canonical(input) else {
        return;
    };
    let (validators, trusted_manifest) = (GENESIS.validator_set(), CHECKPOINT.manifest());
    match response {
        Response::Finalization(item) => {
            decode_canonical::<Finalization>(&item)
                .map(|finalization| finalization.verify(validators));
        }
        Response::Transition(item) => {
            decode_canonical::<Transition>(&item).map(|transition| transition.verify(validators));
        }
        Response::Range { items, .. } => {
            for item in items {
                decode_canonical::<Header>(&item);
                decode_canonical::<ExecutedBlock>(&item).map(|block| block.verify_contents());
            }
        }
        Response::Manifest(item) => {
            if let Some(manifest) = decode_canonical::<SnapshotManifest>(&item) {
                let is_authentic = manifest
                    .verify(CHECKPOINT.height(), &CHECKPOINT.state_root())
                    .is_ok();
                assert_eq!(is_authentic, item == trusted_manifest.to_bytes());
            }
        }
        Response::Chunk(item) => {
            let expected = CHECKPOINT.get_chunk(0).is_some_and(|chunk| chunk == item);
            assert_eq!(trusted_manifest.verify_chunk(0, &item).is_ok(), expected);
        }
        _ => {}
    }
}

pub fn build_seeds() -> Vec<Vec<u8>> {
    let (chain, height) = (&SAMPLE.chain, Height(4));
    let requests = [
        Request::Finalization {
            epoch: Epoch(0),
            min_height: height,
        },
        Request::CheckpointFinalization(height),
        Request::Range(RangeRequest {
            first_height: Height(1),
            last_height: height,
            anchor_height: height,
            max_bytes: 1000,
            has_payloads: true,
        }),
        Request::Manifest(height),
        Request::Chunk { height, index: 0 },
    ];
    let encode_item = |item: &dyn Encode| Bytes::from(item.to_bytes());
    let responses = [
        Response::Finalization(encode_item(&chain.certify_block(4))),
        Response::Transition(encode_item(&chain.transitions.transitions()[0])),
        Response::Manifest(CHECKPOINT.manifest().to_bytes().into()),
        Response::Manifest(build_checkpoint(true).manifest().to_bytes().into()),
        Response::Chunk(CHECKPOINT.get_chunk(0).expect("the snapshot has accounts")),
        Response::Pruned { end_height: height },
    ];
    let ranges = chain.blocks[..8].iter().map(|block| Response::Range {
        items: vec![encode_item(block), encode_item(&block.header)],
        path: vec![Digest::ZERO],
    });
    let messages = responses
        .into_iter()
        .chain(ranges)
        .map(|response| SyncMessage::Response { id: 1, response });
    messages
        .chain(requests.map(|request| SyncMessage::Request { id: 1, request }))
        .map(|message| message.to_bytes())
        .collect()
}
