//! Votes, and the bytes that a validator signs.

use saltmarsh_crypto::{Digest, SecretKey, Signature};

use crate::codec::write_bytes;
use crate::{
    Decode, DecodeError, Encode, Epoch, NetworkId, Reader, ValidatorIndex, ValidatorSet, View,
};

const VOTE_TAG: &[u8; 8] = b"SM1:VOTE";

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[repr(u8)]
pub enum VoteKind {
    Notarize = 0,
    Nullify = 1,
    Finalize = 2,
}

impl VoteKind {
    /// Every kind, indexed by its code.
    pub const ALL: [Self; 3] = [Self::Notarize, Self::Nullify, Self::Finalize];

    pub fn name(self) -> &'static str {
        match self {
            Self::Notarize => "notarize",
            Self::Nullify => "nullify",
            Self::Finalize => "finalize",
        }
    }
}

impl Encode for VoteKind {
    fn encode(&self, output: &mut Vec<u8>) {
        output.push(*self as u8);
    }
}

impl Decode for VoteKind {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let code: u8 = reader.read()?;
        Self::ALL
            .get(usize::from(code))
            .copied()
            .ok_or(DecodeError::unsupported("vote kind", code))
    }
}

/// The content of a vote.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Vote {
    pub epoch: Epoch,
    pub view: View,
    pub kind: VoteKind,
    /// The block's digest. For a nullify vote it is zero and is not encoded.
    pub digest: Digest,
}

impl Vote {
    pub fn notarize(epoch: Epoch, view: View, digest: Digest) -> Self {
        Self {
            epoch,
            view,
            kind: VoteKind::Notarize,
            digest,
        }
    }

    pub fn nullify(epoch: Epoch, view: View) -> Self {
        Self {
            epoch,
            view,
            kind: VoteKind::Nullify,
            digest: Digest::ZERO,
        }
    }

    pub fn finalize(epoch: Epoch, view: View, digest: Digest) -> Self {
        Self {
            epoch,
            view,
            kind: VoteKind::Finalize,
            digest,
        }
    }

    /// Returns the message that a validator signs.
    pub fn get_signing_message(&self, network_id: &NetworkId) -> Vec<u8> {
        let mut message = VOTE_TAG.to_vec();
        network_id.encode(&mut message);
        self.encode(&mut message);
        message
    }

    pub fn sign(
        self,
        network_id: &NetworkId,
        signer: ValidatorIndex,
        secret_key: &SecretKey,
    ) -> SignedVote {
        let signature = secret_key.sign(&self.get_signing_message(network_id));
        SignedVote {
            vote: self,
            signer,
            signature,
        }
    }

    /// Whether no honest validator signs both votes: in one view, two of the same kind for
    /// different blocks, or a nullify and a finalize.
    pub fn conflicts_with(&self, other: &Self) -> bool {
        if (self.epoch, self.view) != (other.epoch, other.view) {
            return false;
        }
        if self.kind == other.kind {
            return self.digest != other.digest;
        }
        self.kind != VoteKind::Notarize && other.kind != VoteKind::Notarize
    }
}

impl Encode for Vote {
    fn encode(&self, output: &mut Vec<u8>) {
        self.epoch.encode(output);
        self.kind.encode(output);
        self.view.encode(output);
        if self.kind != VoteKind::Nullify {
            self.digest.encode(output);
        }
    }
}

impl Decode for Vote {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let (epoch, kind, view) = (reader.read()?, reader.read()?, reader.read()?);
        let digest = if kind == VoteKind::Nullify {
            Digest::ZERO
        } else {
            reader.read()?
        };
        Ok(Self {
            epoch,
            view,
            kind,
            digest,
        })
    }
}

/// A vote with a signature that is not necessarily valid.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct SignedVote {
    pub vote: Vote,
    pub signer: ValidatorIndex,
    pub signature: Signature,
}

impl SignedVote {
    /// Whether the vote is of the epoch of `validators` and its member `signer` signed it.
    pub fn is_valid(&self, validators: &ValidatorSet) -> bool {
        let message = self.vote.get_signing_message(validators.network_id());
        self.vote.epoch == validators.epoch()
            && validators
                .get_member(self.signer)
                .is_some_and(|member| member.voting_key.verify(&message, &self.signature))
    }
}

impl Encode for SignedVote {
    fn encode(&self, output: &mut Vec<u8>) {
        self.vote.encode(output);
        self.signer.encode(output);
        write_bytes(output, &self.signature);
    }
}

impl Decode for SignedVote {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(Self {
            vote: reader.read()?,
            signer: reader.read()?,
            signature: reader.read_signature()?,
        })
    }
}
