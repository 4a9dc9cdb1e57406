//! The interface through which every exchange is checked against the client's chain.

use std::sync::{Arc, OnceLock, Weak};

use futures_util::future::BoxFuture;
use saltmarsh_types::{Height, Incarnation, ValidatorId};
use tokio::time::Instant;

use crate::ClientError;

/// What the head of a response states.
#[derive(Clone, Copy)]
pub(crate) struct StatedChain {
    pub validator: ValidatorId,
    pub route: &'static str,
    pub incarnation: Incarnation,
    pub finalized_height: Height,
    pub is_server_error: bool,
}

/// When a server's restart records were verified, and their incarnation.
pub(crate) type IncarnationCheck = (Instant, Result<Incarnation, ClientError>);

pub(crate) trait ChainGuard: Send + Sync {
    /// Fails if the client must send no further request.
    fn check_chain(&self) -> Result<(), ClientError>;

    /// Returns the check that the response must pass, or `None` if it needs none.
    fn check_response(
        self: Arc<Self>,
        stated: StatedChain,
    ) -> Option<BoxFuture<'static, Result<(), ClientError>>>;
}

/// It is set once the client, which owns the endpoints, exists.
pub(crate) type SharedChainGuard = Arc<OnceLock<Weak<dyn ChainGuard>>>;
