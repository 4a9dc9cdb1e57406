//! Verified certificates, and the views that they show to be nullified.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use saltmarsh_types::{Certificate, SignedVote, ValidatorIndex, View, Vote, VoteKind};

use crate::{Term, TermLayout};

/// While blocks are missing, state is kept for this many finalizations. Catch-up supplies the rest.
const RETAINED_FINALIZATION_COUNT: usize = 32;

pub(crate) struct CertificateStore {
    layout: TermLayout,
    notarizations: BTreeMap<View, Certificate>,
    /// The lowest nullification of each term.
    nullifications: BTreeMap<Term, Certificate>,
    /// In ascending order. The last one is the highest, and is never discarded.
    finalizations: VecDeque<Certificate>,
    /// The W finalizations before those. A peer that is slightly behind lacks only a few of their
    /// signatures, whereas a whole certificate would delay the votes behind it by a round trip.
    superseded_finalizations: VecDeque<Certificate>,
    /// The lowest view of each term that f + 1 peers advertise as nullified (C5).
    advertised_skips: BTreeMap<Term, View>,
    /// The highest view that is known to be final, with or without a certificate.
    finalization_view: View,
}

impl CertificateStore {
    pub fn new(layout: TermLayout, finalized_view: View) -> Self {
        Self {
            layout,
            notarizations: BTreeMap::new(),
            nullifications: BTreeMap::new(),
            finalizations: VecDeque::new(),
            superseded_finalizations: VecDeque::new(),
            advertised_skips: BTreeMap::new(),
            finalization_view: finalized_view,
        }
    }

    pub fn finalization_view(&self) -> View {
        self.finalization_view
    }

    pub fn count_items(&self) -> usize {
        self.notarizations.len() + self.nullifications.len() + self.finalizations.len()
    }

    /// Returns the certificate of `kind` that settles `view`: its notarization, the nullification
    /// that skips it, or the highest finalization if that is not below it.
    pub fn get_certificate(&self, kind: VoteKind, view: View) -> Option<&Certificate> {
        match kind {
            VoteKind::Notarize => self.notarizations.get(&view),
            VoteKind::Nullify => self
                .nullifications
                .get(&self.layout.get_term(view))
                .filter(|certificate| certificate.vote.view <= view),
            VoteKind::Finalize => self
                .finalizations
                .back()
                .filter(|certificate| certificate.vote.view >= view),
        }
    }

    pub fn needs_certificate(&self, kind: VoteKind, view: View) -> bool {
        view > self.finalization_view && self.get_certificate(kind, view).is_none()
    }

    /// Stores `certificate` unless one that implies it is held.
    pub fn insert_certificate(&mut self, certificate: Certificate) {
        let (kind, view) = (certificate.vote.kind, certificate.vote.view);
        if self.get_certificate(kind, view).is_some() {
            return;
        }
        match kind {
            VoteKind::Notarize => drop(self.notarizations.insert(view, certificate)),
            VoteKind::Nullify => drop(
                self.nullifications
                    .insert(self.layout.get_term(view), certificate),
            ),
            VoteKind::Finalize => {
                self.finalization_view = self.finalization_view.max(view);
                self.finalizations.push_back(certificate);
            }
        }
    }

    /// Returns the notarizations of `lowest_view` and above, in ascending order.
    pub fn list_notarizations(&self, lowest_view: View) -> impl Iterator<Item = &Certificate> {
        self.notarizations
            .range(lowest_view..)
            .map(|(_, certificate)| certificate)
    }

    /// Returns the finalizations, highest first.
    pub fn list_finalizations(&self) -> impl Iterator<Item = &Certificate> {
        self.finalizations.iter().rev()
    }

    /// Returns the finalization of exactly `vote`, even if a higher one has superseded it.
    pub fn find_finalization(&self, vote: Vote) -> Option<&Certificate> {
        self.list_finalizations()
            .chain(&self.superseded_finalizations)
            .find(|certificate| certificate.vote == vote)
    }

