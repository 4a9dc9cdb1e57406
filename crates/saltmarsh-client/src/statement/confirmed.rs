//! Statements without a proof: joins the pages of a range and checks that they reconcile and that
//! enough validators state them.

use saltmarsh_api::{Cursor, MAX_PAGE_ENTRIES, StatementQuery, StatementResponse, paths};
use saltmarsh_types::{AccountId, ProtocolVersion};

use crate::confirmation::{Confirmation, Demand};
use crate::reads::{MAX_BULK_RESPONSE_BYTES, SCAN_SERVICE_TIME};
use crate::{Client, ClientError, Request, Response};

impl Client {
    /// Returns the whole range of `query`, on which the validators of `confirmation` agree.
    pub(super) async fn get_confirmed_statement(
        &self,
        account: AccountId,
        query: StatementQuery,
        confirmation: Confirmation,
    ) -> Result<StatementResponse, ClientError> {
        let mut query = StatementQuery {
            limit: query.limit.or(Some(MAX_PAGE_ENTRIES)),
            format: None,
            ..query
        };
        let mut statement = self
            .get_statement_page(account, query, None, confirmation)
            .await?;
        if is_open_ended(&query) {
            query.to_height = Some(statement.finalized_height);
        }
        while let Some(next_height) = statement.next_height {
            (query.from_height, query.from_time_ms) = (Some(next_height), None);
            let page = self
                .get_statement_page(
                    account,
                    query,
                    Some(statement.closing_balance),
                    confirmation,
                )
                .await?;
            statement.append_page(page);
        }
        Ok(statement)
    }

    pub(super) async fn get_statement_page(
        &self,
        account: AccountId,
        query: StatementQuery,
        opening_balance: Option<u64>,
        confirmation: Confirmation,
    ) -> Result<StatementResponse, ClientError> {
        let query = StatementQuery {
            min_height: query.min_height.max(self.get_read_height()),
            ..query
        };
        let request = Request::new(paths::STATEMENT, &[&account], query)
            .with_bulk_lane(MAX_BULK_RESPONSE_BYTES)
            .with_service_time(SCAN_SERVICE_TIME);
        let is_open_ended = is_open_ended(&query);
        let check_response = |response: Response| async move {
            let page: StatementResponse = response.parse_json()?;
            let is_requested_page = page.account == account
                && query
                    .from_height
                    .is_none_or(|height| height == page.from_height)
                && opening_balance.is_none_or(|balance| balance == page.opening_balance);
            if !is_requested_page {
                return Err(response.build_error(
                    "account, from_height or opening_balance differs from the expected value",
                ));
            }
            let end = (query.to_height).or(is_open_ended.then_some(page.finalized_height));
            if page.to_height > page.finalized_height
                || (page.next_height.is_none() && end.is_some_and(|end| end != page.to_height))
            {
                return Err(response.build_error(format!(
                    "to_height {} is above finalized_height, or not the end of the range",
                    page.to_height
                )));
            }
            reconcile_page(&page).map_err(|reason| response.build_error(reason))?;
            self.accept_height(page.finalized_height, query.min_height, &response)
                .await?;
            let is_verified = self.shared.options.verify_proofs && self.pinned_validator.is_none();
            if is_verified {
                (self.check_page_times(&page, &query))
                    .map_err(|reason| response.build_error(reason))?;
            }
            Ok(page)
        };
        // The result for each page is the number of pages that confirm it.
        let count_votes = |pages: &[StatementResponse]| {
            Vec::from_iter(pages.iter().map(|page| {
                let is_confirmation = |other: &&_| is_prefix(page, other, is_open_ended);
                pages.iter().filter(is_confirmation).count()
            }))
        };
        let find_longest_confirmed = |pages: &[StatementResponse], required_count| {
            let vote_counts = count_votes(pages);
            let confirmed = (0..pages.len()).filter(|&index| vote_counts[index] >= required_count);
            confirmed.max_by_key(|&index| pages[index].to_height)
        };
        let get_demand = |pages: &[StatementResponse], required_count: usize| {
            let Some(index) = find_longest_confirmed(pages, required_count) else {
                let vote_count = count_votes(pages).into_iter().max().unwrap_or(0);
                return Demand::Required(required_count - vote_count);
            };
            let end = pages[index].next_height;
            let is_longer =
                |other: &&StatementResponse| end.is_some_and(|end| other.to_height >= end);
            match pages.iter().filter(is_longer).count() {
                0 => Demand::Required(0),
                longer_count => {
                    Demand::for_honest_majority(pages.len(), longer_count, required_count)
                }
            }
        };
        let policy = confirmation.into();
        let (mut pages, required_count) = self
            .collect_on_demand(&request, policy, check_response, get_demand)
            .await?;
        let index = find_longest_confirmed(&pages, required_count);
        Ok(pages.swap_remove(index.expect("the demand includes a confirmed page")))
    }

