//! The `[[fault]]` entries of a workload.

use std::fmt;

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};

use super::selector::check_indexes;
use super::{MAX_DURATION_S, NetworkSettings, ParticipantSelector, Selector, check_range};
use crate::clock::{Microseconds, convert_seconds};

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fault {
    pub at_s: f64,
    pub duration_s: Option<f64>,
    pub kind: FaultKind,
    pub validators: Selector,
    /// Makes the validator that leads at the start one of `validators`. It exchanges roles with the
    /// first of them, in every fault that starts from then on.
    #[serde(default)]
    pub include_leader: bool,
    pub behavior: Option<Behavior>,
    /// The participants whose batches `censor` drops; by default all.
    pub participants: Option<ParticipantSelector>,
    /// How many of the last generated blocks an `old_disk` validator lacks.
    pub disk_age_blocks: Option<u64>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FaultKind {
    Kill,
    Pause,
    Partition,
    WipeDisk,
    RollbackDisk,
    /// The validator is down from the start, with a prefix of the generated chain.
    OldDisk,
    Byzantine,
}

impl FaultKind {
    /// Whether the validator has no process while the fault is active.
    pub fn stops_process(self) -> bool {
        matches!(self, Self::Kill | Self::OldDisk) || self.loses_votes()
    }

    /// Whether the validator serves no metrics while the fault is active.
    pub fn suspends_metrics(self) -> bool {
        self == Self::Pause || self.stops_process()
    }

    /// Whether the validator restarts without the record of its latest votes.
    pub fn loses_votes(self) -> bool {
        matches!(self, Self::WipeDisk | Self::RollbackDisk)
    }
}

impl fmt::Display for FaultKind {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Behavior {
    JunkSignatures,
    Equivocate,
    SilentLeader,
    SlowLeader,
    WithholdVotes,
    InvalidBlock,
    Censor,
    RequestFlood,
    WithholdShards,
    OversizedBlock,
    ByteFlood,
    PulsedFlood,
}

impl Fault {
    pub fn get_start_us(&self) -> Microseconds {
        convert_seconds(self.at_s)
    }

    /// Returns `None` for a fault that is never undone.
    pub fn get_duration_us(&self) -> Option<Microseconds> {
        self.duration_s.map(convert_seconds)
    }

    /// Whether the validators are selected during the run.
    pub fn depends_on_leader(&self) -> bool {
        self.include_leader || matches!(self.validators, Selector::NextLeaders(_))
    }

    pub(super) fn validate(&self, network: &NetworkSettings) -> Result<()> {
        check_range("at_s", self.at_s, 0.0, MAX_DURATION_S)?;
        if let Some(duration_s) = self.duration_s {
            check_range("duration_s", duration_s, 0.0, MAX_DURATION_S)?;
        }
        self.validators.validate(network.validators)?;
        for (field, is_present, kind) in [
            ("behavior", self.behavior.is_some(), FaultKind::Byzantine),
            (
                "disk_age_blocks",
                self.disk_age_blocks.is_some(),
                FaultKind::OldDisk,
            ),
        ] {
            ensure!(
                is_present || self.kind != kind,
                "kind {kind} requires {field}"
            );
            ensure!(
                !is_present || self.kind == kind,
                "{field} requires kind {kind}, not {}",
                self.kind
            );
        }
        if let Some(participants) = &self.participants {
            ensure!(
                self.behavior == Some(Behavior::Censor),
                "participants requires behavior censor"
            );
            check_indexes(
                "participant",
                &participants.0,
                network.participants as usize,
            )?;
        }
        if let Some(age_blocks) = self.disk_age_blocks {
            let initial_height = network.get_initial_height() as f64;
            check_range("disk_age_blocks", age_blocks as f64, 0.0, initial_height)?;
            ensure!(
                self.at_s == 0.0,
                "kind old_disk requires at_s 0, not {}",
                self.at_s
            );
            ensure!(
                !self.depends_on_leader(),
                "kind old_disk precedes the first view, so it cannot have next_leaders or include_leader"
            );
        }
        Ok(())
    }
}
