//! Reads of the genesis, the validator sets and the evidence against their members.

use std::ops::Range;

use axum::Json;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use saltmarsh_api::{
    BINARY_CONTENT_TYPE, EvidenceEntry, EvidenceResponse, GenesisResponse, NetworkResponse,
    ReadQuery, ValidatorsQuery, ValidatorsResponse, paths,
};
use saltmarsh_types::{Encode, Epoch, EvidenceFile, Genesis, TransitionChainWriter};

use super::extract::{Binary, Path, Query};
use super::streaming::build_streamed_response;
use crate::api::error::{ApiError, ApiResult};
use crate::api::services::context::RequestContext;
use crate::api::services::history::ChainReader;

/// The transition chain has no size limit, so it is sent in chunks of about this size.
const TRANSITION_CHUNK_BYTES: usize = 1 << 20;

/// Returns the network's ID, currency and parameters.
#[utoipa::path(get, path = paths::NETWORK, params(ReadQuery),
    responses((status = 200, description = "The network", body = NetworkResponse)))]
pub(super) async fn get_network(
    context: RequestContext,
    Query(query): Query<ReadQuery>,
) -> ApiResult<Json<NetworkResponse>> {
    let reader = context.wait_for_height(query.min_height).await?;
    Ok(Json(NetworkResponse::new(
        reader.state().genesis(),
        reader.state().validator_set(),
        reader.height(),
    )))
}

/// Returns the genesis.
#[utoipa::path(get, path = paths::GENESIS, params(ReadQuery),
    responses((status = 200, description = "The genesis", body = GenesisResponse)))]
pub(super) async fn get_genesis(
    context: RequestContext,
    Query(query): Query<ReadQuery>,
) -> ApiResult<Response> {
    let read_genesis = |reader: &ChainReader| {
        reader.context.build_json_response(&GenesisResponse {
            genesis: Genesis::clone(reader.state().genesis()),
            finalized_height: reader.height(),
        })
    };
    context.read_history(query.min_height, read_genesis).await
}

/// Returns the validator set of an epoch.
#[utoipa::path(get, path = paths::VALIDATORS, params(ValidatorsQuery),
    responses((status = 200, description = "The validator set", body = ValidatorsResponse)))]
pub(super) async fn get_validators(
    context: RequestContext,
    Query(query): Query<ValidatorsQuery>,
) -> ApiResult<Response> {
    let read_set = move |reader: &ChainReader| {
        let epoch = query
            .epoch
            .unwrap_or(reader.state().validator_set().epoch());
        reader.context.build_json_response(&ValidatorsResponse {
            validators: reader.get_validator_set(epoch)?,
            finalized_height: reader.height(),
        })
    };
    context.read_history(query.min_height, read_set).await
}

/// Returns the genesis and every transition between epochs.
#[utoipa::path(get, path = paths::TRANSITIONS, params(ReadQuery),
    responses((status = 200, description = "A transition chain file",
        body = Binary, content_type = "application/octet-stream")))]
pub(super) async fn get_transition_chain(
    context: RequestContext,
    Query(query): Query<ReadQuery>,
) -> ApiResult<Response> {
    let start_export = |reader: ChainReader| async move {
        let epoch_count = reader.state().validator_set().epoch().0;
        let last_epoch = epoch_count.checked_sub(1).map(Epoch);
        let last_transition = last_epoch
            .map(|epoch| reader.get_transition(epoch))
            .transpose()?;
        let (writer, mut prefix) = (TransitionChainWriter::new(last_transition), Vec::new());
        writer.write_prefix(&mut prefix, reader.state().genesis(), epoch_count as usize);
        ChainExport {
            writer,
            epochs: 0..epoch_count,
        }
        .encode_chunk(reader, prefix)
        .await
    };
    let (first_chunk, export) = context
        .run_history_job(query.min_height, true, start_export)
        .await?;
    let headers = [(CONTENT_TYPE, BINARY_CONTENT_TYPE)];
    if export.epochs.is_empty() {
        return Ok((headers, first_chunk).into_response());
    }
    let later_chunks = stream::try_unfold(export, move |export| export.read_chunk(context.clone()));
    let chunks = stream::iter([Ok(first_chunk)]).chain(later_chunks);
    Ok((
        headers,
        build_streamed_response(chunks.map_err(|ApiError(error)| error)),
    )
        .into_response())
}

