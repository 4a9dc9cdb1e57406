//! Attacks on the change of leader: faulty terms that end as late as possible, or that leave some
//! honest validators behind for the next term.

use std::time::Duration;

use saltmarsh_consensus::{Body, Message, Status};
use saltmarsh_types::Header;

use super::tactics::{Content, LeaderTactic};
use crate::{Cluster, NodeIndex};

/// How a faulty leader prepares the term after its own.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) struct HandoverTactic {
    /// The block at this index is marked as the last, if the term has not ended before.
    pub last_index: u64,
    /// Whether blocks follow each other as fast as they complete.
    pub is_flooding: bool,
    /// Whether starved validators get the faulty votes, so that a block is final before they can vote.
    pub sends_votes_to_starved: bool,
    /// A late proposal leaves this much time for its first recipient's vote to reach the others.
    pub relay_time: Duration,
    /// Whether only one honest validator gets the faulty votes for the last block, while all
    /// faulty validators advertise its notarization.
    pub hides_last_notarization: bool,
}

impl HandoverTactic {
    pub const CORRECT: Self = Self {
        last_index: u64::MAX,
        is_flooding: false,
        sends_votes_to_starved: false,
        relay_time: Duration::ZERO,
        hides_last_notarization: false,
    };
}

/// The only block of the term is empty, is proposed late and completes late.
pub(super) const EMPTY_TERM: LeaderTactic = LeaderTactic {
    is_late: true,
    content: Content::Empty,
    release_delay: Some(Duration::from_millis(600)),
    handover: HandoverTactic {
        last_index: 0,
        relay_time: Duration::from_millis(120),
        ..HandoverTactic::CORRECT
    },
    ..LeaderTactic::SLOW_FINALITY
};

/// The only block of the term is proposed late, and cannot be decoded.
pub(super) const LATE_FAILURE: LeaderTactic = LeaderTactic {
    content: Content::Padded,
    release_delay: None,
    ..EMPTY_TERM
};

/// A few honest validators get nothing, so that they have not voted when the next term starts.
pub(super) const STARVE_VOTERS: LeaderTactic = LeaderTactic {
    starved_share: 0.2,
    handover: HandoverTactic {
        sends_votes_to_starved: true,
        ..HandoverTactic::CORRECT
    },
    ..LeaderTactic::CORRECT
};

/// A few honest validators, one of which may lead next, get none of a flood of blocks.
pub(super) const FLOOD_BLOCKS: LeaderTactic = LeaderTactic {
    content: Content::HalfFull,
    handover: HandoverTactic {
        last_index: 100,
        is_flooding: true,
        ..HandoverTactic::CORRECT
    },
    ..STARVE_VOTERS
};

/// One honest validator enters the next term long before the others.
pub(super) const HIDE_NOTARIZATION: LeaderTactic = LeaderTactic {
    handover: HandoverTactic {
        hides_last_notarization: true,
        ..HandoverTactic::CORRECT
    },
    ..LeaderTactic::CORRECT
};

/// Makes each of `faulty_nodes` advertise to `recipients` that the block of `header` is complete.
pub(super) fn advertise_completion(
    cluster: &mut Cluster,
    faulty_nodes: &[NodeIndex],
    recipients: &[NodeIndex],
    status: Status,
    header: &Header,
) {
    let status = Status {
        view: header.view.next(),
        complete_view: header.view,
        ..status
    };
    for &sender in faulty_nodes {
        for &recipient in recipients {
            let body = Body::Status;
            cluster.inject_message(sender, recipient, Message { status, body });
        }
    }
}
