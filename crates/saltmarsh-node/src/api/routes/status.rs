//! The validator's own state: status, health and metrics.

use axum::Json;
use axum::http::StatusCode;
use axum::response::Response;
use saltmarsh_api::{
    HealthResponse, IdentityQuery, IdentityResponse, ParticipationQuery, ParticipationResponse,
    ReadQuery, Readiness, RecentBlocksQuery, RecentBlocksResponse, StatusResponse, VersionRange,
    paths,
};
use saltmarsh_types::{Height, ProtocolVersion, ValidatorSet};

use super::extract::Query;
use crate::KeyDirectory;
use crate::api::error::ApiResult;
use crate::api::services::context::RequestContext;
use crate::api::services::history::ChainReader;
use crate::metrics::encode_metrics;
use crate::participation::list_participation;
use crate::state::NodeState;

const METRICS_CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// Returns the validator's position in the chain and its connections.
#[utoipa::path(get, path = paths::STATUS, params(ReadQuery),
    responses((status = 200, description = "The status", body = StatusResponse)))]
pub(super) async fn get_status(
    context: RequestContext,
    Query(query): Query<ReadQuery>,
) -> ApiResult<Json<StatusResponse>> {
    let reader = context.wait_for_height(query.min_height).await?;
    let (node, state) = (context.node(), reader.state());
    let (readiness, reason) = node.get_readiness();
    let status = node.status.lock().clone();
    let catch_up = *node.catch_up.lock();
    let available_ranges = reader.block_store().list_available_ranges();
    let latest_range = available_ranges
        .iter()
        .find(|range| range.contains(&state.height()));
    let mempool = node.services.mempool.get_statistics();
    Ok(Json(StatusResponse {
        network_id: *state.genesis().network_id(),
        validator: node.own_id,
        software_version: env!("CARGO_PKG_VERSION").to_owned(),
        readiness,
        reason,
        is_voting: node.is_voting(&status),
        epoch: state.validator_set().epoch(),
        view: status.view.unwrap_or(state.header().view),
        finalized_height: state.height(),
        finalized_digest: state.digest(),
        finalized_timestamp_ms: state.header().timestamp_ms,
        finalization_age_ms: node.get_finalization_age_ms(),
        first_available_height: latest_range.map_or(state.height().next(), |range| *range.start()),
        catch_up,
        follower: node.get_follower_report(),
        term: status.term,
        leader: status.leader.map(|leader| leader.validator),
        upcoming_leaders: status.leader.into_iter().collect(),
        validator_count: state.validator_set().validator_count() as u32,
        connected_peers: node.services.get_peer_positions().into_keys().collect(),
        key_digests: Some(KeyDirectory::new(&node.config.key_directory).list_key_digests()),
        pending_transfer_count: (mempool.ingress + mempool.forwarded).transfer_count as u64,
        total_transfer_count: Some(state.header().total_transfer_count),
    }))
}

/// Returns the latest blocks with the times at which they became final here.
#[utoipa::path(get, path = paths::RECENT_BLOCKS, params(RecentBlocksQuery),
    responses((status = 200, description = "At most 1,024 blocks", body = RecentBlocksResponse)))]
pub(super) async fn list_recent_blocks(
    context: RequestContext,
    Query(query): Query<RecentBlocksQuery>,
) -> ApiResult<Response> {
    let read_blocks = move |reader: &ChainReader| {
        let heights = query.from_height.unwrap_or_default()..=reader.height();
        let mut blocks = Vec::from(reader.context.node().recent_blocks.lock().clone());
        blocks.retain(|block| heights.contains(&block.height));
        reader.context.build_json_response(&RecentBlocksResponse {
            blocks,
            finalized_height: reader.height(),
        })
    };
    context.read_history(query.min_height, read_blocks).await
}

/// Returns which members of the current validator set are connected, vote and lead, and which terms
/// failed.
#[utoipa::path(get, path = paths::PARTICIPATION, params(ParticipationQuery),
    responses((status = 200, description = "Every member", body = ParticipationResponse)))]
pub(super) async fn get_participation(
    context: RequestContext,
    Query(query): Query<ParticipationQuery>,
) -> ApiResult<Response> {
    if query.allow_unconfirmed == Some(true)
        && query.min_height.is_none()
        && context.node().get_snapshot().is_none()
    {
        let job_context = context.clone();
        let read_members = move || {
            let node = job_context.node();
            let state = node.services.ledger.get_state();
            job_context.build_json_response(&build_participation(node, state.validator_set(), None))
        };
        return context.run_task(true, read_members).await;
    }
    let read_members = |reader: &ChainReader| {
        let (node, validator_set) = (reader.context.node(), reader.state().validator_set());
        let response = build_participation(node, validator_set, Some(reader.height()));
        reader.context.build_json_response(&response)
    };
    context.read_history(query.min_height, read_members).await
}

