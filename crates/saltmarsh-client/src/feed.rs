//! The feed of finalized transfers. It resumes on any validator, and yields each entry once, in
//! ledger order.

mod page_stream;
mod proven;
mod restarts;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use saltmarsh_api::{
    BINARY_CONTENT_TYPE, ClaimRequest, Cursor, ErrorCode, FeedCursor, FeedEntry, FeedPage,
    FeedQuery, MAX_PAGE_ENTRIES, ProvenFeedPage, StaleCursorError, paths,
};
use saltmarsh_dispatch::Failure;
use saltmarsh_types::{
    AccountId, ClaimedReceipts, Height, ParticipantId, Reference, RestartHistory, ValidatorId,
    VerifiedReceipt,
};

use self::proven::ProvenSources;
use crate::confirmation::{Confirmation, Demand};
use crate::hedge::ReadPolicy;
use crate::participant_filter::ParticipantFilter;
use crate::reads::MAX_BULK_RESPONSE_BYTES;
use crate::{Client, ClientError, Request, Response};

/// Also bounds the delay that a validator causes by failing silently during a long poll.
pub(crate) const LONG_POLL_TIME: Duration = Duration::from_secs(2);
/// The pause after a page that does not advance the cursor.
const IDLE_DELAY: Duration = Duration::from_millis(50);

/// An entry must match all the given filters.
#[derive(Debug, Clone, Copy, Default)]
pub struct FeedOptions {
    /// The first position to return, inclusive: a saved [`Feed::cursor`], or `height.into()`.
    pub cursor: FeedCursor,
    /// Matches transfers that this participant signed, and the payments and holds whose payer or payee it owns.
    pub participant: Option<ParticipantId>,
    /// Matches transfers with this payer or payee.
    pub account: Option<AccountId>,
    pub reference: Option<Reference>,
    /// Matches the returns of the payment with this reference.
    pub original_reference: Option<Reference>,
    /// Adds every outcome other than `settled`. Only its signer and operators get a rejected transfer.
    pub include_rejected: bool,
    /// Adds the outcomes `held` and `hold_rejected`, which move no funds. A participant's consumer then gets
    /// the entries of each block at once, with its certificate, instead of at most three pages per second.
    pub include_holds: bool,
    /// Proofs exclude invented entries, but not omitted ones. So a feed merges the pages of
    /// `confirmation_count` validators, of which an honest one supplies every entry. If the client has
    /// fewer endpoints, or some are stopped, it merges the others, or with this option fails. See `journal/client-trust.md`.
    ///
    /// From protocol version 5 on, one validator proves that the feed of a `participant` is complete.
    pub confirm_completeness: bool,
}

/// Cancelling a call, or an error, loses no entry: the next call continues at [`Self::cursor`].
///
/// After a restart with data loss has reversed a block that its client has seen, every call fails with
/// [`ClientError::StaleCursor`], which says where a new client resumes, or [`ClientError::ChainReplaced`].
/// A new feed at a cursor that was saved after such a block fails with the former.
pub struct Feed {
    client: Client,
    options: FeedOptions,
    /// The first position that has not been scanned.
    next_position: Cursor,
    /// Whether the cursor is checked against the restart records.
    is_resumable: bool,
    /// The records of the chain before `next_position`, after the first check.
    restarts: Option<Arc<RestartHistory>>,
    participant_filter: Option<ParticipantFilter>,
    buffer: VecDeque<FeedEntry>,
    confirmation: Confirmation,
    /// Whether `confirmation_count` validators have supplied every page so far.
    is_confirmed: bool,
    /// The validator whose turn the last page was, if that had one source and ended early.
    short_page_source: Option<ValidatorId>,
    /// The validators to whose first retained block the cursor has been moved.
    retention_sources: BTreeSet<ValidatorId>,
    sources: ProvenSources,
}

