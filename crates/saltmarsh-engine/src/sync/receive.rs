//! Passes each input of the sync lane to its component, and suspends the senders of invalid ones.

use std::sync::Arc;

use bytes::Bytes;
use saltmarsh_types::{Decode, Finalization, Header, ValidatorId};

use super::requester::Purpose;
use super::verify::{Verified, Violation};
use super::{FollowerMessage, Request, Step, SyncMessage, Synchronizer};
use crate::fork::{check_headers, is_reversed, is_skipped_by_restart};
use crate::{EngineError, Now, PeerEvent, Services};

/// A peer of another incarnation gets only the restart records, and the transitions to their signers.
pub(super) fn is_permitted_for_foreign_peer(services: &Services, request: Request) -> bool {
    let signer_epoch = services.block_store.restart_history().signer_epoch();
    match request {
        Request::Finalization { epoch, .. } if epoch < signer_epoch => {
            request == Request::build_transition_request(epoch)
        }
        _ => request == Request::Restarts,
    }
}

impl Synchronizer {
    /// Handles an event of the sync lane.
    pub fn handle_event(&mut self, now: Now, event: PeerEvent) -> Result<(), EngineError> {
        match event {
            PeerEvent::Connected(_) => {}
            PeerEvent::Disconnected(peer) => self.handle_disconnected(now, peer),
            PeerEvent::Message(peer, bytes) => self.handle_message(now, peer, bytes)?,
            PeerEvent::ForeignMessage(peer, bytes) => self.handle_foreign_message(now, peer, bytes),
        }
        Ok(())
    }

    /// Handles an encoded [`SyncMessage`] from the authenticated connection of `peer`.
    pub fn handle_message(
        &mut self,
        now: Now,
        peer: ValidatorId,
        bytes: Bytes,
    ) -> Result<(), EngineError> {
        if self.suspensions.contains_key(&peer) || self.services.has_fork_evidence() {
            return Ok(());
        }
        if let Some(subscription) = &mut self.subscription
            && FollowerMessage::matches_type(&bytes)
        {
            if let Err(cause) = subscription.handle_message(peer, bytes) {
                self.suspend_peer(now, peer, &cause);
            }
            return Ok(());
        }
        let size_bytes = bytes.len();
        let result = match SyncMessage::from_bytes(bytes) {
            Ok(SyncMessage::Request { id, request }) => self
                .server
                .queue_request(now.monotonic, peer, id, request)
                .map(|()| None),
            Ok(SyncMessage::Response { id, response }) => {
                self.requester
                    .handle_response(now.monotonic, peer, id, response)
            }
            Err(cause) => Err(Violation::Decode(cause)),
        };
        let result = match result {
            Ok(Some((purpose, verified))) => {
                self.handle_verified(now, peer, purpose, verified, size_bytes)?
            }
            result => result.map(drop),
        };
        if let Err(cause) = result {
            self.suspend_peer(now, peer, &cause);
        }
        Ok(())
    }

    fn handle_foreign_message(&mut self, now: Now, peer: ValidatorId, bytes: Bytes) {
        let result = match SyncMessage::from_bytes(bytes) {
            Ok(SyncMessage::Request { id, request }) => {
                if !is_permitted_for_foreign_peer(&self.services, request) {
                    return;
                }
                self.server.queue_request(now.monotonic, peer, id, request)
            }
            Ok(SyncMessage::Response { id, response }) => {
                return self.restart_exchange.handle_response(peer, id, response);
            }
            Err(cause) => Err(Violation::Decode(cause)),
        };
        if let Err(cause) = result {
            self.suspend_peer(now, peer, &cause);
        }
    }

