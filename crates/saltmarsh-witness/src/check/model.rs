//! The sequential ledger model of `docs/reference/ledger.md`, for transfers.

use std::collections::{HashMap, HashSet, VecDeque};

use crate::event::{FeedEntry, FeedFilter};
use crate::format::batch::{
    ACCEPTANCE_REQUIRED, AUTHORITY_PARTICIPANT, Batch, DEADLINE_PASSED, DUPLICATE_REFERENCE,
    Decision, GUARD_MISMATCH, GUARD_REQUIRED, Guard, HELD, HOLD_NOT_OPEN, HOLD_REJECTED,
    INSUFFICIENT_FUNDS, ISSUANCE_ACCOUNT, LINKED_FAILED, NOT_AUTHORIZED, OVERFLOW, Outcome,
    PAYEE_BLOCKED, PAYEE_CLOSED, PAYER_BLOCKED, PAYER_NOT_OWNED, SETTLED, STALE_GUARD, Transfer,
    UNKNOWN_ACCOUNT,
};
use crate::format::operation::AccountStatus;
use crate::format::validators::Genesis;

const GUARD_WINDOW_BLOCKS: u64 = 64;
const GUARD_WINDOW_REFERENCES: usize = 1 << 20;
const MAX_OPEN_HOLDS: usize = 262_144;

/// The blocks whose log entries the ledger can check.
#[derive(Default)]
pub struct GuardWindow {
    /// The height and the entry count of each block that has entries.
    blocks: VecDeque<(u64, usize)>,
    entry_count: usize,
    /// The height of the latest block that has left the window.
    pub evicted_height: u64,
}

impl GuardWindow {
    pub fn append_block(&mut self, height: u64, entry_count: usize, is_version_5: bool) {
        self.blocks
            .extend((entry_count > 0).then_some((height, entry_count)));
        self.entry_count += entry_count;
        while let Some(oldest) = self.blocks.pop_front_if(|oldest| match is_version_5 {
            true => self.entry_count > GUARD_WINDOW_REFERENCES,
            false => oldest.0 + GUARD_WINDOW_BLOCKS <= height,
        }) {
            self.evicted_height = oldest.0;
            self.entry_count -= oldest.1;
        }
    }
}

/// One signer's whole reference log.
#[derive(Default)]
pub struct ReferenceLog {
    pub is_guard_required: bool,
    entry_heights: Vec<u64>,
    last_heights: HashMap<[u8; 16], u64>,
}

impl ReferenceLog {
    /// Returns the height of the last reference, and the number of references.
    pub fn get_end(&self) -> (u64, u64) {
        let last_height = self.entry_heights.last().copied().unwrap_or(0);
        (last_height, self.entry_heights.len() as u64)
    }

    pub fn check_policy(&self, batch: &Batch) -> Result<(), Outcome> {
        if self.is_guard_required && batch.guard.is_none() && batch.proposal.is_none() {
            return Err(GUARD_REQUIRED);
        }
        Ok(())
    }

    /// Returns the guard rejection of a transfer at `height`, or else logs its `reference`.
    pub fn append_reference(
        &mut self,
        height: u64,
        window: &GuardWindow,
        guard: Option<Guard>,
        reference: Option<[u8; 16]>,
    ) -> Result<(), Outcome> {
        let Some(reference) = reference else {
            return Ok(());
        };
        if let Some(mut guard) = guard {
            guard.height = guard.height.min(height.saturating_sub(1));
            let checked_count = self
                .entry_heights
                .partition_point(|&entry| entry <= guard.height);
            let first_unchecked = self.entry_heights.get(checked_count);
            if first_unchecked.is_some_and(|&entry| entry <= window.evicted_height) {
                return Err(STALE_GUARD);
            } else if checked_count as u64 != guard.reference_count {
                return Err(GUARD_MISMATCH);
            } else if self.last_heights.get(&reference) > Some(&guard.height) {
                return Err(DUPLICATE_REFERENCE);
            }
        }
        self.entry_heights.push(height);
        self.last_heights.insert(reference, height);
        Ok(())
    }
}

