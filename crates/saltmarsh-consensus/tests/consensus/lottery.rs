//! The selection of leaders by secret lottery (L1).

use std::collections::BTreeSet;
use std::time::Duration;

use saltmarsh_consensus::{
    Body, Commitments, Echo, LeaderSelector, LeaderState, LotteryEntry, Period, Status,
    TERMS_PER_PERIOD, Term, Ticket, TicketGenerator,
};
use saltmarsh_types::testing::{TestConfig, TestNetwork};
use saltmarsh_types::{Digest, Encode, Header, ValidatorId, ValidatorIndex};

use crate::fixture::{Fixture, PAYLOAD, TestBlock, build_nullify_vote, get_view};

const MILLISECOND: Duration = Duration::from_millis(1);

/// A validator of seven, with the ticket generators of all.
struct Election {
    fixture: Fixture,
    generators: Vec<TicketGenerator>,
}

fn build_generators(validator_count: u32) -> Vec<TicketGenerator> {
    let network = TestNetwork::new(&TestConfig {
        validator_count,
        ..TestConfig::default()
    });
    let members = network
        .validators()
        .members()
        .iter()
        .zip(&network.validator_keys);
    members
        .map(|(member, keys)| {
            TicketGenerator::new(
                network.validators().network_id(),
                member.id,
                &keys.voting_key,
            )
        })
        .collect()
}

fn rank_validators(generators: &[TicketGenerator], term: u64, seed: u32) -> Vec<ValidatorIndex> {
    let mut ranking: Vec<_> = (0..generators.len() as u16).map(ValidatorIndex).collect();
    ranking.sort_by_cached_key(|index| {
        generators[index.as_usize()]
            .derive_ticket(Term(term))
            .compute_rank(seed)
    });
    ranking
}

impl Election {
    /// Returns the election and its ranking for `term`. The validator under test ranks last.
    fn start(term: u64) -> (Self, Vec<ValidatorIndex>) {
        let generators = build_generators(7);
        let ranking = rank_validators(&generators, term, 0);
        let mut fixtures = (0..7).map(|rotation_term| Fixture::start_leader(7, rotation_term));
        let fixture = fixtures
            .find(|fixture| fixture.config.own_index == ranking[6])
            .unwrap();
        (
            Self {
                fixture,
                generators,
            },
            ranking,
        )
    }

    fn build_echoes(&self, period: u64, owners: &[ValidatorIndex]) -> Body {
        let period = Period(period);
        let echoes = owners.iter().map(|&owner| Echo {
            owner,
            commitment: self.generators[owner.as_usize()].derive_commitment(period),
        });
        Body::Commitments(Commitments {
            period,
            echoes: echoes.collect(),
        })
    }

    fn deliver_echoes(&mut self, owners: &[ValidatorIndex]) {
        self.fixture.deliver_from_all(self.build_echoes(0, owners));
    }

    fn fail_terms_before(&mut self, term: u64) {
        self.fixture.are_peers_responsive = false;
        (1..term).for_each(|term| self.fixture.deliver_quorum(build_nullify_vote(term)));
    }

    fn deliver_tickets(&mut self, term: u64, owners: &[ValidatorIndex]) {
        for &owner in owners {
            self.deliver_ticket(
                term,
                owner,
                self.generators[owner.as_usize()].derive_ticket(Term(term)),
            );
        }
    }

    fn deliver_ticket(&mut self, term: u64, sender: ValidatorIndex, ticket: Ticket) {
        let entry = LotteryEntry {
            term: Term(term),
            ticket: Some(ticket),
        };
        self.fixture.deliver_body(sender, Body::LotteryEntry(entry));
    }

    fn get_leader(&self) -> Option<ValidatorIndex> {
        self.fixture.consensus.get_leadership().leader
    }
}

fn find_own_entry(fixture: &Fixture, term: u64) -> Option<LotteryEntry> {
    fixture
        .effects
        .messages
        .iter()
        .find_map(|(_, message)| match message.body {
            Body::LotteryEntry(entry) if entry.term == Term(term) => Some(entry),
            _ => None,
        })
}

