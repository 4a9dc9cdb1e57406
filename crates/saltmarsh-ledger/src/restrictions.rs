//! The status of each account, and whether it is frozen.

use std::sync::Arc;

use saltmarsh_types::codec::write_varint;
use saltmarsh_types::{AccountId, AccountRestrictions, DecodeError, Encode, Reader};

const PAGE_ACCOUNTS: usize = 1 << 12;

/// 32 KB, which stay in the processor's cache during a block.
const FILTER_WORDS: usize = 1 << 12;

type Page = [AccountRestrictions; PAGE_ACCOUNTS];

/// Returns the index of the filter's word for `account`, and its mask.
#[inline]
fn get_filter_bit(account: AccountId) -> (usize, u64) {
    (
        account.0 as usize / 64 % FILTER_WORDS,
        1 << (account.0 % 64),
    )
}

/// Clones share each page until it changes. A page exists only once one of its accounts has had a
/// restriction, so the table takes between 0 and 2 bytes per account.
#[derive(Clone, Default)]
pub(crate) struct RestrictionTable {
    pages: Arc<Vec<Option<Arc<Page>>>>,
    /// The bit of each account that has ever had a restriction is set. Accounts share bits. Empty
    /// while `pages` is.
    filter: Arc<Vec<u64>>,
}

impl RestrictionTable {
    /// Whether no account has ever had a restriction in this table.
    pub fn is_empty(&self) -> bool {
        self.pages.is_empty()
    }

    #[inline]
    pub fn get_restrictions(&self, account: AccountId) -> AccountRestrictions {
        let (index, (word_index, mask)) = (account.0 as usize, get_filter_bit(account));
        if self
            .filter
            .get(word_index)
            .is_none_or(|word| word & mask == 0)
        {
            return AccountRestrictions::default();
        }
        match self.pages.get(index / PAGE_ACCOUNTS) {
            Some(Some(page)) => page[index % PAGE_ACCOUNTS],
            _ => AccountRestrictions::default(),
        }
    }

    /// `account` exists.
    pub fn set_restrictions(&mut self, account: AccountId, restrictions: AccountRestrictions) {
        if self.get_restrictions(account) == restrictions {
            return;
        }
        let ((word_index, mask), filter) =
            (get_filter_bit(account), Arc::make_mut(&mut self.filter));
        filter.resize(FILTER_WORDS, 0);
        filter[word_index] |= mask;
        let (index, pages) = (account.0 as usize, Arc::make_mut(&mut self.pages));
        pages.resize(pages.len().max(index / PAGE_ACCOUNTS + 1), None);
        let page = pages[index / PAGE_ACCOUNTS]
            .get_or_insert_with(|| Arc::new([AccountRestrictions::default(); PAGE_ACCOUNTS]));
        Arc::make_mut(page)[index % PAGE_ACCOUNTS] = restrictions;
    }

    /// Returns the restricted ones of `accounts`, in ascending order.
    pub fn list_restricted(
        &self,
        accounts: std::ops::Range<u32>,
    ) -> impl Iterator<Item = (AccountId, AccountRestrictions)> + '_ {
        let end = (accounts.end as usize).min(self.pages.len() * PAGE_ACCOUNTS);
        (accounts.start..end as u32)
            .map(|number| (AccountId(number), self.get_restrictions(AccountId(number))))
            .filter(|(_, restrictions)| *restrictions != AccountRestrictions::default())
    }

    /// Appends the number of restricted `accounts`. Each follows as the number of unrestricted
    /// accounts that directly precede it, and its restrictions.
    pub fn encode_range(&self, accounts: std::ops::Range<u32>, output: &mut Vec<u8>) {
        let mut next_account = accounts.start;
        let entries = Vec::from_iter(self.list_restricted(accounts));
        write_varint(output, entries.len() as u64);
        for (account, restrictions) in entries {
            write_varint(output, (account.0 - next_account).into());
            restrictions.encode(output);
            next_account = account.0 + 1;
        }
    }

    /// Reads the output of [`Self::encode_range`].
    pub fn decode_range(
        accounts: std::ops::Range<u32>,
        reader: &mut Reader,
    ) -> Result<Self, DecodeError> {
        let (mut table, mut next_account) = (Self::default(), accounts.start);
        for _ in 0..reader.read_count("restricted account count", accounts.len())? {
            let account = next_account + reader.read_count("account gap", accounts.len())? as u32;
            let restrictions = reader.read()?;
            if !accounts.contains(&account) || restrictions == AccountRestrictions::default() {
                let reason = format!("account {account} is outside {accounts:?} or unrestricted");
                return Err(DecodeError::invalid("restricted account", reason));
            }
            table.set_restrictions(AccountId(account), restrictions);
            next_account = account + 1;
        }
        Ok(table)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn accounts_that_share_a_filter_bit_keep_their_own_restrictions() {
        let [first, second] = [5, 5 + 64 * FILTER_WORDS as u32].map(AccountId);
        let frozen = AccountRestrictions {
            is_frozen: true,
            ..Default::default()
        };
        let mut table = RestrictionTable::default();
        table.set_restrictions(first, frozen);
        assert!(!table.get_restrictions(second).is_frozen);
        let parent = table.clone();
        table.set_restrictions(second, frozen);
        table.set_restrictions(first, AccountRestrictions::default());
        for (table, expected) in [(parent, first), (table, second)] {
            assert_eq!(
                Vec::from_iter(table.list_restricted(0..u32::MAX)),
                [(expected, frozen)]
            );
        }
    }
}
