//! The frames of a batch stream, and what an acknowledgement proves.

use bytes::Bytes;
use proptest::prelude::*;
use saltmarsh_api::stream::*;
use saltmarsh_api::{BatchResponse, BatchStatus, ErrorCode, ErrorResponse, Execution};
use saltmarsh_types::testing::{
    TestChain, TestConfig, TestNetwork, build_batch_id, build_transfer,
};
use saltmarsh_types::{
    Batch, BatchContent, BatchKey, Height, Outcome, ParticipantId, VerifiedFinalization,
    build_tree_multiproof,
};

const MAX_PAYLOAD_BYTES: usize = 1000;

fn build_batch(number: u64, transfer_count: usize, amount: u64) -> Batch {
    let key = BatchKey {
        id: build_batch_id(1, number),
        participant: ParticipantId(0),
    };
    let content = BatchContent::Transfers(vec![build_transfer(0, 1, amount); transfer_count]);
    Batch::assemble(key, &content, |_| vec![number as u8; 50].into()).unwrap()
}

/// Block 1 has batches of 1 to 5 transfers, and block 2 is empty.
fn build_chain() -> TestChain {
    let mut chain = TestChain::new(&TestNetwork::new(&TestConfig::default()).genesis);
    let batches = (0..5).map(|number| build_batch(number, number as usize + 1, 7));
    let outcomes = (0..15).map(|position| Outcome::ALL[position % 4]);
    chain.append_block(batches.collect(), outcomes.collect());
    chain.append_block(Vec::new(), Vec::new());
    chain
}

/// Acknowledges batches 1 and 3 of block 1, whose sequence numbers are their indexes.
fn build_acknowledgement(chain: &TestChain, certified_height: u64) -> Acknowledgement {
    let block = &chain.blocks[1];
    let batches = [(1, 1..3), (3, 6..10)].map(|(sequence, positions)| AcknowledgedBatch {
        sequence,
        position: positions.start as u16,
        outcomes: block.outcomes[positions].to_vec(),
    });
    Acknowledgement {
        certified_height: Height(certified_height),
        block: block.header.compute_summary(),
        history_siblings: chain.build_history_path(1, certified_height),
        batches: batches.into(),
        receipt_siblings: build_tree_multiproof(&block.build_receipts_tree(), (1..3).chain(6..10)),
    }
}

fn decode_chunks<T: Frame>(input: &[u8], chunk_bytes: usize) -> Vec<Result<T, FrameError>> {
    let mut decoder = FrameDecoder::new(MAX_PAYLOAD_BYTES);
    let mut results = Vec::new();
    for chunk in input.chunks(chunk_bytes) {
        decoder.push(Bytes::copy_from_slice(chunk));
        results.extend(std::iter::from_fn(|| decoder.next_frame().transpose()));
        assert!(decoder.get_buffer_bytes() <= 2 * (FRAME_HEAD_BYTES + MAX_PAYLOAD_BYTES));
    }
    results
}

fn encode_frames(frames: &[impl Frame]) -> Vec<u8> {
    let mut output = Vec::new();
    for frame in frames {
        frame.write_frame(&mut output);
    }
    output
}

fn list_response_frames() -> Vec<ResponseFrame> {
    let error = ErrorResponse::new(ErrorCode::Overloaded, "the mempool is full");
    vec![
        ResponseFrame::Progress(Progress {
            batch_count: 3,
            finalized_height: Height(9),
            is_ready: true,
        }),
        ResponseFrame::Refusal(Refusal {
            first_sequence: 1,
            batch_count: 2,
            error: error.clone(),
        }),
        ResponseFrame::Certificate {
            height: Height(2),
            finalization: vec![5; 300].into(),
        },
        ResponseFrame::Acknowledgement(build_acknowledgement(&build_chain(), 2)),
        ResponseFrame::Status {
            sequence: 4,
            response: BatchResponse {
                status: BatchStatus::Pending,
                claims: Bytes::new(),
                finalized_height: Height(9),
            },
        },
        ResponseFrame::Unknown(200),
        ResponseFrame::End(error),
    ]
}

