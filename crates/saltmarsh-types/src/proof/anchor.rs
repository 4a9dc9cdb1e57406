//! What an auditor trusts, and verification relative to it.
//!
//! With a pinned checkpoint, every accepted block up to the pinned height is bound to the pin by
//! hashes, whoever signed the proof. Later blocks rely on validator sets not retired at the pin.

use std::collections::BTreeMap;
use std::fmt;
use std::str::FromStr;

use saltmarsh_crypto::Digest;

use super::verify::verify_blocks;
use crate::{
    DecodeError, Epoch, Evidence, Genesis, Header, Height, NetworkId, Proof, ProofError,
    RestartHistory, TransitionChain, Validator, ValidatorSet, VerifiedBlock, VerifiedProof,
};

/// Any block that the auditor recorded independently. The text form is `HEIGHT:DIGEST`.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct PinnedCheckpoint {
    pub height: Height,
    pub digest: Digest,
}

impl fmt::Display for PinnedCheckpoint {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}:{}", self.height, self.digest)
    }
}

impl FromStr for PinnedCheckpoint {
    type Err = DecodeError;

    fn from_str(text: &str) -> Result<Self, DecodeError> {
        let (height, digest) = text
            .split_once(':')
            .ok_or_else(|| DecodeError::invalid("pinned checkpoint", "expected HEIGHT:DIGEST"))?;
        Ok(Self {
            height: height
                .parse()
                .map_err(|error| DecodeError::invalid("pinned height", error))?,
            digest: digest
                .parse()
                .map_err(|error| DecodeError::invalid("pinned digest", error))?,
        })
    }
}

/// The full headers of one proof. The history of each contains every earlier one and its history.
#[derive(Debug, Clone)]
struct LinkedHeaders(BTreeMap<Height, Header>);

impl LinkedHeaders {
    fn new(certified: &Header, blocks: &[VerifiedBlock]) -> Self {
        let headers = blocks
            .iter()
            .filter_map(VerifiedBlock::header)
            .chain([certified]);
        Self(
            headers
                .map(|header| (header.height, header.clone()))
                .collect(),
        )
    }

    /// Returns the header at `height`, if any, and fails if its digest is not `expected`.
    fn find_header(&self, height: Height, expected: Digest) -> Result<Option<&Header>, ProofError> {
        let header = self.0.get(&height);
        match header.map(Header::compute_digest) {
            Some(actual) if actual != expected => Err(ProofError::PinConflict {
                height,
                actual,
                expected,
            }),
            _ => Ok(header),
        }
    }
}

#[derive(Debug, Clone)]
enum ValidatorSource {
    Set(ValidatorSet),
    Chain(Box<TransitionChain>),
}

/// A validator set or a transition chain, optionally with a pinned checkpoint and restart records.
#[derive(Debug, Clone)]
pub struct TrustAnchor {
    source: ValidatorSource,
    pin: Option<PinnedCheckpoint>,
    restarts: RestartHistory,
    links: Vec<LinkedHeaders>,
}

impl TrustAnchor {
    fn new(source: ValidatorSource) -> Self {
        Self {
            source,
            pin: None,
            restarts: RestartHistory::default(),
            links: Vec::new(),
        }
    }

    /// Trusts `validators` for proofs certified in its epoch, whose last height is unknown.
    pub fn from_validator_set(validators: ValidatorSet) -> Self {
        Self::new(ValidatorSource::Set(validators))
    }

    /// Trusts `genesis` for proofs certified in epoch 0.
    pub fn from_genesis(genesis: &Genesis) -> Self {
        Self::from_validator_set(genesis.validator_set().clone())
    }

    /// Trusts the genesis hash `network_id`. `chain` may come from an untrusted source.
    pub fn from_chain(network_id: &NetworkId, chain: TransitionChain) -> Result<Self, ProofError> {
        let actual = *chain.genesis().network_id();
        if actual != *network_id {
            return Err(ProofError::WrongNetwork {
                actual,
                expected: *network_id,
            });
        }
        Ok(Self::new(ValidatorSource::Chain(Box::new(chain))))
    }

