//! Receives the proven pages of consecutive blocks in one response, so that no page waits for the
//! interval between requests.
//!
//! A stream has no failover and reports no error. However it ends, an ordinary request follows it.

use std::time::Duration;

use saltmarsh_api::stream::{FrameDecoder, PageFrame, PageStreamQuery};
use saltmarsh_api::{RangeQuery, paths};
use saltmarsh_types::{Cursor, ParticipantId, RangeSubject, ValidatorId, VerifiedRange};
use tokio::sync::mpsc;
use tokio::task::JoinSet;

use super::LONG_POLL_TIME;
use crate::reads::MAX_BULK_RESPONSE_BYTES;
use crate::{Client, Request, Response};

/// Bounds the delay that a silent validator causes. An honest one ends the response a round trip after `wait_ms`.
const STREAM_TIMEOUT: Duration = LONG_POLL_TIME.saturating_add(Duration::from_millis(250));

/// Dropping it cancels the request.
pub(super) struct PageStream {
    pages: mpsc::Receiver<VerifiedRange>,
    _task: JoinSet<()>,
}

impl PageStream {
    pub fn open(
        client: &Client,
        source: ValidatorId,
        participant: ParticipantId,
        cursor: Cursor,
    ) -> Self {
        let (sender, pages) = mpsc::channel(1);
        let (client, mut task) = (client.clone(), JoinSet::new());
        task.spawn(async move {
            let pages = forward_pages(&client, source, participant, cursor, sender);
            _ = tokio::time::timeout(STREAM_TIMEOUT, pages).await;
        });
        Self { pages, _task: task }
    }

    /// Each page is verified, has a receipt, and starts at the end of the previous one.
    pub async fn next_page(&mut self) -> Option<VerifiedRange> {
        self.pages.recv().await
    }
}

async fn forward_pages(
    client: &Client,
    source: ValidatorId,
    participant: ParticipantId,
    mut cursor: Cursor,
    sender: mpsc::Sender<VerifiedRange>,
) -> Option<()> {
    let query = PageStreamQuery {
        cursor: Some(cursor),
        wait_ms: Some(LONG_POLL_TIME.as_millis() as u64),
    };
    let request = Request::new(paths::FEED_PROOF_STREAM, &[&participant], query)
        .with_bulk_lane(MAX_BULK_RESPONSE_BYTES);
    let endpoint = client.shared.dispatch.pool.find_endpoint(source)?;
    let head = endpoint.start_request(&request).await.ok();
    let mut head = head.filter(|head| head.status.is_success())?;
    let mut decoder = FrameDecoder::new(MAX_BULK_RESPONSE_BYTES);
    loop {
        let Some(PageFrame(body)) = decoder.next_frame().ok()? else {
            decoder.push(head.read_chunk().await.ok()??);
            continue;
        };
        let response = Response {
            validator: source,
            status: head.status.as_u16(),
            finalized_height: head.finalized_height,
            body,
            attachment: None,
        };
        let query = RangeQuery {
            cursor: Some(cursor),
            ..RangeQuery::default()
        };
        let page =
            client.check_range_page(RangeSubject::Feed(participant), &query, None, &response);
        let range = page.await.ok()?.range;
        if range.receipts().is_empty() {
            return None;
        }
        cursor = range.cursors().end;
        sender.send(range).await.ok()?;
    }
}
