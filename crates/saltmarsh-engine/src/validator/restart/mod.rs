//! The coordinated restart after more than f WALs are lost (R6). Every validator is stopped.
//!
//! Operators exchange reports, and a quorum signs a finalization of an empty child of the highest
//! notarized block, in a view above every forgotten vote. By S3 that finalization makes all earlier
//! votes irrelevant, so a WAL stops being lost only once the finalization is durable.

mod error;
mod plan;
mod report;

use std::collections::BTreeMap;
use std::mem;
use std::sync::Arc;

use saltmarsh_consensus::{FinalizedChain, Record, TermLayout, VoteMessage};
use saltmarsh_crypto::SecretKey;
use saltmarsh_storage::FileSystem;
use saltmarsh_types::{
    Block, Certificate, Encode, Finalization, Header, SignedVote, ValidatorId, ValidatorIndex,
    ValidatorSet, View, Vote, VoteKind,
};

pub use self::error::RestartError;
pub(super) use self::plan::find_unfinished_vote;
use self::plan::index_blocks;
pub use self::plan::{ReportStatus, RestartPlan};
pub use self::report::{Report, SignedReport};
use super::{Validator, open_engine};
use crate::{EngineConfig, EngineError, Now, get_retention_key};

/// A data directory and its voting key, without a state machine. Every step can be repeated.
pub struct StoppedValidator {
    validator: Validator,
    own_index: ValidatorIndex,
    voting_key: SecretKey,
    opened_at_ms: u64,
    /// The finalization of the current epoch's last block, if catch-up has stored it without that block.
    epoch_end: Option<Arc<Finalization>>,
    /// Present if the report cannot be complete.
    loss_time_ms: Option<u64>,
    earlier_restart_view: Option<View>,
    trusts_report_times: bool,
}

/// The result of [`StoppedValidator::finish_restart`].
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct FinishedRestart {
    /// The header of the restart block.
    pub header: Header,
    /// Whether that block ends its epoch, and the plan may have lost data. The next epoch starts in
    /// views that the reversed chain can have used, so the WAL is lost until a restart of that epoch.
    pub needs_next_restart: bool,
}

impl Validator {
    /// Records that a lost WAL had been lost by `now`. Call it at each start.
    pub fn record_wal_loss(&self, now: Now) -> Result<(), EngineError> {
        let loss_time_ms = self.wal.is_lost().then_some(now.unix_ms);
        Ok(self.wal.write_loss_time(loss_time_ms)?)
    }

    /// Returns the time by which the WAL had been lost, and records `now` if no start has.
    /// A stored time in the future is kept, because the clock of `now` may be the wrong one.
    fn find_loss_time(&self, now: Now) -> Result<Option<u64>, RestartError> {
        // Records of a later epoch are not reported, so the report must not count as complete.
        let mut records = self.unreplayed_records.iter();
        let has_later_epoch =
            records.any(|record| record.get_position().0 > self.validators.epoch());
        if !self.wal.is_lost() && !has_later_epoch {
            return Ok(None);
        }
        let stored_ms = self.wal.read_loss_time()?;
        if stored_ms.is_none() {
            self.wal.write_loss_time(Some(now.unix_ms))?;
        }
        Ok(stored_ms.or(Some(now.unix_ms)))
    }
}

impl StoppedValidator {
    pub fn open(
        mut config: EngineConfig,
        file_system: Arc<dyn FileSystem>,
        now: Now,
    ) -> Result<Self, RestartError> {
        // Without a voting key no state machine starts, so the WAL's records stay unreplayed.
        let find_voting_key = mem::replace(&mut config.find_voting_key, Arc::new(|_| None));
        let mut validator = open_engine(config, file_system, 0, now)?.validator;
        validator.config.find_voting_key = find_voting_key;
        let height = validator.ledger.get_finalized_header().height;
        if height < validator.services.block_store.get_tip().height {
            return Err(RestartError::MissingBlock(height.next()));
        }
        let validators = &validator.validators;
        let (own_index, voting_key) = find_signer(&validator.config, validators)
            .ok_or(RestartError::MissingVotingKey(validators.epoch()))?;
        let epoch_end = validator
            .services
            .block_store
            .get_epoch_finalization(validators.epoch())?;
        Ok(Self {
            epoch_end: epoch_end.into_option(),
            opened_at_ms: now.unix_ms,
            loss_time_ms: validator.find_loss_time(now)?,
            earlier_restart_view: None,
            trusts_report_times: true,
            validator,
            own_index,
            voting_key,
        })
    }

