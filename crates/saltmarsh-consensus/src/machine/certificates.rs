//! Signature verification, and the assembly of certificates from votes and responses (C1).

use bytes::Bytes;
use saltmarsh_crypto::{VerifyItem, verify_batch};
use saltmarsh_types::{Bitmap, Certificate, SignedVote, ValidatorIndex, Vote, VoteKind};

use super::Consensus;
use crate::tally::Tally;
use crate::{Offense, Record};

/// A response is verified in groups of this size, so an invalid one costs at most one group.
const RESPONSE_GROUP_SIZE: usize = 16;

impl Consensus {
    pub(super) fn get_tally(&self, vote: &Vote) -> Option<&Tally> {
        Some(&self.inboxes.get(&vote.view)?.tallies[vote.kind as usize])
    }

    pub(super) fn list_votes(
        &self,
        vote: Vote,
        is_verified: bool,
    ) -> impl Iterator<Item = &SignedVote> {
        self.get_tally(&vote)
            .into_iter()
            .flat_map(move |tally| tally.list_votes(vote, is_verified))
    }

    /// Returns one verdict per signature over `vote`. Every signer is a member of the set.
    fn verify_signatures(
        &mut self,
        vote: &Vote,
        signatures: &[(ValidatorIndex, &[u8])],
    ) -> Vec<bool> {
        self.counters.vote_verifications += signatures.len() as u64;
        let validators = &self.config.validators;
        let message = &vote.get_signing_message(validators.network_id());
        let items: Vec<_> = signatures
            .iter()
            .map(|&(signer, signature)| VerifyItem {
                public_key: &validators.members()[signer.as_usize()].voting_key,
                message,
                signature,
            })
            .collect();
        verify_batch(&items)
    }

    pub(super) fn verify_vote(&mut self, signed: &SignedVote) -> Result<(), Offense> {
        let verdicts = self.verify_signatures(&signed.vote, &[get_signature(signed)]);
        if verdicts[0] {
            Ok(())
        } else {
            Err(Offense::InvalidSignature)
        }
    }

    /// Verifies `votes`, which are in the tally of `vote`. Removes the invalid ones and suspends
    /// their signers. Returns whether all are valid.
    fn verify_tallied_votes(&mut self, vote: &Vote, votes: &[SignedVote]) -> bool {
        let signatures: Vec<_> = votes.iter().map(get_signature).collect();
        let verdicts = self.verify_signatures(vote, &signatures);
        for (signed, &is_valid) in votes.iter().zip(&verdicts) {
            let inbox = self.inboxes.entry(vote.view).or_default();
            inbox.tallies[vote.kind as usize].record_verdict(signed.signer, is_valid);
            if !is_valid {
                inbox.shards.remove(&signed.signer);
                self.suspend_peer(signed.signer, Offense::InvalidSignature);
            }
        }
        !verdicts.contains(&false)
    }

    /// Returns whether the tally holds `vote` from `signer`, after verifying it if necessary.
    pub(super) fn verify_stored_vote(
        &mut self,
        vote: &Vote,
        signer: ValidatorIndex,
    ) -> Result<bool, Offense> {
        let entry = self
            .get_tally(vote)
            .and_then(|tally| tally.get_entry(signer));
        let Some(entry) = entry.filter(|entry| entry.signed.vote == *vote) else {
            return Ok(false);
        };
        let (is_verified, votes) = (entry.is_verified, [entry.signed.clone()]);
        if is_verified || self.verify_tallied_votes(vote, &votes) {
            Ok(true)
        } else {
            Err(Offense::InvalidSignature)
        }
    }

    /// Verifies stored signatures over `vote` until a quorum is valid or none is left, and returns
    /// the signers of the valid ones.
    pub(super) fn verify_up_to_quorum(&mut self, vote: Vote) -> Bitmap {
        loop {
            let missing_count = self
                .quorum()
                .saturating_sub(self.list_votes(vote, true).count());
            let votes: Vec<_> = self
                .list_votes(vote, false)
                .take(missing_count)
                .cloned()
                .collect();
            if self.verify_tallied_votes(&vote, &votes) {
                return self
                    .list_votes(vote, true)
                    .map(|signed| signed.signer)
                    .collect();
            }
        }
    }

    pub(super) fn needs_certificate(&self, kind: VoteKind, view: saltmarsh_types::View) -> bool {
        view > self.get_finalization_view() && self.get_certificate(kind, view).is_none()
    }

