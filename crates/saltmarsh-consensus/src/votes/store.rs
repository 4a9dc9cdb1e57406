//! Received votes, their lazy verification, and the assembly of certificates (C1, C8).

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::ops::Range;

use bytes::Bytes;
use saltmarsh_crypto::{VerifyItem, verify_batch};
use saltmarsh_types::{
    Bitmap, Certificate, Evidence, SignedVote, ValidatorIndex, ValidatorSet, View, Vote, VoteKind,
};

use super::tally::Tally;
use crate::Offense;

/// A response is verified in groups of this size, so an invalid one costs at most one group.
const RESPONSE_GROUP_SIZE: usize = 16;

#[derive(Default)]
struct ViewVotes {
    tallies: [Tally; 3],
    /// Signers for which evidence was already reported.
    equivocators: Bitmap,
}

pub(crate) struct VoteStore {
    validators: ValidatorSet,
    views: BTreeMap<View, ViewVotes>,
    /// The votes with more than f signers, of which one is honest.
    supported_votes: BTreeSet<Vote>,
    /// The highest view that each validator has nullified.
    nullified_views: BTreeMap<ValidatorIndex, View>,
    /// Each validator's highest vote of each kind, unverified: only that validator receives it (R2).
    latest_votes: Vec<[Option<SignedVote>; 3]>,
    verification_count: u64,
    invalid_signers: Vec<ValidatorIndex>,
    evidence: Vec<Evidence>,
}

impl VoteStore {
    pub fn new(validators: ValidatorSet) -> Self {
        Self {
            views: BTreeMap::new(),
            supported_votes: BTreeSet::new(),
            nullified_views: BTreeMap::new(),
            latest_votes: vec![Default::default(); validators.validator_count()],
            verification_count: 0,
            invalid_signers: Vec::new(),
            evidence: Vec::new(),
            validators,
        }
    }

    pub fn count_items(&self) -> usize {
        self.views.len()
    }

    pub fn take_verification_count(&mut self) -> u64 {
        mem::take(&mut self.verification_count)
    }

    /// Returns the signers of the stored votes that turned out to be invalid.
    pub fn take_invalid_signers(&mut self) -> Vec<ValidatorIndex> {
        mem::take(&mut self.invalid_signers)
    }

    pub fn take_evidence(&mut self) -> Vec<Evidence> {
        mem::take(&mut self.evidence)
    }

    pub fn get_latest_vote(&self, signer: ValidatorIndex, kind: VoteKind) -> Option<&SignedVote> {
        self.latest_votes[signer.as_usize()][kind as usize].as_ref()
    }

    pub fn record_latest_vote(&mut self, signed: &SignedVote) {
        let latest_vote =
            &mut self.latest_votes[signed.signer.as_usize()][signed.vote.kind as usize];
        if latest_vote
            .as_ref()
            .is_none_or(|latest| latest.vote.view <= signed.vote.view)
        {
            *latest_vote = Some(signed.clone());
        }
    }

    /// Stores the first vote of its signer, kind and view. Returns whether it is the one that makes
    /// its vote supported.
    pub fn insert_vote(&mut self, signed: SignedVote, is_verified: bool) -> bool {
        let (vote, signer) = (signed.vote, signed.signer);
        let tally = &mut self.views.entry(vote.view).or_default().tallies[vote.kind as usize];
        if !tally.insert_vote(signed, is_verified) {
            return false;
        }
        if vote.kind == VoteKind::Nullify {
            let view = self.nullified_views.entry(signer).or_default();
            *view = vote.view.max(*view);
        }
        tally.count_signers(&vote) == self.validators.max_faulty() + 1
            && self.supported_votes.insert(vote)
    }

    fn get_tally(&self, kind: VoteKind, view: View) -> Option<&Tally> {
        Some(&self.views.get(&view)?.tallies[kind as usize])
    }

    fn list_votes(&self, vote: Vote, is_verified: bool) -> impl Iterator<Item = &SignedVote> {
        self.get_tally(vote.kind, vote.view)
            .into_iter()
            .flat_map(move |tally| tally.list_votes(vote, is_verified))
    }

