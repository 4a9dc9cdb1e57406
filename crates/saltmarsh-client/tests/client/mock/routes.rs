//! The HTTP handlers of a mock validator.

use std::future::pending;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, Bytes};
use axum::extract::{Path, Query, Request};
use axum::http::{HeaderMap, StatusCode, Uri};
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Json, Router};
use futures_util::stream;
use saltmarsh_api::*;
use saltmarsh_types::{
    AccountId, Batch, BatchId, BatchKey, ClaimedReceipts, Decode, Encode, Height, Outcome,
    ParticipantId, Proof, ReceiptSubject,
};

use super::{Behavior, MockValidator, OPENED_ACCOUNT, OPENED_ACCOUNT_OWNER};

type Validator = axum::extract::State<Arc<MockValidator>>;

const FEED_PAGE_ENTRIES: usize = 7;
const RETRY_AFTER_MS: u64 = 300;

pub(super) fn build_router(validator: Arc<MockValidator>) -> Router {
    Router::new()
        .route(paths::BATCHES, post(submit_batch))
        .route(paths::BATCH_STREAM, post(super::stream::submit_stream))
        .route(paths::BATCH, get(get_batch))
        .route(paths::ACCOUNT, get(get_account))
        .route(paths::STATEMENT, get(get_statement))
        .route(paths::NETWORK, get(get_network))
        .route(paths::STATUS, get(get_status))
        .route(paths::SUPPLY, get(get_supply))
        .route(paths::PARTICIPANT, get(get_participant))
        .route(paths::OWNERS, get(list_owners))
        .route(paths::AUTHORITY, get(get_authority))
        .route(paths::BLOCK, get(get_block))
        .route(paths::BLOCK_PROOF, get(prove_block))
        .route(paths::FEED, get(get_feed))
        .route(paths::FINALIZATION, get(get_finalization))
        .route(paths::TRANSITION, get(get_transition))
        .route(paths::RESTARTS, get(get_restart_history))
        .route(paths::TRANSFER_PROOF, get(prove_transfer))
        .route(paths::BATCH_PROOF, get(prove_batch))
        .route(paths::BUNDLE_PROOF, post(prove_bundle))
        .route(paths::IDENTITY, get(super::identity::get_identity))
        .route(paths::READINESS, get(get_readiness))
        .layer(middleware::from_fn_with_state(
            validator.clone(),
            inject_faults,
        ))
        .with_state(validator)
}

impl MockValidator {
    pub(super) fn get_behavior(&self) -> Behavior {
        *self.behavior.lock()
    }

    /// Delays, loses or fails one message to or from this validator.
    async fn transmit_message(&self) -> io::Result<()> {
        match self.get_behavior() {
            Behavior::Silent => pending().await,
            Behavior::Reset => return Err(io::ErrorKind::ConnectionReset.into()),
            _ if self.round_trip.is_zero() => {}
            _ => tokio::time::sleep(self.round_trip / 2).await,
        }
        Ok(())
    }

    /// Waits as a real validator does, if the behavior is [`Behavior::WaitForMinHeight`].
    async fn wait_for_min_height(&self, uri: &Uri) -> Result<(), ErrorCode> {
        let query = Query::<ReadQuery>::try_from_uri(uri).ok();
        let min_height = query.and_then(|query| query.min_height);
        let wait_for_block = async {
            while self.get_behavior() == Behavior::WaitForMinHeight
                && Some(self.ledger.state().get_height()) < min_height
            {
                tokio::time::sleep(Duration::from_millis(1)).await;
            }
        };
        let timeout = Duration::from_millis(MIN_HEIGHT_WAIT_MS);
        let result = tokio::time::timeout(timeout, wait_for_block).await;
        result.map_err(|_| ErrorCode::HeightNotReached)
    }

