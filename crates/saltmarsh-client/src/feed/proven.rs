//! Reads a participant's feed from one validator, whose pages prove that they omit nothing.
//!
//! That validator can still be stale, or send short pages. So a short page is followed by one from
//! another validator, and every [`PROBE_INTERVAL`] a random other one is asked for its latest
//! certificate. Later pages must reach that height.
//!
//! A consumer of holds alternates between one such request and a [`PageStream`].

use std::time::Duration;

use rand::Rng;
use rand::seq::IteratorRandom;
use saltmarsh_api::{FeedEntry, MAX_PAGE_ENTRIES, RangeQuery};
use saltmarsh_types::{Cursor, Height, ParticipantId, RangeSubject, ValidatorId, VerifiedRange};
use tokio::task::JoinSet;
use tokio::time::Instant;

use super::page_stream::PageStream;
use super::{Feed, IDLE_DELAY, LONG_POLL_TIME, matches_filters};
use crate::backoff::create_generator;
use crate::hedge::ReadPolicy;
use crate::ranges::build_range_request;
use crate::time_estimate::get_unix_time_ms;
use crate::{Client, ClientError, Response};

const PROBE_INTERVAL: Duration = Duration::from_secs(5);
/// The shortest time between the requests of a consumer that waits at the end of its feed. Each page has
/// a certificate, which takes 67 KB with 151 validators.
const MIN_REQUEST_INTERVAL: Duration = Duration::from_millis(360);
/// A cursor further below the latest known block is catching up. Validators keep the heads of this many blocks.
const MAX_FOLLOWER_LAG_BLOCKS: u64 = 32;

pub(super) struct ProvenSources {
    previous: Option<ValidatorId>,
    /// Whether the previous page had fewer receipts than its validator could have sent.
    was_short: bool,
    /// Whether it had receipts and ended far below its certificate. The next page needs no other certificate.
    is_catching_up: bool,
    probe_at: Instant,
    /// It runs beside the pages, which would otherwise wait for a new connection.
    probe: JoinSet<()>,
    /// No request that waits starts earlier.
    next_request_at: Instant,
    /// The source and the end of the previous page, if that reached its certified block.
    continuation: Option<(ValidatorId, Cursor)>,
    /// Its next page starts at the cursor of `continuation`.
    stream: Option<PageStream>,
    /// Keeps a stream that fails at once from taking every second request.
    next_stream_at: Instant,
}

impl ProvenSources {
    pub fn new() -> Self {
        Self {
            previous: None,
            was_short: false,
            is_catching_up: false,
            // Consumers that start together must not open their connections together.
            probe_at: Instant::now() + PROBE_INTERVAL.mul_f64(create_generator().random()),
            probe: JoinSet::new(),
            next_request_at: Instant::now(),
            continuation: None,
            stream: None,
            next_stream_at: Instant::now(),
        }
    }

    fn record_page(&mut self, source: ValidatorId, range: &VerifiedRange) {
        let (next_cursor, height) = (range.cursors().end, range.finalization().header().height);
        self.continuation = (next_cursor.height > height).then_some((source, next_cursor));
        self.was_short =
            next_cursor.height <= height && range.receipts().len() < MAX_PAGE_ENTRIES as usize;
        self.is_catching_up = !range.receipts().is_empty()
            && height.0.saturating_sub(next_cursor.height.0) > MAX_FOLLOWER_LAG_BLOCKS;
    }
}

impl Client {
    /// Returns the height that a proven answer about the present must reach. That is the one of
    /// [`Self::confirm_finalized_height`], unless the client has only untrusted followers. They can be
    /// stale, so their block must then have the time of the local clock.
    pub async fn find_current_height(&self) -> Result<Height, ClientError> {
        if !self.list_confirming_validators().is_empty() {
            return self.confirm_finalized_height().await;
        }
        self.get_finalized_height().await?;
        self.wait_for_recent_block().await
    }

    /// Returns the height of the latest verified block, once that has the time of the local clock.
    pub(crate) async fn wait_for_recent_block(&self) -> Result<Height, ClientError> {
        let (timeout, started_at) = (self.shared.options.read_timeout, Instant::now());
        let mut delay = Duration::ZERO;
        while !self.has_recent_block() {
            if !delay.is_zero() && started_at.elapsed() > timeout {
                let (height, timestamp_ms) = self.shared.finality.get_latest_block();
                let age_ms = timestamp_ms.abs_diff(get_unix_time_ms());
                return Err(ClientError::StaleFollowers { height, age_ms });
            }
            tokio::time::sleep(std::mem::replace(&mut delay, MIN_REQUEST_INTERVAL)).await;
            self.get_finalized_height().await?;
        }
        Ok(self.shared.finality.get_latest_block().0)
    }
}

impl Feed {
    /// Returns the participant whose proven feed has the entries of protocol version 5. A search by
    /// reference is faster with the validators' index.
    pub(super) fn find_provable_feed(&self) -> Option<ParticipantId> {
        let options = &self.options;
        let is_provable = self.client.shared.options.verify_proofs
            && options.reference.or(options.original_reference).is_none();
        options
            .participant
            .filter(|participant| is_provable && participant.get_feed() == *participant)
    }

    /// Returns the participant whose proven feed has the next entries.
    pub(super) fn find_proven_feed(&self) -> Option<ParticipantId> {
        let first_cursor = self.client.find_first_proven_cursor()?;
        self.find_provable_feed()
            .filter(|_| first_cursor <= self.next_position)
    }

