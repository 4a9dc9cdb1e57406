//! The restart records that an audit checks.

use std::path::Path;

use anyhow::Result;
use saltmarsh_types::{
    Height, PinnedCheckpoint, RestartHistory, RestartRecord, RestartRecordError, TransitionChain,
};

use super::DataDirectory;
use super::report::{Finding, FindingKind, Report};
use crate::files::read_restarts;

pub(super) struct Restarts {
    /// The records of `--restarts`. No stored record replaces them.
    pinned: RestartHistory,
    /// The untrusted records in the audited files.
    pub stored: RestartHistory,
}

impl Restarts {
    pub fn read_pinned(path: Option<&Path>) -> Result<Self> {
        Ok(Self {
            pinned: path.map(read_restarts).transpose()?.unwrap_or_default(),
            stored: RestartHistory::default(),
        })
    }

    /// Returns the records that select the windows of an archive.
    pub fn get_latest(&self) -> &RestartHistory {
        match self.stored.extends(&self.pinned) {
            true => &self.stored,
            false => &self.pinned,
        }
    }

    /// Reports records that the sets of `chain` have not signed. `directory` is `None` for an archive.
    pub fn verify_signatures(
        &self,
        chain: &TransitionChain,
        directory: Option<&DataDirectory>,
        report: &mut Report,
    ) {
        let verify =
            |history: &RestartHistory| history.verify(chain, chain.genesis().validator_set());
        let mut add_finding = |kind, description: String| {
            report.add_finding(Finding::new(kind, report.tip_height, description))
        };
        if directory.is_some_and(|directory| directory.has_damaged_restarts) {
            add_finding(FindingKind::Corrupt, "blocks/restart-history".to_owned());
        }
        // A restore needs the signers of the stored records, but an archive can lag behind them.
        let may_lack_signers =
            directory.is_none() || self.pinned.records().starts_with(self.stored.records());
        match verify(&self.stored) {
            Ok(()) => {}
            Err(RestartRecordError::UnknownEpoch(_)) if may_lack_signers => {}
            Err(cause) => add_finding(
                FindingKind::Corrupt,
                format!("the stored restart records: {cause}"),
            ),
        }
        // Only the records of a later restart can have reversed the set that signed the pinned ones.
        match verify(&self.pinned) {
            Err(
                cause @ (RestartRecordError::InvalidSignature(_)
                | RestartRecordError::WrongSignerCount { .. }),
            ) if !self.stored.extends(&self.pinned) => {
                let description =
                    format!("--restarts is of another network, or reverses this chain: {cause}");
                add_finding(FindingKind::Invalid, description);
            }
            _ => {}
        }
    }

    /// Returns the restart blocks that a chain up to `tip_height` must contain. Those of earlier
    /// restarts are their ancestors. An earlier audit has covered a stored record up to `start_height`.
    pub fn list_pins(&self, tip_height: Height, start_height: Height) -> Vec<PinnedCheckpoint> {
        let stored = self.stored.find_record_at(tip_height);
        let stored = stored.filter(|record| record.height > start_height);
        let records = [self.pinned.find_record_at(tip_height), stored];
        let mut pins = Vec::from_iter(records.into_iter().flatten().map(RestartRecord::get_pin));
        pins.dedup();
        pins
    }
}
