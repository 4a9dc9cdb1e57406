//! The attempts that the waiting task sends itself, and the check of any status that a validator states.

use futures_util::FutureExt;
use saltmarsh_api::{
    BatchQuery, BatchResponse, BatchStatus, ClaimRequest, ErrorCode, ErrorResponse, Execution,
    SubmitQuery,
};
use saltmarsh_dispatch::{Acceptance, AttemptId, COPY_ANSWER_DELAY};
use saltmarsh_types::{Claims, Decode, Height};
use tokio::time::Instant;

use super::Target;
use crate::endpoint::Endpoint;
use crate::mailbox::StatedStatus;
use crate::reads::{build_status_request, build_submit_request};
use crate::stream::LONG_POLL_TIME;
use crate::{ClientError, Request, Response};

pub(super) enum Status {
    /// A batch with the key executed. It is proven unless verification is off.
    Executed {
        execution: Execution,
        /// Whether it was not final yet when the request arrived.
        is_new: bool,
    },
    /// The validator states that none executed.
    Expired {
        /// Whether the signer's feed shows that. Otherwise only the end of the validity range is proven.
        is_proven: bool,
    },
    NotFinal {
        /// Whether the validator waited about as long as the request asked for.
        has_waited: bool,
    },
}

impl Target<'_> {
    fn build_request(&self, is_copy: bool) -> Request {
        let wait_ms = Some(LONG_POLL_TIME.as_millis() as u64);
        let include_claims = self.client.shared.options.verify_proofs.then_some(true);
        let request = match &self.mailbox.batch {
            Some(batch) => build_submit_request(
                batch,
                SubmitQuery {
                    wait_ms,
                    include_claims,
                },
            ),
            None => build_status_request(
                self.key,
                BatchQuery {
                    wait_ms,
                    include_claims,
                    ..BatchQuery::default()
                },
            ),
        };
        Request {
            certificate_session: self.client.get_certificate_session().filter(|_| !is_copy),
            ..request
        }
    }

    /// Tells the dispatcher when the response head arrives, and then waits for the unverified status.
    pub(super) async fn send_request(
        &self,
        endpoint: &Endpoint,
        id: AttemptId,
        is_copy: bool,
    ) -> Result<StatedStatus, ClientError> {
        let request = self.build_request(is_copy);
        let head = endpoint.start_request(&request).await?;
        if head.status.is_success() {
            self.mailbox.record_acceptance();
            let acceptance = Acceptance {
                finalized_height: head.finalized_height,
                is_ready: head.is_ready,
            };
            self.client.shared.dispatch.update(|dispatcher, now| {
                dispatcher.record_round_trip(id.validator, head.round_trip);
                dispatcher.handle_acceptance(now, id, acceptance);
            });
        }
        let response = head.read_body().await?.check_status()?;
        Ok((response.parse_json()?, response))
    }

    pub(super) async fn check_status(
        &self,
        (body, response): StatedStatus,
        sent_at: Instant,
        is_copy: bool,
    ) -> Result<Status, ClientError> {
        let should_verify = self.client.shared.options.verify_proofs;
        let code = match &body.status {
            BatchStatus::Final(stated) | BatchStatus::Conflict(stated) => {
                if is_copy {
                    tokio::time::sleep(COPY_ANSWER_DELAY).await;
                }
                if should_verify {
                    // Boxed, so that an attempt is small while it waits.
                    self.verify_execution(stated, &body, &response)
                        .boxed()
                        .await?;
                }
                if self.mailbox.batch.as_ref().is_some_and(|batch| {
                    batch.digest() == stated.digest
                        && batch.receipt_count() != stated.outcomes.len()
                }) {
                    return Err(response.build_error(
                        "the number of outcomes differs from the number of transfers",
                    ));
                }
                return Ok(Status::Executed {
                    execution: stated.clone(),
                    is_new: response.finalized_height < stated.height,
                });
            }
            BatchStatus::Expired => {
                let mut is_proven = false;
                if should_verify {
                    self.verify_validity_ended(body.finalized_height, &response)
                        .boxed()
                        .await?;
                    is_proven = self
                        .client
                        .prove_expiry(self.key, &response)
                        .boxed()
                        .await?;
                }
                return Ok(Status::Expired { is_proven });
            }
            BatchStatus::Pending | BatchStatus::Unknown => {
                let has_waited = sent_at.elapsed() >= LONG_POLL_TIME / 2;
                return Ok(Status::NotFinal { has_waited });
            }
            BatchStatus::HistoryPruned => ErrorCode::HistoryPruned,
            BatchStatus::HistoryUnavailable => ErrorCode::HistoryUnavailable,
        };
        let validator = response.validator;
        let response = ErrorResponse {
            finalized_height: Some(body.finalized_height),
            ..ErrorResponse::new(code, "it lacks blocks in which the batch may have executed")
        };
        Err(ClientError::Api {
            validator,
            response,
        })
    }

    async fn verify_execution(
        &self,
        stated: &Execution,
        body: &BatchResponse,
        response: &Response,
    ) -> Result<(), ClientError> {
        let claims = (!body.claims.is_empty())
            .then(|| Claims::from_bytes(body.claims.clone()))
            .transpose()
            .map_err(|error| response.build_error(error))?;
        let certified_height = claims
            .as_ref()
            .map_or(stated.height, |claims| claims.certified_height);
        let finalization = self
            .client
            .get_finalization(certified_height, response)
            .await?;
        let proof = match claims.filter(|_| finalization.header().height == certified_height) {
            Some(claims) => finalization
                .verify_claims(&claims)
                .map_err(|error| response.build_error(error))?,
            None => {
                self.client
                    .prove_claims(
                        &[ClaimRequest::for_batch(self.key)],
                        &finalization,
                        response,
                    )
                    .boxed()
                    .await?
            }
        };
        let proven = proof.find_batch(&self.key).map(|batch| Execution {
            digest: batch.digest(),
            height: batch.block().height(),
            timestamp_ms: batch.block().timestamp_ms(),
            first_index: batch.first_position() as u16,
            outcomes: batch.outcomes().to_vec(),
        });
        if proven.as_ref() != Some(stated) {
            return Err(response.build_error(format!(
                "the proof does not confirm the stated execution of batch {}",
                self.key.id
            )));
        }
        Ok(())
    }

    /// Also brings the validator set, which determines f, up to `finalized_height`.
    async fn verify_validity_ended(
        &self,
        finalized_height: Height,
        response: &Response,
    ) -> Result<(), ClientError> {
        let genesis = self.client.genesis();
        let timestamp_ms = match finalized_height {
            Height(0) => genesis.fields().timestamp_ms,
            _ => {
                self.client
                    .get_covering_finalization(finalized_height, response)
                    .await?
                    .header()
                    .timestamp_ms
            }
        };
        let valid_until_ms = *genesis.parameters().get_validity_range(&self.key.id).end();
        if timestamp_ms <= valid_until_ms {
            return Err(response.build_error(format!("the status is expired at timestamp_ms {timestamp_ms}, but the batch is valid until {valid_until_ms}")));
        }
        Ok(())
    }
}
