//! The component of the batch thread: it verifies the batches that peers forward, forwards those
//! submitted here to the upcoming leaders, and tells the validator when a leader censors (L7).

use std::mem;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use saltmarsh_consensus::Term;
use saltmarsh_ledger::{
    BatchError, ForwardMessage, ForwardedBatch, Relay, RelayMessage, RelayMessageKind,
};
use saltmarsh_types::{Batch, Decode, ValidatorId, View};

use crate::forwarding_limits::ForwardingLimits;
use crate::{Now, PeerEvent, Services};

/// Batches that arrive within this time share a message. TCP's congestion window counts packets, so
/// one packet per small batch would exhaust it on a distant connection.
pub(crate) const MIN_RELAY_INTERVAL: Duration = Duration::from_millis(3);

/// What the caller must do after a step.
#[derive(Default)]
pub struct RelayOutput {
    pub messages: Vec<(ValidatorId, RelayMessage)>,
    /// The monotonic time of the next step that no input causes.
    pub deadline: Option<Duration>,
    /// Whether the validator must step, because it leads and the mempool now holds a full block, or
    /// because the leader censors.
    pub should_wake_validator: bool,
    /// The batches whose signatures were verified since the previous step, valid or not.
    pub verification_count: usize,
    pub invalid_signature_counts: Vec<(ValidatorId, usize)>,
    /// The batches that are held because of complaints.
    pub watch_count: usize,
}

/// Call [`step`](Self::step) after events and submissions, at its deadline, and when
/// [`StepOutput::should_wake_relay`](crate::StepOutput::should_wake_relay) is set, but at most once
/// per `MIN_RELAY_INTERVAL`.
pub struct BatchRelay {
    services: Arc<Services>,
    relay: Relay,
    limits: ForwardingLimits,
    has_inserted_batches: bool,
    output: RelayOutput,
}

impl BatchRelay {
    pub(crate) fn new(services: Arc<Services>) -> Self {
        Self {
            relay: Relay::new(services.own_id),
            services,
            limits: ForwardingLimits::default(),
            has_inserted_batches: false,
            output: RelayOutput::default(),
        }
    }

    /// Handles an event of the batch lane. `rewrite_message` sees each decoded message before its
    /// batches enter the mempool.
    pub fn handle_event(
        &mut self,
        now: Now,
        event: PeerEvent,
        rewrite_message: impl FnOnce(ValidatorId, &mut ForwardMessage),
    ) {
        match event {
            PeerEvent::Connected(peer) => self.relay.handle_reconnect(peer, now.monotonic),
            PeerEvent::Disconnected(_) => {}
            PeerEvent::Message(peer, bytes) => match self.admit_message(now, peer, bytes) {
                Some((RelayMessage::Batches(mut message), is_guaranteed)) => {
                    rewrite_message(peer, &mut message);
                    if !self.is_limited(now, peer) {
                        self.insert_batches(now, peer, &message);
                    }
                    if is_guaranteed {
                        (self.services.mempool).keep_unqueued(&message, now.monotonic);
                    }
                }
                Some((RelayMessage::Complaint(batch), _)) => {
                    if let Some(batch) = rewrite_batch(peer, batch, rewrite_message) {
                        let mempool = &self.services.mempool;
                        let result = (self.relay).handle_complaint(
                            mempool,
                            peer,
                            &batch,
                            now.monotonic,
                            now.unix_ms,
                        );
                        self.record_verification(peer, result);
                    }
                }
                Some((RelayMessage::Demand(batch), _)) => {
                    if let Some(batch) = rewrite_batch(peer, batch, rewrite_message) {
                        let result = self.services.mempool.receive_demand(
                            peer,
                            &batch,
                            now.monotonic,
                            now.unix_ms,
                        );
                        self.has_inserted_batches |= result.is_ok();
                        self.record_verification(peer, result);
                    }
                }
                None => {}
            },
        }
    }

    /// Whether `peer` has exceeded its limit of verification cost.
    fn is_limited(&mut self, now: Now, peer: ValidatorId) -> bool {
        let validator_count = (self.services.ledger.get_state().validator_set()).validator_count();
        self.limits.is_limited(now.monotonic, peer, validator_count)
    }

