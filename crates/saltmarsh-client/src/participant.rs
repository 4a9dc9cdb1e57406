//! The high-level interface of a participant or the authority: batching, signing and submitting.

use std::path::Path;
use std::sync::Arc;

use futures_util::{StreamExt, stream};
use saltmarsh_api::files::{ClientFile, FileError};
use saltmarsh_api::{Execution, SupplyResponse};
use saltmarsh_crypto::{PublicKey, Signature};
use saltmarsh_types::{
    AccountId, AccountStatus, Batch, BatchContent, BatchId, BatchKey, Height, Operation, Outcome,
    ParticipantId, Reference, Transfer, build_possession_message, split_linked_groups,
};

use crate::hold_watcher::HoldWatcher;
use crate::keys::{Passphrase, Signer, load_signer, read_passphrase_file, sign_and_verify};
use crate::signer_runner::SignerRunner;
use crate::{Client, ConfigError, SubmitError, TransferReceipt};

/// A quarter of a block: the signature is 3% of the batch, and it fits beside other batches.
pub(crate) const TRANSFERS_PER_BATCH: usize = 1000;
/// Four full blocks, so that a leader has a full block while earlier ones are being finalized.
const MAX_BATCHES_IN_FLIGHT: usize = 16;
/// How often an operation is signed again after another one took the next unused number.
const MAX_NUMBERING_RETRIES: usize = 16;

/// Splits `transfers` between linked groups only.
fn split_into_batches(mut transfers: &[Transfer]) -> impl Iterator<Item = &[Transfer]> {
    std::iter::from_fn(move || {
        let mut groups = split_linked_groups(transfers).map(<[_]>::len);
        let mut transfer_count = groups.next()?;
        while let Some(size) = groups
            .next()
            .filter(|size| transfer_count + size <= TRANSFERS_PER_BATCH)
        {
            transfer_count += size;
        }
        transfers.split_off(..transfer_count)
    })
}

/// A client with a signing key.
///
/// Each method that submits uses new batch IDs, so calling it twice pays twice. An
/// [`Outbox`](crate::outbox::Outbox) pays each reference once, so a call can be repeated after a crash.
#[derive(Clone)]
pub struct Participant {
    client: Client,
    id: ParticipantId,
    signer: Arc<dyn Signer>,
    runner: Arc<SignerRunner>,
    pub(crate) holds: HoldWatcher,
}

impl Participant {
    /// If `client` has no tokens, it opens its API sessions with `signer`.
    pub fn new(client: Client, id: ParticipantId, signer: impl Signer) -> Self {
        let signer: Arc<dyn Signer> = Arc::new(signer);
        let client = client.with_session_key(id, signer.clone());
        Self {
            holds: HoldWatcher::new(&client, id),
            client,
            id,
            signer,
            runner: Arc::default(),
        }
    }

    /// Returns the participant that the TOML file at `path` describes.
    pub fn from_config_file(path: impl AsRef<Path>) -> Result<Self, ConfigError> {
        Self::from_client(Client::from_config_file(&path)?, path.as_ref())
    }

    /// Uses `client` with the identity and key in the TOML file at `config_path`.
    pub fn from_client(client: Client, config_path: &Path) -> Result<Self, ConfigError> {
        Self::from_client_with_prompt(client, config_path, |_| {
            Err(FileError::invalid(config_path, "its key requires passphrase_file").into())
        })
    }

    /// Like [`Self::from_client`]. If the key needs a passphrase and the configuration has no
    /// `passphrase_file`, it calls `get_passphrase` with the key's location.
    pub fn from_client_with_prompt(
        client: Client,
        config_path: &Path,
        get_passphrase: impl FnOnce(&Path) -> Result<Passphrase, ConfigError>,
    ) -> Result<Self, ConfigError> {
        let file = ClientFile::read(config_path)?;
        let location = file.get_key_location().ok_or_else(|| {
            FileError::invalid(config_path, "signing requires key_file or key_uri")
        })?;
        let signer = load_signer(location, || match &file.passphrase_file {
            Some(path) => read_passphrase_file(path),
            None => get_passphrase(location),
        })?;
        let id = file.participant.unwrap_or(ParticipantId::AUTHORITY);
        Ok(Self::new(client, id, signer))
    }