    /// Returns what `signer` voted with `kind` in `view`, verified or not.
    pub fn get_vote(&self, signer: ValidatorIndex, kind: VoteKind, view: View) -> Option<Vote> {
        Some(self.get_tally(kind, view)?.get_entry(signer)?.signed.vote)
    }

    /// Returns the vote of `kind` with the most signers in the views `lowest_view` to `highest_view`.
    pub fn find_leading_vote(
        &self,
        kind: VoteKind,
        lowest_view: View,
        highest_view: View,
    ) -> Option<Vote> {
        let views = self.views.range(lowest_view..=highest_view);
        let leading =
            views.filter_map(|(_, votes)| votes.tallies[kind as usize].get_leading_vote());
        Some(leading.max_by_key(|(_, signer_count)| *signer_count)?.0)
    }

    /// Returns each vote with more than f signers, and how many more a quorum needs.
    pub fn list_supported_votes(&self) -> impl Iterator<Item = (Vote, usize)> {
        self.supported_votes.iter().map(|vote| {
            let tally = self.get_tally(vote.kind, vote.view);
            let signer_count = tally.map_or(0, |tally| tally.count_signers(vote));
            (*vote, self.validators.quorum().saturating_sub(signer_count))
        })
    }

    /// Returns the validators whose highest nullify vote is in one of `views`.
    pub fn list_nullifiers(&self, views: Range<View>) -> impl Iterator<Item = ValidatorIndex> {
        self.nullified_views
            .iter()
            .filter(move |(_, view)| views.contains(view))
            .map(|(signer, _)| *signer)
    }

    /// Returns the views from `lowest_view` on in which some validator has voted to nullify.
    pub fn list_contested_views(&self, lowest_view: View) -> impl Iterator<Item = View> {
        self.views
            .range(lowest_view..)
            .filter(|(_, votes)| {
                votes.tallies[VoteKind::Nullify as usize]
                    .get_leading_vote()
                    .is_some()
            })
            .map(|(view, _)| *view)
    }

    pub fn has_equivocated(&self, signer: ValidatorIndex, view: View) -> bool {
        self.views
            .get(&view)
            .is_some_and(|votes| votes.equivocators.contains(signer))
    }

    /// Returns one verdict per signature over `vote`. Every signer is a member of the set.
    fn verify_signatures(
        &mut self,
        vote: &Vote,
        signatures: &[(ValidatorIndex, &[u8])],
    ) -> Vec<bool> {
        self.verification_count += signatures.len() as u64;
        let message = &vote.get_signing_message(self.validators.network_id());
        let items: Vec<_> = signatures
            .iter()
            .map(|&(signer, signature)| VerifyItem {
                public_key: &self.validators.members()[signer.as_usize()].voting_key,
                message,
                signature,
            })
            .collect();
        verify_batch(&items)
    }

    pub fn verify_vote(&mut self, signed: &SignedVote) -> Result<(), Offense> {
        let verdicts = self.verify_signatures(&signed.vote, &[get_signature(signed)]);
        verdicts[0].then_some(()).ok_or(Offense::InvalidSignature)
    }

    /// Verifies `votes`, which are in the tally of `vote`, and removes the invalid ones. Returns
    /// whether all are valid.
    fn verify_tallied_votes(&mut self, vote: &Vote, votes: &[SignedVote]) -> bool {
        let signatures: Vec<_> = votes.iter().map(get_signature).collect();
        let verdicts = self.verify_signatures(vote, &signatures);
        for (signed, &is_valid) in votes.iter().zip(&verdicts) {
            let tallies = &mut self.views.entry(vote.view).or_default().tallies;
            tallies[vote.kind as usize].record_verdict(signed.signer, is_valid);
            if !is_valid {
                self.invalid_signers.push(signed.signer);
            }
        }
        !verdicts.contains(&false)
    }

    /// Returns whether `vote` is stored with a valid signature of `signer`.
    pub fn verify_stored_vote(&mut self, vote: &Vote, signer: ValidatorIndex) -> bool {
        let entry = self
            .get_tally(vote.kind, vote.view)
            .and_then(|tally| tally.get_entry(signer));
        let Some(entry) = entry.filter(|entry| entry.signed.vote == *vote) else {
            return false;
        };
        let (is_verified, votes) = (entry.is_verified, [entry.signed.clone()]);
        is_verified || self.verify_tallied_votes(vote, &votes)
    }