/// Returns a ticket that was chosen for its low rank under seed 0.
fn grind_ticket() -> Ticket {
    let tickets = (0..10_000_u128).map(|number| Ticket(number.to_be_bytes()));
    tickets.min_by_key(|ticket| ticket.compute_rank(0)).unwrap()
}

#[test]
fn lowest_ticket_wins_once_all_live_validators_have_entered() {
    let (mut election, ranking) = Election::start(2);
    election.deliver_echoes(&ranking);
    election.fail_terms_before(2);
    election.deliver_tickets(2, &ranking[1..6]);
    assert_eq!(election.get_leader(), None);
    election.deliver_tickets(2, &ranking[..1]);
    assert_eq!(election.get_leader(), Some(ranking[0]));
}

#[test]
fn lottery_closes_three_eighths_of_t_after_a_quorum_has_entered_and_ignores_later_tickets() {
    let (mut election, ranking) = Election::start(2);
    election.deliver_echoes(&ranking);
    election.fail_terms_before(2);
    election.fixture.advance_time(50 * MILLISECOND);
    election.deliver_tickets(2, &ranking[2..6]);
    election.fixture.advance_time(224 * MILLISECOND);
    assert_eq!(election.get_leader(), None);
    election.fixture.advance_time(MILLISECOND);
    election.deliver_tickets(2, &ranking[..2]);
    assert_eq!(election.get_leader(), Some(ranking[2]));
}

#[test]
fn disconnected_validator_and_forged_or_copied_tickets_never_win() {
    let (mut election, ranking) = Election::start(2);
    election.deliver_echoes(&ranking);
    election.fail_terms_before(2);
    election.deliver_tickets(2, &ranking[..1]);
    election.deliver_ticket(2, ranking[1], grind_ticket());
    let copied = election.generators[ranking[0].as_usize()].derive_ticket(Term(2));
    election.deliver_ticket(2, ranking[2], copied);
    election.fixture.consensus.handle_disconnected(ranking[0]);
    election.deliver_tickets(2, &ranking[3..6]);
    assert_eq!(election.get_leader(), Some(ranking[3]));
}

#[test]
fn commitment_counts_only_with_the_echoes_of_a_quorum() {
    for (peer_count, winner_rank) in [(3, 1), (4, 0)] {
        let (mut election, ranking) = Election::start(2);
        election.deliver_echoes(&ranking[1..]);
        for &peer in &ranking[..peer_count] {
            election
                .fixture
                .deliver_body(peer, election.build_echoes(0, &ranking[..1]));
        }
        election.fail_terms_before(2);
        election.deliver_tickets(2, &ranking[..6]);
        assert_eq!(election.get_leader(), Some(ranking[winner_rank]));
    }
}

#[test]
fn only_the_first_commitment_is_echoed_and_after_startup_only_before_its_seed_is_known() {
    for (uptime_s, term, period, expected) in [
        (0, 10, 0, true),
        (61, 10, 0, false),
        (61, 47, 1, true),
        (61, 48, 1, false),
    ] {
        let mut fixture = Fixture::start_voter();
        (1..term).for_each(|term| fixture.deliver_quorum(build_nullify_vote(term)));
        fixture.advance_time(Duration::from_secs(uptime_s));
        let owner = fixture.peers[0];
        let echoes = [1, 2].map(|byte| Echo {
            owner,
            commitment: Ticket([byte; 16]),
        });
        // Another peer's claim is not the owner's commitment.
        for (sender, echo) in [
            (fixture.peers[1], echoes[1]),
            (owner, echoes[0]),
            (owner, echoes[1]),
        ] {
            let message = Commitments {
                period: Period(period),
                echoes: vec![echo],
            };
            fixture.deliver_body(sender, Body::Commitments(message));
        }
        fixture.advance_time(Duration::from_secs(1));
        let sent = fixture
            .effects
            .messages
            .iter()
            .flat_map(|(_, message)| match &message.body {
                Body::Commitments(message) => &message.echoes[..],
                _ => &[],
            });
        let sent: Vec<_> = sent.filter(|echo| echo.owner == owner).collect();
        assert_eq!(
            sent,
            Vec::from_iter(expected.then_some(&echoes[0])),
            "term {term}"
        );
    }
}

