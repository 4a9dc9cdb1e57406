//! The transitions that are being sent to clients without a token.
//!
//! All responses for one epoch share their body. A client that reads none of its responses therefore
//! does not take the memory for other clients' responses.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use bytes::Bytes;
use parking_lot::Mutex;
use saltmarsh_types::Epoch;

use crate::api::error::ApiResult;

struct SharedBody(Arc<Bytes>);

impl AsRef<[u8]> for SharedBody {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

#[derive(Default)]
pub struct SharedTransitions(Mutex<BTreeMap<Epoch, Weak<Bytes>>>);

impl SharedTransitions {
    /// Returns `encoding` as a body. It calls `reserve_bytes` unless an equal body for `epoch` is in use.
    pub fn share_body(
        &self,
        epoch: Epoch,
        encoding: Vec<u8>,
        reserve_bytes: impl FnOnce(Vec<u8>) -> ApiResult<Bytes>,
    ) -> ApiResult<Bytes> {
        let mut bodies = self.0.lock();
        bodies.retain(|_, body| body.strong_count() > 0);
        // A restart with data loss can replace a transition.
        let body = match bodies.get(&epoch).and_then(Weak::upgrade) {
            Some(body) if *body == encoding => body,
            _ => Arc::new(reserve_bytes(encoding)?),
        };
        bodies.insert(epoch, Arc::downgrade(&body));
        Ok(Bytes::from_owner(SharedBody(body)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn equal_bodies_reserve_memory_once_while_they_are_in_use() {
        let (transitions, mut reservation_count) = (SharedTransitions::default(), 0);
        let mut share_body = |byte| {
            let body = transitions.share_body(Epoch(0), vec![byte], |encoding| {
                reservation_count += 1;
                Ok(encoding.into())
            });
            body.unwrap()
        };
        assert_eq!([1, 1, 1, 2].map(&mut share_body).concat(), [1, 1, 1, 2]);
        share_body(2);
        assert_eq!(reservation_count, 3);
    }
}
