//! Range proofs, with which one untrusted validator shows all receipts of a feed or an account.

use std::sync::Arc;

use bytes::Bytes;
use saltmarsh_api::{MAX_PAGE_ENTRIES, RangeQuery, paths};
use saltmarsh_types::{
    BatchKey, Cursor, Encode, Finalization, Height, MAX_PROOF_FILE_BYTES, ProtocolVersion,
    RangePage, RangeProof, RangeReceipt, RangeSubject, VerifiedFinalization, VerifiedRange,
};

use crate::hedge::ReadPolicy;
use crate::reads::{MAX_BULK_RESPONSE_BYTES, SCAN_SERVICE_TIME};
use crate::reversal::Purpose;
use crate::{Client, ClientError, Request, Response};

/// Where a range starts.
#[derive(Debug, Clone, Copy)]
pub enum RangeStart {
    Cursor(Cursor),
    /// It includes the blocks whose timestamp is at least this Unix time.
    TimeMs(u64),
}

/// What a range must reach. Its proof can extend further, over cursors without receipts.
#[derive(Debug, Clone, Copy)]
pub enum RangeEnd {
    /// It includes this block.
    Height(Height),
    /// It includes the blocks whose timestamp is below this Unix time.
    TimeMs(u64),
}

impl RangeEnd {
    fn is_reached(self, range: &VerifiedRange) -> bool {
        let has_balances =
            matches!(range.subject(), RangeSubject::Feed(_)) || range.balances().is_some();
        has_balances
            && match self {
                Self::Height(height) => range.cursors().end.height > height,
                Self::TimeMs(time_ms) => range.find_end_time_ms() >= Some(time_ms),
            }
    }
}

/// A range proof file and its authenticated contents.
#[derive(Debug, Clone)]
pub struct CheckedRange {
    pub file: Bytes,
    pub contents: VerifiedRange,
}

pub(crate) fn build_range_request(subject: RangeSubject, query: RangeQuery) -> Request {
    let query = RangeQuery {
        limit: query.limit.or(Some(MAX_PAGE_ENTRIES)),
        ..query
    };
    let request = match subject {
        RangeSubject::Feed(participant) => Request::new(paths::FEED_PROOF, &[&participant], query),
        RangeSubject::Account(account) => Request::new(paths::STATEMENT_PROOF, &[&account], query),
    };
    request
        .with_bulk_lane(MAX_BULK_RESPONSE_BYTES)
        .with_service_time(SCAN_SERVICE_TIME)
}

fn is_requested(query: &RangeQuery, own: &RangeReceipt) -> bool {
    let (height, time_ms) = (own.cursor.height, own.timestamp_ms);
    query.to_height.is_none_or(|end| height <= end)
        && query.from_time_ms.is_none_or(|start| time_ms >= start)
        && query.to_time_ms.is_none_or(|end| time_ms < end)
}

/// Extends `previous` by `page`, whose own contents are `range`.
fn join_page(
    previous: Option<VerifiedRange>,
    page: &RangePage,
    range: VerifiedRange,
) -> VerifiedRange {
    let joined = previous.map_or(Ok(range), |previous| previous.append_page(page));
    joined.expect("the page has been verified from the range's end")
}

/// One response, which has been verified.
pub(crate) struct CheckedPage {
    /// `None` if the request named a finalization.
    finalization: Option<Finalization>,
    page: RangePage,
    pub range: VerifiedRange,
}

/// Downloads the pages of a range, all under one certificate.
pub(crate) struct RangeReader<'a> {
    client: &'a Client,
    end: RangeEnd,
    /// That of the next page.
    query: RangeQuery,
    /// The page that ends the range. It comes first, because validators soon discard heads and snapshots.
    closing: CheckedPage,
    certified: Arc<VerifiedFinalization>,
    has_ended: bool,
}