    pub fn client(&self) -> &Client {
        &self.client
    }

    pub fn id(&self) -> ParticipantId {
        self.id
    }

    pub fn public_key(&self) -> &PublicKey {
        self.signer.public_key()
    }

    /// See [`Signer::can_block`].
    pub fn has_blocking_signer(&self) -> bool {
        self.signer.can_block()
    }

    /// Signs `content`. Signing equal content under an equal `id` again gives the same batch
    /// identity, which executes at most once.
    pub fn sign_batch(&self, id: BatchId, content: &BatchContent) -> Result<Batch, SubmitError> {
        let key = BatchKey {
            id,
            participant: self.id,
        };
        let assemble_batch = |signature| {
            Batch::assemble(key, content, |_| signature).map_err(SubmitError::Malformed)
        };
        let network_id = self.client.genesis().network_id();
        let message = assemble_batch(Signature::new())?.get_signing_message(network_id);
        assemble_batch(sign_and_verify(&self.signer, &message)?)
    }

    /// Like [`Self::sign_batch`], but on another thread. A signer that can block has a timeout of 60 s.
    pub async fn sign_in_background(
        &self,
        id: BatchId,
        content: BatchContent,
    ) -> Result<Batch, SubmitError> {
        let participant = self.clone();
        let sign = move || participant.sign_batch(id, &content);
        if self.signer.can_block() {
            return self.runner.run_signer(sign).await;
        }
        let result = tokio::task::spawn_blocking(sign).await;
        result.map_err(|error| SubmitError::Signer(error.to_string()))?
    }

    /// Signs 1 to 4,000 `transfers`, which execute in order.
    pub fn sign_transfers(
        &self,
        id: BatchId,
        transfers: &[Transfer],
    ) -> Result<Batch, SubmitError> {
        self.sign_batch(id, &BatchContent::Transfers(transfers.to_vec()))
    }

    /// Submits one transfer and waits until it is final.
    pub async fn send_transfer(&self, transfer: Transfer) -> Result<TransferReceipt, SubmitError> {
        let (key, execution) = self
            .send_content(BatchContent::Transfers(vec![transfer]))
            .await?;
        Ok(TransferReceipt::new(key, &execution, 0))
    }

    /// Submits any number of `transfers` in batches of 1,000, and returns one result per transfer
    /// in the same order. Batches execute in any order. A batch that would end within a linked group
    /// ends before it instead, or with it if the group has more than 1,000 transfers.
    pub async fn send_transfers(
        &self,
        transfers: &[Transfer],
    ) -> Vec<Result<TransferReceipt, SubmitError>> {
        let sends: Vec<_> = split_into_batches(transfers)
            .map(|chunk| self.send_chunk(chunk))
            .collect();
        stream::iter(sends)
            .buffered(MAX_BATCHES_IN_FLIGHT)
            .concat()
            .await
    }

    async fn send_chunk(&self, chunk: &[Transfer]) -> Vec<Result<TransferReceipt, SubmitError>> {
        match self
            .send_content(BatchContent::Transfers(chunk.to_vec()))
            .await
        {
            Ok((key, execution)) => (0..chunk.len())
                .map(|index| Ok(TransferReceipt::new(key, &execution, index)))
                .collect(),
            Err(error) => vec![Err(error); chunk.len()],
        }
    }

    /// Creates `amount` minor units in `account`. Only the authority may do this.
    pub async fn issue_funds(
        &self,
        account: AccountId,
        amount: u64,
        reference: Option<Reference>,
    ) -> Result<TransferReceipt, SubmitError> {
        self.send_transfer(Transfer {
            payer: AccountId::ISSUANCE,
            payee: account,
            amount,
            reference,
            options: Default::default(),
        })
        .await
    }