    /// Accepts only proofs that hashes link to `pin`, which replaces any earlier pin.
    ///
    /// A proof is linked if it, or one of `links`, has the full headers of both the pinned block
    /// and the proof's certified block. `links` are untrusted, and their certificates are ignored.
    pub fn with_pin(mut self, pin: PinnedCheckpoint, links: &[Proof]) -> Result<Self, ProofError> {
        self.add_links(links)?;
        for headers in &self.links {
            headers.find_header(pin.height, pin.digest)?;
        }
        self.pin = Some(pin);
        Ok(self)
    }

    /// Rejects the proofs that `restarts` reverse. The latest restart block at or below a proof's
    /// certified height acts as a pin, with `links` as in [`Self::with_pin`].
    ///
    /// A record can only cause rejections, so its signatures are not verified.
    pub fn with_restarts(
        mut self,
        restarts: RestartHistory,
        links: &[Proof],
    ) -> Result<Self, ProofError> {
        self.add_links(links)?;
        self.restarts = restarts;
        Ok(self)
    }

    fn add_links(&mut self, links: &[Proof]) -> Result<(), ProofError> {
        for link in links {
            let certified = &link.finalization.header;
            let blocks = verify_blocks(certified, &link.claims)?;
            self.links.push(LinkedHeaders::new(certified, &blocks));
        }
        Ok(())
    }

    pub fn get_validator_set(&self, epoch: Epoch) -> Result<&ValidatorSet, ProofError> {
        match &self.source {
            ValidatorSource::Set(validators) => (validators.epoch() == epoch).then_some(validators),
            ValidatorSource::Chain(chain) => chain.get_validator_set(epoch),
        }
        .ok_or(ProofError::UnknownEpoch(epoch))
    }

    pub fn verify_proof(&self, proof: &Proof) -> Result<VerifiedProof, ProofError> {
        let certified = &proof.finalization.header;
        let verified = proof.verify(self.get_validator_set(certified.epoch)?)?;
        if let ValidatorSource::Chain(chain) = &self.source {
            chain.check_epoch_range(certified)?;
        }
        if let Some(record) = self.restarts.find_record_at(certified.height) {
            // Views increase along a chain, so no link could exist.
            if certified.height > record.height
                && (certified.epoch, certified.view) <= (record.epoch, record.view)
            {
                return Err(ProofError::Reversed {
                    certified_height: certified.height,
                    restart_height: record.height,
                });
            }
            self.check_pin(&record.get_pin(), &verified)?;
        }
        if let Some(pin) = &self.pin {
            self.check_pin(pin, &verified)?;
        }
        Ok(verified)
    }

    /// Returns the validator whose key signed both votes. A pin has no effect on evidence.
    pub fn verify_evidence(&self, evidence: &Evidence) -> Result<&Validator, ProofError> {
        Ok(evidence.verify(self.get_validator_set(evidence.first.vote.epoch)?)?)
    }

    fn check_pin(
        &self,
        pin: &PinnedCheckpoint,
        verified: &VerifiedProof,
    ) -> Result<(), ProofError> {
        let certified = verified.finalization().header();
        let own_headers = LinkedHeaders::new(certified, verified.blocks());
        let mut error = ProofError::MissingLink {
            certified_height: certified.height,
            pinned_height: pin.height,
        };
        for headers in [&own_headers].into_iter().chain(&self.links) {
            let pinned = headers.find_header(pin.height, pin.digest)?;
            let Some((pinned, linked)) = pinned.zip(headers.0.get(&certified.height)) else {
                continue;
            };
            if linked == certified {
                return self.check_signers(pinned, certified);
            }
            error = ProofError::PinConflict {
                height: certified.height,
                actual: verified.finalization().digest(),
                expected: linked.compute_digest(),
            };
        }
        Err(error)
    }

    /// Checks that a block after `pinned` is certified by the set that `pinned` names for its
    /// child, or by a successor of that set.
    fn check_signers(&self, pinned: &Header, certified: &Header) -> Result<(), ProofError> {
        let child_epoch = if pinned.is_epoch_boundary() {
            pinned.epoch.next()
        } else {
            pinned.epoch
        };
        let is_forked = self
            .get_validator_set(child_epoch)
            .is_ok_and(|validators| validators.digest() != pinned.next_validator_set);
        if certified.height > pinned.height && (certified.epoch < child_epoch || is_forked) {
            return Err(ProofError::RetiredSigners {
                epoch: certified.epoch,
                pinned_height: pinned.height,
            });
        }
        Ok(())
    }
}