    /// Returns the number of finalizations above `finalized_view`.
    pub fn count_pending_finalizations(&self, finalized_view: View) -> usize {
        self.list_finalizations()
            .take_while(|entry| entry.vote.view > finalized_view)
            .count()
    }

    pub fn record_advertised_skip(&mut self, view: View) {
        let lowest_view = self
            .advertised_skips
            .entry(self.layout.get_term(view))
            .or_insert(view);
        *lowest_view = view.min(*lowest_view);
    }

    /// Returns the view from which the rest of `term` is known to be nullified.
    fn get_lowest_skipped_view(&self, term: Term) -> Option<View> {
        let certified = self
            .nullifications
            .get(&term)
            .map(|certificate| certificate.vote.view);
        certified
            .into_iter()
            .chain(self.advertised_skips.get(&term).copied())
            .min()
    }

    /// Returns, for each term from that of `lowest_view` to the one before `term`, the first view
    /// at or above `lowest_view` if it is not known to be nullified. The highest comes first.
    pub fn list_unproven_skips(&self, lowest_view: View, term: Term) -> impl Iterator<Item = View> {
        (self.layout.get_term(lowest_view).0..term.0)
            .rev()
            .filter_map(move |number| {
                let view = self.layout.get_first_view(Term(number)).max(lowest_view);
                let skipped_from = self.get_lowest_skipped_view(Term(number));
                skipped_from
                    .is_none_or(|skipped_from| skipped_from > view)
                    .then_some(view)
            })
    }

    /// Returns the lowest view from which every view before `term` is known to be nullified.
    pub fn get_nullified_run_start(&self, term: Term) -> View {
        let mut start = self.layout.get_first_view(term);
        while self.layout.get_index(start) == 0
            && start > View(0)
            && let Some(view) = self.get_lowest_skipped_view(self.layout.get_term(start.previous()))
        {
            start = view;
        }
        start
    }

    /// Returns the highest vote of `signer` and `kind` in a certificate. Unlike direct votes, it
    /// survives a restart of this validator.
    pub fn find_latest_vote(&self, signer: ValidatorIndex, kind: VoteKind) -> Option<SignedVote> {
        let certificates = self
            .finalizations
            .iter()
            .chain(self.notarizations.values())
            .chain(self.nullifications.values());
        let certificate = certificates
            .filter(|certificate| {
                certificate.vote.kind == kind && certificate.signers.contains(signer)
            })
            .max_by_key(|certificate| certificate.vote.view)?;
        let (_, signature) = certificate
            .list_signatures()
            .find(|entry| entry.0 == signer)?;
        Some(SignedVote {
            vote: certificate.vote,
            signer,
            signature: Bytes::copy_from_slice(signature),
        })
    }

    /// Discards what the finalized block of `finalized_view` makes obsolete, and what is left to
    /// catch-up. Returns the lowest view whose state is still needed.
    pub fn discard_obsolete(&mut self, finalized_view: View) -> View {
        self.finalization_view = self.finalization_view.max(finalized_view);
        while self.finalizations.len() > RETAINED_FINALIZATION_COUNT
            || (self.finalizations.len() > 1 && self.finalizations[0].vote.view <= finalized_view)
        {
            self.superseded_finalizations
                .extend(self.finalizations.pop_front());
            if self.superseded_finalizations.len() as u64 > self.layout.lookahead() {
                self.superseded_finalizations.pop_front();
            }
        }
        let mut lowest_view = finalized_view.next();
        if self.finalizations.len() == RETAINED_FINALIZATION_COUNT {
            lowest_view = lowest_view.max(self.finalizations[0].vote.view);
        }
        let lowest_term = self.layout.get_term(self.finalization_view);
        self.notarizations = self.notarizations.split_off(&lowest_view);
        self.nullifications = self.nullifications.split_off(&lowest_term);
        self.advertised_skips = self.advertised_skips.split_off(&lowest_term);
        lowest_view
    }
}
