//! Which institution owns an account. On one chain, neither an owner nor its name ever changes, so the client
//! takes the first accounts from genesis, and caches what validators confirm about later ones.

use std::time::Duration;

use saltmarsh_api::{OwnerRange, OwnersQuery, OwnersResponse, paths};
use saltmarsh_types::AccountId;
use tokio::time::Instant;

use crate::confirmation::Confirmation;
use crate::institution::{Institution, is_number};
use crate::owner_directory::{OwnerDirectory, RecentOwners};
use crate::reads::MAX_BULK_RESPONSE_BYTES;
use crate::{Client, ClientError, Request, Response};

/// How long a name counts as unique after a read of all owners.
const RECENT_OWNERS_LIFETIME: Duration = Duration::from_secs(10);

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
            let genesis_count = self.shared.genesis_account_count;
            return match required_account.is_some_and(|account| account.0 < genesis_count) {
                true => self.check_chain(),
                false => self.confirm_chain().await,
            };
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
