//! Reads of the chain on behalf of one request, within its access scope and resource share.

pub mod admission;
pub mod balance_history;
pub mod batch_status;
pub mod body;
pub mod context;
pub mod history;
pub mod prover;
pub mod range;
pub mod scan;
pub mod stream;
pub mod visibility;