    pub(super) fn build_error(&self, code: ErrorCode) -> ErrorResponse {
        ErrorResponse {
            retry_after_ms: (code == ErrorCode::Overloaded).then_some(RETRY_AFTER_MS),
            finalized_height: self.ledger.state().get_height().into(),
            ..ErrorResponse::new(code, "mock")
        }
    }

    pub(super) fn admit_batch(self: &Arc<Self>, batch: Batch) {
        match self.get_behavior() {
            Behavior::DropBatches
            | Behavior::WithholdAcknowledgements
            | Behavior::WithholdCertificates
            | Behavior::Isolated
            | Behavior::SubstituteBatch
            | Behavior::FalseExpiry => {}
            Behavior::DelayBatches(delay_ms) => {
                let validator = self.clone();
                tokio::spawn(async move {
                    tokio::time::sleep(Duration::from_millis(delay_ms)).await;
                    validator.ledger.insert_batch(batch, validator.index);
                });
            }
            _ => self.ledger.insert_batch(batch, self.index),
        }
    }

    pub(super) fn find_refusal(&self, uri: &Uri) -> Option<ErrorCode> {
        let path = uri.path();
        if path == paths::BATCH_STREAM {
            // Other refusals are frames of the stream.
            return match self.get_behavior() {
                _ if *self.lacks_stream_route.lock() => Some(ErrorCode::NotFound),
                Behavior::Refuse(code @ (ErrorCode::Unauthenticated | ErrorCode::NotReady)) => {
                    Some(code)
                }
                _ => None,
            };
        }
        let code = match self.get_behavior() {
            Behavior::Refuse(code) if ![paths::READINESS, paths::IDENTITY].contains(&path) => code,
            Behavior::WithholdTransitions if path.starts_with(paths::TRANSITIONS) => {
                ErrorCode::EpochNotFound
            }
            Behavior::LoseArchive if path.starts_with("/v1/proofs/blocks/") => {
                ErrorCode::HistoryUnavailable
            }
            Behavior::HideLaterBlocks if path == paths::BATCHES => ErrorCode::InvalidSignature,
            Behavior::PruneBelow(height) if path == paths::FEED => {
                let query = Query::<FeedQuery>::try_from_uri(uri).unwrap();
                (query.cursor?.position.height.0 < height).then_some(ErrorCode::HistoryPruned)?
            }
            _ => return None,
        };
        // A validator that lacks an account, or refuses a signature, still states its height.
        let is_about_content = matches!(
            code,
            ErrorCode::InvalidSignature | ErrorCode::AccountNotFound
        );
        (!is_about_content
            || ![paths::NETWORK, "/v1/finalizations/"]
                .iter()
                .any(|route| path.starts_with(route)))
        .then_some(code)
    }

    /// Returns the finalized height that this validator states.
    fn get_stated_height(&self, actual: Height) -> Height {
        match self.get_behavior() {
            Behavior::HideLaterBlocks => Height(1),
            _ => actual,
        }
    }

    /// Returns the batch that this validator describes when asked about `key`.
    fn select_key(&self, key: BatchKey) -> BatchKey {
        if self.get_behavior() != Behavior::SubstituteBatch {
            return key;
        }
        let first = self.ledger.state().list_entries()[0];
        BatchKey {
            id: first.batch_id,
            participant: first.participant,
        }
    }

    fn build_proof(&self, requests: &[ClaimRequest], query: ProofQuery) -> Vec<u8> {
        let state = self.ledger.state();
        let certified_height = query.certified_height.unwrap_or(match self.get_behavior() {
            Behavior::StaleProof(height) => Height(height),
            _ => state.get_height(),
        });
        let claims = state.build_claims(certified_height, requests);
        match query.certified_height {
            Some(_) => claims.to_bytes(),
            None => Proof {
                finalization: state.finalizations[&certified_height].clone(),
                claims,
            }
            .to_bytes(),
        }
    }

