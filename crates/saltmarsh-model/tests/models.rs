//! Each model within small bounds, with all rules and without each one.

use std::num::NonZeroUsize;

use clap::ValueEnum;
use saltmarsh_model::{
    AGREEMENT, Bounds, EPOCH_END, LEADER_REPLACEMENT, LEADER_RETENTION, LeaderModel,
    NO_SECOND_VOTE, PROGRESS, RecoveryModel, RepairModel, Report, Rule, SearchOptions, TERM_END,
    VotingModel, check_model,
};

/// One thread makes the search, and so the first violated property, deterministic.
fn build_options(is_breadth_first: bool) -> SearchOptions {
    SearchOptions {
        thread_count: NonZeroUsize::MIN,
        is_breadth_first,
    }
}

/// Terms of one view are protocol version 1, where W is 0. Otherwise W is 1.
fn build_bounds(view_count: u8, term_length: u8) -> Bounds {
    Bounds {
        view_count,
        term_length,
        window: u8::from(term_length > 1),
    }
}

const VOTING: VotingModel = VotingModel {
    bounds: Bounds {
        view_count: 3,
        term_length: 2,
        window: 1,
    },
    has_epoch_boundary: false,
    has_upgrade: false,
    removed_rule: None,
};
const VOTING_WITH_BOUNDARY: VotingModel = VotingModel {
    has_epoch_boundary: true,
    ..VOTING
};
const VOTING_WITH_UPGRADE: VotingModel = VotingModel {
    has_upgrade: true,
    ..VOTING_WITH_BOUNDARY
};

fn check_voting(model: VotingModel, removed_rule: Option<Rule>) -> Report {
    let model = VotingModel {
        removed_rule,
        ..model
    };
    check_model(model, build_options(removed_rule.is_some()))
}

fn check_repair(term_length: u8, removed_rule: Option<Rule>) -> Report {
    let model = RepairModel {
        bounds: build_bounds(2, term_length),
        removed_rule,
    };
    check_model(model, build_options(removed_rule.is_some()))
}

fn check_recovery(
    bounds: Bounds,
    epoch_count: u8,
    max_disk_faults: u8,
    removed_rule: Option<Rule>,
) -> Report {
    let model = RecoveryModel {
        bounds,
        epoch_count,
        max_disk_faults,
        removed_rule,
    };
    check_model(model, build_options(false))
}

/// Seven validators are the fewest for which f + 1, a majority and q all differ.
fn check_suspicions(removed_rule: Option<Rule>) -> Report {
    let model = LeaderModel {
        faulty_count: 2,
        view_count: 1,
        has_lottery: false,
        has_censorship: false,
        removed_rule,
    };
    check_model(model, build_options(false))
}

fn check_lottery(removed_rule: Option<Rule>) -> Report {
    let model = LeaderModel {
        faulty_count: 1,
        view_count: 1,
        has_lottery: true,
        has_censorship: false,
        removed_rule,
    };
    check_model(model, build_options(removed_rule.is_some()))
}

/// Staggered finalizations need three views.
fn check_censorship(removed_rule: Option<Rule>) -> Report {
    let model = LeaderModel {
        faulty_count: 1,
        view_count: 3,
        has_lottery: false,
        has_censorship: true,
        removed_rule,
    };
    check_model(model, build_options(false))
}

fn assert_properties_hold(report: Report) {
    assert_eq!(report.counterexample, None);
    assert_eq!(report.unreached_properties, [""; 0]);
}

#[test]
fn equivocating_leaders_cannot_fork_the_chain() {
    assert_properties_hold(check_voting(VOTING, None));
}

#[test]
fn old_validator_set_finalizes_nothing_beyond_its_last_block() {
    assert_properties_hold(check_voting(VOTING_WITH_BOUNDARY, None));
}

#[test]
fn votes_of_the_previous_release_keep_their_meaning() {
    assert_properties_hold(check_voting(VOTING_WITH_UPGRADE, None));
}

#[test]
fn repair_restores_progress_from_every_state() {
    for term_length in 1..=3 {
        assert_properties_hold(check_repair(term_length, None));
    }
}

