//! Decides whether a finalization that contradicts the stored chain proves a fork.
//!
//! After a restart, the certificates of the reversed chain still verify. The other chain is therefore
//! a fork only if it contains the latest restart block, which its sender must prove.
//!
//! The stored chain can also be the reversed one, of a restart that a faulty sender conceals. So the
//! node only stops serving at first, and exits once its peers rule out an unknown restart.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use saltmarsh_types::ValidatorId;

use super::block_window::build_range_task;
use super::requester::{Purpose, Requester};
use super::verify::Violation;
use super::{Step, SyncConfig};
use crate::{EngineError, Fork, Services};

#[derive(Default)]
pub(super) struct Conflicts {
    /// The unproven conflicts by sender, each with the time at which it was found.
    unproven: BTreeMap<ValidatorId, (Box<Fork>, Duration)>,
    /// The first proven conflict, with the time of its proof.
    proven: Option<(Box<Fork>, Duration)>,
    /// 0 for a validator.
    pub source_count: usize,
}

impl Conflicts {
    /// Records `fork`, which a response of `peer` has shown.
    pub fn add_conflict(
        &mut self,
        now: Duration,
        services: &Services,
        peer: ValidatorId,
        fork: Box<Fork>,
    ) -> Result<(), Violation> {
        let history = services.block_store.restart_history();
        // Without a finalization, the stored tip has authenticated the response.
        match (history.records().last(), &fork.other_finalization) {
            (Some(record), Some(other)) if other.header.height < record.height => {
                return Err(Violation::UnprovenFork(fork.height));
            }
            (Some(_), Some(_)) => _ = self.unproven.entry(peer).or_insert((fork, now)),
            _ => self.record_proven_fork(now, services, fork),
        }
        Ok(())
    }

    /// Reports that `peer` has proven that its chain has the restart block.
    pub fn confirm_conflict(&mut self, now: Duration, services: &Services, peer: ValidatorId) {
        if let Some((fork, _)) = self.unproven.remove(&peer) {
            self.record_proven_fork(now, services, fork);
        }
    }

    fn record_proven_fork(&mut self, now: Duration, services: &Services, fork: Box<Fork>) {
        if !services.has_fork_evidence.swap(true, Ordering::AcqRel) {
            tracing::error!(
                "{fork}; serving nothing, and asking peers whether a restart explains it"
            );
            self.proven = Some((fork, now));
        }
    }

    /// Fails with the proven conflict once a quorum, which includes an honest signer of any restart,
    /// is in this node's incarnation. A follower needs all its sources, since only one may be honest.
    pub fn check_fork(&mut self, config: &SyncConfig, step: &Step) -> Result<(), EngineError> {
        let is_confirmed =
            step.services.has_connected_quorum() && step.claims.len() >= self.source_count;
        // After a pause of this process, connections can have ended without its notice.
        let proven = (self.proven)
            .take_if(|(_, proven_at)| is_confirmed && step.now >= *proven_at + config.lag_timeout);
        proven.map_or(Ok(()), |(fork, _)| Err(EngineError::Forked(fork)))
    }

    pub fn forget_conflict(&mut self, peer: ValidatorId) {
        self.unproven.remove(&peer);
    }

    /// Removes and returns the conflicts that were not proven within `request_timeout`.
    pub fn take_expired_conflicts(
        &mut self,
        config: &SyncConfig,
        now: Duration,
    ) -> Vec<(ValidatorId, Violation)> {
        self.unproven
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
        let tasks = self.unproven.iter().filter_map(|(&peer, (fork, _))| {
            let anchor = Arc::new(fork.other_finalization.as_ref()?.header.clone());
            let task = build_range_task(config, Purpose::ForkProof, height, height, anchor);
            Some((peer, task))
        });
        requester.request_any_task(step, &tasks.collect());
    }
}
