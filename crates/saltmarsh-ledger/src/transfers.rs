//! Executes transfers, linked groups, holds and resolutions. `docs/reference/ledger.md` lists their rejections in order.

use saltmarsh_types::{
    AccountId, AccountStatus, Batch, Cursor, Decision, Operation, Outcome, ParticipantId, Transfer,
    split_linked_groups,
};

use crate::holds::HoldTable;
use crate::registry::{OwnedRange, Registry, skip_ranges_below};
use crate::restrictions::RestrictionTable;
use crate::state::{BlockState, Supply};
use crate::working_set::{Slot, WorkingSet};

/// The state that the batches of one block change.
pub(crate) struct Executor<'a> {
    pub working_set: WorkingSet,
    pub registry: Registry,
    pub supply: Supply,
    pub holds: HoldTable,
    /// Its suspensions apply to the whole block.
    parent_registry: &'a Registry,
    timestamp_ms: u64,
    /// The accounts that the suspension of their owner blocks, in ascending order.
    blocked_ranges: Vec<OwnedRange>,
    /// Whether [`Self::check_restrictions`] can reject a transfer of the current batch.
    has_restrictions: bool,
    /// No account that the current batch debits has a larger held amount.
    max_held_amount: u64,
    /// The previous payer's range. An account's owner never changes.
    cached_range: Option<OwnedRange>,
}

impl<'a> Executor<'a> {
    pub fn new(parent: &'a BlockState, timestamp_ms: u64, working_set: WorkingSet) -> Self {
        let mut registry = parent.registry.clone();
        let mut blocked_ranges = Vec::new();
        if parent.validator_set.rules().has_account_restrictions {
            registry.restrictions.get_or_insert_default();
            blocked_ranges = registry.list_suspended_ranges();
        }
        let mut holds = parent.holds.clone();
        holds.expire_holds(timestamp_ms);
        Self {
            holds,
            max_held_amount: 0,
            working_set,
            supply: parent.supply,
            parent_registry: &parent.registry,
            timestamp_ms,
            blocked_ranges,
            has_restrictions: false,
            cached_range: None,
            registry,
        }
    }

    pub fn execute_operation(
        &mut self,
        parent: &BlockState,
        signer: ParticipantId,
        operation: &Operation,
    ) -> Outcome {
        let outcome = self.registry.execute_operation(parent, signer, operation);
        if let &Operation::OpenAccounts { owner, .. } = operation
            && outcome.is_settled()
            && parent.validator_set.rules().has_account_restrictions
            && self.parent_registry.is_suspended(owner)
        {
            // The new accounts can have extended a range that is blocked already.
            let range = self.registry.ownership.ranges().last().copied();
            self.blocked_ranges
                .extend(range.filter(|range| range.owner == owner));
        }
        outcome
    }

    /// Executes the transfers of `batch`, whose receipts start at `first_cursor` and whose accounts have
    /// `slots`. Each of `outcomes` is a guard rejection, which stays, or `Settled`, which execution can replace.
    pub fn execute_transfers(
        &mut self,
        batch: &Batch,
        first_cursor: Cursor,
        slots: &[[Slot; 2]],
        outcomes: &mut [Outcome],
    ) {
        let (signer, transfers) = (batch.key().participant, batch.transfers());
        if self.parent_registry.is_suspended(signer) {
            return reject_remaining(outcomes, Outcome::ParticipantSuspended);
        }
        let table = self.registry.restrictions.as_ref();
        self.has_restrictions =
            !self.blocked_ranges.is_empty() || !table.is_none_or(RestrictionTable::is_empty);
        self.max_held_amount = match signer {
            ParticipantId::AUTHORITY => u64::MAX,
            _ => self.holds.get_max_held_amount(signer),
        };
        if !batch.has_transfer_options() {
            for ((transfer, &slots), outcome) in transfers.iter().zip(slots).zip(outcomes) {
                if outcome.is_settled()
                    && let Err(rejection) = self.execute_transfer(signer, transfer, slots)
                {
                    *outcome = rejection;
                }
            }
            return;
        }
        let mut start = 0;
        for group in split_linked_groups(transfers) {
            let indexes = start..start + group.len();
            start = indexes.end;
            let cursor = Cursor {
                index: first_cursor.index + indexes.start as u16,
                ..first_cursor
            };
            match (group, &slots[indexes.clone()], &mut outcomes[indexes]) {
                ([hold], &[[payer_slot, _]], [outcome @ Outcome::Settled])
                    if hold.options.is_hold =>
                {
                    let result = self.open_hold(signer, cursor, hold, payer_slot);
                    *outcome = result.err().unwrap_or(Outcome::Held);
                }
                (_, slots, outcomes) => self.execute_group(signer, group, slots, outcomes),
            }
        }
    }

