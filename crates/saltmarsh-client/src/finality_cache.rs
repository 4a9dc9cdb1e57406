//! The transitions, finalizations and restart records that a client has verified.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::{Mutex, RwLock};
use rand::Rng;
use saltmarsh_types::{
    Finalization, Genesis, Header, Height, ProofError, ProtocolVersion, RestartHistory,
    TransitionChain, ValidatorSet, VerifiedFinalization,
};

use crate::backoff::create_generator;
use crate::certificate_slot::CertificateSlot;

const MAX_CACHED_FINALIZATIONS: usize = 256;
/// Each keeps a certificate, which takes 67 KB with 151 validators.
const MAX_RECENT_VERIFICATIONS: usize = 4;

pub(crate) struct Finality {
    pub chain: RwLock<TransitionChain>,
    /// By requested height. The finalization may be of a higher block.
    slots: Mutex<BTreeMap<Height, Arc<CertificateSlot>>>,
    /// The latest arguments and results of [`Self::verify_signatures`].
    recent_verifications: Mutex<VecDeque<(Finalization, Arc<VerifiedFinalization>)>>,
    /// Identifies this client to the validators that attach certificates to acknowledgements.
    pub session_id: u64,
    highest: Mutex<Option<Arc<VerifiedFinalization>>>,
    /// The one with the latest timestamp. After a restart with data loss, `highest` can be of the reversed chain.
    newest: Mutex<Option<Arc<VerifiedFinalization>>>,
    /// The longest verified one that this client has seen.
    restarts: RwLock<Arc<RestartHistory>>,
}

impl Finality {
    pub fn new(genesis: Genesis) -> Self {
        Self {
            chain: RwLock::new(TransitionChain::new(genesis)),
            slots: Mutex::default(),
            recent_verifications: Mutex::default(),
            session_id: create_generator().random(),
            highest: Mutex::default(),
            newest: Mutex::default(),
            restarts: RwLock::default(),
        }
    }

    pub fn get_chain(&self) -> TransitionChain {
        self.chain.read().clone()
    }

    pub fn get_restart_history(&self) -> Arc<RestartHistory> {
        self.restarts.read().clone()
    }

    /// Forgets and refuses the finalizations that the verified `history` shows to be reversed.
    pub fn add_restart_history(&self, history: &RestartHistory) {
        let mut restarts = self.restarts.write();
        if history.extends(&restarts) {
            *restarts = Arc::new(history.clone());
        }
        drop(restarts);
        let is_reversed = |cached: &VerifiedFinalization| self.is_reversed(cached.header());
        self.slots
            .lock()
            .retain(|_, slot| !slot.get_finalization().is_some_and(is_reversed));
        self.highest.lock().take_if(|highest| is_reversed(highest));
        self.newest.lock().take_if(|newest| is_reversed(newest));
    }

    /// Whether `header` cannot descend from the restart block at or below its height.
    pub fn is_reversed(&self, header: &Header) -> bool {
        let restarts = self.get_restart_history();
        let Some(record) = restarts.find_record_at(header.height) else {
            return false;
        };
        // The views of a later epoch show nothing, but the block that ends the record's epoch does.
        let chain = self.chain.read();
        let transition = (chain.transitions().get(record.epoch.0 as usize))
            .filter(|_| header.epoch > record.epoch);
        let header = transition.map_or(header, |transition| &transition.finalization.header);
        match header.height == record.height {
            true => header.compute_digest() != record.block_digest,
            false => (header.epoch, header.view) < (record.epoch, record.view),
        }
    }

    pub fn get_validator_set(&self) -> ValidatorSet {
        self.chain.read().latest_validator_set().clone()
    }

    pub fn get_latest_finalization(&self) -> Option<Arc<VerifiedFinalization>> {
        self.highest.lock().clone()
    }

    pub fn get_newest_finalization(&self) -> Option<Arc<VerifiedFinalization>> {
        self.newest.lock().clone()
    }

    /// Returns the height and timestamp of the highest verified block.
    pub fn get_latest_block(&self) -> (Height, u64) {
        let highest = self.highest.lock();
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
        let verified = self.verify_signatures(finalization, &validators)?;
        let update_maximum = |slot: &Mutex<Option<Arc<VerifiedFinalization>>>,
                              get_key: fn(&Header) -> (u64, Height)| {
            let mut slot = slot.lock();
            if slot.as_ref().map(|other| get_key(other.header())) < Some(get_key(header)) {
                *slot = Some(verified.clone());
            }
        };
        update_maximum(&self.highest, |header| (0, header.height));
        update_maximum(&self.newest, |header| (header.timestamp_ms, header.height));
        Ok(verified)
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
    use saltmarsh_types::View;
    use saltmarsh_types::testing::{
        TestChain, TestConfig, TestNetwork, build_restart_record, certify_restart,
    };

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

    #[test]
    fn restart_removes_the_cached_finalizations_that_it_reverses() {
        let genesis = TestNetwork::new(&TestConfig::default()).genesis;
        let (finality, mut chain) = (Finality::new(genesis.clone()), TestChain::new(&genesis));
        for height in [1, 2] {
            chain.append_block(vec![], vec![]);
            let verified = finality.verify_finalization(&chain.certify_block(height));
            finality
                .get_slot(Height(height))
                .set_finalization(verified.unwrap());
        }
        let (empty, header) = (
            RestartHistory::default(),
            Header {
                height: Height(2),
                view: View(100),
                ..Header::default()
            },
        );
        let record = build_restart_record(&empty, &header);
        finality.add_restart_history(&certify_restart(&empty, record, genesis.validator_set()));
        assert!(finality.get_slot(Height(1)).is_filled());
        assert!(!finality.get_slot(Height(2)).is_filled());
        assert!(finality.get_latest_finalization().is_none());
    }

    #[test]
    fn a_block_from_the_restart_height_on_with_an_earlier_view_is_reversed() {
        let genesis = TestNetwork::new(&TestConfig::default()).genesis;
        let build_header = |height, view| Header {
            height: Height(height),
            view: View(view),
            ..Header::default()
        };
        let empty = RestartHistory::default();
        let record = build_restart_record(&empty, &build_header(5, 100));
        let finality = Finality::new(genesis.clone());
        finality.add_restart_history(&certify_restart(&empty, record, genesis.validator_set()));
        finality.add_restart_history(&empty);
        for (height, view, expected) in [
            (4, 4, false),
            (5, 5, true),
            (5, 100, false),
            (6, 6, true),
            (6, 101, false),
        ] {
            assert_eq!(
                finality.is_reversed(&build_header(height, view)),
                expected,
                "{height} {view}"
            );
        }
    }
}