impl Client {
    pub fn open_feed(&self, options: FeedOptions) -> Feed {
        Feed {
            client: self.clone(),
            options,
            next_position: options.cursor.position,
            is_resumable: true,
            restarts: None,
            participant_filter: options
                .participant
                .map(|participant| ParticipantFilter::new(self.genesis(), participant)),
            buffer: VecDeque::new(),
            confirmation: match options.confirm_completeness {
                true => Confirmation::Full,
                false => Confirmation::Configured,
            },
            is_confirmed: true,
            short_page_source: None,
            retention_sources: BTreeSet::new(),
            sources: ProvenSources::new(),
        }
    }

    /// Like [`Self::open_feed`], without the requests for the restart records. The cursor must be
    /// of this client's chain, and the caller must not save it.
    pub(crate) fn open_internal_feed(&self, options: FeedOptions) -> Feed {
        Feed {
            is_resumable: false,
            ..self.open_feed(options)
        }
    }
}

impl Feed {
    /// Reads each page from one validator, unless `confirm_completeness` is set. That divides the
    /// traffic by `confirmation_count`, but a faulty validator can omit entries. Use it only if you
    /// detect omissions in another way.
    #[must_use]
    pub fn allow_omissions(mut self) -> Self {
        if !self.options.confirm_completeness {
            self.confirmation = Confirmation::None;
        }
        self
    }

    pub(crate) fn is_confirmed(&self) -> bool {
        self.is_confirmed
    }

    /// The position of [`Self::cursor`]. It does not name its chain, so don't save it.
    pub fn position(&self) -> Cursor {
        self.buffer
            .front()
            .map_or(self.next_position, |entry| entry.cursor)
    }

    /// Waits for the next matching entry, also through an outage. Unlike [`Self::next_page`], it never
    /// returns [`ClientError::Timeout`].
    pub async fn next_entry(&mut self) -> Result<FeedEntry, ClientError> {
        loop {
            self.check_chain()?;
            if let Some(entry) = self.buffer.pop_front() {
                return Ok(entry);
            }
            match self.fill_buffer(true).await {
                Ok(()) | Err(ClientError::Timeout { .. }) => {}
                Err(error) => return Err(error),
            }
        }
    }

    /// Returns the next entries, possibly none. With `should_wait`, an exhausted feed waits for at
    /// most 2 s.
    pub async fn next_page(&mut self, should_wait: bool) -> Result<Vec<FeedEntry>, ClientError> {
        self.check_chain()?;
        if self.buffer.is_empty() {
            self.fill_buffer(should_wait).await?;
        }
        Ok(std::mem::take(&mut self.buffer).into())
    }

    /// Like [`Self::next_page`] for blocks that are known to be final. It fails with
    /// [`ClientError::Timeout`] if the cursor does not advance, as at a pinned validator that lags.
    pub async fn next_final_page(&mut self) -> Result<Vec<FeedEntry>, ClientError> {
        let (cursor, started_at) = (self.position(), tokio::time::Instant::now());
        let timeout = self.client.shared.options.read_timeout;
        loop {
            let entries = self.next_page(false).await?;
            if self.position() != cursor {
                return Ok(entries);
            }
            if started_at.elapsed() > timeout {
                let pool = &self.client.shared.dispatch.pool;
                return Err(pool.build_timeout_error(timeout, None));
            }
        }
    }

    /// After `history_pruned`, moves the cursor to the next height at which the history of a validator
    /// starts. Returns `false` if there is none. The next page can still be pruned.
    pub async fn skip_pruned_blocks(&mut self) -> Result<bool, ClientError> {
        let starts = self.client.list_history_starts().await?;
        let (shared_height, _) = starts[self.client.get_confirmation_count().min(starts.len()) - 1];
        // A faulty validator could state ever new heights below those of all honest ones.
        let start = starts.into_iter().find(|&(height, validator)| {
            height > self.next_position.height
                && (height >= shared_height || !self.retention_sources.contains(&validator))
        });
        if let Some((height, validator)) = start {
            self.retention_sources.insert(validator);
            self.next_position = Cursor::from_height(height);
        }
        Ok(start.is_some())
    }

