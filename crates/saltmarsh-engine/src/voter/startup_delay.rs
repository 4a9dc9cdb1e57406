//! Delays the recovery (R3) of a started validator while a restart may have reversed its membership (R8).
//!
//! A quorum includes a signer of any restart only if the members have never changed. Otherwise the
//! members that are not yet connected get time to state one.

use std::sync::atomic::Ordering;
use std::time::Duration;

use saltmarsh_consensus::{Body, Message, Status};
use saltmarsh_types::{ValidatorId, ValidatorSet};

use crate::Chain;

/// The time that the other members get to connect, from the first one's message.
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(2);
/// The same, once a peer of another incarnation is connected. Any faulty peer can cause this wait.
const EXCHANGE_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct StartupDelay {
    started_at: Option<Duration>,
    has_ended: bool,
    /// The latest own status, once a request was withheld.
    withheld_status: Option<Status>,
}

impl StartupDelay {
    /// Whether recovery requests must be neither sent nor answered. Their senders repeat them.
    pub fn is_active(&self, chain: &Chain) -> bool {
        let genesis_set = chain.services().genesis.validator_set();
        !self.has_ended && !list_ids(chain.validators()).eq(list_ids(genesis_set))
    }

    /// Reduces the outgoing `message` to its status if it is a recovery request.
    pub fn withhold_request(&mut self, message: &mut Message) {
        if matches!(message.body, Body::RecoveryRequest { .. }) {
            message.body = Body::Status;
        } else if self.withheld_status.is_none() {
            return;
        }
        self.withheld_status = Some(message.status);
    }

    /// Returns the request that replaces the withheld ones, once the delay has ended.
    pub fn take_request(&mut self, nonce: u128) -> Option<Message> {
        let status = self.withheld_status.take_if(|_| self.has_ended)?;
        let body = Body::RecoveryRequest { nonce };
        Some(Message { status, body })
    }

    /// Call it for each message of a peer.
    pub fn update_state(&mut self, chain: &Chain, now: Duration) {
        if self.has_ended {
            return;
        }
        let services = chain.services();
        let timeout = match services.has_foreign_peers.load(Ordering::Acquire) {
            true => EXCHANGE_TIMEOUT,
            false => CONNECTION_TIMEOUT,
        };
        let positions = services.peer_positions.lock();
        self.has_ended = now >= *self.started_at.get_or_insert(now) + timeout
            || list_ids(chain.validators())
                .all(|id| Some(id) == services.own_id || positions.contains_key(&id));
    }
}

fn list_ids(validators: &ValidatorSet) -> impl Iterator<Item = ValidatorId> {
    validators.members().iter().map(|member| member.id)
}