#[test]
fn withdrawn_and_selective_suspicions_stall_no_term() {
    assert_properties_hold(check_suspicions(None));
}

#[test]
fn disagreement_on_the_lottery_winner_stalls_no_term() {
    assert_properties_hold(check_lottery(None));
}

#[test]
fn staggered_finalizations_do_not_prolong_an_abandoned_term() {
    assert_properties_hold(check_censorship(None));
}

#[test]
fn disk_fault_within_a_term_permits_no_second_vote() {
    assert_properties_hold(check_recovery(build_bounds(4, 3), 1, 1, None));
}

#[test]
fn two_disk_faults_permit_no_second_vote() {
    assert_properties_hold(check_recovery(build_bounds(3, 1), 1, 2, None));
}

#[test]
fn disk_fault_at_the_epoch_boundary_permits_no_second_vote() {
    assert_properties_hold(check_recovery(build_bounds(2, 1), 2, 1, None));
}

#[test]
fn removing_any_rule_yields_a_counterexample() {
    use Rule::*;
    for &rule in Rule::value_variants() {
        let check_recovery = |bounds, epoch_count, max_disk_faults| {
            let report = check_recovery(bounds, epoch_count, max_disk_faults, Some(rule));
            (report, NO_SECOND_VOTE)
        };
        let (report, expected) = match rule {
            QuorumSize
            | SingleVote
            | NullifyOrFinalize
            | TermWideExclusion
            | VoteAboveFinalization
            | FixedTermEnd
            | ChildlessTermEnd
            | CompleteParent
            | OwnParentVote
            | NullifiedSkips
            | FinalizeComplete => (check_voting(VOTING, Some(rule)), AGREEMENT),
            PrecedingParent => {
                let bounds = build_bounds(4, 2);
                (
                    check_voting(VotingModel { bounds, ..VOTING }, Some(rule)),
                    AGREEMENT,
                )
            }
            ChildlessBoundary | ChildlessBoundaryInTerm => {
                (check_voting(VOTING_WITH_BOUNDARY, Some(rule)), EPOCH_END)
            }
            SingleViewTerms => (check_voting(VOTING_WITH_UPGRADE, Some(rule)), AGREEMENT),
            AccuserCount | NullifierCount => (check_suspicions(Some(rule)), LEADER_RETENTION),
            NullifiersAccuse | ProposalTimeout | FinalizationTimeout => {
                (check_suspicions(Some(rule)), TERM_END)
            }
            AdoptSupportedBlock | EntryAtTermStart => (check_lottery(Some(rule)), LEADER_RETENTION),
            FinalizeUnlessAbandoning => (check_censorship(Some(rule)), LEADER_REPLACEMENT),
            AdvertiserCount => (check_repair(1, Some(rule)), AGREEMENT),
            CompleteNullifiedView
            | FollowNullify
            | TimerUntilFinalization
            | Retransmission
            | FinalizationRepair
            | NotarizationRepair
            | NullificationRepair
            | ParentRepair
            | SkipRepair
            | CoveringNullification
            | BlockRepair => (check_repair(2, Some(rule)), PROGRESS),
            SyncBeforeSend
            | MissingWalIsLost
            | FreshNonce
            | RollbackDetection
            | QueryAtEveryStart
            | DurableLostRecord
            | LostAnswerCount
            | AbstentionLength
            | AbstainInEarlierTerms
            | ClearIndexInNextTerm
            | ContinuationDistance
            | AnsweredVotes => check_recovery(build_bounds(3, 2), 1, 1),
            ClearViewDistance => check_recovery(build_bounds(3, 3), 1, 1),
            ClearByFinalization => check_recovery(build_bounds(4, 3), 1, 1),
            ReachClaimedView => check_recovery(build_bounds(3, 1), 1, 1),
            ConfirmedAnswers | LostValidatorIsSilent => check_recovery(build_bounds(3, 1), 1, 2),
            QueryInNextEpoch | DurableEpochStart | ClearByBlockView | IgnoreOtherEpochs => {
                check_recovery(build_bounds(3, 1), 2, 1)
            }
        };
        let property = report
            .counterexample
            .map(|counterexample| counterexample.property);
        assert_eq!(property, Some(expected), "without {rule:?}");
    }
}
