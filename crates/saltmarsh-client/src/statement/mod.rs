//! Account statements. Their blocks of protocol version 5 need one server, and others f + 1 validators.

mod confirmed;
mod proven;

use saltmarsh_api::{StatementQuery, StatementResponse};
use saltmarsh_types::AccountId;

use self::confirmed::is_open_ended;
use crate::confirmation::Confirmation;
use crate::time_estimate::get_unix_time_ms;
use crate::{Client, ClientError};

impl Client {
    /// Returns the statement of `account` for the whole range of `query`. Its entries lead from the
    /// opening to the closing balance. Range proofs or `confirmation_count` validators establish all of it.
    ///
    /// With `from_height` one above `to_height`, it is the balance after that block.
    pub async fn get_statement(
        &self,
        account: AccountId,
        query: StatementQuery,
    ) -> Result<StatementResponse, ClientError> {
        self.update_restart_history().await?;
        if is_open_ended(&query) && self.pinned_validator.is_none() {
            // An old statement is true as well, so it must not pass for the current one.
            self.find_current_height().await?;
        }
        let statement = match self.shared.options.verify_proofs && self.pinned_validator.is_none() {
            true => self.get_verified_statement(account, query).await?,
            false => {
                self.get_confirmed_statement(account, query, Confirmation::Configured)
                    .await?
            }
        };
        if query.to_time_ms.is_some() {
            self.check_end_time(&statement).await?;
        }
        Ok(statement)
    }

    /// A time bound is compared with block timestamps. While those are ahead of the local clock, a
    /// bound near the present would exclude transfers that have already settled, so that fails.
    async fn check_end_time(&self, statement: &StatementResponse) -> Result<(), ClientError> {
        let finalized_height = statement
            .finalized_height
            .max(self.get_read_height().unwrap_or_default());
        let latest_block = self.get_block(finalized_height, false).await?;
        let now_ms = get_unix_time_ms();
        let lead_ms = latest_block.header.timestamp_ms.saturating_sub(now_ms);
        if lead_ms == 0 {
            return Ok(());
        }
        let query = StatementQuery {
            from_height: Some(statement.to_height.next()),
            to_height: Some(finalized_height),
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
                .get_statement_page(statement.account, query, None, Confirmation::Configured)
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
}
