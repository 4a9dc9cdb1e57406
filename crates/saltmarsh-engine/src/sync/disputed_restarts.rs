//! Decides whether restart records that may be signed by retired keys must stop this validator.
//!
//! A restart that reverses a change of members has such signers, and the reversed members could
//! continue their own chain. But whoever holds retired keys can sign the same records. So they are
//! never adopted, and count only once several peers state them.

use std::collections::BTreeMap;

use saltmarsh_types::{Incarnation, ValidatorId};

use super::Step;
use crate::{EngineError, LaterIncarnation};

struct DisputedRestart {
    incarnation: Incarnation,
    signer_ids: Vec<ValidatorId>,
    /// The f of the signers' set.
    max_faulty: usize,
}

/// The records of each connected peer that has stated some, with valid signatures.
#[derive(Default)]
pub(super) struct DisputedRestarts(BTreeMap<ValidatorId, DisputedRestart>);

impl DisputedRestarts {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn retain_peers(&mut self, is_connected: impl Fn(ValidatorId) -> bool) {
        self.0.retain(|&peer, _| is_connected(peer));
    }

    pub fn insert_restart(&mut self, peer: ValidatorId, restart: &LaterIncarnation) {
        let signers = restart.history.list_signers(&restart.signers);
        let disputed = DisputedRestart {
            incarnation: restart.history.get_incarnation(),
            signer_ids: signers.map(|signer| signer.id).collect(),
            max_faulty: restart.signers.max_faulty(),
        };
        self.0.insert(peer, disputed);
    }

    /// Fails if the peers that state one restart are credible, and its signers do not refute it.
    pub fn check_evidence(&self, step: &Step) -> Result<(), EngineError> {
        let validators = &step.latest_validators;
        let is_member = |id: ValidatorId| validators.find_member(id).is_some();
        let has_own_incarnation =
            |id: ValidatorId| Some(id) == step.services.own_id || step.claims.contains_key(&id);
        for restart in self.0.values() {
            let peers = self.0.iter().filter(|&(&peer, other)| {
                other.incarnation == restart.incarnation && !has_own_incarnation(peer)
            });
            let peers = Vec::from_iter(peers.map(|entry| *entry.0));
            // A restart of a small set has few peers, but one peer never suffices.
            let max_faulty = validators.max_faulty().min(restart.max_faulty).max(1);
            // An honest signer never returns to the incarnation that it has ended.
            let signer_ids = restart.signer_ids.iter();
            let refuting_ids = signer_ids.filter(|&&id| is_member(id) && has_own_incarnation(id));
            // Removed validators alone must not stop the network.
            if peers.len() > max_faulty
                && peers.iter().copied().any(is_member)
                && refuting_ids.count() <= validators.max_faulty()
            {
                return Err(EngineError::DisputedRestart {
                    incarnation: restart.incarnation,
                    peer_ids: peers.iter().map(|peer| peer.0).collect(),
                });
            }
        }
        Ok(())
    }
}
