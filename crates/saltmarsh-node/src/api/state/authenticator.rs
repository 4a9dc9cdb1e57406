//! Checks access tokens and request rates.

use std::collections::BTreeMap;

use parking_lot::{Mutex, RwLock};
use saltmarsh_api::ErrorCode;
use saltmarsh_crypto::Digest;
use saltmarsh_types::{RateLimit, TokenBucket};

use super::owner::Owner;
use crate::access::{AccessScope, AccessTokens, TokenIndex};
use crate::api::error::{ApiError, ApiResult};
use crate::clock::read_clocks;
use crate::config::ApiConfig;
use crate::error::Result;

/// What identifies a client.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Credential {
    /// The SHA-256 digest of an access token.
    Token(Digest),
    /// The request has no access token.
    Anonymous,
}

pub struct Authenticator {
    /// `None` while the token file is invalid.
    tokens: RwLock<Option<TokenIndex>>,
    /// Set without `api.access_tokens_file`, in which case the API listens only on loopback.
    has_anonymous_monitoring: bool,
    /// One entry per valid credential that was used.
    limiters: Mutex<BTreeMap<Credential, TokenBucket>>,
    max_requests_per_s: u32,
}

impl Authenticator {
    pub fn new(config: &ApiConfig) -> Self {
        Self {
            tokens: RwLock::default(),
            has_anonymous_monitoring: config.access_tokens_file.is_none(),
            limiters: Mutex::default(),
            max_requests_per_s: config.max_requests_per_s,
        }
    }

    /// After an error no token is valid, because the failed edit may have been a revocation.
    pub fn replace_tokens(&self, loaded_tokens: Result<AccessTokens>) -> Result<()> {
        *self.tokens.write() = loaded_tokens.as_ref().ok().map(AccessTokens::build_index);
        self.limiters.lock().clear();
        loaded_tokens.map(drop)
    }

    /// Returns what `credential` may see now, and whose resources its requests use.
    pub fn authenticate(&self, credential: Credential) -> ApiResult<(AccessScope, Owner)> {
        let digest = match credential {
            Credential::Token(digest) => digest,
            Credential::Anonymous if self.has_anonymous_monitoring => {
                return Ok((AccessScope::Metrics, Owner::Anonymous));
            }
            Credential::Anonymous => {
                let message = "the header `Authorization: Bearer TOKEN` is required";
                return Err(ApiError::new(ErrorCode::Unauthenticated, message));
            }
        };
        let Some(tokens) = &*self.tokens.read() else {
            let message = "the validator accepts no access token while its token file is invalid";
            return Err(ApiError::new(ErrorCode::NotReady, message));
        };
        match tokens.find_scope(&digest) {
            Some(scope @ AccessScope::Participant(id)) => Ok((scope, Owner::Participant(id))),
            Some(scope) => Ok((scope, Owner::Token(digest))),
            None => Err(ApiError::new(
                ErrorCode::Unauthenticated,
                "the access token is not valid on this validator",
            )),
        }
    }

    pub fn check_rate(&self, credential: Credential) -> ApiResult<()> {
        let now = read_clocks().monotonic;
        let mut limiters = self.limiters.lock();
        let limit = RateLimit::new(
            self.max_requests_per_s.into(),
            self.max_requests_per_s.into(),
        );
        let limiter = limiters
            .entry(credential)
            .or_insert(TokenBucket::new(limit));
        if let Some(refill_at) = limiter.get_refill_time(1, now) {
            let delay = refill_at - now;
            let message = format!(
                "the limit is {} requests per second",
                self.max_requests_per_s
            );
            return Err(ApiError::new(ErrorCode::RateLimited, message)
                .with_retry_after_ms(delay.as_millis() as u64 + 1));
        }
        limiter.consume_tokens(1, now);
        Ok(())
    }
}
