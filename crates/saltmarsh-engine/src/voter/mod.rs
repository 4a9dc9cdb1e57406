//! Everything that needs a voting key: one epoch's state machine after another, and their WAL.

mod effects;
mod epoch;
mod import;
mod log;
mod log_writer;
mod read_grants;
mod startup_delay;
mod ticket_secrets;
mod unsynced;

use std::collections::BTreeSet;
use std::mem;
use std::sync::Arc;
use std::time::Duration;

use saltmarsh_consensus::{Body, Consensus, Counters, Message, UnsyncedEffects, VoteHistory};
use saltmarsh_storage::FileSystem;
use saltmarsh_types::{Certificate, DecodeError, Epoch, Height, ValidatorId, ValidatorIndex, View};

pub(crate) use self::log::{ScannedVoteLog, VoteLog, select_wal_policy};
pub use self::log_writer::{CompletedSync, LogWriter};
pub use self::read_grants::ReadGrants;
use self::startup_delay::StartupDelay;
use self::unsynced::UnsyncedSteps;
use crate::{
    Chain, EngineConfig, EngineError, LedgerApplication, Now, StepOutput, VotingKeyLookup,
};

/// How a validator currently takes part in consensus.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Activity {
    Voting,
    /// It waits for peers' answers, or abstains after the loss of its WAL.
    Recovering,
    /// A stored block that the ledger must replay is missing or damaged.
    AwaitingBlocks,
    NotMember,
    MissingVotingKey,
}

/// Takes part in consensus on a [`Chain`], which the owner passes to each call.
///
/// Only two methods change the chain. [`compute_effects`](Self::compute_effects) builds and executes
/// blocks that are not yet final, and [`apply_synced_effects`](Self::apply_synced_effects) finalizes them.
pub(crate) struct Voter {
    own_id: ValidatorId,
    find_voting_key: VotingKeyLookup,
    recovery_nonce: u128,
    startup_delay: StartupDelay,
    log: VoteLog,
    /// They are all of the current epoch.
    unsynced_steps: UnsyncedSteps,
    file_system: Arc<dyn FileSystem>,
    /// The state machine of the chain's current epoch, or the reason why there is none.
    consensus: Result<Consensus, Activity>,
    next_start_attempt_at: Duration,
    /// The epoch, and the height of catch-up's highest target, at the latest adoption (C11).
    adopted_target: Option<(Epoch, Option<Height>)>,
    vote_history: VoteHistory,
    counters: Counters,
    forward_targets: Vec<(View, ValidatorId)>,
    /// The unfinalized views whose votes have a read grant.
    granted_views: BTreeSet<(Epoch, View)>,
    output: StepOutput,
}

impl Voter {
    /// Returns a voter without a state machine, for which a start is due at `now`.
    pub fn new(
        config: &EngineConfig,
        log: VoteLog,
        file_system: Arc<dyn FileSystem>,
        recovery_nonce: u128,
        now: Now,
    ) -> Self {
        Self {
            own_id: config.own_id,
            find_voting_key: config.find_voting_key.clone(),
            recovery_nonce,
            startup_delay: StartupDelay::default(),
            file_system,
            consensus: Err(Activity::AwaitingBlocks),
            next_start_attempt_at: now.monotonic,
            adopted_target: None,
            vote_history: if log.is_lost() {
                VoteHistory::Lost
            } else {
                VoteHistory::Unconfirmed
            },
            log,
            unsynced_steps: UnsyncedSteps::default(),
            counters: Counters::default(),
            forward_targets: Vec::new(),
            granted_views: BTreeSet::new(),
            output: StepOutput::default(),
        }
    }

    pub fn handle_connected(&mut self, chain: &Chain, peer: ValidatorId) {
        if let Some((consensus, index)) = self.find_member(chain, peer) {
            consensus.handle_connected(index);
        }
    }

    pub fn handle_disconnected(&mut self, chain: &Chain, peer: ValidatorId) {
        if let Some((consensus, index)) = self.find_member(chain, peer) {
            consensus.handle_disconnected(index);
            self.unsynced_steps.discard_messages(index);
        }
    }

    pub fn handle_message(
        &mut self,
        chain: &Chain,
        now: Now,
        peer: ValidatorId,
        message: Result<Message, DecodeError>,
    ) {
        self.startup_delay.update_state(chain, now.monotonic);
        match message.as_ref().map(|message| &message.body) {
            Ok(Body::RecoveryRequest { nonce }) => {
                chain
                    .services()
                    .peer_process_ids
                    .lock()
                    .0
                    .insert(peer, *nonce);
                if self.startup_delay.is_active(chain) {
                    return;
                }
            }
            Ok(Body::Signatures(certificate)) if should_ignore_certificate(chain, certificate) => {
                return;
            }
            _ => {}
        }
        match (self.find_member(chain, peer), message) {
            (Some((consensus, index)), Ok(message)) => {
                consensus.handle_message(now, index, message)
            }
            (Some((consensus, index)), Err(_)) => consensus.handle_malformed_message(now, index),
            (None, _) => {}
        }
    }

