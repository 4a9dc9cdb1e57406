//! Proposals, shards and blocks, from their arrival until they are final.

mod inbox;
mod rate_cap;
mod store;
mod subscriptions;
#[cfg(test)]
mod tests;
mod window;

pub(crate) use self::inbox::{PayloadInbox, ReceivedProposal};
pub(crate) use self::rate_cap::RateCap;
pub(crate) use self::store::{MissingBlock, PayloadStore, RECENT_BLOCK_COUNT};
pub(crate) use self::subscriptions::ShardSubscriptions;
pub(crate) use self::window::{MIN_ADMITTED_BYTES, PayloadWindow};
pub use self::window::{MIN_FULL_BUDGET_BYTES, MIN_WINDOW_BYTES};
