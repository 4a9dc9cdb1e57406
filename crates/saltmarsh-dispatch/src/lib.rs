//! Decides which validators a client contacts, and when. It reads no clock and opens no socket, so
//! the SDK and the simulator run the same [`Dispatcher`]. Its decisions affect latency and load,
//! never a result: the SDK verifies every answer.
//!
//! - **C1** Each batch goes to one near validator, the *primary*.
//! - **C2** One batch per second is also *copied* to two backups. That protects all batches of an
//!   occasional payer, and shows a busy client whether the network makes progress.
//! - **C3** While batches are late, one at a time is *hedged*: the backups get it too, and may
//!   acknowledge it. The primary is suspected if a newer batch overtakes a late one, or if two
//!   batches in a row need their hedge.
//! - **C4** A primary that fails or is suspected is replaced by the first validator to pass a
//!   health check, which gets its pending batches.
//! - **C5** For some minutes after a second suspicion, new batches are hedged at once, because the
//!   whole region may be faulty. This pauses while a batch is very late, as it is in an overload.
//! - **C6** The client's own scheduling delay extends all timeouts, so a client that lacks CPU time
//!   does not answer it with more requests and connections.
//! - **C7** Batches that became late during an outage of the whole network are sent at the rate at which
//!   they were submitted, so that new batches do not queue behind them.
//!
//! Copies, hedges, suspicions and health checks are rate-limited per client, so a backlog does not
//! multiply them. `journal/client-dispatch.md` has the measurements.

mod detector;
mod dispatcher;
mod interface;
mod submission;
mod validators;

pub use dispatcher::Dispatcher;
pub use interface::{
    Acceptance, Action, Answer, AttemptId, Failure, NetworkConfig, SubmissionId, SubmissionRequest,
    Time,
};
pub use validators::CONNECTION_IDLE_TIMEOUT;
