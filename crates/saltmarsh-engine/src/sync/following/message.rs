//! Messages between a follower and a source. Their types continue those of
//! [`SyncMessage`](crate::sync::SyncMessage), with which they share the sync lane.

use bytes::Bytes;
use saltmarsh_types::codec::{write_bytes, write_varint};
use saltmarsh_types::{Decode, DecodeError, Encode, Height, Reader};

use crate::PeerPosition;
use crate::sync::Response;
use crate::sync::message::{MAX_ITEM_BYTES, write_variant};

const FIRST_TYPE: u8 = 2;
/// Largest number of batches in one message.
pub const MAX_FORWARDED_BATCHES: usize = 1024;

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum FollowerMessage {
    /// Requests all blocks from `next_height`. With the current `id`, it acknowledges the lower ones.
    Subscribe {
        id: u64,
        next_height: Height,
    },
    Unsubscribe,
    /// `range` starts at `first_height`, and its anchor is the header of the encoded `finalization`.
    Blocks {
        id: u64,
        first_height: Height,
        finalization: Bytes,
        range: Response,
    },
    /// On the consensus lane. It is `None` while the source serves no clients.
    Position(Option<PeerPosition>),
    /// Encoded batches of the follower's clients, on the batch lane.
    Batches(Vec<Bytes>),
}

/// Returns the share of the window that [`FollowerMessage::Blocks`] takes. It includes the memory of
/// the decoded lists, because a faulty source can fill them with empty items.
pub(super) fn count_window_bytes(finalization: &[u8], range: &Response) -> usize {
    const ELEMENT_BYTES: usize = 32;
    let element_count = match range {
        Response::Range { items, path } => items.len() + path.len(),
        _ => 0,
    };
    finalization.len() + range.get_content_bytes() + ELEMENT_BYTES * element_count
}

impl FollowerMessage {
    /// Whether `bytes` starts with the type of a [`FollowerMessage`].
    pub(in crate::sync) fn matches_type(bytes: &[u8]) -> bool {
        bytes.first().is_some_and(|&tag| tag >= FIRST_TYPE)
    }
}

impl Encode for FollowerMessage {
    fn encode(&self, output: &mut Vec<u8>) {
        match self {
            Self::Subscribe { id, next_height } => write_variant(output, 2, &[id, next_height]),
            Self::Unsubscribe => output.push(3),
            Self::Blocks {
                id,
                first_height,
                finalization,
                range,
            } => {
                write_variant(output, 4, &[id, first_height]);
                write_bytes(output, finalization);
                range.encode(output);
            }
            Self::Position(None) => output.push(5),
            Self::Position(Some(position)) => {
                write_variant(output, 6, &[&position.epoch, &position.finalized_height])
            }
            Self::Batches(batches) => {
                output.push(7);
                write_varint(output, batches.len() as u64);
                batches.iter().for_each(|batch| write_bytes(output, batch));
            }
        }
    }
}

impl Decode for FollowerMessage {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let read_item = |reader: &mut Reader| reader.read_bytes("item size", MAX_ITEM_BYTES);
        Ok(match reader.read::<u8>()? {
            2 => Self::Subscribe {
                id: reader.read()?,
                next_height: reader.read()?,
            },
            3 => Self::Unsubscribe,
            4 => Self::Blocks {
                id: reader.read()?,
                first_height: reader.read()?,
                finalization: read_item(reader)?,
                range: reader.read()?,
            },
            5 => Self::Position(None),
            6 => Self::Position(Some(PeerPosition {
                epoch: reader.read()?,
                finalized_height: reader.read()?,
            })),
            7 => Self::Batches(
                (0..reader.read_count("batch count", MAX_FORWARDED_BATCHES)?)
                    .map(|_| read_item(reader))
                    .collect::<Result<_, _>>()?,
            ),
            tag => return Err(DecodeError::unsupported("follower message type", tag)),
        })
    }
}
