//! Which institution owns an account. Neither an owner nor its name ever changes, so the client
//! takes the first accounts from genesis, and caches what validators confirm about later ones.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::time::Duration;

use saltmarsh_api::{OwnerRange, OwnersQuery, OwnersResponse, paths};
use saltmarsh_types::{AccountId, Genesis, ParticipantId};
use tokio::time::Instant;

use crate::confirmation::Confirmation;
use crate::institution::{Institution, is_number, normalize_name};
use crate::reads::MAX_BULK_RESPONSE_BYTES;
use crate::{Client, ClientError, Request, Response};

/// How long a name counts as unique after a read of all owners.
const RECENT_OWNERS_LIFETIME: Duration = Duration::from_secs(10);

/// The owners of all accounts at one time. Fewer than `confirmation_count` validators may have stated
/// the later ones, so they can only refuse a name.
pub(crate) struct RecentOwners {
    directory: OwnerDirectory,
    requested_at: Instant,
}

/// The owners of the accounts from 0 up to some account.
#[derive(Debug, Clone, Default)]
pub struct OwnerDirectory {
    /// The exclusive end and the owner of each range, in ascending order.
    ranges: Vec<(u32, ParticipantId)>,
    institutions: HashMap<ParticipantId, Institution>,
    /// The first owner with each normalized name.
    first_owners: HashMap<String, ParticipantId>,
    /// For each owner whose name is not unique, another owner with that name.
    duplicate_owners: HashMap<ParticipantId, ParticipantId>,
}

impl OwnerDirectory {
    pub fn from_genesis(genesis: &Genesis) -> Self {
        let (fields, mut directory) = (genesis.fields(), Self::default());
        for range in &fields.accounts {
            let name = &fields.participants[range.owner.0 as usize].name;
            directory.append_range(range.account_count, range.owner, name);
        }
        directory
    }

    fn count_accounts(&self) -> u32 {
        self.ranges.last().map_or(0, |range| range.0)
    }

    fn append_range(&mut self, account_count: u32, participant: ParticipantId, name: &str) {
        self.ranges
            .push((self.count_accounts() + account_count, participant));
        let Entry::Vacant(entry) = self.institutions.entry(participant) else {
            return;
        };
        entry.insert(Institution {
            participant,
            name: name.into(),
        });
        let first_owner = *self
            .first_owners
            .entry(normalize_name(name))
            .or_insert(participant);
        if first_owner != participant {
            self.duplicate_owners
                .extend([(participant, first_owner), (first_owner, participant)]);
        }
    }

    pub fn get_owner(&self, account: AccountId) -> Result<&Institution, ClientError> {
        let index = self.ranges.partition_point(|range| range.0 <= account.0);
        let (_, owner) = self
            .ranges
            .get(index)
            .ok_or(ClientError::UnknownAccount(account))?;
        Ok(&self.institutions[owner])
    }

    /// Fails unless `expected` is the number or the name of the owner of `account`. Letter case,
    /// repeated spaces and Unicode normalization do not matter. A name that several owners in this
    /// directory have identifies none of them.
    pub fn confirm_payee(&self, account: AccountId, expected: &str) -> Result<(), ClientError> {
        match self.get_owner(account)? {
            owner if owner.is_identified_by(expected) => {
                match self.duplicate_owners.get(&owner.participant) {
                    Some(&other) if !is_number(expected) => Err(ClientError::AmbiguousPayee {
                        name: expected.into(),
                        participants: [owner.participant.min(other), owner.participant.max(other)],
                    }),
                    _ => Ok(()),
                }
            }
            owner => Err(ClientError::PayeeMismatch {
                account,
                owner: owner.clone(),
                expected: expected.into(),
            }),
        }
    }
}

impl Client {
    /// Returns the owner of `account`, from genesis or from `confirmation_count` validators.
    pub async fn get_owner(&self, account: AccountId) -> Result<Institution, ClientError> {
        self.load_owners(Some(account)).await?;
        self.shared.owners.read().get_owner(account).cloned()
    }

    /// See [`OwnerDirectory::confirm_payee`]. An account that is new to the client needs a request, and
    /// so does a name once in 10 s, because a later participant can have it too.
    pub async fn confirm_payee(
        &self,
        account: AccountId,
        expected: &str,
    ) -> Result<(), ClientError> {
        self.load_owners(Some(account)).await?;
        self.shared.owners.read().confirm_payee(account, expected)?;
        if is_number(expected) {
            return Ok(());
        }
        let mut recent = self.shared.recent_owners.lock().await;
        let recent = match &mut *recent {
            Some(recent) if recent.requested_at.elapsed() < RECENT_OWNERS_LIFETIME => recent,
            recent => {
                let directory = match recent {
                    Some(recent) => recent.directory.clone(),
                    None => self.shared.owners.read().clone(),
                };
                let read = Box::pin(self.read_owners(directory, Confirmation::Configured));
                recent.insert(read.await?)
            }
        };
        recent.directory.confirm_payee(account, expected)
    }

