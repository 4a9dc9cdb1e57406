//! The state that an outbox's tasks share, and its signer.

use std::sync::Arc;

use parking_lot::Mutex;
use saltmarsh_types::Height;
use tokio::sync::{RwLock, watch};

use super::follower::Follower;
use super::legacy::{Legacy, LegacyPayments};
use super::pending::PendingSet;
use crate::{Client, ClientError, Participant, Signer, SubmitError, TransferReceipt};

pub(super) struct Sender {
    pub client: Client,
    pub participant: watch::Sender<Participant>,
    /// Held exclusively from the submission of a key rotation until `participant` has the new key.
    pub rotation_lock: RwLock<()>,
    /// After a rotation without a result, the chain has the key of one of these.
    pub candidate_signers: Mutex<Vec<Participant>>,
    pub follower: Follower,
    pub legacy: Legacy,
    pub pending: PendingSet,
    /// The height of the last batch that this outbox has executed.
    pub executed_height: watch::Sender<Height>,
    /// It has a receiver for each batch whose reported results are not yet in the history.
    pub insertions: watch::Sender<()>,
    /// Whether a task has panicked, which can leave the history in memory inconsistent.
    pub has_panicked: watch::Sender<bool>,
}

impl Sender {
    pub fn get_legacy_payments(&self) -> LegacyPayments<'_> {
        LegacyPayments {
            legacy: &self.legacy,
            client: &self.client,
            follower: &self.follower,
        }
    }

    /// Changes to the candidate whose key the chain has. The others remain, in case that answer is false.
    pub async fn select_signer(&self) -> Result<(), ClientError> {
        if self.candidate_signers.lock().is_empty() {
            return Ok(());
        }
        let id = self.participant.borrow().id();
        let ledger_key = self.client.get_participant(id).await?.public_key;
        let candidates = self.candidate_signers.lock();
        let has_key = |signer: &&Participant| *signer.public_key() == ledger_key;
        let is_current = has_key(&&*self.participant.borrow());
        if let Some(signer) = candidates.iter().find(has_key).filter(|_| !is_current) {
            self.participant.send_replace(signer.clone());
        }
        Ok(())
    }

    pub async fn rotate_key(&self, new_key: impl Signer) -> Result<TransferReceipt, SubmitError> {
        let (_rotation, new_key) = (self.rotation_lock.write().await, Arc::new(new_key));
        self.select_signer().await.map_err(SubmitError::NotSent)?;
        let participant = self.participant.borrow().clone();
        let candidate = Participant::new(self.client.clone(), participant.id(), new_key.clone());
        self.candidate_signers
            .lock()
            .extend([participant.clone(), candidate]);
        let receipt = participant.rotate_own_key(&new_key).await?;
        self.set_signer(new_key);
        Ok(receipt)
    }

    pub fn set_signer(&self, signer: impl Signer) {
        self.candidate_signers.lock().clear();
        self.participant.send_modify(|participant| {
            *participant = Participant::new(participant.client().clone(), participant.id(), signer);
        });
    }
}