/// Without a `finalized_height`, the response shows no position in the chain (P4).
fn build_participation(
    node: &NodeState,
    validator_set: &ValidatorSet,
    finalized_height: Option<Height>,
) -> ParticipationResponse {
    let status = finalized_height
        .map(|_| node.status.lock().clone())
        .unwrap_or_default();
    ParticipationResponse {
        validator: Some(node.own_id),
        quorum: validator_set.quorum() as u32,
        protocol_version: validator_set.protocol_version().0,
        max_clock_skew_ms: validator_set.parameters().max_clock_skew_ms,
        term: status.term,
        leader: status.leader.map(|leader| leader.validator),
        failed_terms: status
            .term_history
            .list_failed_terms(validator_set, node.own_id),
        validators: list_participation(node, validator_set),
        finalized_height,
    }
}

/// Succeeds while the process serves requests.
#[utoipa::path(get, path = paths::LIVENESS, security(()),
    responses((status = 200, description = "The validator's state", body = HealthResponse)))]
pub(super) async fn get_liveness(context: RequestContext) -> Json<HealthResponse> {
    let (readiness, reason) = context.node().get_readiness();
    let finalized_height = context
        .node()
        .get_snapshot()
        .map(|snapshot| snapshot.height());
    Json(HealthResponse {
        readiness,
        reason,
        finalized_height,
    })
}

/// Succeeds while the validator accepts batches and blocks become final.
#[utoipa::path(get, path = paths::READINESS, security(()), responses(
    (status = 200, description = "Ready", body = HealthResponse),
    (status = 503, description = "Not ready, with the reason", body = HealthResponse)))]
pub(super) async fn get_readiness(context: RequestContext) -> (StatusCode, Json<HealthResponse>) {
    let health = get_liveness(context).await;
    match health.readiness {
        Readiness::Ready => (StatusCode::OK, health),
        _ => (StatusCode::SERVICE_UNAVAILABLE, health),
    }
}

/// Returns the network, ID and keys with which the process runs, also before it is a member.
#[utoipa::path(get, path = paths::IDENTITY, security(()), params(IdentityQuery),
    responses((status = 200, description = "The identity", body = IdentityResponse)))]
pub(super) async fn get_identity(
    context: RequestContext,
    Query(query): Query<IdentityQuery>,
) -> ApiResult<Json<IdentityResponse>> {
    let api = context.api.clone();
    let sign_address = move || {
        Ok(query.nonce.and_then(|nonce| {
            api.address_signer
                .sign_address(&api.node, &nonce, query.key_digest)
        }))
    };
    let address_proof = context
        .run_task(query.nonce.is_some(), sign_address)
        .await?;
    let node = context.node();
    let monitor = node.monitor.lock().clone();
    let state = node.services.ledger.get_state();
    let next_validator_id = state.validator_set().fields().next_validator_id;
    Ok(Json(IdentityResponse {
        address_proof,
        network_id: *node.services.genesis.network_id(),
        validator: node.own_id,
        key_digests: monitor.key_digests,
        is_wal_lost: Some(monitor.has_foreign_key || node.status.lock().is_wal_lost),
        initial_peer_epoch: Some(node.initial_peer_epoch),
        was_admitted: node.follower.is_none() && node.own_id < next_validator_id,
        protocol_versions: VersionRange {
            min: ProtocolVersion::get_supported_range().start().0,
            max: ProtocolVersion::get_supported_range().end().0,
        },
    }))
}

/// The answer to a scrape while the tokens file is invalid. `/health/ready` shows it to anyone too.
const INVALID_TOKENS_METRICS: &str = "# TYPE saltmarsh_api_credentials_invalid gauge\n\
    saltmarsh_api_credentials_invalid 1\n# EOF\n";

/// Returns the Prometheus metrics. It needs the scope `metrics` or `operator`.
#[utoipa::path(get, path = paths::METRICS, responses((status = 200, description = "The metrics",
    body = String, content_type = "application/openmetrics-text")))]
pub(super) async fn get_metrics(context: RequestContext) -> ApiResult<Response> {
    if context.access.is_none() {
        return context.build_response(METRICS_CONTENT_TYPE, INVALID_TOKENS_METRICS.into());
    }
    context.authorize_metrics()?;
    let node = context.api.node.clone();
    let text = context
        .run_task(true, move || Ok(encode_metrics(&node)))
        .await?;
    context.build_response(METRICS_CONTENT_TYPE, text.into_bytes())
}
