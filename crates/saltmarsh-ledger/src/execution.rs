//! Executes admitted batches on a parent state. A rejected transfer or operation changes nothing.

use std::hint::black_box;
use std::sync::Arc;

use foldhash::HashMapExt;
use saltmarsh_types::{AccountId, Batch, BatchContent, Outcome, ParticipantId, Transfer};

use crate::admission::is_governance;
use crate::balances::{Balances, Overlay};
use crate::registry::{OwnedRange, Registry};
use crate::state::{BlockState, Supply};

/// The result of executing one payload.
pub(crate) struct Execution {
    pub outcomes: Vec<Outcome>,
    pub overlay: Overlay,
    pub registry: Registry,
    pub supply: Supply,
}

/// Executes `batches` on `parent`, whose balances are the latest version `finalized_balances`
/// with `ancestor_overlays`, newest first.
pub(crate) fn execute_batches(
    parent: &BlockState,
    finalized_balances: &Balances,
    ancestor_overlays: &[Arc<Overlay>],
    batches: &[Batch],
) -> Execution {
    prefetch_balances(finalized_balances, batches);
    let receipt_count = batches.iter().map(Batch::receipt_count).sum();
    let mut outcomes = Vec::with_capacity(receipt_count);
    let mut executor = Executor {
        finalized_balances,
        ancestor_overlays,
        overlay: Overlay::with_capacity(2 * receipt_count),
        registry: parent.registry.clone(),
        supply: parent.supply,
        cached_range: None,
    };
    for batch in batches {
        let signer = batch.key().participant;
        match batch.content() {
            BatchContent::Transfers(transfers) => {
                outcomes.extend(transfers.iter().map(|transfer| {
                    executor
                        .execute_transfer(signer, transfer)
                        .err()
                        .unwrap_or(Outcome::Settled)
                }))
            }
            // Admission has applied the validator set change.
            BatchContent::Operation(_) if is_governance(batch) => outcomes.push(Outcome::Settled),
            BatchContent::Operation(operation) => {
                outcomes.push(executor.registry.execute_operation(signer, operation));
            }
        }
    }
    let Executor {
        overlay,
        registry,
        supply,
        ..
    } = executor;
    Execution {
        outcomes,
        overlay,
        registry,
        supply,
    }
}

/// Loads the accessed balances in a loop without dependencies, so that the cache misses overlap.
fn prefetch_balances(balances: &Balances, batches: &[Batch]) {
    for batch in batches {
        for transfer in batch.transfers() {
            black_box(balances.load_latest(transfer.payer) ^ balances.load_latest(transfer.payee));
        }
    }
}

struct Executor<'a> {
    finalized_balances: &'a Balances,
    ancestor_overlays: &'a [Arc<Overlay>],
    overlay: Overlay,
    registry: Registry,
    supply: Supply,
    /// The previous payer's range. An account's owner never changes.
    cached_range: Option<OwnedRange>,
}

impl Executor<'_> {
    #[inline]
    fn execute_transfer(
        &mut self,
        signer: ParticipantId,
        transfer: &Transfer,
    ) -> Result<(), Outcome> {
        let &Transfer {
            payer,
            payee,
            amount,
            ..
        } = transfer;
        if signer == ParticipantId::AUTHORITY && payer == AccountId::ISSUANCE {
            self.check_account_exists(payee)?;
            self.credit_account(payee, amount)?;
            self.supply.issued += u128::from(amount);
            return Ok(());
        }
        if signer == ParticipantId::AUTHORITY && payee == AccountId::ISSUANCE {
            self.check_account_exists(payer)?;
            self.debit_account(payer, amount)?;
            self.supply.redeemed += u128::from(amount);
            return Ok(());
        }
        if payer == AccountId::ISSUANCE || self.find_owner(payer)? != signer {
            return Err(Outcome::PayerNotOwned);
        }
        if payee == AccountId::ISSUANCE {
            return Err(Outcome::NotAuthorized);
        }
        self.check_account_exists(payee)?;
        self.debit_account(payer, amount)?;
        self.credit_account(payee, amount)
            .inspect_err(|_| *self.load_balance(payer) += amount)
    }

    #[inline]
    fn check_account_exists(&self, account: AccountId) -> Result<(), Outcome> {
        if account.0 >= self.registry.ownership.account_count() {
            return Err(Outcome::UnknownAccount);
        }
        Ok(())
    }

    #[inline]
    fn find_owner(&mut self, account: AccountId) -> Result<ParticipantId, Outcome> {
        if !self
            .cached_range
            .is_some_and(|range| range.contains(account))
        {
            self.cached_range = self.registry.ownership.find_range(account);
        }
        Ok(self.cached_range.ok_or(Outcome::UnknownAccount)?.owner)
    }

    #[inline]
    fn debit_account(&mut self, account: AccountId, amount: u64) -> Result<(), Outcome> {
        let balance = self.load_balance(account);
        *balance = balance
            .checked_sub(amount)
            .ok_or(Outcome::InsufficientFunds)?;
        Ok(())
    }

    #[inline]
    fn credit_account(&mut self, account: AccountId, amount: u64) -> Result<(), Outcome> {
        let balance = self.load_balance(account);
        *balance = balance.checked_add(amount).ok_or(Outcome::Overflow)?;
        Ok(())
    }

    #[inline]
    fn load_balance(&mut self, account: AccountId) -> &mut u64 {
        self.overlay.entry(account).or_insert_with(|| {
            self.ancestor_overlays
                .iter()
                .find_map(|overlay| overlay.get(&account).copied())
                .unwrap_or_else(|| self.finalized_balances.load_latest(account))
        })
    }
}