impl<'a> RangeReader<'a> {
    /// A page has at most `page_limit` receipts.
    pub async fn open(
        client: &'a Client,
        subject: RangeSubject,
        start: RangeStart,
        end: RangeEnd,
        page_limit: Option<u32>,
    ) -> Result<Self, ClientError> {
        let mut query = RangeQuery {
            limit: page_limit,
            min_height: client.get_read_height(),
            ..RangeQuery::default()
        };
        match end {
            RangeEnd::Height(height) => query.to_height = Some(height),
            RangeEnd::TimeMs(time_ms) => query.to_time_ms = Some(time_ms),
        }
        let closing_query = RangeQuery {
            cursor: query
                .to_height
                .map(|height| Cursor::from_height(height.next())),
            from_time_ms: query.to_time_ms,
            ..query
        };
        let mut whole_page = None;
        match start {
            RangeStart::Cursor(cursor) => query.cursor = Some(cursor),
            // A first page without receipts needs a head too, which other servers can lack under the
            // closing page's certificate. So it brings its own.
            RangeStart::TimeMs(time_ms) => {
                query.from_time_ms = Some(time_ms);
                let first = client.get_advancing_page(subject, query, None, end).await?;
                if end.is_reached(&first.range) {
                    (query.cursor, query.from_time_ms) = (Some(first.page.cursor), None);
                    whole_page = Some(first);
                }
            }
        }
        let closing = match whole_page {
            Some(page) => page,
            None => {
                let query = RangeQuery {
                    min_height: client.get_read_height(),
                    ..closing_query
                };
                client.get_advancing_page(subject, query, None, end).await?
            }
        };
        let certified = Arc::new(closing.range.finalization().clone());
        query.certified_height = Some(certified.header().height);
        Ok(Self {
            client,
            end,
            query,
            closing,
            certified,
            has_ended: false,
        })
    }

    /// Each page starts at the end of the previous one. There is at least one.
    pub async fn next_page(&mut self) -> Result<Option<CheckedPage>, ClientError> {
        if self.has_ended {
            return Ok(None);
        }
        let checked = match self.find_last_page() {
            Some(checked) => checked,
            None => {
                let (subject, certified) = (self.closing.page.subject, Some(&self.certified));
                let download = self
                    .client
                    .get_advancing_page(subject, self.query, certified, self.end);
                download.await?
            }
        };
        self.has_ended = self.end.is_reached(&checked.range);
        (self.query.cursor, self.query.from_time_ms) = (Some(checked.range.cursors().end), None);
        Ok(Some(checked))
    }

    /// Returns the closing page, if it is valid from the next cursor too.
    fn find_last_page(&self) -> Option<CheckedPage> {
        let page = RangePage {
            cursor: self.query.cursor?,
            ..self.closing.page.clone()
        };
        let range = self.certified.verify_page(&page).ok()?;
        self.end.is_reached(&range).then_some(CheckedPage {
            finalization: None,
            page,
            range,
        })
    }
}

impl Client {
    /// Returns the first cursor of protocol version 5, if this client has seen that version start.
    pub fn find_first_proven_cursor(&self) -> Option<Cursor> {
        let (height, _) = self.shared.finality.find_upgrade(ProtocolVersion::V5)?;
        Some(Cursor::from_height(if height.0 == 0 {
            height
        } else {
            height.next()
        }))
    }

    /// Returns a verified proof of all receipts of `subject` from `start` to `end`. It needs protocol version 5.
    ///
    /// An account's range can end only before its next transfer, or at a certified checkpoint. Until
    /// one of them follows `end`, this fails with `checkpoint_not_found`. A range that one file cannot
    /// hold fails with [`ClientError::RangeTooLarge`].
    pub async fn get_range_proof(
        &self,
        subject: RangeSubject,
        start: RangeStart,
        end: RangeEnd,
    ) -> Result<CheckedRange, ClientError> {
        self.update_restart_history().await?;
        let mut reader = RangeReader::open(self, subject, start, end, None).await?;
        let finalization = reader.closing.finalization.clone();
        let mut proof = RangeProof {
            finalization: finalization.expect("the closing request names none"),
            pages: Vec::new(),
        };
        // The page count takes one byte so far, and less than a `usize` later.
        let (mut size_bytes, mut contents) = (proof.to_bytes().len() + size_of::<usize>(), None);
        while let Some(checked) = reader.next_page().await? {
            size_bytes += checked.page.to_bytes().len();
            if size_bytes > MAX_PROOF_FILE_BYTES {
                return Err(ClientError::RangeTooLarge(checked.page.cursor.height));
            }
            contents = Some(join_page(contents, &checked.page, checked.range));
            proof.pages.push(checked.page);
        }
        Ok(CheckedRange {
            file: proof.to_bytes().into(),
            contents: contents.expect("a range has a page"),
        })
    }

