//! Downloads finalizations of peers while the tip is stalled, so that the caller compares them with
//! the stored chain.
//!
//! Catch-up asks only for heights above the tip in the tip's epoch, and so never sees a forked chain
//! that is shorter or has other epochs.

use std::collections::BTreeMap;
use std::mem;
use std::sync::Arc;
use std::time::Duration;

use saltmarsh_storage::Result;
use saltmarsh_types::{Epoch, Finalization, Height, ValidatorId};

use super::block_window::build_range_task;
use super::message::Request;
use super::requester::{Purpose, Requester, Task};
use super::verify::{Anchor, Verified};
use super::{Step, SyncConfig};
use crate::PeerPosition;

#[derive(Default)]
pub(super) struct ForkProbe {
    probed_at: Duration,
    probed_claim: Option<(ValidatorId, PeerPosition)>,
    /// The position that each peer claimed at its last verified response. It is not probed again.
    verified_claims: BTreeMap<ValidatorId, PeerPosition>,
    /// Probes since the last verified response. Each goes one epoch further back, because forked
    /// chains can have different validator sets in an epoch.
    unverified_count: u64,
    finalization: Option<Arc<Finalization>>,
}

impl ForkProbe {
    /// The latest finalization that a probe has verified.
    pub fn finalization(&self) -> Option<&Arc<Finalization>> {
        self.finalization.as_ref()
    }

    pub fn handle_verified(&mut self, peer: ValidatorId, verified: Verified) {
        if let Verified::Finalization(finalization, _) = verified {
            // An earlier epoch says nothing about the claimed one.
            if mem::take(&mut self.unverified_count) == 1 {
                self.verified_claims
                    .extend(self.probed_claim.filter(|claim| claim.0 == peer));
            }
            self.finalization = Some(finalization);
        }
    }

    /// Requests at most one finalization per `stall_timeout`.
    pub fn step(
        &mut self,
        config: &SyncConfig,
        step: &mut Step,
        requester: &mut Requester,
    ) -> Result<()> {
        let (height, own_epoch) = (step.tip.height, step.validators.epoch());
        // An epoch that has ended here continues there. The other chain's header is the evidence.
        if let Some(Finalization { header, .. }) = self.finalization.as_deref()
            && header.epoch < own_epoch
            && header.height > height
        {
            let anchor = Arc::new(header.clone());
            let task = build_range_task(config, Purpose::ForkProbe, height, height, anchor);
            requester.request_task(step, &task);
            return Ok(());
        }
        if step.now < self.probed_at.max(step.tip_changed_at) + config.stall_timeout {
            return Ok(());
        }
        let previous_peer = self.probed_claim.map(|(peer, _)| peer);
        let positions = step.services.get_peer_positions().into_iter();
        let Some((peer, position)) = positions
            .filter(|(_, position)| position.finalized_height > Height(0))
            .filter(|(_, position)| {
                (position.epoch, position.finalized_height) != (own_epoch, height)
            })
            .filter(|(peer, position)| self.verified_claims.get(peer) != Some(position))
            .min_by_key(|&(peer, _)| (Some(peer) <= previous_peer, peer))
        else {
            return Ok(());
        };
        let max_epoch = position.epoch.min(own_epoch).0;
        let epoch = Epoch(max_epoch - self.unverified_count % (max_epoch + 1));
        (self.probed_at, self.probed_claim) = (step.now, Some((peer, position)));
        self.unverified_count += 1;
        if let Some(validators) = step
            .services
            .block_store
            .get_validator_set(epoch)?
            .into_option()
        {
            let min_height = Height(0);
            let task = Task {
                purpose: Purpose::ForkProbe,
                request: Request::Finalization { epoch, min_height },
                anchor: Anchor::Validators(validators),
                min_peer_height: min_height,
            };
            requester.request_any_task(step, &BTreeMap::from([(peer, task)]));
        }
        Ok(())
    }
}
