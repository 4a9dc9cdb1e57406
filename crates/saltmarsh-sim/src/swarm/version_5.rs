//! Batches that use the transfer fields and account restrictions of protocol version 5.

use rand::Rng;
use saltmarsh_types::{
    AccountId, AccountStatus, BatchContent, Digest, Operation, ParticipantId, Transfer,
    TransferOptions,
};

use super::{Run, choose_value};

impl Run {
    /// Returns `transfers` with random options, or an operation of `signer` instead.
    pub(super) fn draw_version_5_content(
        &mut self,
        signer: ParticipantId,
        mut transfers: Vec<Transfer>,
    ) -> BatchContent {
        if self.random.random_ratio(1, 3) {
            return BatchContent::Operation(self.draw_operation(signer).into());
        }
        let now_ms = self.cluster.get_true_unix_ms();
        let random = &mut self.random;
        for (index_from_end, transfer) in transfers.iter_mut().rev().enumerate() {
            let options = TransferOptions {
                deadline_ms: random
                    .random_ratio(1, 4)
                    .then(|| now_ms + random.random_range(0..1000)),
                message_digest: random.random_ratio(1, 4).then(|| Digest(random.random())),
                original_reference: None,
                is_linked: index_from_end > 0 && random.random_ratio(1, 3),
                is_hold: false,
            };
            transfer.options = options.into();
        }
        BatchContent::Transfers(transfers)
    }

    fn draw_operation(&mut self, signer: ParticipantId) -> Operation {
        let genesis = &self.cluster.config().genesis;
        let account = AccountId(self.random.random_range(0..=genesis.account_count));
        // The liveness checks submit as participant 0, which therefore stays active.
        let participant = ParticipantId(genesis.participant_count.max(2) - 1);
        match self.random.random_range(0..5) {
            0 if signer == ParticipantId::AUTHORITY => {
                let chain = self.cluster.chain();
                let accounts = chain.get_accounts(chain.get_height());
                match accounts.get_suspension_height(participant) {
                    Some(suspension_height) => Operation::ResumeParticipant {
                        participant,
                        suspension_height,
                    },
                    None => Operation::SuspendParticipant { participant },
                }
            }
            // One in five has a signer that may not perform it.
            kind if (kind < 4) == (signer == ParticipantId::AUTHORITY) => {
                Operation::SetAccountFrozen {
                    account,
                    is_frozen: self.random.random_ratio(3, 4),
                }
            }
            _ => Operation::SetAccountStatus {
                account,
                status: choose_value(&mut self.random, AccountStatus::ALL),
            },
        }
    }
}
