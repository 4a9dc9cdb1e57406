//! Authenticates one response, using nothing but what was trusted when its request was sent.

use std::sync::Arc;

use bytes::Bytes;
use saltmarsh_crypto::merkle;
use saltmarsh_ledger::{SnapshotError, SnapshotManifest};
use saltmarsh_types::{
    CertificateError, Decode, DecodeError, Digest, ExecutedBlock, Finalization, Header, Height,
    ProofError, Transition, ValidatorSet, hash_history_leaf,
};

use super::message::{RangeRequest, Request, Response};

/// The authenticated value against which a response is verified.
#[derive(Clone)]
pub(super) enum Anchor {
    Validators(ValidatorSet),
    Header(Arc<Header>),
    Manifest(Arc<SnapshotManifest>),
}

pub(super) enum Verified {
    /// With the next validator set exactly if it came in a transition.
    Finalization(Arc<Finalization>, Option<ValidatorSet>),
    /// Nonempty and consecutive.
    Blocks(Vec<Arc<ExecutedBlock>>),
    /// Nonempty and consecutive.
    Headers(Vec<Header>),
    Manifest(Arc<SnapshotManifest>),
    Chunk {
        height: Height,
        index: u32,
        chunk: Bytes,
    },
}

impl Verified {
    /// Returns the consecutive, final headers that the response contains.
    pub fn list_headers(&self) -> Vec<&Header> {
        match self {
            Self::Finalization(finalization, _) => vec![&finalization.header],
            Self::Blocks(blocks) => blocks.iter().map(|block| &block.header).collect(),
            Self::Headers(headers) => headers.iter().collect(),
            Self::Manifest(manifest) => vec![manifest.header()],
            Self::Chunk { .. } => Vec::new(),
        }
    }
}

/// Behavior that no honest peer shows.
#[derive(Debug, thiserror::Error)]
pub(super) enum Violation {
    #[error(transparent)]
    Decode(#[from] DecodeError),
    #[error(transparent)]
    Certificate(#[from] CertificateError),
    #[error(transparent)]
    Transition(#[from] ProofError),
    #[error(transparent)]
    Snapshot(#[from] SnapshotError),
    #[error("the response does not answer {0:?}")]
    RequestMismatch(Request),
    #[error("the block at height {0} is not in the finalized chain")]
    UnauthenticatedBlock(Height),
    #[error("a restart has reversed the block at height {0}")]
    ReversedBlock(Height),
    #[error(
        "the chain that differs at height {0} is not shown to contain the latest restart block"
    )]
    UnprovenFork(Height),
    #[error("the peer sends requests without waiting for the responses")]
    RequestFlood,
    #[error("the message is not permitted in this direction, or exceeds the subscription's window")]
    UnexpectedMessage,
}

pub(super) fn verify_response(
    request: Request,
    anchor: &Anchor,
    response: Response,
) -> Result<Verified, Violation> {
    let mismatch = Err(Violation::RequestMismatch(request));
    match (request, anchor, response) {
        (_, Anchor::Validators(validators), Response::Finalization(bytes)) => {
            let finalization = Finalization::from_bytes(bytes)?;
            if let Request::Finalization { min_height, .. } = request
                && (finalization.header.height < min_height
                    || finalization.header.is_epoch_boundary())
            {
                return mismatch;
            }
            finalization.verify(validators)?;
            Ok(Verified::Finalization(Arc::new(finalization), None))
        }
        (
            Request::Finalization { .. },
            Anchor::Validators(validators),
            Response::Transition(bytes),
        ) => {
            let transition = Transition::from_bytes(bytes)?;
            transition.verify(validators)?;
            Ok(Verified::Finalization(
                Arc::new(transition.finalization),
                Some(transition.next_validators),
            ))
        }
        (Request::Range(range), Anchor::Header(anchor), Response::Range { items, path }) => {
            let Some((_, leading_items)) = items.split_last() else {
                return mismatch;
            };
            if leading_items.len() as u64 > range.last_height.0 - range.first_height.0
                || leading_items.iter().map(Bytes::len).sum::<usize>() > range.max_bytes as usize
            {
                return mismatch;
            }
            verify_range(range, anchor, items, &path)
        }
        (Request::Manifest(_), Anchor::Header(anchor), Response::Manifest(bytes)) => {
            let manifest = SnapshotManifest::from_bytes(bytes)?;
            manifest.verify(anchor.checkpoint_height, &anchor.state_root)?;
            Ok(Verified::Manifest(Arc::new(manifest)))
        }
        (Request::Chunk { height, index }, Anchor::Manifest(manifest), Response::Chunk(chunk)) => {
            manifest.verify_chunk(index as usize, &chunk)?;
            Ok(Verified::Chunk {
                height,
                index,
                chunk,
            })
        }
        _ => mismatch,
    }
}

fn verify_range(
    range: RangeRequest,
    anchor: &Header,
    items: Vec<Bytes>,
    path: &[Digest],
) -> Result<Verified, Violation> {
    if !range.has_payloads {
        let headers = decode_items::<Header>(items)?;
        let chain = headers
            .iter()
            .map(|header| (header, header.compute_digest()));
        verify_chain(range.first_height, chain, path, anchor)?;
        return Ok(Verified::Headers(headers));
    }
    let blocks = decode_items::<ExecutedBlock>(items)?;
    let chain = blocks.iter().map(|block| (&block.header, block.digest));
    verify_chain(range.first_height, chain, path, anchor)?;
    blocks.iter().try_for_each(ExecutedBlock::verify_contents)?;
    Ok(Verified::Blocks(blocks.into_iter().map(Arc::new).collect()))
}

fn decode_items<T: Decode>(items: Vec<Bytes>) -> Result<Vec<T>, DecodeError> {
    items.into_iter().map(T::from_bytes).collect()
}

/// Checks that the nonempty `chain` starts at `first_height` and ends in `anchor` or an ancestor.
fn verify_chain<'a>(
    first_height: Height,
    chain: impl Iterator<Item = (&'a Header, Digest)>,
    path: &[Digest],
    anchor: &Header,
) -> Result<(), Violation> {
    let (mut next_height, mut last_digest) = (first_height, None);
    for (header, digest) in chain {
        if header.height != next_height || last_digest.is_some_and(|parent| parent != header.parent)
        {
            return Err(Violation::UnauthenticatedBlock(next_height));
        }
        (next_height, last_digest) = (next_height.next(), Some(digest));
    }
    let height = next_height.previous();
    let is_authentic = last_digest.is_some_and(|digest| {
        if height == anchor.height {
            return digest == anchor.compute_digest();
        }
        let leaf = hash_history_leaf(&digest);
        merkle::verify_path(&leaf, height.0, anchor.height.0, path, &anchor.history_root)
    });
    is_authentic
        .then_some(())
        .ok_or(Violation::UnauthenticatedBlock(height))
}
