//! Extension points through which another binary observes or alters a validator.
//!
//! This module and its call sites are compiled only with the `hooks` feature.

use std::sync::Arc;
use std::time::Duration;

use saltmarsh_consensus::{AbandonedTerm, Consensus, Message, UnsyncedEffects};
use saltmarsh_engine::{
    Destination, LedgerApplication, Now, RelayMessage, Schedule, Services, Validator,
};
use saltmarsh_net::{Event, Lane, LaneHandle};
use saltmarsh_types::{Batch, ExecutedBlock, ValidatorId};

/// What a hook on the consensus thread can access.
pub struct HookContext<'a> {
    pub now: Now,
    pub own_id: ValidatorId,
    pub validator: &'a Validator,
    pub services: &'a Services,
    /// The consensus lane.
    pub lane: &'a mut LaneHandle,
}

/// Every default does nothing. Methods run on the validator's threads, which wait for them.
#[allow(unused_variables)]
pub trait NodeHooks: Send + Sync + 'static {
    /// Called once, after the data directory is open and before any other method.
    fn handle_start(&self, own_id: ValidatorId, services: &Arc<Services>) {}

    /// Returns the interval of the tick methods, or `None` to disable them. Called at startup.
    fn get_tick_interval(&self) -> Option<Duration> {
        None
    }

    fn handle_consensus_tick(&self, context: &mut HookContext<'_>) {}

    /// Whether the validator handles `event`.
    fn should_handle_consensus_event(&self, context: &mut HookContext<'_>, event: &Event) -> bool {
        true
    }

    /// Runs one step of the state machine.
    fn step_consensus(
        &self,
        now: Now,
        consensus: &mut Consensus,
        application: &mut LedgerApplication<'_>,
    ) -> UnsyncedEffects {
        consensus.step(now, application)
    }

    /// Called with the outgoing `messages` of each step that has any.
    fn rewrite_consensus_messages(
        &self,
        context: &mut HookContext<'_>,
        messages: &mut Vec<(Destination, Message)>,
    ) {
    }

    /// Called on the consensus thread for each block that consensus or catch-up finalized.
    fn observe_finalized_block(&self, now: Now, block: &ExecutedBlock) {}

    /// Called when the validator votes to end a term.
    fn observe_abandoned_term(&self, leader: ValidatorId, term: &AbandonedTerm) {}

    fn handle_sync_tick(&self, now: Now, lane: &mut Lane) {}

    fn observe_sync_event(&self, lane: &mut Lane, event: &Event) {}

    fn handle_batch_tick(&self, lane: &mut Lane) {}

    /// Whether a client's valid `batch` enters the mempool. The client is told that it does.
    fn should_keep_submitted_batch(&self, batch: &Batch) -> bool {
        true
    }

    /// Called before the relay handles a `message` of `sender`.
    fn rewrite_received_batches(&self, sender: ValidatorId, message: &mut RelayMessage) {}
}

/// The hooks of an unaltered validator.
pub(crate) struct NoHooks;

impl NodeHooks for NoHooks {}

/// Schedules one thread's calls of a tick method.
pub(crate) struct TickTimer {
    interval: Duration,
    next_tick_at: Option<Duration>,
}

impl TickTimer {
    pub fn new(hooks: &dyn NodeHooks) -> Self {
        let interval = hooks.get_tick_interval();
        Self {
            interval: interval.unwrap_or_default(),
            next_tick_at: interval.map(|_| Duration::ZERO),
        }
    }

    /// Returns `schedule` with a deadline no later than the next tick.
    pub fn limit_schedule(&self, schedule: Schedule) -> Schedule {
        Schedule {
            deadline: schedule.deadline.into_iter().chain(self.next_tick_at).min(),
            ..schedule
        }
    }

    /// Returns whether a tick is due, and schedules the next one if so.
    pub fn take_tick(&mut self, now: Now) -> bool {
        let is_due = self
            .next_tick_at
            .is_some_and(|tick_at| tick_at <= now.monotonic);
        if is_due {
            self.next_tick_at = Some(now.monotonic + self.interval);
        }
        is_due
    }
}
