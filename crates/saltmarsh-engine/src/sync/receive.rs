//! Passes each input of the sync lane to its component, and suspends the senders of invalid ones.

use bytes::Bytes;
use saltmarsh_types::{Decode, ValidatorId};

use super::requester::Purpose;
use super::verify::{Verified, Violation};
use super::{Request, SyncMessage, Synchronizer};
use crate::fork::{check_headers, is_reversed, is_skipped_by_restart};
use crate::{EngineError, Now, PeerEvent};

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
        if self.suspensions.contains_key(&peer) {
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

    /// A peer of another incarnation gets only the restart records, and the transitions to their signers.
    fn handle_foreign_message(&mut self, now: Now, peer: ValidatorId, bytes: Bytes) {
        let signer_epoch = self.services.block_store.restart_history().signer_epoch();
        let result = match SyncMessage::from_bytes(bytes) {
            Ok(SyncMessage::Request { id, request }) => {
                let is_permitted = match request {
                    Request::Finalization { epoch, .. } if epoch < signer_epoch => {
                        request == Request::build_transition_request(epoch)
                    }
                    _ => request == Request::Restarts,
                };
                if !is_permitted {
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
        let (block_store, headers) = (&self.services.block_store, verified.list_headers());
        let history = block_store.restart_history();
        if let Some(header) = headers.iter().find(|header| is_reversed(&history, header)) {
            return Ok(Err(Violation::ReversedBlock(header.height)));
        }
        if let Verified::Finalization(finalization, _) = &verified
            && is_skipped_by_restart(block_store, &finalization.header)?
        {
            return Ok(Err(Violation::ReversedBlock(finalization.header.height)));
        }
        let finalization = match &verified {
            _ if purpose == Purpose::ForkProof => {
                return self.conflicts.confirm_conflict(peer).map(Ok);
            }
            Verified::Finalization(finalization, _) => Some(finalization),
            _ if purpose == Purpose::ForkProbe => self.fork_probe.finalization(),
            _ if purpose.is_backfill() => None,
            _ => self.catch_up.target(),
        };
        match check_headers(block_store, &headers, finalization) {
            Err(EngineError::Forked(fork)) => {
                return (self.conflicts).add_conflict(now.monotonic, &self.services, peer, fork);
            }
            result => result?,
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
    }
}
