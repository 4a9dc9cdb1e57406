//! The coordinated restart after more than f WALs are lost (R6). Every validator is stopped.
//!
//! Operators exchange reports, and a quorum signs a finalization of an empty child of the highest
//! notarized block, in a view above every forgotten vote. By S3 that finalization makes all earlier
//! votes irrelevant, so a WAL stops being lost only once the finalization is durable. The same
//! quorum signs the restart record (R8).

mod error;
mod finish;
mod plan;
mod report;
mod retroactive;
mod sign;

use std::mem;
use std::sync::Arc;

use saltmarsh_consensus::{Record, VoteMessage};
use saltmarsh_crypto::SecretKey;
use saltmarsh_storage::{BlockStore, FileSystem, ProcessIds};
use saltmarsh_types::{
    Block, Finalization, Header, RestartHistory, SignedVote, ValidatorId, ValidatorIndex,
    ValidatorSet, VoteKind,
};

pub use self::error::RestartError;
pub use self::finish::FinishedRestart;
pub(super) use self::plan::find_unfinished_vote;
pub use self::plan::{ReportStatus, RestartPlan};
use self::report::ReportFormat;
pub use self::report::{Report, SignedReport};
pub use self::retroactive::SignedRecords;
pub use self::sign::RestartVote;
use super::{Validator, open_engine};
use crate::{EngineConfig, EngineError, Now};

/// A data directory and its voting key, without a state machine. Every step can be repeated.
pub struct StoppedValidator {
    validator: Validator,
    own_index: ValidatorIndex,
    voting_key: SecretKey,
    opened_at_ms: u64,
    /// The finalization of the current epoch's last block, if catch-up has stored it without that block.
    epoch_end: Option<Arc<Finalization>>,
    /// See [`Report::process_ids`].
    process_ids: ProcessIds,
}

impl Validator {
    /// Stores the ID of this process if the WAL is lost. A report that lists it is newer than the loss.
    pub(crate) fn record_lost_process(&self) -> Result<(), EngineError> {
        let process_id = self.is_report_incomplete().then_some(self.recovery_nonce);
        Ok(self
            .wal
            .get_restart_files()
            .write_lost_process_id(process_id)?)
    }

    fn is_report_incomplete(&self) -> bool {
        // Records of a later epoch are not reported.
        let mut records = self.unreplayed_records.iter();
        self.wal.is_lost()
            || records.any(|record| record.get_position().0 > self.validators.epoch())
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
        let files = validator.wal.get_restart_files();
        let process_ids = match validator.is_report_incomplete() {
            true => {
                let process_id = files.read_lost_process_id()?;
                let entry = process_id.map(|id| (validator.config.own_id, id));
                ProcessIds(entry.into_iter().collect())
            }
            false => files.read_peer_process_ids()?,
        };
        Ok(Self {
            epoch_end: epoch_end.into_option(),
            opened_at_ms: now.unix_ms,
            process_ids,
            validator,
            own_index,
            voting_key,
        })
    }

    pub fn own_id(&self) -> ValidatorId {
        self.validator.config.own_id
    }

    pub fn validators(&self) -> &ValidatorSet {
        &self.validator.validators
    }

    pub fn block_store(&self) -> &BlockStore {
        &self.validator.services.block_store
    }

    pub fn restart_history(&self) -> Arc<RestartHistory> {
        self.block_store().restart_history()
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
            is_wal_lost: self.validator.is_report_incomplete(),
            format: ReportFormat::Current,
            timestamp_ms: self.opened_at_ms,
            incarnation: self.restart_history().get_incarnation(),
            process_ids: self.process_ids.clone(),
            tip: self.get_tip().clone(),
            certificates: certificates.chain(epoch_end).collect(),
            blocks: self.list_blocks().cloned().collect(),
        }
    }

    /// Whether `report` states what the disk holds now.
    fn is_own_report_current(&self, report: &Report) -> bool {
        *report
            == Report {
                timestamp_ms: report.timestamp_ms,
                ..self.build_report()
            }
    }

    pub fn sign_report(&self) -> SignedReport {
        self.build_report().sign(&self.voting_key)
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