    pub fn set_round_trip(&mut self, chain: &Chain, peer: ValidatorId, round_trip: Duration) {
        if let Some((consensus, index)) = self.find_member(chain, peer) {
            consensus.set_round_trip(index, round_trip);
        }
    }

    pub fn resign(&mut self) {
        self.consensus.iter_mut().for_each(Consensus::resign);
    }

    fn find_member(
        &mut self,
        chain: &Chain,
        peer: ValidatorId,
    ) -> Option<(&mut Consensus, ValidatorIndex)> {
        let index = chain.validators().find_index(peer);
        self.consensus.as_mut().ok().zip(index)
    }

    /// Calls `step_consensus` if there is a state machine. It does no I/O.
    pub fn compute_effects(
        &mut self,
        chain: &mut Chain,
        step_consensus: impl FnOnce(&mut Consensus, &mut LedgerApplication<'_>) -> UnsyncedEffects,
    ) -> Option<UnsyncedEffects> {
        let mut channel = chain.services().relay_channel.lock();
        let censored_term = channel.censored_term.take();
        let queue_delay = mem::take(&mut channel.queue_delay);
        drop(channel);
        let consensus = self.consensus.as_mut().ok()?;
        consensus.report_queue_delay(queue_delay);
        if let Some(term) = censored_term {
            consensus.report_censorship(term);
        }
        Some(step_consensus(consensus, &mut chain.get_application()))
    }

    /// Adopts catch-up's target, completes a recovery, and informs the relay. The fields of the
    /// result that [`ChainOutput`](crate::ChainOutput) also has are empty.
    pub fn finish_step(&mut self, chain: &Chain, now: Now) -> Result<StepOutput, EngineError> {
        self.adopt_target(chain, now)?;
        if self.vote_history == VoteHistory::Complete && self.log.is_lost() {
            // The next start trusts the WAL for every view above the stored tip (R2).
            chain.block_store().flush()?;
            self.log.clear_lost()?;
            tracing::info!("recovery from the lost WAL is complete");
        }
        self.update_forward_targets(chain);
        self.output.should_wake_log = self.log.writer().has_queued_records();
        Ok(mem::take(&mut self.output))
    }

    /// Whether this validator knows that it has lost no state that a client has seen (R3, R4).
    pub fn is_serving_allowed(&self) -> bool {
        self.consensus.is_ok() && self.vote_history == VoteHistory::Complete
    }

    /// Copies what outlasts the epoch, and makes a detected rollback durable (R4).
    pub fn read_consensus_state(&mut self, chain: &Chain) -> Result<(), EngineError> {
        if let Ok(consensus) = &self.consensus {
            let vote_history = consensus.get_vote_history();
            // Records of a later epoch may cover heights that clients have already seen.
            if vote_history != VoteHistory::Complete || self.log.unreplayed_records().is_empty() {
                self.vote_history = vote_history;
            }
            self.counters = consensus.counters();
        }
        if self.vote_history == VoteHistory::Lost && !self.log.is_lost() {
            tracing::warn!(
                "a peer holds a vote that is absent from the WAL; the disk was rolled back"
            );
            self.log.mark_lost()?;
            self.record_lost_process(chain)?;
        }
        Ok(())
    }

    /// Stores the ID of this process if the WAL is lost. A report that lists it is newer than the loss.
    pub fn record_lost_process(&self, chain: &Chain) -> Result<(), EngineError> {
        let is_incomplete = self.log.is_report_incomplete(chain.validators().epoch());
        let files = self.log.wal().get_restart_files();
        Ok(files.write_lost_process_id(is_incomplete.then_some(self.recovery_nonce))?)
    }

    /// Returns the monotonic time of the next step that no input causes.
    pub fn get_deadline(&self) -> Duration {
        self.consensus
            .as_ref()
            .map_or(self.next_start_attempt_at, Consensus::get_deadline)
    }

    pub fn get_activity(&self) -> Activity {
        match &self.consensus {
            Ok(consensus) if consensus.is_voting() => Activity::Voting,
            Ok(_) => Activity::Recovering,
            Err(activity) => *activity,
        }
    }

    pub fn get_consensus(&self) -> Option<&Consensus> {
        self.consensus.as_ref().ok()
    }

    pub fn vote_history(&self) -> VoteHistory {
        self.vote_history
    }

    pub fn counters(&self) -> Counters {
        self.counters
    }

    pub fn log(&self) -> &VoteLog {
        &self.log
    }
}

/// Whether `certificate` precedes the latest restart, or a restart may be unknown (R8).
fn should_ignore_certificate(chain: &Chain, certificate: &Certificate) -> bool {
    let history = chain.block_store().restart_history();
    let latest = history.records().last();
    latest.is_some_and(|record| certificate.vote.view < record.view)
        || !chain.services().confirm_incarnation(chain.validators())
}