    /// Returns the smallest number of further votes that could form a needed certificate.
    pub fn count_missing_votes(&self) -> usize {
        let tallies = self.inboxes.values().flat_map(|inbox| &inbox.tallies);
        let vote_counts = tallies
            .filter_map(Tally::get_leading_vote)
            .filter(|(vote, _)| self.needs_certificate(vote.kind, vote.view))
            .map(|(_, count)| count);
        self.quorum().saturating_sub(vote_counts.max().unwrap_or(0))
    }

    /// Turns every needed tally that has reached the quorum into a certificate.
    pub(super) fn assemble_certificates(&mut self) {
        // Within a view the finalization comes first, because it makes the notarization obsolete.
        let tallies = self
            .inboxes
            .values()
            .flat_map(|inbox| inbox.tallies.iter().rev());
        let votes: Vec<Vote> = tallies
            .filter_map(Tally::get_leading_vote)
            .filter(|(vote, count)| {
                *count >= self.quorum() && self.needs_certificate(vote.kind, vote.view)
            })
            .map(|(vote, _)| vote)
            .collect();
        for vote in votes {
            if self.needs_certificate(vote.kind, vote.view)
                && self.verify_up_to_quorum(vote).len() >= self.quorum()
            {
                self.add_certificate(vote, &[]);
            }
        }
    }

    /// Completes a certificate with the signatures of a response. Returns whether it did.
    pub(super) fn handle_signatures(&mut self, response: Certificate) -> Result<bool, Offense> {
        let (vote, validators) = (response.vote, &self.config.validators);
        let is_well_formed = vote.epoch == validators.epoch()
            && response.scheme == validators.scheme()
            && response
                .signers
                .iter()
                .all(|signer| validators.get_member(signer).is_some());
        if !is_well_formed {
            return Err(Offense::MalformedMessage);
        }
        if !self.needs_certificate(vote.kind, vote.view) {
            return Ok(false);
        }
        let held_signers: Bitmap = self
            .list_votes(vote, true)
            .map(|signed| signed.signer)
            .collect();
        let missing_count = self.quorum().saturating_sub(held_signers.len());
        let signatures: Vec<_> = response
            .list_signatures()
            .filter(|(signer, _)| !held_signers.contains(*signer))
            .take(missing_count)
            .collect();
        if signatures.len() < missing_count {
            return Ok(false);
        }
        for group in signatures.chunks(RESPONSE_GROUP_SIZE) {
            if self.verify_signatures(&vote, group).contains(&false) {
                return Err(Offense::InvalidSignature);
            }
        }
        self.add_certificate(vote, &signatures);
        for (signer, signature) in signatures {
            // An error concerns the signer's stored vote, and has suspended the signer.
            let _ = self.detect_equivocation(&SignedVote {
                vote,
                signer,
                signature: Bytes::copy_from_slice(signature),
            });
        }
        Ok(true)
    }

    /// Journals and stores the certificate made of the verified votes and `verified_signatures`.
    fn add_certificate(&mut self, vote: Vote, verified_signatures: &[(ValidatorIndex, &[u8])]) {
        let signatures = self
            .list_votes(vote, true)
            .map(get_signature)
            .chain(verified_signatures.iter().copied());
        let certificate = Certificate::assemble(
            vote,
            self.config.validators.scheme(),
            signatures.take(self.quorum()),
        );
        assert_eq!(
            certificate.signers.len(),
            self.quorum(),
            "signer count of {vote:?}"
        );
        self.records.push(Record::Certificate(certificate.clone()));
        self.store_certificate(certificate);
    }

    pub(super) fn store_certificate(&mut self, certificate: Certificate) {
        let vote = certificate.vote;
        let round = self.rounds.entry(vote.view).or_default();
        round.certificates[vote.kind as usize] = Some(certificate.clone());
        match vote.kind {
            VoteKind::Notarize => self.add_candidate(vote.digest, vote.view),
            VoteKind::Nullify => {
                round.is_nullified = true;
                self.counters.nullified_views += 1;
                self.enter_view(vote.view.next());
            }
            VoteKind::Finalize => {
                self.add_candidate(vote.digest, vote.view);
                self.adopt_finalization(certificate);
            }
        }
    }
}

fn get_signature(signed: &SignedVote) -> (ValidatorIndex, &[u8]) {
    (signed.signer, &signed.signature)
}
