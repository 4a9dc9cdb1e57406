//! Downloads and verifies finalizations, and follows validator set changes from genesis.
//!
//! Concurrent requests for one height share one download and one verification.

use std::sync::Arc;

use saltmarsh_api::{BlockSelector, ReadQuery, paths};
use saltmarsh_types::{
    Decode, Epoch, Finalization, Header, Height, Transition, TransitionChain, ValidatorId,
    VerifiedFinalization,
};

use crate::certificate_slot::CertificateSlot;
use crate::hedge::ReadPolicy;
use crate::{Client, ClientError, Request, Response};

/// Holds a finalization of 1,000 ML-DSA-44 validators.
const MAX_FINALIZATION_BYTES: usize = 2 << 20;
/// Holds that finalization and the validator set.
pub(crate) const MAX_TRANSITION_BYTES: usize = 8 << 20;

pub(crate) fn build_transition_request(epoch: Epoch) -> Request {
    Request::new(paths::TRANSITION, &[&epoch], ()).with_bulk_lane(MAX_TRANSITION_BYTES)
}

impl Client {
    /// Follows validator set changes up to the latest finalized block of the validators that answer,
    /// and at least to [`Self::min_height`]. Returns the verified chain.
    pub async fn sync_transitions(&self) -> Result<TransitionChain, ClientError> {
        // A pinned read of the height ignores `min_height`.
        let height = self.get_finalized_height().await?.max(self.min_height());
        if height > Height(0) {
            let query = ReadQuery {
                min_height: Some(height),
            };
            let request = Request::new(paths::FINALIZATION, &[&BlockSelector::Latest], query)
                .with_bulk_lane(MAX_FINALIZATION_BYTES);
            self.execute_read(&request, ReadPolicy::default(), |response| async move {
                let finalization = self
                    .verify_encoding(response.body.clone(), height, &response)
                    .await?;
                self.enter_next_epoch(finalization.header(), &response)
                    .await
            })
            .await?;
        }
        if self.pinned_validator.is_none() {
            self.poll_validators().await;
        }
        Ok(self.shared.finality.get_chain())
    }

    /// Raises [`Self::min_height`] to that of the latest finalization that `validator` sends.
    pub(crate) async fn learn_finalized_height(
        &self,
        validator: ValidatorId,
    ) -> Result<(), ClientError> {
        let request = Request::new(paths::FINALIZATION, &[&BlockSelector::Latest], ())
            .with_bulk_lane(MAX_FINALIZATION_BYTES);
        let endpoint = (self.shared.dispatch.pool.find_endpoint(validator))
            .ok_or(ClientError::UnknownValidator(validator))?;
        let response = endpoint.send_request(&request).await?;
        let verified = self
            .verify_encoding(response.body.clone(), Height(0), &response)
            .await?;
        self.raise_min_height(verified.header().height);
        Ok(())
    }

    /// Follows the transition of the verified `header`, if that ends its epoch.
    pub(crate) async fn enter_next_epoch(
        &self,
        header: &Header,
        response: &Response,
    ) -> Result<(), ClientError> {
        if header.is_epoch_boundary() {
            self.follow_transitions(header.epoch.next(), response)
                .await?;
        }
        Ok(())
    }

    /// Verifies that a block at or above `height` is certified, as `response` claims, and returns its
    /// header. A restart can have reversed that block, so it proves no result.
    pub(crate) async fn verify_height(
        &self,
        height: Height,
        response: &Response,
    ) -> Result<Header, ClientError> {
        let certified = self.load_covering_finalization(height, response).await?;
        Ok(certified.header().clone())
    }

    /// Returns any accepted finalization at or above `height`, which `response` claims to be final.
    pub(crate) async fn get_covering_finalization(
        &self,
        height: Height,
        response: &Response,
    ) -> Result<Arc<VerifiedFinalization>, ClientError> {
        let certified = self.load_covering_finalization(height, response).await?;
        self.accept_finalization(certified, response).await
    }

    async fn load_covering_finalization(
        &self,
        height: Height,
        response: &Response,
    ) -> Result<Arc<VerifiedFinalization>, ClientError> {
        let highest = self.shared.finality.get_latest_finalization();
        match highest.filter(|highest| highest.header().height >= height) {
            Some(highest) => Ok(highest),
            None => self.load_finalization(height, response).await,
        }
    }

    /// Returns the accepted finalization at `height`, which `response` claims to be final, or a
    /// higher one if its validator does not retain it. If the validator states that it has attached
    /// the certificate to another response, it first waits for that one.
    pub(crate) async fn get_finalization(
        &self,
        height: Height,
        response: &Response,
    ) -> Result<Arc<VerifiedFinalization>, ClientError> {
        let certified = self.load_finalization(height, response).await?;
        self.accept_finalization(certified, response).await
    }

    async fn load_finalization(
        &self,
        height: Height,
        response: &Response,
    ) -> Result<Arc<VerifiedFinalization>, ClientError> {
        let slot = self.add_attached_finalization(height, response).await?;
        // The future is boxed, because it is large and most requests never create it.
        let download = async {
            if response.attachment.is_some() {
                // The attached certificate may be waiting for this client's own scheduler (C6).
                tokio::time::sleep(self.shared.dispatch.get_local_delay()).await;
            }
            Box::pin(self.download_finalization(height, response)).await
        };
        slot.wait_for_finalization(response.validator, response.attachment.is_some(), download)
            .await
    }

