//! Statements from range proofs, which one untrusted server supplies.
//!
//! An account's range can always end at a certified checkpoint, but not after it. The later blocks
//! therefore come from its owner's feed. See `journal/proven-statements.md`.

use std::ops::RangeInclusive;

use saltmarsh_api::{
    ErrorCode, FeedEntry, StatementEntry, StatementQuery, StatementResponse, paths,
};
use saltmarsh_types::{AccountId, Cursor, Height, ParticipantId, RangeReceipt, RangeSubject};

use crate::hedge::ReadPolicy;
use crate::ranges::{RangeEnd, RangeReader, RangeStart};
use crate::reads::{MAX_BULK_RESPONSE_BYTES, SCAN_SERVICE_TIME};
use crate::{Client, ClientError, Request, Response};

/// With more receipts in the owner's feed since the checkpoint, f + 1 validators send fewer bytes.
const MAX_FEED_RECEIPTS: usize = 10_000;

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
    /// Returns `None` if no block of the statement can be proven, or if the bounds contradict each other.
    pub(super) async fn find_proven_statement(
        &self,
        account: AccountId,
        query: StatementQuery,
    ) -> Result<Option<StatementResponse>, ClientError> {
        if !self.shared.options.verify_proofs || self.pinned_validator.is_some() {
            return Ok(None);
        }
        // This brings the epoch and the checkpoint up to date.
        let latest_height = self.get_finalized_height().await?;
        let latest = self.shared.finality.get_latest_finalization();
        let Some((first, latest)) = self.find_first_proven_cursor().zip(latest) else {
            return Ok(None);
        };
        let checkpoint_height = latest.header().checkpoint_height;
        if checkpoint_height < first.height.max(Height(1)) || query.min_height > Some(latest_height)
        {
            return Ok(None);
        }
        let heights = self.resolve_heights(account, query, latest_height).await?;
        let Some((from_height, to_height)) = heights.filter(|(_, end)| *end >= first.height) else {
            return Ok(None);
        };
        let proven_heights = from_height.max(first.height)..=to_height;
        let result = self.prove_statement(account, proven_heights, checkpoint_height);
        let mut statement = match result.await {
            // The account is newer than the checkpoint.
            Err(error) if error.code() == Some(ErrorCode::CheckpointNotFound) => return Ok(None),
            result => result?,
        };
        if statement.to_height < to_height {
            let first_height = from_height.max(statement.to_height.next());
            let query = build_height_query(first_height..=to_height);
            let recent = self.get_confirmed_statement(account, query).await?;
            statement = match first_height > statement.to_height.next() {
                true => recent,
                false => self.join_statements(statement, recent)?,
            };
        }
        if from_height < first.height {
            let query = build_height_query(from_height..=first.height.previous());
            let earlier = self.get_confirmed_statement(account, query).await?;
            statement = self.join_statements(earlier, statement)?;
        }
        statement.finalized_height = self.min_height();
        Ok(Some(statement))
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

    /// Returns the statement of `heights`. It ends at `checkpoint_height` instead, possibly before its
    /// start, if the owner's feed has too many later receipts.
    async fn prove_statement(
        &self,
        account: AccountId,
        heights: RangeInclusive<Height>,
        checkpoint_height: Height,
    ) -> Result<StatementResponse, ClientError> {
        let (from_height, to_height) = heights.into_inner();
        let last_height = to_height.min(checkpoint_height);
        let account_heights = from_height.min(last_height.next())..=last_height;
        let (mut statement, owner) = self.read_account_range(account, account_heights).await?;
        statement.from_height = from_height;
        if last_height < to_height {
            let start = RangeStart::Cursor(Cursor::from_height(last_height.next()));
            let (feed, end) = (RangeSubject::Feed(owner), RangeEnd::Height(to_height));
            if let Some(proof) = self
                .find_range_proof(feed, start, end, MAX_FEED_RECEIPTS)
                .await?
            {
                apply_receipts(&mut statement, proof.contents.receipts());
                statement.to_height = to_height;
            }
        }
        Ok(statement)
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
        let (mut reader, mut result) = (RangeReader::open(self, subject, start, end).await?, None);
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
