//! Passing the effects of a consensus step to the WAL, the chain, the relay and the peers.

use saltmarsh_consensus::{
    Consensus, Effects, Recipient, UnsyncedEffects, ValidatedBlock, VoteHistory,
};
use saltmarsh_ledger::ObservedBlock;
use saltmarsh_types::{ValidatorId, ValidatorIndex};

use super::Voter;
use crate::{Chain, Destination, EngineError, ObservedProposal};

/// The most blocks that wait for the relay.
const MAX_OBSERVED_BLOCKS: usize = 16;

impl Voter {
    /// Queues the records of `unsynced` for the [`LogWriter`](super::LogWriter), and withholds its effects.
    ///
    /// A step that ends the epoch or is part of a recovery changes what later steps may do, so this
    /// syncs its records at once.
    pub fn queue_effects(
        &mut self,
        chain: &Chain,
        mut unsynced: UnsyncedEffects,
    ) -> Result<(), EngineError> {
        let was_recovered = self.vote_history == VoteHistory::Complete;
        self.read_consensus_state(chain)?;
        self.observe_blocks(chain, &unsynced.take_validated_blocks());
        self.unsynced_steps.push_step(self.log.writer(), unsynced);
        let can_overlap = was_recovered
            && self.vote_history == VoteHistory::Complete
            && !self.get_consensus().is_some_and(Consensus::has_epoch_ended)
            && !self.unsynced_steps.is_full();
        if !can_overlap {
            self.sync_queued_records()?;
        }
        Ok(())
    }

    pub fn sync_queued_records(&mut self) -> Result<(), EngineError> {
        Ok(self.log.sync_records(Vec::new())?)
    }

    pub fn has_synced_effects(&self) -> bool {
        self.unsynced_steps.has_synced_step(self.log.writer())
    }

    pub fn has_withheld_effects(&self) -> bool {
        !self.unsynced_steps.is_empty()
    }

    /// Finalizes the blocks and outputs the messages of the steps whose records are durable (D1, D2).
    pub fn apply_synced_effects(&mut self, chain: &mut Chain) -> Result<(), EngineError> {
        while let Some(effects) = self.unsynced_steps.pop_synced_step(self.log.writer()) {
            self.apply_effects(chain, effects)?;
        }
        Ok(())
    }

    fn apply_effects(&mut self, chain: &mut Chain, effects: Effects) -> Result<(), EngineError> {
        if let Some(vote) = effects.foreign_vote {
            return Err(EngineError::ForeignVote { view: vote.view });
        }
        for abandoned in effects.abandoned_terms {
            let leader = get_id(chain, abandoned.leader);
            tracing::info!(
                term = abandoned.term.0,
                view = abandoned.view.0,
                leader = leader.0,
                cause = abandoned.cause.name(),
                "voting to end the leader's term"
            );
            self.output.abandoned_terms.push((leader, abandoned));
        }
        for ended in effects.ended_terms {
            let leader = ended.leader.map(|leader| get_id(chain, leader));
            self.output.ended_terms.push((leader, ended));
        }
        for finalized in effects.finalized {
            chain.finalize_blocks(&finalized.digests, finalized.finalization)?;
        }
        // The requests of a lost validator announce its process, which a restart's reports must list.
        let is_delayed =
            self.vote_history == VoteHistory::Unconfirmed && self.startup_delay.is_active(chain);
        let request = self.startup_delay.take_request(self.recovery_nonce);
        (self.output.messages).extend(request.map(|request| (Destination::All, request)));
        for (recipient, mut message) in effects.messages {
            if is_delayed {
                self.startup_delay.withhold_request(&mut message);
            }
            let destination = match recipient {
                Recipient::All => Destination::All,
                Recipient::Peer(index) => Destination::Peer(get_id(chain, index)),
            };
            self.output.messages.push((destination, message));
        }
        for suspension in effects.suspensions {
            self.output
                .suspensions
                .push((get_id(chain, suspension.peer), suspension));
        }
        for evidence in effects.evidence {
            let (validator, view) = (
                get_id(chain, evidence.first.signer).0,
                evidence.first.vote.view.0,
            );
            if chain.services().evidence.insert_evidence(evidence) {
                tracing::warn!(validator, view, "a validator signed conflicting votes");
            }
        }
        Ok(())
    }

    /// Passes `blocks` to the relay, which drops the later ones if it falls behind.
    fn observe_blocks(&mut self, chain: &Chain, blocks: &[ValidatedBlock]) {
        for block in blocks {
            let proposal = ObservedBlock::new(chain.ledger(), &block.digest).map(|observed| {
                ObservedProposal {
                    block: observed,
                    term: block.term,
                    leader: get_id(chain, block.leader),
                    received_at: block.received_at,
                    guaranteed_budget_bytes: block.guaranteed_budget_bytes,
                }
            });
            let proposals = &mut chain.services().relay_channel.lock().proposals;
            if proposals.len() < MAX_OBSERVED_BLOCKS {
                proposals.extend(proposal);
            }
            self.output.should_wake_relay = true;
        }
    }

    pub(super) fn update_forward_targets(&mut self, chain: &Chain) {
        let Ok(consensus) = &self.consensus else {
            return;
        };
        let (layout, tip) = (consensus.layout(), consensus.get_tip_digest());
        chain.services().mempool.set_tip(chain.ledger(), &tip);
        let (current, upcoming) = (
            consensus.get_leadership(),
            consensus.list_upcoming_leaders(),
        );
        let leader = current.leader.map(|index| get_id(chain, index));
        let successor = upcoming
            .get(usize::from(leader.is_some()))
            .map(|entry| get_id(chain, entry.1));
        let clock_excess_ms = consensus.get_clock_excess_ms();
        let attested_time_ms = consensus.get_attested_time_ms();
        let mut channel = chain.services().relay_channel.lock();
        channel.clock_excess_ms = clock_excess_ms;
        channel.attested_time_ms = attested_time_ms;
        self.output.should_wake_relay |=
            (channel.leader, channel.probable_successor) != (leader, successor);
        (channel.leader, channel.probable_successor) = (leader, successor);
        channel.is_handover_planned = consensus.is_handover_planned();
        channel.suspecting_peers = consensus.list_suspecting_peers();
        channel.timeout = consensus.get_service_timeout();
        let term_start = layout.get_term_start(consensus.view());
        let targets = Vec::from_iter(leader.map(|leader| (term_start, leader)));
        if targets != self.forward_targets {
            self.output.forward_targets = Some(targets.clone());
            self.forward_targets = targets;
        }
    }
}

fn get_id(chain: &Chain, index: ValidatorIndex) -> ValidatorId {
    chain.validators().members()[index.as_usize()].id
}
