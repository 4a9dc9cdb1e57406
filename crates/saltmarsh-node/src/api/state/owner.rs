//! The unit among which the API shares its resources.

use saltmarsh_types::{Digest, ParticipantId};

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Owner {
    /// All clients that are not authenticated.
    Anonymous,
    /// All configured tokens of one participant.
    Participant(ParticipantId),
    /// All sessions of one key, which is a participant's signing or offline key. The thief of one
    /// credential must not take the resources of the others.
    Session(ParticipantId),
    /// Any other token, by its digest.
    Token(Digest),
}

impl Owner {
    /// Returns the owner that stands for all credentials of the same participant.
    pub fn get_group(self) -> Self {
        match self {
            Self::Session(signer) => Self::Participant(signer.get_feed()),
            owner => owner,
        }
    }
}
