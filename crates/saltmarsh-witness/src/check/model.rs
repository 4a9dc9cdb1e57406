//! The sequential ledger model of `docs/ledger.md`, for transfers.

use std::collections::HashMap;

use crate::event::{FeedEntry, FeedFilter};
use crate::format::batch::{
    AUTHORITY_PARTICIPANT, Batch, DUPLICATE_REFERENCE, GUARD_MISMATCH, GUARD_REQUIRED, Guard,
    INSUFFICIENT_FUNDS, ISSUANCE_ACCOUNT, NOT_AUTHORIZED, OVERFLOW, Outcome, PAYER_NOT_OWNED,
    SETTLED, STALE_GUARD, Transfer, UNKNOWN_ACCOUNT,
};
use crate::format::validators::Genesis;

const GUARD_WINDOW_BLOCKS: u64 = 64;

/// One signer's whole reference log.
#[derive(Default)]
pub struct ReferenceLog {
    pub is_guard_required: bool,
    entry_heights: Vec<u64>,
    last_heights: HashMap<[u8; 16], u64>,
}

impl ReferenceLog {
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
            if first_unchecked.is_some_and(|entry| entry + GUARD_WINDOW_BLOCKS < height) {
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
}

impl Accounts {
    pub fn new(genesis: &Genesis) -> Self {
        let (owners, balances) = genesis
            .list_accounts()
            .map(|range| (range.owner, range.initial_balance))
            .unzip();
        Self { owners, balances }
    }

    pub fn get_owner(&self, account: u32) -> Option<u32> {
        self.owners.get(account as usize).copied()
    }

    pub fn get_balance(&self, account: u32) -> Option<u64> {
        self.balances.get(account as usize).copied()
    }

    pub fn compute_supply(&self) -> u128 {
        self.balances.iter().copied().map(u128::from).sum()
    }

    pub fn execute_transfer(&mut self, signer: u32, transfer: &Transfer) -> Outcome {
        let Transfer {
            payer,
            payee,
            amount,
            ..
        } = *transfer;
        let is_authority = signer == AUTHORITY_PARTICIPANT;
        match (self.get_balance(payer), self.get_balance(payee)) {
            (_, None) if is_authority && payer == ISSUANCE_ACCOUNT => UNKNOWN_ACCOUNT,
            (_, Some(balance)) if is_authority && payer == ISSUANCE_ACCOUNT => {
                self.set_balance(payee, balance.checked_add(amount), OVERFLOW)
            }
            (Some(balance), _) if is_authority && payee == ISSUANCE_ACCOUNT => {
                self.set_balance(payer, balance.checked_sub(amount), INSUFFICIENT_FUNDS)
            }
            _ if payer == ISSUANCE_ACCOUNT => PAYER_NOT_OWNED,
            (None, _) => UNKNOWN_ACCOUNT,
            _ if self.get_owner(payer) != Some(signer) => PAYER_NOT_OWNED,
            _ if payee == ISSUANCE_ACCOUNT => NOT_AUTHORIZED,
            (_, None) => UNKNOWN_ACCOUNT,
            (Some(payer_balance), _) if amount > payer_balance => INSUFFICIENT_FUNDS,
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
            let guard = guard.map(|(height, reference_count)| Guard {
                height,
                reference_count,
            });
            assert_eq!(
                log.append_reference(height, guard, Some([reference; 16])),
                expected
            );
        }
    }
}
