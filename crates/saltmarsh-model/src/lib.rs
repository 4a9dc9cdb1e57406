//! Exhaustive models of `docs/developers/protocol.md` for four validators, one of which is Byzantine.
//!
//! Only the three honest validators have state. The Byzantine one signs every vote and controls the
//! network, so a certificate exists once two honest validators have signed it, and an existing
//! certificate reaches any validator at any time, or never. Each model can run without one
//! [`Rule`], to show that its properties depend on that rule. [`LeaderModel`] also runs with 7 or 10
//! validators.
//!
//! `journal/model-checking.md` has the bounds, the results and what the models leave out.

mod bounds;
mod checker;
mod leaders;
mod recovery;
mod repair;
mod rule;
mod view_set;
mod voting;

pub use bounds::Bounds;
pub use checker::{Counterexample, Report, SearchOptions, SymmetricModel, check_model};
pub use leaders::LeaderModel;
pub use recovery::RecoveryModel;
pub use repair::RepairModel;
pub use rule::Rule;
pub use voting::VotingModel;

const HONEST_COUNT: usize = 3;
const QUORUM: usize = 3;
/// Honest signers of a certificate that the Byzantine validator signs too.
const HONEST_SIGNER_COUNT: usize = QUORUM - 1;

/// Property: of any two finalized blocks, one is the other or its ancestor.
pub const AGREEMENT: &str = "finalized blocks form one chain";
/// Property: a validator set finalizes no descendant of its last block.
pub const EPOCH_END: &str = "nothing is final beyond the last block of the epoch";
/// Property: no validator may sign in a view in which it has forgotten a vote.
pub const NO_SECOND_VOTE: &str = "no forgotten vote can be signed again";
/// Property: a timely network leads from the state to a new finalization.
pub const PROGRESS: &str = "progress is reachable";
/// Property: no honest validator stays in a term forever, whatever the Byzantine ones do.
pub const TERM_END: &str = "every term ends";
/// Property: no honest validator nullifies the term of an honest, timely winner of the lottery.
pub const LEADER_RETENTION: &str = "an honest, timely leader keeps its term";
/// Property: once all honest validators have a lasting suspicion and have nullified, no view above
/// their finalize votes becomes final.
pub const LEADER_REPLACEMENT: &str = "an abandoned leader finalizes no further view";
