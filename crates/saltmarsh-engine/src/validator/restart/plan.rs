//! Derives the restart block from the reports. Nothing here writes to the disk.

use std::collections::BTreeMap;

use saltmarsh_consensus::{Record, Term, TermLayout};
use saltmarsh_crypto::hash_bytes;
use saltmarsh_storage::MIN_RESTART_GAP_TERMS;
use saltmarsh_types::{
    Block, Digest, Encode, Header, ValidatorId, ValidatorSet, View, Vote, VoteKind,
};

use super::{Report, RestartError, SignedReport, StoppedValidator};

/// Distance from the highest reported view to the restart view. A forgotten vote is at most two
/// terms above the highest certificate of f + 1 intact WALs; the rest is a margin.
const TERM_GAP: u64 = MIN_RESTART_GAP_TERMS;
/// About 139 years. It keeps a false time in a report from exhausting the views.
const MAX_REVERSED_MS: u64 = 1 << 42;

/// What a report shows about the votes of its validator.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum ReportStatus {
    IntactWal,
    LostWal,
    /// The WAL was intact, but its validator may have voted since.
    Outdated,
}

/// The block that a quorum must sign. Equal reports give every validator the same one, unless one
/// is dated in its future; see [`StoppedValidator::distrust_report_times`].
pub struct RestartPlan {
    pub(super) vote: Vote,
    pub(super) header: Header,
    /// The blocks above this validator's tip, ending with the restart block.
    pub(super) blocks: Vec<Block>,
    /// The view of the notarization or finalization that the restart block extends.
    pub(super) certified_view: View,
    pub(super) own_report: Option<Report>,
    statuses: BTreeMap<ValidatorId, ReportStatus>,
    /// The highest view with a finalization whose blocks no report has.
    reversed_view: Option<View>,
    intact_count: usize,
    required_count: usize,
}

impl RestartPlan {
    pub fn vote(&self) -> Vote {
        self.vote
    }

    pub fn header(&self) -> &Header {
        &self.header
    }

    /// Returns the view of the last certificate that the plan keeps.
    pub fn certified_view(&self) -> View {
        self.certified_view
    }

    /// Returns the digest that operators compare: that of the restart block, or that of the vote if the
    /// block is the last of its epoch, and therefore does not contain the restart view.
    pub fn compute_digest(&self) -> Digest {
        match self.header.view == self.vote.view {
            true => self.vote.digest,
            false => hash_bytes(&self.vote.to_bytes()),
        }
    }

    /// Returns `None` if `validator` has no report.
    pub fn get_report_status(&self, validator: ValidatorId) -> Option<ReportStatus> {
        self.statuses.get(&validator).copied()
    }

    /// Succeeds if every quorum includes a validator with a current report of an intact WAL, and no
    /// reported finalization is reversed.
    pub fn check_completeness(&self) -> Result<(), RestartError> {
        if let Some(view) = self.reversed_view {
            return Err(RestartError::UncoveredFinalization(view));
        }
        let Self {
            intact_count,
            required_count,
            ..
        } = *self;
        if intact_count < required_count {
            return Err(RestartError::PossibleDataLoss {
                intact_count,
                required_count,
            });
        }
        Ok(())
    }
}

