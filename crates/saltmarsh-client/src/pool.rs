//! The endpoints of all validators that the client may contact.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Mutex, RwLock};
use saltmarsh_types::{Genesis, ValidatorId, ValidatorSet};

use crate::connection::ConnectionSettings;
use crate::endpoint::{Endpoint, SharedChainGuard, SharedVerifier, parse_destination};
use crate::session_keys::SessionKeys;
use crate::token_address::TokenAddress;
use crate::{ClientError, ClientOptions, ConfigError, CredentialFiles, EndpointOptions, Observer};

pub(crate) struct Pool {
    configured: Vec<EndpointOptions>,
    credential_files: CredentialFiles,
    /// `None` if any endpoint has a token.
    pub session_keys: Arc<SessionKeys>,
    /// For the endpoints without a `url`, if they have a token or a session.
    pub verifier: SharedVerifier,
    pub chain_guard: SharedChainGuard,
    settings: Arc<ConnectionSettings>,
    observer: Option<Arc<dyn Observer>>,
    /// In ascending order of validator ID.
    endpoints: RwLock<Arc<[Arc<Endpoint>]>>,
    /// Those at newly published URLs, until [`Self::adopt_urls`]. It is locked before `endpoints`.
    replacements: Mutex<BTreeMap<ValidatorId, Arc<Endpoint>>>,
    /// Of the endpoints with a token and without a `url`. It is locked after `replacements`.
    token_addresses: Mutex<BTreeMap<ValidatorId, TokenAddress>>,
    /// The configured validators without a token, if others have one.
    inaccessible: BTreeSet<ValidatorId>,
}

impl Pool {
    pub fn new(genesis: &Genesis, options: &ClientOptions) -> Result<Self, ConfigError> {
        check_endpoints(&options.endpoints)?;
        let mut inaccessible = BTreeSet::new();
        if !options.uses_sessions() {
            let entries = options.endpoints.iter();
            inaccessible.extend(
                entries.filter_map(|entry| entry.token.is_none().then_some(entry.validator)),
            );
        }
        let (ca_certificates, credential_files) = (
            options.ca_certificates.as_deref(),
            options.credential_files.clone(),
        );
        let source = (options.session_key.clone()).filter(|_| options.uses_sessions());
        let pool = Self {
            session_keys: SessionKeys::new(*genesis.network_id(), source).into(),
            inaccessible,
            verifier: SharedVerifier::default(),
            chain_guard: SharedChainGuard::default(),
            replacements: Mutex::default(),
            token_addresses: Mutex::default(),
            configured: options.endpoints.clone(),
            settings: Arc::new(ConnectionSettings::new(
                ca_certificates,
                credential_files.find_ca_file(ca_certificates),
            )?),
            credential_files,
            observer: options.observer.clone(),
            endpoints: RwLock::default(),
        };
        pool.set_validators(genesis.validator_set());
        if pool.list_endpoints().is_empty() {
            let reason = "it is not in the genesis validator set, so it requires a url".into();
            return Err(ConfigError::Endpoint {
                validator: options.endpoints[0].validator,
                reason,
            });
        }
        Ok(pool)
    }

    /// Adopts the members of `validators`, and must get the set of every epoch. Those that remain keep
    /// their endpoint until [`Self::adopt_urls`].
    pub fn set_validators(&self, validators: &ValidatorSet) {
        let mut replacements = self.replacements.lock();
        replacements.clear();
        let mut build_endpoint = |validator, url: &str, token: Option<&str>, is_untrusted| {
            let create_endpoint = || {
                let (settings, observer) = (self.settings.clone(), self.observer.clone());
                let needs_proof = !self.has_configured_url(validator);
                let endpoint = Endpoint::new(validator, url, token, settings, observer)
                    .with_token_file(self.credential_files.find_token_file(validator, token))
                    .with_chain_guard(self.chain_guard.clone())
                    .with_verifier(needs_proof.then(|| self.verifier.clone()));
                match is_untrusted {
                    true => Arc::new(endpoint.into_untrusted()),
                    false => endpoint.with_sessions(self.session_keys.clone()),
                }
            };
            let Some(endpoint) = self.find_endpoint(validator) else {
                return create_endpoint();
            };
            if endpoint.url != url || endpoint.is_untrusted != is_untrusted {
                replacements.insert(validator, create_endpoint());
            }
            endpoint
        };
        let (mut endpoints, mut token_addresses) = (Vec::new(), self.token_addresses.lock());
        for options in &self.configured {
            let (validator, token) = (options.validator, options.token.as_deref());
            if let Some(url) = &options.url {
                endpoints.push(build_endpoint(validator, url, token, false));
            } else if let Some(member) = validators.find_member(validator) {
                let is_untrusted = token.is_some()
                    && !token_addresses
                        .entry(validator)
                        .or_insert_with(|| TokenAddress::new(member))
                        .accept_member(member);
                endpoints.push(build_endpoint(
                    validator,
                    &member.api_url,
                    token,
                    is_untrusted,
                ));
            }
        }
        if self.configured.is_empty() {
            endpoints.extend(
                validators
                    .members()
                    .iter()
                    .map(|member| build_endpoint(member.id, &member.api_url, None, false)),
            );
        }
        endpoints.sort_by_key(|endpoint| endpoint.validator);
        *self.endpoints.write() = endpoints.into();
    }

