//! Messages of the consensus lane, delivered in sequence to one state machine.
//!
//! Each part of an input is a control byte and a message. The two low bits of the control byte
//! select the sender, and the others the delay before the message.

use std::convert::Infallible;
use std::time::Duration;

use saltmarsh_consensus::{
    Application, Backlog, Body, BuildRequest, Coder, Commitments, Config, Consensus, Counters,
    Echo, InitialState, LeaderSelector, LotteryEntry, Message, Now, Period, Proposal, Status, Term,
    TermLayout, Ticket, Verdict, VoteHistory, VoteMessage,
};
use saltmarsh_ledger::{Ledger, Validity};
use saltmarsh_types::testing::{certify_vote, sign_vote};
use saltmarsh_types::{Bitmap, Block, Digest, Encode, Epoch, ValidatorIndex, View, Vote};

use crate::{
    GENESIS, PART_SEPARATOR, SAMPLE, build_ledger, decode_canonical, get_timestamp_ms, split_parts,
};

const DELAY_UNIT: Duration = Duration::from_millis(50);
/// The control bits of a delay of one repair interval.
const REPAIR_DELAY_BITS: u8 = 2 << 2;

struct LedgerApplication(Ledger);

impl Application for LedgerApplication {
    fn get_backlog(&mut self, _parent: &Digest, _max_payload_bytes: usize) -> Backlog {
        Backlog::Empty
    }

    fn build_block(&mut self, request: BuildRequest) -> Option<Block> {
        self.0
            .build_empty_block(&request.parent, request.view, request.timestamp_ms)
    }

    fn validate_block(&mut self, block: &Block) -> Verdict {
        match self.0.validate_block(block) {
            Ok(Validity::Valid(_)) => Verdict::Valid,
            Ok(Validity::Pending) => Verdict::Pending,
            Err(_) => Verdict::Invalid,
        }
    }
}

fn get_leader(term: u64) -> ValidatorIndex {
    LeaderSelector::new(GENESIS.validator_set().clone()).get_rotation_leader(Term(term))
}

fn start_consensus(now: Now) -> Consensus {
    let own_index = get_leader(0);
    let config = Config {
        validators: GENESIS.validator_set().clone(),
        own_index,
        secret_key: SAMPLE.network.validator_keys[own_index.as_usize()]
            .voting_key
            .clone(),

        recovery_nonce: 0,
    };
    let initial = InitialState {
        header: SAMPLE.chain.blocks[0].header.clone(),
        finalization: None,
        records: Vec::new(),
        vote_history: VoteHistory::Unconfirmed,
    };
    Consensus::new(config, initial, Counters::default(), now)
}

pub fn check_input(input: &[u8]) {
    let mut now = Now {
        monotonic: Duration::ZERO,
        unix_ms: get_timestamp_ms(),
    };
    let (mut consensus, mut application) =
        (start_consensus(now), LedgerApplication(build_ledger()));
    for part in split_parts(input) {
        let Some((control, encoding)) = part.split_first() else {
            continue;
        };
        let sender = ValidatorIndex((control & 3).into());
        now.monotonic += DELAY_UNIT * u32::from(control >> 2);
        match decode_canonical(encoding) {
            Some(message) => consensus.handle_message(now, sender, message),
            None => consensus.handle_malformed_message(now, sender),
        }
        let Ok(effects) = consensus
            .step(now, &mut application)
            .sync_records(|_| Ok::<_, Infallible>(()));
        for (_, message) in effects.messages {
            assert_eq!(decode_canonical(&message.to_bytes()), Some(message));
        }
        for chain in effects.finalized {
            chain
                .finalization
                .verify(GENESIS.validator_set())
                .expect("an emitted finalization is valid");
        }
    }
}

