//! The messages of the batch lane.

use saltmarsh_ledger::QueueSize;
use saltmarsh_types::codec::{write_bytes, write_list, write_varint};
use saltmarsh_types::{
    Batch, BatchKey, Decode, DecodeError, Encode, MAX_PAYLOAD_BYTES, MAX_TRANSFERS, ParticipantId,
    Reader, impl_struct_codec,
};

/// Every batch of a message starts within this many bytes.
pub(super) const MESSAGE_BYTES: usize = 128 << 10;
/// Only a single batch makes a sent message longer, because the recipient grants only complete messages.
pub(super) const MESSAGE_SPLIT_BYTES: usize = 16 << 10;
pub(super) const MAX_OFFER_COUNT: usize = 256;
/// The usual size of an encoded [`Offer`].
pub(super) const OFFER_BYTES: usize = 24;

// Release 0.2.0 used the tags 0 to 2 for other messages.
const FORWARDED_TAG: u8 = 3;
const SHARED_TAG: u8 = 5;
const OFFERS_TAG: u8 = 6;
pub(super) const REQUESTS_TAG: u8 = 7;
/// Release 0.3.0 discards this message.
const DUPLICATES_TAG: u8 = 8;
/// Release 0.4.0 discards this message.
const PROBE_TAG: u8 = 9;
const PROBE_REPLY_TAG: u8 = 10;

/// A batch that its sender holds.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Offer {
    pub key: BatchKey,
    pub size: QueueSize,
}

impl Offer {
    pub fn from_batch(batch: &Batch) -> Self {
        Self {
            key: batch.key(),
            size: QueueSize::from_batch(batch),
        }
    }
}

impl Encode for Offer {
    fn encode(&self, output: &mut Vec<u8>) {
        self.key.encode(output);
        write_varint(output, self.size.transfer_count as u64);
        write_varint(output, self.size.size_bytes as u64);
    }
}

impl Decode for Offer {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(Self {
            key: reader.read()?,
            size: QueueSize {
                transfer_count: reader.read_count("transfer_count", MAX_TRANSFERS)?,
                size_bytes: reader.read_count("size_bytes", MAX_PAYLOAD_BYTES)?,
            },
        })
    }
}

/// When a leader wants a batch.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Pace {
    /// At once, because it has spare bandwidth.
    Granted = 0,
    /// Within the holder's equal share of the capacity.
    Limited = 1,
    /// After a later offer.
    Deferred = 2,
}

impl Encode for Pace {
    fn encode(&self, output: &mut Vec<u8>) {
        output.push(*self as u8);
    }
}

impl Decode for Pace {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        match reader.read::<u8>()? {
            0 => Ok(Self::Granted),
            1 => Ok(Self::Limited),
            2 => Ok(Self::Deferred),
            tag => Err(DecodeError::unsupported("pace", tag)),
        }
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct BatchRequest {
    pub key: BatchKey,
    pub pace: Pace,
}

impl_struct_codec!(BatchRequest { key, pace });

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum RelayMessage {
    /// To a leader.
    Forwarded(Vec<Batch>),
    /// To any validator.
    Shared(Vec<Batch>),
    /// To a leader, which requests the batches that it lacks.
    Offers(Vec<Offer>),
    /// From a leader: the offered batches that it lacks.
    Requests(Vec<BatchRequest>),
    /// From a leader: it already had the batches of this participant that the recipient forwarded unasked.
    Duplicates(ParticipantId),
    /// To any validator, which returns the value at once.
    Probe(u64),
    ProbeReply(u64),
}

impl RelayMessage {
    /// The message type's name in metrics.
    pub fn name(&self) -> &'static str {
        Self::get_name(self.tag())
    }

    /// Returns the name of the message that starts with `tag`.
    pub fn get_name(tag: u8) -> &'static str {
        match tag {
            SHARED_TAG => "shared_batches",
            OFFERS_TAG => "batch_offers",
            REQUESTS_TAG => "batch_requests",
            DUPLICATES_TAG => "batch_duplicates",
            PROBE_TAG | PROBE_REPLY_TAG => "probe",
            _ => "batches",
        }
    }

    fn tag(&self) -> u8 {
        match self {
            Self::Forwarded(_) => FORWARDED_TAG,
            Self::Shared(_) => SHARED_TAG,
            Self::Offers(_) => OFFERS_TAG,
            Self::Requests(_) => REQUESTS_TAG,
            Self::Duplicates(_) => DUPLICATES_TAG,
            Self::Probe(_) => PROBE_TAG,
            Self::ProbeReply(_) => PROBE_REPLY_TAG,
        }
    }

    pub fn batches(&self) -> &[Batch] {
        match self {
            Self::Forwarded(batches) | Self::Shared(batches) => batches,
            _ => &[],
        }
    }
}

impl Encode for RelayMessage {
    fn encode(&self, output: &mut Vec<u8>) {
        output.push(self.tag());
        match self {
            Self::Forwarded(batches) | Self::Shared(batches) => {
                write_varint(output, batches.len() as u64);
                for batch in batches {
                    write_bytes(output, batch.encoding());
                }
            }
            Self::Offers(offers) => write_list(output, offers),
            Self::Requests(requests) => write_list(output, requests),
            Self::Duplicates(participant) => participant.encode(output),
            Self::Probe(value) | Self::ProbeReply(value) => write_varint(output, *value),
        }
    }
}

impl Decode for RelayMessage {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(match reader.read()? {
            FORWARDED_TAG => Self::Forwarded(read_batches(reader)?),
            SHARED_TAG => Self::Shared(read_batches(reader)?),
            OFFERS_TAG => Self::Offers(reader.read_list("offer_count", MAX_OFFER_COUNT)?),
            REQUESTS_TAG => Self::Requests(reader.read_list("request_count", MAX_OFFER_COUNT)?),
            DUPLICATES_TAG => Self::Duplicates(reader.read()?),
            PROBE_TAG => Self::Probe(reader.read_varint()?),
            PROBE_REPLY_TAG => Self::ProbeReply(reader.read_varint()?),
            tag => return Err(DecodeError::unsupported("relay message type", tag)),
        })
    }
}

fn read_batches(reader: &mut Reader) -> Result<Vec<Batch>, DecodeError> {
    let (mut batches, mut offset) = (Vec::new(), 0);
    for _ in 0..reader.read_count("batch_count", MESSAGE_BYTES)? {
        if offset > MESSAGE_BYTES {
            return Err(DecodeError::LimitExceeded {
                field: "batch offset",
                value: offset as u64,
                limit: MESSAGE_BYTES as u64,
            });
        }
        let encoding = reader.read_bytes("batch length", MAX_PAYLOAD_BYTES)?;
        offset += encoding.len();
        // The copy prevents one held batch from retaining the whole message's allocation.
        batches.push(Batch::from_slice(&encoding)?);
    }
    Ok(batches)
}

/// Splits `batches` into the contents of valid messages.
pub(super) fn split_batches(batches: Vec<Batch>) -> Vec<Vec<Batch>> {
    let (mut messages, mut offset) = (Vec::<Vec<_>>::new(), 0);
    for batch in batches {
        let size_bytes = batch.encoding().len();
        match messages
            .last_mut()
            .filter(|_| offset + size_bytes <= MESSAGE_SPLIT_BYTES)
        {
            Some(message) => message.push(batch),
            None => {
                messages.push(vec![batch]);
                offset = 0;
            }
        }
        offset += size_bytes;
    }
    messages
}

pub(super) fn count_bytes(batches: &[Batch]) -> usize {
    batches.iter().map(|batch| batch.encoding().len()).sum()
}
