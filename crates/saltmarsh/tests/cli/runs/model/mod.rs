//! The rules of payment runs as a pure state machine, which shares no code with the product.
//!
//! It serves two purposes. Seeded interleavings check the rules themselves, and the tests on real
//! processes use it as their oracle. Each entry of the chain is one block, and hashes never collide.

mod chain;
mod exploration;
mod invariants;
mod invocation;
mod scenarios;

pub use chain::{Batch, Chain, Content, Entry, Record, Reference, Tag};
pub use invocation::{Command, Invocation, Outcome, Row, Status};

/// The rules that a simpler design lacked. The exploration omits each one, and expects a violation.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Rule {
    /// A run finds its own attempt behind a later rejection of another run.
    RejectionsPerRun,
    /// The own references of a file are distinct, and none is derived from its run ID.
    DistinctReferences,
    /// An invocation sends no row after the reversal of its registration.
    StopAfterReversal,
    /// A restart with data loss invalidates the batches of the reversed chain.
    ExpireReversedBatches,
    /// An accepted gap in the record must be accepted again by each invocation.
    AcceptGapPerInvocation,
    /// A gap refuses an invocation even if it would make no attempt.
    RefuseReportWithGap,
    /// A gap inside the duplicate window counts as a match.
    RefuseGapInWindow,
    /// A record reads every available block, whatever height the user has accepted.
    ScanAvailableBlocks,
    /// A reference shows that it is derived, also if its registration is pruned.
    MarkDerivedReferences,
}