pub fn build_seeds() -> Vec<Vec<u8>> {
    let (validators, peers) = (GENESIS.validator_set(), [1, 2, 3].map(get_leader));
    let (ledger, view) = (
        build_ledger(),
        TermLayout::new(validators).get_first_view(Term(1)),
    );
    let Block {
        mut header,
        payload,
    } = ledger
        .build_block_from_batches(
            &ledger.get_finalized_digest(),
            view,
            get_timestamp_ms(),
            &SAMPLE.chain.blocks[1].batches[..1],
        )
        .expect("genesis has no pending state root");
    let dispersal = Coder::new(validators).encode_payload(&payload);
    header.shard_root = dispersal.root();
    let parent = &SAMPLE.chain.blocks[0].header;
    let state =
        LeaderSelector::new(validators.clone()).derive_state(parent, Term(1), get_leader(1));
    header.leader_state = state.to_bytes().into();
    let digest = header.compute_digest();
    let [notarize, finalize] =
        [Vote::notarize, Vote::finalize].map(|build_vote| build_vote(Epoch(0), view, digest));
    let nullify = Vote::nullify(Epoch(0), view);

    let build_message = |vote, signer| VoteMessage {
        signed: sign_vote(validators, vote, signer),
        shard: dispersal.get_shard(signer).filter(|_| vote == notarize),
    };
    let list_votes = |vote| {
        peers
            .map(|peer| (peer.0 as u8, Body::Vote(build_message(vote, peer))))
            .to_vec()
    };
    let list_answers = |latest_vote: Option<_>| {
        peers
            .map(|peer| {
                (
                    peer.0 as u8,
                    Body::RecoveryResponse {
                        nonce: 0,
                        views_ahead: 0,
                        latest_votes: latest_vote.iter().cloned().collect(),
                    },
                )
            })
            .to_vec()
    };
    let list_delayed = |bodies: &[Body]| {
        bodies
            .iter()
            .map(|body| (peers[0].0 as u8 | REPAIR_DELAY_BITS, body.clone()))
            .collect::<Vec<_>>()
    };
    let proposal = list_delayed(&[Body::Proposal(Box::new(Proposal {
        leader_vote: build_message(notarize, peers[0]),
        header: header.clone(),
        parent_view: View(0),
        recipient_shard: dispersal.get_shard(get_leader(0)),
    }))]);
    let requests = list_delayed(&[
        Body::CertificateRequest {
            vote: finalize,
            held_signers: Bitmap::from_iter([peers[0]]),
        },
        Body::BlockRequest {
            digest,
            held_shards: Bitmap::from_iter([peers[0]]),
        },
        Body::RecoveryRequest { nonce: 1 },
        Body::ShardSubscription(false),
        Body::ShardSubscription(true),
        Body::Commitments(Commitments {
            period: Period(0),
            echoes: vec![Echo {
                owner: peers[0],
                commitment: Ticket([1; 16]),
            }],
        }),
        Body::LotteryEntry(LotteryEntry {
            term: Term(2),
            ticket: Some(Ticket([2; 16])),
        }),
    ]);
    let responses = list_delayed(&[
        Body::Signatures(certify_vote(validators, finalize, peers)),
        Body::Shards {
            header: Box::new(header),
            shards: peers[..2]
                .iter()
                .filter_map(|&peer| dispersal.get_shard(peer))
                .collect(),
        },
    ]);
    let sequences = [
        requests.clone(),
        proposal.clone(),
        [
            list_answers(None),
            proposal,
            list_votes(notarize),
            list_votes(finalize),
            requests.clone(),
        ]
        .concat(),
        [
            list_answers(Some(sign_vote(validators, nullify, get_leader(0)))),
            list_votes(nullify),
            list_votes(finalize)[..1].to_vec(),
        ]
        .concat(),
        [requests.clone(), responses, requests].concat(),
    ];
    let status = Status {
        view,
        finalization_view: view,
        can_lead: true,
        ..Status::default()
    };
    let encode_part =
        |(control, body)| [vec![control], Message { status, body }.to_bytes()].concat();
    sequences
        .map(|sequence| Vec::from_iter(sequence.into_iter().map(encode_part)).join(PART_SEPARATOR))
        .into()
}
