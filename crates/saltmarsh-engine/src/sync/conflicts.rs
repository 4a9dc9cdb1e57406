//! Decides whether a finalization that contradicts the stored chain proves a fork.
//!
//! After a restart, the certificates of the reversed chain still verify. The other chain is therefore
//! a fork only if it contains the latest restart block, which its sender must prove.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use saltmarsh_types::ValidatorId;

use super::block_window::build_range_task;
use super::requester::{Purpose, Requester};
use super::verify::Violation;
use super::{Step, SyncConfig};
use crate::{EngineError, Fork, Services};

/// The unproven conflicts by sender, each with the time at which it was found.
#[derive(Default)]
pub(super) struct Conflicts(BTreeMap<ValidatorId, (Box<Fork>, Duration)>);

impl Conflicts {
    /// Fails if `fork`, which a response of `peer` has shown, needs no further proof.
    pub fn add_conflict(
        &mut self,
        now: Duration,
        services: &Services,
        peer: ValidatorId,
        fork: Box<Fork>,
    ) -> Result<Result<(), Violation>, EngineError> {
        let history = services.block_store.restart_history();
        // Without a finalization, the stored tip has authenticated the response.
        match (history.records().last(), &fork.other_finalization) {
            (Some(record), Some(other)) if other.header.height < record.height => {
                Ok(Err(Violation::UnprovenFork(fork.height)))
            }
            (Some(_), Some(_)) => {
                self.0.entry(peer).or_insert((fork, now));
                Ok(Ok(()))
            }
            _ => Err(EngineError::Forked(fork)),
        }
    }

    /// Fails with the conflict of `peer`, which has proven that its chain has the restart block.
    pub fn confirm_conflict(&mut self, peer: ValidatorId) -> Result<(), EngineError> {
        let conflict = self.0.remove(&peer);
        conflict.map_or(Ok(()), |(fork, _)| Err(EngineError::Forked(fork)))
    }

    pub fn forget_conflict(&mut self, peer: ValidatorId) {
        self.0.remove(&peer);
    }

    /// Removes and returns the conflicts that were not proven within `request_timeout`.
    pub fn take_expired_conflicts(
        &mut self,
        config: &SyncConfig,
        now: Duration,
    ) -> Vec<(ValidatorId, Violation)> {
        self.0
            .extract_if(.., |_, (_, found_at)| {
                now >= *found_at + config.request_timeout
            })
            .map(|(peer, (fork, _))| (peer, Violation::UnprovenFork(fork.height)))
            .collect()
    }

    /// Asks each sender for the header at the restart height. No other peer may have its chain.
    pub fn request_proofs(&self, config: &SyncConfig, step: &mut Step, requester: &mut Requester) {
        let history = step.services.block_store.restart_history();
        let Some(height) = history.records().last().map(|record| record.height) else {
            return;
        };
        let tasks = self.0.iter().filter_map(|(&peer, (fork, _))| {
            let anchor = Arc::new(fork.other_finalization.as_ref()?.header.clone());
            let task = build_range_task(config, Purpose::ForkProof, height, height, anchor);
            Some((peer, task))
        });
        requester.request_any_task(step, &tasks.collect());
    }
}
