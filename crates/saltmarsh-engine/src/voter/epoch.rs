//! Starting the state machine of the current epoch (E2).

use std::time::Duration;

use saltmarsh_consensus::{Body, Config, Consensus, InitialState, Message, Status};
use saltmarsh_types::Vote;

use super::import::retain_uncertified_blocks;
use super::ticket_secrets::{list_replaced_keys, synchronize_ticket_secrets};
use super::{Activity, Voter};
use crate::{Chain, Destination, EngineError, Now};

/// A validator that cannot take part in the epoch checks again at this interval.
const START_RETRY_INTERVAL: Duration = Duration::from_secs(1);

impl Voter {
    /// Whether there is no state machine, and the next attempt to start one is due.
    pub fn is_start_due(&self, now: Now) -> bool {
        self.consensus.is_err() && now.monotonic >= self.next_start_attempt_at
    }

    /// Replaces the state machine with one of the chain's current epoch, if this validator can take
    /// part in it. `restart_vote` is the WAL's vote for a restart block that is not yet final.
    pub fn start_epoch(
        &mut self,
        chain: &Chain,
        now: Now,
        restart_vote: Option<Vote>,
    ) -> Result<(), EngineError> {
        self.next_start_attempt_at = now.monotonic + START_RETRY_INTERVAL;
        self.consensus = if chain.has_replayed_all_blocks() {
            self.start_consensus(chain, now)
        } else {
            Err(Activity::AwaitingBlocks)
        };
        let Ok(consensus) = &mut self.consensus else {
            self.advertise_position(chain);
            return Ok(());
        };
        if let Some(Vote { digest, .. }) = restart_vote {
            // R6: other operators can still complete the restart block's finalization.
            return Err(EngineError::UnfinishedRestart { digest });
        }
        let replaced_keys = list_replaced_keys(chain, self.own_id, &self.find_voting_key)?;
        synchronize_ticket_secrets(consensus, &replaced_keys, &*self.file_system)?;
        retain_uncertified_blocks(consensus, chain.block_store())
    }

    /// Lets peers catch up from this validator, which may be the only holder of a finalization.
    fn advertise_position(&mut self, chain: &Chain) {
        let status = Status {
            epoch: chain.validators().epoch(),
            finalized_height: chain.get_finalized_header().height,
            ..Status::default()
        };
        let body = Body::Status;
        self.output
            .messages
            .push((Destination::All, Message { status, body }));
    }

    fn start_consensus(&mut self, chain: &Chain, now: Now) -> Result<Consensus, Activity> {
        let own_index = chain
            .validators()
            .find_index(self.own_id)
            .ok_or(Activity::NotMember)?;
        let voting_key = &chain.validators().members()[own_index.as_usize()].voting_key;
        let config = Config {
            validators: chain.validators().clone(),
            own_index,
            secret_key: (self.find_voting_key)(voting_key).ok_or(Activity::MissingVotingKey)?,
            recovery_nonce: self.recovery_nonce,
        };
        let header = chain.get_finalized_header().clone();
        let finalization = chain
            .block_store()
            .get_latest_finalization()
            .filter(|finalization| finalization.header == header);
        let initial = InitialState {
            header,
            finalization: finalization.map(|finalization| finalization.certificate.clone()),
            records: self.log.take_records(chain.validators().epoch()),
            vote_history: self.vote_history,
        };
        let mut consensus = Consensus::new(config, initial, self.counters, now);
        if let Ok(previous) = &self.consensus {
            consensus.inherit_from(previous);
        }
        for (peer, round_trip) in &chain.services().relay_channel.lock().round_trips {
            if let Some(index) = chain.validators().find_index(*peer) {
                consensus.set_round_trip(index, *round_trip);
            }
        }
        Ok(consensus)
    }
}
