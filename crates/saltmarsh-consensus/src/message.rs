//! Messages between validators, and their encoding.

use bytes::Bytes;
use saltmarsh_types::codec::{write_bytes, write_list, write_varint};
use saltmarsh_types::{
    Bitmap, Certificate, Decode, DecodeError, Digest, Encode, Epoch, Header, Height,
    MAX_PAYLOAD_BYTES, MAX_VALIDATORS, Reader, SignedVote, View, Vote, impl_struct_codec,
};

use crate::Shard;

/// Largest encoded message: the shards of the largest payload, with their paths.
pub const MAX_MESSAGE_BYTES: usize = MAX_PAYLOAD_BYTES + (1 << 20);
/// Largest payload that a leader sends whole to the next leader (O1).
pub const MAX_HANDOFF_BYTES: usize = 256 << 10;

/// What the sender holds (C2). It is an unsigned claim.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Status {
    pub epoch: Epoch,
    pub view: View,
    pub finalized_height: Height,
    /// The view of the highest finalization.
    pub finalization_view: View,
    /// The highest view with a complete block.
    pub complete_view: View,
    /// Every view from this one up to, but excluding, `view` is nullified.
    pub nullified_from: View,
    /// Whether the sender would propose if it were the leader. It implies that the sender's
    /// recovery query has ended (R4).
    pub can_lead: bool,
}

impl Encode for Status {
    fn encode(&self, output: &mut Vec<u8>) {
        for value in [self.epoch.0, self.view.0, self.finalized_height.0] {
            write_varint(output, value);
        }
        for earlier_view in [
            self.finalization_view,
            self.complete_view,
            self.nullified_from,
        ] {
            write_varint(output, self.view.0.wrapping_sub(earlier_view.0));
        }
        self.can_lead.encode(output);
    }
}

impl Decode for Status {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let (epoch, view) = (Epoch(reader.read_varint()?), reader.read_varint()?);
        Ok(Self {
            epoch,
            view: View(view),
            finalized_height: Height(reader.read_varint()?),
            finalization_view: View(view.wrapping_sub(reader.read_varint()?)),
            complete_view: View(view.wrapping_sub(reader.read_varint()?)),
            nullified_from: View(view.wrapping_sub(reader.read_varint()?)),
            can_lead: reader.read()?,
        })
    }
}

/// The sender's own vote. A notarize vote for a new, nonempty block carries the sender's shard.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct VoteMessage {
    pub signed: SignedVote,
    pub shard: Option<Shard>,
}

impl_struct_codec!(VoteMessage { signed, shard });

/// A leader's proposal to one validator.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Proposal {
    /// The leader's notarize vote, which signs `header`.
    pub leader_vote: VoteMessage,
    pub header: Header,
    /// The view in which the parent was notarized. If the last block of an epoch is proposed
    /// again, it is a view in which that block was notarized.
    pub parent_view: View,
    pub recipient_shard: Option<Shard>,
}

impl_struct_codec!(Proposal {
    leader_vote,
    header,
    parent_view,
    recipient_shard
});

/// An unsigned proposal for `header.view` that extends the block of the view before it (O2).
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct EarlyProposal {
    pub header: Header,
    pub recipient_shard: Option<Shard>,
}

impl_struct_codec!(EarlyProposal {
    header,
    recipient_shard
});

/// The payload of block `digest`, from the leader of `view` to the next leader (O1).
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Handoff {
    pub view: View,
    pub digest: Digest,
    pub payload: Bytes,
}

impl Encode for Handoff {
    fn encode(&self, output: &mut Vec<u8>) {
        self.view.encode(output);
        self.digest.encode(output);
        write_bytes(output, &self.payload);
    }
}

