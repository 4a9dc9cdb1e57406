//! The effect of executed batches on balances, for everything that derives a balance from history.

use crate::{AccountId, BatchContent, Operation, Outcome, Transfer};

/// What one receipt does to one account that it names. A rejected transfer has zero amounts.
/// [`AccountId::ISSUANCE`] can be named, although it has no balance.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct BalanceChange {
    pub account: AccountId,
    pub debit: u64,
    pub credit: u64,
}

impl BalanceChange {
    /// Returns the credit minus the debit, modulo 2^64.
    pub fn get_net_change(&self) -> u64 {
        self.credit.wrapping_sub(self.debit)
    }
}

impl Transfer {
    /// Returns the payer's change, then the payee's.
    #[inline]
    pub fn list_balance_changes(&self, outcome: Outcome) -> [BalanceChange; 2] {
        // The exhaustive patterns turn a new field or outcome into a compile error.
        let Self {
            payer,
            payee,
            amount,
            reference: _,
            options: _,
        } = *self;
        let amount = match outcome {
            Outcome::Settled => amount,
            Outcome::PayerNotOwned
            | Outcome::UnknownAccount
            | Outcome::InsufficientFunds
            | Outcome::Overflow
            | Outcome::NotAuthorized
            | Outcome::UnknownParticipant
            | Outcome::NumberMismatch
            | Outcome::DuplicateReference
            | Outcome::StaleGuard
            | Outcome::GuardMismatch
            | Outcome::GuardRequired
            | Outcome::ParticipantSuspended
            | Outcome::SuspensionMismatch
            | Outcome::DeadlinePassed
            | Outcome::PayerBlocked
            | Outcome::PayeeBlocked
            | Outcome::PayeeClosed
            | Outcome::AcceptanceRequired
            | Outcome::LinkedFailed
            | Outcome::Held
            | Outcome::HoldNotOpen
            | Outcome::HoldRejected => 0,
        };
        [
            BalanceChange {
                account: payer,
                debit: amount,
                credit: 0,
            },
            BalanceChange {
                account: payee,
                debit: 0,
                credit: amount,
            },
        ]
    }
}

/// Returns the changes of a batch with `content`, which has one of `outcomes` per receipt.
#[inline]
pub fn list_balance_changes<'a>(
    content: &'a BatchContent,
    outcomes: &'a [Outcome],
) -> impl Iterator<Item = BalanceChange> + 'a {
    let transfers = match content {
        BatchContent::Transfers(transfers) | BatchContent::GuardedTransfers { transfers, .. } => {
            transfers.as_slice()
        }
        BatchContent::Resolutions(resolutions) => resolutions.transfers(),
        BatchContent::Operation(operation) => match **operation {
            Operation::RegisterParticipant { .. }
            | Operation::RotateParticipantKey { .. }
            | Operation::OpenAccounts { .. }
            | Operation::SetGuardPolicy { .. }
            | Operation::SetAuthority(_)
            | Operation::SetOfflineKey { .. }
            | Operation::SuspendParticipant { .. }
            | Operation::ResumeParticipant { .. }
            | Operation::SetAccountStatus { .. }
            | Operation::SetAccountFrozen { .. }
            | Operation::ChangeValidators(_) => &[],
        },
    };
    let receipts = transfers.iter().zip(outcomes);
    receipts.flat_map(|(transfer, &outcome)| transfer.list_balance_changes(outcome))
}