    fn encode_finalization(&self, height: Height) -> Option<Vec<u8>> {
        let (state, behavior) = (self.ledger.state(), self.get_behavior());
        let height = match behavior {
            Behavior::PruneFinalizations | Behavior::OutdatedFeedCertificate => state.get_height(),
            _ => height,
        };
        let mut encoding = state.finalizations.get(&height)?.to_bytes();
        *encoding.last_mut().unwrap() ^= u8::from(behavior == Behavior::ForgeCertificate);
        Some(encoding)
    }

    /// Returns the bytes that follow the JSON of `response`.
    pub(super) fn build_attachment(
        &self,
        response: &BatchResponse,
        headers: &HeaderMap,
    ) -> Vec<u8> {
        let (BatchStatus::Final(execution), Some(session_id), false) = (
            &response.status,
            headers.get(CERTIFICATE_SESSION_HEADER),
            response.claims.is_empty() || self.get_behavior() == Behavior::OmitAttachments,
        ) else {
            return Vec::new();
        };
        let mut attachment = vec![b'\n'];
        let delivery = (session_id.to_str().unwrap().into(), execution.height.0);
        if self.get_behavior() != Behavior::WithholdCertificates
            && self.attachments.lock().insert(delivery)
        {
            attachment.extend(self.encode_finalization(execution.height).unwrap());
        }
        attachment
    }

    pub(super) async fn wait_for_status(
        &self,
        key: BatchKey,
        include_claims: bool,
    ) -> BatchResponse {
        let (key, behavior) = (self.select_key(key), self.get_behavior());
        let mut execution = match behavior {
            Behavior::FalseExpiry => None,
            Behavior::WithholdAcknowledgements => pending().await,
            Behavior::AnnounceNextBlock => {
                let height = self.ledger.state().get_height().next();
                let execution = Execution {
                    digest: Default::default(),
                    height,
                    timestamp_ms: 0,
                    first_index: 0,
                    outcomes: Vec::new(),
                };
                return BatchResponse {
                    status: BatchStatus::Final(execution),
                    claims: Bytes::new(),
                    finalized_height: height,
                };
            }
            _ => self.ledger.wait_for_batch(key).await,
        };
        let state = self.ledger.state();
        let mut claims = Bytes::new();
        if let Some(execution) = &mut execution {
            if include_claims && behavior != Behavior::OmitClaims {
                claims = state
                    .build_claims(execution.height, &[ClaimRequest::for_batch(key)])
                    .to_bytes()
                    .into();
            }
            if behavior == Behavior::FalseOutcome {
                execution.outcomes.fill(Outcome::InsufficientFunds);
            }
        }
        BatchResponse {
            status: execution.map_or(BatchStatus::Expired, BatchStatus::Final),
            claims,
            finalized_height: state.get_height(),
        }
    }
}