    /// Decodes `bytes`, unless `peer` is over its limits, and returns whether the message is within the
    /// rate that L7 guarantees. A participant can make an honest peer exceed the limit of verification
    /// cost, so that one does not apply within that rate.
    fn admit_message(
        &mut self,
        now: Now,
        peer: ValidatorId,
        bytes: Bytes,
    ) -> Option<(RelayMessage, bool)> {
        let is_limited = self.is_limited(now, peer);
        let kind = RelayMessageKind::from_bytes(bytes.slice(..bytes.len().min(1))).ok();
        let is_guaranteed = kind
            .is_some_and(|kind| (self.relay).admit_message(peer, kind, bytes.len(), now.monotonic));
        let may_exceed_rate = matches!(kind, Some(RelayMessageKind::Batches) | None) && !is_limited;
        if !is_guaranteed && !may_exceed_rate {
            return None;
        }
        RelayMessage::from_bytes(bytes)
            .map(|message| (message, is_guaranteed))
            .inspect_err(|error| {
                if !is_limited {
                    tracing::warn!(peer = peer.0, %error, "a peer forwarded a malformed message");
                    self.limits.charge_malformed_message(now.monotonic, peer);
                }
            })
            .ok()
    }

    fn record_verification(&mut self, peer: ValidatorId, result: Result<(), BatchError>) {
        self.output.verification_count += 1;
        if matches!(result, Err(BatchError::InvalidSignature(_))) {
            self.output.invalid_signature_counts.push((peer, 1));
        }
    }

    fn insert_batches(&mut self, now: Now, peer: ValidatorId, message: &ForwardMessage) {
        let mempool = &self.services.mempool;
        let report = mempool.receive_forwarded(peer, message, now.unix_ms);
        let invalid_count = report.invalid_signature_count;
        self.has_inserted_batches |= report.inserted_count > 0;
        self.output.verification_count += report.inserted_count + invalid_count;
        self.limits
            .charge_verification(now.monotonic, peer, &report);
        if invalid_count > 0 {
            let counts = &mut self.output.invalid_signature_counts;
            counts.push((peer, invalid_count));
        }
    }

    pub fn step(&mut self, now: Now) -> RelayOutput {
        let (services, mempool) = (&self.services, &self.services.mempool);
        let targets = services.get_upcoming_leaders();
        self.relay.set_targets(&targets);
        for (_, leader) in targets {
            if let Some(&round_trip) = services.round_trips.lock().get(&leader) {
                self.relay.set_round_trip(leader, round_trip);
            }
        }
        let mut should_wake_validator =
            mem::take(&mut self.has_inserted_batches) && services.is_leader_with_full_block();
        let blocks = mem::take(&mut *services.observed_blocks.lock());
        for block in blocks {
            if let Some(censorship) =
                (self.relay).handle_block(mempool, &block, now.monotonic, now.unix_ms)
            {
                if !censorship.is_repeated {
                    tracing::warn!(
                        term = censorship.term,
                        leader = censorship.leader.0,
                        participant = censorship.batch.participant.0,
                        batch_id = %censorship.batch.id,
                        "the leader omitted an overdue batch"
                    );
                }
                *services.censored_term.lock() = Some(Term(censorship.term));
                should_wake_validator = true;
            }
        }
        let outgoing = self.relay.poll_messages(mempool, now.monotonic);
        RelayOutput {
            messages: outgoing.messages,
            deadline: outgoing.deadline,
            should_wake_validator,
            watch_count: self.relay.count_watches(),
            ..mem::take(&mut self.output)
        }
    }
}

/// Shows `batch` to `rewrite_message` as if it were forwarded, and returns what remains.
fn rewrite_batch(
    peer: ValidatorId,
    batch: Batch,
    rewrite_message: impl FnOnce(ValidatorId, &mut ForwardMessage),
) -> Option<Batch> {
    let mut message = ForwardMessage {
        view: View::default(),
        batches: vec![ForwardedBatch {
            submitted_ms: 0,
            batch,
        }],
    };
    rewrite_message(peer, &mut message);
    message.batches.pop().map(|forwarded| forwarded.batch)
}