    /// Forgets the addresses of past epochs, before [`Self::set_validators`] gets each set from genesis again.
    pub fn reset_token_addresses(&self) {
        self.token_addresses.lock().clear();
    }

    /// Moves the selected validators to the URLs that they have published.
    pub fn adopt_urls(&self, is_selected: impl Fn(ValidatorId) -> bool) {
        let mut replacements = self.replacements.lock();
        if replacements.is_empty() {
            return;
        }
        let mut endpoints = self.list_endpoints().to_vec();
        for endpoint in &mut endpoints {
            if is_selected(endpoint.validator)
                && let Some(replacement) = replacements.remove(&endpoint.validator)
            {
                *endpoint = replacement;
            }
        }
        *self.endpoints.write() = endpoints.into();
    }

    pub fn has_configured_url(&self, validator: ValidatorId) -> bool {
        let mut entries = self.configured.iter();
        entries.any(|entry| entry.validator == validator && entry.url.is_some())
    }

    pub fn has_outdated_url(&self) -> bool {
        !self.replacements.lock().is_empty()
    }

    /// Whether `endpoint` is still that of its validator.
    pub fn contains_endpoint(&self, endpoint: &Arc<Endpoint>) -> bool {
        self.find_endpoint(endpoint.validator)
            .is_some_and(|current| Arc::ptr_eq(&current, endpoint))
    }

    /// Whether the latest known epoch has not replaced the address of `endpoint`.
    pub fn has_current_url(&self, endpoint: &Arc<Endpoint>) -> bool {
        let replacements = self.replacements.lock();
        !replacements.contains_key(&endpoint.validator) && self.contains_endpoint(endpoint)
    }

    /// Whether the configuration suggests that `validator` serves this client.
    pub fn has_access(&self, validator: ValidatorId) -> bool {
        !self.inaccessible.contains(&validator)
    }

    /// Includes the validators that have no endpoint yet, because only a later epoch has their URL.
    pub fn list_configured_validators(&self) -> impl Iterator<Item = ValidatorId> {
        self.configured.iter().map(|entry| entry.validator)
    }

    pub fn list_endpoints(&self) -> Arc<[Arc<Endpoint>]> {
        self.endpoints.read().clone()
    }

    pub fn find_endpoint(&self, validator: ValidatorId) -> Option<Arc<Endpoint>> {
        let endpoints = self.endpoints.read();
        let index = endpoints
            .binary_search_by_key(&validator, |endpoint| endpoint.validator)
            .ok()?;
        Some(endpoints[index].clone())
    }

    /// Without a `last_error` of the operation itself, names the latest failed health check. If
    /// validators are missing, it names an endpoint that gets no token, which may need a change of the configuration.
    pub fn build_timeout_error(
        &self,
        timeout: Duration,
        last_error: Option<ClientError>,
    ) -> ClientError {
        let endpoints = self.list_endpoints();
        let distrust_error = match last_error {
            None | Some(ClientError::Transport { .. } | ClientError::UnknownEpoch { .. }) => {
                endpoints
                    .iter()
                    .find_map(|endpoint| endpoint.get_distrust_error())
            }
            Some(_) => None,
        };
        let last_error = distrust_error.or(last_error).or_else(|| {
            let failures = endpoints
                .iter()
                .filter_map(|endpoint| endpoint.get_health_failure());
            Some(failures.max_by_key(|(time, _)| *time)?.1)
        });
        ClientError::Timeout {
            timeout,
            last_error: last_error.map(Box::new),
        }
    }
}

/// Rejects a repeated URL as well, which would count one validator twice in a confirmation.
fn check_endpoints(endpoints: &[EndpointOptions]) -> Result<(), ConfigError> {
    let (mut validators, mut urls) = (BTreeSet::new(), BTreeSet::new());
    for options in endpoints {
        let build_error = |reason| ConfigError::Endpoint {
            validator: options.validator,
            reason,
        };
        if !validators.insert(options.validator) {
            return Err(build_error("the validator is listed twice".into()));
        }
        if let Some(url) = &options.url {
            let (address, _) =
                parse_destination(url, options.token.as_deref()).map_err(build_error)?;
            if !urls.insert(address.base_url) {
                return Err(build_error(format!(
                    "another validator also has URL {url:?}"
                )));
            }
        }
    }
    Ok(())
}