    /// Makes later plans pass `view`, and every view that a reversed chain can have reached from it.
    pub fn set_earlier_restart_view(&mut self, view: Option<View>) {
        self.earlier_restart_view = view;
    }

    /// Makes later plans count no report as intact if a WAL is lost. They keep the same blocks, and
    /// equal the plan of an operator for whom too many reports were dated in the future.
    pub fn distrust_report_times(&mut self) {
        self.trusts_report_times = false;
    }

    pub fn own_id(&self) -> ValidatorId {
        self.validator.config.own_id
    }

    pub fn validators(&self) -> &ValidatorSet {
        &self.validator.validators
    }

    fn get_tip(&self) -> &Header {
        self.validator.ledger.get_finalized_header()
    }

    /// Returns the WAL's records of the current epoch that are above the tip.
    fn list_records(&self) -> impl Iterator<Item = &Record> {
        self.validator.unreplayed_records.iter().filter(|record| {
            let (epoch, view) = record.get_position();
            epoch == self.validators().epoch() && view > self.get_tip().view
        })
    }

    fn list_blocks(&self) -> impl Iterator<Item = &Block> {
        self.list_records().filter_map(|record| match record {
            Record::Block(block) => Some(&**block),
            _ => None,
        })
    }

    fn find_latest_finalize_vote(&self) -> Option<&SignedVote> {
        let votes = self
            .validator
            .unreplayed_records
            .iter()
            .filter_map(|record| match record {
                Record::Vote(VoteMessage { signed, .. })
                    if signed.vote.kind == VoteKind::Finalize =>
                {
                    Some(signed)
                }
                _ => None,
            });
        votes.max_by_key(|signed| (signed.vote.epoch, signed.vote.view))
    }

    fn build_report(&self) -> Report {
        let epoch = self.validators().epoch();
        let certificates = self.list_records().filter_map(|record| match record {
            Record::Certificate(certificate) => Some(certificate.clone()),
            _ => None,
        });
        let epoch_end = self.epoch_end.iter().map(|end| end.certificate.clone());
        Report {
            network_id: *self.validators().network_id(),
            epoch,
            validator: self.own_id(),
            is_wal_lost: self.loss_time_ms.is_some(),
            timestamp_ms: self.loss_time_ms.or(Some(self.opened_at_ms)),
            tip: self.get_tip().clone(),
            certificates: certificates.chain(epoch_end).collect(),
            blocks: self.list_blocks().cloned().collect(),
        }
    }

    /// Whether `report` states what the disk holds now.
    fn is_own_report_current(&self, report: &Report) -> bool {
        let mut expected = self.build_report();
        if !expected.is_wal_lost {
            expected.timestamp_ms = report.timestamp_ms;
        }
        *report == expected
    }

    pub fn sign_report(&self) -> SignedReport {
        self.build_report().sign(&self.voting_key)
    }

    /// Journals the blocks of `plan` and a finalize vote for the last one, and returns the vote.
    pub fn sign_plan(
        mut self,
        plan: RestartPlan,
        accepts_data_loss: bool,
    ) -> Result<SignedVote, RestartError> {
        if let Some(signed) = self.find_latest_finalize_vote() {
            if signed.vote == plan.vote {
                return Ok(signed.clone());
            }
            let is_notarized = self
                .build_report()
                .certificates
                .iter()
                .any(|certificate| certificate.vote.view == signed.vote.view);
            if signed.vote.epoch == plan.vote.epoch
                && signed.vote.view > plan.certified_view
                && !is_notarized
            {
                return Err(RestartError::AlreadySigned(signed.vote.digest));
            }
        }
        if !plan
            .own_report
            .as_ref()
            .is_some_and(|report| self.is_own_report_current(report))
        {
            return Err(RestartError::StaleOwnReport);
        }
        match plan.check_completeness() {
            Ok(()) => self.validator.wal.write_complete_restart(&plan.vote)?,
            Err(_) if accepts_data_loss => {}
            Err(error) => return Err(error),
        }
        let signed = plan.vote.sign(
            self.validators().network_id(),
            self.own_index,
            &self.voting_key,
        );
        let block_records = plan
            .blocks
            .into_iter()
            .map(|block| Record::Block(Box::new(block)));
        self.journal_vote(block_records, signed.clone())?;
        Ok(signed)
    }

