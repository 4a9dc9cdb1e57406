//! HTTP requests that are independent of the validator, and complete responses.

use std::fmt::Display;
use std::time::Duration;

use bytes::Bytes;
use http_body_util::Full;
use saltmarsh_api::paths::build_path;
use saltmarsh_api::{ErrorCode, ErrorResponse, HealthResponse};
use saltmarsh_types::{BatchKey, Decode, Height, ValidatorId};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::ClientError;
use crate::error::BAD_GATEWAY_PREFIX;

/// Holds the claims of the largest batch, a validator set change, in hexadecimal.
const MAX_INTERACTIVE_RESPONSE_BYTES: usize = 32 << 20;
/// Bounds the memory that parsing needs. A block with 4,000 batches has about 50,000 values, and a
/// page of 10,000 statement entries 120,000.
const MAX_JSON_VALUE_COUNT: usize = 1_000_000;

/// HAProxy's default error page for a backend without a running server has it.
const HAPROXY_OUTAGE_TEXT: &str = "No server is available to handle this request.";

/// Each lane has its own TCP connection, so that a download never delays an acknowledgement.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Lane {
    Interactive,
    Bulk,
}

#[derive(Debug, Clone)]
pub struct Request {
    /// The route template, one of [`saltmarsh_api::paths`].
    pub route: &'static str,
    /// The path and query.
    pub target: String,
    /// The content type and body of a POST; `None` for a GET.
    pub body: Option<(&'static str, Bytes)>,
    /// The batch that is submitted or whose status is requested.
    pub batch_key: Option<BatchKey>,
    pub(crate) lane: Lane,
    /// The value of the `Accept` header.
    pub(crate) accepted_type: Option<&'static str>,
    /// The value of the certificate session header.
    pub(crate) certificate_session: Option<u64>,
    pub(crate) max_response_bytes: usize,
    /// How long a healthy validator may wait or work before it answers.
    pub(crate) service_time: Duration,
    /// Whether `min_height` is above every known height, so that `height_not_reached` is no failure.
    pub(crate) has_future_height: bool,
}

impl Request {
    pub(crate) fn new(
        route: &'static str,
        parameters: &[&dyn Display],
        query: impl Serialize,
    ) -> Self {
        let mut target = build_path(route, parameters);
        let query = serde_urlencoded::to_string(query).expect("queries have scalar fields only");
        if !query.is_empty() {
            target.extend(["?", &query]);
        }
        Self::from_target(route, target)
    }

    pub(crate) fn from_target(route: &'static str, target: String) -> Self {
        Self {
            route,
            target,
            body: None,
            batch_key: None,
            lane: Lane::Interactive,
            accepted_type: None,
            certificate_session: None,
            max_response_bytes: MAX_INTERACTIVE_RESPONSE_BYTES,
            service_time: Duration::ZERO,
            has_future_height: false,
        }
    }

    /// Returns the `min_height` query parameter.
    pub fn get_min_height(&self) -> Option<Height> {
        self.target
            .split(['?', '&'])
            .find_map(|parameter| parameter.strip_prefix("min_height=")?.parse().ok())
    }

    pub(crate) fn build_body(&self) -> Full<Bytes> {
        let body = self.body.as_ref().map(|(_, body)| body.clone());
        body.unwrap_or_default().into()
    }

    pub(crate) fn with_bulk_lane(self, max_response_bytes: usize) -> Self {
        Self {
            lane: Lane::Bulk,
            max_response_bytes,
            ..self
        }
    }

    pub(crate) fn with_body(self, content_type: &'static str, body: Bytes) -> Self {
        // Allows for an upload rate of 1 MB/s.
        let upload_time = Duration::from_micros(body.len() as u64);
        Self {
            body: Some((content_type, body)),
            ..self
        }
        .with_service_time(upload_time)
    }

    pub(crate) fn with_service_time(mut self, service_time: Duration) -> Self {
        self.service_time += service_time;
        self
    }
}

#[derive(Debug, Clone)]
pub struct Response {
    pub validator: ValidatorId,
    pub status: u16,
    /// The value of the finalized height header; 0 if it is absent.
    pub finalized_height: Height,
    pub body: Bytes,
    /// The encoded finalization that follows the JSON of an acknowledgement. It is empty if the
    /// validator states that it has attached it to another one.
    pub attachment: Option<Bytes>,
}

impl Response {
    /// Converts a status other than 2xx to an error.
    pub(crate) fn check_status(self) -> Result<Self, ClientError> {
        if (200..300).contains(&self.status) {
            return Ok(self);
        }
        // A proxy in front of the validator answers in its own format.
        let response = self
            .parse_json()
            .unwrap_or_else(|_| build_proxy_error(self.status, &self.body));
        Err(ClientError::Api {
            validator: self.validator,
            response,
        })
    }

    /// Puts the `Retry-After` header of a proxy's error into the body, where a validator states it.
    /// A body in one of the API's formats is kept.
    pub(crate) fn with_proxy_delay(mut self, delay_s: u64) -> Self {
        if self.parse_json::<ErrorResponse>().is_err()
            && self.parse_json::<HealthResponse>().is_err()
        {
            let error = ErrorResponse {
                retry_after_ms: Some(delay_s.saturating_mul(1000)),
                ..build_proxy_error(self.status, &self.body)
            };
            self.body = serde_json::to_vec(&error)
                .expect("it has only string keys")
                .into();
        }
        self
    }

    pub(crate) fn parse_json<T: DeserializeOwned>(&self) -> Result<T, ClientError> {
        saltmarsh_api::parse_json(&self.body, MAX_JSON_VALUE_COUNT)
            .map_err(|error| self.build_error(error))
    }

    pub(crate) fn decode_body<T: Decode>(&self) -> Result<T, ClientError> {
        T::from_bytes(self.body.clone()).map_err(|error| self.build_error(error))
    }

    /// Returns the error that rejects this response for `reason`.
    pub(crate) fn build_error(&self, reason: impl ToString) -> ClientError {
        ClientError::InvalidResponse {
            validator: self.validator,
            reason: reason.to_string(),
        }
    }
}

/// Returns the error for a response with `status` whose `body` is not in the API's format.
///
/// Other answers with 503, such as those of a rate limit, say nothing about the validator.
fn build_proxy_error(status: u16, body: &[u8]) -> ErrorResponse {
    let is_haproxy_outage =
        status == 503 && String::from_utf8_lossy(body).contains(HAPROXY_OUTAGE_TEXT);
    if status == 502 || is_haproxy_outage {
        return ErrorResponse::new(
            ErrorCode::Unrecognized,
            format!("{BAD_GATEWAY_PREFIX}{status}"),
        );
    }
    ErrorResponse::new(ErrorCode::Unrecognized, format!("HTTP status {status}"))
}
