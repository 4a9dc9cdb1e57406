//! The inputs and outputs of a [`Dispatcher`](crate::Dispatcher).

use std::time::Duration;

use saltmarsh_types::{Height, ValidatorId};

/// The time since an arbitrary origin. It never decreases from one call to the next.
pub type Time = Duration;

/// Exceeds the usual difference between two validators' times of finalizing a block.
pub const COPY_ANSWER_DELAY: Duration = Duration::from_millis(150);

#[derive(Debug, Clone, Default)]
pub struct NetworkConfig {
    /// The validators that the client can contact.
    pub validators: Vec<ValidatorId>,
    pub block_interval: Duration,
    /// The network's `batch_ttl_ms`.
    pub batch_ttl: Duration,
    /// Whether the client assumes that they are honest, and so copies no batch.
    pub are_validators_trusted: bool,
}

/// A later submission has a higher ID.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SubmissionId(pub(crate) u64);

/// One request of a submission.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct AttemptId {
    pub submission: SubmissionId,
    pub validator: ValidatorId,
    /// The number of earlier requests of `submission` to `validator`.
    pub(crate) index: u32,
}

#[derive(Debug, Clone, Copy, Default)]
pub struct SubmissionRequest {
    /// `None` if only the status of a batch is requested.
    pub batch_size_bytes: Option<usize>,
    /// A validator that gets the copy of the batch, unless it is known to be unhealthy, batches are late,
    /// or it would exceed the limit of new connections.
    pub first_validator: Option<ValidatorId>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Action {
    /// Sends the request, and waits for a terminal status and its proof.
    Submit(AttemptId),
    /// Like `Submit`, but an execution is reported only after [`COPY_ANSWER_DELAY`]. So the primary's
    /// answer normally comes first, and the client verifies only that one.
    Copy(AttemptId),
    Cancel(AttemptId),
    /// Asks whether the validator is ready. It must end in
    /// [`handle_health`](crate::Dispatcher::handle_health).
    CheckHealth(ValidatorId),
}

/// A validator's statement that it has taken a request.
#[derive(Debug, Clone, Copy)]
pub struct Acceptance {
    pub finalized_height: Height,
    pub is_ready: bool,
}

/// How an attempt ended.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Answer {
    /// The batch executed, which ends the submission.
    Executed {
        /// Whether it was not final yet when the request arrived.
        is_new: bool,
    },
    /// The validator waited as long as it was asked to.
    NotFinal,
    /// The validator declined the request, and may accept it after `retry_delay`.
    Declined {
        retry_delay: Duration,
    },
    /// The validator stated a result that others must confirm, and is not asked again.
    /// `parallelism` is the number of validators to ask at a time from now on.
    Reported {
        parallelism: usize,
    },
    Failed(Failure),
}

/// What a request shows about a validator as a whole.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Failure {
    /// It is unreachable, or serves no requests.
    Down,
    /// It sent a false or malformed response.
    Faulty,
    /// It accepts no request of this client for this long.
    Throttled(Duration),
    /// It answered a read late, or from an old state.
    Slow,
}