struct ChainExport {
    writer: TransitionChainWriter,
    /// The epochs whose transitions are not yet encoded.
    epochs: Range<u64>,
}

impl ChainExport {
    async fn read_chunk(self, context: RequestContext) -> ApiResult<Option<(Bytes, Self)>> {
        if self.epochs.is_empty() {
            return Ok(None);
        }
        let encode = |reader| self.encode_chunk(reader, Vec::new());
        context.run_history_job(None, true, encode).await.map(Some)
    }

    async fn encode_chunk(
        mut self,
        reader: ChainReader,
        mut chunk: Vec<u8>,
    ) -> ApiResult<(Bytes, Self)> {
        while chunk.len() < TRANSITION_CHUNK_BYTES
            && let Some(epoch) = self.epochs.next().map(Epoch)
        {
            let (previous, transition) = (
                reader.get_validator_set(epoch)?,
                reader.get_transition(epoch)?,
            );
            self.writer
                .write_transition(&mut chunk, &previous, &transition);
            tokio::task::yield_now().await;
        }
        Ok((reader.context.reserve_response_bytes(chunk)?, self))
    }
}

/// Returns the transition that ends an epoch. It needs no access token.
#[utoipa::path(get, path = paths::TRANSITION, security(()), params(("epoch" = u64, Path), ReadQuery),
    responses((status = 200, description = "A finalization and the next validator set",
        body = Binary, content_type = "application/octet-stream")))]
pub(super) async fn get_transition(
    context: RequestContext,
    Path(epoch): Path<Epoch>,
    Query(query): Query<ReadQuery>,
) -> ApiResult<Response> {
    let read_transition = move |reader: &ChainReader| {
        let (context, transition) = (&reader.context, reader.get_transition(epoch)?);
        if context.access.is_some() {
            return context.build_binary_response(&transition);
        }
        let reserve_bytes = |encoding| context.reserve_response_bytes(encoding);
        let transitions = &context.api.public_transitions;
        let body = transitions.share_body(epoch, transition.to_bytes(), reserve_bytes)?;
        Ok(([(CONTENT_TYPE, BINARY_CONTENT_TYPE)], body).into_response())
    };
    context
        .read_history(query.min_height, read_transition)
        .await
}

/// Returns the conflicting votes that this validator has seen.
#[utoipa::path(get, path = paths::EVIDENCE, params(ReadQuery),
    responses((status = 200, description = "The evidence", body = EvidenceResponse)))]
pub(super) async fn list_evidence(
    context: RequestContext,
    Query(query): Query<ReadQuery>,
) -> ApiResult<Response> {
    context.read_history(query.min_height, read_evidence).await
}

fn read_evidence(reader: &ChainReader) -> ApiResult<Response> {
    let mut entries = Vec::new();
    for evidence in reader.context.node().services.evidence.list_evidence() {
        let vote = evidence.first.vote;
        if vote.epoch > reader.state().validator_set().epoch() {
            continue;
        }
        let validators = reader.get_validator_set(vote.epoch)?;
        // A restart can have reversed the set of the votes, and given their index to another validator.
        let Ok(member) = evidence.verify(&validators) else {
            continue;
        };
        entries.push(EvidenceEntry {
            validator: member.id,
            epoch: vote.epoch,
            view: vote.view,
            file: EvidenceFile(evidence).to_bytes().into(),
        });
    }
    reader.context.build_json_response(&EvidenceResponse {
        evidence: entries,
        finalized_height: reader.height(),
    })
}
