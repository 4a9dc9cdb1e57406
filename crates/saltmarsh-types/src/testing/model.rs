//! The reference model of execution. It shares no logic with the ledger that it checks.

use crate::{AccountId, BatchContent, Genesis, Operation, Outcome, ParticipantId, Transfer};

/// Sequential execution of transfers, issuance, redemption and the opening of accounts.
#[derive(Debug, Clone)]
pub struct LedgerModel {
    /// Indexed by account, like `balances`.
    owners: Vec<ParticipantId>,
    balances: Vec<u64>,
    participant_count: usize,
    supply: u128,
}

impl LedgerModel {
    pub fn new(genesis: &Genesis) -> Self {
        let accounts = genesis.fields().accounts.iter().flat_map(|range| {
            std::iter::repeat_n(
                (range.owner, range.initial_balance),
                range.account_count as usize,
            )
        });
        let (owners, balances): (_, Vec<u64>) = accounts.unzip();
        Self {
            owners,
            participant_count: genesis.fields().participants.len(),
            supply: balances.iter().copied().map(u128::from).sum(),
            balances,
        }
    }

    /// Indexed by account.
    pub fn balances(&self) -> &[u64] {
        &self.balances
    }

    /// The opening balances plus issuances minus redemptions.
    pub fn supply(&self) -> u128 {
        self.supply
    }

    /// Executes a valid batch of `signer`, and returns one outcome per receipt.
    ///
    /// # Panics
    /// Panics on a registration, a key rotation or a guard, because the model has no keys or heights.
    pub fn execute_batch(&mut self, signer: ParticipantId, content: &BatchContent) -> Vec<Outcome> {
        match content {
            BatchContent::Transfers(transfers) => transfers
                .iter()
                .map(|transfer| self.execute_transfer(signer, transfer))
                .collect(),
            BatchContent::Operation(operation) => vec![self.execute_operation(signer, operation)],
            BatchContent::GuardedTransfers { .. } => panic!("the model does not support guards"),
        }
    }

    fn execute_operation(&mut self, signer: ParticipantId, operation: &Operation) -> Outcome {
        match (signer, operation) {
            (ParticipantId::GOVERNANCE, Operation::ChangeValidators(_)) => {}
            (
                ParticipantId::AUTHORITY,
                &Operation::OpenAccounts {
                    owner,
                    first_account,
                    account_count,
                },
            ) => {
                if owner.0 as usize >= self.participant_count {
                    return Outcome::UnknownParticipant;
                }
                if first_account.0 as usize != self.owners.len() {
                    return Outcome::NumberMismatch;
                }
                self.owners
                    .resize(self.owners.len() + account_count as usize, owner);
                self.balances.resize(self.owners.len(), 0);
            }
            (_, Operation::OpenAccounts { .. } | Operation::ChangeValidators(_)) => {
                return Outcome::NotAuthorized;
            }
            _ => panic!("the model does not support {operation:?}"),
        }
        Outcome::Settled
    }

    pub fn execute_transfer(&mut self, signer: ParticipantId, transfer: &Transfer) -> Outcome {
        let Transfer {
            payer,
            payee,
            amount,
            ..
        } = *transfer;
        let (debited, credited) = match (signer, payer, payee, self.owners.get(payer.0 as usize)) {
            (ParticipantId::AUTHORITY, AccountId::ISSUANCE, _, _) => (None, Some(payee)),
            (ParticipantId::AUTHORITY, _, AccountId::ISSUANCE, _) => (Some(payer), None),
            (_, AccountId::ISSUANCE, _, _) => return Outcome::PayerNotOwned,
            (_, _, _, None) => return Outcome::UnknownAccount,
            (_, _, _, Some(&owner)) if owner != signer => return Outcome::PayerNotOwned,
            (_, _, AccountId::ISSUANCE, _) => return Outcome::NotAuthorized,
            _ => (Some(payer), Some(payee)),
        };
        let [debited, credited] = [debited, credited].map(|account| Some(account?.0 as usize));
        if debited.max(credited) >= Some(self.balances.len()) {
            return Outcome::UnknownAccount;
        }
        if debited.is_some_and(|index| self.balances[index] < amount) {
            return Outcome::InsufficientFunds;
        }
        if payer != payee && credited.is_some_and(|index| self.balances[index] > u64::MAX - amount)
        {
            return Outcome::Overflow;
        }
        match debited {
            Some(index) => self.balances[index] -= amount,
            None => self.supply += u128::from(amount),
        }
        match credited {
            Some(index) => self.balances[index] += amount,
            None => self.supply -= u128::from(amount),
        }
        Outcome::Settled
    }
}
