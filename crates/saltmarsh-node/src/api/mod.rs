//! The HTTP API. `docs/reference/api.md` describes it.
//!
//! Each layer imports only those below it:
//!
//! 1. [`server`] accepts connections.
//! 2. [`routes`] parses requests and builds responses.
//! 3. [`services`] reads the chain on behalf of one request.
//! 4. [`state`] holds what requests share: tokens, caches and bounded resources.
//!
//! A handler answers from one [`crate::chain::ChainSnapshot`]. Disk reads and large encodings run
//! on worker pools, so that they do not delay acknowledgements.

mod error;
mod routes;
mod server;
mod services;
mod state;

pub use self::routes::build_openapi_document;
pub(crate) use self::server::ApiServer;
pub(crate) use self::state::address_signer::LatestSetFn;
pub(crate) use self::state::worker_pool::is_in_read_job;
