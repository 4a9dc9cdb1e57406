//! From a suspicion to a nullify vote (N5, L3, L4).

use std::time::Duration;

use saltmarsh_consensus::{Body, FailureCause, Recipient, Status, Term};
use saltmarsh_types::testing::TestConfig;
use saltmarsh_types::{Epoch, View, Vote};

use crate::fixture::{Fixture, PAYLOAD, build_nullify_vote, build_status, get_view};

const MILLISECOND: Duration = Duration::from_millis(1);

#[test]
fn suspicion_is_broadcast_at_once_and_restricts_no_vote() {
    let (mut fixture, chain) = Fixture::start_in_second_term(4, 1);
    fixture.advance_time(525 * MILLISECOND);
    let mut messages = fixture.effects.messages.iter();
    assert!(
        messages
            .any(|(recipient, message)| *recipient == Recipient::All
                && message.status.suspects_leader)
    );
    fixture.deliver_notarized_block(&chain[0]);
    assert_eq!(
        fixture.own_votes.last(),
        Some(&chain[0].get_finalize_vote())
    );
}

#[test]
fn term_is_abandoned_by_a_majority_of_suspicions_or_by_more_than_f_nullifiers() {
    for (has_own_suspicion, suspecter_count, nullifier_count, expected) in [
        (true, 4, 0, false),
        (true, 0, 4, false),
        (true, 5, 0, false),
        (true, 6, 0, true),
        (false, 6, 0, false),
        (false, 7, 0, true),
        (false, 2, 4, false),
        (false, 3, 4, true),
        (false, 0, 5, true),
    ] {
        let (mut fixture, _) = Fixture::start_in_second_term(13, 0);
        if has_own_suspicion {
            fixture.consensus.report_censorship(Term(2));
        }
        // A nullifier that also suspects counts once.
        fixture.peer_status.suspects_leader = true;
        let mut voters = fixture.list_voters(2).into_iter();
        for voter in voters.by_ref().take(nullifier_count) {
            fixture.deliver_vote(voter, build_nullify_vote(2));
        }
        for voter in voters.take(suspecter_count) {
            fixture.deliver_body(voter, Body::Status);
        }
        assert_eq!(
            fixture.own_votes.contains(&build_nullify_vote(2)),
            expected,
            "suspecter_count {suspecter_count}, nullifier_count {nullifier_count}"
        );
    }
}

#[test]
fn finalization_releases_no_finalize_vote_while_a_majority_suspects_the_leader() {
    let (mut fixture, chain) = Fixture::start_in_second_term(4, 2);
    fixture.peer_status.suspects_leader = true;
    fixture.deliver_from_all(Body::Status);
    assert_eq!(fixture.own_votes.last(), Some(&build_nullify_vote(2)));
    for block in &chain {
        fixture.deliver_notarized_block(block);
    }
    fixture.deliver_quorum(chain[0].get_finalize_vote());
    let mut expected_vote = build_nullify_vote(2);
    expected_vote.view = expected_vote.view.next();
    assert_eq!(fixture.own_votes.last(), Some(&expected_vote));
    assert!(!fixture.own_votes.contains(&chain[1].get_finalize_vote()));
}

#[test]
fn suspicions_of_another_term_or_of_a_disconnected_peer_do_not_count() {
    let (mut fixture, _) = Fixture::start_in_second_term(7, 0);
    fixture.consensus.report_censorship(Term(1));
    assert_eq!(fixture.consensus.get_suspicion(), None);
    for term in [1, 3, 2] {
        let status = Status {
            suspects_leader: true,
            ..build_status(term)
        };
        for voter in fixture.list_voters(2) {
            fixture.deliver_message(voter, status, Body::Status);
            if term == 2 {
                fixture.consensus.handle_disconnected(voter);
            }
        }
    }
    assert_eq!(fixture.list_failure_causes(), []);
}

#[test]
fn suspicion_outlasts_a_late_proposal_by_t_and_censorship_by_4t() {
    for (cause, expected_block_count) in [
        (FailureCause::ProposalTimeout, 2),
        (FailureCause::Censorship, 6),
    ] {
        let (mut fixture, chain) = Fixture::start_in_second_term(4, 8);
        match cause {
            FailureCause::Censorship => fixture.consensus.report_censorship(Term(2)),
            _ => fixture.advance_time(525 * MILLISECOND),
        }
        for (index, block) in chain.iter().enumerate() {
            fixture.deliver_final_block(block);
            assert_eq!(
                fixture.consensus.get_suspicion(),
                (index < expected_block_count).then_some(cause)
            );
            fixture.advance_time(400 * MILLISECOND);
        }
    }
}

#[test]
fn leader_is_not_live_after_the_status_interval_and_a_quarter_of_t() {
    let mut fixture = Fixture::start_voter();
    fixture.are_peers_responsive = false;
    fixture.deliver_quorum(build_nullify_vote(1));
    fixture.deliver_abstentions(Term(2));
    fixture.deliver_proposal(&fixture.build_block(&fixture.genesis, 2, b""));
    for (delay_ms, expected) in [(700, None), (1, Some(FailureCause::LeaderNotLive))] {
        fixture.advance_time(delay_ms * MILLISECOND);
        fixture.run_step();
        assert_eq!(fixture.consensus.get_suspicion(), expected);
    }
}

#[test]
fn leader_whose_every_step_proposes_still_times_out() {
    let mut config = TestConfig::default();
    config.parameters.block_interval_ms = 100;
    let mut fixture = Fixture::start_with_config(&config, 2);
    fixture.finalize_first_term();
    // Steps that are 400 ms late extend the timeout of 750 ms to about 2 s.
    for _ in 0..5 {
        fixture.now.monotonic += 500 * MILLISECOND;
        fixture.are_peers_responsive = false;
        fixture.effects.messages.clear();
        fixture.run_step();
        assert!(fixture.take_proposal().is_some());
    }
    assert_eq!(
        fixture.consensus.get_suspicion(),
        Some(FailureCause::FinalizationTimeout)
    );
}

#[test]
fn blocks_of_another_lottery_winner_are_no_equivocation_of_the_leader() {
    let (mut fixture, chain) = Fixture::start_in_second_term(7, 2);
    let voters = fixture.list_voters(2);
    let other_id = fixture.validators().members()[voters[0].as_usize()].id;
    let mut parent = fixture.effects.finalized[0].finalization.header.clone();
    for block in &chain {
        fixture.deliver_proposal(block);
        let mut other_block =
            fixture.build_block_with_state(&parent, 2, PAYLOAD, |state| state.leader = other_id);
        other_block.leader = voters[0];
        for &voter in &voters[..3] {
            fixture.deliver_vote(voter, other_block.get_notarize_vote());
        }
        fixture.deliver_proposal(&other_block);
        parent = other_block.header;
    }
    assert_eq!(fixture.consensus.get_suspicion(), None);
}

#[test]
fn vote_for_a_future_view_does_not_count_as_a_later_participation() {
    let mut fixture = Fixture::start_voter();
    let (peer, view) = (fixture.peers[0], fixture.consensus.view());
    for (vote_view, expected) in [(View(u64::MAX), None), (get_view(4, 0), Some(view))] {
        fixture.deliver_vote(peer, Vote::nullify(Epoch(0), vote_view));
        let summary = fixture.consensus.list_peers().nth(peer.as_usize());
        assert_eq!(summary.unwrap().latest_vote_view, expected);
    }
}
