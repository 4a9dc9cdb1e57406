//! Downloads the restart records of peers of other incarnations, and verifies those that extend the own.
//!
//! Any peer can claim another incarnation, so a failure costs that peer nothing. An exchange starts
//! every `lag_timeout`, with a random peer. Exchanges run concurrently, so a slow one delays no other.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::time::Duration;

use rand_chacha::ChaCha8Rng;
use rand_chacha::rand_core::{RngCore, SeedableRng};
use saltmarsh_types::{
    Decode, DecodeError, Digest, ProofError, RestartHistory, RestartRecordError, Transition,
    ValidatorId, ValidatorSet,
};

use super::disputed_restarts::DisputedRestarts;
use super::message::{Request, Response, SyncMessage};
use super::{Step, SyncConfig};
use crate::{EngineError, LaterIncarnation};

/// Bounds a member's entry in a transition, with its signature, for the read grant.
const MEMBER_BYTES: usize = 8 << 10;
const RESEND_DELAY: Duration = Duration::from_millis(100);

#[derive(Debug, thiserror::Error)]
enum Failure {
    #[error("the peer's records are not newer")]
    Outdated,
    #[error("the peer does not supply its records or their transitions")]
    Unavailable,
    #[error(
        "its restart records compete with this validator's; follow \"Restart records\" in docs/operators/recovery.md"
    )]
    Competing,
    #[error("{cause}")]
    Disputed {
        cause: RestartRecordError,
        restart: Box<LaterIncarnation>,
    },
    #[error(transparent)]
    Decode(#[from] DecodeError),
    #[error(transparent)]
    Transition(#[from] ProofError),
    #[error(transparent)]
    Record(#[from] RestartRecordError),
}

/// Unverified records, and the sets that lead to their signers.
struct Candidate {
    history: RestartHistory,
    /// The latest authenticated set of the peer's chain.
    validators: ValidatorSet,
    set_digests: Vec<Digest>,
}

struct Exchange {
    request_id: u64,
    sent_at: Duration,
    response: Option<Response>,
    candidate: Option<Candidate>,
}

pub(super) struct RestartExchange {
    config: SyncConfig,
    random: ChaCha8Rng,
    /// The connected peers of other incarnations, each with the time from which it may be asked.
    peers: BTreeMap<ValidatorId, Duration>,
    exchanges: BTreeMap<ValidatorId, Exchange>,
    /// The `peers` whose records were outdated, competing or invalid.
    refused_peers: BTreeSet<ValidatorId>,
    disputed: DisputedRestarts,
    next_start_at: Duration,
}

impl RestartExchange {
    pub fn new(config: SyncConfig, seed: u64) -> Self {
        Self {
            config,
            random: ChaCha8Rng::seed_from_u64(!seed),
            peers: BTreeMap::new(),
            exchanges: BTreeMap::new(),
            refused_peers: BTreeSet::new(),
            disputed: DisputedRestarts::default(),
            next_start_at: Duration::ZERO,
        }
    }

    pub fn set_peers(&mut self, peers: impl IntoIterator<Item = ValidatorId>) {
        let get_entry = |peer| (peer, self.peers.get(&peer).copied().unwrap_or_default());
        self.peers = peers.into_iter().map(get_entry).collect();
        (self.disputed).retain_peers(|peer| self.peers.contains_key(&peer));
        (self.refused_peers).retain(|peer| self.peers.contains_key(peer));
    }

    /// Whether a connected peer may still show that the own chain is reversed.
    pub fn has_unresolved_peers(&self) -> bool {
        (self.peers.keys()).any(|peer| !self.refused_peers.contains(peer))
    }

    /// Repeats an exchange whose request `id` was not sent, as before the sync lane has connected.
    pub fn handle_unsent_request(&mut self, now: Duration, peer: ValidatorId, id: u64) {
        if let Some(exchange) = self.exchanges.get(&peer)
            && exchange.request_id == id
        {
            self.exchanges.remove(&peer);
            (self.peers.entry(peer)).and_modify(|due_at| *due_at = now + RESEND_DELAY);
        }
    }

    /// Whether a connected peer states records that only keys which may be retired have signed.
    pub fn has_disputed_restart(&self) -> bool {
        !self.disputed.is_empty()
    }

    pub fn handle_response(&mut self, peer: ValidatorId, id: u64, response: Response) {
        if let Some(exchange) = self.exchanges.get_mut(&peer)
            && exchange.request_id == id
        {
            exchange.response.get_or_insert(response);
        }
    }

    /// Fails with [`EngineError::LaterIncarnation`] once newer records are verified, and with
    /// [`EngineError::DisputedRestart`] once enough peers state records that it cannot adopt.
    pub fn step(&mut self, step: &mut Step) -> Result<(), EngineError> {
        for (peer, exchange) in mem::take(&mut self.exchanges) {
            self.continue_exchange(step, peer, exchange)?;
        }
        self.disputed.check_evidence(step)?;
        self.start_exchanges(step);
        Ok(())
    }

    fn continue_exchange(
        &mut self,
        step: &mut Step,
        peer: ValidatorId,
        mut exchange: Exchange,
    ) -> Result<(), EngineError> {
        let is_expected = self.peers.contains_key(&peer)
            && step.now < exchange.sent_at + self.config.request_timeout;
        if exchange.response.is_none() && is_expected {
            self.exchanges.insert(peer, exchange);
            return Ok(());
        }
        step.output.read_grants.push((peer, 0));
        let result = match (exchange.response.take(), exchange.candidate) {
            (Some(Response::Restarts(bytes)), None) => match RestartHistory::from_bytes(bytes) {
                Ok(history) => create_candidate(step, history)?,
                Err(cause) => Err(cause.into()),
            },
            (Some(Response::Transition(bytes)), Some(candidate)) => Transition::from_bytes(bytes)
                .map_err(Failure::from)
                .and_then(|transition| candidate.apply_transition(transition)),
            _ => Err(Failure::Unavailable),
        };
        let failure = match result {
            Ok(candidate) if candidate.validators.epoch() < candidate.history.signer_epoch() => {
                self.send_request(step, peer, Some(candidate));
                return Ok(());
            }
            Ok(candidate) => match candidate.verify(&step.latest_validators) {
                Ok(later) => return Err(EngineError::LaterIncarnation(Box::new(later))),
                Err(failure) => failure,
            },
            Err(failure) => failure,
        };
        if !matches!(failure, Failure::Outdated | Failure::Unavailable) {
            tracing::warn!(peer = peer.0, cause = %failure, "refusing the incarnation of a peer");
        }
        match failure {
            Failure::Disputed { restart, .. } => self.disputed.insert_restart(peer, &restart),
            Failure::Unavailable => {}
            _ => drop(self.refused_peers.insert(peer)),
        }
        Ok(())
    }

    /// A disputed restart needs the answers of many peers, so it makes all of them due at once.
    fn start_exchanges(&mut self, step: &mut Step) {
        let due_peers = self
            .peers
            .iter()
            .filter(|&(peer, &due_at)| due_at <= step.now && !self.exchanges.contains_key(peer));
        let mut due_peers = Vec::from_iter(due_peers.map(|entry| *entry.0));
        while !due_peers.is_empty()
            && (step.now >= self.next_start_at || self.has_disputed_restart())
        {
            let peer = due_peers.swap_remove(self.random.next_u32() as usize % due_peers.len());
            self.peers
                .insert(peer, step.now + self.config.request_timeout);
            self.next_start_at = step.now + self.config.lag_timeout;
            self.send_request(step, peer, None);
        }
    }

    fn send_request(&mut self, step: &mut Step, peer: ValidatorId, candidate: Option<Candidate>) {
        let request = match &candidate {
            None => Request::Restarts,
            Some(candidate) => Request::build_transition_request(candidate.validators.epoch()),
        };
        let id = self.random.next_u64();
        let expected_bytes = step.latest_validators.validator_count() * MEMBER_BYTES;
        step.output.read_grants.push((peer, expected_bytes));
        step.output
            .messages
            .push((peer, SyncMessage::Request { id, request }));
        let exchange = Exchange {
            request_id: id,
            sent_at: step.now,
            response: None,
            candidate,
        };
        self.exchanges.insert(peer, exchange);
    }
}

/// Starts from the latest own set that no new record of `history` reverses.
fn create_candidate(
    step: &Step,
    history: RestartHistory,
) -> Result<Result<Candidate, Failure>, EngineError> {
    let block_store = &step.services.block_store;
    let own_history = block_store.restart_history();
    if !history.extends(&own_history) {
        return Ok(Err(
            match own_history.records().starts_with(history.records()) {
                true => Failure::Outdated,
                false => Failure::Competing,
            },
        ));
    }
    let new_records = &history.records()[own_history.records().len()..];
    let epochs = new_records.iter().map(|record| record.epoch);
    let epoch = epochs.fold(step.latest_validators.epoch(), Ord::min);
    let validators = block_store.get_validator_set(epoch)?.into_option();
    let validators = validators.unwrap_or_else(|| step.services.genesis.validator_set().clone());
    Ok(Ok(Candidate {
        history,
        set_digests: vec![validators.digest()],
        validators,
    }))
}

impl Candidate {
    fn apply_transition(mut self, transition: Transition) -> Result<Self, Failure> {
        transition.verify(&self.validators)?;
        self.validators = transition.next_validators;
        self.set_digests.push(self.validators.digest());
        Ok(self)
    }

    /// `trusted` is the latest own set. Keys that it has retired must not reverse the own chain.
    fn verify(self, trusted: &ValidatorSet) -> Result<LaterIncarnation, Failure> {
        self.history.verify_signatures(&self.validators)?;
        let overlap = match self.set_digests.contains(&trusted.digest()) {
            true => Ok(()),
            false => self.history.check_signer_overlap(&self.validators, trusted),
        };
        let restart = LaterIncarnation {
            history: self.history,
            signers: self.validators,
        };
        match overlap {
            Ok(()) => Ok(restart),
            Err(cause) => Err(Failure::Disputed {
                cause,
                restart: Box::new(restart),
            }),
        }
    }
}
