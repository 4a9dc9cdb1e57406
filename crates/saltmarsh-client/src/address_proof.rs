//! Checks, without a token, that a validator has the published address that the client has dialed.
//!
//! The validator signs a nonce and its own `api_url`, so a relayed signature names another address.
//! A retired key could sign a previous address, so the client first asks the other validators for
//! their transitions. See `journal/token-address-proof.md`.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::BoxFuture;
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use rand::seq::SliceRandom;
use saltmarsh_api::{AddressProof, IdentityQuery, IdentityResponse, paths};
use saltmarsh_crypto::{Digest, generate_seed, hash_bytes};
use saltmarsh_types::Epoch;
use tokio::time::Instant;

use crate::backoff::create_generator;
use crate::client::SharedState;
use crate::confirmation::is_removed;
use crate::endpoint::{AddressVerifier, Endpoint, VerificationError};
use crate::finality::build_transition_request;
use crate::{Client, ClientError, Request};

/// How long a new connection waits for the epochs of the other validators.
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
/// Replaces [`PROBE_TIMEOUT`] if the connection fails without those epochs. It ends before the verification does.
const REQUIRED_PROBE_TIMEOUT: Duration = Duration::from_secs(9);
/// How long further connections rely on those epochs.
const PROBE_LIFETIME: Duration = Duration::from_secs(10);
/// How long the open connections get to supply a recent block, which makes a probe unnecessary.
const REFRESH_TIMEOUT: Duration = Duration::from_millis(500);
const REFRESH_SOURCE_COUNT: usize = 3;
/// A probe first asks this many endpoints more than it needs, and the others after [`FIRST_WAVE_TIMEOUT`].
const SPARE_ENDPOINT_COUNT: usize = 12;
const FIRST_WAVE_TIMEOUT: Duration = Duration::from_secs(1);
/// With f = 0, the holder of a retired key would otherwise confirm its own epoch.
const MIN_ANSWER_COUNT: usize = 2;

struct SignedNonce {
    nonce: Digest,
    proof: AddressProof,
}

impl AddressVerifier for SharedState {
    fn verify_address(
        self: Arc<Self>,
        probe: &Endpoint,
    ) -> BoxFuture<'_, Result<(), VerificationError>> {
        let client = Client::from_shared_state(self);
        async move {
            let first_exchange = async {
                let signed = request_proof(probe, None).await?;
                let download = client.download_transitions(probe, signed.proof.epoch).await;
                Ok((signed, download))
            };
            let probe_epochs = client.probe_epochs();
            let ((mut signed, download), ()) = tokio::try_join!(first_exchange, probe_epochs)?;
            let set = client.validator_set();
            // A validator that is behind signs with a key that the latest set may have replaced.
            if signed.proof.epoch < set.epoch()
                && client.check_proof(probe, &signed).is_err()
                && let Some(member) = set.find_member(probe.validator)
                && member.api_url == probe.url
            {
                signed = request_proof(probe, Some(hash_bytes(&member.transport_key))).await?;
            }
            // The signature may be that of a key which the missing transitions name.
            client
                .check_proof(probe, &signed)
                .map_err(|reason| match download {
                    Err(error) => {
                        format!("{reason}, and later transitions are unavailable ({error})")
                    }
                    Ok(()) => reason,
                })
                .map_err(VerificationError::Unproven)
        }
        .boxed()
    }
}

async fn request_proof(
    probe: &Endpoint,
    key_digest: Option<Digest>,
) -> Result<SignedNonce, VerificationError> {
    let nonce = hash_bytes(&generate_seed());
    let request = Request::new(
        paths::IDENTITY,
        &[],
        IdentityQuery {
            nonce: Some(nonce),
            key_digest,
        },
    );
    let exchange = async { probe.start_request(&request).await?.read_body().await };
    let response = exchange.await.map_err(VerificationError::Unavailable)?;
    let is_transient = response.status >= 500;
    let identity = response
        .check_status()
        .and_then(|response| response.parse_json());
    match identity {
        Ok(IdentityResponse {
            address_proof: Some(proof),
            ..
        }) => Ok(SignedNonce { nonce, proof }),
        Ok(_) => Err(VerificationError::Unproven(
            "the server does not sign its address: it runs a release before 0.5.0, lacks its transport key, or does not know its membership yet".into(),
        )),
        // An unproven server must not refuse a request in the validator's name.
        Err(error) if is_transient && !error.is_definitive() => {
            Err(VerificationError::Unavailable(error))
        }
        Err(error) => Err(VerificationError::Unproven(format!(
            "the server does not serve {} ({error})",
            paths::IDENTITY
        ))),
    }
}

impl Client {
    /// Checks `signed` against the latest validator set that the client has verified.
    fn check_proof(&self, probe: &Endpoint, signed: &SignedNonce) -> Result<(), String> {
        let (set, network_id) = (self.validator_set(), self.genesis().network_id());
        let (validator, epoch) = (probe.validator, set.epoch());
        match set.find_member(validator) {
            None => Err(format!(
                "validator {validator} is no member in epoch {epoch}"
            )),
            Some(member) if member.api_url != probe.url => {
                Err(format!("the validator has moved to {:?}", member.api_url))
            }
            Some(member) if signed.proof.verify(network_id, &signed.nonce, member) => Ok(()),
            Some(_) => Err(format!(
                "the server has not signed this address with the validator's key of epoch {epoch}"
            )),
        }
    }

