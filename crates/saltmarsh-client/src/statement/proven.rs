//! Statements from range proofs, which one untrusted server supplies.
//!
//! An account's range can always end at a certified checkpoint, but not after it. The later blocks
//! therefore come from its owner's feed. See `journal/proven-statements.md`.
//!
//! A server decides which proofs it supplies. So blocks of protocol version 5 that lack one always need
//! `confirmation_count` validators, however few endpoints the client has.

use std::ops::RangeInclusive;
use std::time::Duration;

use saltmarsh_api::{
    ErrorCode, FeedEntry, NetworkResponse, ReadQuery, StatementEntry, StatementQuery,
    StatementResponse, paths,
};
use saltmarsh_types::{AccountId, Cursor, Height, ParticipantId, RangeReceipt, RangeSubject};

use super::confirmed::is_open_ended;
use crate::confirmation::Confirmation;
use crate::hedge::ReadPolicy;
use crate::ranges::{RangeEnd, RangeReader, RangeStart};
use crate::reads::{MAX_BULK_RESPONSE_BYTES, SCAN_SERVICE_TIME};
use crate::{Client, ClientError, Request, Response};

/// With more receipts in the owner's feed since the checkpoint, f + 1 validators send fewer bytes.
const MAX_FEED_RECEIPTS: usize = 10_000;
/// A feed's head can be several blocks away, which a stalled network does not add. After this time, f + 1
/// validators replace the feed.
const FEED_TIMEOUT: Duration = Duration::from_secs(3);

/// Returns a statement that starts at `from_height`, and has no block yet.
fn open_statement(account: AccountId, from_height: Height, balance: u64) -> StatementResponse {
    StatementResponse {
        account,
        from_height,
        to_height: from_height.previous(),
        opening_balance: balance,
        closing_balance: balance,
        total_credits: 0,
        total_debits: 0,
        entries: Vec::new(),
        next_height: None,
        finalized_height: Height(0),
    }
}

/// Applies those of the proven `receipts` that concern the account. One before `from_height` changes
/// only the balances.
fn apply_receipts(statement: &mut StatementResponse, receipts: &[RangeReceipt]) {
    let account = statement.account;
    let transfers = (receipts.iter())
        .filter_map(|own| FeedEntry::from_receipt(own.cursor, own.timestamp_ms, &own.receipt))
        .filter(|entry| {
            entry.outcome.is_settled() && [entry.payer, entry.payee].contains(&account)
        });
    for transfer in transfers {
        let [debit, credit] = transfer.get_debit_and_credit(account);
        let balance = (statement.closing_balance.wrapping_sub(debit)).wrapping_add(credit);
        statement.closing_balance = balance;
        if transfer.cursor.height < statement.from_height {
            statement.opening_balance = balance;
        } else {
            statement.total_debits += u128::from(debit);
            statement.total_credits += u128::from(credit);
            statement.entries.push(StatementEntry { transfer, balance });
        }
    }
}

fn build_height_query(heights: RangeInclusive<Height>) -> StatementQuery {
    StatementQuery {
        from_height: Some(*heights.start()),
        to_height: Some(*heights.end()),
        ..StatementQuery::default()
    }
}

impl Client {
    /// Proves what it can of the statement, and has validators confirm the rest.
    pub(super) async fn get_verified_statement(
        &self,
        account: AccountId,
        query: StatementQuery,
    ) -> Result<StatementResponse, ClientError> {
        let mut latest_height = self.wait_for_bounds(query).await?;
        let first = match self.find_first_proven_cursor() {
            Some(first) => first,
            None => {
                // Only a recent block shows that no withheld upgrade precedes the present.
                let confirmation = match is_open_ended(&query) && !self.has_recent_block() {
                    true => Confirmation::Full,
                    false => Confirmation::Configured,
                };
                let read = self.get_confirmed_statement(account, query, confirmation);
                let statement = read.await?;
                // The statement's certificates reveal an upgrade that its server had withheld.
                match self.find_first_proven_cursor() {
                    Some(_) => return Box::pin(self.get_verified_statement(account, query)).await,
                    None => return Ok(statement),
                }
            }
        };
        if is_open_ended(&query) && latest_height < first.height {
            // A server must not end the statement before the blocks that need a proof.
            let query = build_height_query(first.height..=first.height);
            latest_height = self.wait_for_bounds(query).await?;
        }
        let heights = self.resolve_heights(account, query, latest_height).await?;
        let Some((from_height, to_height)) = heights else {
            // An honest server names the contradiction in its error.
            self.get_confirmed_statement(account, query, Confirmation::Configured)
                .await?;
            return (self.get_confirmed_statement(account, query, Confirmation::Full)).await;
        };
        let confirm_heights = |heights, confirmation| {
            self.get_confirmed_statement(account, build_height_query(heights), confirmation)
        };
        if to_height < first.height {
            return confirm_heights(from_height..=to_height, Confirmation::Configured).await;
        }
        let heights = from_height.max(first.height)..=to_height;
        let proven = self.prove_statement(account, heights.clone(), first.height);
        let mut statement = match proven.await? {
            Some(proven) if proven.to_height == to_height => proven,
            Some(proven) if proven.to_height >= proven.from_height => {
                let recent =
                    confirm_heights(proven.to_height.next()..=to_height, Confirmation::Full);
                self.join_statements(proven, recent.await?)?
            }
            _ => confirm_heights(heights, Confirmation::Full).await?,
        };
        if from_height < first.height {
            let heights = from_height..=first.height.previous();
            let earlier = confirm_heights(heights, Confirmation::Configured).await?;
            statement = self.join_statements(earlier, statement)?;
        }
        statement.finalized_height = self.min_height();
        Ok(statement)
    }