    /// After an error, moves the cursor above `last_height`. Returns `false` if it is there already.
    pub(crate) fn skip_blocks(&mut self, last_height: Height) -> bool {
        let is_behind = self.next_position.height.max(Height(1)) <= last_height;
        if is_behind {
            self.next_position = Cursor::from_height(last_height.next());
        }
        is_behind
    }

    async fn fill_buffer(&mut self, should_wait: bool) -> Result<(), ClientError> {
        self.check_cursor().await?;
        let page = match self.find_proven_feed() {
            Some(participant) => self.read_proven_entries(participant, should_wait).await,
            None => match self.read_merged_entries(should_wait).await {
                // The client did not know the incarnation that its request should have named.
                Err(error)
                    if !self.is_resumable && error.code() == Some(ErrorCode::ChainReplaced) =>
                {
                    Box::pin(self.client.update_restart_history()).await?;
                    Box::pin(self.read_merged_entries(should_wait)).await
                }
                result => result,
            },
        };
        // The page can have revealed a restart below a cursor that the client has not reached.
        self.check_cursor().await?;
        let (entries, next_position) = page?;
        (self.buffer, self.next_position) = (entries.into(), next_position);
        Ok(())
    }

    /// Returns the next entries and the position after them.
    async fn read_merged_entries(
        &mut self,
        should_wait: bool,
    ) -> Result<(Vec<FeedEntry>, Cursor), ClientError> {
        let (client, options, cursor) = (&self.client, &self.options, self.next_position);
        let participant_filter = self.participant_filter.as_ref();
        let known_restarts = || client.shared.finality.binding.get_history();
        let restarts = &self.restarts.clone().unwrap_or_else(known_restarts);
        let query = FeedQuery {
            cursor: Some(FeedCursor::new(cursor, restarts)),
            participant: options.participant,
            account: options.account,
            include_rejected: options.include_rejected.then_some(true),
            include_holds: options.include_holds.then_some(true),
            limit: Some(MAX_PAGE_ENTRIES),
            reference: options.reference,
            original_reference: options.original_reference,
            wait_ms: should_wait.then_some(LONG_POLL_TIME.as_millis() as u64),
            min_height: client.get_read_height(),
        };
        let mut request = Request::new(paths::FEED, &[], query)
            .with_bulk_lane(MAX_BULK_RESPONSE_BYTES)
            .with_service_time(LONG_POLL_TIME);
        let verify_proofs = client.shared.options.verify_proofs;
        request.accepted_type = verify_proofs.then_some(BINARY_CONTENT_TYPE);
        let policy = ReadPolicy {
            preferred: self.short_page_source.and_then(|previous| {
                self.select_next_source(client.list_confirming_validators(), previous)
            }),
            ..self.confirmation.into()
        };
        let check_response = |response: Response| async move {
            let response = client.expect_attachment(response);
            // A validator before release 0.3.0 answers in JSON, and a proxy may drop the header.
            let is_proven = response.body.starts_with(ProvenFeedPage::TAG);
            let page = match is_proven {
                true => verify_page(client, response.decode_body()?, &response).await?,
                false if verify_proofs => response.parse_json()?,
                false => parse_unverified_page(&response, restarts)?,
            };
            check_page(options, cursor, participant_filter, &page)
                .map_err(|reason| response.build_error(reason))?;
            client
                .accept_height(page.finalized_height, query.min_height, &response)
                .await?;
            if verify_proofs && !is_proven && !page.entries.is_empty() {
                verify_entries(client, &page, &response).await?;
            }
            // Idle networks finalize empty blocks, so a cursor that does not advance means lag.
            if should_wait && page.next_cursor.position == cursor {
                client
                    .shared
                    .dispatch
                    .record_failure(response.validator, Failure::Slow);
            }
            Ok((response.validator, page))
        };
        // A page that ends here has all the blocks that are known to be final.
        let end_cursor = Cursor::from_height(query.min_height.unwrap_or_default().next());
        let get_target = |pages: &[(ValidatorId, FeedPage)]| {
            let cursors = pages.iter().map(|(_, page)| page.next_cursor.position);
            cursors.max().unwrap_or_default().min(end_cursor)
        };
        let get_demand = |pages: &[(ValidatorId, FeedPage)], required_count: usize| {
            if pages.len() < required_count {
                return Demand::Required(required_count - pages.len());
            }
            let target = get_target(pages);
            let sufficient = pages
                .iter()
                .filter(|(_, page)| page.next_cursor.position >= target);
            Demand::for_honest_majority(pages.len(), sufficient.count(), required_count)
        };
        let read = client.collect_on_demand(&request, policy, check_response, get_demand);
        let (mut pages, required_count) = read.await?;
        pages.sort_by_key(|(_, page)| Reverse(page.next_cursor.position));
        let (source, next_cursor) = pages
            .get(required_count - 1)
            .map(|(validator, page)| (*validator, page.next_cursor.position))
            .expect("the demand includes required_count pages");
        // Only a proven page may advance within protocol version 5.
        let first_proven_cursor = self
            .find_provable_feed()
            .and(client.find_first_proven_cursor());
        let next_cursor = next_cursor.min(first_proven_cursor.unwrap_or(next_cursor).max(cursor));
        self.short_page_source = (pages.len() == 1 && next_cursor < end_cursor)
            .then_some(policy.preferred.unwrap_or(source))
            .filter(|_| pages[0].1.entries.len() < MAX_PAGE_ENTRIES as usize);
        if next_cursor == cursor {
            tokio::time::sleep(IDLE_DELAY).await;
        }
        let mut entries = Vec::new();
        for (_, page) in pages {
            entries.extend(
                page.entries
                    .iter()
                    .filter(|entry| entry.cursor < next_cursor),
            );
            entries.sort_by_key(|entry: &FeedEntry| entry.cursor);
            entries.dedup_by_key(|entry| entry.cursor);
        }
        // A validator of release 0.4.0 also returns the rejections of other signers.
        entries.retain(|entry| {
            entry.outcome.is_shared()
                || options
                    .participant
                    .is_none_or(|participant| participant == entry.participant)
        });
        // With one source, the owners would be only its statement too.
        if let Some(filter) = self
            .participant_filter
            .as_mut()
            .filter(|_| required_count > 1)
        {
            filter
                .remove_unrelated_entries(client, &mut entries)
                .await?;
        }
        self.is_confirmed &= required_count >= client.get_confirmation_count();
        Ok((entries, next_cursor))
    }

