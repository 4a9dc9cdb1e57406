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
use super::open::open_data_directory;
use crate::voter::VoteLog;
use crate::{Chain, EngineConfig, Now};

/// A data directory and its voting key, without a state machine. Every step can be repeated.
pub struct StoppedValidator {
    config: EngineConfig,
    file_system: Arc<dyn FileSystem>,
    chain: Chain,
    log: VoteLog,
    own_index: ValidatorIndex,
    voting_key: SecretKey,
    opened_at_ms: u64,
    /// The finalization of the current epoch's last block, if catch-up has stored it without that block.
    epoch_end: Option<Arc<Finalization>>,
    /// See [`Report::process_ids`].
    process_ids: ProcessIds,
}

impl StoppedValidator {
    pub fn open(
        config: EngineConfig,
        file_system: Arc<dyn FileSystem>,
        now: Now,
    ) -> Result<Self, RestartError> {
        let (mut chain, log) = open_data_directory(&config, &file_system)?;
        if let Some(archive) = config.archive.clone() {
            let store = chain.block_store().with_archive(archive);
            chain.services().archived_store.get_or_init(|| store);
        }
        loop {
            let height = chain.get_finalized_header().height;
            chain.update_epoch()?;
            if chain.has_replayed_all_blocks() {
                break;
            }
            if chain.get_finalized_header().height == height {
                return Err(RestartError::MissingBlock(height.next()));
            }
        }
        let validators = chain.validators();
        let (own_index, voting_key) = find_signer(&config, validators)
            .ok_or(RestartError::MissingVotingKey(validators.epoch()))?;
        let epoch_end = chain
            .block_store()
            .get_epoch_finalization(validators.epoch())?;
        let files = log.wal().get_restart_files();
        let process_ids = match log.is_report_incomplete(validators.epoch()) {
            true => {
                let process_id = files.read_lost_process_id()?;
                let entry = process_id.map(|id| (config.own_id, id));
                ProcessIds(entry.into_iter().collect())
            }
            false => files.read_peer_process_ids()?,
        };
        Ok(Self {
            epoch_end: epoch_end.into_option(),
            opened_at_ms: now.unix_ms,
            process_ids,
            config,
            file_system,
            chain,
            log,
            own_index,
            voting_key,
        })
    }

    pub fn own_id(&self) -> ValidatorId {
        self.config.own_id
    }

    pub fn validators(&self) -> &ValidatorSet {
        self.chain.validators()
    }

    pub fn block_store(&self) -> &BlockStore {
        self.chain.block_store()
    }

    pub fn restart_history(&self) -> Arc<RestartHistory> {
        self.block_store().restart_history()
    }

    fn get_tip(&self) -> &Header {
        self.chain.get_finalized_header()
    }

    /// Returns the WAL's records of the current epoch that are above the tip.
    fn list_records(&self) -> impl Iterator<Item = &Record> {
        self.log.unreplayed_records().iter().filter(|record| {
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
            .log
            .unreplayed_records()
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
            is_wal_lost: self.log.is_report_incomplete(epoch),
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
