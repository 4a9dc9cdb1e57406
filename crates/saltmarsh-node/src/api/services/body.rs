//! Request and response bodies, with bounds on their size, total memory and arrival time.

use std::time::Duration;

use axum::body::{Body, HttpBody};
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use futures_util::StreamExt;
use saltmarsh_api::{BINARY_CONTENT_TYPE, ErrorCode, JSON_CONTENT_TYPE};
use saltmarsh_types::Encode;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::context::RequestContext;
use crate::api::error::{ApiError, ApiResult};
use crate::api::state::capacity::Permit;

/// The largest bundle has 50,001 values, and the largest batch 20,004.
const MAX_JSON_VALUES: usize = 1 << 16;

/// Bytes that count against a capacity until they are dropped.
pub struct ReservedBytes {
    bytes: Vec<u8>,
    permit: Permit,
}

impl AsRef<[u8]> for ReservedBytes {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl ReservedBytes {
    /// Extends the reservation to the `decoded_bytes` of the decoded form, and keeps it for that.
    pub fn into_permit(mut self, decoded_bytes: usize) -> ApiResult<Permit> {
        self.permit
            .add_units(decoded_bytes.saturating_sub(self.bytes.capacity()))?;
        Ok(self.permit)
    }

    pub fn parse_json<T: DeserializeOwned>(&self) -> ApiResult<T> {
        saltmarsh_api::parse_json(&self.bytes, MAX_JSON_VALUES).map_err(|error| {
            ApiError::new(
                ErrorCode::InvalidRequest,
                format!("the JSON body is invalid: {error}"),
            )
        })
    }
}

impl RequestContext {
    pub async fn read_body(&self, body: Body, max_bytes: usize) -> ApiResult<ReservedBytes> {
        let timeout_ms = self.node().config.api.read_timeout_ms;
        let result = tokio::time::timeout(
            Duration::from_millis(timeout_ms),
            self.collect_chunks(body, max_bytes),
        );
        result.await.unwrap_or_else(|_| {
            let message = format!("the request body did not arrive within {timeout_ms} ms");
            Err(ApiError::new(ErrorCode::RequestTimeout, message))
        })
    }

    async fn collect_chunks(&self, body: Body, max_bytes: usize) -> ApiResult<ReservedBytes> {
        let check_size = |size_bytes: u64| {
            if size_bytes > max_bytes as u64 {
                let message = format!(
                    "the request body has at least {size_bytes} bytes, above the limit of {max_bytes}"
                );
                return Err(ApiError::new(ErrorCode::RequestTooLarge, message));
            }
            Ok(())
        };
        check_size(body.size_hint().lower())?;
        let mut buffer = ReservedBytes {
            bytes: Vec::new(),
            permit: self.reserve_memory(0)?,
        };
        let mut chunks = body.into_data_stream();
        while let Some(chunk) = chunks.next().await {
            let chunk = chunk.map_err(|error| ApiError::new(ErrorCode::InvalidRequest, error))?;
            let (size_bytes, capacity_bytes) =
                (buffer.bytes.len() + chunk.len(), buffer.bytes.capacity());
            check_size(size_bytes as u64)?;
            if size_bytes > capacity_bytes {
                let new_capacity_bytes = (2 * capacity_bytes).clamp(size_bytes, max_bytes);
                buffer
                    .permit
                    .add_units(new_capacity_bytes - capacity_bytes)?;
                buffer
                    .bytes
                    .reserve_exact(new_capacity_bytes - buffer.bytes.len());
            }
            buffer.bytes.extend_from_slice(&chunk);
        }
        self.revalidate_credential()?;
        Ok(buffer)
    }

    /// Returns `bytes`, which count against the memory bound until they have been sent.
    pub fn reserve_response_bytes(&self, mut bytes: Vec<u8>) -> ApiResult<Bytes> {
        bytes.shrink_to_fit();
        let permit = self.reserve_memory(bytes.len())?;
        Ok(Bytes::from_owner(ReservedBytes { bytes, permit }))
    }

    pub fn build_response(
        &self,
        content_type: &'static str,
        bytes: Vec<u8>,
    ) -> ApiResult<Response> {
        let body = self.reserve_response_bytes(bytes)?;
        Ok(([(CONTENT_TYPE, content_type)], body).into_response())
    }

    pub fn build_binary_response(&self, value: &impl Encode) -> ApiResult<Response> {
        self.build_response(BINARY_CONTENT_TYPE, value.to_bytes())
    }

    pub fn encode_json(&self, value: &impl Serialize) -> ApiResult<Bytes> {
        self.reserve_response_bytes(
            serde_json::to_vec(value).map_err(ApiError::from_internal_error)?,
        )
    }

    pub fn build_json_response(&self, value: &impl Serialize) -> ApiResult<Response> {
        Ok(wrap_json(self.encode_json(value)?))
    }
}

/// Returns a response whose body is the encoded `json`.
pub fn wrap_json(json: Bytes) -> Response {
    ([(CONTENT_TYPE, JSON_CONTENT_TYPE)], json).into_response()
}
