//! Account statements. JSON is paged; CSV streams the whole range page by page, and has its closing
//! row only if it is complete.

use std::ops::Range;

use axum::http::header::{CONTENT_DISPOSITION, CONTENT_TYPE};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use saltmarsh_api::{
    ErrorCode, StatementEntry, StatementFormat, StatementQuery, StatementResponse, paths,
};
use saltmarsh_types::{AccountId, Height};

use super::extract::{Path, Query};
use super::streaming::build_streamed_response;
use crate::api::error::{ApiError, ApiResult};
use crate::api::services::balance_history::{find_balance, list_settled_entries};
use crate::api::services::context::RequestContext;
use crate::api::services::history::{ChainReader, authorize_account};
use crate::api::services::scan::{BlockScan, MAX_PAGE_SCAN_BYTES, check_page_limit};
use crate::api::state::balance_cache::KnownBalance;
use crate::api::state::capacity::Permit;
use crate::clock::read_clocks;

/// Returns an account's settled transfers in a range, with its opening and closing balances.
#[utoipa::path(get, path = paths::STATEMENT, params(("account" = u64, Path), StatementQuery),
    responses((status = 200, description = "One JSON page, or the whole range as CSV",
        content((StatementResponse = "application/json"), (String = "text/csv")))))]
pub(super) async fn get_statement(
    context: RequestContext,
    Path(account): Path<AccountId>,
    Query(query): Query<StatementQuery>,
) -> ApiResult<Response> {
    let limit = check_page_limit(query.limit)?;
    check_bounds(&query)?;
    let min_height = query
        .min_height
        .max(query.to_height)
        .max(query.from_height.map(Height::previous));
    authorize_account(&context.wait_for_height(min_height).await?, account)?;
    let permit = context.reserve_units(&context.api.scans, 1)?;
    let scan = context.run_scan(Height(0), move |reader| async move {
        let (reader, latest) = reader.context.read_account(account)?;
        let heights = resolve_range(&reader, &query)?;
        let page = scan_page(&reader, account, latest.balance, heights.clone(), limit).await?;
        match query.format {
            None | Some(StatementFormat::Json) => reader.context.build_json_response(&page),
            Some(StatementFormat::Csv) => CsvExport {
                context: reader.context,
                statement: page,
                end_height: heights.end,
                limit,
                _permit: permit,
            }
            .build_response(),
        }
    });
    scan.await
}

pub(super) fn check_bounds(query: &StatementQuery) -> ApiResult<()> {
    let message = if query.from_height.is_some() && query.from_time_ms.is_some() {
        "from_height and from_time_ms are mutually exclusive".to_owned()
    } else if query.to_height.is_some() && query.to_time_ms.is_some() {
        "to_height and to_time_ms are mutually exclusive".to_owned()
    } else if let Some((from_ms, to_ms)) = query.from_time_ms.zip(query.to_time_ms)
        && from_ms > to_ms
    {
        format!("from_time_ms {from_ms} is above to_time_ms {to_ms}")
    } else if let Some((from_height, to_height)) = query.from_height.zip(query.to_height)
        && from_height > to_height.next()
    {
        format!("from_height {from_height} is above to_height {to_height}")
    } else {
        return Ok(());
    };
    Err(ApiError::new(ErrorCode::InvalidRequest, message))
}

/// Fails if a later block could still belong to a range with an explicit end.
pub(super) fn resolve_range(
    reader: &ChainReader,
    query: &StatementQuery,
) -> ApiResult<Range<Height>> {
    let start = match query.from_time_ms {
        Some(time_ms) => find_height(reader, "from_time_ms", time_ms)?,
        None => query.from_height.unwrap_or_default(),
    };
    let end = match query.to_time_ms {
        // Block 0 is empty, and including it keeps `to_height` from being negative.
        Some(time_ms) => find_height(reader, "to_time_ms", time_ms)?.max(Height(1)),
        None => query.to_height.unwrap_or(reader.height()).next(),
    };
    if start > end {
        let message = format!(
            "the range starts at height {start}, after its end at height {}",
            end.previous()
        );
        return Err(ApiError::new(ErrorCode::InvalidRequest, message));
    }
    Ok(start..end)
}

