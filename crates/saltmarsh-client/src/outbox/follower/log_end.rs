//! Finds the end of the participant's reference log.
//!
//! Since protocol version 5, a head from any one server proves it. Before, validators only state it.

use std::sync::Arc;
use std::time::Duration;

use saltmarsh_api::{ProofQuery, RangeQuery, ReadQuery, ReferenceLogResponse, paths};
use saltmarsh_types::{Guard, Height, RangeSubject, VerifiedFinalization};
use tokio::time::{Instant, sleep};

use super::Follower;
use crate::hedge::ReadPolicy;
use crate::outbox::anchor::build_policy;
use crate::outbox::scan::LogEnd;
use crate::reads::MAX_BULK_RESPONSE_BYTES;
use crate::{ClientError, Request, Response};

/// Each participant has a head among this many consecutive blocks.
const MAX_HEAD_DISTANCE: u32 = 32;
const HEAD_POLL_INTERVAL: Duration = Duration::from_millis(100);

impl Follower {
    /// Whether heads prove the end of the signer's log.
    pub(super) fn has_heads(&self) -> bool {
        self.signer.get_feed() == self.signer && self.client.find_first_proven_cursor().is_some()
    }

    /// Returns the end of the log in a head at or above `min_height`. It first asks for one under
    /// `certified`, which spares the download of a certificate.
    pub(super) async fn prove_log_end(
        &self,
        min_height: Height,
        mut certified: Option<Arc<VerifiedFinalization>>,
    ) -> Result<LogEnd, ClientError> {
        let (client, started_at) = (&self.client, Instant::now());
        let interval = Duration::from_millis(client.validator_set().parameters().block_interval_ms);
        let timeout = client.shared.options.read_timeout + MAX_HEAD_DISTANCE * interval;
        loop {
            let end = self.read_head(certified.as_ref()).await?;
            if let Some(end) = end.filter(|end| end.guard.height >= min_height) {
                return Ok(end);
            }
            if started_at.elapsed() > timeout {
                return Err(client
                    .shared
                    .dispatch
                    .pool
                    .build_timeout_error(timeout, None));
            }
            if certified.take().is_none() {
                sleep(HEAD_POLL_INTERVAL).await;
            }
        }
    }

    async fn read_head(
        &self,
        certified: Option<&Arc<VerifiedFinalization>>,
    ) -> Result<Option<LogEnd>, ClientError> {
        let client = &self.client;
        let first_height = client.find_first_proven_cursor().map(|first| first.height);
        let first_height = first_height.unwrap_or_default().max(Height(1));
        let query = ProofQuery {
            certified_height: certified.map(|certified| certified.header().height),
            min_height: Some(client.min_height().max(first_height)),
            ..ProofQuery::default()
        };
        let expected = &RangeQuery {
            min_height: query.min_height,
            ..RangeQuery::default()
        };
        let check_response = |response: Response| async move {
            let subject = RangeSubject::Feed(self.signer);
            let page = client.check_range_page(subject, expected, certified, &response);
            let range = page.await?.range;
            let height = range.cursors().end.height.previous();
            let Some(head) = range.head() else {
                // Another validator may have one, so this one does not end the read.
                return match certified {
                    Some(_) => Ok(None),
                    None => Err(response.build_error("the page has no head")),
                };
            };
            if range.finalization().header().height.0 - height.0 >= MAX_HEAD_DISTANCE.into() {
                return Err(
                    response.build_error(format!("the head at height {height} is outdated"))
                );
            }
            Ok(Some(LogEnd {
                guard: Guard {
                    height,
                    ..head.log_end
                },
                last_height: head.log_end.height,
                is_confirmed: true,
            }))
        };
        let request = Request::new(paths::HEAD_PROOF, &[&self.signer], query)
            .with_bulk_lane(MAX_BULK_RESPONSE_BYTES);
        client
            .execute_read(&request, ReadPolicy::default(), check_response)
            .await
    }

    /// Like [`Self::read_log_end`], but an overstated count is outvoted if the client has enough
    /// endpoints. Otherwise it would cause one repair after the other.
    pub(super) async fn confirm_log_end(&self) -> Result<LogEnd, ClientError> {
        if self.has_heads() {
            return self.prove_log_end(self.client.min_height(), None).await;
        }
        match self.client.can_outvote_faults() {
            true => self.read_confirmed_end().await,
            false => self.read_log_end(true).await,
        }
    }

    pub(super) async fn read_confirmed_end(&self) -> Result<LogEnd, ClientError> {
        let log = self.client.get_reference_log(self.signer).await?;
        Ok(build_log_end(&log, log.finalized_height, true))
    }

    /// Returns the longest stated end of the log at a verified height.
    pub(super) async fn read_log_end(&self, should_confirm: bool) -> Result<LogEnd, ClientError> {
        let (client, min_height) = (&self.client, self.client.get_read_height());
        let request = Request::new(
            paths::REFERENCE_LOG,
            &[&self.signer],
            ReadQuery { min_height },
        );
        let check_response = |response: Response| async move {
            let log: ReferenceLogResponse = response.parse_json()?;
            // Verifying `finalized_height` itself would often download another certificate.
            let height = log
                .finalized_height
                .min(client.min_height())
                .max(log.last_height);
            client.accept_height(height, min_height, &response).await?;
            Ok(build_log_end(&log, height, false))
        };
        let policy = build_policy(should_confirm);
        let ends = client
            .collect_responses(&request, policy, check_response)
            .await?;
        Ok(ends
            .into_iter()
            .max_by_key(|end| end.guard.reference_count)
            .unwrap_or_default())
    }
}

fn build_log_end(log: &ReferenceLogResponse, height: Height, is_confirmed: bool) -> LogEnd {
    LogEnd {
        guard: Guard {
            height,
            reference_count: log.reference_count,
        },
        last_height: log.last_height,
        is_confirmed,
    }
}
