//! One [`Consensus`] with a WAL in memory and the keys of all its peers.
//!
//! Every step checks that no two own votes conflict, that every sent vote is journaled, and that
//! every certificate verifies. A test fails if it does not take every offense that it caused.

mod application;

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::mem;
use std::time::Duration;

use bytes::Bytes;
use saltmarsh_consensus::{
    Body, Coder, Config, Consensus, Counters, Effects, FailureCause, InitialState, LeaderSelector,
    LeaderState, LotteryEntry, Message, Now, Offense, Proposal, Recipient, Record, Status, Term,
    VoteHistory, VoteMessage,
};
use saltmarsh_types::testing::{TestConfig, TestNetwork, certify_vote, sign_vote};
use saltmarsh_types::{
    Decode, Encode, Epoch, Header, ProtocolVersion, SignedVote, ValidatorIndex, ValidatorSet, View,
    Vote, VoteKind,
};

use application::build_child_header;
pub use application::{TestApplication, TestBlock};

/// Longer than any view timeout, retransmission interval or rotation of repair requests.
pub const LONG_DELAY: Duration = Duration::from_secs(10);
/// Long enough for the first repair request, and shorter than a view timeout.
pub const REPAIR_DELAY: Duration = Duration::from_millis(200);
pub const PAYLOAD: &[u8] = b"a payload that is longer than one shard";
pub const INVALID_PAYLOAD: &[u8] = b"invalid";

/// Returns a view of protocol version 2.
pub fn get_view(term: u64, index: u64) -> View {
    View(term * 10_000 + index)
}

/// Returns the vote that skips all of `term`.
pub fn build_nullify_vote(term: u64) -> Vote {
    Vote::nullify(Epoch(0), get_view(term, 0))
}

/// A value of `unix_s` that stands for the clock of the validator under test at the delivery.
const SYNCHRONIZED_CLOCK: u32 = u32::MAX;

fn fill_in_clock(mut message: Message, now: Now) -> Message {
    if message.status.unix_s == SYNCHRONIZED_CLOCK {
        message.status.unix_s = (now.unix_ms / 1000) as u32;
    }
    message
}

/// Returns the status of a live peer that has entered `term` after a term of one block.
pub fn build_status(term: u64) -> Status {
    Status {
        view: get_view(term, 0),
        complete_view: get_view(term - 1, 0),
        nullified_from: get_view(term, 0),
        unix_s: SYNCHRONIZED_CLOCK,
        can_lead: true,
        ..Status::default()
    }
}

pub struct Fixture {
    pub consensus: Consensus,
    pub config: Config,
    pub application: TestApplication,
    pub genesis: Header,
    /// Every validator but the one under test.
    pub peers: Vec<ValidatorIndex>,
    /// The status that peers attach to their messages.
    pub peer_status: Status,
    /// Whether connected peers repeat their latest status and abstain from each
    /// lottery. The rotation then selects every leader.
    pub are_peers_responsive: bool,
    /// Signatures are randomized, but a peer repeats the one that it has journaled.
    peer_votes: RefCell<BTreeMap<(ValidatorIndex, Vote), SignedVote>>,
    latest_statuses: BTreeMap<ValidatorIndex, Status>,
    pub now: Now,
    pub wal: Vec<Record>,
    /// The effects of all steps so far.
    pub effects: Effects,
    /// Every vote that the validator signed, whatever became of its WAL.
    pub own_votes: Vec<Vote>,
}

impl Fixture {
    /// Returns a voting validator of four that leads none of the terms 1 to 3.
    pub fn start_voter() -> Self {
        Self::start_leader(4, 0)
    }

    /// Returns the voting validator that leads `term` in the plain rotation.
    pub fn start_leader(validator_count: u32, term: u64) -> Self {
        Self::start_with_config(
            &TestConfig {
                validator_count,
                ..TestConfig::default()
            },
            term,
        )
    }