    fn journal_vote(
        &mut self,
        preceding_records: impl IntoIterator<Item = Record>,
        signed: SignedVote,
    ) -> Result<(), RestartError> {
        let vote_record = Record::Vote(VoteMessage {
            signed,
            shard: None,
        });
        let wal = &mut self.validator.wal;
        for record in preceding_records.into_iter().chain([vote_record]) {
            wal.append(get_retention_key(record.get_position()), |output| {
                record.encode(output)
            });
        }
        Ok(wal.sync()?)
    }

    /// Returns the votes that cover a lost WAL after a restart block that ended its epoch.
    ///
    /// No certificate of the new epoch exists, so a forgotten vote is a nullify vote in its first
    /// view, or a notarize vote at most W views above that. These votes conflict with neither, and
    /// V2 and S2 permit no other notarize or finalize vote in those views after them.
    fn list_covering_votes(&self) -> Vec<Vote> {
        let validators = self.validator.ledger.get_validator_set();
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
        let (config, validators) = (
            &self.validator.config,
            self.validator.ledger.get_validator_set(),
        );
        if validators.find_index(config.own_id).is_none() {
            return Ok(());
        }
        let (own_index, voting_key) =
            find_signer(config, validators).ok_or(RestartError::MissingVotingKey(vote.epoch))?;
        let signed = vote.sign(validators.network_id(), own_index, &voting_key);
        self.journal_vote([], signed)
    }

    /// Finalizes the signed block with a quorum of `votes`, and lets the validator vote again unless
    /// the next epoch needs a restart too.
    pub fn finish_restart(mut self, votes: &[SignedVote]) -> Result<FinishedRestart, RestartError> {
        let vote = self
            .find_latest_finalize_vote()
            .ok_or(RestartError::NotSigned)?
            .vote;
        let has_later_record = self.validator.unreplayed_records.iter().any(|record| {
            let is_from_earlier_call = matches!(record, Record::Vote(message) if self.list_covering_votes().contains(&message.signed.vote));
            record.get_position() > (vote.epoch, vote.view) && !is_from_earlier_call
        });
        let blocks = self
            .find_chain(&index_blocks(self.list_blocks()), vote.digest)
            .filter(|_| !has_later_record)
            .ok_or(RestartError::NotSigned)?;

        let block_store = self.validator.services.block_store.clone();
        // After an interrupted call, the restart block may already have ended its epoch.
        let validators = block_store
            .get_validator_set(vote.epoch)?
            .into_option()
            .ok_or(RestartError::NotSigned)?;
        let mut signatures = BTreeMap::new();
        for signed in votes {
            if signed.vote != vote || !signed.is_valid(&validators) {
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

        let header = blocks.last().map_or(self.get_tip(), |block| &block.header);
        let restart = FinishedRestart {
            needs_next_restart: header.is_epoch_boundary()
                && self.validator.wal.read_complete_restart()? != Some(vote),
            header: header.clone(),
        };
        if restart.needs_next_restart {
            self.validator.wal.mark_lost()?;
        }
        if let Some(last_block) = blocks.last() {
            self.execute_blocks(&blocks)?;
            self.validator.finalize_chain(FinalizedChain {
                digests: blocks
                    .iter()
                    .map(|block| block.header.compute_digest())
                    .collect(),
                finalization: Finalization {
                    header: last_block.header.clone(),
                    certificate: Certificate::assemble(
                        vote,
                        validators.scheme(),
                        signatures.into_iter().take(quorum),
                    ),
                },
            })?;
            block_store.flush()?;
        }
        if restart.needs_next_restart {
            return Ok(restart);
        }
        if self.validator.wal.is_lost() && self.get_tip().is_epoch_boundary() {
            for vote in self.list_covering_votes() {
                self.journal_covering_vote(vote)?;
            }
        }
        self.validator.wal.clear_lost()?;
        Ok(restart)
    }
}

/// Returns the own index and voting key in `validators`.
fn find_signer(
    config: &EngineConfig,
    validators: &ValidatorSet,
) -> Option<(ValidatorIndex, SecretKey)> {
    let index = validators.find_index(config.own_id)?;
    let voting_key = (config.find_voting_key)(&validators.get_member(index)?.voting_key)?;
    Some((index, voting_key))
}
