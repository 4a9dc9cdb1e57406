//! The chunks of a streamed HTTP body: pages of a feed, or either direction of a batch stream.

use std::fmt::Debug;

use bytes::Bytes;
use saltmarsh_api::stream::{
    AcknowledgedBatch, Acknowledgement, Frame, FrameDecoder, FrameError, PageFrame, Progress,
    Refusal, RequestFrame, ResponseFrame,
};
use saltmarsh_api::{ErrorCode, ErrorResponse};
use saltmarsh_types::{Digest, Height, Outcome, ParticipantId, RangeSubject};

use crate::proof::{build_range_seed, check_range};
use crate::{PART_SEPARATOR, SAMPLE, decode_canonical, split_parts};

/// Above the size of each seed's frames, and low enough for an input to exceed.
const MAX_PAYLOAD_BYTES: usize = 8 << 10;

pub fn check_input(input: &[u8]) {
    let chunks = split_parts(input);
    check_frames::<RequestFrame>(&chunks);
    check_frames::<ResponseFrame>(&chunks);
    for PageFrame(page) in check_frames(&chunks) {
        if let Some(proof) = decode_canonical(&page) {
            check_range(&proof);
        }
    }
}

/// Returns the valid frames, and checks that no result depends on the boundaries of `chunks`.
fn check_frames<T: Frame + PartialEq + Debug>(chunks: &[Bytes]) -> Vec<T> {
    let decoded = decode_chunks::<T>(chunks);
    assert_eq!(decoded, decode_chunks(&[chunks.concat().into()]));
    decoded.0.into_iter().flatten().collect()
}

/// Returns the result of each frame, and whether `chunks` end at a frame boundary.
fn decode_chunks<T: Frame>(chunks: &[Bytes]) -> (Vec<Result<T, FrameError>>, bool) {
    let mut decoder = FrameDecoder::new(MAX_PAYLOAD_BYTES);
    let mut results = Vec::new();
    for chunk in chunks {
        decoder.push(chunk.clone());
        results.extend(std::iter::from_fn(|| decoder.next_frame().transpose()));
    }
    (results, decoder.is_at_frame_boundary())
}

/// Encodes `frames` as two chunks.
fn build_seed(frames: &[impl Frame]) -> Vec<u8> {
    let mut body = Vec::new();
    frames.iter().for_each(|frame| frame.write_frame(&mut body));
    let (first, second) = body.split_at(body.len() / 2);
    [first, second].join(PART_SEPARATOR)
}

pub fn build_seeds() -> Vec<Vec<u8>> {
    let subject = RangeSubject::Feed(ParticipantId(0));
    let pages = [1, 8].map(|count| PageFrame(build_range_seed(subject, count).into()));
    let error = ErrorResponse::new(ErrorCode::HistoryPruned, "message");
    let responses = [
        ResponseFrame::Progress(Progress {
            batch_count: 2,
            finalized_height: Height(1),
            is_ready: true,
        }),
        ResponseFrame::Refusal(Refusal {
            first_sequence: 0,
            batch_count: 1,
            error: error.clone(),
        }),
        ResponseFrame::Acknowledgement(Acknowledgement {
            certified_height: Height(2),
            block: SAMPLE.chain.blocks[1].header.compute_summary(),
            history_siblings: vec![Digest::ZERO],
            batches: vec![AcknowledgedBatch {
                sequence: 1,
                position: 0,
                outcomes: vec![Outcome::Settled],
            }],
            receipt_siblings: vec![Digest::ZERO],
        }),
        ResponseFrame::End(error),
    ];
    vec![
        build_seed(&pages),
        build_seed(&responses),
        build_seed(&[
            RequestFrame::SetCertificates(false),
            RequestFrame::Batch(Bytes::from_static(b"batch")),
            RequestFrame::Probe,
        ]),
    ]
}