    /// Returns the voting validator of four that leads `view` in protocol version 1.
    pub fn start_version_1(view: u64) -> Self {
        let config = TestConfig {
            protocol_version: ProtocolVersion::V1,
            ..TestConfig::default()
        };
        Self::start_with_config(&config, view)
    }

    pub fn start_with_config(test_config: &TestConfig, term: u64) -> Self {
        let network = TestNetwork::new(test_config);
        let validators = network.validators().clone();
        let own_index = get_plain_leader(&validators, term);
        let peers = validators
            .list_indexes()
            .filter(|&index| index != own_index)
            .collect();
        let config = Config {
            validators,
            own_index,
            secret_key: network.validator_keys[own_index.as_usize()]
                .voting_key
                .clone(),

            recovery_nonce: 0,
        };
        let genesis = network.genesis.build_block().header.clone();
        let now = Now {
            monotonic: Duration::from_secs(1),
            unix_ms: genesis.timestamp_ms,
        };
        let consensus = build_consensus(&config, &genesis, &[], VoteHistory::Unconfirmed, now);
        let peer_status = Status {
            view: consensus.view(),
            nullified_from: consensus.view(),
            ..build_status(1)
        };
        let mut fixture = Self {
            consensus,
            application: TestApplication {
                headers: [(genesis.compute_digest(), genesis.clone())].into(),
                payload: Bytes::from_static(PAYLOAD),
                ..TestApplication::default()
            },
            config,
            genesis,
            peers,
            peer_status,
            are_peers_responsive: true,
            latest_statuses: BTreeMap::new(),
            peer_votes: RefCell::default(),
            now,
            wal: Vec::new(),
            effects: Effects::default(),
            own_votes: Vec::new(),
        };
        fixture.answer_query();
        fixture
    }

    /// Returns a voter that has just entered term 2, and `block_count` undelivered blocks of it.
    pub fn start_in_second_term(
        validator_count: u32,
        block_count: usize,
    ) -> (Self, Vec<TestBlock>) {
        let mut fixture = Self::start_leader(validator_count, 0);
        let parent = fixture.finalize_first_term();
        fixture.deliver_from_all(Body::Status);
        let chain = fixture.build_chain(&parent, 2, block_count);
        (fixture, chain)
    }

    pub fn validators(&self) -> &ValidatorSet {
        &self.config.validators
    }

    /// Returns the leader of `term` in the plain rotation.
    pub fn get_leader(&self, term: u64) -> ValidatorIndex {
        get_plain_leader(self.validators(), term)
    }

    /// Returns the peers other than the leader of `term`.
    pub fn list_voters(&self, term: u64) -> Vec<ValidatorIndex> {
        let leader = self.get_leader(term);
        self.peers
            .iter()
            .copied()
            .filter(|&peer| peer != leader)
            .collect()
    }

    /// Runs a step, and another one for each round of the peers' automatic responses.
    pub fn run_step(&mut self) {
        let mut responses = vec![Body::Status];
        while !responses.is_empty() {
            let peers: Vec<_> = self.consensus.list_peers().collect();
            for (&peer, &status) in &self.latest_statuses {
                if self.are_peers_responsive && peers[peer.as_usize()].is_connected {
                    for body in responses.iter().cloned() {
                        self.consensus.handle_message(
                            self.now,
                            peer,
                            fill_in_clock(Message { status, body }, self.now),
                        );
                    }
                }
            }
            let earlier_count = self.effects.messages.len();
            self.run_checked_step();
            responses = self.effects.messages[earlier_count..]
                .iter()
                .filter(|_| self.are_peers_responsive)
                .filter_map(|(_, message)| match message.body {
                    Body::LotteryEntry(entry) => Some(build_abstention(entry.term)),
                    _ => None,
                })
                .collect();
        }
    }