    /// Destroys `amount` minor units of `account`. Only the authority may do this.
    pub async fn redeem_funds(
        &self,
        account: AccountId,
        amount: u64,
        reference: Option<Reference>,
    ) -> Result<TransferReceipt, SubmitError> {
        self.send_transfer(Transfer {
            payer: account,
            payee: AccountId::ISSUANCE,
            amount,
            reference,
            options: Default::default(),
        })
        .await
    }

    /// Registers a participant and returns its number. Only the authority may do this.
    pub async fn register_participant(
        &self,
        name: &str,
        public_key: &PublicKey,
    ) -> Result<(ParticipantId, TransferReceipt), SubmitError> {
        self.send_numbered_operation(|supply| {
            let participant = ParticipantId(supply.participant_count);
            (
                participant,
                Operation::RegisterParticipant {
                    participant,
                    name: name.to_owned(),
                    public_key: public_key.clone(),
                },
            )
        })
        .await
    }

    /// Opens consecutive accounts and returns the first one. Only the authority may do this.
    pub async fn open_accounts(
        &self,
        owner: ParticipantId,
        account_count: u32,
    ) -> Result<(AccountId, TransferReceipt), SubmitError> {
        self.send_numbered_operation(|supply| {
            let first_account = AccountId(supply.account_count);
            (
                first_account,
                Operation::OpenAccounts {
                    owner,
                    first_account,
                    account_count,
                },
            )
        })
        .await
    }

    /// Replaces the key of this participant, or of the authority, and proves possession of
    /// `new_key`. Pending batches signed with the old key can no longer execute.
    pub async fn rotate_own_key(
        &self,
        new_key: &(impl Signer + Clone),
    ) -> Result<TransferReceipt, SubmitError> {
        let (signer, public_key) = (new_key.clone(), new_key.public_key().clone());
        let message =
            build_possession_message(self.client.genesis().network_id(), self.id, &public_key);
        let signature = SignerRunner::default()
            .run_signer(move || sign_and_verify(&signer, &message))
            .await?;
        // The rotation ends the sessions of the old key, possibly before its acknowledgement.
        let keys = &self.client.shared.dispatch.pool.session_keys;
        if keys.has_signer() {
            keys.propose_key(Arc::new(new_key.clone()));
        }
        self.send_operation(Operation::RotateParticipantKey {
            participant: self.id,
            public_key,
            possession_proof: Some(signature),
        })
        .await
    }

    /// Replaces the key of another `participant`. Only the authority may do this.
    pub async fn rotate_key(
        &self,
        participant: ParticipantId,
        public_key: &PublicKey,
    ) -> Result<TransferReceipt, SubmitError> {
        self.send_operation(Operation::RotateParticipantKey {
            participant,
            public_key: public_key.clone(),
            possession_proof: None,
        })
        .await
    }

    /// Sets whether the chain rejects this signer's transfers unless their batch has a guard, as
    /// those of an outbox do. It needs protocol version 3.
    pub async fn set_guard_required(
        &self,
        is_guard_required: bool,
    ) -> Result<TransferReceipt, SubmitError> {
        self.send_operation(Operation::SetGuardPolicy { is_guard_required })
            .await
    }

    /// Sets the key with which `participant` can suspend itself. A participant may set its own first
    /// one; only the authority may replace it.
    pub async fn set_offline_key(
        &self,
        participant: ParticipantId,
        public_key: &PublicKey,
    ) -> Result<TransferReceipt, SubmitError> {
        self.send_operation(Operation::SetOfflineKey {
            participant,
            public_key: public_key.clone(),
        })
        .await
    }

