//! Checks feed entries against the `participant` filter, so that no validator can add others' transfers.
//!
//! An account's owner never changes, so genesis decides it for the accounts that genesis creates.
//! A later account is a possible match until a confirmed read of the participant decides it.

use std::ops::Range;

use saltmarsh_api::{ErrorCode, FeedEntry};
use saltmarsh_types::{AccountId, Genesis, ParticipantId};

use crate::{Client, ClientError};

pub(crate) struct ParticipantFilter {
    participant: ParticipantId,
    /// The participant's known accounts, in ascending order.
    owned_ranges: Vec<Range<u32>>,
    genesis_account_count: u32,
}

impl ParticipantFilter {
    pub fn new(genesis: &Genesis, participant: ParticipantId) -> Self {
        let (mut owned_ranges, mut genesis_account_count) = (Vec::new(), 0);
        for range in &genesis.fields().accounts {
            let first_account = genesis_account_count;
            genesis_account_count += range.account_count;
            if range.owner == participant {
                owned_ranges.push(first_account..genesis_account_count);
            }
        }
        Self {
            participant,
            owned_ranges,
            genesis_account_count,
        }
    }

    pub fn may_match_entry(&self, entry: &FeedEntry) -> bool {
        entry.participant == self.participant
            || self.may_own_account(entry.payer)
            || self.may_own_account(entry.payee)
    }

    /// The `min_height` of `client` must be at or above the height of all `entries`.
    pub async fn remove_unrelated_entries(
        &mut self,
        client: &Client,
        entries: &mut Vec<FeedEntry>,
    ) -> Result<(), ClientError> {
        if entries.iter().all(|entry| self.matches_entry(entry)) {
            return Ok(());
        }
        // The box keeps the feed's future small.
        let accounts = match Box::pin(client.get_participant(self.participant)).await {
            Err(error) if error.code() == Some(ErrorCode::ParticipantNotFound) => Vec::new(),
            result => result?.accounts,
        };
        self.owned_ranges = Vec::from_iter(accounts.iter().map(|range| {
            range.first_account.0..range.first_account.0.saturating_add(range.account_count)
        }));
        entries.retain(|entry| self.matches_entry(entry));
        Ok(())
    }

    fn matches_entry(&self, entry: &FeedEntry) -> bool {
        entry.participant == self.participant
            || self.owns_account(entry.payer)
            || self.owns_account(entry.payee)
    }

    fn may_own_account(&self, account: AccountId) -> bool {
        match account.0 >= self.genesis_account_count {
            true => account != AccountId::ISSUANCE,
            false => self.owns_account(account),
        }
    }

    fn owns_account(&self, account: AccountId) -> bool {
        let index = self
            .owned_ranges
            .partition_point(|range| range.end <= account.0);
        self.owned_ranges
            .get(index)
            .is_some_and(|range| range.contains(&account.0))
    }
}

#[cfg(test)]
mod tests {
    use saltmarsh_types::testing::{TestConfig, TestNetwork};

    use super::*;

    #[test]
    fn excludes_only_the_issuance_account_and_genesis_accounts_of_other_owners() {
        let network = TestNetwork::new(&TestConfig::default());
        for participant in [0, 1, 99].map(ParticipantId) {
            let filter = ParticipantFilter::new(&network.genesis, participant);
            for (account, owner) in (0..).zip(network.list_owners()) {
                assert_eq!(
                    filter.may_own_account(AccountId(account)),
                    owner == participant
                );
            }
            assert!(filter.may_own_account(AccountId(filter.genesis_account_count)));
            assert!(!filter.may_own_account(AccountId::ISSUANCE));
        }
    }
}
