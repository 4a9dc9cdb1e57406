//! Checks feed entries against the `participant` filter, using only trusted data.
//!
//! An account's owner never changes, so genesis decides it for the accounts that genesis creates.
//! The owner of a later account is unknown here, and counts as a possible match.

use std::ops::Range;

use saltmarsh_api::FeedEntry;
use saltmarsh_types::{AccountId, Genesis, ParticipantId};

pub(crate) struct ParticipantFilter {
    participant: ParticipantId,
    /// The participant's genesis accounts, in ascending order.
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

    fn may_own_account(&self, account: AccountId) -> bool {
        if account.0 >= self.genesis_account_count {
            return account != AccountId::ISSUANCE;
        }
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
