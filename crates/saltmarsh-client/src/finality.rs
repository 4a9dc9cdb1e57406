//! Downloads and verifies finalizations, and follows validator set changes from genesis.
//!
//! Concurrent requests for one height share one download and one verification.

use std::sync::Arc;

use saltmarsh_api::{BlockSelector, ReadQuery, paths};
use saltmarsh_types::{
    Decode, Epoch, Finalization, Header, Height, RestartHistory, Transition, TransitionChain,
    ValidatorId, VerifiedFinalization,
};

use crate::binding::is_reversed;
use crate::certificate_slot::CertificateSlot;
use crate::endpoint::Endpoint;
use crate::hedge::ReadPolicy;
use crate::reversal::Purpose;
use crate::{Client, ClientError, Request, Response};

/// Holds a finalization of 1,000 ML-DSA-44 validators.
const MAX_FINALIZATION_BYTES: usize = 2 << 20;
/// Holds that finalization and the validator set.
pub(crate) const MAX_TRANSITION_BYTES: usize = 8 << 20;

pub(crate) fn build_transition_request(epoch: Epoch) -> Request {
    Request::new(paths::TRANSITION, &[&epoch], ()).with_bulk_lane(MAX_TRANSITION_BYTES)
}

/// It uses the interactive lane, as an attachment does. A late client must not open another connection.
pub(crate) fn build_finalization_request(block: BlockSelector, query: ReadQuery) -> Request {
    Request {
        max_response_bytes: MAX_FINALIZATION_BYTES,
        ..Request::new(paths::FINALIZATION, &[&block], query)
    }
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
                    .accept_encoding(response.body.clone(), height, &response)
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
            .accept_encoding(response.body.clone(), Height(0), &response)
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

    /// Verifies that the current chain has a block at or above `height`, as `response` claims, and
    /// returns its header.
    pub(crate) async fn verify_height(
        &self,
        height: Height,
        response: &Response,
    ) -> Result<Header, ClientError> {
        let certified = self.load_covering_finalization(height, response).await?;
        self.accept_finalization(&certified, Purpose::Height, response)
            .await?;
        Ok(certified.header().clone())
    }

    /// Returns any accepted finalization at or above `height`, which `response` claims to be final.
    pub(crate) async fn get_covering_finalization(
        &self,
        height: Height,
        response: &Response,
    ) -> Result<Arc<VerifiedFinalization>, ClientError> {
        let certified = self.load_covering_finalization(height, response).await?;
        self.accept_finalization(&certified, Purpose::Proof, response)
            .await?;
        Ok(certified)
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
        self.accept_finalization(&certified, Purpose::Proof, response)
            .await?;
        Ok(certified)
    }

    async fn load_finalization(
        &self,
        height: Height,
        response: &Response,
    ) -> Result<Arc<VerifiedFinalization>, ClientError> {
        if self.pinned_validator.is_some() {
            // The slots are shared, and a pinned client can rely on a block that is not accepted.
            return Box::pin(self.download_finalization(height, response)).await;
        }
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
                Box::pin(self.accept_encoding(encoding, height, response)).await?,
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

    pub(crate) fn find_source_endpoint(
        &self,
        response: &Response,
    ) -> Result<Arc<Endpoint>, ClientError> {
        let endpoint = self.shared.dispatch.pool.find_endpoint(response.validator);
        endpoint.ok_or(ClientError::UnknownValidator(response.validator))
    }

    async fn download_finalization(
        &self,
        height: Height,
        claim: &Response,
    ) -> Result<Arc<VerifiedFinalization>, ClientError> {
        let request = build_finalization_request(height.into(), ReadQuery::default());
        let endpoint = self.find_source_endpoint(claim)?;
        match endpoint.send_request(&request).await {
            Ok(response) => self.accept_encoding(response.body, height, claim).await,
            Err(error) if error.code().is_some_and(|code| !code.is_retryable()) => Err(claim
                .build_error(format!(
                    "no finalization confirms height {height} ({error})"
                ))),
            Err(error) => Err(error),
        }
    }

    /// Like [`Self::verify_encoding`], and adds the block to the client's chain.
    async fn accept_encoding(
        &self,
        encoding: bytes::Bytes,
        min_height: Height,
        response: &Response,
    ) -> Result<Arc<VerifiedFinalization>, ClientError> {
        let certified = self.verify_encoding(encoding, min_height, response).await?;
        self.accept_finalization(&certified, Purpose::Height, response)
            .await?;
        Ok(certified)
    }

    /// Verifies an encoded finalization at or above `min_height` from the validator of `response`.
    pub(crate) async fn verify_encoding(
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
        self.accept_finalization(&certified, Purpose::Proof, response)
            .await?;
        Ok(certified)
    }

    /// Verifies the signatures of `finalization`. It counts only after [`Self::accept_finalization`].
    async fn verify_certificate(
        &self,
        finalization: &Finalization,
        response: &Response,
    ) -> Result<Arc<VerifiedFinalization>, ClientError> {
        self.check_known_restarts(&finalization.header, response)?;
        self.follow_transitions(finalization.header.epoch, response)
            .await?;
        let result = self.shared.finality.verify_finalization(finalization);
        result.map_err(|error| response.build_error(error))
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
        let mut chain = self.shared.finality.chain.write();
        self.check_known_restarts(&transition.finalization.header, response)?;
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

    /// Adopts the verified `history`. A certificate cannot be verified before the transitions to its
    /// epoch, so those are all that a client can have taken from a reversed chain. It drops them.
    pub(crate) fn add_restart_history(&self, history: &RestartHistory) {
        let (finality, dispatch) = (&self.shared.finality, &self.shared.dispatch);
        let mut chain = finality.chain.write();
        let is_current = |item: &&Transition| !is_reversed(history, &item.finalization.header);
        if !finality.binding.add_history(history)
            || self.check_chain().is_err()
            || chain.transitions().iter().all(|item| is_current(&item))
        {
            return;
        }
        let mut kept = TransitionChain::new(self.genesis().clone());
        dispatch.pool.reset_token_addresses();
        dispatch.set_validators(kept.latest_validator_set());
        for transition in chain.transitions().iter().take_while(is_current) {
            (kept.push(transition.clone())).expect("it has extended the same chain before");
            dispatch.set_validators(kept.latest_validator_set());
        }
        *chain = kept;
        self.start_url_update();
    }
}