    fn run_checked_step(&mut self) {
        let mut records = Vec::new();
        let Ok(effects) = self
            .consensus
            .step(self.now, &mut self.application)
            .sync_records(|new_records| {
                records = new_records.to_vec();
                Ok::<_, std::convert::Infallible>(())
            });
        for record in &records {
            match record {
                Record::Vote(VoteMessage { signed, .. }) => {
                    let earlier = self
                        .own_votes
                        .iter()
                        .find(|vote| **vote == signed.vote || vote.conflicts_with(&signed.vote));
                    assert_eq!(earlier, None, "signed {:?}", signed.vote);
                    self.check_term_conflicts(signed.vote);
                    self.own_votes.push(signed.vote);
                }
                Record::Certificate(certificate) => certificate.verify(self.validators()).unwrap(),
                Record::Block(_) => {}
            }
        }
        self.wal.extend(records);
        for (recipient, message) in &effects.messages {
            let vote = match &message.body {
                Body::Vote(vote) => vote,
                Body::Proposal(proposal) => &proposal.leader_vote,
                _ => continue,
            };
            // A proposal, and a vote for a peer that has unsubscribed, omit the shard.
            let is_shard_omitted = *recipient != Recipient::All && vote.shard.is_none();
            let is_journaled = self.wal.iter().any(|record| match record {
                Record::Vote(journaled) if is_shard_omitted => journaled.signed == vote.signed,
                Record::Vote(journaled) => journaled == vote,
                _ => false,
            });
            assert!(is_journaled, "{:?} is not journaled", vote.signed.vote);
        }
        self.effects.messages.extend(effects.messages);
        self.effects.finalized.extend(effects.finalized);
        self.effects.suspensions.extend(effects.suspensions);
        self.effects.evidence.extend(effects.evidence);
        self.effects.abandoned_terms.extend(effects.abandoned_terms);
        self.effects.foreign_vote = self.effects.foreign_vote.or(effects.foreign_vote);
    }

    /// Checks a new own vote against S2.
    fn check_term_conflicts(&self, vote: Vote) {
        let layout = self.consensus.layout();
        let finalization_view = self.consensus.get_status().finalization_view;
        let conflict = self.own_votes.iter().find(|earlier| {
            layout.get_term(earlier.view) == layout.get_term(vote.view)
                && match (earlier.kind, vote.kind) {
                    (VoteKind::Finalize, VoteKind::Nullify) => vote.view <= earlier.view,
                    (VoteKind::Nullify, VoteKind::Finalize) => {
                        earlier.view <= vote.view && finalization_view < earlier.view
                    }
                    _ => false,
                }
        });
        assert_eq!(conflict, None, "signed {vote:?}");
    }

    /// Runs a step at each deadline within `duration`, and at no other time.
    pub fn advance_time(&mut self, duration: Duration) {
        let start = self.now;
        let end = start.monotonic + duration;
        let mut immediate_step_count = 0;
        loop {
            let deadline = self.consensus.get_deadline().max(self.now.monotonic);
            immediate_step_count = if deadline == self.now.monotonic {
                immediate_step_count + 1
            } else {
                0
            };
            assert!(
                immediate_step_count < 100,
                "the deadline stays at {deadline:?}"
            );
            self.now.monotonic = deadline.min(end);
            self.now.unix_ms =
                start.unix_ms + (self.now.monotonic - start.monotonic).as_millis() as u64;
            if deadline > end {
                return;
            }
            self.run_step();
        }
    }

    /// Checks that the validator suspects its leader after exactly `timeout`, and votes to nullify
    /// `view` once a majority does.
    #[track_caller]
    pub fn assert_nullified_after(&mut self, timeout: Duration, view: View) {
        let (vote, resolution) = (Vote::nullify(Epoch(0), view), Duration::from_millis(1));
        self.run_step();
        self.advance_time(timeout - resolution);
        assert_eq!(self.consensus.get_suspicion(), None);
        self.advance_time(resolution);
        assert!(self.consensus.get_suspicion().is_some() && !self.own_votes.contains(&vote));
        self.support_suspicion();
        assert_eq!(self.own_votes.last(), Some(&vote));
    }

