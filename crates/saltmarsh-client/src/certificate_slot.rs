//! The verified finalization of one height, and the requests that wait for it.
//!
//! Each request can download it from the validator that claimed the height, so a validator that
//! withholds it delays the others by a bounded time. They start one after the other, so that normally
//! one download serves them all.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use saltmarsh_types::{ValidatorId, VerifiedFinalization};
use tokio::sync::SetOnce;

use crate::ClientError;

/// The time that one source of the certificate gets before the next one is asked.
const DOWNLOAD_INTERVAL: Duration = Duration::from_millis(200);

/// A source's position in the order of downloads, and the lock that its one download holds.
type Source = (u32, Arc<tokio::sync::Mutex<()>>);

#[derive(Default)]
pub(crate) struct CertificateSlot {
    finalization: SetOnce<Arc<VerifiedFinalization>>,
    sources: Mutex<BTreeMap<ValidatorId, Source>>,
}

impl CertificateSlot {
    pub fn is_filled(&self) -> bool {
        self.finalization.initialized()
    }

    /// Stores `finalization` unless the slot is filled.
    pub fn set_finalization(&self, finalization: Arc<VerifiedFinalization>) {
        let _ = self.finalization.set(finalization);
    }

    /// Waits for the finalization. `download`, a request to `source`, starts after one
    /// [`DOWNLOAD_INTERVAL`] per earlier source, and one more if `is_attachment_expected`.
    pub async fn wait_for_finalization(
        &self,
        source: ValidatorId,
        is_attachment_expected: bool,
        download: impl Future<Output = Result<Arc<VerifiedFinalization>, ClientError>>,
    ) -> Result<Arc<VerifiedFinalization>, ClientError> {
        let download_in_order = async {
            let (rank, lock) = {
                let mut sources = self.sources.lock();
                let rank = sources.len() as u32;
                sources
                    .entry(source)
                    .or_insert((rank, Arc::default()))
                    .clone()
            };
            let delay = DOWNLOAD_INTERVAL * (rank + u32::from(is_attachment_expected));
            if !delay.is_zero() {
                tokio::time::sleep(delay).await;
            }
            let _guard = lock.lock().await;
            if !self.is_filled() {
                self.set_finalization(download.await?);
            }
            Ok(self.finalization.wait().await.clone())
        };
        tokio::select! {
            biased;
            finalization = self.finalization.wait() => Ok(finalization.clone()),
            result = download_in_order => result,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU32, Ordering};

    use futures_util::future::join_all;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn asks_many_slow_sources_at_a_bounded_rate() {
        for (elapsed_ms, expected_count) in [(20, 1), (70, 1), (1_100, 6), (7_900, 40)] {
            let (slot, download_count) = (CertificateSlot::default(), AtomicU32::new(0));
            let requests = (0..40).map(|id| {
                let download = async {
                    download_count.fetch_add(1, Ordering::Relaxed);
                    std::future::pending().await
                };
                slot.wait_for_finalization(ValidatorId(id), false, download)
            });
            let timeout = Duration::from_millis(elapsed_ms);
            let result = tokio::time::timeout(timeout, join_all(requests)).await;
            assert!(result.is_err());
            assert_eq!(download_count.into_inner(), expected_count);
        }
    }
}