async fn inject_faults(
    validator: Validator,
    request: Request,
    next: Next,
) -> Result<Response, Body> {
    let reset_stream = |error| Body::from_stream(stream::iter([io::Result::<Bytes>::Err(error)]));
    if let Some(authorization) = request.headers().get("authorization") {
        validator
            .authorizations
            .lock()
            .insert(authorization.to_str().unwrap().to_owned());
    }
    validator.transmit_message().await.map_err(reset_stream)?;
    let timeout_code = validator.wait_for_min_height(request.uri()).await.err();
    let height = validator.ledger.state().get_height();
    let refusal = timeout_code.or(validator.find_refusal(request.uri()));
    let mut response = match (validator.get_behavior(), refusal) {
        (_, Some(code)) => {
            let body = validator.build_error(code);
            (
                StatusCode::from_u16(code.http_status()).unwrap(),
                Json(body),
            )
                .into_response()
        }
        (Behavior::ProxyUnavailable(body), _) => {
            (StatusCode::SERVICE_UNAVAILABLE, body).into_response()
        }
        (Behavior::ProxyRateLimit(delay), _) => {
            (StatusCode::TOO_MANY_REQUESTS, [("retry-after", delay)]).into_response()
        }
        (Behavior::ContinueSearch(count @ 1..), _) if request.uri().path() == paths::FEED => {
            *validator.behavior.lock() = Behavior::ContinueSearch(count - 1);
            let message = "the search reached its work limit; repeat the request to continue it";
            let body = saltmarsh_api::ErrorResponse::new(ErrorCode::HistoryUnavailable, message);
            (StatusCode::SERVICE_UNAVAILABLE, Json(body)).into_response()
        }
        (Behavior::BadGateway, _) => StatusCode::BAD_GATEWAY.into_response(),
        (Behavior::LoseResponse, _) if request.uri().path() == paths::BATCHES => {
            next.run(request).await;
            *validator.behavior.lock() = Behavior::Refuse(ErrorCode::Unauthenticated);
            StatusCode::BAD_GATEWAY.into_response()
        }
        (Behavior::Isolated, _) if request.uri().path() == paths::BATCHES => {
            ([(READINESS_HEADER, "stalled")], next.run(request).await).into_response()
        }
        _ => next.run(request).await,
    };
    response
        .headers_mut()
        .insert(FINALIZED_HEIGHT_HEADER, height.0.into());
    if let Some(incarnation) = *validator.incarnation.lock() {
        let value = incarnation.to_string().parse().unwrap();
        response
            .headers_mut()
            .insert("saltmarsh-incarnation", value);
    }
    validator.transmit_message().await.map_err(reset_stream)?;
    Ok(response)
}

fn stream_status(
    validator: Arc<MockValidator>,
    key: BatchKey,
    include_claims: Option<bool>,
    headers: HeaderMap,
) -> Body {
    Body::from_stream(stream::once(async move {
        let response = validator
            .wait_for_status(key, include_claims == Some(true))
            .await;
        let mut body = serde_json::to_vec(&response).unwrap();
        body.extend(validator.build_attachment(&response, &headers));
        validator.transmit_message().await.map(|()| body)
    }))
}

async fn submit_batch(
    validator: Validator,
    query: Query<SubmitQuery>,
    headers: HeaderMap,
    body: Bytes,
) -> Body {
    let batch = Batch::from_bytes(body).unwrap();
    let key = batch.key();
    validator.admit_batch(batch);
    stream_status(validator.0, key, query.include_claims, headers)
}

async fn get_batch(
    validator: Validator,
    Path((participant, id)): Path<(ParticipantId, BatchId)>,
    query: Query<BatchQuery>,
    headers: HeaderMap,
) -> Body {
    stream_status(
        validator.0,
        BatchKey { id, participant },
        query.include_claims,
        headers,
    )
}

/// An account's balance is the sum of its credits.
async fn get_account(
    validator: Validator,
    Path(account): Path<AccountId>,
) -> Json<AccountResponse> {
    let state = validator.ledger.state();
    let credits = state
        .list_entries()
        .into_iter()
        .filter(|entry| entry.payee == account);
    let balance = credits.map(|entry| entry.amount).sum();
    let (balance, finalized_height) = match validator.get_behavior() {
        Behavior::FalseHeight(height) => (u64::MAX, Height(height)),
        Behavior::FalseState => (u64::MAX, state.get_height()),
        Behavior::HideLaterBlocks => (u64::MAX, Height(1)),
        Behavior::MisdatedBalance(height) => (balance, Height(height)),
        _ => (balance, state.get_height()),
    };
    Json(AccountResponse {
        held_amount: 0,
        status: Default::default(),
        is_frozen: false,
        account,
        owner: ParticipantId(0),
        balance,
        finalized_height,
    })
}