/// Expected failure: a validator that has just started cannot know which commitments came before the seed.
#[test]
#[should_panic(expected = "a ground ticket wins")]
fn ticket_that_is_ground_after_a_start_does_not_win() {
    let (mut election, ranking) = Election::start(2);
    let (grinder, ticket) = (ranking[5], grind_ticket());
    let id = election.fixture.validators().members()[grinder.as_usize()].id;
    election.deliver_echoes(&ranking[..5]);
    // The seed of the first period is public.
    let commitments = Commitments {
        period: Period(0),
        echoes: vec![Echo {
            owner: grinder,
            commitment: ticket.compute_commitment(id, Term(2)),
        }],
    };
    for &peer in &ranking[2..6] {
        let body = Body::Commitments(commitments.clone());
        election.fixture.deliver_body(peer, body);
    }
    election.fail_terms_before(2);
    election.deliver_tickets(2, &ranking[..5]);
    election.deliver_ticket(2, grinder, ticket);
    assert_ne!(election.get_leader(), Some(grinder), "a ground ticket wins");
}

/// Expected failure: f faulty entries and that of one honest validator with a brief suspicion are f + 1.
#[test]
#[should_panic(expected = "the ticket is revealed early")]
fn one_honest_suspicion_reveals_no_other_ticket() {
    let (mut fixture, chain) = Fixture::start_in_second_term(7, 1);
    fixture.deliver_final_block(&chain[0]);
    let entry = LotteryEntry {
        term: Term(3),
        ticket: None,
    };
    for peer in fixture.list_voters(2).into_iter().take(3) {
        fixture.deliver_body(peer, Body::LotteryEntry(entry));
    }
    assert_eq!(fixture.consensus.get_suspicion(), None);
    assert_eq!(
        find_own_entry(&fixture, 3),
        None,
        "the ticket is revealed early"
    );
}

#[test]
fn ticket_stays_secret_until_the_term_seems_to_end() {
    let triggers: [fn(&mut Fixture, &Header); 3] = [
        |fixture, _| fixture.consensus.report_censorship(Term(2)),
        |fixture, tip| fixture.deliver_proposal(&fixture.build_block(tip, 2, PAYLOAD)),
        |fixture, _| fixture.deliver_abstentions(Term(3)),
    ];
    for trigger in triggers {
        let (mut fixture, chain) = Fixture::start_in_second_term(4, 1);
        fixture.deliver_final_block(&chain[0]);
        let entry = LotteryEntry {
            term: Term(3),
            ticket: None,
        };
        fixture.deliver_body(fixture.peers[0], Body::LotteryEntry(entry));
        assert_eq!(find_own_entry(&fixture, 3), None);
        trigger(&mut fixture, &chain[0].header);
        fixture.run_step();
        assert!(find_own_entry(&fixture, 3).unwrap().ticket.is_some());
    }
}

#[test]
fn block_with_f_plus_one_votes_overrides_the_own_winner() {
    let (mut fixture, _) = Fixture::start_in_second_term(7, 0);
    let (parent, leader) = (
        fixture.build_first_block(PAYLOAD).header,
        fixture.get_leader(3),
    );
    let id = fixture.validators().members()[leader.as_usize()].id;
    let block = fixture.build_block_with_state(&parent, 2, PAYLOAD, |state| state.leader = id);
    let block = TestBlock { leader, ..block };
    fixture.deliver_proposal(&block);
    assert!(!fixture.own_votes.contains(&block.get_notarize_vote()));
    fixture.deliver_notarize_votes(&block);
    assert!(fixture.own_votes.contains(&block.get_notarize_vote()));
    assert_eq!(fixture.consensus.get_leadership().leader, Some(leader));
}

