//! Starting the state machine of the current epoch (E2).

use std::time::Duration;

use saltmarsh_consensus::{Body, Config, Consensus, InitialState, Message, Status};
use saltmarsh_types::Vote;

use super::restart::find_unfinished_vote;
use super::{Activity, Destination, Validator};
use crate::{EngineError, Now};

/// A validator that cannot take part in the epoch checks again at this interval.
const START_RETRY_INTERVAL: Duration = Duration::from_secs(1);

impl Validator {
    /// Replaces the state machine if its epoch has ended, or starts one if there is none.
    pub(super) fn update_epoch(&mut self, now: Now) -> Result<(), EngineError> {
        let has_epoch_changed = self.ledger.get_validator_set().epoch() != self.validators.epoch();
        if !has_epoch_changed
            && (self.consensus.is_ok() || now.monotonic < self.next_start_attempt_at)
        {
            return Ok(());
        }
        self.read_consensus_state()?;
        self.next_start_attempt_at = now.monotonic + START_RETRY_INTERVAL;
        let has_replayed_all = self.replay_stored_blocks()?;
        if self.ledger.get_validator_set().epoch() != self.validators.epoch() {
            // A restart must never resume an epoch before the one of the WAL's latest votes.
            self.services.block_store.flush()?;
            self.validators = self.ledger.get_validator_set().clone();
            self.output.validator_set = Some(self.validators.clone());
        }
        let epoch = self.validators.epoch();
        self.validators
            .protocol_version()
            .check_supported()
            .map_err(|cause| EngineError::UnsupportedEpoch { epoch, cause })?;
        let tip_view = self.ledger.get_finalized_header().view;
        let restart_vote =
            find_unfinished_vote(&self.unreplayed_records, &self.validators, tip_view);
        self.consensus = if has_replayed_all {
            self.start_consensus(now)
        } else {
            Err(Activity::AwaitingBlocks)
        };
        if self.consensus.is_err() {
            self.advertise_position();
        } else if let Some(Vote { digest, .. }) = restart_vote {
            // R6: other operators can still complete the restart block's finalization.
            return Err(EngineError::UnfinishedRestart { digest });
        }
        self.synchronize_ticket_secrets()?;
        self.retain_uncertified_blocks()
    }

    /// Lets peers catch up from this validator, which may be the only holder of a finalization.
    fn advertise_position(&mut self) {
        let status = Status {
            epoch: self.validators.epoch(),
            finalized_height: self.ledger.get_finalized_header().height,
            ..Status::default()
        };
        let body = Body::Status;
        self.output
            .messages
            .push((Destination::All, Message { status, body }));
    }

    fn start_consensus(&mut self, now: Now) -> Result<Consensus, Activity> {
        let own_index = self
            .validators
            .find_index(self.config.own_id)
            .ok_or(Activity::NotMember)?;
        let voting_key = &self.validators.members()[own_index.as_usize()].voting_key;
        let config = Config {
            validators: self.validators.clone(),
            own_index,
            secret_key: (self.config.find_voting_key)(voting_key)
                .ok_or(Activity::MissingVotingKey)?,
            recovery_nonce: self.recovery_nonce,
        };
        let header = self.ledger.get_finalized_header().clone();
        let finalization = self
            .services
            .block_store
            .get_latest_finalization()
            .filter(|finalization| finalization.header == header);
        let initial = InitialState {
            header,
            finalization: finalization.map(|finalization| finalization.certificate.clone()),
            // The WAL has records of later epochs if the block store has lost its tip.
            records: self
                .unreplayed_records
                .extract_if(.., |record| {
                    record.get_position().0 <= self.validators.epoch()
                })
                .collect(),
            vote_history: self.vote_history,
        };
        let mut consensus = Consensus::new(config, initial, self.counters, now);
        if let Ok(previous) = &self.consensus {
            consensus.inherit_from(previous);
        }
        for (peer, round_trip) in &self.services.relay_channel.lock().round_trips {
            if let Some(index) = self.validators.find_index(*peer) {
                consensus.set_round_trip(index, *round_trip);
            }
        }
        Ok(consensus)
    }
}
