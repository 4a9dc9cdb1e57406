//! Reads of ledger state and validator status.
//!
//! Reads are monotonic: each sends the highest height returned so far as `min_height`. A height
//! counts only once a certificate confirms it, so a false one cannot block later reads. Ledger state
//! is confirmed by several validators, whereas a status is one validator's statement.

use std::time::Duration;

use saltmarsh_api::{
    AccountResponse, AuthorityQuery, AuthorityResponse, BINARY_CONTENT_TYPE, BatchQuery,
    BatchResponse, EvidenceResponse, HealthResponse, IdentityResponse, MAX_WAIT_MS,
    NetworkResponse, ParticipantResponse, ParticipationResponse, ReadQuery, RecentBlocksResponse,
    ReferenceLogResponse, StatusResponse, SubmitQuery, SupplyResponse, paths,
};
use saltmarsh_types::{
    AccountId, Batch, BatchKey, Digest, Height, MAX_PAYLOAD_BYTES, ParticipantId,
};
use serde::de::DeserializeOwned;

use crate::confirmation::Confirmation;
use crate::hedge::ReadPolicy;
use crate::{Client, ClientError, Request, Response};

/// Holds the largest payload in hexadecimal.
pub(crate) const MAX_BULK_RESPONSE_BYTES: usize = 4 * MAX_PAYLOAD_BYTES;
/// A validator reads one object of its archive for each window of this many blocks in a proof.
pub(crate) const ARCHIVE_WINDOW_BLOCKS: u64 = 1024;
/// The time allowed for reading many blocks from disk before another validator is asked too.
pub(crate) const SCAN_SERVICE_TIME: Duration = Duration::from_secs(2);

pub(crate) fn build_submit_request(batch: &Batch, query: SubmitQuery) -> Request {
    Request {
        batch_key: Some(batch.key()),
        ..Request::new(paths::BATCHES, &[], query)
            .with_body(BINARY_CONTENT_TYPE, batch.encoding().clone())
    }
}

pub(crate) fn build_status_request(key: BatchKey, query: BatchQuery) -> Request {
    Request {
        batch_key: Some(key),
        ..Request::new(paths::BATCH, &[&key.participant, &key.id], query)
    }
}

fn get_wait_time(wait_ms: Option<u64>) -> Duration {
    Duration::from_millis(wait_ms.unwrap_or(0).min(MAX_WAIT_MS))
}

impl Client {
    pub async fn get_account(&self, account: AccountId) -> Result<AccountResponse, ClientError> {
        let build_request =
            |min_height| Request::new(paths::ACCOUNT, &[&account], ReadQuery { min_height });
        self.read_state(build_request, |body: &mut AccountResponse| {
            &mut body.finalized_height
        })
        .await
    }

    pub async fn get_participant(
        &self,
        participant: ParticipantId,
    ) -> Result<ParticipantResponse, ClientError> {
        let build_request = |min_height| {
            Request::new(
                paths::PARTICIPANT,
                &[&participant],
                ReadQuery { min_height },
            )
        };
        self.read_state(build_request, |body: &mut ParticipantResponse| {
            &mut body.finalized_height
        })
        .await
    }

    pub async fn get_reference_log(
        &self,
        signer: ParticipantId,
    ) -> Result<ReferenceLogResponse, ClientError> {
        let build_request =
            |min_height| Request::new(paths::REFERENCE_LOG, &[&signer], ReadQuery { min_height });
        self.read_state(build_request, |body: &mut ReferenceLogResponse| {
            &mut body.finalized_height
        })
        .await
    }

    /// Returns the authority, and the batch that executed the proposal with `proposal_digest`.
    pub async fn get_authority(
        &self,
        proposal_digest: Option<Digest>,
    ) -> Result<AuthorityResponse, ClientError> {
        let build_request = |min_height| {
            let query = AuthorityQuery {
                proposal_digest,
                min_height,
            };
            Request::new(paths::AUTHORITY, &[], query)
        };
        self.read_state(build_request, |body: &mut AuthorityResponse| {
            &mut body.finalized_height
        })
        .await
    }