impl Decode for Handoff {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(Self {
            view: reader.read()?,
            digest: reader.read()?,
            payload: reader.read_bytes("handoff payload size", MAX_HANDOFF_BYTES)?,
        })
    }
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Body {
    /// Nothing but the message's status.
    Status,
    Proposal(Box<Proposal>),
    Vote(VoteMessage),
    /// Asks for the certificate of the kind and view of `vote`. The sender has verified the
    /// signatures of `held_signers` over `vote`.
    CertificateRequest {
        vote: Vote,
        held_signers: Bitmap,
    },
    /// The signatures that complete a requested certificate.
    Signatures(Certificate),
    /// Asks for a block, of which the sender has verified `held_shards`.
    BlockRequest {
        digest: Digest,
        held_shards: Bitmap,
    },
    /// The header and the shards that complete a requested block.
    Shards {
        header: Box<Header>,
        shards: Vec<Shard>,
    },
    RecoveryRequest {
        nonce: u128,
    },
    /// `latest_vote` is the requester's latest vote known to the sender.
    RecoveryResponse {
        nonce: u128,
        latest_vote: Option<SignedVote>,
    },
    EarlyProposal(Box<EarlyProposal>),
    Handoff(Handoff),
}

impl Body {
    /// The message type's name in metrics.
    pub fn name(&self) -> &'static str {
        match self {
            Self::Status => "status",
            Self::Proposal(_) => "proposal",
            Self::Vote(message) => message.signed.vote.kind.name(),
            Self::CertificateRequest { .. } => "certificate_request",
            Self::Signatures(_) => "signatures",
            Self::BlockRequest { .. } => "block_request",
            Self::Shards { .. } => "shards",
            Self::RecoveryRequest { .. } => "recovery_request",
            Self::RecoveryResponse { .. } => "recovery_response",
            Self::EarlyProposal(_) => "early_proposal",
            Self::Handoff(_) => "handoff",
        }
    }
}

impl Encode for Body {
    fn encode(&self, output: &mut Vec<u8>) {
        let mut write_fields = |tag: u8, fields: &[&dyn Encode]| {
            output.push(tag);
            fields.iter().for_each(|field| field.encode(output));
        };
        match self {
            Self::Status => write_fields(0, &[]),
            Self::Proposal(proposal) => write_fields(1, &[&**proposal]),
            Self::Vote(message) => write_fields(2, &[message]),
            Self::CertificateRequest { vote, held_signers } => {
                write_fields(3, &[vote, held_signers])
            }
            Self::Signatures(certificate) => write_fields(4, &[certificate]),
            Self::BlockRequest {
                digest,
                held_shards,
            } => write_fields(5, &[digest, held_shards]),
            Self::Shards { header, shards } => {
                write_fields(6, &[&**header]);
                write_list(output, shards);
            }
            Self::RecoveryRequest { nonce } => write_fields(7, &[nonce]),
            Self::RecoveryResponse { nonce, latest_vote } => write_fields(8, &[nonce, latest_vote]),
            Self::EarlyProposal(proposal) => write_fields(9, &[&**proposal]),
            Self::Handoff(handoff) => write_fields(10, &[handoff]),
        }
    }
}

impl Decode for Body {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(match reader.read::<u8>()? {
            0 => Self::Status,
            1 => Self::Proposal(Box::new(reader.read()?)),
            2 => Self::Vote(reader.read()?),
            3 => Self::CertificateRequest {
                vote: reader.read()?,
                held_signers: reader.read()?,
            },
            4 => Self::Signatures(reader.read()?),
            5 => Self::BlockRequest {
                digest: reader.read()?,
                held_shards: reader.read()?,
            },
            6 => Self::Shards {
                header: Box::new(reader.read()?),
                shards: reader.read_list("shard count", MAX_VALIDATORS)?,
            },
            7 => Self::RecoveryRequest {
                nonce: reader.read()?,
            },
            8 => Self::RecoveryResponse {
                nonce: reader.read()?,
                latest_vote: reader.read()?,
            },
            9 => Self::EarlyProposal(Box::new(reader.read()?)),
            10 => Self::Handoff(reader.read()?),
            tag => return Err(DecodeError::unsupported("message type", tag)),
        })
    }
}

/// A message of the epoch `status.epoch`.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Message {
    pub status: Status,
    pub body: Body,
}

impl_struct_codec!(Message { status, body });
