//! Signs the restart block and its record. A validator signs only one of each.

use saltmarsh_consensus::{Record, VoteMessage};
use saltmarsh_types::{RestartSignature, SignedVote, impl_struct_codec};

use super::{RestartError, RestartPlan, StoppedValidator};

/// One validator's finalize vote for the restart block, and its signature of the restart record.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct RestartVote {
    pub signed: SignedVote,
    pub record_signature: RestartSignature,
}

impl_struct_codec!(RestartVote {
    signed,
    record_signature
});

impl StoppedValidator {
    /// Journals the blocks of `plan`, its record and a finalize vote for its last block.
    pub fn sign_plan(
        mut self,
        plan: RestartPlan,
        accepts_data_loss: bool,
    ) -> Result<RestartVote, RestartError> {
        let files = self.log.wal().get_restart_files();
        let record_signature =
            (plan.record).sign(self.validators(), self.own_index, &self.voting_key);
        if let Some(signed) = self.find_latest_finalize_vote() {
            if signed.vote == plan.vote {
                match files.read_signed_record()? {
                    Some(record) if record == plan.record => {}
                    Some(_) => return Err(RestartError::AlreadySigned(signed.vote.digest)),
                    None => files.write_signed_record(&plan.record)?,
                }
                let signed = signed.clone();
                return Ok(RestartVote {
                    signed,
                    record_signature,
                });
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
        if !accepts_data_loss {
            plan.check_completeness()?;
        }
        // Block time never decreases, so this is the check of N2.
        let lead_ms = plan.stop_time_ms.saturating_sub(self.opened_at_ms);
        if lead_ms > self.validators().parameters().max_clock_skew_ms {
            return Err(RestartError::FutureReports { lead_ms });
        }
        files.write_signed_record(&plan.record)?;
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
        Ok(RestartVote {
            signed,
            record_signature,
        })
    }

    pub(super) fn journal_vote(
        &mut self,
        preceding_records: impl IntoIterator<Item = Record>,
        signed: SignedVote,
    ) -> Result<(), RestartError> {
        let vote_record = Record::Vote(VoteMessage {
            signed,
            shard: None,
        });
        let records = Vec::from_iter(preceding_records.into_iter().chain([vote_record]));
        Ok(self.log.sync_records(records)?)
    }
}
