//! Finalized balances: one array that is updated in place, with multiversion reads.
//!
//! The single writer publishes a block's undo record before it overwrites any balance. A reader
//! loads from the array and then consults the undo records published after its version, of which
//! the earliest that names the account holds the value. Neither side waits for the other.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use saltmarsh_crypto::prefetch::advise_huge_pages;
use saltmarsh_types::AccountId;

/// Accounts per page of [`Balances::opened_pages`].
const PAGE_ACCOUNTS: usize = 1024;

/// The balances after one block, once for each existing account that its transfers name.
pub(crate) type Overlay = Vec<(AccountId, u64)>;

type Page = Arc<[AtomicU64; PAGE_ACCOUNTS]>;

/// Set when the following version is created.
type UndoLink = Arc<OnceLock<UndoRecord>>;

struct UndoRecord {
    previous_balances: Vec<(AccountId, u64)>,
    next: UndoLink,
}

impl Drop for UndoRecord {
    /// Frees the list iteratively, because recursion could overflow the stack.
    fn drop(&mut self) {
        let take_next = |record: &mut Self| Arc::get_mut(&mut record.next)?.take();
        let mut next = take_next(self);
        while let Some(mut record) = next {
            next = take_next(&mut record);
        }
    }
}

/// One immutable version of all balances. It retains the undo records of all later versions.
#[derive(Clone)]
pub(crate) struct Balances {
    /// The accounts that existed when the ledger was constructed.
    initial_accounts: Arc<Vec<AtomicU64>>,
    /// The following accounts. A page is allocated by its first write, and is zero until then.
    opened_pages: Arc<Vec<Option<Page>>>,
    undo_link: UndoLink,
}

impl Balances {
    pub fn new(balances: Vec<u64>) -> Self {
        let cells: Vec<_> = balances.into_iter().map(AtomicU64::new).collect();
        advise_huge_pages(&cells);
        Self {
            initial_accounts: Arc::new(cells),
            opened_pages: Arc::default(),
            undo_link: Arc::default(),
        }
    }

    /// Returns the balance in the latest version, or 0 if `account` does not exist.
    #[inline]
    pub fn load_latest(&self, account: AccountId) -> u64 {
        let index = account.0 as usize;
        let cell = self.initial_accounts.get(index).or_else(|| {
            let offset = index - self.initial_accounts.len();
            let page = self.opened_pages.get(offset / PAGE_ACCOUNTS)?.as_ref()?;
            Some(&page[offset % PAGE_ACCOUNTS])
        });
        cell.map_or(0, |cell| cell.load(Ordering::Acquire))
    }

    fn allocate_cell(&mut self, account: AccountId) -> &AtomicU64 {
        let index = account.0 as usize;
        let Some(offset) = index.checked_sub(self.initial_accounts.len()) else {
            return &self.initial_accounts[index];
        };
        let pages = Arc::make_mut(&mut self.opened_pages);
        pages.resize(pages.len().max(offset / PAGE_ACCOUNTS + 1), None);
        let page = pages[offset / PAGE_ACCOUNTS]
            .get_or_insert_with(|| Arc::new([const { AtomicU64::new(0) }; PAGE_ACCOUNTS]));
        &page[offset % PAGE_ACCOUNTS]
    }

    fn list_undo_records(&self) -> impl Iterator<Item = &[(AccountId, u64)]> {
        std::iter::successors(self.undo_link.get(), |record| record.next.get())
            .map(|record| record.previous_balances.as_slice())
    }

    /// Returns the balance of `account` in this version.
    pub fn get_balance(&self, account: AccountId) -> u64 {
        let latest_balance = self.load_latest(account);
        self.list_undo_records()
            .flatten()
            .find(|(changed_account, _)| *changed_account == account)
            .map_or(latest_balance, |&(_, balance)| balance)
    }

    /// Copies this version with `overlays` applied.
    /// `overlays` are ordered newest first and contain only accounts below `account_count`.
    pub fn copy_balances(&self, overlays: &[Arc<Overlay>], account_count: u32) -> Vec<u64> {
        let accounts = (0..account_count).map(AccountId);
        let mut balances = Vec::from_iter(accounts.map(|account| self.load_latest(account)));
        let undo_records: Vec<_> = self.list_undo_records().collect();
        let undone = undo_records.into_iter().rev().flatten().copied();
        let speculative = overlays.iter().rev().flat_map(|overlay| overlay.iter());
        for (account, balance) in undone.chain(speculative.copied()) {
            if let Some(copy) = balances.get_mut(account.0 as usize) {
                *copy = balance;
            }
        }
        balances
    }

    /// Returns the version that follows this one, which must be the latest.
    pub fn commit_overlay(&self, overlay: &Overlay) -> Self {
        let mut next = self.clone();
        if overlay.is_empty() {
            return next;
        }
        next.undo_link = Arc::default();
        let record = UndoRecord {
            previous_balances: overlay
                .iter()
                .map(|&(account, _)| (account, self.load_latest(account)))
                .collect(),
            next: next.undo_link.clone(),
        };
        assert!(
            self.undo_link.set(record).is_ok(),
            "only the latest version accepts an overlay"
        );
        for &(account, balance) in overlay {
            next.allocate_cell(account)
                .store(balance, Ordering::Release);
        }
        next
    }
}
