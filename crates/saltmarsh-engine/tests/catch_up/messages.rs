//! The codec of sync messages.

use bytes::Bytes;
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::Index;
use proptest::test_runner::RngSeed;
use saltmarsh_engine::PeerPosition;
use saltmarsh_engine::sync::{
    FollowerMessage, MAX_RANGE_BLOCKS, RangeRequest, Request, Response, SyncConfig, SyncMessage,
};
use saltmarsh_types::{
    Decode, DecodeError, Digest, Encode, Epoch, HEADER_BYTES, Height, MAX_BLOCK_TRANSFERS,
    MAX_PAYLOAD_BYTES,
};

fn generate_message() -> impl Strategy<Value = SyncMessage> {
    let items = vec(vec(any::<u8>(), 0..200).prop_map(Bytes::from), 1..4);
    (any::<(u64, [u64; 3], u32, bool, Index)>(), items).prop_map(
        |((id, heights, number, has_payloads, variant), items)| {
            let [height, last_height, anchor_height] = heights.map(Height);
            let requests = [
                Request::Finalization {
                    epoch: Epoch(id),
                    min_height: height,
                },
                Request::CheckpointFinalization(height),
                Request::Range(RangeRequest {
                    first_height: height,
                    last_height,
                    anchor_height,
                    max_bytes: number,
                    has_payloads,
                }),
                Request::Manifest(height),
                Request::Restarts,
                Request::Chunk {
                    height,
                    index: number,
                },
            ];
            let responses = [
                Response::Finalization(items[0].clone()),
                Response::Transition(items[0].clone()),
                Response::Manifest(items[0].clone()),
                Response::Chunk(items[0].clone()),
                Response::Restarts(items[0].clone()),
                Response::Range {
                    items,
                    path: vec![Digest::default(); number as usize % 4],
                },
                Response::Unavailable,
                Response::Pruned { end_height: height },
                Response::Missing { end_height: height },
                Response::Busy,
            ];
            let mut messages =
                Vec::from(requests.map(|request| SyncMessage::Request { id, request }));
            messages.extend(responses.map(|response| SyncMessage::Response { id, response }));
            variant.get(&messages).clone()
        },
    )
}

fn generate_follower_message() -> impl Strategy<Value = FollowerMessage> {
    let items = vec(vec(any::<u8>(), 0..200).prop_map(Bytes::from), 1..4);
    (any::<(u64, u64, Index)>(), items).prop_map(|((id, height, variant), items)| {
        let (height, path) = (Height(height), vec![Digest::default(); id as usize % 4]);
        let position = PeerPosition {
            epoch: Epoch(id),
            finalized_height: height,
        };
        let messages = [
            FollowerMessage::Subscribe {
                id,
                next_height: height,
            },
            FollowerMessage::Unsubscribe,
            FollowerMessage::Position(None),
            FollowerMessage::Position(Some(position)),
            FollowerMessage::Batches(items.clone()),
            FollowerMessage::Blocks {
                id,
                first_height: height,
                finalization: items[0].clone(),
                range: Response::Range { items, path },
            },
        ];
        variant.get(&messages).clone()
    })
}

fn check_canonical_encoding<T: Encode + Decode + PartialEq + std::fmt::Debug>(
    message: T,
    index: Index,
    byte: u8,
) -> Result<(), TestCaseError> {
    let mut bytes = message.to_bytes();
    prop_assert_eq!(T::from_slice(&bytes), Ok(message));
    let offset = index.index(bytes.len());
    prop_assert!(T::from_slice(&bytes[..offset]).is_err());
    bytes[offset] = byte;
    if let Ok(decoded) = T::from_slice(&bytes) {
        prop_assert_eq!(decoded.to_bytes(), bytes);
    }
    Ok(())
}

proptest! {
    #![proptest_config(ProptestConfig {
        cases: 5_000,
        rng_seed: RngSeed::Fixed(1),
        failure_persistence: None,
        ..ProptestConfig::default()
    })]

    #[test]
    fn decoder_accepts_only_canonical_bytes(message in generate_message(), index: Index, byte: u8) {
        check_canonical_encoding(message, index, byte)?;
    }

    #[test]
    fn follower_decoder_accepts_only_canonical_bytes(message in generate_follower_message(), index: Index, byte: u8) {
        check_canonical_encoding(message, index, byte)?;
    }
}

fn build_range_message(items: Vec<Bytes>) -> SyncMessage {
    SyncMessage::Response {
        id: 0,
        response: Response::Range {
            items,
            path: vec![Digest::default(); 64],
        },
    }
}

#[test]
fn range_that_ends_in_the_largest_block_fits_a_transport_message() {
    const TRANSPORT_MESSAGE_BYTES: usize = 16 << 20;
    let empty_block_count = SyncConfig::default().max_range_bytes as usize / HEADER_BYTES;
    let mut items = vec![Bytes::from(vec![0; HEADER_BYTES]); empty_block_count];
    items.push(vec![0; HEADER_BYTES + MAX_PAYLOAD_BYTES + 2 * MAX_BLOCK_TRANSFERS].into());
    let message = build_range_message(items);
    let bytes = message.to_bytes();
    assert!(bytes.len() <= TRANSPORT_MESSAGE_BYTES);
    assert!(SyncMessage::from_bytes(bytes) == Ok(message));
}

#[test]
fn rejects_range_with_too_many_items() {
    let bytes = build_range_message(vec![Bytes::new(); MAX_RANGE_BLOCKS + 1]).to_bytes();
    assert!(matches!(
        SyncMessage::from_bytes(bytes),
        Err(DecodeError::LimitExceeded {
            field: "item count",
            ..
        })
    ));
}
