//! The node hooks. Without an adversary they change nothing, and write one line per final block.

use std::collections::VecDeque;
use std::os::unix::net::UnixStream;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use saltmarsh_consensus::{AbandonedTerm, Consensus, Message, UnsyncedEffects};
use saltmarsh_engine::RelayMessage;
use saltmarsh_engine::{Destination, LedgerApplication, Now, Services};
use saltmarsh_net::{Event, Lane};
use saltmarsh_node::{HookContext, NodeHooks};
use saltmarsh_types::{Batch, Digest, Encode, ExecutedBlock, ValidatorId};

use super::byzantine::{Adversary, TICK_INTERVAL, get_vote};
use super::control::{FinalizedBlock, ValidatorEvent};
use crate::channel::send_message;
use crate::clock::{Microseconds, get_unix_us};

const MAX_RECENT_VOTES: usize = 32;

pub struct BenchmarkHooks {
    socket: UnixStream,
    adversary: Option<Arc<Mutex<Adversary>>>,
    /// The Unix time of the first vote for each recent block, latest first.
    recent_votes: Mutex<VecDeque<(Digest, Microseconds)>>,
}

impl BenchmarkHooks {
    pub fn new(socket: UnixStream, adversary: Option<Arc<Mutex<Adversary>>>) -> Self {
        Self {
            socket,
            adversary,
            recent_votes: Mutex::default(),
        }
    }

    fn send_event(&self, event: ValidatorEvent) {
        if let Err(error) = send_message(&self.socket, &event) {
            eprintln!("cannot report to the supervisor: {error}");
        }
    }

    fn call_adversary<T>(&self, call: impl FnOnce(&mut Adversary) -> T) -> Option<T> {
        self.adversary
            .as_ref()
            .map(|adversary| call(&mut adversary.lock()))
    }
}

impl NodeHooks for BenchmarkHooks {
    fn handle_start(&self, own_id: ValidatorId, _services: &Arc<Services>) {
        self.call_adversary(|adversary| adversary.set_own_id(own_id));
        self.send_event(ValidatorEvent::Started {
            unix_us: get_unix_us(),
        });
    }

    fn get_tick_interval(&self) -> Option<Duration> {
        self.adversary.is_some().then_some(TICK_INTERVAL)
    }

    fn handle_consensus_tick(&self, context: &mut HookContext<'_>) {
        let counts = self.call_adversary(|adversary| adversary.handle_tick(context));
        if let Some(counts) = counts.filter(|counts| !counts.is_empty()) {
            self.send_event(ValidatorEvent::Actions(counts));
        }
    }

    fn should_handle_consensus_event(&self, _context: &mut HookContext<'_>, event: &Event) -> bool {
        let Event::Message(_, bytes) = event else {
            return true;
        };
        self.call_adversary(|adversary| adversary.filter_message(bytes)) != Some(false)
    }

    fn step_consensus(
        &self,
        now: Now,
        consensus: &mut Consensus,
        application: &mut LedgerApplication<'_>,
    ) -> UnsyncedEffects {
        self.call_adversary(|adversary| adversary.step_consensus(now, consensus, application))
            .unwrap_or_else(|| consensus.step(now, application))
    }

    fn rewrite_consensus_messages(
        &self,
        context: &mut HookContext<'_>,
        messages: &mut Vec<(Destination, Message)>,
    ) {
        self.call_adversary(|adversary| adversary.rewrite_messages(context, messages));
        let mut recent_votes = self.recent_votes.lock();
        for signed in messages
            .iter_mut()
            .filter_map(|(_, message)| get_vote(message))
        {
            if !recent_votes
                .iter()
                .any(|entry| entry.0 == signed.vote.digest)
            {
                recent_votes.push_front((signed.vote.digest, get_unix_us()));
                recent_votes.truncate(MAX_RECENT_VOTES);
            }
        }
    }

    fn observe_finalized_block(&self, _now: Now, block: &ExecutedBlock) {
        self.call_adversary(|adversary| adversary.observe_finalized_block(block));
        let vote = self
            .recent_votes
            .lock()
            .iter()
            .copied()
            .find(|entry| entry.0 == block.digest);
        self.send_event(ValidatorEvent::Finalized(FinalizedBlock {
            encoded_header: block.header.to_bytes(),
            voted_unix_us: vote.map(|entry| entry.1),
            unix_us: get_unix_us(),
        }));
    }

    fn observe_abandoned_term(&self, leader: ValidatorId, term: &AbandonedTerm) {
        self.send_event(ValidatorEvent::AbandonedTerm {
            unix_us: get_unix_us(),
            term: term.term.0,
            leader: leader.0 as usize,
            cause: term.cause.name().into(),
        });
    }

    fn handle_batch_tick(&self, lane: &mut Lane) {
        self.call_adversary(|adversary| {
            adversary.flood_batch_lane(lane);
            adversary.send_executed_batches(lane);
        });
    }

    fn handle_sync_tick(&self, _now: Now, lane: &mut Lane) {
        self.call_adversary(|adversary| {
            adversary.flood_sync_lane(lane);
            adversary.send_unsolicited_chunks(lane);
        });
    }

    fn observe_sync_event(&self, _lane: &mut Lane, event: &Event) {
        if let Event::Message(peer, _) = event {
            self.call_adversary(|adversary| adversary.observe_sync_message(*peer));
        }
    }

    fn should_keep_submitted_batch(&self, batch: &Batch) -> bool {
        self.call_adversary(|adversary| adversary.censor_batch(batch)) != Some(true)
    }

    fn rewrite_received_batches(&self, _sender: ValidatorId, message: &mut RelayMessage) {
        self.call_adversary(|adversary| adversary.rewrite_received_batches(message));
    }
}