    /// Passes `verified` on, unless it is of a reversed or forked chain.
    fn handle_verified(
        &mut self,
        now: Now,
        peer: ValidatorId,
        purpose: Purpose,
        verified: Verified,
        size_bytes: usize,
    ) -> Result<Result<(), Violation>, EngineError> {
        let headers = verified.list_headers();
        let certified_header = match &verified {
            Verified::Finalization(finalization, _) => Some(&finalization.header),
            _ => None,
        };
        if let Some(cause) = self.find_reversal(&headers, certified_header)? {
            return Ok(Err(cause));
        }
        let finalization = match &verified {
            _ if purpose == Purpose::ForkProof => {
                (self.conflicts).confirm_conflict(now.monotonic, &self.services, peer);
                return Ok(Ok(()));
            }
            Verified::Finalization(finalization, _) => Some(finalization),
            _ if purpose == Purpose::ForkProbe => self.fork_probe.finalization(),
            _ if purpose.is_backfill() => None,
            _ => self.catch_up.target(),
        };
        if let Some(result) = self.find_conflict(now, peer, &headers, finalization.cloned())? {
            return Ok(result);
        }
        self.progress.downloaded_bytes += size_bytes as u64;
        if purpose == Purpose::ForkProbe {
            self.fork_probe.handle_verified(peer, verified);
        } else if purpose.is_backfill() {
            self.backfill
                .handle_verified(now, &self.services, purpose, verified, size_bytes)?;
        } else {
            self.catch_up
                .received_bytes
                .consume_tokens(size_bytes, now.monotonic);
            self.catch_up
                .handle_verified(now.monotonic, &self.services, purpose, verified)?;
        }
        Ok(Ok(()))
    }

    /// `certified_header` is that of a finalization which came with `headers`.
    fn find_reversal(
        &self,
        headers: &[&Header],
        certified_header: Option<&Header>,
    ) -> Result<Option<Violation>, EngineError> {
        let block_store = &self.services.block_store;
        let history = block_store.restart_history();
        let mut reversed = (headers.iter().copied().chain(certified_header))
            .find(|header| is_reversed(&history, header));
        if let (None, Some(header)) = (reversed, certified_header) {
            reversed = is_skipped_by_restart(block_store, header)?.then_some(header);
        }
        Ok(reversed.map(|header| Violation::ReversedBlock(header.height)))
    }

    /// Returns `None` if `headers` agree with the stored chain, and otherwise whether `peer` is at fault.
    fn find_conflict(
        &mut self,
        now: Now,
        peer: ValidatorId,
        headers: &[&Header],
        finalization: Option<Arc<Finalization>>,
    ) -> Result<Option<Result<(), Violation>>, EngineError> {
        match check_headers(&self.services.block_store, headers, finalization.as_ref()) {
            Err(EngineError::Forked(fork)) => {
                let result =
                    (self.conflicts).add_conflict(now.monotonic, &self.services, peer, fork);
                Ok(Some(result))
            }
            result => result.map(|()| None),
        }
    }

    /// Imports the blocks of a follower's subscription, unless they are of a reversed or forked chain.
    pub(super) fn import_received_blocks(
        &mut self,
        now: Now,
        step: &mut Step,
    ) -> Result<(), EngineError> {
        let Some(subscription) = &mut self.subscription else {
            return Ok(());
        };
        let Some(peer) = subscription.source() else {
            return Ok(());
        };
        let result = match subscription.take_blocks(step) {
            Ok(Some(received)) => {
                let headers = Vec::from_iter(received.blocks.iter().map(|block| &block.header));
                let finalization = received.finalization.clone();
                let conflict = match self.find_reversal(&headers, Some(&finalization.header))? {
                    None => self.find_conflict(now, peer, &headers, Some(finalization))?,
                    Some(cause) => Some(Err(cause)),
                };
                conflict.unwrap_or_else(|| {
                    let last_height = received.blocks[received.blocks.len() - 1].header.height;
                    (self.catch_up).emit_import(step, last_height, received.into_import());
                    step.pending_import_count += 1;
                    Ok(())
                })
            }
            result => result.map(drop),
        };
        if let Err(cause) = result {
            self.suspend_peer(now, peer, &cause);
            step.claims.remove(&peer);
        }
        Ok(())
    }

    pub(super) fn suspend_peer(&mut self, now: Now, peer: ValidatorId, cause: &Violation) {
        tracing::warn!(peer = peer.0, %cause, "suspending a peer for a sync protocol violation");
        self.progress.suspension_count += 1;
        self.suspensions
            .insert(peer, self.config.suspension_duration);
        self.handle_disconnected(now, peer);
    }

    /// Reports that messages to or from `peer` may have been lost.
    pub fn handle_disconnected(&mut self, now: Now, peer: ValidatorId) {
        self.requester.fail_request(now.monotonic, peer);
        self.server.cancel_request(peer);
        self.conflicts.forget_conflict(peer);
        if let Some(subscription) = &mut self.subscription {
            subscription.handle_disconnected(peer);
        }
    }
}