/// Each page ends with the first block that credits the account.
async fn get_statement(
    validator: Validator,
    Path(account): Path<AccountId>,
    query: Query<StatementQuery>,
) -> Json<StatementResponse> {
    let state = validator.ledger.state();
    let finalized_height = validator.get_stated_height(state.get_height());
    let (from_height, last_height) = (
        query.from_height.unwrap_or_default(),
        query.to_height.unwrap_or(finalized_height),
    );
    let credits = state
        .list_entries()
        .into_iter()
        .filter(|entry| entry.payee == account && entry.cursor.height <= finalized_height);
    let (earlier, mut entries): (Vec<_>, Vec<_>) = credits
        .scan(0, |balance, transfer| {
            *balance += transfer.amount;
            Some(StatementEntry {
                transfer,
                balance: *balance,
            })
        })
        .partition(|entry| entry.transfer.cursor.height < from_height);
    let to_height = entries
        .first()
        .map_or(last_height, |entry| entry.transfer.cursor.height);
    entries.retain(|entry| entry.transfer.cursor.height == to_height);
    entries.retain(|_| validator.get_behavior() != Behavior::FalseState);
    let opening_balance = earlier.last().map_or(0, |entry| entry.balance);
    let closing_balance = entries
        .last()
        .map_or(opening_balance, |entry| entry.balance);
    Json(StatementResponse {
        account,
        from_height,
        to_height,
        opening_balance,
        closing_balance: closing_balance
            + u64::from(validator.get_behavior() == Behavior::FalseStatement),
        total_credits: (closing_balance - opening_balance).into(),
        total_debits: 0,
        entries,
        next_height: (to_height < last_height).then_some(to_height.next()),
        finalized_height,
    })
}

async fn get_network(validator: Validator) -> Json<NetworkResponse> {
    let state = validator.ledger.state();
    let height = match validator.get_behavior() {
        Behavior::FalseHeight(height) => Height(height),
        _ => validator.get_stated_height(state.get_height()),
    };
    Json(NetworkResponse::new(
        state.chain.transitions.genesis(),
        state.chain.validators(),
        height,
    ))
}

async fn get_status(validator: Validator) -> Json<serde_json::Value> {
    let state = validator.ledger.state();
    let (block, members) = (state.chain.last_block(), state.chain.validators());
    let first_height = match validator.get_behavior() {
        Behavior::PruneBelow(height) => height,
        _ => 0,
    };
    Json(serde_json::json!({
        "network_id": members.network_id(), "validator": validator.index, "software_version": "mock",
        "readiness": Readiness::Ready, "is_voting": true, "epoch": members.epoch(),
        "view": block.header.view, "finalized_height": block.header.height,
        "finalized_digest": block.digest, "finalized_timestamp_ms": block.header.timestamp_ms,
        "first_available_height": first_height, "upcoming_leaders": [], "connected_peers": [],
        "validator_count": members.validator_count(), "pending_transfer_count": 0,
    }))
}

async fn get_supply(validator: Validator) -> Json<SupplyResponse> {
    Json(SupplyResponse {
        issued: 0,
        redeemed: 0,
        total: 0,
        account_count: match validator.get_behavior() {
            Behavior::FalseState => 1,
            _ => 1_000_000,
        },
        participant_count: 100,
        finalized_height: validator.get_stated_height(validator.ledger.state().get_height()),
    })
}

/// Describes only [`OPENED_ACCOUNT_OWNER`], which is not in genesis either.
async fn get_participant(validator: Validator) -> Json<ParticipantResponse> {
    let state = validator.ledger.state();
    let genesis = state.chain.transitions.genesis().fields();
    let record = &genesis.participants[0];
    Json(ParticipantResponse {
        participant: OPENED_ACCOUNT_OWNER,
        name: record.name.clone(),
        public_key: record.public_key.clone(),
        offline_key: None,
        suspension_height: None,
        accounts: vec![AccountRangeJson {
            first_account: OPENED_ACCOUNT,
            account_count: 1,
        }],
        finalized_height: state.get_height(),
    })
}