    /// Suspends `participant` from the next block. This signer must be the authority, or
    /// `participant.get_offline_signer()` with the offline key.
    pub async fn suspend_participant(
        &self,
        participant: ParticipantId,
    ) -> Result<TransferReceipt, SubmitError> {
        self.send_operation(Operation::SuspendParticipant { participant })
            .await
    }

    /// Ends the suspension of `participant`, if its latest one was at `suspension_height`. Only the
    /// authority may do this.
    pub async fn resume_participant(
        &self,
        participant: ParticipantId,
        suspension_height: Height,
    ) -> Result<TransferReceipt, SubmitError> {
        self.send_operation(Operation::ResumeParticipant {
            participant,
            suspension_height,
        })
        .await
    }

    /// Sets which payments `account` receives. Only its owner may do this.
    pub async fn set_account_status(
        &self,
        account: AccountId,
        status: AccountStatus,
    ) -> Result<TransferReceipt, SubmitError> {
        self.send_operation(Operation::SetAccountStatus { account, status })
            .await
    }

    /// Freezes or unfreezes `account`. Only the authority may do this.
    pub async fn set_account_frozen(
        &self,
        account: AccountId,
        is_frozen: bool,
    ) -> Result<TransferReceipt, SubmitError> {
        self.send_operation(Operation::SetAccountFrozen { account, is_frozen })
            .await
    }

    async fn send_numbered_operation<Number>(
        &self,
        build_operation: impl Fn(&SupplyResponse) -> (Number, Operation),
    ) -> Result<(Number, TransferReceipt), SubmitError> {
        let mut retry_count = 0;
        loop {
            let supply = self
                .client
                .get_supply()
                .await
                .map_err(SubmitError::NotSent)?;
            let (number, operation) = build_operation(&supply);
            match self.send_operation(operation).await {
                Err(SubmitError::OperationRejected {
                    outcome: Outcome::NumberMismatch,
                    ..
                }) if retry_count < MAX_NUMBERING_RETRIES => retry_count += 1,
                result => return result.map(|receipt| (number, receipt)),
            }
        }
    }

    async fn send_operation(&self, operation: Operation) -> Result<TransferReceipt, SubmitError> {
        let (key, execution) = self
            .send_content(BatchContent::Operation(Box::new(operation)))
            .await?;
        match execution.outcomes[0] {
            Outcome::Settled => Ok(TransferReceipt::new(key, &execution, 0)),
            outcome => Err(SubmitError::OperationRejected { key, outcome }),
        }
    }

    /// The chain's time can step ahead of a new ID, as it does after a long stall. The confirmation
    /// of that expiry updates the client's time, so a second ID is valid.
    pub(crate) async fn send_content(
        &self,
        content: BatchContent,
    ) -> Result<(BatchKey, Execution), SubmitError> {
        match self.send_with_new_id(&content).await {
            Err(SubmitError::Expired(_)) => self.send_with_new_id(&content).await,
            result => result,
        }
    }

    async fn send_with_new_id(
        &self,
        content: &BatchContent,
    ) -> Result<(BatchKey, Execution), SubmitError> {
        let id = self.client.generate_batch_id().await;
        let batch = self
            .sign_in_background(id.map_err(SubmitError::NotSent)?, content.clone())
            .await?;
        Ok((batch.key(), self.client.submit_batch(&batch).await?))
    }
}

#[cfg(test)]
mod tests {
    use saltmarsh_types::link_transfers;

    use super::*;

    #[test]
    fn no_batch_splits_a_linked_group() {
        let transfer = Transfer::new(AccountId(0), AccountId(1), 1);
        let group_sizes = [vec![1; 1999], vec![2, 1500, 1]].concat();
        let groups = group_sizes
            .iter()
            .map(|&size| link_transfers(vec![transfer.clone(); size]));
        let transfers = Vec::from_iter(groups.flatten());
        let sizes = Vec::from_iter(split_into_batches(&transfers).map(<[_]>::len));
        assert_eq!(sizes, [1000, 999, 2, 1500, 1]);
    }
}