    /// Verifies the certificate of `height` that `response` carries, unless the client has it.
    pub(crate) async fn add_attached_finalization(
        &self,
        height: Height,
        response: &Response,
    ) -> Result<Arc<CertificateSlot>, ClientError> {
        let slot = self.shared.finality.get_slot(height);
        let attachment = response.attachment.clone();
        if let Some(encoding) = attachment.filter(|bytes| !bytes.is_empty() && !slot.is_filled()) {
            slot.set_finalization(
                Box::pin(self.verify_encoding(encoding, height, response)).await?,
            );
        }
        Ok(slot)
    }

    /// Makes `response` wait for the certificate that the primary attaches, if one is likely to come.
    pub(crate) fn expect_attachment(&self, mut response: Response) -> Response {
        if response.attachment.is_none() && self.shared.dispatch.expects_acknowledgement() {
            response.attachment = Some(bytes::Bytes::new());
        }
        response
    }

    /// Returns the number under which validators attach each certificate once, if the client needs them.
    pub(crate) fn get_certificate_session(&self) -> Option<u64> {
        let session_id = self.shared.finality.session_id;
        self.shared.options.verify_proofs.then_some(session_id)
    }

    async fn download_finalization(
        &self,
        height: Height,
        claim: &Response,
    ) -> Result<Arc<VerifiedFinalization>, ClientError> {
        // It uses the connection of the claim, as an attachment does. A late client must not open another.
        let request = Request {
            max_response_bytes: MAX_FINALIZATION_BYTES,
            ..Request::new(paths::FINALIZATION, &[&height], ())
        };
        let endpoint = self
            .shared
            .dispatch
            .pool
            .find_endpoint(claim.validator)
            .ok_or(ClientError::UnknownValidator(claim.validator))?;
        match endpoint.send_request(&request).await {
            Ok(response) => self.verify_encoding(response.body, height, claim).await,
            Err(error) if error.code().is_some_and(|code| !code.is_retryable()) => Err(claim
                .build_error(format!(
                    "no finalization confirms height {height} ({error})"
                ))),
            Err(error) => Err(error),
        }
    }

    /// Verifies an encoded finalization at or above `min_height` from the validator of `response`.
    async fn verify_encoding(
        &self,
        encoding: bytes::Bytes,
        min_height: Height,
        response: &Response,
    ) -> Result<Arc<VerifiedFinalization>, ClientError> {
        let finalization =
            Finalization::from_bytes(encoding).map_err(|error| response.build_error(error))?;
        let height = finalization.header.height;
        if height < min_height {
            return Err(response.build_error(format!(
                "the finalization has height {height}, expected at least {min_height}"
            )));
        }
        self.verify_certificate(&finalization, response).await
    }

    /// Verifies and accepts `finalization`, which is part of `response`.
    pub(crate) async fn verify_finalization(
        &self,
        finalization: &Finalization,
        response: &Response,
    ) -> Result<Arc<VerifiedFinalization>, ClientError> {
        let certified = self.verify_certificate(finalization, response).await?;
        self.accept_finalization(certified, response).await
    }

    /// Verifies the signatures of `finalization`. It proves a result only after [`Self::accept_finalization`].
    pub(crate) async fn verify_certificate(
        &self,
        finalization: &Finalization,
        response: &Response,
    ) -> Result<Arc<VerifiedFinalization>, ClientError> {
        self.check_known_restarts(&finalization.header, response)?;
        self.follow_transitions(finalization.header.epoch, response)
            .await?;
        let verified = self
            .shared
            .finality
            .verify_finalization(finalization)
            .map_err(|error| response.build_error(error))?;
        self.shared
            .chain_time
            .record_timestamp(verified.header().timestamp_ms);
        Ok(verified)
    }

    /// Extends the transition chain to `target_epoch`, which `response` claims to exist.
    async fn follow_transitions(
        &self,
        target_epoch: Epoch,
        response: &Response,
    ) -> Result<(), ClientError> {
        loop {
            let epoch = self.validator_set().epoch();
            if epoch >= target_epoch {
                return Ok(());
            }
            self.unpin_validator()
                .execute_read(
                    &build_transition_request(epoch),
                    ReadPolicy::for_source(response.validator),
                    |response| async move { self.append_transition(epoch, &response) },
                )
                .await
                .map_err(|error| {
                    response.build_error(format!("no transition ends epoch {epoch} ({error})"))
                })?;
        }
    }

    pub(crate) fn append_transition(
        &self,
        epoch: Epoch,
        response: &Response,
    ) -> Result<(), ClientError> {
        let transition: Transition = response.decode_body()?;
        self.check_known_restarts(&transition.finalization.header, response)?;
        let mut chain = self.shared.finality.chain.write();
        // A concurrent request may have appended it.
        if chain.latest_validator_set().epoch() == epoch {
            chain
                .push(transition)
                .map_err(|error| response.build_error(error))?;
            self.shared
                .dispatch
                .set_validators(chain.latest_validator_set());
            self.start_url_update();
        }
        Ok(())
    }
}
