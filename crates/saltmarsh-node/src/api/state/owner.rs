//! The unit among which the API shares its resources.

use saltmarsh_types::{Digest, ParticipantId};

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Owner {
    /// All clients that are not authenticated.
    Anonymous,
    /// All tokens and sessions of one participant.
    Participant(ParticipantId),
    /// Any other token, by its digest.
    Token(Digest),
}
