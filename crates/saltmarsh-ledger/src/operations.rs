//! Executes the operations that change the [`Registry`].

use std::sync::Arc;

use saltmarsh_crypto::PublicKey;
use saltmarsh_types::{
    AccountId, AccountRestrictions, Authority, MAX_ACCOUNTS, MAX_PARTICIPANTS, Operation, Outcome,
    Participant, ParticipantId, ValidatorSet,
};

use crate::SuspensionState;
use crate::registry::{Registry, can_suspend};
use crate::state::BlockState;

/// The bounds on the memory that opening accounts can take.
#[derive(Clone, Copy)]
struct AccountLimits {
    max_accounts: u64,
    /// Each unfinalized block that opens accounts has its own copy of the ranges.
    max_ranges: u64,
}

impl AccountLimits {
    fn for_epoch(validators: &ValidatorSet) -> Self {
        let max_accounts = validators.parameters().max_accounts;
        match validators.rules().has_configurable_limits {
            false => Self {
                max_accounts: MAX_ACCOUNTS as u64,
                max_ranges: u64::MAX,
            },
            true => Self {
                max_accounts,
                max_ranges: (max_accounts / 32).max(4096),
            },
        }
    }
}

impl Registry {
    /// Executes an `operation` of `signer` in a child of `parent`.
    pub fn execute_operation(
        &mut self,
        parent: &BlockState,
        signer: ParticipantId,
        operation: &Operation,
    ) -> Outcome {
        let is_authority = signer == ParticipantId::AUTHORITY;
        match operation {
            Operation::RegisterParticipant {
                participant,
                name,
                public_key,
            } if is_authority => {
                if participant.0 as usize != self.participants.len() {
                    return Outcome::NumberMismatch;
                }
                if self.participants.len() == MAX_PARTICIPANTS {
                    return Outcome::Overflow;
                }
                Arc::make_mut(&mut self.participants).push(Participant {
                    name: name.clone(),
                    public_key: public_key.clone(),
                });
            }
            Operation::RotateParticipantKey {
                participant,
                public_key,
                ..
            } if is_authority || signer == *participant => {
                return self.rotate_key(parent, signer, *participant, public_key);
            }
            Operation::OpenAccounts {
                owner,
                first_account,
                account_count,
            } if is_authority => {
                if self.get_participant(*owner).is_none() {
                    return Outcome::UnknownParticipant;
                }
                if first_account.0 != self.ownership.account_count() {
                    return Outcome::NumberMismatch;
                }
                let limits = AccountLimits::for_epoch(&parent.validator_set);
                let ranges = self.ownership.ranges();
                if u64::from(first_account.0) + u64::from(*account_count) > limits.max_accounts
                    || (ranges.len() as u64 >= limits.max_ranges
                        && ranges.last().is_some_and(|last| last.owner != *owner))
                {
                    return Outcome::Overflow;
                }
                self.ownership.append_accounts(*owner, *account_count);
            }
            Operation::SetAuthority(authority) if is_authority => {
                self.replace_authority(parent, authority.clone());
            }
            Operation::SetOfflineKey {
                participant,
                public_key,
            } if is_authority || signer == *participant => {
                let is_signing_key = self.get_public_key(*participant) == Some(public_key);
                return self.update_suspension_state(*participant, |state| {
                    let previous_key = state.offline_key.replace(public_key.clone());
                    // A stolen signing key must not disable the key that suspends it.
                    match is_signing_key || (previous_key.is_some() && !is_authority) {
                        true => Outcome::NotAuthorized,
                        false => Outcome::Settled,
                    }
                });
            }
            Operation::SuspendParticipant { participant } if can_suspend(signer, *participant) => {
                return self.update_suspension_state(*participant, |state| {
                    state.suspension_height = Some(parent.header.height.next());
                    Outcome::Settled
                });
            }
            Operation::ResumeParticipant {
                participant,
                suspension_height,
            } if is_authority => {
                let is_in_effect = *suspension_height <= parent.header.height;
                return self.update_suspension_state(*participant, |state| {
                    match is_in_effect && state.suspension_height.take() == Some(*suspension_height)
                    {
                        true => Outcome::Settled,
                        false => Outcome::SuspensionMismatch,
                    }
                });
            }
            &Operation::SetAccountStatus { account, status } => {
                let range = self.ownership.find_range(account);
                if range.is_some_and(|range| range.owner != signer) {
                    return Outcome::NotAuthorized;
                }
                return self.update_restrictions(account, |value| value.status = status);
            }
            &Operation::SetAccountFrozen { account, is_frozen } if is_authority => {
                return self.update_restrictions(account, |value| value.is_frozen = is_frozen);
            }
            _ => return Outcome::NotAuthorized,
        }
        Outcome::Settled
    }

    pub fn replace_authority(&mut self, parent: &BlockState, authority: Authority) {
        let rules = parent.validator_set.rules();
        Arc::make_mut(&mut self.authority).replace_authority(authority, rules);
    }

    fn rotate_key(
        &mut self,
        parent: &BlockState,
        signer: ParticipantId,
        participant: ParticipantId,
        public_key: &PublicKey,
    ) -> Outcome {
        // A key that this block has replaced must not overwrite its replacement.
        let is_replaced = parent.validator_set.rules().protects_rotated_keys
            && signer == participant
            && self.get_public_key(signer) != parent.registry.get_public_key(signer);
        let offline_key = self.get_suspension_state(participant).offline_key;
        if is_replaced || offline_key.as_ref() == Some(public_key) {
            return Outcome::NotAuthorized;
        }
        if participant == ParticipantId::AUTHORITY {
            if self.get_public_key(participant).is_none() {
                return Outcome::NotAuthorized;
            }
            self.replace_authority(parent, public_key.clone().into());
        } else if self.get_participant(participant).is_some() {
            Arc::make_mut(&mut self.participants)[participant.0 as usize].public_key =
                public_key.clone();
        } else {
            return Outcome::UnknownParticipant;
        }
        Outcome::Settled
    }

    fn update_restrictions(
        &mut self,
        account: AccountId,
        update_value: impl FnOnce(&mut AccountRestrictions),
    ) -> Outcome {
        if account.0 >= self.ownership.account_count() {
            return Outcome::UnknownAccount;
        }
        let mut restrictions = self.get_restrictions(account);
        update_value(&mut restrictions);
        let table = self.restrictions.get_or_insert_default();
        table.set_restrictions(account, restrictions);
        Outcome::Settled
    }

    /// Returns the outcome of `update_state`, whose changes are kept only if it settles.
    fn update_suspension_state(
        &mut self,
        participant: ParticipantId,
        update_state: impl FnOnce(&mut SuspensionState) -> Outcome,
    ) -> Outcome {
        if self.get_participant(participant).is_none() {
            return Outcome::UnknownParticipant;
        }
        let mut state = self.get_suspension_state(participant);
        let outcome = update_state(&mut state);
        if outcome.is_settled() {
            self.set_suspension_state(participant, state);
        }
        outcome
    }
}