    /// Returns the result of [`Self::get_authority`] on which `confirmation_count` validators agree.
    /// Its `finalized_height` is [`Self::min_height`], at or above which each of them answered.
    pub async fn confirm_authority(
        &self,
        proposal_digest: Option<Digest>,
    ) -> Result<AuthorityResponse, ClientError> {
        let finalized_height = self.min_height();
        let query = AuthorityQuery {
            proposal_digest,
            min_height: Some(finalized_height),
        };
        let parse_body = |response: Response| async move {
            Ok(AuthorityResponse {
                finalized_height,
                ..response.parse_json()?
            })
        };
        self.unpin_validator()
            .read_confirmed(
                &Request::new(paths::AUTHORITY, &[], query),
                Confirmation::Full,
                parse_body,
            )
            .await
    }

    pub async fn get_supply(&self) -> Result<SupplyResponse, ClientError> {
        let build_request = |min_height| Request::new(paths::SUPPLY, &[], ReadQuery { min_height });
        self.read_state(build_request, |body: &mut SupplyResponse| {
            &mut body.finalized_height
        })
        .await
    }

    /// Returns the verified height of one validator, which can be old.
    pub async fn get_finalized_height(&self) -> Result<Height, ClientError> {
        let request = Request::new(paths::NETWORK, &[], self.build_read_query());
        Ok(self
            .read_json(request, |body: &NetworkResponse| body.finalized_height)
            .await?
            .finalized_height)
    }

    /// Returns the status of one validator; use [`Self::pin_validator`] to choose which.
    pub async fn get_status(&self) -> Result<StatusResponse, ClientError> {
        let request = Request::new(paths::STATUS, &[], self.build_read_query());
        self.read_report(request, |body: &StatusResponse| body.finalized_height)
            .await
    }

    /// Returns which members one validator sees connected and voting.
    pub async fn get_participation(&self) -> Result<ParticipationResponse, ClientError> {
        let request = Request::new(paths::PARTICIPATION, &[], self.build_read_query());
        self.read_report(request, |body: &ParticipationResponse| {
            body.finalized_height.unwrap_or_default()
        })
        .await
    }

    /// Returns what one validator is configured as. It answers before it is a member.
    pub async fn get_identity(&self) -> Result<IdentityResponse, ClientError> {
        self.read_public_json(paths::IDENTITY).await
    }

    /// Returns the readiness of one validator. It needs no access token.
    pub async fn get_health(&self) -> Result<HealthResponse, ClientError> {
        self.read_public_json(paths::LIVENESS).await
    }

    async fn read_public_json<T: DeserializeOwned>(
        &self,
        path: &'static str,
    ) -> Result<T, ClientError> {
        let request = Request::new(path, &[], ());
        let parse_body = |response: Response| async move { response.parse_json() };
        self.execute_read(&request, ReadPolicy::default(), parse_body)
            .await
    }

    /// Returns the latest blocks, with the times at which they became final on one validator.
    pub async fn list_recent_blocks(&self) -> Result<RecentBlocksResponse, ClientError> {
        let request = Request::new(paths::RECENT_BLOCKS, &[], self.build_read_query());
        self.read_json(request, |body: &RecentBlocksResponse| body.finalized_height)
            .await
    }

    /// Returns the Prometheus metrics of one validator.
    pub async fn get_metrics(&self) -> Result<String, ClientError> {
        let request = Request::new(paths::METRICS, &[], ()).with_bulk_lane(MAX_BULK_RESPONSE_BYTES);
        let decode_text = |response: Response| async move {
            String::from_utf8(response.body.to_vec()).map_err(|error| response.build_error(error))
        };
        self.execute_read(&request, ReadPolicy::default(), decode_text)
            .await
    }

