//! Derives the restart block from the reports. Nothing here writes to the disk.

use std::collections::BTreeMap;

use saltmarsh_consensus::{Record, Term, TermLayout};
use saltmarsh_crypto::hash_parts;
use saltmarsh_types::{
    Block, Digest, Encode, Header, Height, Incarnation, MAX_RESTART_CHECK_AGE_MS, Parameters,
    RestartRecord, ValidatorId, ValidatorSet, View, Vote, VoteKind,
};

use super::{Report, RestartError, SignedReport, StoppedValidator};
use crate::fork::RESTART_GAP_TERMS;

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

/// The block that a quorum must sign. Equal reports give every validator the same one.
pub struct RestartPlan {
    pub(super) vote: Vote,
    pub(super) header: Header,
    pub(super) record: RestartRecord,
    /// The timestamp of the last block that the plan keeps.
    last_timestamp_ms: u64,
    /// A time at which every earlier batch has expired.
    expiry_time_ms: u64,
    /// A time by which the chain had stopped.
    pub(super) stop_time_ms: u64,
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

    pub fn last_timestamp_ms(&self) -> u64 {
        self.last_timestamp_ms
    }

    /// Returns the height of the first block that the plan does not keep.
    pub fn get_reversed_height(&self) -> Height {
        // The last block of an epoch is kept, and is itself the restart block.
        match self.header.view == self.vote.view {
            true => self.header.height,
            false => self.header.height.next(),
        }
    }

    /// Returns the time before which no vote may be published, if there is one. A restart block that ends
    /// its epoch keeps its own time, so only the clocks can expire earlier batches. A plan that may
    /// lose data needs no wait, because a restart of the next epoch follows it.
    pub fn find_min_publication_time_ms(&self) -> Option<u64> {
        (self.header.timestamp_ms < self.expiry_time_ms && self.check_completeness().is_ok())
            .then_some(self.expiry_time_ms)
    }

    /// Returns the time from which no client takes a block that the plan may reverse for a current one.
    /// Its certificate is then old, and so is every answer of this validator that there is no restart.
    pub fn find_client_expiry_time_ms(&self, parameters: &Parameters) -> Option<u64> {
        // A block can be `max_clock_skew_ms` ahead of the time, and is recent for as long again.
        let old_at_ms =
            self.stop_time_ms + 2 * parameters.max_clock_skew_ms + parameters.block_interval_ms;
        let reported_at_ms =
            (self.own_report.as_ref()).map_or(self.stop_time_ms, |report| report.timestamp_ms);
        let time_ms = old_at_ms.max(reported_at_ms + MAX_RESTART_CHECK_AGE_MS);
        self.check_completeness().is_err().then_some(time_ms)
    }