    /// Returns the healthy server that follows `previous`. A single page cannot be compared with
    /// others, so servers take turns, and the honest ones ensure progress.
    fn select_next_source(
        &self,
        mut validators: Vec<ValidatorId>,
        previous: ValidatorId,
    ) -> Option<ValidatorId> {
        validators.sort_by_key(|&validator| validator <= previous);
        self.client.shared.dispatch.update(|dispatcher, now| {
            let mut validators = validators.into_iter();
            validators.find(|&validator| dispatcher.is_healthy(now, validator))
        })
    }
}

/// Applies all filters of `options` except `participant`.
fn matches_filters(options: &FeedOptions, entry: &FeedEntry) -> bool {
    options
        .account
        .is_none_or(|account| [entry.payer, entry.payee].contains(&account))
        && options
            .reference
            .is_none_or(|reference| entry.reference == Some(reference))
        && options
            .original_reference
            .is_none_or(|original| entry.original_reference == Some(original))
        && (entry.outcome.is_settled()
            || options.include_rejected
            || (options.include_holds && entry.outcome.is_shared()))
}

/// Refuses the page of a server that has missed one of `restarts`, and has read a reversed block.
fn parse_unverified_page(
    response: &Response,
    restarts: &RestartHistory,
) -> Result<FeedPage, ClientError> {
    let page: FeedPage = response.parse_json()?;
    match page.next_cursor.check_chain(restarts) {
        Err(StaleCursorError::Reversed { .. }) => Err(response.build_error(format!(
            "next_cursor {} is of a reversed chain",
            page.next_cursor
        ))),
        _ => Ok(page),
    }
}

