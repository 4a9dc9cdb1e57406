//! Delays the recovery (R3) of a started validator while a restart may have reversed its membership (R8).
//!
//! A quorum includes a signer of any restart only if the members have never changed. Otherwise the
//! validators of earlier sets get time to state one, even if every member is connected.

use std::sync::atomic::Ordering;
use std::time::Duration;

use saltmarsh_consensus::{Body, Message, Status};
use saltmarsh_types::{ValidatorId, ValidatorSet};

use crate::Chain;

/// The time that the other validators get to connect, from the first one's message.
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(2);
/// The same, while the records of a peer of another incarnation are pending or disputed. Any faulty
/// peer can cause this wait, so it must let finality resume within 10 s.
const EXCHANGE_TIMEOUT: Duration = Duration::from_secs(5);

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
        let timeout = match services.has_unresolved_peers.load(Ordering::Acquire) {
            true => EXCHANGE_TIMEOUT,
            false => CONNECTION_TIMEOUT,
        };
        self.has_ended = now >= *self.started_at.get_or_insert(now) + timeout;
    }
}

fn list_ids(validators: &ValidatorSet) -> impl Iterator<Item = ValidatorId> {
    validators.members().iter().map(|member| member.id)
}
