//! Messages of the sync lane. A response's contents stay encoded, so an unsolicited response costs
//! no hashing and no key decoding.

use bytes::Bytes;
use saltmarsh_ledger::MAX_SNAPSHOT_CHUNK_BYTES;
use saltmarsh_types::codec::{write_bytes, write_list, write_varint};
use saltmarsh_types::{
    Decode, DecodeError, Digest, Encode, Epoch, Height, Reader, impl_struct_codec,
};

/// Largest number of blocks or headers in a response.
pub const MAX_RANGE_BLOCKS: usize = 4096;
/// Largest number of times that a request may be sent again with the same ID.
pub(super) const MAX_RETRANSMISSIONS: u32 = 32;
/// Largest encoded block, transition or manifest.
pub(super) const MAX_ITEM_BYTES: usize = 16 << 20;
const MAX_PATH_LENGTH: usize = 64;

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum SyncMessage {
    Request { id: u64, request: Request },
    Response { id: u64, response: Response },
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Request {
    /// The transition that ends `epoch`, or else its latest finalization, of at least `min_height`.
    Finalization {
        epoch: Epoch,
        min_height: Height,
    },
    /// The permanent finalization of the checkpoint interval that starts at this height.
    CheckpointFinalization(Height),
    Range(RangeRequest),
    Manifest(Height),
    Chunk {
        height: Height,
        index: u32,
    },
    /// The restart history. Only peers of another incarnation are asked.
    Restarts,
}

impl Request {
    /// Returns the request that only the transition at the end of `epoch` answers.
    pub(super) fn build_transition_request(epoch: Epoch) -> Self {
        let min_height = Height(u64::MAX);
        Self::Finalization { epoch, min_height }
    }

    /// Whether a response could contain anything of `epoch`, which starts above `last_height`.
    pub(super) fn reaches_epoch(self, epoch: Epoch, last_height: Height) -> bool {
        match self {
            Self::Finalization {
                epoch: requested, ..
            } => requested >= epoch,
            Self::Range(range) => range.last_height.max(range.anchor_height) > last_height,
            Self::CheckpointFinalization(height)
            | Self::Manifest(height)
            | Self::Chunk { height, .. } => height > last_height,
            Self::Restarts => false,
        }
    }
}

/// Asks for a nonempty prefix of `first_height..=last_height`.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct RangeRequest {
    pub first_height: Height,
    pub last_height: Height,
    /// The height, at least `last_height`, of a header that the requester has authenticated.
    pub anchor_height: Height,
    /// The response ends with the item that reaches this size.
    pub max_bytes: u32,
    /// Whether the items are executed blocks instead of headers.
    pub has_payloads: bool,
}

impl_struct_codec!(RangeRequest {
    first_height,
    last_height,
    anchor_height,
    max_bytes,
    has_payloads
});

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Response {
    Finalization(Bytes),
    Transition(Bytes),
    /// `path` proves the last item under the anchor's `history_root`; it is empty for the anchor.
    Range {
        items: Vec<Bytes>,
        path: Vec<Digest>,
    },
    Manifest(Bytes),
    Chunk(Bytes),
    Restarts(Bytes),
    Unavailable,
    /// The payloads from the requested height up to, but excluding, `end_height` are pruned.
    Pruned {
        end_height: Height,
    },
    /// The blocks from the requested height up to, but excluding, `end_height` are damaged or not
    /// yet backfilled.
    Missing {
        end_height: Height,
    },
    /// The requester has exhausted its budget.
    Busy,
}

impl Response {
    /// Returns the size of the contents, without framing and path.
    pub fn get_content_bytes(&self) -> usize {
        match self {
            Self::Finalization(bytes)
            | Self::Transition(bytes)
            | Self::Manifest(bytes)
            | Self::Restarts(bytes)
            | Self::Chunk(bytes) => bytes.len(),
            Self::Range { items, .. } => items.iter().map(Bytes::len).sum(),
            Self::Unavailable | Self::Pruned { .. } | Self::Missing { .. } | Self::Busy => 0,
        }
    }
}