#[test]
fn response_frames_round_trip_in_chunks_of_any_size() {
    let frames = list_response_frames();
    let (input, expected) = (
        encode_frames(&frames),
        Vec::from_iter(frames.into_iter().map(Ok)),
    );
    for chunk_bytes in 1..=input.len() {
        assert_eq!(decode_chunks(&input, chunk_bytes), expected);
    }
}

#[test]
fn oversized_batch_fails_alone_in_chunks_of_any_size() {
    let frames = [
        RequestFrame::Batch(vec![1; MAX_PAYLOAD_BYTES].into()),
        RequestFrame::Batch(vec![2; MAX_PAYLOAD_BYTES + 1].into()),
        RequestFrame::Probe,
        RequestFrame::Batch(vec![3; 10].into()),
        RequestFrame::SetCertificates(false),
    ];
    let input = encode_frames(&frames);
    assert_eq!(input[..6], [0, 0, 0, 3, 232, 1]);
    let mut expected = frames.map(Ok);
    let error = FrameError::TooLarge {
        kind: 0,
        length: MAX_PAYLOAD_BYTES + 1,
        limit: MAX_PAYLOAD_BYTES,
    };
    assert!(error.is_oversized_batch());
    expected[1] = Err(error);
    for chunk_bytes in 1..=input.len() {
        assert_eq!(decode_chunks(&input, chunk_bytes), expected);
    }
}

#[test]
fn acknowledgement_proves_exactly_the_executions_of_the_sent_batches() {
    let chain = build_chain();
    let block = &chain.blocks[1];
    let executed = Vec::from_iter(block.list_batches());
    let expected = [1, 3].map(|index| {
        (
            index as u64,
            Execution::new(&block.header, &executed[index]),
        )
    });
    for height in [1, 2] {
        let finalization =
            VerifiedFinalization::new(&chain.certify_block(height), chain.validators()).unwrap();
        let valid = build_acknowledgement(&chain, height);
        let get_batch = |sequence| block.batches.get(sequence as usize);
        assert_eq!(valid.verify(&finalization, get_batch).unwrap(), expected);
        assert_eq!(
            valid.list_unverified_executions(get_batch).unwrap(),
            expected
        );

        let other_content = build_batch(1, 2, 8);
        let get_other =
            |sequence| [None, Some(&other_content), None, block.batches.get(3)][sequence as usize];
        assert!(valid.verify(&finalization, get_other).is_err());
        let edits: [fn(&mut Acknowledgement); 9] = [
            |frame| frame.batches[0].outcomes[0] = Outcome::Settled,
            |frame| frame.batches[1].outcomes.truncate(3),
            |frame| frame.batches[0].position += 1,
            |frame| frame.batches[0].sequence = 5,
            |frame| frame.batches.push(frame.batches[1].clone()),
            |frame| frame.batches.truncate(1),
            |frame| frame.block.timestamp_ms += 1,
            |frame| frame.block.height = Height(3 - frame.block.height.0),
            |frame| frame.certified_height = Height(3 - frame.certified_height.0),
        ];
        for (index, edit) in edits.iter().enumerate() {
            let mut edited = valid.clone();
            edit(&mut edited);
            assert!(
                edited.verify(&finalization, get_batch).is_err(),
                "edit {index}"
            );
        }
    }
}

#[test]
fn altered_frames_cause_no_panic() {
    let valid = encode_frames(&list_response_frames());
    let edits = prop::collection::vec((0..valid.len(), any::<u8>()), 1..8);
    proptest!(|(edits in edits, chunk_bytes in 1..2000_usize)| {
        let mut input = valid.clone();
        for (index, byte) in edits {
            input[index] = byte;
        }
        let max_frame_count = input.len() / FRAME_HEAD_BYTES;
        prop_assert!(decode_chunks::<ResponseFrame>(&input, chunk_bytes).len() <= max_frame_count);
        prop_assert!(decode_chunks::<RequestFrame>(&input, chunk_bytes).len() <= max_frame_count);
    });
}
