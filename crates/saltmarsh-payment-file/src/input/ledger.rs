//! The state of the ledger against which rows are checked.

use anyhow::{Result, ensure};
use jiff::Timestamp;
use rangemap::RangeSet;
use saltmarsh_client::{OwnerDirectory, Participant};
use saltmarsh_types::{AccountId, ParticipantId};

pub struct LedgerFacts {
    pub owned_accounts: RangeSet<u32>,
    pub account_count: u32,
    /// Empty unless the file names payees' institutions.
    pub owners: OwnerDirectory,
    /// No execution date may be later.
    pub time: Timestamp,
}

impl LedgerFacts {
    pub async fn fetch(participant: &Participant, needs_owners: bool) -> Result<Self> {
        ensure!(
            participant.id() != ParticipantId::AUTHORITY,
            "the authority owns no accounts; use a participant's configuration"
        );
        let client = participant.client();
        let (owner, supply, current_id) = tokio::try_join!(
            client.get_participant(participant.id()),
            client.get_supply(),
            client.generate_batch_id()
        )?;
        let ranges = owner.accounts.iter().map(|range| {
            range.first_account.0..range.first_account.0.saturating_add(range.account_count)
        });
        let owners = match needs_owners {
            true => client.get_owner_directory().await?,
            false => OwnerDirectory::default(),
        };
        // Block time stays ahead after the validators' clocks were corrected.
        let max_skew_ms = client.genesis().parameters().max_clock_skew_ms;
        let local_time_ms = Timestamp::now().as_millisecond();
        let max_time_ms = local_time_ms.saturating_add_unsigned(max_skew_ms);
        let time_ms = max_time_ms.min(current_id.timestamp_ms().try_into()?);
        Ok(Self {
            owners,
            owned_accounts: ranges.filter(|range| !range.is_empty()).collect(),
            account_count: supply.account_count,
            time: Timestamp::from_millisecond(time_ms)?,
        })
    }

    /// `name` is the account's role in the error message.
    pub fn check_account(&self, name: &str, account: AccountId) -> Result<AccountId> {
        let account_count = self.account_count;
        ensure!(
            account.0 < account_count,
            "{name} {account} does not exist: the ledger has {account_count} accounts"
        );
        Ok(account)
    }

    pub fn check_payer(&self, payer: AccountId) -> Result<AccountId> {
        ensure!(
            self.owned_accounts.contains(&payer.0),
            "payer {payer} belongs to another participant"
        );
        Ok(payer)
    }
}

pub fn parse_account_number(text: &str) -> Option<u32> {
    text.strip_suffix(".0").unwrap_or(text).parse().ok()
}
