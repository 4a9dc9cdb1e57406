//! The consensus protocol of one epoch, as a state machine without I/O, clock or ledger knowledge.
//!
//! The caller passes inputs to [`Consensus`], calls [`Consensus::step`], makes the step's records
//! durable, and only then receives its effects. Comments cite the numbered rules of
//! `docs/protocol.md`, such as V3 or R2.

mod dispersal;
mod interface;
mod machine;
mod message;
mod peer;
mod record;
mod round;
mod schedule;
mod tally;
mod timing;

pub use dispersal::{Coder, Dispersal, Shard};
pub use interface::*;
pub use machine::{Consensus, MAX_UNFINALIZED_DEPTH};
pub use message::{
    Body, EarlyProposal, Handoff, MAX_HANDOFF_BYTES, MAX_MESSAGE_BYTES, Message, Proposal, Status,
    VoteMessage,
};
pub use record::Record;
pub use schedule::LeaderSchedule;