impl StoppedValidator {
    /// Verifies `signed_reports`, and executes the blocks up to the highest notarized one.
    pub fn build_plan(
        &mut self,
        signed_reports: &[SignedReport],
    ) -> Result<RestartPlan, RestartError> {
        let mut reports = BTreeMap::new();
        for signed in signed_reports {
            let report = signed.verify(self.validators())?;
            if reports
                .insert(report.validator, report)
                .is_some_and(|other| other != report)
            {
                return Err(RestartError::InvalidReport {
                    validator: report.validator,
                    reason: "a different report of that validator was also given".to_owned(),
                });
            }
        }
        let tip = self.get_tip().clone();
        let certificates = reports.values().flat_map(|report| &report.certificates);
        let mut certified_votes: Vec<_> = certificates
            .map(|certificate| certificate.vote)
            .filter(|vote| vote.view > tip.view)
            .collect();
        certified_votes.sort_by_key(|vote| vote.view);
        let reported_blocks = index_blocks(reports.values().flat_map(|report| &report.blocks));
        // A notarized block that no reporter holds has no finalize vote of an intact WAL (D1).
        let (certified_view, mut blocks) = certified_votes
            .iter()
            .rev()
            .filter(|vote| vote.kind != VoteKind::Nullify)
            .find_map(|vote| Some((vote.view, self.find_chain(&reported_blocks, vote.digest)?)))
            .unwrap_or((tip.view, Vec::new()));
        for report in reports.values() {
            self.check_reported_tip(report, &blocks)?;
        }
        let reversed_view = certified_votes
            .iter()
            .rfind(|vote| vote.kind == VoteKind::Finalize && vote.view > certified_view)
            .map(|vote| vote.view);
        self.execute_blocks(&blocks)?;

        let reported_view = certified_votes.last().map_or(tip.view, |vote| vote.view);
        let mut header = blocks.last().map_or(tip, |block| block.header.clone());
        let statuses = self.classify_reports(&reports);
        let mut counts = count_intact_members(self.validators(), &statuses);
        let may_lose_data = counts.0 < counts.1 || reversed_view.is_some();
        let (layout, ledger) = (TermLayout::new(self.validators()), &self.validator.ledger);
        let stop_time_ms = find_median_time_ms(reports.values().copied());
        // A term needs a sync and a round trip, so a chain has at most one per millisecond.
        let count_terms_since =
            |start_ms| stop_time_ms.saturating_sub(start_ms).min(MAX_REVERSED_MS);
        let clock_term = count_terms_since(ledger.genesis().fields().timestamp_ms);
        let reported_term = layout.get_term(reported_view).0;
        let mut last_term = match may_lose_data {
            false => reported_term,
            // This does not depend on the restored backup, so it grows from one restart to the next.
            true if reported_term < clock_term => clock_term,
            true => reported_term + count_terms_since(header.timestamp_ms),
        };
        if let Some(view) = self.earlier_restart_view {
            last_term = last_term.max(layout.get_term(view).0 + clock_term);
        }
        let view = get_restart_view(layout, Term(last_term));
        if blocks.is_empty() || !header.is_epoch_boundary() {
            let block = ledger
                .build_empty_block(&header.compute_digest(), view, header.timestamp_ms)
                .expect("the parent is valid and its state root is known");
            header = block.header.clone();
            blocks.push(block);
        } else if counts.0 >= counts.1 {
            // E1: the block itself is finalized. Unknown to the reporters, its successor epoch may have begun.
            let block = ledger
                .get_block(&header.compute_digest())
                .expect("the block was executed");
            counts =
                count_intact_members(&self.validator.derive_next_validator_set(block), &statuses);
        }
        Ok(RestartPlan {
            vote: Vote::finalize(self.validators().epoch(), view, header.compute_digest()),
            header,
            blocks,
            certified_view,
            own_report: reports.remove(&self.validator.config.own_id).cloned(),
            statuses,
            reversed_view,
            intact_count: counts.0,
            required_count: counts.1,
        })
    }

    /// Every signer's own report is current. A final block can therefore be absent from all reports
    /// only if signers lost their WALs after voting for it, so a report that omits it is older than
    /// those losses.
    fn classify_reports(
        &self,
        reports: &BTreeMap<ValidatorId, &Report>,
    ) -> BTreeMap<ValidatorId, ReportStatus> {
        let lost_reports = reports.values().filter(|report| report.is_wal_lost);
        let min_ms = lost_reports
            .map(|report| report.timestamp_ms.unwrap_or(u64::MAX))
            .max();
        let max_ms = self.opened_at_ms + self.validators().parameters().max_clock_skew_ms;
        let classify_report = |report: &Report| match (min_ms, report.timestamp_ms) {
            _ if report.is_wal_lost => ReportStatus::LostWal,
            (None, _) => ReportStatus::IntactWal,
            (Some(min_ms), Some(timestamp_ms))
                if self.trusts_report_times && (min_ms..=max_ms).contains(&timestamp_ms) =>
            {
                ReportStatus::IntactWal
            }
            _ => ReportStatus::Outdated,
        };
        reports
            .iter()
            .map(|(&id, report)| (id, classify_report(report)))
            .collect()
    }

