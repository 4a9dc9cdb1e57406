//! Each model within small bounds, with all rules and without each one.

use std::num::NonZeroUsize;

use clap::ValueEnum;
use saltmarsh_model::{
    AGREEMENT, EPOCH_END, NO_SECOND_VOTE, PROGRESS, RecoveryModel, RepairModel, Report, Rule,
    SearchOptions, VotingModel, check_model,
};

/// One thread makes the search, and so the first violated property, deterministic.
fn build_options(is_breadth_first: bool) -> SearchOptions {
    SearchOptions {
        thread_count: NonZeroUsize::MIN,
        is_breadth_first,
    }
}

fn check_voting(has_epoch_boundary: bool, removed_rule: Option<Rule>) -> Report {
    check_model(
        VotingModel {
            view_count: 3,
            has_epoch_boundary,
            removed_rule,
        },
        build_options(removed_rule.is_some()),
    )
}

fn check_repair(removed_rule: Option<Rule>) -> Report {
    check_model(
        RepairModel {
            view_count: 2,
            removed_rule,
        },
        build_options(removed_rule.is_some()),
    )
}

fn check_recovery(
    view_count: u8,
    epoch_count: u8,
    max_disk_faults: u8,
    removed_rule: Option<Rule>,
) -> Report {
    check_model(
        RecoveryModel {
            view_count,
            epoch_count,
            max_disk_faults,
            removed_rule,
        },
        build_options(false),
    )
}

fn assert_properties_hold(report: Report) {
    assert_eq!(report.counterexample, None);
    assert_eq!(report.unreached_situations, [""; 0]);
}

#[test]
fn equivocating_leaders_cannot_fork_the_chain() {
    assert_properties_hold(check_voting(false, None));
}

#[test]
fn old_validator_set_finalizes_nothing_beyond_its_last_block() {
    assert_properties_hold(check_voting(true, None));
}

#[test]
fn repair_restores_progress_from_every_state() {
    assert_properties_hold(check_repair(None));
}

#[test]
fn two_disk_faults_permit_no_second_vote() {
    assert_properties_hold(check_recovery(4, 1, 2, None));
}

#[test]
fn disk_fault_at_the_epoch_boundary_permits_no_second_vote() {
    assert_properties_hold(check_recovery(2, 2, 1, None));
}

#[test]
fn removing_any_rule_yields_a_counterexample() {
    use Rule::*;
    for &rule in Rule::value_variants() {
        let (report, expected) = match rule {
            QuorumSize | SingleVote | NullifyOrFinalize | CompleteParent | NullifiedSkips
            | FinalizeComplete => (check_voting(false, Some(rule)), AGREEMENT),
            ChildlessBoundary => (check_voting(true, Some(rule)), EPOCH_END),
            AdvertiserCount => (check_repair(Some(rule)), AGREEMENT),
            CompleteNullifiedView
            | Retransmission
            | FinalizationRepair
            | NotarizationRepair
            | NullificationRepair
            | ParentRepair
            | SkipRepair
            | BlockRepair => (check_repair(Some(rule)), PROGRESS),
            SyncBeforeSend | MissingWalIsLost | FreshNonce | ReachClaimedView
            | RollbackDetection | QueryAtEveryStart | DurableLostRecord | LostAnswerCount
            | AbstentionLength => (check_recovery(3, 1, 1, Some(rule)), NO_SECOND_VOTE),
            ConfirmedAnswers | LostValidatorIsSilent => {
                (check_recovery(3, 1, 2, Some(rule)), NO_SECOND_VOTE)
            }
            QueryInNextEpoch | DurableEpochStart => {
                (check_recovery(2, 2, 1, Some(rule)), NO_SECOND_VOTE)
            }
            ClearByBlockView | IgnoreOtherEpochs => {
                (check_recovery(3, 2, 1, Some(rule)), NO_SECOND_VOTE)
            }
        };
        let property = report
            .counterexample
            .map(|counterexample| counterexample.property);
        assert_eq!(property, Some(expected), "without {rule:?}");
    }
}
