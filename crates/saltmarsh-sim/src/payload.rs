//! Encoded messages, and their description in a trace.

use std::fmt;
use std::rc::Rc;

use bytes::Bytes;
use saltmarsh_consensus::{Body, Message};
use saltmarsh_engine::Lane;
use saltmarsh_engine::RelayMessage;
use saltmarsh_engine::sync::{Response, SyncMessage};
use saltmarsh_types::{Decode, Encode, SignedVote, Vote, VoteKind};

/// One message. Its recipient gets only `bytes`.
#[derive(Debug)]
pub struct Payload {
    pub lane: Lane,
    pub bytes: Bytes,
    /// The decoding of `bytes`, if they are a well-formed message of the consensus lane.
    pub message: Option<Message>,
}

impl Payload {
    pub fn from_message(message: Message) -> Rc<Self> {
        Rc::new(Self {
            lane: Lane::Consensus,
            bytes: message.to_bytes().into(),
            message: Some(message),
        })
    }

    pub fn from_bytes(lane: Lane, bytes: impl Into<Bytes>) -> Rc<Self> {
        let bytes: Bytes = bytes.into();
        let message = (lane == Lane::Consensus)
            .then(|| Message::from_bytes(bytes.clone()).ok())
            .flatten();
        Rc::new(Self {
            lane,
            bytes,
            message,
        })
    }

    pub fn get_body(&self) -> Option<&Body> {
        self.message.as_ref().map(|message| &message.body)
    }

    /// Returns the sender's vote in a vote message or a proposal.
    pub fn get_vote(&self) -> Option<&SignedVote> {
        get_vote(self.get_body()?)
    }

    /// Returns the kind of the vote or of the certificate whose signatures this message carries.
    pub fn get_signed_vote_kind(&self) -> Option<VoteKind> {
        match self.get_body()? {
            Body::Signatures(signatures) => Some(signatures.vote.kind),
            body => Some(get_vote(body)?.vote.kind),
        }
    }

    pub fn get_type_name(&self) -> &'static str {
        match self.lane {
            Lane::Consensus => self.get_body().map_or("malformed", Body::name),
            Lane::Batch => self
                .bytes
                .first()
                .map_or("malformed", |&tag| RelayMessage::get_name(tag)),
            Lane::Sync => "sync",
        }
    }

    pub fn decode_sync_message(&self) -> Option<SyncMessage> {
        (self.lane == Lane::Sync).then(|| SyncMessage::from_bytes(self.bytes.clone()).ok())?
    }
}

pub(crate) fn get_vote(body: &Body) -> Option<&SignedVote> {
    match body {
        Body::Vote(message) => Some(&message.signed),
        Body::Proposal(proposal) => Some(&proposal.leader_vote.signed),
        _ => None,
    }
}

pub(crate) fn describe_vote(vote: &Vote) -> String {
    format!(
        "{}({}/{}, {:.6})",
        vote.kind.name(),
        vote.epoch,
        vote.view,
        vote.digest
    )
}

fn describe_body(body: &Body) -> String {
    let details = match body {
        Body::ShardSubscription(is_subscribed) => is_subscribed.to_string(),
        Body::Vote(message) => return describe_vote(&message.signed.vote),
        Body::Status | Body::LotteryRequest | Body::RecoveryRequest { .. } => {
            return body.name().to_owned();
        }
        Body::Proposal(proposal) => format!(
            "{} height={} parent={:.6} parent_view={} payload_size={} is_boundary={} is_last={}",
            describe_vote(&proposal.leader_vote.signed.vote),
            proposal.header.height,
            proposal.header.parent,
            proposal.parent_view,
            proposal.header.payload_size,
            proposal.header.is_epoch_boundary(),
            crate::checker::is_last_of_term(&proposal.header),
        ),
        Body::LotteryEntry(entry) => format!(
            "term={} has_ticket={}",
            entry.term.0,
            entry.ticket.is_some()
        ),
        Body::Commitments(message) => {
            format!("period={} count={}", message.period.0, message.echoes.len())
        }
        Body::CertificateRequest { vote, held_signers } => {
            format!("{} held={}", describe_vote(vote), held_signers.len())
        }
        Body::Signatures(part) => {
            format!("{} count={}", describe_vote(&part.vote), part.signers.len())
        }
        Body::BlockRequest {
            digest,
            held_shards,
        } => format!("{digest:.6} held={}", held_shards.len()),
        Body::Header(header) => format!("{:.6}", header.compute_digest()),
        Body::Shards { header, shards } => {
            format!("{:.6} count={}", header.compute_digest(), shards.len())
        }
        Body::RecoveryResponse { latest_votes, .. } => latest_votes
            .iter()
            .map(|signed| describe_vote(&signed.vote))
            .collect(),
    };
    format!("{} {details}", body.name())
}

fn describe_response(response: &Response) -> String {
    match response {
        Response::Finalization(_) => "Finalization".to_owned(),
        Response::Transition(_) => "Transition".to_owned(),
        Response::Range { items, .. } => format!("Range count={}", items.len()),
        Response::Manifest(_) => "Manifest".to_owned(),
        Response::Chunk(_) => "Chunk".to_owned(),
        refusal => format!("{refusal:?}"),
    }
}

impl fmt::Display for Payload {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match (&self.message, self.decode_sync_message()) {
            (Some(Message { status, body }), _) => write!(
                formatter,
                "{} [view={}/{} height={} final={} complete={} nullified_from={} can_lead={} suspects_leader={}]",
                describe_body(body),
                status.epoch,
                status.view,
                status.finalized_height,
                status.finalization_view,
                status.complete_view,
                status.nullified_from,
                status.can_lead,
                status.suspects_leader,
            ),
            (_, Some(SyncMessage::Request { request, .. })) => {
                write!(formatter, "sync request {request:?}")
            }
            (_, Some(SyncMessage::Response { response, .. })) => {
                write!(formatter, "sync response {}", describe_response(&response))
            }
            _ => write!(
                formatter,
                "{} bytes on lane {:?}",
                self.bytes.len(),
                self.lane
            ),
        }
    }
}