/// Returns the lowest final height whose timestamp is at least `time_ms`.
fn find_height(reader: &ChainReader, parameter_name: &str, time_ms: u64) -> ApiResult<Height> {
    let finalized_ms = reader.state().header().timestamp_ms;
    if time_ms > finalized_ms {
        let max_skew_ms = reader.state().genesis().parameters().max_clock_skew_ms;
        let code = match time_ms > read_clocks().unix_ms + max_skew_ms {
            true => ErrorCode::InvalidRequest,
            false => ErrorCode::HeightNotReached,
        };
        let message = format!(
            "{parameter_name} {time_ms} is after the latest final block's timestamp {finalized_ms}"
        );
        return Err(ApiError::new(code, message));
    }
    let lookup = reader.block_store().find_height_by_time(time_ms);
    reader.require_available(
        lookup,
        format_args!("the headers at {parameter_name} {time_ms}"),
    )
}

/// `latest_balance` is that of `account` at the height of `reader`.
async fn scan_page(
    reader: &ChainReader,
    account: AccountId,
    latest_balance: u64,
    heights: Range<Height>,
    limit: usize,
) -> ApiResult<StatementResponse> {
    let build_mismatch_error = |height: Height| {
        ApiError::from_internal_error(format!(
            "the statement of account {account} does not reconcile at height {height}"
        ))
    };
    let opening_balance = find_balance(reader, account, latest_balance, heights.start).await?;
    let (mut balance, mut total_debits, mut total_credits) = (opening_balance, 0, 0);
    let mut entries = Vec::new();
    let mut scan = BlockScan::new(reader, Some(account), heights.clone());
    while entries.len() < limit
        && let Some(block) = scan.read_next_block(MAX_PAGE_SCAN_BYTES).await?
    {
        for transfer in list_settled_entries(&block, account) {
            let [debit, credit] = transfer.get_debit_and_credit(account);
            balance = balance
                .checked_sub(debit)
                .and_then(|balance| balance.checked_add(credit))
                .ok_or_else(|| build_mismatch_error(block.header.height))?;
            total_debits += u128::from(debit);
            total_credits += u128::from(credit);
            entries.push(StatementEntry { transfer, balance });
        }
    }
    let height = scan.get_next_height();
    if height > reader.height() && balance != latest_balance {
        return Err(build_mismatch_error(reader.height()));
    }
    reader
        .context
        .api
        .balance_cache
        .insert_balance(KnownBalance {
            account,
            height,
            balance,
        });
    Ok(StatementResponse {
        account,
        from_height: heights.start,
        to_height: height.previous(),
        opening_balance,
        closing_balance: balance,
        total_credits,
        total_debits,
        entries,
        next_height: (height < heights.end).then_some(height),
        finalized_height: reader.height(),
    })
}

struct CsvExport {
    context: RequestContext,
    /// The totals of all pages so far, and the entries that are not yet encoded.
    statement: StatementResponse,
    end_height: Height,
    limit: usize,
    _permit: Permit,
}

impl CsvExport {
    fn build_response(mut self) -> ApiResult<Response> {
        let disposition = format!(
            "attachment; filename=\"statement-{}-{}-{}.csv\"",
            self.statement.account,
            self.statement.from_height,
            self.end_height.previous()
        );
        let first_chunk = self.drain_entries(self.statement.format_csv_opening())?;
        let later_chunks = stream::try_unfold(self, Self::read_chunk)
            .map_err(|ApiError(error)| std::io::Error::other(error));
        let body = build_streamed_response(stream::iter([Ok(first_chunk)]).chain(later_chunks));
        let headers = [
            (CONTENT_TYPE, "text/csv; charset=utf-8"),
            (CONTENT_DISPOSITION, &disposition),
        ];
        Ok((headers, body).into_response())
    }

    async fn read_chunk(mut self) -> ApiResult<Option<(Bytes, Self)>> {
        let Some(height) = self.statement.next_height else {
            return Ok(None);
        };
        let (context, account) = (self.context.clone(), self.statement.account);
        let scan = context.run_scan(height, move |reader| async move {
            // The cache may have evicted the previous page's balance while the client was reading.
            let balance = self.statement.closing_balance;
            self.context.api.balance_cache.insert_balance(KnownBalance {
                account,
                height,
                balance,
            });
            let (reader, latest) = reader.context.read_account(account)?;
            let page = scan_page(
                &reader,
                account,
                latest.balance,
                height..self.end_height,
                self.limit,
            )
            .await?;
            self.statement.append_page(page);
            Ok(Some((self.drain_entries(String::new())?, self)))
        });
        scan.await
    }

    /// Appends the pending entries to `csv`, and the closing row after the last page.
    fn drain_entries(&mut self, mut csv: String) -> ApiResult<Bytes> {
        csv += &self.statement.format_csv_entries();
        self.statement.entries = Vec::new();
        if self.statement.next_height.is_none() {
            csv += &self.statement.format_csv_closing();
        }
        self.context.reserve_response_bytes(csv.into_bytes())
    }
}