    /// Keeps an entry from before protocol version 5 out of the period that has proofs.
    fn check_page_times(
        &self,
        page: &StatementResponse,
        query: &StatementQuery,
    ) -> Result<(), String> {
        let finality = &self.shared.finality;
        let (_, latest_ms) = finality.get_latest_block();
        if query.to_time_ms > Some(latest_ms) {
            return Err("no final block has reached to_time_ms".into());
        }
        let upgrade = finality.find_upgrade(ProtocolVersion::V5);
        for transfer in page.entries.iter().map(|entry| &entry.transfer) {
            let later_upgrade = upgrade.filter(|&(height, _)| transfer.cursor.height <= height);
            let max_time_ms = later_upgrade.map_or(latest_ms, |(_, time_ms)| time_ms);
            if !(query.from_time_ms.unwrap_or(0)..=max_time_ms).contains(&transfer.timestamp_ms) {
                return Err(format!(
                    "timestamp_ms of entry {} is before from_time_ms, or after that of a later block",
                    transfer.cursor
                ));
            }
        }
        Ok(())
    }
}

pub(super) fn is_open_ended(query: &StatementQuery) -> bool {
    query.to_height.is_none() && query.to_time_ms.is_none()
}

/// Whether `other` states all that `page` does. Both reconcile. Only a range without an end can be
/// complete at different heights.
fn is_prefix(page: &StatementResponse, other: &StatementResponse, is_open_ended: bool) -> bool {
    let entry_count = other
        .entries
        .partition_point(|entry| entry.transfer.cursor.height <= page.to_height);
    let is_last = other.to_height == page.to_height && other.next_height.is_none();
    (page.from_height, page.opening_balance) == (other.from_height, other.opening_balance)
        && page.to_height <= other.to_height
        && (is_open_ended || page.next_height.is_none() == is_last)
        && page.entries == other.entries[..entry_count]
}

fn reconcile_page(page: &StatementResponse) -> Result<(), String> {
    let (mut credits, mut debits) = (0u128, 0u128);
    let mut balance = page.opening_balance;
    let mut min_cursor = Cursor::from_height(page.from_height);
    for entry in &page.entries {
        let transfer = &entry.transfer;
        let [debit, credit] = transfer.get_debit_and_credit(page.account).map(u128::from);
        (debits, credits) = (debits + debit, credits + credit);
        if transfer.cursor < min_cursor || transfer.cursor.height > page.to_height {
            return Err(format!(
                "entry {} is out of order or outside the page",
                transfer.cursor
            ));
        }
        if u128::from(page.opening_balance) + credits != u128::from(entry.balance) + debits {
            return Err(format!(
                "the balance of entry {} does not reconcile",
                transfer.cursor
            ));
        }
        (balance, min_cursor) = (entry.balance, transfer.cursor.next());
    }
    if (balance, credits, debits) != (page.closing_balance, page.total_credits, page.total_debits) {
        return Err("closing_balance, total_credits or total_debits does not reconcile".into());
    }
    let is_advancing = (page.from_height..=page.finalized_height).contains(&page.to_height);
    match page.next_height {
        Some(next_height) if next_height != page.to_height.next() || !is_advancing => Err(format!(
            "next_height {next_height} does not continue the page"
        )),
        _ => Ok(()),
    }
}