    fn open_hold(
        &mut self,
        signer: ParticipantId,
        cursor: Cursor,
        transfer: &Transfer,
        payer_slot: Slot,
    ) -> Result<(), Outcome> {
        self.check_payment(signer, transfer)?;
        self.compute_debited_balance(transfer, payer_slot)?;
        if !self.holds.has_capacity(signer) {
            return Err(Outcome::Overflow);
        }
        self.holds.open_hold(cursor, signer, transfer);
        self.max_held_amount = self.holds.get_max_held_amount(signer);
        Ok(())
    }

    /// Executes the resolutions of `batch`, whose accounts have `slots`, and appends their outcomes.
    pub fn execute_resolutions(
        &mut self,
        batch: &Batch,
        slots: &[[Slot; 2]],
        outcomes: &mut Vec<Outcome>,
    ) {
        let signer = batch.key().participant;
        let resolutions = batch.transfers().iter().zip(batch.content().decisions());
        outcomes.extend(
            resolutions
                .zip(slots)
                .map(|((transfer, decision), &slots)| {
                    self.execute_resolution(signer, transfer, decision, slots)
                        .unwrap_or_else(|rejection| rejection)
                }),
        );
    }

    /// Returns the outcome that closes the hold, or else the rejection that leaves it unchanged.
    fn execute_resolution(
        &mut self,
        signer: ParticipantId,
        transfer: &Transfer,
        decision: &Decision,
        [payer_slot, payee_slot]: [Slot; 2],
    ) -> Result<Outcome, Outcome> {
        if self.parent_registry.is_suspended(signer) {
            return Err(Outcome::ParticipantSuspended);
        }
        if self.find_owner(transfer.payee) != Ok(signer) {
            return Err(Outcome::NotAuthorized);
        }
        if !self.holds.is_open(decision.hold_cursor, transfer) {
            return Err(Outcome::HoldNotOpen);
        }
        let is_accepted = decision.rejection_reason.is_none();
        if is_accepted && transfer.payer != transfer.payee {
            if self.is_owner_suspended(transfer.payer) {
                return Err(Outcome::PayerBlocked);
            }
            self.check_restrictions(signer, transfer)?;
            self.credit_account(payee_slot, transfer.amount)?;
            let balance = self.working_set.get_balance_mut(payer_slot);
            *balance = (balance.checked_sub(transfer.amount))
                .expect("an account's holds never exceed its balance");
        }
        self.holds.close_hold(decision.hold_cursor, transfer);
        Ok(match is_accepted {
            true => Outcome::Settled,
            false => Outcome::HoldRejected,
        })
    }

    /// Settles all transfers of `group`, or changes nothing.
    fn execute_group(
        &mut self,
        signer: ParticipantId,
        group: &[Transfer],
        slots: &[[Slot; 2]],
        outcomes: &mut [Outcome],
    ) {
        if outcomes.iter().all(|outcome| outcome.is_settled()) {
            let mut transfers = group.iter().zip(slots).enumerate();
            let Some((index, rejection)) = transfers.find_map(|(index, (transfer, &slots))| {
                Some((index, self.execute_transfer(signer, transfer, slots).err()?))
            }) else {
                return;
            };
            outcomes[index] = rejection;
            for (transfer, &slots) in group[..index].iter().zip(slots).rev() {
                self.revert_transfer(transfer, slots);
            }
        }
        reject_remaining(outcomes, Outcome::LinkedFailed);
    }

    #[inline(always)]
    fn execute_transfer(
        &mut self,
        signer: ParticipantId,
        transfer: &Transfer,
        [payer_slot, payee_slot]: [Slot; 2],
    ) -> Result<(), Outcome> {
        let (payer, payee, amount) = (transfer.payer, transfer.payee, transfer.amount);
        if signer == ParticipantId::AUTHORITY && payer == AccountId::ISSUANCE {
            self.check_account_exists(payee)?;
            self.check_deadline(transfer)?;
            self.credit_account(payee_slot, amount)?;
            self.supply.issued += u128::from(amount);
            return Ok(());
        }
        if signer == ParticipantId::AUTHORITY && payee == AccountId::ISSUANCE {
            self.check_account_exists(payer)?;
            self.check_deadline(transfer)?;
            self.debit_account(transfer, payer_slot)?;
            self.supply.redeemed += u128::from(amount);
            return Ok(());
        }
        self.check_payment(signer, transfer)?;
        self.debit_account(transfer, payer_slot)?;
        self.credit_account(payee_slot, amount)
            .inspect_err(|_| *self.working_set.get_balance_mut(payer_slot) += amount)
    }