    /// Returns the evidence of equivocation that one validator holds.
    pub async fn get_evidence(&self) -> Result<EvidenceResponse, ClientError> {
        let request = Request::new(paths::EVIDENCE, &[], self.build_read_query())
            .with_bulk_lane(MAX_BULK_RESPONSE_BYTES);
        self.read_json(request, |body: &EvidenceResponse| body.finalized_height)
            .await
    }

    /// Returns one validator's unverified status of a batch. [`Self::wait_for_batch`] verifies it.
    pub async fn get_batch_status(
        &self,
        key: BatchKey,
        query: BatchQuery,
    ) -> Result<BatchResponse, ClientError> {
        let query = BatchQuery {
            min_height: query.min_height.max(self.get_read_height()),
            ..query
        };
        let request =
            build_status_request(key, query).with_service_time(get_wait_time(query.wait_ms));
        self.read_json(request, |body: &BatchResponse| body.finalized_height)
            .await
    }

    /// Sends `batch` and returns one validator's unverified answer. [`Self::submit_batch`] obtains
    /// a verified terminal status.
    pub async fn post_batch(
        &self,
        batch: &Batch,
        query: SubmitQuery,
    ) -> Result<BatchResponse, ClientError> {
        let request =
            build_submit_request(batch, query).with_service_time(get_wait_time(query.wait_ms));
        self.execute_read(&request, ReadPolicy::default(), |response| async move {
            response.parse_json()
        })
        .await
    }

    /// Returns the `min_height` of a read that starts now.
    pub(crate) fn get_read_height(&self) -> Option<Height> {
        Some(self.min_height()).filter(|height| height.0 > 0 && self.pinned_validator.is_none())
    }

    fn build_read_query(&self) -> ReadQuery {
        ReadQuery {
            min_height: self.get_read_height(),
        }
    }

    async fn read_json<T: DeserializeOwned>(
        &self,
        request: Request,
        get_height: fn(&T) -> Height,
    ) -> Result<T, ClientError> {
        let min_height = request.get_min_height();
        self.execute_read(&request, ReadPolicy::default(), |response| async move {
            let body = response.parse_json()?;
            self.accept_height(get_height(&body), min_height, &response)
                .await?;
            Ok(body)
        })
        .await
    }

    /// Like [`Self::read_json`], for a validator's report about itself, which must be readable in an outage.
    /// Its height needs a certificate, but raises `min_height` only if that is of the current chain.
    async fn read_report<T: DeserializeOwned>(
        &self,
        request: Request,
        get_height: fn(&T) -> Height,
    ) -> Result<T, ClientError> {
        let min_height = request.get_min_height();
        self.execute_read(&request, ReadPolicy::default(), |response| async move {
            let body = response.parse_json()?;
            let height = get_height(&body);
            let is_above_tip = || height > self.shared.finality.get_latest_block().0;
            if self.shared.options.verify_proofs
                && self.pinned_validator.is_none()
                && min_height <= Some(height)
                && is_above_tip()
            {
                let pinned = self.pin_validator(response.validator);
                pinned.verify_height(height, &response).await?;
                if is_above_tip() {
                    return Ok(body);
                }
            }
            self.accept_height(height, min_height, &response).await?;
            Ok(body)
        })
        .await
    }

    /// Checks the finalized `height` in `response`, and makes it the minimum of later reads.
    pub(crate) async fn accept_height(
        &self,
        height: Height,
        min_height: Option<Height>,
        response: &Response,
    ) -> Result<(), ClientError> {
        if self.pinned_validator.is_some() {
            return Ok(());
        }
        if let Some(min_height) = min_height.filter(|min_height| height < *min_height) {
            return Err(response.build_error(format!(
                "finalized_height {height} is below min_height {min_height}"
            )));
        }
        // A caller's `min_height` has no certificate, so it would hide the upgrades below it.
        let verified_height = (self.min_height()).min(self.shared.finality.get_latest_block().0);
        if self.shared.options.verify_proofs && height > verified_height {
            self.verify_height(height, response).await?;
        }
        self.raise_min_height(height);
        Ok(())
    }
}
