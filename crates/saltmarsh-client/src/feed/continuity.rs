//! Ends a feed whose pages would otherwise be of two chains.
//!
//! Block time jumps at a restart, by at least the duration of the outage. After each gap in the
//! timestamps of the client's certificates, one proof shows that the newer descends from the older.

use std::sync::Arc;

use saltmarsh_api::ErrorCode;
use saltmarsh_types::VerifiedFinalization;

use crate::epoch::GRACE_PERIOD;
use crate::hedge::ReadPolicy;
use crate::{Client, ClientError};

/// A restart adds more than `batch_ttl_ms` to block time, or else its operators' steps take longer than this.
const MAX_UNPROVEN_GAP_MS: u64 = 5_000;

#[derive(Default)]
pub(super) struct Continuity {
    /// The client's newest certificate after the previous page.
    previous: Option<Arc<VerifiedFinalization>>,
    /// Whether the current chain is known to lack it.
    is_replaced: bool,
    /// Whether a restart can lie between two pages, or before the first. The feed resets it.
    pub has_gap: bool,
}

impl Continuity {
    /// Returns `result`, that of reading a page, unless the chain of the previous pages has been replaced.
    pub async fn check_read<T>(
        &mut self,
        client: &Client,
        result: Result<T, ClientError>,
    ) -> Result<T, ClientError> {
        let client = client.unpin_validator();
        if let Some(previous) = &self.previous
            && !self.is_replaced
            && matches!(result, Err(ClientError::Timeout { .. }))
            && !client.shared.finality.is_reversed(previous.header())
        {
            // A shorter chain answers no request with this client's `min_height`.
            let update = Box::pin(client.update_restart_history());
            let _ = tokio::time::timeout(2 * GRACE_PERIOD, update).await;
        }
        let newest = client.shared.finality.get_newest_finalization();
        let certificates = self.previous.as_deref().zip(newest.as_deref());
        self.has_gap |= certificates.map_or(result.is_ok(), |(previous, newest)| {
            exceeds_gap_limit(&client, previous, newest)
        });
        if let Some(previous) = &self.previous {
            let comparison = Box::pin(is_replaced(&client, previous, newest.as_deref()));
            self.is_replaced = self.is_replaced || comparison.await?;
            if self.is_replaced {
                return Err(ClientError::ChainReplaced(previous.header().height));
            }
        }
        if result.is_ok() {
            self.previous = newest.or(self.previous.take());
        }
        result
    }
}

fn exceeds_gap_limit(
    client: &Client,
    previous: &VerifiedFinalization,
    newest: &VerifiedFinalization,
) -> bool {
    let gap_ms = (newest.header().timestamp_ms).saturating_sub(previous.header().timestamp_ms);
    gap_ms > MAX_UNPROVEN_GAP_MS.min(client.genesis().parameters().batch_ttl_ms)
}

/// Whether a restart record or the chain of `newest` shows that `previous` is reversed.
async fn is_replaced(
    client: &Client,
    previous: &VerifiedFinalization,
    newest: Option<&VerifiedFinalization>,
) -> Result<bool, ClientError> {
    let (header, finality) = (previous.header(), &client.shared.finality);
    if finality.is_reversed(header) {
        return Ok(true);
    }
    let Some(newest) = newest.filter(|newest| newest.header().timestamp_ms > header.timestamp_ms)
    else {
        return Ok(false);
    };
    // Block time never decreases along one chain.
    if newest.header().height <= header.height {
        return Ok(true);
    }
    if !exceeds_gap_limit(client, previous, newest) {
        return Ok(false);
    }
    let proof = client.prove_ancestor(newest, header.height, ReadPolicy::default());
    match proof.await {
        Ok(digest) => Ok(digest != previous.digest()),
        Err(error) if error.code() == Some(ErrorCode::HistoryPruned) => {
            client.update_restart_history().await?;
            Ok(finality.is_reversed(header))
        }
        Err(error) => Err(error),
    }
}
