//! Checks access tokens, sessions and request rates.

use std::collections::BTreeMap;

use parking_lot::{Mutex, RwLock};
use saltmarsh_api::ErrorCode;
use saltmarsh_crypto::{Digest, hash_bytes};
use saltmarsh_ledger::LedgerReader;
use saltmarsh_types::{RateLimit, TokenBucket};

use super::owner::Owner;
use super::sessions::{Session, Sessions, build_expiry_error, is_session_token};
use crate::access::{AccessScope, AccessTokens, TokenIndex};
use crate::api::error::{ApiError, ApiResult};
use crate::clock::read_clocks;
use crate::config::ApiConfig;
use crate::error::Result;

/// What identifies a client.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Credential {
    /// The SHA-256 digest of an access token.
    Token(Digest),
    Session(Session),
    /// The token of a session that is too old, or that this process has not opened.
    ExpiredSession,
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
    pub sessions: Sessions,
    ledger: LedgerReader,
    /// One entry per token that was used, and one for all sessions of a key.
    limiters: Mutex<BTreeMap<Owner, TokenBucket>>,
    max_requests_per_s: u32,
}

impl Authenticator {
    pub fn new(config: &ApiConfig, ledger: LedgerReader) -> Self {
        Self {
            tokens: RwLock::default(),
            has_anonymous_monitoring: config.access_tokens_file.is_none(),
            sessions: Sessions::new(),
            ledger,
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

    /// Returns the credential of a new request with the bearer `token`.
    pub fn parse_credential(&self, token: Option<&str>) -> Credential {
        match token {
            None => Credential::Anonymous,
            Some(token) if is_session_token(token) => {
                let (session, now) = (self.sessions.parse_token(token), read_clocks().monotonic);
                let session = session.filter(|session| session.check_lifetime(now).is_ok());
                session.map_or(Credential::ExpiredSession, Credential::Session)
            }
            Some(token) => Credential::Token(hash_bytes(token.as_bytes())),
        }
    }

    /// Returns whether any session has ended, because its key is no longer registered.
    pub fn end_rotated_sessions(&self) -> bool {
        let state = self.ledger.get_state();
        self.sessions
            .remove_rotated_keys(|signer| state.get_public_key(signer))
    }

    /// Returns what `credential` may see now, and whose resources its requests use. It ignores a
    /// session's lifetime.
    pub fn authenticate(&self, credential: Credential) -> ApiResult<(AccessScope, Owner)> {
        let digest = match credential {
            Credential::Token(digest) => digest,
            Credential::Session(session) => {
                let (state, signer) = (self.ledger.get_state(), session.signer);
                self.sessions
                    .check_key(session, state.get_public_key(signer))?;
                return Ok((AccessScope::Participant(signer), Owner::Session(signer)));
            }
            Credential::ExpiredSession => {
                let reason = "it is an hour old, or this process has not opened it";
                return Err(build_expiry_error(reason));
            }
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
        let owner = match credential {
            Credential::Token(digest) => Owner::Token(digest),
            Credential::Session(session) => Owner::Session(session.signer),
            Credential::ExpiredSession | Credential::Anonymous => Owner::Anonymous,
        };
        let mut limiters = self.limiters.lock();
        let limiter = limiters
            .entry(owner)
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