    /// Makes so many peers suspect the leader that the validator's own suspicion is a majority.
    pub fn support_suspicion(&mut self) {
        let view = self.consensus.view();
        let status = Status {
            view,
            nullified_from: view,
            suspects_leader: true,
            ..self.peer_status
        };
        let selected_peers = self.peers[..self.validators().validator_count() / 2].to_vec();
        for peer in selected_peers {
            self.deliver_message(peer, status, Body::Status);
        }
    }

    /// Lets every timer expire, and the peers support a suspicion.
    pub fn provoke_nullify_vote(&mut self) {
        self.advance_time(LONG_DELAY);
        self.support_suspicion();
    }

    pub fn deliver_abstentions(&mut self, term: Term) {
        self.deliver_from_all(build_abstention(term));
    }

    /// Starts a new process from `wal`. Its recovery query is unanswered.
    pub fn restart_process(&mut self, vote_history: VoteHistory) {
        self.config.recovery_nonce += 1;
        self.consensus = build_consensus(
            &self.config,
            &self.genesis,
            &self.wal,
            vote_history,
            self.now,
        );
        self.effects.messages.clear();
        self.run_step();
    }

    pub fn restart_and_recover(&mut self) {
        self.restart_process(VoteHistory::Unconfirmed);
        self.deliver_from_all(Body::Status);
        self.answer_query();
    }

    pub fn build_answer(&self) -> Body {
        Body::RecoveryResponse {
            nonce: self.config.recovery_nonce,
            views_ahead: 0,
            latest_votes: Vec::new(),
        }
    }

    pub fn answer_query(&mut self) {
        self.deliver_from_all(self.build_answer());
    }

    /// Delivers `body` through the codec, and runs a step.
    pub fn deliver_message(&mut self, sender: ValidatorIndex, status: Status, body: Body) {
        let message = Message::from_bytes(Message { status, body }.to_bytes()).unwrap();
        self.latest_statuses.insert(sender, status);
        self.consensus
            .handle_message(self.now, sender, fill_in_clock(message, self.now));
        self.run_step();
    }

    pub fn deliver_body(&mut self, sender: ValidatorIndex, body: Body) {
        self.deliver_message(sender, self.peer_status, body);
    }

    pub fn deliver_from_all(&mut self, body: Body) {
        for peer in self.peers.clone() {
            self.deliver_body(peer, body.clone());
        }
    }

    pub fn build_vote(&self, signer: ValidatorIndex, vote: Vote) -> VoteMessage {
        let mut peer_votes = self.peer_votes.borrow_mut();
        let signed = peer_votes
            .entry((signer, vote))
            .or_insert_with(|| sign_vote(self.validators(), vote, signer));
        VoteMessage {
            signed: signed.clone(),
            shard: None,
        }
    }

    pub fn deliver_vote(&mut self, signer: ValidatorIndex, vote: Vote) {
        self.deliver_body(signer, Body::Vote(self.build_vote(signer, vote)));
    }

    /// Delivers `vote`, without shards, from a quorum of peers.
    pub fn deliver_quorum(&mut self, vote: Vote) {
        for index in 0..self.validators().quorum() {
            self.deliver_vote(self.peers[index], vote);
        }
    }

    /// Returns a response with the signatures of a quorum of peers.
    pub fn build_signatures(&self, vote: Vote) -> Body {
        let signers = self.peers.iter().copied().take(self.validators().quorum());
        Body::Signatures(certify_vote(self.validators(), vote, signers))
    }

    /// Returns a child of `parent` that is the last block of `term`.
    pub fn build_block(&self, parent: &Header, term: u64, payload: &[u8]) -> TestBlock {
        self.build_block_with_state(parent, term, payload, |state| state.is_last = true)
    }