#[test]
fn rotation_leads_the_even_terms_after_six_short_ones() {
    for term in [1, 6, 7, 8, 9, 10] {
        let (mut election, ranking) = Election::start(term);
        election.deliver_echoes(&ranking);
        election.fail_terms_before(term);
        let rotation_leader = election.fixture.get_leader(term);
        assert_eq!(
            election.get_leader(),
            [1, 8, 10].contains(&term).then_some(rotation_leader)
        );
    }
}

#[test]
fn every_validator_wins_equally_often_and_the_seed_changes_the_winner() {
    let (generators, mut win_counts, mut changed_count) = (build_generators(7), [0; 7], 0);
    for term in 0..7000 {
        let [winner, other] = [0, 1].map(|seed| rank_validators(&generators, term, seed)[0]);
        win_counts[winner.as_usize()] += 1;
        changed_count += usize::from(winner != other);
    }
    // Five standard deviations.
    assert!(
        win_counts.iter().all(|count| (850..1150).contains(count)),
        "{win_counts:?}"
    );
    assert!((5850..6150).contains(&changed_count), "{changed_count}");
}

#[test]
fn seed_is_fixed_within_a_period_and_a_leader_chooses_among_four_values_of_the_next() {
    let fixture = Fixture::start_voter();
    let selector = LeaderSelector::new(fixture.validators().clone());
    let state = LeaderState {
        entropy: 5,
        seed: 7,
        ..LeaderState::default()
    };
    let mut entropies = BTreeSet::new();
    for byte in 0..=u8::MAX {
        let parent = Header {
            view: get_view(9, 3),
            parent: Digest([byte; 32]),
            leader_state: state.to_bytes().into(),
            ..Header::default()
        };
        let derive_state = |term| selector.derive_state(&parent, Term(term), ValidatorIndex(0));
        assert_eq!(derive_state(9), state);
        assert_eq!(
            [TERMS_PER_PERIOD - 1, TERMS_PER_PERIOD].map(|term| derive_state(term).seed),
            [7, 5]
        );
        entropies.insert(derive_state(10).entropy);
    }
    assert!(entropies.into_iter().eq(20..24));
}

#[test]
fn state_of_release_0_2_0_keeps_its_leader_and_its_last_block_flag() {
    for (flags, is_last) in [(0x05, false), (0x85, true)] {
        // Flags, three leaders, the fallback, the position, declined turns and one demotion.
        let bytes = [
            &[flags][..],
            &[0, 0, 0, 3, 0, 0, 0, 1, 0, 0, 0, 2],
            &[0xff; 4],
            &[9, 0, 0],
            &[0, 0, 0, 0, 1, 2],
        ];
        let header = Header {
            leader_state: bytes.concat().into(),
            ..Header::default()
        };
        let state = LeaderState::from_header(&header).unwrap();
        assert_eq!((state.leader, state.is_last), (ValidatorId(3), is_last));
    }
}

/// Gives the validator a quorum round trip of 160 ms, and its peers those of `claims_ms`.
fn advertise_round_trips(fixture: &mut Fixture, claims_ms: &[u16]) {
    for (peer, &claim_ms) in fixture.peers.clone().into_iter().zip(claims_ms) {
        fixture.consensus.set_round_trip(peer, 160 * MILLISECOND);
        let status = Status {
            quorum_round_trip_ms: claim_ms,
            ..fixture.peer_status
        };
        fixture.deliver_message(peer, status, Body::Status);
    }
    fixture.advance_time(200 * MILLISECOND);
    fixture.run_step();
}