pub struct Accounts {
    owners: Vec<u32>,
    balances: Vec<u64>,
    statuses: HashMap<u32, AccountStatus>,
    frozen_accounts: HashSet<u32>,
    /// The open holds by their cursor.
    holds: HashMap<(u64, u16), Transfer>,
    /// Indexed by account.
    held_amounts: Vec<u64>,
    /// By signer.
    hold_counts: HashMap<u32, usize>,
}

/// What the outcome of a transfer depends on, apart from the accounts.
pub struct TransferContext<'a> {
    pub signer: u32,
    pub timestamp_ms: u64,
    /// Whether a participant's suspension blocks its accounts.
    pub is_owner_blocked: &'a dyn Fn(u32) -> bool,
}

impl Accounts {
    pub fn new(genesis: &Genesis) -> Self {
        let (owners, balances) = genesis
            .list_accounts()
            .map(|range| (range.owner, range.initial_balance))
            .unzip();
        Self {
            owners,
            balances,
            statuses: HashMap::new(),
            frozen_accounts: HashSet::new(),
            holds: HashMap::new(),
            held_amounts: vec![0; genesis.list_accounts().count()],
            hold_counts: HashMap::new(),
        }
    }

    pub fn get_owner(&self, account: u32) -> Option<u32> {
        self.owners.get(account as usize).copied()
    }

    pub fn get_balance(&self, account: u32) -> Option<u64> {
        self.balances.get(account as usize).copied()
    }

    pub fn get_held_amount(&self, account: u32) -> u64 {
        self.held_amounts[account as usize]
    }

    pub fn compute_supply(&self) -> u128 {
        self.balances.iter().copied().map(u128::from).sum()
    }

    pub fn set_status(&mut self, signer: u32, account: u32, status: AccountStatus) -> Outcome {
        match self.get_owner(account) {
            None => UNKNOWN_ACCOUNT,
            Some(owner) if owner != signer => NOT_AUTHORIZED,
            Some(_) => {
                self.statuses.insert(account, status);
                SETTLED
            }
        }
    }

    pub fn set_frozen(&mut self, signer: u32, account: u32, is_frozen: bool) -> Outcome {
        match (self.get_owner(account), is_frozen) {
            _ if signer != AUTHORITY_PARTICIPANT => return NOT_AUTHORIZED,
            (None, _) => return UNKNOWN_ACCOUNT,
            (_, true) => self.frozen_accounts.insert(account),
            (_, false) => self.frozen_accounts.remove(&account),
        };
        SETTLED
    }

    /// Starts a block with `timestamp_ms`.
    pub fn expire_holds(&mut self, timestamp_ms: u64) {
        let holds = self.holds.iter();
        let expired = holds.filter(|(_, hold)| hold.options.deadline_ms < Some(timestamp_ms));
        for cursor in Vec::from_iter(expired.map(|(&cursor, _)| cursor)) {
            self.close_hold(cursor);
        }
    }

    fn close_hold(&mut self, cursor: (u64, u16)) {
        let hold = self.holds.remove(&cursor).expect("the hold is open");
        self.held_amounts[hold.payer as usize] -= hold.amount;
        *self
            .hold_counts
            .entry(self.owners[hold.payer as usize])
            .or_default() -= 1;
    }

    /// `hold` has passed the guard rules.
    pub fn execute_hold(
        &mut self,
        context: &TransferContext,
        cursor: (u64, u16),
        hold: &Transfer,
    ) -> Outcome {
        let outcome = self.execute_transfer(context, hold);
        if outcome != HELD {
            return outcome;
        }
        let own_count = self.hold_counts.entry(context.signer).or_default();
        if *own_count >= MAX_OPEN_HOLDS - self.holds.len() {
            return OVERFLOW;
        }
        *own_count += 1;
        self.held_amounts[hold.payer as usize] += hold.amount;
        self.holds.insert(cursor, *hold);
        HELD
    }

