//! Stores the restart record and the finalization of the restart block.

use std::collections::BTreeMap;

use saltmarsh_consensus::{Record, TermLayout};
use saltmarsh_storage::{RestartConfig, WalPolicy, apply_restart_history};
use saltmarsh_types::{
    Block, Certificate, Finalization, Header, RestartHistory, RestartRecord, ValidatorSet, View,
    Vote,
};

use super::plan::index_blocks;
use super::{RestartError, RestartVote, StoppedValidator, find_signer};
use crate::Now;

/// The result of [`StoppedValidator::finish_restart`].
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct FinishedRestart {
    /// The header of the restart block.
    pub header: Header,
    /// The caller stores these records with the keys.
    pub restarts: RestartConfig,
    /// The validator set that follows the restart block.
    pub validators: ValidatorSet,
    /// Whether that block ends its epoch, and the plan may have lost data. The next epoch starts in
    /// views that the reversed chain can have used, so the WAL is lost until a restart of that epoch.
    pub needs_next_restart: bool,
}

impl StoppedValidator {
    /// Finalizes the signed block with a quorum of `votes`, and lets the validator vote again unless
    /// the next epoch needs a restart too.
    pub fn finish_restart(self, votes: &[RestartVote]) -> Result<FinishedRestart, RestartError> {
        let (vote, blocks) = self.find_signed_chain()?;
        let record = self.log.wal().get_restart_files().read_signed_record()?;
        let record = record
            .filter(|record| record.block_digest == vote.digest)
            .ok_or(RestartError::NotSigned)?;
        let (certificate, restarts) = self.assemble_votes(vote, record, votes)?;
        let mut stopped = self.adopt_history(&restarts)?;

        let header = blocks
            .last()
            .map_or(stopped.get_tip(), |block| &block.header)
            .clone();
        let needs_next_restart = !record.is_proven_by(&header);
        if needs_next_restart {
            stopped.log.mark_lost()?;
        }
        if !blocks.is_empty() {
            stopped.execute_blocks(&blocks)?;
            let digests = blocks.iter().map(|block| block.header.compute_digest());
            let finalization = Finalization {
                header: header.clone(),
                certificate,
            };
            stopped
                .chain
                .finalize_blocks(&Vec::from_iter(digests), finalization)?;
            stopped.block_store().flush()?;
        }
        if !needs_next_restart {
            if stopped.log.is_lost() && header.is_epoch_boundary() {
                for vote in stopped.list_covering_votes() {
                    stopped.journal_covering_vote(vote)?;
                }
            }
            stopped.log.clear_lost()?;
        }
        Ok(FinishedRestart {
            header,
            restarts,
            validators: stopped.chain.ledger().get_validator_set().clone(),
            needs_next_restart,
        })
    }

    /// Returns the own vote for the restart block, and the blocks from the tip up to that block.
    fn find_signed_chain(&self) -> Result<(Vote, Vec<Block>), RestartError> {
        let vote = self
            .find_latest_finalize_vote()
            .ok_or(RestartError::NotSigned)?
            .vote;
        let has_later_record = self.log.unreplayed_records().iter().any(|record| {
            let is_from_earlier_call = matches!(record, Record::Vote(message) if self.list_covering_votes().contains(&message.signed.vote));
            record.get_position() > (vote.epoch, vote.view) && !is_from_earlier_call
        });
        let blocks = self
            .find_chain(&index_blocks(self.list_blocks()), vote.digest)
            .filter(|_| !has_later_record)
            .ok_or(RestartError::NotSigned)?;

        Ok((vote, blocks))
    }

    fn assemble_votes(
        &self,
        vote: Vote,
        record: RestartRecord,
        votes: &[RestartVote],
    ) -> Result<(Certificate, RestartConfig), RestartError> {
        let block_store = self.block_store();
        // After an interrupted call, the restart block may already have ended its epoch.
        let validators = block_store
            .get_validator_set(vote.epoch)?
            .into_option()
            .ok_or(RestartError::NotSigned)?;
        let mut signatures = BTreeMap::new();
        for RestartVote {
            signed,
            record_signature,
        } in votes
        {
            if signed.vote != vote
                || !signed.is_valid(&validators)
                || record
                    .verify_signature(&validators, record_signature)
                    .is_err()
            {
                return Err(RestartError::InvalidVote {
                    signer: signed.signer,
                    expected_digest: vote.digest,
                });
            }
            signatures.insert(signed.signer, &signed.signature[..]);
        }
        let (signer_count, quorum) = (signatures.len(), validators.quorum());
        if signer_count < quorum {
            return Err(RestartError::NoQuorum {
                signer_count,
                quorum,
            });
        }

        let stored = block_store.restart_history();
        let mut records = stored.records().to_vec();
        if records.last() != Some(&record) {
            records.push(record);
        }
        let record_signatures = votes.iter().map(|vote| vote.record_signature.clone());
        let history = RestartHistory::assemble(records, &validators, record_signatures)?;
        let signatures = signatures.into_iter().take(quorum);
        Ok((
            Certificate::assemble(vote, validators.scheme(), signatures),
            RestartConfig::new(history, &validators),
        ))
    }

    /// Opens the data directory again under `restarts`, with the same WAL.
    fn adopt_history(self, restarts: &RestartConfig) -> Result<Self, RestartError> {
        let (mut config, file_system) = (self.config.clone(), self.file_system.clone());
        let now = Now {
            monotonic: Default::default(),
            unix_ms: self.opened_at_ms,
        };
        if self.restart_history().records() == restarts.history.records() {
            return Ok(self);
        }
        drop(self);
        config.restarts = restarts.clone();
        let (genesis, store_config) = (&config.genesis, config.block_store);
        apply_restart_history(
            file_system.clone(),
            genesis,
            store_config,
            &config.restarts,
            || Ok(WalPolicy::Keep),
        )?;
        Self::open(config, file_system, now)
    }

    /// Returns the votes that cover a lost WAL after a restart block that ended its epoch.
    ///
    /// No certificate of the new epoch exists, so a forgotten vote is a nullify vote in its first
    /// view, or a notarize vote at most W views above that. These votes conflict with neither, and
    /// N2 and S2 permit no other notarize or finalize vote in those views after them.
    fn list_covering_votes(&self) -> Vec<Vote> {
        let validators = self.chain.ledger().get_validator_set();
        let layout = TermLayout::new(validators);
        let first_view = layout.get_next_term_start(self.get_tip().view);
        let mut views = vec![first_view, View(first_view.0 + layout.lookahead())];
        views.dedup();
        let epoch = self.get_tip().epoch.next();
        views
            .into_iter()
            .map(|view| Vote::nullify(epoch, view))
            .collect()
    }

    fn journal_covering_vote(&mut self, vote: Vote) -> Result<(), RestartError> {
        let (config, validators) = (&self.config, self.chain.ledger().get_validator_set());
        if validators.find_index(config.own_id).is_none() {
            return Ok(());
        }
        let (own_index, voting_key) =
            find_signer(config, validators).ok_or(RestartError::MissingVotingKey(vote.epoch))?;
        let signed = vote.sign(validators.network_id(), own_index, &voting_key);
        self.journal_vote([], signed)
    }
}
