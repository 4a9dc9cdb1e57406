//! The records that the state machine keeps in the write-ahead log.

use bytes::Bytes;
use saltmarsh_types::{Block, Certificate, Decode, DecodeError, Encode, Epoch, Reader, View};

use crate::VoteMessage;

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Record {
    /// An own vote, exactly as it is sent.
    Vote(VoteMessage),
    /// A verified certificate.
    Certificate(Certificate),
    /// A valid block that is certified, or is an ancestor of a certified block.
    Block(Box<Block>),
}

impl Record {
    /// The record is obsolete once a block of this epoch and view, or of a later one, is durably
    /// final.
    pub fn get_position(&self) -> (Epoch, View) {
        match self {
            Self::Vote(message) => (message.signed.vote.epoch, message.signed.vote.view),
            Self::Certificate(certificate) => (certificate.vote.epoch, certificate.vote.view),
            Self::Block(block) => (block.header.epoch, block.header.view),
        }
    }

    /// Returns the end of the encoding, which is a block's payload.
    pub fn get_suffix(&self) -> Bytes {
        match self {
            Self::Block(block) => block.payload.clone(),
            _ => Bytes::new(),
        }
    }

    /// Appends the encoding up to [`Self::get_suffix`].
    pub fn encode_prefix(&self, output: &mut Vec<u8>) {
        let (tag, content): (u8, &dyn Encode) = match self {
            Self::Vote(message) => (0, message),
            Self::Certificate(certificate) => (1, certificate),
            Self::Block(block) => (2, &block.header),
        };
        output.push(tag);
        content.encode(output);
    }
}

impl Encode for Record {
    fn encode(&self, output: &mut Vec<u8>) {
        self.encode_prefix(output);
        output.extend_from_slice(&self.get_suffix());
    }
}

impl Decode for Record {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(match reader.read::<u8>()? {
            0 => Self::Vote(reader.read()?),
            1 => Self::Certificate(reader.read()?),
            2 => Self::Block(Box::new(reader.read()?)),
            tag => return Err(DecodeError::unsupported("record type", tag)),
        })
    }
}