    /// Applies the rules that precede `insufficient_funds`, for anything but an issuance or a redemption.
    #[inline(always)]
    fn check_payment(&mut self, signer: ParticipantId, transfer: &Transfer) -> Result<(), Outcome> {
        let (payer, payee) = (transfer.payer, transfer.payee);
        if payer == AccountId::ISSUANCE || self.find_owner(payer)? != signer {
            return Err(Outcome::PayerNotOwned);
        }
        if payee == AccountId::ISSUANCE {
            return Err(Outcome::NotAuthorized);
        }
        self.check_account_exists(payee)?;
        self.check_deadline(transfer)?;
        if self.has_restrictions && payer != payee {
            self.check_restrictions(signer, transfer)?;
        }
        Ok(())
    }

    /// Undoes `transfer`, which is the latest one that settled.
    fn revert_transfer(&mut self, transfer: &Transfer, [payer_slot, payee_slot]: [Slot; 2]) {
        let amount = transfer.amount;
        match transfer.payee {
            AccountId::ISSUANCE => self.supply.redeemed -= u128::from(amount),
            _ => *self.working_set.get_balance_mut(payee_slot) -= amount,
        }
        match transfer.payer {
            AccountId::ISSUANCE => self.supply.issued -= u128::from(amount),
            _ => *self.working_set.get_balance_mut(payer_slot) += amount,
        }
    }

    #[inline]
    fn check_deadline(&self, transfer: &Transfer) -> Result<(), Outcome> {
        match transfer.options.deadline_ms {
            Some(deadline_ms) if self.timestamp_ms > deadline_ms => Err(Outcome::DeadlinePassed),
            _ => Ok(()),
        }
    }

    #[inline]
    fn is_owner_suspended(&self, account: AccountId) -> bool {
        let blocked_range = skip_ranges_below(&self.blocked_ranges, account).first();
        blocked_range.is_some_and(|range| range.contains(account))
    }

    /// Both accounts exist, and the payer's owner is not suspended.
    fn check_restrictions(
        &self,
        signer: ParticipantId,
        transfer: &Transfer,
    ) -> Result<(), Outcome> {
        let (payer, payee) = (transfer.payer, transfer.payee);
        if self.registry.get_restrictions(payer).is_frozen {
            return Err(Outcome::PayerBlocked);
        }
        let restrictions = self.registry.get_restrictions(payee);
        let find_payee_owner = || Some(self.registry.ownership.find_range(payee)?.owner);
        if restrictions.is_frozen || self.is_owner_suspended(payee) {
            return Err(Outcome::PayeeBlocked);
        }
        match restrictions.status {
            AccountStatus::Closed => Err(Outcome::PayeeClosed),
            AccountStatus::AcceptanceRequired
                if !transfer.options.is_hold && find_payee_owner() != Some(signer) =>
            {
                Err(Outcome::AcceptanceRequired)
            }
            AccountStatus::Open | AccountStatus::AcceptanceRequired => Ok(()),
        }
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

    /// Returns the payer's balance without the amount of `transfer`, if that still covers its open holds.
    #[inline]
    fn compute_debited_balance(&mut self, transfer: &Transfer, slot: Slot) -> Result<u64, Outcome> {
        let balance = *self.working_set.get_balance_mut(slot);
        (balance.checked_sub(transfer.amount))
            .filter(|&rest| rest >= self.max_held_amount || self.covers_holds(transfer.payer, rest))
            .ok_or(Outcome::InsufficientFunds)
    }

    #[inline(never)]
    fn covers_holds(&mut self, account: AccountId, balance: u64) -> bool {
        let owner = self.find_owner(account);
        owner.is_ok_and(|owner| balance >= self.holds.get_held_amount(owner, account))
    }

    #[inline]
    fn debit_account(&mut self, transfer: &Transfer, slot: Slot) -> Result<(), Outcome> {
        *self.working_set.get_balance_mut(slot) = self.compute_debited_balance(transfer, slot)?;
        Ok(())
    }

    #[inline]
    fn credit_account(&mut self, slot: Slot, amount: u64) -> Result<(), Outcome> {
        let balance = self.working_set.get_balance_mut(slot);
        *balance = balance.checked_add(amount).ok_or(Outcome::Overflow)?;
        Ok(())
    }
}

/// Gives `rejection` to each of `outcomes` that has none.
fn reject_remaining(outcomes: &mut [Outcome], rejection: Outcome) {
    for outcome in outcomes.iter_mut().filter(|outcome| outcome.is_settled()) {
        *outcome = rejection;
    }
}