    /// Verifies stored signatures over `vote` until a quorum is valid or none is left, and returns
    /// the signers of the valid ones.
    pub fn verify_up_to_quorum(&mut self, vote: Vote) -> Bitmap {
        loop {
            let verified_count = self.list_votes(vote, true).count();
            let missing_count = self.validators.quorum().saturating_sub(verified_count);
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

    /// Returns the certificate of `vote` if a quorum of the stored signatures is valid.
    pub fn assemble_certificate(&mut self, vote: Vote) -> Option<Certificate> {
        (self.verify_up_to_quorum(vote).len() >= self.validators.quorum())
            .then(|| self.build_certificate(vote, &[]))
    }

    /// Returns the certificate that the signatures of `response` complete, if they suffice.
    pub fn complete_certificate(
        &mut self,
        response: &Certificate,
    ) -> Result<Option<Certificate>, Offense> {
        let vote = response.vote;
        let held_signers: Bitmap = self
            .list_votes(vote, true)
            .map(|signed| signed.signer)
            .collect();
        let missing_count = self.validators.quorum().saturating_sub(held_signers.len());
        let signatures: Vec<_> = response
            .list_signatures()
            .filter(|(signer, _)| !held_signers.contains(*signer))
            .take(missing_count)
            .collect();
        if signatures.len() < missing_count {
            return Ok(None);
        }
        for group in signatures.chunks(RESPONSE_GROUP_SIZE) {
            if self.verify_signatures(&vote, group).contains(&false) {
                return Err(Offense::InvalidSignature);
            }
        }
        let certificate = self.build_certificate(vote, &signatures);
        for (signer, signature) in signatures {
            let signature = Bytes::copy_from_slice(signature);
            self.detect_equivocation(&SignedVote {
                vote,
                signer,
                signature,
            })?;
        }
        Ok(Some(certificate))
    }

    fn build_certificate(
        &self,
        vote: Vote,
        verified_signatures: &[(ValidatorIndex, &[u8])],
    ) -> Certificate {
        let quorum = self.validators.quorum();
        let signatures = self.list_votes(vote, true).map(get_signature);
        let signatures = signatures.chain(verified_signatures.iter().copied());
        let certificate =
            Certificate::assemble(vote, self.validators.scheme(), signatures.take(quorum));
        assert_eq!(
            certificate.signers.len(),
            quorum,
            "signer count of {vote:?}"
        );
        certificate
    }

    /// Records evidence if `signed` conflicts with a stored vote. Returns whether that verified
    /// `signed`, or an error if it is invalid.
    pub fn detect_equivocation(&mut self, signed: &SignedVote) -> Result<bool, Offense> {
        let (view, signer) = (signed.vote.view, signed.signer);
        let Some(votes) = self
            .views
            .get(&view)
            .filter(|votes| !votes.equivocators.contains(signer))
        else {
            return Ok(false);
        };
        let mut entries = votes
            .tallies
            .iter()
            .filter_map(|tally| tally.get_entry(signer));
        let Some(entry) = entries.find(|entry| entry.signed.vote.conflicts_with(&signed.vote))
        else {
            return Ok(false);
        };
        let first = entry.signed.clone();
        if !self.verify_stored_vote(&first.vote, signer) {
            return Ok(false);
        }
        self.verify_vote(signed)?;
        self.views
            .entry(view)
            .or_default()
            .equivocators
            .insert(signer);
        self.evidence.push(Evidence {
            first,
            second: signed.clone(),
        });
        Ok(true)
    }

    pub fn discard_below(&mut self, lowest_view: View) {
        self.views = self.views.split_off(&lowest_view);
        self.supported_votes.retain(|vote| vote.view >= lowest_view);
        self.nullified_views.retain(|_, view| *view >= lowest_view);
    }
}

fn get_signature(signed: &SignedVote) -> (ValidatorIndex, &[u8]) {
    (signed.signer, &signed.signature)
}
