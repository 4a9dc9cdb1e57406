//! The transitions, finalizations and restart records that a client has verified.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::{Mutex, RwLock};
use rand::Rng;
use saltmarsh_types::{
    Finalization, Genesis, Height, ProofError, ProtocolVersion, RestartHistory, TransitionChain,
    ValidatorSet, VerifiedFinalization,
};

use crate::backoff::create_generator;
use crate::binding::{Binding, is_reversed};
use crate::certificate_slot::CertificateSlot;

const MAX_CACHED_FINALIZATIONS: usize = 256;
/// Each keeps a certificate, which takes 67 KB with 151 validators.
const MAX_RECENT_VERIFICATIONS: usize = 4;

pub(crate) struct Finality {
    pub chain: RwLock<TransitionChain>,
    /// By requested height. The finalization is accepted, and may be of a higher block.
    slots: Mutex<BTreeMap<Height, Arc<CertificateSlot>>>,
    /// The latest arguments and results of [`Self::verify_signatures`].
    recent_verifications: Mutex<VecDeque<(Finalization, Arc<VerifiedFinalization>)>>,
    /// Identifies this client to the validators that attach certificates to acknowledgements.
    pub session_id: u64,
    pub binding: Binding,
}

impl Finality {
    pub fn new(genesis: Genesis) -> Self {
        Self {
            binding: Binding::new(genesis.parameters().batch_ttl_ms),
            chain: RwLock::new(TransitionChain::new(genesis)),
            slots: Mutex::default(),
            recent_verifications: Mutex::default(),
            session_id: create_generator().random(),
        }
    }

    pub fn get_chain(&self) -> TransitionChain {
        self.chain.read().clone()
    }

    /// Whether `history` reverses the tip or a transition.
    pub fn has_reversed_block(&self, history: &RestartHistory) -> bool {
        let (tip, chain) = (self.binding.get_tip(), self.chain.read());
        let boundaries = chain
            .transitions()
            .iter()
            .map(|item| &item.finalization.header);
        let mut headers = boundaries.chain(tip.as_ref().map(|tip| tip.header()));
        headers.any(|header| is_reversed(history, header))
    }

    pub fn get_validator_set(&self) -> ValidatorSet {
        self.chain.read().latest_validator_set().clone()
    }

    pub fn get_latest_finalization(&self) -> Option<Arc<VerifiedFinalization>> {
        self.binding.get_tip()
    }

    /// Returns the height and timestamp of the highest accepted block.
    pub fn get_latest_block(&self) -> (Height, u64) {
        let highest = self.binding.get_tip();
        let header = highest.as_ref().map(|highest| highest.header());
        header.map_or((Height(0), 0), |header| {
            (header.height, header.timestamp_ms)
        })
    }

    /// Returns the height and timestamp of the block after which `version` or a later one applies.
    pub fn find_upgrade(&self, version: ProtocolVersion) -> Option<(Height, u64)> {
        let chain = self.chain.read();
        if chain.genesis().validator_set().protocol_version() >= version {
            return Some((Height(0), chain.genesis().fields().timestamp_ms));
        }
        let transitions = chain.transitions();
        let index =
            transitions.partition_point(|item| item.next_validators.protocol_version() < version);
        let header = &transitions.get(index)?.finalization.header;
        Some((header.height, header.timestamp_ms))
    }

    pub fn get_slot(&self, height: Height) -> Arc<CertificateSlot> {
        let mut slots = self.slots.lock();
        let slot = slots.entry(height).or_default().clone();
        if slots.len() > MAX_CACHED_FINALIZATIONS {
            // Abandoned downloads go first, so that false heights cannot displace real ones.
            slots.retain(|_, slot| slot.is_filled() || Arc::strong_count(slot) > 1);
        }
        if slots.len() > MAX_CACHED_FINALIZATIONS {
            slots.pop_first();
        }
        slot
    }

    pub fn verify_finalization(
        &self,
        finalization: &Finalization,
    ) -> Result<Arc<VerifiedFinalization>, ProofError> {
        let header = &finalization.header;
        let validators = {
            let chain = self.chain.read();
            chain.check_epoch_range(header)?;
            chain
                .get_validator_set(header.epoch)
                .ok_or(ProofError::UnknownEpoch(header.epoch))?
                .clone()
        };
        self.verify_signatures(finalization, &validators)
    }

    /// Memoizes [`VerifiedFinalization::new_batched`], because an acknowledgement and feed pages can carry
    /// one finalization. The signatures must be equal too, because callers export them in proofs.
    fn verify_signatures(
        &self,
        finalization: &Finalization,
        validators: &ValidatorSet,
    ) -> Result<Arc<VerifiedFinalization>, ProofError> {
        let recent = &self.recent_verifications;
        if finalization.header.validator_set == validators.digest()
            && let Some((_, verified)) = recent.lock().iter().find(|(key, _)| key == finalization)
        {
            return Ok(verified.clone());
        }
        let verified = Arc::new(VerifiedFinalization::new_batched(finalization, validators)?);
        let mut key = finalization.clone();
        // A slice would keep the whole response in memory.
        key.certificate.signatures = Bytes::copy_from_slice(&key.certificate.signatures);
        let mut recent = recent.lock();
        recent.truncate(MAX_RECENT_VERIFICATIONS - 1);
        recent.push_front((key, verified.clone()));
        Ok(verified)
    }
}

#[cfg(test)]
mod tests {
    use saltmarsh_types::testing::{TestChain, TestConfig, TestNetwork};

    use super::*;

    #[test]
    fn reuses_the_verification_of_an_identical_recent_finalization_only() {
        let genesis = TestNetwork::new(&TestConfig::default()).genesis;
        let (finality, mut chain) = (Finality::new(genesis.clone()), TestChain::new(&genesis));
        chain.append_block(vec![], vec![]);
        let finalization = chain.certify_block(1);
        let verified = finality.verify_finalization(&finalization).unwrap();
        let is_reused = || {
            let repeated = finality.verify_finalization(&finalization).unwrap();
            Arc::ptr_eq(&verified, &repeated)
        };
        assert!(is_reused());

        let (mut wrong_header, mut wrong_signature) = (finalization.clone(), finalization.clone());
        wrong_header.header.timestamp_ms += 1;
        let mut signatures = finalization.certificate.signatures.to_vec();
        signatures[1] ^= 1;
        wrong_signature.certificate.signatures = signatures.into();
        for invalid in [&wrong_header, &wrong_signature, &wrong_signature] {
            finality.verify_finalization(invalid).unwrap_err();
        }

        for height in (2..).take(MAX_RECENT_VERIFICATIONS) {
            assert!(is_reused());
            chain.append_block(vec![], vec![]);
            let later = chain.certify_block(height);
            finality.verify_finalization(&later).unwrap();
        }
        assert!(!is_reused());
    }
}
