//! Decides which validators a client contacts, and when. It reads no clock and opens no socket, so
//! the SDK and the simulator run the same [`Dispatcher`]. Its decisions affect latency and load,
//! never a result: the SDK verifies every answer.
//!
//! - **C1 Primary.** Each batch goes to one near validator. Two batches per second are also *copied* to
//!   a backup, which protects an occasional payer and shows a busy one whether the network works.
//! - **C2 Limit.** A batch has at most two attempts in any second. Only the confirmation of a
//!   refusal or an expiry, which needs f + 1 validators, is exempt.
//! - **C3 Retry budget.** A validator that declines a batch gets no retry for the time that it
//!   states, and new batches prefer a backup. Each retry costs a token, earns two if it is accepted, and one if it is timely.
//! - **C4 Hedge.** If a validator is silent, or has stopped delivering batches, two further attempts
//!   test other validators, and new batches prefer a backup. Hedges are limited per client, whatever its backlog.
//! - **C5 Failover.** Pending batches leave a validator only if it fails, if it is silent while
//!   another one answers, or if they are late and *overtaken* by newer ones. A primary is also replaced
//!   if other validators deliver two of its batches in a row. Late batches move as fast as others
//!   accept them, or after a decline as fast as others deliver timely ones.
//! - **C6 Local delay.** The client's own scheduling delay extends all timeouts, so a client that lacks
//!   CPU time does not answer it with more requests and connections.
//! - **C7 Pacing.** Batches that became late during an outage of the whole network are sent at the rate
//!   at which they were submitted, so that new batches do not queue behind them.
//! - **C8 Connection budget.** A new connection and a suspicion each cost a token. A timely batch earns
//!   one, so neither a slow network nor a slow client can refill the budget.
//!
//! `journal/client-dispatch.md`, `journal/client-streams.md` and `journal/client-connections.md` have the measurements.

mod budget;
mod detector;
mod dispatcher;
mod interface;
mod moves;
mod queue;
mod retries;
mod submission;
mod validators;

pub use dispatcher::Dispatcher;
pub use interface::{
    Acceptance, Action, Answer, AttemptId, COPY_ANSWER_DELAY, Failure, NetworkConfig, SubmissionId,
    SubmissionRequest, Time,
};
pub use validators::CONNECTION_IDLE_TIMEOUT;