pub(super) fn write_variant(output: &mut Vec<u8>, tag: u8, fields: &[&dyn Encode]) {
    output.push(tag);
    fields.iter().for_each(|field| field.encode(output));
}

impl Encode for SyncMessage {
    fn encode(&self, output: &mut Vec<u8>) {
        match self {
            Self::Request { id, request } => write_variant(output, 0, &[id, request]),
            Self::Response { id, response } => write_variant(output, 1, &[id, response]),
        }
    }
}

impl Decode for SyncMessage {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(match reader.read::<u8>()? {
            0 => Self::Request {
                id: reader.read()?,
                request: reader.read()?,
            },
            1 => Self::Response {
                id: reader.read()?,
                response: reader.read()?,
            },
            tag => return Err(DecodeError::unsupported("sync message type", tag)),
        })
    }
}

impl Encode for Request {
    fn encode(&self, output: &mut Vec<u8>) {
        match self {
            Self::Finalization { epoch, min_height } => {
                write_variant(output, 0, &[epoch, min_height])
            }
            Self::CheckpointFinalization(height) => write_variant(output, 1, &[height]),
            Self::Range(range) => write_variant(output, 2, &[range]),
            Self::Manifest(height) => write_variant(output, 3, &[height]),
            Self::Chunk { height, index } => write_variant(output, 4, &[height, index]),
            Self::Restarts => output.push(5),
        }
    }
}

impl Decode for Request {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(match reader.read::<u8>()? {
            0 => Self::Finalization {
                epoch: reader.read()?,
                min_height: reader.read()?,
            },
            1 => Self::CheckpointFinalization(reader.read()?),
            2 => Self::Range(reader.read()?),
            3 => Self::Manifest(reader.read()?),
            4 => Self::Chunk {
                height: reader.read()?,
                index: reader.read()?,
            },
            5 => Self::Restarts,
            tag => return Err(DecodeError::unsupported("sync request type", tag)),
        })
    }
}

impl Encode for Response {
    fn encode(&self, output: &mut Vec<u8>) {
        let mut write_item = |tag, item| {
            output.push(tag);
            write_bytes(output, item);
        };
        match self {
            Self::Finalization(item) => write_item(0, item),
            Self::Transition(item) => write_item(1, item),
            Self::Range { items, path } => {
                output.push(2);
                write_list(output, path);
                write_varint(output, items.len() as u64);
                output.reserve(self.get_content_bytes() + items.len() * size_of::<u32>());
                items.iter().for_each(|item| write_bytes(output, item));
            }
            Self::Manifest(item) => write_item(3, item),
            Self::Chunk(item) => write_item(4, item),
            Self::Unavailable => output.push(5),
            Self::Pruned { end_height } => write_variant(output, 6, &[end_height]),
            Self::Busy => output.push(7),
            Self::Missing { end_height } => write_variant(output, 8, &[end_height]),
            Self::Restarts(item) => write_item(9, item),
        }
    }
}

impl Decode for Response {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let read_item = |reader: &mut Reader| reader.read_bytes("item size", MAX_ITEM_BYTES);
        Ok(match reader.read::<u8>()? {
            0 => Self::Finalization(read_item(reader)?),
            1 => Self::Transition(read_item(reader)?),
            2 => Self::Range {
                path: reader.read_list("path length", MAX_PATH_LENGTH)?,
                items: (0..reader.read_count("item count", MAX_RANGE_BLOCKS)?)
                    .map(|_| read_item(reader))
                    .collect::<Result<_, _>>()?,
            },
            3 => Self::Manifest(read_item(reader)?),
            4 => Self::Chunk(reader.read_bytes("chunk size", MAX_SNAPSHOT_CHUNK_BYTES)?),
            5 => Self::Unavailable,
            6 => Self::Pruned {
                end_height: reader.read()?,
            },
            7 => Self::Busy,
            8 => Self::Missing {
                end_height: reader.read()?,
            },
            9 => Self::Restarts(read_item(reader)?),
            tag => return Err(DecodeError::unsupported("sync response type", tag)),
        })
    }
}
