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

/// The refusal of the last `refused_count` requests of a group.
pub struct RateExcess {
    pub refused_count: usize,
    pub error: ApiError,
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

    /// Counts as many of `request_count` requests as the rate of `credential` permits.
    pub fn check_rate(
        &self,
        credential: Credential,
        request_count: usize,
    ) -> Result<(), RateExcess> {
        let (now, rate) = (read_clocks().monotonic, self.max_requests_per_s.into());
        let mut limiters = self.limiters.lock();
        let limiter = limiters
            .entry(credential)
            .or_insert(TokenBucket::new(RateLimit::new(rate, rate)));
        let permitted_count = limiter.count_tokens(now).min(request_count);
        limiter.consume_tokens(permitted_count, now);
        let refused_count = request_count - permitted_count;
        if refused_count == 0 {
            return Ok(());
        }
        let delay = limiter.get_refill_time(refused_count, now).unwrap_or(now) - now;
        let message = format!("the limit is {rate} requests and streamed batches per second");
        Err(RateExcess {
            refused_count,
            error: ApiError::new(ErrorCode::RateLimited, message)
                .with_retry_after_ms(delay.as_millis() as u64 + 1),
        })
    }
}