    async fn download_transitions(
        &self,
        probe: &Endpoint,
        target_epoch: Epoch,
    ) -> Result<(), ClientError> {
        while let epoch = self.validator_set().epoch()
            && epoch < target_epoch
        {
            let response = probe.send_request(&build_transition_request(epoch)).await?;
            self.append_transition(epoch, &response)?;
        }
        Ok(())
    }

    /// Returns whether a connection that is already verified has supplied a recent block.
    async fn refresh_latest_block(&self) -> bool {
        let dispatch = &self.shared.dispatch;
        let endpoints = dispatch.pool.list_endpoints();
        let mut sources = endpoints.to_vec();
        sources.retain(|endpoint| endpoint.has_verified_connection());
        sources.shuffle(&mut create_generator());
        let attempts = sources.iter().take(REFRESH_SOURCE_COUNT);
        let attempts = attempts.map(|endpoint| self.verify_latest_block(endpoint));
        let refresh = FuturesUnordered::from_iter(attempts).any(async |_| self.has_recent_block());
        let timeout = REFRESH_TIMEOUT + dispatch.get_local_delay().min(PROBE_TIMEOUT);
        tokio::time::timeout(timeout, refresh).await == Ok(true)
    }

    /// Follows the transitions of the endpoints, until f + 1 have proven their addresses and have no
    /// later ones, all have answered or failed, or the timeout has passed.
    ///
    /// The last two cases fail for a participant's tokens, if the client lists enough validators for f + 1
    /// honest answers. An operator must be able to read a validator while the others are down.
    async fn probe_epochs(&self) -> Result<(), VerificationError> {
        let mut probed_at = self.shared.epochs_probed_at.lock().await;
        let pool = &self.shared.dispatch.pool;
        if (pool.list_endpoints().len() < MIN_ANSWER_COUNT && !self.requires_probe_answers())
            || self.has_recent_block()
            || probed_at.is_some_and(|time| time.elapsed() < PROBE_LIFETIME)
            || self.refresh_latest_block().await
        {
            return Ok(());
        }
        let probe_endpoint = async |probe: Endpoint| {
            let signed = request_proof(&probe, None).await.ok()?;
            self.download_transitions(&probe, signed.proof.epoch)
                .await
                .ok()?;
            let is_configured = pool.has_configured_url(probe.validator);
            let is_answer = is_configured || self.check_proof(&probe, &signed).is_ok();
            // A follower can reveal a move, but any number of followers may be faulty.
            (is_answer && !probe.validator.is_follower()).then_some(())
        };
        let mut asked = BTreeSet::new();
        let (mut attempts, mut answer_count) = (FuturesUnordered::new(), 0);
        let (mut spare_count, started_at) = (SPARE_ENDPOINT_COUNT, Instant::now());
        let mut asked_at = started_at;
        loop {
            let required_count = MIN_ANSWER_COUNT.max(self.validator_set().max_faulty() + 1);
            if answer_count >= required_count {
                break;
            }
            // The transitions can add endpoints.
            let mut unasked = pool.list_endpoints().to_vec();
            unasked.retain(|endpoint| !asked.contains(&endpoint.validator));
            unasked.shuffle(&mut create_generator());
            while answer_count + attempts.len() < required_count + spare_count
                && let Some(endpoint) = unasked.pop()
            {
                asked.insert(endpoint.validator);
                attempts.push(probe_endpoint(endpoint.build_probe()));
                asked_at = Instant::now();
            }
            let deadline = match unasked.is_empty() {
                true if self.requires_probe_answers() => started_at + REQUIRED_PROBE_TIMEOUT,
                true => asked_at + PROBE_TIMEOUT,
                false => started_at + FIRST_WAVE_TIMEOUT,
            };
            match tokio::time::timeout_at(deadline, attempts.next()).await {
                Ok(Some(answer)) => answer_count += usize::from(answer.is_some()),
                Err(_) if !unasked.is_empty() => spare_count = asked.len() + unasked.len(),
                Ok(None) | Err(_) if self.requires_probe_answers() => {
                    return Err(VerificationError::Unproven(format!(
                        "only {answer_count} of the required {required_count} validators confirm that the address is current"
                    )));
                }
                Ok(None) | Err(_) => break,
            }
        }
        *probed_at = Some(Instant::now());
        Ok(())
    }

    fn requires_probe_answers(&self) -> bool {
        let members = self.validator_set();
        // A validator that is no member yet counts, because a previous address can withhold its admission.
        let validators = (self.shared.dispatch.pool.list_configured_validators())
            .filter(|&validator| !validator.is_follower() && !is_removed(&members, validator));
        self.shared.options.credential_files.has_participant_tokens
            && validators.count() > 2 * members.max_faulty().max(1)
    }
}