    /// Returns the next entries and the position after them.
    pub(super) async fn read_proven_entries(
        &mut self,
        participant: ParticipantId,
        should_wait: bool,
    ) -> Result<(Vec<FeedEntry>, Cursor), ClientError> {
        let page = self.read_proven_page(participant, self.next_position, should_wait);
        let range = page.await?;
        let entries = (range.receipts().iter())
            .filter_map(|own| FeedEntry::from_receipt(own.cursor, own.timestamp_ms, &own.receipt));
        let entries = entries.filter(|entry| matches_filters(&self.options, entry));
        Ok((entries.collect(), range.cursors().end))
    }

    /// Returns the unfiltered page at `cursor`, and leaves this feed's own cursor unchanged.
    pub(crate) async fn read_proven_page(
        &mut self,
        participant: ParticipantId,
        cursor: Cursor,
        should_wait: bool,
    ) -> Result<VerifiedRange, ClientError> {
        let mut wait_time = should_wait.then_some(LONG_POLL_TIME);
        if should_wait && let Some((source, stream)) = self.open_stream(participant, cursor) {
            // A call that was cancelled has consumed its page.
            let page = stream.next_page().await;
            if let Some(range) = page.filter(|range| range.cursors().start == cursor) {
                self.client.check_chain()?;
                self.sources.record_page(source, &range);
                return Ok(range);
            }
            // This call has waited already.
            wait_time = None;
        }
        (self.sources.continuation, self.sources.stream) = (None, None);
        if should_wait {
            tokio::time::sleep_until(self.sources.next_request_at).await;
        }
        self.start_probe_if_due();
        // After a failure, the next request brings its own certificate.
        let is_catching_up = std::mem::take(&mut self.sources.is_catching_up);
        let (client, started_at) = (&self.client, Instant::now());
        let latest = client.shared.finality.get_latest_finalization();
        let certified = latest.filter(|_| is_catching_up);
        let first_height = client.find_first_proven_cursor().map(|first| first.height);
        let query = RangeQuery {
            cursor: Some(cursor),
            wait_ms: wait_time
                .filter(|_| certified.is_none())
                .map(|time| time.as_millis() as u64),
            certified_height: certified
                .as_ref()
                .map(|certified| certified.header().height),
            min_height: client.get_read_height().max(first_height),
            ..RangeQuery::default()
        };
        let short_source = self.sources.previous.filter(|_| self.sources.was_short);
        let policy = ReadPolicy {
            preferred: short_source.and_then(|previous| {
                self.select_next_source(client.list_proof_sources(), previous)
            }),
            ..ReadPolicy::default()
        };
        let (subject, certified) = (RangeSubject::Feed(participant), certified.as_ref());
        let check_response = |response: Response| async move {
            let checked = client
                .check_range_page(subject, &query, certified, &response)
                .await?;
            Ok((response.validator, checked.range))
        };
        let request = build_range_request(subject, query);
        let read = client.execute_read(&request, policy, check_response);
        let (source, range) = read.await?;

        let sources = &mut self.sources;
        sources.record_page(source, &range);
        sources.previous = Some(policy.preferred.unwrap_or(source));
        sources.next_request_at = match sources.is_catching_up {
            true => started_at,
            false => started_at + MIN_REQUEST_INTERVAL,
        };
        if range.cursors().end == cursor && !should_wait {
            tokio::time::sleep(IDLE_DELAY).await;
        }
        Ok(range)
    }

    /// Returns the end of the previous page, if that reached its certified block.
    pub(crate) fn find_continuation_cursor(&self) -> Option<Cursor> {
        self.sources.continuation.map(|(_, cursor)| cursor)
    }

    /// Returns the open stream or a new one, if this consumer may continue at `cursor` with it.
    fn open_stream(
        &mut self,
        participant: ParticipantId,
        cursor: Cursor,
    ) -> Option<(ValidatorId, &mut PageStream)> {
        let (sources, now) = (&mut self.sources, Instant::now());
        let (source, _) = sources.continuation.filter(|&(_, end)| end == cursor)?;
        if self.options.include_holds && sources.stream.is_none() && now >= sources.next_stream_at {
            sources.stream = Some(PageStream::open(&self.client, source, participant, cursor));
            sources.next_stream_at = now + LONG_POLL_TIME;
            sources.next_request_at = sources.next_request_at.max(now) + MIN_REQUEST_INTERVAL;
        }
        Some((source, sources.stream.as_mut()?))
    }

    fn start_probe_if_due(&mut self) {
        let now = Instant::now();
        if now < self.sources.probe_at || self.client.pinned_validator.is_some() {
            return;
        }
        self.sources.probe_at = now + PROBE_INTERVAL;
        if let Some(validator) = self
            .sources
            .previous
            .and_then(|previous| self.select_random_source(previous))
        {
            let client = self.client.clone();
            // After a failure, the next probe asks another validator.
            let probe = async move { _ = client.learn_finalized_height(validator).await };
            // This cancels an unanswered probe.
            self.sources.probe = JoinSet::new();
            self.sources.probe.spawn(probe);
        }
    }

    fn select_random_source(&self, previous: ValidatorId) -> Option<ValidatorId> {
        let mut validators = self.client.list_proof_sources();
        validators.retain(|&validator| {
            validator != previous && self.client.shared.dispatch.pool.has_access(validator)
        });
        self.client.shared.dispatch.update(|dispatcher, now| {
            let healthy = validators
                .into_iter()
                .filter(|&validator| dispatcher.is_healthy(now, validator));
            healthy.choose(&mut create_generator())
        })
    }
}