    /// Returns `block_count` consecutive blocks of `term`, none of which ends it.
    pub fn build_chain(&self, parent: &Header, term: u64, block_count: usize) -> Vec<TestBlock> {
        let build_child =
            |parent: &Header| self.build_block_with_state(parent, term, PAYLOAD, |_| {});
        std::iter::successors(Some(build_child(parent)), |parent| {
            Some(build_child(&parent.header))
        })
        .take(block_count)
        .collect()
    }

    pub fn build_block_with_state(
        &self,
        parent: &Header,
        term: u64,
        payload: &[u8],
        edit_state: impl FnOnce(&mut LeaderState),
    ) -> TestBlock {
        let (layout, selector) = (
            self.consensus.layout(),
            LeaderSelector::new(self.validators().clone()),
        );
        let view = layout.get_first_view(Term(term)).max(parent.view.next());
        let leader = self.get_leader(term);
        let mut state = selector.derive_state(parent, Term(term), leader);
        edit_state(&mut state);
        let dispersal =
            Coder::new(self.validators()).encode_payload(&Bytes::copy_from_slice(payload));
        let mut header = build_child_header(parent, view, payload);
        header.shard_root = dispersal.root();
        header.timestamp_ms = self.now.unix_ms.max(parent.timestamp_ms);
        if layout.has_stable_leaders() {
            header.leader_state = state.to_bytes().into();
        }
        TestBlock {
            header,
            parent_view: parent.view,
            leader,
            dispersal,
        }
    }

    /// Returns a child of genesis that is the only block of term 1.
    pub fn build_first_block(&self, payload: &[u8]) -> TestBlock {
        self.build_block(&self.genesis, 1, payload)
    }

    pub fn build_vote_with_shard(&self, signer: ValidatorIndex, block: &TestBlock) -> VoteMessage {
        VoteMessage {
            shard: block.dispersal.get_shard(signer),
            ..self.build_vote(signer, block.get_notarize_vote())
        }
    }

    pub fn build_proposal(&self, block: &TestBlock) -> Box<Proposal> {
        Box::new(Proposal {
            leader_vote: self.build_vote(block.leader, block.get_notarize_vote()),
            header: block.header.clone(),
            parent_view: block.parent_view,
            recipient_shard: block.dispersal.get_shard(self.config.own_index),
        })
    }

    pub fn deliver_proposal(&mut self, block: &TestBlock) {
        self.deliver_body(block.leader, Body::Proposal(self.build_proposal(block)));
    }

    /// Delivers every peer's notarize vote and shard.
    pub fn deliver_notarize_votes(&mut self, block: &TestBlock) {
        for peer in self.peers.clone() {
            self.deliver_body(peer, Body::Vote(self.build_vote_with_shard(peer, block)));
        }
    }

    pub fn deliver_notarized_block(&mut self, block: &TestBlock) {
        self.deliver_proposal(block);
        self.deliver_notarize_votes(block);
    }

    pub fn deliver_final_block(&mut self, block: &TestBlock) {
        self.deliver_notarized_block(block);
        self.deliver_quorum(block.get_finalize_vote());
    }

    /// Ends term 1 with one final block, and returns its header.
    pub fn finalize_first_term(&mut self) -> Header {
        let block = self.build_first_block(PAYLOAD);
        self.deliver_final_block(&block);
        self.peer_status = build_status(2);
        block.header
    }

    /// Certifies the first proposal among the sent messages, and returns its header.
    pub fn finalize_own_proposal(&mut self) -> Option<Header> {
        let proposal = self.take_proposal()?;
        for kind in [VoteKind::Notarize, VoteKind::Finalize] {
            self.deliver_quorum(Vote {
                kind,
                ..proposal.leader_vote.signed.vote
            });
        }
        Some(proposal.header)
    }

    /// Delivers `body`, and returns whether the validator keeps the buffer of its message allocated.
    pub fn retains_buffer_of(&mut self, sender: ValidatorIndex, body: Body) -> bool {
        let buffer = Bytes::from(
            Message {
                status: self.peer_status,
                body,
            }
            .to_bytes(),
        );
        self.consensus.handle_message(
            self.now,
            sender,
            Message::from_bytes(buffer.clone()).unwrap(),
        );
        self.run_step();
        !buffer.is_unique()
    }