    /// Returns the contents of [`Self::get_range_proof`], or `None` beyond `max_receipt_count` receipts.
    pub(crate) async fn find_range(
        &self,
        subject: RangeSubject,
        start: RangeStart,
        end: RangeEnd,
        max_receipt_count: usize,
    ) -> Result<Option<VerifiedRange>, ClientError> {
        let page_limit = max_receipt_count
            .saturating_add(1)
            .min(MAX_PAGE_ENTRIES as usize);
        let mut reader =
            RangeReader::open(self, subject, start, end, Some(page_limit as u32)).await?;
        let mut contents = None;
        while let Some(CheckedPage { page, range, .. }) = reader.next_page().await? {
            let range = join_page(contents, &page, range);
            if range.receipts().len() > max_receipt_count {
                return Ok(None);
            }
            contents = Some(range);
        }
        Ok(contents)
    }

    /// Returns a proof of the signer's feed during the whole validity of the batch with `key`.
    /// [`VerifiedRange::is_batch_expired`] then tells whether the batch is absent.
    pub async fn get_expiry_proof(&self, key: BatchKey) -> Result<CheckedRange, ClientError> {
        let validity_ms = self.genesis().parameters().get_validity_range(&key.id);
        let (start, end) = (
            RangeStart::TimeMs(*validity_ms.start()),
            RangeEnd::TimeMs(validity_ms.end() + 1),
        );
        self.get_range_proof(RangeSubject::Feed(key.participant.get_feed()), start, end)
            .await
    }

    async fn get_advancing_page(
        &self,
        subject: RangeSubject,
        query: RangeQuery,
        certified: Option<&Arc<VerifiedFinalization>>,
        end: RangeEnd,
    ) -> Result<CheckedPage, ClientError> {
        let request = build_range_request(subject, query);
        self.execute_read(&request, ReadPolicy::default(), |response| async move {
            let checked = self
                .check_range_page(subject, &query, certified, &response)
                .await?;
            let range = &checked.range;
            // Each page has a receipt or ends the proof, so a faulty validator cannot prolong it at will.
            if range.receipts().is_empty() && !end.is_reached(range) {
                let reason = format!(
                    "the page ends at cursor {} without a receipt",
                    range.cursors().end
                );
                return Err(response.build_error(reason));
            }
            Ok(checked)
        })
        .await
    }

    /// Verifies that `response` answers `query`. `certified` is the finalization of its `certified_height`.
    pub(crate) async fn check_range_page(
        &self,
        subject: RangeSubject,
        query: &RangeQuery,
        certified: Option<&Arc<VerifiedFinalization>>,
        response: &Response,
    ) -> Result<CheckedPage, ClientError> {
        let (page, finalization, certified) = match certified {
            Some(certified) => {
                self.accept_finalization(certified, Purpose::Proof, response)
                    .await?;
                (response.decode_body()?, None, certified.clone())
            }
            None => {
                let RangeProof {
                    finalization,
                    pages,
                } = response.decode_body()?;
                let [page] = <[RangePage; 1]>::try_from(pages).map_err(|_| {
                    response.build_error("the proof does not have exactly one page")
                })?;
                let certified = self.verify_finalization(&finalization, response).await?;
                self.accept_height(certified.header().height, query.min_height, response)
                    .await?;
                (page, Some(finalization), certified)
            }
        };
        let range = certified
            .verify_page(&page)
            .map_err(|error| response.build_error(error))?;
        let covers_time = |time_ms| {
            range
                .find_start_time_ms()
                .is_some_and(|start_ms| start_ms <= time_ms)
        };
        if page.subject != subject
            || query.cursor.is_some_and(|cursor| cursor != page.cursor)
            || !query.from_time_ms.is_none_or(covers_time)
        {
            let reason = format!(
                "the page is that of {} from cursor {}",
                page.subject, page.cursor
            );
            return Err(response.build_error(reason));
        }
        // Such a receipt would make the opening or closing balance that of another period.
        let mut receipts = range.receipts().iter();
        if let Some(own) = receipts.find(|own| !is_requested(query, own)) {
            let reason = format!("receipt {} is outside the requested range", own.cursor);
            return Err(response.build_error(reason));
        }
        Ok(CheckedPage {
            finalization,
            page,
            range,
        })
    }
}