async fn list_owners(validator: Validator, query: Query<OwnersQuery>) -> Json<OwnersResponse> {
    let is_false = matches!(
        validator.get_behavior(),
        Behavior::FalseOwner | Behavior::HideLaterBlocks
    );
    let owner = ParticipantId(98 + u32::from(is_false));
    let state = validator.ledger.state();
    let name = match validator.get_behavior() {
        Behavior::DuplicateOwnerName => {
            let genesis = state.chain.transitions.genesis().fields();
            genesis.participants[0].name.clone()
        }
        _ => format!("Bank {owner}"),
    };
    Json(OwnersResponse {
        ranges: vec![OwnerRange {
            first_account: query.first_account,
            account_count: query.last_account.unwrap().0 + 1 - query.first_account.0,
            owner,
            name,
        }],
        finalized_height: state.get_height(),
    })
}

async fn get_authority(validator: Validator) -> Json<AuthorityResponse> {
    Json(AuthorityResponse {
        threshold: 1,
        keys: Vec::new(),
        authority_revision: 0,
        proposal_batch_id: match validator.get_behavior() {
            Behavior::FalseProposalBatch(id) => Some(id),
            _ => None,
        },
        finalized_height: validator.ledger.state().get_height(),
    })
}

async fn get_feed(validator: Validator, query: Query<FeedQuery>, headers: HeaderMap) -> Response {
    let state = validator.ledger.state();
    let cursor = query.cursor.unwrap_or_default().position;
    let mut entries = state.list_entries();
    if validator.get_behavior() != Behavior::RepeatFeedEntries {
        entries.retain(|entry| entry.cursor >= cursor);
    }
    if validator.get_behavior() != Behavior::IgnoreFeedFilters {
        // In the feed tests, the signer of a transfer also owns its accounts, except `OPENED_ACCOUNT`.
        entries.retain(|entry| {
            query.participant.is_none_or(|participant| {
                participant == entry.participant
                    || (participant, entry.payee) == (OPENED_ACCOUNT_OWNER, OPENED_ACCOUNT)
            }) && query
                .reference
                .is_none_or(|reference| entry.reference == Some(reference))
        });
    }
    let end_cursor = Cursor::from_height(state.get_height().next());
    let mut next_cursor = entries
        .get(FEED_PAGE_ENTRIES)
        .map_or(end_cursor, |entry| entry.cursor);
    entries.truncate(FEED_PAGE_ENTRIES);
    let (mut finalized_height, mut is_proven) =
        (state.get_height(), headers.contains_key("accept"));
    match validator.get_behavior() {
        Behavior::UnprovenFeed(factor) => {
            entries.iter_mut().for_each(|entry| entry.amount *= factor);
            is_proven = false;
        }
        Behavior::OmitFeedEntries => entries.clear(),
        Behavior::HideLaterBlocks => {
            (entries, finalized_height) = (Vec::new(), Height(1));
            next_cursor = Cursor::from_height(Height(2)).max(cursor);
        }
        Behavior::ShortenFeedPages => {
            entries.clear();
            next_cursor = Cursor::from_height(cursor.height.next()).min(end_cursor);
        }
        Behavior::OutdatedFeedCertificate => {
            finalized_height = finalized_height.min(next_cursor.height)
        }
        _ => {}
    }
    if !is_proven {
        return Json(FeedPage {
            entries,
            next_cursor: next_cursor.into(),
            finalized_height,
        })
        .into_response();
    }
    let requests = Vec::from_iter(entries.iter().map(ClaimRequest::from));
    let mut claims = state.build_claims(finalized_height, &requests);
    for claim in claims
        .blocks
        .iter_mut()
        .flat_map(|block| &mut block.receipts)
    {
        if validator.get_behavior() == Behavior::InflateFeedAmounts
            && let ClaimedReceipts::Single { receipt, .. } = &mut claim.content
            && let ReceiptSubject::Transfer(transfer) = &mut receipt.subject
        {
            transfer.amount *= 10;
        }
    }
    ProvenFeedPage {
        next_cursor,
        claims,
    }
    .to_bytes()
    .into_response()
}

