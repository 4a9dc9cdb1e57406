//! Reads of the finalized ledger state, which is in memory.

use axum::Json;
use axum::response::Response;
use saltmarsh_api::{
    AccountRangeJson, AccountResponse, AuthorityQuery, AuthorityResponse, ErrorCode,
    MAX_PAGE_ENTRIES, OwnerRange, OwnersQuery, OwnersResponse, ParticipantResponse, ReadQuery,
    ReferenceLogResponse, SupplyResponse, paths,
};
use saltmarsh_types::{AccountId, ParticipantId};

use super::extract::{Path, Query};
use crate::api::error::{ApiError, ApiResult, check_range};
use crate::api::services::context::RequestContext;
use crate::api::services::history::{ChainReader, authorize_signer, require_account};

/// Returns an account's owner and balance.
#[utoipa::path(get, path = paths::ACCOUNT, params(("account" = u64, Path), ReadQuery),
    responses((status = 200, description = "The account", body = AccountResponse)))]
pub(super) async fn get_account(
    context: RequestContext,
    Path(account): Path<AccountId>,
    Query(query): Query<ReadQuery>,
) -> ApiResult<Json<AccountResponse>> {
    context.wait_for_height(query.min_height).await?;
    let (_, state) = context.read_account(account)?;
    Ok(Json(AccountResponse {
        account,
        owner: state.owner,
        balance: state.balance,
        held_amount: state.held_amount,
        status: state.restrictions.status,
        is_frozen: state.restrictions.is_frozen,
        finalized_height: state.height,
    }))
}

/// Returns the institutions that own a range of accounts. Every participant may read it.
#[utoipa::path(get, path = paths::OWNERS, params(OwnersQuery),
    responses((status = 200, description = "The owners", body = OwnersResponse)))]
pub(super) async fn list_owners(
    context: RequestContext,
    Query(query): Query<OwnersQuery>,
) -> ApiResult<Response> {
    context
        .read_history(query.min_height, move |reader| read_owners(reader, query))
        .await
}

fn read_owners(reader: &ChainReader, query: OwnersQuery) -> ApiResult<Response> {
    let first = query.first_account;
    let last = query.last_account.unwrap_or(first);
    check_range("first_account", first.0.into(), 0, last.0.into())?;
    require_account(reader, last)?;
    let (state, ranges) = (reader.state(), reader.state().account_ranges());
    let first_index = ranges.partition_point(|range| range.first_account <= first) - 1;
    let ranges = ranges[first_index..]
        .iter()
        .take_while(|range| range.first_account <= last)
        .take(MAX_PAGE_ENTRIES as usize)
        .map(|range| {
            let first_account = range.first_account.max(first);
            let end = (range.first_account.0 + range.account_count).min(last.0 + 1);
            OwnerRange {
                first_account,
                account_count: end - first_account.0,
                owner: range.owner,
                name: state
                    .get_participant(range.owner)
                    .expect("an owner is registered")
                    .name
                    .clone(),
            }
        });
    reader.context.build_json_response(&OwnersResponse {
        ranges: ranges.collect(),
        finalized_height: reader.height(),
    })
}

/// Returns a participant's name, keys, suspension and accounts.
#[utoipa::path(get, path = paths::PARTICIPANT, params(("participant" = u64, Path), ReadQuery),
    responses((status = 200, description = "The participant", body = ParticipantResponse)))]
pub(super) async fn get_participant(
    context: RequestContext,
    Path(participant): Path<ParticipantId>,
    Query(query): Query<ReadQuery>,
) -> ApiResult<Response> {
    context.authorize_participant(participant)?;
    context
        .read_history(query.min_height, move |reader| {
            read_participant(reader, participant)
        })
        .await
}

fn read_participant(reader: &ChainReader, participant: ParticipantId) -> ApiResult<Response> {
    let entry = reader.state().get_participant(participant).ok_or_else(|| {
        ApiError::new(
            ErrorCode::ParticipantNotFound,
            format!("participant {participant} is not registered"),
        )
    })?;
    let ranges = reader.state().account_ranges().iter();
    let accounts = ranges
        .filter(|range| range.owner == participant)
        .map(|range| AccountRangeJson {
            first_account: range.first_account,
            account_count: range.account_count,
        });
    let suspension = reader.state().get_suspension_state(participant);
    reader.context.build_json_response(&ParticipantResponse {
        participant,
        name: entry.name.clone(),
        public_key: entry.public_key.clone(),
        offline_key: suspension.offline_key,
        suspension_height: suspension.suspension_height,
        accounts: accounts.collect(),
        finalized_height: reader.height(),
    })
}

/// Returns the length of the reference log of a participant or of the authority.
#[utoipa::path(get, path = paths::REFERENCE_LOG, params(("participant" = u64, Path), ReadQuery),
    responses((status = 200, description = "The end of the log", body = ReferenceLogResponse)))]
pub(super) async fn get_reference_log(
    context: RequestContext,
    Path(participant): Path<ParticipantId>,
    Query(query): Query<ReadQuery>,
) -> ApiResult<Json<ReferenceLogResponse>> {
    let reader = context.wait_for_height(query.min_height).await?;
    authorize_signer(&reader, participant)?;
    let log = reader.state().get_reference_log(participant);
    Ok(Json(ReferenceLogResponse {
        reference_count: log.end.reference_count,
        last_height: log.end.height,
        is_guard_required: log.is_guard_required,
        finalized_height: reader.height(),
    }))
}

/// Returns the authority's keys and threshold, and optionally the batch that executed a proposal.
#[utoipa::path(get, path = paths::AUTHORITY, params(AuthorityQuery),
    responses((status = 200, description = "The authority", body = AuthorityResponse)))]
pub(super) async fn get_authority(
    context: RequestContext,
    Query(query): Query<AuthorityQuery>,
) -> ApiResult<Response> {
    if query.proposal_digest.is_some() {
        // Whoever guesses an issuance can compute its digest.
        context.authorize_participant(ParticipantId::AUTHORITY)?;
    }
    let reader = context.wait_for_height(query.min_height).await?;
    let state = reader.state().authority_state();
    context.build_json_response(&AuthorityResponse {
        threshold: state.authority().threshold(),
        keys: state.authority().keys().to_vec(),
        authority_revision: state.revision(),
        proposal_batch_id: query
            .proposal_digest
            .and_then(|digest| state.find_proposal_batch(&digest)),
        finalized_height: reader.height(),
    })
}

/// Returns the money supply and the numbers of accounts and participants.
#[utoipa::path(get, path = paths::SUPPLY, params(ReadQuery),
    responses((status = 200, description = "The totals", body = SupplyResponse)))]
pub(super) async fn get_supply(
    context: RequestContext,
    Query(query): Query<ReadQuery>,
) -> ApiResult<Json<SupplyResponse>> {
    let reader = context.wait_for_height(query.min_height).await?;
    let (state, supply) = (reader.state(), reader.state().supply());
    Ok(Json(SupplyResponse {
        issued: supply.issued,
        redeemed: supply.redeemed,
        total: supply.get_total(),
        account_count: state.account_count(),
        participant_count: state.participants().len() as u32,
        finalized_height: state.height(),
    }))
}