#[test]
fn most_distant_quarter_abstains_unless_the_term_has_failed() {
    for (claims_ms, has_failed, expected_ticket) in [
        ([80, 80, 80, 80, 80, 80, 200], false, false),
        ([80, 80, 80, 80, 80, 80, 200], true, true),
        ([1, 1, 1, 1, 1, 200, 200], false, true),
        ([80, 80, 80, 80, 155, 155, 155], false, true),
    ] {
        let mut fixture = Fixture::start_leader(8, 0);
        advertise_round_trips(&mut fixture, &claims_ms);
        if has_failed {
            fixture.consensus.report_censorship(Term(1));
        }
        fixture.deliver_proposal(&fixture.build_first_block(PAYLOAD));
        assert_eq!(
            find_own_entry(&fixture, 2).unwrap().ticket.is_some(),
            expected_ticket,
            "{claims_ms:?}"
        );
    }
}

#[test]
fn distant_or_resigning_leader_ends_its_term_early_and_abstains() {
    for (claim_ms, resigns, expected_last) in
        [(160, false, false), (80, false, true), (160, true, true)]
    {
        let mut fixture = Fixture::start_leader(4, 1);
        advertise_round_trips(&mut fixture, &[claim_ms; 3]);
        if resigns {
            fixture.consensus.resign();
        }
        fixture.advance_time(200 * MILLISECOND * u32::from(!resigns));
        let entry = find_own_entry(&fixture, 2);
        assert_eq!(
            entry.map(|entry| entry.ticket),
            expected_last.then_some(None)
        );
        let header = fixture.take_proposal().unwrap().header;
        assert_eq!(
            LeaderState::from_header(&header).unwrap().is_last,
            expected_last
        );
    }
}

#[test]
fn established_leader_returns_once_if_its_successor_fails_early() {
    let fixture = Fixture::start_voter();
    let selector = LeaderSelector::new(fixture.validators().clone());
    let extend_chain = |parent: &Header, term, index, leader, is_last| {
        let state = selector.derive_state(parent, Term(term), ValidatorIndex(leader));
        Header {
            view: get_view(term, index),
            leader_state: LeaderState { is_last, ..state }.to_bytes().into(),
            ..Header::default()
        }
    };
    let established = extend_chain(&fixture.genesis, 1, 16, 1, true);
    for (parent, term, expected) in [
        (established.clone(), 2, None),
        (established.clone(), 3, Some(1)),
        (established.clone(), 4, None),
        (extend_chain(&fixture.genesis, 1, 15, 1, true), 3, None),
        (extend_chain(&established, 2, 15, 2, false), 3, Some(1)),
        (extend_chain(&established, 2, 16, 2, false), 3, None),
        (extend_chain(&established, 3, 0, 1, false), 4, None),
        (extend_chain(&established, 3, 16, 1, true), 5, None),
        (extend_chain(&established, 3, 16, 2, true), 5, Some(2)),
    ] {
        let leader = selector.find_fallback_leader(&parent, Term(term));
        assert_eq!(
            leader,
            expected.map(ValidatorIndex),
            "view {}, term {term}",
            parent.view
        );
    }
}

#[test]
fn fallback_leader_outranks_every_ticket_only_if_it_enters() {
    for has_entered in [false, true] {
        let (mut election, ranking) = Election::start(3);
        election.deliver_echoes(&ranking);
        let fixture = &mut election.fixture;
        let id = fixture.validators().members()[ranking[5].as_usize()].id;
        let state = LeaderState {
            is_last: true,
            leader: id,
            ..LeaderState::default()
        };
        let header = Header {
            view: get_view(1, 16),
            leader_state: state.to_bytes().into(),
            ..fixture.build_first_block(PAYLOAD).header
        };
        fixture.are_peers_responsive = false;
        fixture
            .consensus
            .handle_imported_block(fixture.now, header, None);
        fixture.deliver_quorum(build_nullify_vote(2));
        election.deliver_tickets(3, &ranking[..5 + usize::from(has_entered)]);
        election.fixture.advance_time(225 * MILLISECOND);
        assert_eq!(
            election.get_leader(),
            Some(ranking[if has_entered { 5 } else { 0 }])
        );
    }
}