async fn get_finalization(validator: Validator, Path(block): Path<BlockSelector>) -> Response {
    if matches!(
        validator.get_behavior(),
        Behavior::AnnounceNextBlock
            | Behavior::WithholdAcknowledgements
            | Behavior::WithholdCertificates
    ) {
        return pending().await;
    }
    let height = match block {
        BlockSelector::Height(height) => height,
        BlockSelector::Latest if validator.get_behavior() == Behavior::ReplayFinalization => {
            Height(1)
        }
        BlockSelector::Latest => validator.get_stated_height(validator.ledger.state().get_height()),
    };
    match validator.encode_finalization(height) {
        Some(encoding) => encoding.into_response(),
        None => {
            let body = ErrorResponse::new(ErrorCode::BlockNotFound, "mock");
            (StatusCode::NOT_FOUND, Json(body)).into_response()
        }
    }
}

async fn get_transition(validator: Validator, Path(epoch): Path<usize>) -> Response {
    if validator.get_behavior() == Behavior::IgnoreTransitionRequests {
        return pending().await;
    }
    let (own_chain, state) = (validator.transitions.lock(), validator.ledger.state());
    let chain = own_chain.as_ref().unwrap_or(&state.chain.transitions);
    match chain.transitions().get(epoch) {
        Some(transition) => transition.to_bytes().into_response(),
        None => {
            let body = ErrorResponse::new(ErrorCode::EpochNotFound, "mock");
            (StatusCode::NOT_FOUND, Json(body)).into_response()
        }
    }
}

async fn get_restart_history(validator: Validator) -> Response {
    match validator.restart_history.lock().as_ref() {
        Some(history) => history.to_bytes().into_response(),
        None => {
            let body = ErrorResponse::new(ErrorCode::NotFound, "mock");
            (StatusCode::NOT_FOUND, Json(body)).into_response()
        }
    }
}

async fn prove_transfer(
    validator: Validator,
    Path((participant, id, index)): Path<(ParticipantId, BatchId, u16)>,
    query: Query<ProofQuery>,
) -> Vec<u8> {
    let key = validator.select_key(BatchKey { id, participant });
    validator.build_proof(&[ClaimRequest::for_transfer(key, index)], query.0)
}

async fn prove_batch(
    validator: Validator,
    Path((participant, batch_id)): Path<(ParticipantId, BatchId)>,
    query: Query<ProofQuery>,
) -> Vec<u8> {
    validator.build_proof(
        &[ClaimRequest::Batch {
            participant,
            batch_id,
        }],
        query.0,
    )
}

async fn get_block(
    validator: Validator,
    Path(height): Path<usize>,
    query: Query<BlockQuery>,
) -> Response {
    let state = validator.ledger.state();
    let mut block = state.chain.blocks[height].clone();
    block.header.timestamp_ms += u64::from(validator.get_behavior() == Behavior::FalseState);
    match (query.format, query.include_batches) {
        (Some(_), _) => block.to_bytes().into_response(),
        (_, Some(_)) => Json(BlockResponse::from_block(&block, state.get_height())).into_response(),
        _ => Json(BlockResponse::from_header(
            &block.header,
            state.get_height(),
        ))
        .into_response(),
    }
}

async fn prove_block(
    validator: Validator,
    Path(height): Path<Height>,
    query: Query<ProofQuery>,
) -> Vec<u8> {
    validator.build_proof(&[ClaimRequest::Block { height }], query.0)
}

async fn prove_bundle(
    validator: Validator,
    query: Query<ProofQuery>,
    body: Json<BundleRequest>,
) -> Vec<u8> {
    validator.build_proof(&body.claims, query.0)
}

async fn get_readiness(validator: Validator) -> Json<HealthResponse> {
    Json(HealthResponse {
        readiness: match validator.get_behavior() {
            Behavior::Isolated => Readiness::Stalled,
            _ => Readiness::Ready,
        },
        reason: None,
        finalized_height: validator.ledger.state().get_height().into(),
    })
}
