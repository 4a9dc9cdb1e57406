//! Account statements: joins the pages of a range and checks that they reconcile.

use saltmarsh_api::{Cursor, MAX_PAGE_ENTRIES, StatementQuery, StatementResponse, paths};
use saltmarsh_types::AccountId;

use crate::chain_time::get_unix_time_ms;
use crate::hedge::ReadPolicy;
use crate::reads::{MAX_BULK_RESPONSE_BYTES, SCAN_SERVICE_TIME};
use crate::{Client, ClientError, Request, Response};

impl Client {
    /// Returns the statement of `account` for the whole range of `query`. Its entries lead from the
    /// opening to the closing balance, but no proof authenticates them.
    pub async fn get_statement(
        &self,
        account: AccountId,
        query: StatementQuery,
    ) -> Result<StatementResponse, ClientError> {
        let mut query = StatementQuery {
            limit: query.limit.or(Some(MAX_PAGE_ENTRIES)),
            format: None,
            ..query
        };
        let mut statement = self.get_statement_page(account, query, None).await?;
        if query.to_height.is_none() && query.to_time_ms.is_none() {
            query.to_height = Some(statement.finalized_height);
        }
        while let Some(next_height) = statement.next_height {
            (query.from_height, query.from_time_ms) = (Some(next_height), None);
            let page = self
                .get_statement_page(account, query, Some(statement.closing_balance))
                .await?;
            statement.append_page(page);
        }
        if query.to_time_ms.is_some() {
            self.check_end_time(&statement).await?;
        }
        Ok(statement)
    }

    /// A time bound is compared with block timestamps. While those are ahead of the local clock, a
    /// bound near the present would exclude transfers that have already settled, so that fails.
    async fn check_end_time(&self, statement: &StatementResponse) -> Result<(), ClientError> {
        let latest_block = self.get_block(statement.finalized_height, false).await?;
        let now_ms = get_unix_time_ms();
        let lead_ms = latest_block.header.timestamp_ms.saturating_sub(now_ms);
        if lead_ms == 0 {
            return Ok(());
        }
        let query = StatementQuery {
            from_height: Some(statement.to_height.next()),
            to_height: Some(statement.finalized_height),
            limit: Some(1),
            ..StatementQuery::default()
        };
        let mut from_height = query.from_height;
        while from_height.is_some() {
            let query = StatementQuery {
                from_height,
                ..query
            };
            let page = self
                .get_statement_page(statement.account, query, None)
                .await?;
            match page.entries.first().map(|entry| &entry.transfer) {
                Some(omitted) if omitted.timestamp_ms.saturating_add(lead_ms) > now_ms => {
                    let height = omitted.cursor.height;
                    return Err(ClientError::BlockTimeAhead { lead_ms, height });
                }
                Some(_) => break,
                None => from_height = page.next_height,
            }
        }
        Ok(())
    }

    async fn get_statement_page(
        &self,
        account: AccountId,
        query: StatementQuery,
        opening_balance: Option<u64>,
    ) -> Result<StatementResponse, ClientError> {
        let query = StatementQuery {
            min_height: query.min_height.max(self.get_read_height()),
            ..query
        };
        let request = Request::new(paths::STATEMENT, &[&account], query)
            .with_bulk_lane(MAX_BULK_RESPONSE_BYTES)
            .with_service_time(SCAN_SERVICE_TIME);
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
            reconcile_page(&page).map_err(|reason| response.build_error(reason))?;
            self.accept_height(page.finalized_height, query.min_height, &response)
                .await?;
            Ok(page)
        };
        self.execute_read(&request, ReadPolicy::default(), check_response)
            .await
    }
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