    /// Checks that the tip of `report` is a stored block or one of `blocks`.
    fn check_reported_tip(&self, report: &Report, blocks: &[Block]) -> Result<(), RestartError> {
        let height = report.tip.height;
        let is_covered = if height > self.get_tip().height {
            blocks.iter().any(|block| block.header == report.tip)
        } else {
            // Headers below a downloaded snapshot may await backfill.
            let stored = self.validator.services.block_store.get_header(height)?;
            stored
                .into_option()
                .is_none_or(|header| header == report.tip)
        };
        if !is_covered {
            return Err(RestartError::UncoveredTip {
                validator: report.validator,
                height,
            });
        }
        Ok(())
    }

    /// Returns the blocks after the tip up to `digest`, if `blocks` has all of them.
    pub(super) fn find_chain(
        &self,
        blocks: &BTreeMap<Digest, &Block>,
        mut digest: Digest,
    ) -> Option<Vec<Block>> {
        let (tip_digest, mut chain) = (self.get_tip().compute_digest(), Vec::new());
        while digest != tip_digest {
            let block = *blocks.get(&digest)?;
            digest = block.header.parent;
            chain.push(block.clone());
        }
        chain.reverse();
        Some(chain)
    }

    /// Adds the chain `blocks` to the ledger as speculative blocks.
    pub(super) fn execute_blocks(&mut self, blocks: &[Block]) -> Result<(), RestartError> {
        self.compute_state_roots();
        for block in blocks {
            let height = block.header.height;
            self.validator
                .ledger
                .validate_block(block)
                .map_err(|cause| RestartError::InvalidBlock { height, cause })?;
            self.compute_state_roots();
        }
        Ok(())
    }

    fn compute_state_roots(&mut self) {
        let ledger = &mut self.validator.ledger;
        for job in ledger.take_checkpoint_jobs() {
            ledger.set_state_root(job.block_digest(), job.run().state_root());
        }
    }
}

/// Returns the own vote for a restart block above `tip_view` in the epoch of `validators`.
///
/// Any other finalize vote follows a certificate of its view (D1), whereas this one is at least
/// [`TERM_GAP`] terms above the tip and every certificate in its signer's report.
pub(in crate::validator) fn find_unfinished_vote(
    records: &[Record],
    validators: &ValidatorSet,
    tip_view: View,
) -> Option<Vote> {
    let layout = TermLayout::new(validators);
    let records = records
        .iter()
        .filter(|record| record.get_position().0 == validators.epoch());
    let certified_view = records
        .clone()
        .filter(|record| matches!(record, Record::Certificate(_)))
        .map(|record| record.get_position().1)
        .fold(tip_view, View::max);
    let min_view = get_restart_view(layout, layout.get_term(certified_view));
    records
        .filter_map(|record| match record {
            Record::Vote(message) => Some(message.signed.vote),
            _ => None,
        })
        .find(|vote| vote.kind == VoteKind::Finalize && vote.view >= min_view)
}

/// Returns a time by which the chain had stopped: more than f validators were then stopped or lost.
/// Among a quorum of `reports`, f wrong clocks cannot move it beyond the times of the right ones.
fn find_median_time_ms<'a>(reports: impl Iterator<Item = &'a Report>) -> u64 {
    let mut times_ms = Vec::from_iter(reports.filter_map(|report| report.timestamp_ms));
    times_ms.sort_unstable();
    times_ms.get(times_ms.len() / 2).copied().unwrap_or(0)
}

fn get_restart_view(layout: TermLayout, last_term: Term) -> View {
    layout.get_first_view(Term(last_term.0 + TERM_GAP))
}

pub(super) fn index_blocks<'a>(
    blocks: impl Iterator<Item = &'a Block>,
) -> BTreeMap<Digest, &'a Block> {
    blocks
        .map(|block| (block.header.compute_digest(), block))
        .collect()
}

/// Returns how many of `validators` reported an intact WAL, and their f + 1.
fn count_intact_members(
    validators: &ValidatorSet,
    statuses: &BTreeMap<ValidatorId, ReportStatus>,
) -> (usize, usize) {
    let intact_members = validators
        .members()
        .iter()
        .filter(|member| statuses.get(&member.id) == Some(&ReportStatus::IntactWal));
    (
        intact_members.count(),
        validators.validator_count() - validators.quorum() + 1,
    )
}