    /// Returns the digest that operators compare. It covers the vote and the record.
    pub fn compute_digest(&self) -> Digest {
        hash_parts(&[&self.vote.to_bytes(), &self.record.to_bytes()])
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
        let (history, mut reports) = (self.restart_history(), BTreeMap::new());
        for signed in signed_reports {
            let report = signed.verify(self.validators(), history.get_incarnation())?;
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
        let last_timestamp_ms = header.timestamp_ms;
        let statuses = classify_reports(&reports);
        let mut counts = count_intact_members(self.validators(), &statuses);
        let (layout, ledger) = (TermLayout::new(self.validators()), self.chain.ledger());
        let current_reports = reports.values().copied();
        let stop_time_ms = find_median_time_ms(
            current_reports.filter(|report| statuses[&report.validator] != ReportStatus::Outdated),
        )
        // One false report can make all intact ones outdated, and so leave mostly wrong clocks.
        .max(find_median_time_ms(reports.values().copied()));
        let restart_views = history.records().iter().map(|record| record.view);
        let known_term = layout
            .get_term(restart_views.fold(reported_view, View::max))
            .0;
        // No disk shows how far a lost chain went. But a term needs a sync and a round trip, so a
        // chain has at most one per millisecond.
        let age_ms = stop_time_ms.saturating_sub(ledger.genesis().fields().timestamp_ms);
        let clock_term = age_ms.min(MAX_REVERSED_MS);
        let last_term = clock_term
            + if known_term < clock_term {
                0
            } else {
                known_term
            };
        let view = get_restart_view(layout, Term(last_term));
        // Each restart that this one reverses has moved block time ahead by the same margin.
        let records = history.records().iter();
        let reversed_count = records
            .filter(|record| record.height > header.height)
            .count();
        let margin_ms = get_expiry_margin_ms(self.validators()) * (1 + reversed_count as u64);
        let expiry_time_ms = stop_time_ms
            .max(last_timestamp_ms)
            .saturating_add(margin_ms);
        if blocks.is_empty() || !header.is_epoch_boundary() {
            let block = ledger
                .build_empty_block(&header.compute_digest(), view, expiry_time_ms)
                .expect("the parent is valid and its state root is known");
            header = block.header.clone();
            blocks.push(block);
        } else if counts.0 >= counts.1 {
            // E1: the block itself is finalized. Unknown to the reporters, its successor epoch may have begun.
            let block = ledger
                .get_block(&header.compute_digest())
                .expect("the block was executed");
            counts = count_intact_members(&self.chain.derive_next_validator_set(block), &statuses);
        }
        // A last block of an epoch that may be in a reversed chain too must not prove the restart.
        let is_complete = counts.0 >= counts.1 && reversed_view.is_none();
        let record_view = if is_complete { header.view } else { view };
        Ok(RestartPlan {
            record: build_record(history.records(), &header, record_view),
            last_timestamp_ms,
            expiry_time_ms,
            stop_time_ms,
            vote: Vote::finalize(self.validators().epoch(), view, header.compute_digest()),
            header,
            blocks,
            certified_view,
            own_report: reports.remove(&self.config.own_id).cloned(),
            statuses,
            reversed_view,
            intact_count: counts.0,
            required_count: counts.1,
        })
    }

    /// Checks that the tip of `report` is a stored block or one of `blocks`.
    fn check_reported_tip(&self, report: &Report, blocks: &[Block]) -> Result<(), RestartError> {
        let height = report.tip.height;
        let is_covered = if height > self.get_tip().height {
            blocks.iter().any(|block| block.header == report.tip)
        } else {
            // Headers below a downloaded snapshot may await backfill.
            let stored = self.block_store().get_header(height)?;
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
        self.chain.compute_state_roots();
        for block in blocks {
            let height = block.header.height;
            self.chain
                .execute_block(block)
                .map_err(|cause| RestartError::InvalidBlock { height, cause })?;
        }
        Ok(())
    }
}

/// Every signer's own report is current. A final block can therefore be absent from all reports only
/// if signers lost their WALs after voting for it, so a report that omits it is older than those
/// losses. It cannot list the processes that have run since.
fn classify_reports(
    reports: &BTreeMap<ValidatorId, &Report>,
) -> BTreeMap<ValidatorId, ReportStatus> {
    let classify_report = |report: &Report| {
        let mut lost_reports = reports.values().filter(|other| other.is_wal_lost);
        let is_current = lost_reports.all(|lost| {
            let process_id = lost.find_process_id(lost.validator);
            process_id.is_some() && process_id == report.find_process_id(lost.validator)
        });
        match (report.is_wal_lost, is_current) {
            (true, _) => ReportStatus::LostWal,
            (false, true) => ReportStatus::IntactWal,
            (false, false) => ReportStatus::Outdated,
        }
    };
    reports
        .iter()
        .map(|(&id, report)| (id, classify_report(report)))
        .collect()
}

/// Returns the own vote for a restart block above `tip_view` in the epoch of `validators`.
///
/// Any other finalize vote follows a certificate of its view (D1), whereas this one is at least
/// [`RESTART_GAP_TERMS`] terms above the tip and every certificate in its signer's report.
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
    let mut times_ms = Vec::from_iter(reports.map(|report| report.timestamp_ms));
    times_ms.sort_unstable();
    times_ms.get(times_ms.len() / 2).copied().unwrap_or(0)
}

/// Returns the time after the end of a chain at which all its batches have expired.
///
/// Such a batch can have a guard of a reversed height, which the new chain could take for its own.
/// A block can be `max_clock_skew_ms` ahead of the time, and a batch ID as far ahead of its block.
fn get_expiry_margin_ms(validators: &ValidatorSet) -> u64 {
    let parameters = validators.parameters();
    2 * parameters.max_clock_skew_ms + parameters.batch_ttl_ms + 1
}

/// Returns the record that follows `records`, for the restart block `header`.
pub(super) fn build_record(
    records: &[RestartRecord],
    header: &Header,
    view: View,
) -> RestartRecord {
    RestartRecord {
        number: records.len() as u64 + 1,
        previous: records
            .last()
            .map_or(Incarnation::FIRST, RestartRecord::compute_incarnation),
        epoch: header.epoch,
        height: header.height,
        view,
        block_digest: header.compute_digest(),
        is_retroactive: false,
        window_root: None,
    }
}

pub(super) fn get_restart_view(layout: TermLayout, last_term: Term) -> View {
    layout.get_first_view(Term(last_term.0 + RESTART_GAP_TERMS))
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