fn check_page(
    options: &FeedOptions,
    cursor: Cursor,
    participant_filter: Option<&ParticipantFilter>,
    page: &FeedPage,
) -> Result<(), String> {
    let mut min_cursor = cursor;
    for entry in &page.entries {
        if entry.cursor < min_cursor {
            return Err(format!(
                "entry {} precedes cursor {min_cursor}",
                entry.cursor
            ));
        }
        let matches_participant =
            participant_filter.is_none_or(|filter| filter.may_match_entry(entry));
        if !matches_participant || !matches_filters(options, entry) {
            return Err(format!("entry {} does not match the filter", entry.cursor));
        }
        min_cursor = entry.cursor.next();
    }
    let max_cursor = Cursor::from_height(page.finalized_height.next()).max(cursor);
    if !(min_cursor..=max_cursor).contains(&page.next_cursor.position) {
        return Err(format!(
            "next_cursor {} is outside the range {min_cursor} to {max_cursor}",
            page.next_cursor.position
        ));
    }
    if page.entries.is_empty()
        && page.next_cursor.position.index > 0
        && page.next_cursor.position != cursor
    {
        return Err(format!(
            "next_cursor {} of an empty page is inside a block",
            page.next_cursor.position
        ));
    }
    if page.next_cursor.position == cursor && cursor < max_cursor {
        return Err(format!(
            "next_cursor {} does not advance at finalized_height {}",
            page.next_cursor.position, page.finalized_height
        ));
    }
    Ok(())
}

async fn verify_page(
    client: &Client,
    ProvenFeedPage {
        next_cursor,
        claims,
    }: ProvenFeedPage,
    response: &Response,
) -> Result<FeedPage, ClientError> {
    let (mut entries, finalized_height) = (Vec::new(), claims.certified_height);
    if !claims.blocks.is_empty() {
        let finalization = client.get_finalization(finalized_height, response).await?;
        let proof = if finalization.header().height == finalized_height {
            let result = finalization.verify_claims(&claims);
            result.map_err(|error| response.build_error(error))?
        } else {
            // The validator no longer retains the certificate of `finalized_height`.
            let mut requests = Vec::new();
            for claim in claims.blocks.iter().flat_map(|block| &block.receipts) {
                if let ClaimedReceipts::Single { receipt, .. } = &claim.content {
                    requests.push(ClaimRequest::for_transfer(receipt.batch_key, receipt.index));
                }
            }
            client
                .prove_claims(&requests, &finalization, response)
                .await?
        };
        entries.extend(proof.list_receipts().filter_map(build_entry));
    }
    Ok(FeedPage {
        entries,
        next_cursor: next_cursor.into(),
        finalized_height,
    })
}

async fn verify_entries(
    client: &Client,
    page: &FeedPage,
    response: &Response,
) -> Result<(), ClientError> {
    let claims = Vec::from_iter(page.entries.iter().map(ClaimRequest::from));
    let finalization = client
        .get_covering_finalization(page.finalized_height, response)
        .await?;
    let proof = client
        .prove_claims(&claims, &finalization, response)
        .await?;
    let proven: BTreeMap<_, _> = proof
        .list_receipts()
        .filter_map(build_entry)
        .map(|entry| (entry.cursor, entry))
        .collect();
    match page
        .entries
        .iter()
        .find(|entry| proven.get(&entry.cursor) != Some(entry))
    {
        Some(entry) => {
            Err(response.build_error(format!("entry {} differs from its proof", entry.cursor)))
        }
        None => Ok(()),
    }
}

fn build_entry(verified: VerifiedReceipt<'_>) -> Option<FeedEntry> {
    let block = verified.block();
    let cursor = Cursor {
        height: block.height(),
        index: verified.position() as u16,
    };
    FeedEntry::from_receipt(cursor, block.timestamp_ms(), verified.receipt())
}