    /// Returns the owners of all current accounts.
    pub async fn get_owner_directory(&self) -> Result<OwnerDirectory, ClientError> {
        self.load_owners(None).await?;
        Ok(self.shared.owners.read().clone())
    }

    /// Extends the cache to all current accounts, unless it has `required_account`.
    async fn load_owners(&self, required_account: Option<AccountId>) -> Result<(), ClientError> {
        let count_accounts = || self.shared.owners.read().count_accounts();
        let is_cached = || required_account.is_some_and(|account| account.0 < count_accounts());
        if is_cached() {
            return Ok(());
        }
        // The box keeps the future small for the frequent, cached calls.
        Box::pin(async {
            let mut recent = self.shared.recent_owners.lock().await;
            if is_cached() {
                return Ok(());
            }
            let directory = self.shared.owners.read().clone();
            let owners = self.read_owners(directory, Confirmation::Full).await?;
            *self.shared.owners.write() = owners.directory.clone();
            *recent = Some(owners);
            Ok(())
        })
        .await
    }

    /// Extends `directory` to all current accounts.
    async fn read_owners(
        &self,
        mut directory: OwnerDirectory,
        confirmation: Confirmation,
    ) -> Result<RecentOwners, ClientError> {
        let (client, requested_at) = (self.unpin_validator(), Instant::now());
        let end = client.get_supply().await?.account_count;
        while directory.count_accounts() < end {
            let start = directory.count_accounts();
            for range in client.download_owners(start, end, confirmation).await? {
                directory.append_range(range.account_count, range.owner, &range.name);
            }
        }
        Ok(RecentOwners {
            directory,
            requested_at,
        })
    }

    /// Returns the first page of the accounts `start..end` on which the validators of `confirmation`
    /// agree.
    async fn download_owners(
        &self,
        start: u32,
        end: u32,
        confirmation: Confirmation,
    ) -> Result<Vec<OwnerRange>, ClientError> {
        let query = OwnersQuery {
            first_account: AccountId(start),
            last_account: Some(AccountId(end - 1)),
            min_height: self.get_read_height(),
        };
        let request =
            Request::new(paths::OWNERS, &[], query).with_bulk_lane(MAX_BULK_RESPONSE_BYTES);
        let check_response = |response: Response| async move {
            let OwnersResponse { ranges, .. } = response.parse_json()?;
            let page_end = ranges.iter().try_fold(start, |next, range| {
                next.checked_add(range.account_count)
                    .filter(|_| range.first_account.0 == next)
            });
            match page_end {
                Some(page_end) if start < page_end && page_end <= end => Ok(ranges),
                _ => Err(response.build_error(format!(
                    "the ranges are not a prefix of the accounts {start}..{end}"
                ))),
            }
        };
        self.read_confirmed(&request, confirmation, check_response)
            .await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn name_of_two_owners_confirms_neither() {
        let mut directory = OwnerDirectory::default();
        for (number, name) in [(0, "Bank A"), (1, "Bank B"), (2, "BANK  a"), (1, "Bank B")] {
            directory.append_range(1, ParticipantId(number), name);
        }
        for account in [0, 2] {
            let error = directory
                .confirm_payee(AccountId(account), "Bank A")
                .unwrap_err();
            assert!(
                error.to_string().contains("participants 0 and 2"),
                "{error}"
            );
            directory
                .confirm_payee(AccountId(account), &account.to_string())
                .unwrap();
        }
        directory.confirm_payee(AccountId(3), "Bank B").unwrap();
    }

    #[test]
    fn identifies_an_institution_by_its_number_or_whole_name() {
        for (number, name, matches, mismatches) in [
            (
                7,
                "Bank Müller",
                &["7", " 007", "7.0", "BANK  MU\u{308}LLER "][..],
                &["", "70", "Bank", "Bank Muller"][..],
            ),
            (0, "12", &["0", "00", "0.0"], &["", " ", "12"]),
        ] {
            let institution = Institution {
                participant: ParticipantId(number),
                name: name.into(),
            };
            for text in matches.iter().chain(mismatches) {
                assert_eq!(
                    institution.is_identified_by(text),
                    matches.contains(text),
                    "{text:?}"
                );
            }
        }
    }
}
