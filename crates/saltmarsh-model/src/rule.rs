//! The rules that a model can run without.

/// A rule of `docs/developers/protocol.md`. Each description states the behavior without the rule.
#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Rule {
    /// A certificate has q - 1 signers.
    QuorumSize,
    /// S1: a validator votes to notarize several blocks in one view.
    SingleVote,
    /// S2: a validator votes both to nullify and to finalize a view.
    NullifyOrFinalize,
    /// S2: a nullify vote excludes a finalize vote in its own view only.
    TermWideExclusion,
    /// S3: a validator votes below its highest finalization.
    VoteAboveFinalization,
    /// N6: a term can end at any complete view, as by a local timer.
    FixedTermEnd,
    /// N2: the last block of a term can have a child in that term.
    ChildlessTermEnd,
    /// N2: at index 0, the parent need not be complete.
    CompleteParent,
    /// N2: at a later index, the parent can be in any earlier view.
    PrecedingParent,
    /// N2: a parent that is not complete need not have the validator's own vote.
    OwnParentVote,
    /// N2: skipped views need not be nullified.
    NullifiedSkips,
    /// N4: a validator votes to finalize a block that is not notarized.
    FinalizeComplete,
    /// N6: a validator that holds a view's nullification never completes that view.
    CompleteNullifiedView,
    /// N5: a validator that has abandoned a term nullifies no further view.
    FollowNullify,
    /// L3: no timer runs for the views above a nullified view that became final.
    TimerUntilFinalization,
    /// E1: the last block of an epoch can have a child in a later term of that epoch.
    ChildlessBoundary,
    /// E1: the last block of an epoch can be an optimistic parent.
    ChildlessBoundaryInTerm,
    /// E3: after the upgrade, a nullification of release 0.1.0 skips the rest of a longer term.
    SingleViewTerms,

    /// N4: a validator votes to finalize although N5 would abandon the term.
    FinalizeUnlessAbandoning,
    /// N5: half of the validators, rounded down, end a term by their suspicions.
    AccuserCount,
    /// N5: f nullify votes end a term.
    NullifierCount,
    /// N5: a validator that has nullified does not count toward the majority.
    NullifiersAccuse,
    /// N2: a validator votes only for the proposal of the leader that it has selected.
    AdoptSupportedBlock,
    /// L1: a validator that signed nothing at the end of a term sends no entry for the next.
    EntryAtTermStart,
    /// L3: no timer runs for a missing proposal.
    ProposalTimeout,
    /// L3: no timer runs once a proposal has arrived.
    FinalizationTimeout,

    /// C1: a vote that the network lost is not sent again.
    Retransmission,
    /// C3: an advertised finalization is not requested.
    FinalizationRepair,
    /// C3: the notarization of an advertised complete view is not requested.
    NotarizationRepair,
    /// C3: the nullification below an advertised term is not requested.
    NullificationRepair,
    /// C3: the notarization of a proposal's parent is not requested.
    ParentRepair,
    /// C3: the nullifications of skipped views are not requested.
    SkipRepair,
    /// C3: a request for a skipped view is not answered with a nullification of a lower view.
    CoveringNullification,
    /// C3: the block of a finalization is not requested.
    BlockRepair,
    /// C5: f advertisers prove a skip.
    AdvertiserCount,

    /// D1: a vote is sent before it is synced.
    SyncBeforeSend,
    /// R1: a missing WAL is treated as a new one.
    MissingWalIsLost,
    /// R2: an answer to an earlier query is accepted.
    FreshNonce,
    /// R2: an answer counts before the validator has reached the view that it claims.
    ReachClaimedView,
    /// R2: c does not cover the votes that answering peers have cast ahead of their views.
    AnsweredVotes,
    /// R2: a vote that is absent from the WAL is ignored.
    RollbackDetection,
    /// R3: a validator whose WAL opens votes without a query.
    QueryAtEveryStart,
    /// R4: a restart forgets that the WAL was lost.
    DurableLostRecord,
    /// R4: q - 1 answers end the query of a lost validator.
    LostAnswerCount,
    /// R4: a lost validator counts the answer of a peer whose own query has not ended.
    ConfirmedAnswers,
    /// R4: view c + W is clear.
    ClearViewDistance,
    /// R4: a finalization of c itself makes term t + 1 clear.
    ContinuationDistance,
    /// R4: index W - 1 of term t + 1 is clear.
    ClearIndexInNextTerm,
    /// R4: entering the view after a clear one clears the lost record, without a finalization.
    ClearByFinalization,
    /// R4: a lost validator abstains only until it enters term t + 1.
    AbstentionLength,
    /// R4: a lost validator in term t + 2 votes in earlier terms too, as N4 asks.
    AbstainInEarlierTerms,
    /// R4: the query does not start again in the next epoch.
    QueryInNextEpoch,
    /// R4: the view of a finalization, instead of its block's own view, clears the lost record.
    ClearByBlockView,
    /// R5: the answer of a lost validator counts while that validator abstains.
    LostValidatorIsSilent,
    /// E2: the next epoch starts before the last block is durably final.
    DurableEpochStart,
    /// E2: an answer from another epoch counts.
    IgnoreOtherEpochs,
}

impl Rule {
    /// Whether this rule applies in a model that runs without `removed_rule`.
    pub(crate) fn is_enabled(self, removed_rule: Option<Self>) -> bool {
        removed_rule != Some(self)
    }
}