    /// Returns a verified height that reaches those of `query`. That brings the epoch and the checkpoint
    /// up to date.
    async fn wait_for_bounds(&self, query: StatementQuery) -> Result<Height, ClientError> {
        let min_height = (self.get_read_height())
            .max(query.min_height)
            .max(query.to_height);
        let request = Request::new(paths::NETWORK, &[], ReadQuery { min_height });
        let check_response = |response: Response| async move {
            let NetworkResponse {
                finalized_height, ..
            } = response.parse_json()?;
            self.accept_height(finalized_height, min_height, &response)
                .await?;
            Ok(finalized_height)
        };
        self.execute_read(&request, ReadPolicy::default(), check_response)
            .await
    }

    /// One part is proven, so the balances differ only if all validators of the other have lied.
    fn join_statements(
        &self,
        mut earlier: StatementResponse,
        later: StatementResponse,
    ) -> Result<StatementResponse, ClientError> {
        if earlier.closing_balance != later.opening_balance {
            return Err(ClientError::Unconfirmed {
                actual: 0,
                required: self.get_confirmation_count(),
            });
        }
        earlier.append_page(later);
        Ok(earlier)
    }

    /// Returns the statement of `heights`, which start at or above `first_height` of protocol version 5.
    /// It ends at the checkpoint instead, possibly before its start, if validators can confirm the later
    /// blocks faster. It is `None` if the account has neither a checkpoint nor a transfer.
    async fn prove_statement(
        &self,
        account: AccountId,
        heights: RangeInclusive<Height>,
        first_height: Height,
    ) -> Result<Option<StatementResponse>, ClientError> {
        let (from_height, to_height) = heights.into_inner();
        let latest = self.shared.finality.get_latest_finalization();
        let checkpoint_height =
            latest.map_or(Height(0), |latest| latest.header().checkpoint_height);
        let last_height = to_height.min(checkpoint_height.max(first_height.previous()));
        let genesis_start = self.find_genesis_start(account);
        let genesis_start = genesis_start.filter(|_| first_height == Height(0));
        let account_heights = from_height.min(last_height.next())..=last_height;
        let start = match genesis_start {
            Some(start) if last_height == Height(0) => Some(start),
            _ => match self.read_account_range(account, account_heights).await {
                Err(error) if error.code() == Some(ErrorCode::CheckpointNotFound) => genesis_start,
                result => Some(result?),
            },
        };
        let Some((mut statement, owner)) = start else {
            return Ok(None);
        };
        statement.from_height = from_height;
        if statement.to_height == to_height {
            return Ok(Some(statement));
        }
        let start = RangeStart::Cursor(Cursor::from_height(statement.to_height.next()));
        let (feed, end) = (RangeSubject::Feed(owner), RangeEnd::Height(to_height));
        if self.can_outvote_faults() {
            let download = self.find_range(feed, start, end, MAX_FEED_RECEIPTS);
            match tokio::time::timeout(FEED_TIMEOUT, download).await {
                Ok(Ok(Some(range))) => apply_receipts(&mut statement, range.receipts()),
                Ok(Err(error)) => return Err(error),
                Ok(Ok(None)) | Err(_) => return Ok(Some(statement)),
            }
        } else {
            let mut reader = RangeReader::open(self, feed, start, end, None).await?;
            while let Some(page) = reader.next_page().await? {
                apply_receipts(&mut statement, page.range.receipts());
            }
        }
        statement.to_height = to_height;
        Ok(Some(statement))
    }

