//! Finalized balances, each with its start: one array that is updated in place, with multiversion reads.
//!
//! The single writer publishes a block's undo record before it overwrites any balance. A reader
//! loads from the array and then consults the undo records published after its version, of which
//! the earliest that names the account holds the value. Neither side waits for the other.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use saltmarsh_crypto::prefetch::advise_huge_pages;
use saltmarsh_types::{AccountId, AccountValue, Start};

/// Accounts per page of [`Balances::opened_pages`].
const PAGE_ACCOUNTS: usize = 1024;

/// The balances after one block, once for each existing account that its transfers name.
pub(crate) type Overlay = Vec<(AccountId, AccountValue)>;

/// Adjacent fields share a cache miss. If a reader sees either one change, an undo record has both.
#[derive(Default)]
struct Cell {
    balance: AtomicU64,
    start: AtomicU64,
}

type Page = Arc<[Cell; PAGE_ACCOUNTS]>;

/// Set when the following version is created.
type UndoLink = Arc<OnceLock<UndoRecord>>;

struct UndoRecord {
    previous_values: Vec<(AccountId, AccountValue)>,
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
    initial_accounts: Arc<Vec<Cell>>,
    /// The following accounts. A page is allocated by its first write, and is zero until then.
    opened_pages: Arc<Vec<Option<Page>>>,
    undo_link: UndoLink,
}

impl Balances {
    pub fn new(values: Vec<AccountValue>) -> Self {
        let build_cell = |value: AccountValue| Cell {
            balance: AtomicU64::new(value.balance),
            start: AtomicU64::new(value.start.0),
        };
        let cells: Vec<_> = values.into_iter().map(build_cell).collect();
        advise_huge_pages(&cells);
        Self {
            initial_accounts: Arc::new(cells),
            opened_pages: Arc::default(),
            undo_link: Arc::default(),
        }
    }

    /// Returns the value in the latest version, or zeros if `account` does not exist.
    #[inline]
    pub fn load_latest(&self, account: AccountId) -> AccountValue {
        let index = account.0 as usize;
        let cell = self.initial_accounts.get(index).or_else(|| {
            let offset = index - self.initial_accounts.len();
            let page = self.opened_pages.get(offset / PAGE_ACCOUNTS)?.as_ref()?;
            Some(&page[offset % PAGE_ACCOUNTS])
        });
        cell.map_or_else(AccountValue::default, |cell| AccountValue {
            balance: cell.balance.load(Ordering::Acquire),
            start: Start(cell.start.load(Ordering::Acquire)),
        })
    }

    fn allocate_cell(&mut self, account: AccountId) -> &Cell {
        let index = account.0 as usize;
        let Some(offset) = index.checked_sub(self.initial_accounts.len()) else {
            return &self.initial_accounts[index];
        };
        let pages = Arc::make_mut(&mut self.opened_pages);
        pages.resize(pages.len().max(offset / PAGE_ACCOUNTS + 1), None);
        let page = pages[offset / PAGE_ACCOUNTS]
            .get_or_insert_with(|| Arc::new(std::array::from_fn(|_| Cell::default())));
        &page[offset % PAGE_ACCOUNTS]
    }

    fn list_undo_records(&self) -> impl Iterator<Item = &[(AccountId, AccountValue)]> {
        std::iter::successors(self.undo_link.get(), |record| record.next.get())
            .map(|record| record.previous_values.as_slice())
    }

    /// Returns the value of `account` in this version.
    pub fn get_value(&self, account: AccountId) -> AccountValue {
        let latest_value = self.load_latest(account);
        self.list_undo_records()
            .flatten()
            .find(|(changed_account, _)| *changed_account == account)
            .map_or(latest_value, |&(_, value)| value)
    }

    /// Copies `select` of each value of this version, with `overlays` applied.
    /// `overlays` are ordered newest first and contain only accounts below `account_count`.
    pub fn copy_values<T>(
        &self,
        overlays: &[Arc<Overlay>],
        account_count: u32,
        select: impl Fn(AccountValue) -> T,
    ) -> Vec<T> {
        let accounts = (0..account_count).map(AccountId);
        let mut balances =
            Vec::from_iter(accounts.map(|account| select(self.load_latest(account))));
        let undo_records: Vec<_> = self.list_undo_records().collect();
        let undone = undo_records.into_iter().rev().flatten().copied();
        let speculative = overlays.iter().rev().flat_map(|overlay| overlay.iter());
        for (account, value) in undone.chain(speculative.copied()) {
            if let Some(copy) = balances.get_mut(account.0 as usize) {
                *copy = select(value);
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
            previous_values: overlay
                .iter()
                .map(|&(account, _)| (account, self.load_latest(account)))
                .collect(),
            next: next.undo_link.clone(),
        };
        assert!(
            self.undo_link.set(record).is_ok(),
            "only the latest version accepts an overlay"
        );
        for &(account, value) in overlay {
            let cell = next.allocate_cell(account);
            cell.balance.store(value.balance, Ordering::Release);
            cell.start.store(value.start.0, Ordering::Release);
        }
        next
    }
}