    /// The signer of `resolution`, which has `decision`, is not suspended.
    pub fn execute_resolution(
        &mut self,
        context: &TransferContext,
        resolution: Transfer,
        decision: Decision,
    ) -> Outcome {
        let hold = Transfer {
            decision: None,
            ..resolution
        };
        let (payer, payee) = (hold.payer as usize, hold.payee as usize);
        let outcome = match decision.rejection_reason {
            _ if self.get_owner(hold.payee) != Some(context.signer) => return NOT_AUTHORIZED,
            _ if self.holds.get(&decision.hold_cursor) != Some(&hold) => return HOLD_NOT_OPEN,
            Some(_) => HOLD_REJECTED,
            None if (context.is_owner_blocked)(self.owners[payer]) => return PAYER_BLOCKED,
            None if let Some(rejection) = self.find_restriction(context, &hold) => {
                return rejection;
            }
            None if payer != payee && self.balances[payee] > u64::MAX - hold.amount => {
                return OVERFLOW;
            }
            None => {
                self.balances[payer] -= hold.amount;
                self.balances[payee] += hold.amount;
                SETTLED
            }
        };
        self.close_hold(decision.hold_cursor);
        outcome
    }

    /// Executes a linked group, or a single transfer. Each of `outcomes` is an earlier rejection, or
    /// `SETTLED`.
    pub fn execute_group(
        &mut self,
        context: &TransferContext,
        group: &[Transfer],
        outcomes: &mut [Outcome],
    ) {
        let accounts = group
            .iter()
            .flat_map(|transfer| [transfer.payer, transfer.payee]);
        let saved_balances = Vec::from_iter(
            accounts.filter_map(|account| Some((account, self.get_balance(account)?))),
        );
        let has_settled = outcomes.iter().all(|&outcome| outcome == SETTLED)
            && group
                .iter()
                .zip(outcomes.iter_mut())
                .all(|(transfer, outcome)| {
                    *outcome = self.execute_transfer(context, transfer);
                    *outcome == SETTLED
                });
        if !has_settled {
            for (account, balance) in saved_balances {
                self.balances[account as usize] = balance;
            }
            for outcome in outcomes.iter_mut().filter(|outcome| **outcome == SETTLED) {
                *outcome = LINKED_FAILED;
            }
        }
    }

    fn find_restriction(&self, context: &TransferContext, transfer: &Transfer) -> Option<Outcome> {
        let Transfer { payer, payee, .. } = *transfer;
        let owner = self.get_owner(payee)?;
        let status = self.statuses.get(&payee).copied().unwrap_or_default();
        match status {
            _ if payer == payee => None,
            _ if self.frozen_accounts.contains(&payer) => Some(PAYER_BLOCKED),
            _ if self.frozen_accounts.contains(&payee) || (context.is_owner_blocked)(owner) => {
                Some(PAYEE_BLOCKED)
            }
            AccountStatus::Closed => Some(PAYEE_CLOSED),
            AccountStatus::AcceptanceRequired
                if owner != context.signer && !transfer.options.is_hold =>
            {
                Some(ACCEPTANCE_REQUIRED)
            }
            _ => None,
        }
    }