    /// Returns the statement of block 0 and the owner, if `account` is in the genesis.
    fn find_genesis_start(&self, account: AccountId) -> Option<(StatementResponse, ParticipantId)> {
        let mut end = 0;
        let range = self.genesis().fields().accounts.iter().find(|range| {
            end += range.account_count;
            account.0 < end
        })?;
        let statement = open_statement(account, Height(0), range.initial_balance);
        Some((statement, range.owner))
    }

    /// Also returns the account's owner. It keeps no page, because those are larger than their entries.
    async fn read_account_range(
        &self,
        account: AccountId,
        heights: RangeInclusive<Height>,
    ) -> Result<(StatementResponse, ParticipantId), ClientError> {
        let (from_height, to_height) = heights.into_inner();
        let start = RangeStart::Cursor(Cursor::from_height(from_height));
        let (subject, end) = (RangeSubject::Account(account), RangeEnd::Height(to_height));
        let (mut reader, mut result) = (
            RangeReader::open(self, subject, start, end, None).await?,
            None,
        );
        while let Some(page) = reader.next_page().await? {
            let balances = page.range.balances();
            let balances = balances.expect("a page has a receipt or ends the range");
            let (statement, _) = result.get_or_insert_with(|| {
                let statement = open_statement(account, from_height, balances.opening_balance);
                (statement, balances.owner)
            });
            apply_receipts(statement, page.range.receipts());
            statement.to_height = to_height;
        }
        Ok(result.expect("a range has a page"))
    }

    /// Returns the first and the last height of `query`, or `None` if its bounds contradict each other.
    async fn resolve_heights(
        &self,
        account: AccountId,
        query: StatementQuery,
        latest_height: Height,
    ) -> Result<Option<(Height, Height)>, ClientError> {
        if query.to_time_ms.is_some() && query.from_time_ms > query.to_time_ms {
            return Ok(None);
        }
        let from_height = match (query.from_height, query.from_time_ms) {
            (height, None) => height.unwrap_or_default(),
            (None, Some(time_ms)) => self.find_height_at(account, time_ms).await?,
            (Some(_), Some(_)) => return Ok(None),
        };
        let to_height = match (query.to_height, query.to_time_ms) {
            (height, None) => height.unwrap_or(latest_height),
            (None, Some(time_ms)) => self
                .find_height_at(account, time_ms)
                .await?
                .max(Height(1))
                .previous(),
            (Some(_), Some(_)) => return Ok(None),
        };
        Ok((from_height <= to_height.next()).then_some((from_height, to_height)))
    }

    /// Returns the lowest height whose timestamp is at least `time_ms`. One server names it in an empty
    /// statement, and two headers prove it.
    async fn find_height_at(
        &self,
        account: AccountId,
        time_ms: u64,
    ) -> Result<Height, ClientError> {
        let query = StatementQuery {
            from_time_ms: Some(time_ms),
            to_time_ms: Some(time_ms),
            min_height: self.get_read_height(),
            ..StatementQuery::default()
        };
        let request = Request::new(paths::STATEMENT, &[&account], query)
            .with_bulk_lane(MAX_BULK_RESPONSE_BYTES)
            .with_service_time(SCAN_SERVICE_TIME);
        let check_response = |response: Response| async move {
            let StatementResponse { from_height, .. } = response.parse_json()?;
            self.accept_height(from_height, None, &response).await?;
            let is_reached = self.get_timestamp_ms(from_height).await? >= time_ms;
            let is_lowest = from_height == Height(0)
                || self.get_timestamp_ms(from_height.previous()).await? < time_ms;
            if !(is_reached && is_lowest) {
                let reason = format!("block {from_height} is not the first from time {time_ms} on");
                return Err(response.build_error(reason));
            }
            Ok(from_height)
        };
        self.execute_read(&request, ReadPolicy::default(), check_response)
            .await
    }

    async fn get_timestamp_ms(&self, height: Height) -> Result<u64, ClientError> {
        match height {
            Height(0) => Ok(self.genesis().fields().timestamp_ms),
            _ => Ok(Box::pin(self.get_block(height, false))
                .await?
                .header
                .timestamp_ms),
        }
    }
}