    /// Removes the sent messages, and returns those for a single peer.
    pub fn take_unicasts(&mut self) -> Vec<(ValidatorIndex, Body)> {
        let messages = mem::take(&mut self.effects.messages).into_iter();
        messages
            .filter_map(|(recipient, message)| match recipient {
                Recipient::Peer(peer) => Some((peer, message.body)),
                Recipient::All => None,
            })
            .collect()
    }

    /// Waits for a request for `block`, and answers it with the shards that the validator lacks.
    pub fn serve_block(&mut self, block: &TestBlock) {
        self.advance_time(REPAIR_DELAY);
        let request = self
            .take_unicasts()
            .into_iter()
            .find_map(|(peer, body)| match body {
                Body::BlockRequest {
                    digest,
                    held_shards,
                } if digest == block.header.compute_digest() => Some((peer, held_shards)),
                _ => None,
            });
        let (peer, held_shards) = request.expect("the block was requested");
        let indexes = self
            .validators()
            .list_indexes()
            .filter(|&index| !held_shards.contains(index));
        let missing_count = Coder::new(self.validators())
            .get_required_count(&block.header)
            .saturating_sub(held_shards.len());
        let shards = indexes
            .take(missing_count)
            .filter_map(|index| block.dispersal.get_shard(index))
            .collect();
        self.deliver_body(
            peer,
            Body::Shards {
                header: Box::new(block.header.clone()),
                shards,
            },
        );
    }

    /// Removes the sent messages, and returns the first proposal among them.
    pub fn take_proposal(&mut self) -> Option<Proposal> {
        self.take_unicasts()
            .into_iter()
            .find_map(|(_, body)| match body {
                Body::Proposal(proposal) => Some(*proposal),
                _ => None,
            })
    }

    pub fn take_offenses(&mut self) -> Vec<(ValidatorIndex, Offense)> {
        self.effects
            .suspensions
            .drain(..)
            .map(|suspension| (suspension.peer, suspension.offense))
            .collect()
    }

    pub fn has_certificate(&self, vote: Vote) -> bool {
        self.wal.iter().any(
            |record| matches!(record, Record::Certificate(certificate) if certificate.vote == vote),
        )
    }

    pub fn list_failure_causes(&self) -> Vec<FailureCause> {
        self.effects
            .abandoned_terms
            .iter()
            .map(|abandoned| abandoned.cause)
            .collect()
    }

    pub fn get_verification_count(&self) -> u64 {
        self.consensus.counters().vote_verifications
    }
}

impl Drop for Fixture {
    fn drop(&mut self) {
        if !std::thread::panicking() {
            assert_eq!(self.take_offenses(), []);
        }
    }
}

fn get_plain_leader(validators: &ValidatorSet, term: u64) -> ValidatorIndex {
    LeaderSelector::new(validators.clone()).get_rotation_leader(Term(term))
}

fn build_abstention(term: Term) -> Body {
    Body::LotteryEntry(LotteryEntry { term, ticket: None })
}

fn build_consensus(
    config: &Config,
    genesis: &Header,
    wal: &[Record],
    vote_history: VoteHistory,
    now: Now,
) -> Consensus {
    let records = wal
        .iter()
        .map(|record| Record::from_bytes(record.to_bytes()).unwrap())
        .collect();
    let initial = InitialState {
        header: genesis.clone(),
        finalization: None,
        records,
        vote_history,
    };
    Consensus::new(config.clone(), initial, Counters::default(), now)
}

pub fn build_property_config(case_count: u32) -> proptest::test_runner::Config {
    proptest::test_runner::Config {
        cases: case_count,
        rng_seed: proptest::test_runner::RngSeed::Fixed(1),
        failure_persistence: None,
        ..Default::default()
    }
}