    fn execute_transfer(&mut self, context: &TransferContext, transfer: &Transfer) -> Outcome {
        let signer = context.signer;
        let is_late = transfer
            .options
            .deadline_ms
            .is_some_and(|deadline_ms| deadline_ms < context.timestamp_ms);
        let Transfer {
            payer,
            payee,
            amount,
            ..
        } = *transfer;
        let is_authority = signer == AUTHORITY_PARTICIPANT;
        match (self.get_balance(payer), self.get_balance(payee)) {
            (_, None) if is_authority && payer == ISSUANCE_ACCOUNT => UNKNOWN_ACCOUNT,
            (None, Some(_)) if is_late && is_authority && payer == ISSUANCE_ACCOUNT => {
                DEADLINE_PASSED
            }
            (Some(_), None) if is_late && is_authority && payee == ISSUANCE_ACCOUNT => {
                DEADLINE_PASSED
            }
            (_, Some(balance)) if is_authority && payer == ISSUANCE_ACCOUNT => {
                self.set_balance(payee, balance.checked_add(amount), OVERFLOW)
            }
            (Some(balance), _) if is_authority && payee == ISSUANCE_ACCOUNT => {
                let is_covered = |&rest: &u64| rest >= self.get_held_amount(payer);
                self.set_balance(
                    payer,
                    balance.checked_sub(amount).filter(is_covered),
                    INSUFFICIENT_FUNDS,
                )
            }
            _ if payer == ISSUANCE_ACCOUNT => PAYER_NOT_OWNED,
            (None, _) => UNKNOWN_ACCOUNT,
            _ if self.get_owner(payer) != Some(signer) => PAYER_NOT_OWNED,
            _ if payee == ISSUANCE_ACCOUNT => NOT_AUTHORIZED,
            (_, None) => UNKNOWN_ACCOUNT,
            _ if is_late => DEADLINE_PASSED,
            _ if let Some(rejection) = self.find_restriction(context, transfer) => rejection,
            (Some(payer_balance), _) if amount > payer_balance - self.get_held_amount(payer) => {
                INSUFFICIENT_FUNDS
            }
            _ if transfer.options.is_hold => HELD,
            (_, Some(payee_balance))
                if payer != payee && payee_balance.checked_add(amount).is_none() =>
            {
                OVERFLOW
            }
            _ => {
                self.balances[payer as usize] -= amount;
                self.balances[payee as usize] += amount;
                SETTLED
            }
        }
    }

    fn set_balance(&mut self, account: u32, balance: Option<u64>, rejection: Outcome) -> Outcome {
        balance.map_or(rejection, |balance| {
            self.balances[account as usize] = balance;
            SETTLED
        })
    }

    pub fn matches_filter(&self, filter: FeedFilter, entry: &FeedEntry) -> bool {
        let accounts = [entry.transfer.payer, entry.transfer.payee];
        match filter {
            FeedFilter::All => true,
            FeedFilter::Reference(reference) => entry.transfer.reference == Some(reference),
            _ if entry.outcome != SETTLED => false,
            FeedFilter::Account(account) => accounts.contains(&account),
            FeedFilter::Participant(participant) => {
                entry.key.participant == participant
                    || accounts
                        .iter()
                        .any(|&account| self.get_owner(account) == Some(participant))
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn window_of_version_5_counts_references() {
        let mut window = GuardWindow::default();
        window.append_block(1, 1, true);
        window.append_block(1000, GUARD_WINDOW_REFERENCES - 1, true);
        assert_eq!(window.evicted_height, 0);
        window.append_block(1001, 1, true);
        assert_eq!(window.evicted_height, 1);
    }

    #[test]
    fn applies_the_guard_rules_in_order() {
        let mut log = ReferenceLog::default();
        for (height, guard, reference, expected) in [
            (1, None, 1, Ok(())),
            (1, Some((0, 0)), 1, Err(DUPLICATE_REFERENCE)),
            (1, Some((9, 0)), 1, Err(DUPLICATE_REFERENCE)),
            (2, Some((1, 0)), 2, Err(GUARD_MISMATCH)),
            (65, Some((0, 0)), 1, Err(DUPLICATE_REFERENCE)),
            (66, Some((0, 1)), 2, Err(STALE_GUARD)),
            (66, Some((1, 1)), 1, Ok(())),
        ] {
            let mut window = GuardWindow::default();
            for earlier_height in 1..height {
                window.append_block(earlier_height, usize::from(earlier_height == 1), false);
            }
            let guard = guard.map(|(height, reference_count)| Guard {
                height,
                reference_count,
            });
            assert_eq!(
                log.append_reference(height, &window, guard, Some([reference; 16])),
                expected
            );
        }
    }
}
