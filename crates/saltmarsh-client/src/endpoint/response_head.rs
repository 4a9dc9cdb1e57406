//! Reads the body of a response.

use std::time::Duration;

use bytes::Bytes;
use http_body_util::{BodyExt, LengthLimitError, Limited};
use hyper::body::Incoming;
use saltmarsh_types::{Height, ValidatorId};

use super::lane_connections::ConnectionLease;
use crate::connection::describe_error;
use crate::observer::RequestObservation;
use crate::{ClientError, Request, Response, TransportError};

/// A response whose body has not been read. Dropping it cancels the stream.
pub(crate) struct ResponseHead<'a> {
    pub(super) validator: ValidatorId,
    pub status: http::StatusCode,
    pub finalized_height: Height,
    pub is_ready: bool,
    /// The time from the request to this head, without the time to connect.
    pub round_trip: Duration,
    pub(super) retry_after_s: Option<u64>,
    pub(super) body: Incoming,
    pub(super) request: &'a Request,
    pub(super) observation: RequestObservation<'a>,
    pub(super) _lease: ConnectionLease,
}

impl ResponseHead<'_> {
    /// Returns the next part of the body, or `None` at its end.
    pub async fn read_chunk(&mut self) -> Result<Option<Bytes>, ClientError> {
        let frame = self.body.frame().await.transpose();
        let frame = frame.map_err(|error| ClientError::Transport {
            validator: self.validator,
            cause: TransportError::Stream(describe_error(&error)),
        })?;
        Ok(frame.and_then(|frame| frame.into_data().ok()))
    }

    pub async fn read_body(mut self) -> Result<Response, ClientError> {
        let validator = self.validator;
        let max_body_bytes = self.request.max_response_bytes;
        let result = match Limited::new(self.body, max_body_bytes).collect().await {
            Ok(chunks) => {
                let mut body = chunks.to_bytes();
                let has_session =
                    self.request.certificate_session.is_some() && self.status.is_success();
                let attachment = has_session
                    .then(|| body.iter().position(|&byte| byte == b'\n'))
                    .flatten()
                    .map(|index| body.split_off(index + 1));
                Ok(Response {
                    validator,
                    status: self.status.as_u16(),
                    finalized_height: self.finalized_height,
                    body,
                    attachment,
                })
            }
            Err(error) if error.is::<LengthLimitError>() => {
                Err(TransportError::ResponseTooLarge(max_body_bytes))
            }
            Err(error) => Err(TransportError::Stream(describe_error(&*error))),
        };
        self.observation.report_result(result.as_ref());
        let response = result.map_err(|cause| ClientError::Transport { validator, cause })?;
        Ok(match self.retry_after_s {
            Some(delay_s) if !self.status.is_success() => response.with_proxy_delay(delay_s),
            _ => response,
        })
    }
}
