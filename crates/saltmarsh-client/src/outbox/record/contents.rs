//! The record's index by payer, payee and amount, and its list of registrations.
//!
//! Each 4,096 consecutive payments have a summary, with a fingerprint of 4 bytes for each. A search
//! reads the summaries from the newest to the start of its time window. Unlike a tree, they cost one
//! sequential write, and any number of payments can have equal content.

use std::collections::{HashMap, HashSet};

use rusqlite::Connection;
use saltmarsh_api::Cursor;
use saltmarsh_types::codec::write_list;
use saltmarsh_types::{Decode, DecodeError, Encode, Height, Reader, impl_struct_codec};

use super::rows::{Result, read_payment, read_row, write_row};
use crate::outbox::payment::{ContentQuery, PaymentContent, PaymentReceipt};

const PAYMENTS_PER_SUMMARY: u64 = 4096;
/// A settled payment or a hold has it only by a collision.
const REJECTION_FINGERPRINT: u32 = 0;

/// A collision only causes the read of a payment.
fn compute_fingerprint(content: PaymentContent, is_derived: bool) -> u32 {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(&content.payer.0.to_le_bytes());
    hasher.update(&content.payee.0.to_le_bytes());
    hasher.update(&content.amount.to_le_bytes());
    hasher.finalize() ^ u32::from(is_derived)
}

/// Returns the bits that both fingerprints of `content` share.
fn compute_search_key(content: PaymentContent) -> u32 {
    compute_fingerprint(content, false) & !1
}

/// The description of the index, which the record's root stores.
#[derive(Default)]
pub(super) struct ContentIndex {
    /// Of the root's first row. After another one, the index is outdated and is built again.
    pub root_checksum: u32,
    /// Random. Every row has it, so that a row of an earlier index is an error.
    generation: u64,
    summary_count: u64,
    /// Of the payments that have a summary.
    registration_count: u64,
    max_timestamp_ms: u64,
}

impl_struct_codec!(ContentIndex {
    root_checksum,
    generation,
    summary_count,
    registration_count,
    max_timestamp_ms
});

struct Summary {
    generation: u64,
    /// Of its payments and those of all earlier summaries.
    max_timestamp_ms: u64,
    /// Of its own payments.
    max_height: Height,
    fingerprints: Vec<u32>,
}

impl Encode for Summary {
    fn encode(&self, output: &mut Vec<u8>) {
        self.generation.encode(output);
        self.max_timestamp_ms.encode(output);
        self.max_height.encode(output);
        write_list(output, &self.fingerprints);
    }
}

impl Decode for Summary {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(Self {
            generation: reader.read()?,
            max_timestamp_ms: reader.read()?,
            max_height: reader.read()?,
            fingerprints: reader.read_list("fingerprint count", PAYMENTS_PER_SUMMARY as usize)?,
        })
    }
}

struct RegistrationRow {
    generation: u64,
    registration: PaymentReceipt,
}

impl_struct_codec!(RegistrationRow {
    generation,
    registration
});

impl ContentIndex {
    /// Returns the ID of the first payment without a summary.
    fn get_tail_start(&self) -> u64 {
        self.summary_count * PAYMENTS_PER_SUMMARY
    }

    fn check_generation(&self, generation: u64) -> Result<()> {
        match generation == self.generation {
            true => Ok(()),
            false => Err(DecodeError::invalid("generation", "it differs from the root's").into()),
        }
    }

    /// Writes every complete summary of the first `payment_count` payments that the index lacks.
    pub fn add_summaries(&mut self, connection: &Connection, payment_count: u64) -> Result<()> {
        if self.summary_count == 0 {
            self.generation = rand::random();
        }
        while self.get_tail_start() + PAYMENTS_PER_SUMMARY <= payment_count {
            let (mut fingerprints, mut max_height) = (Vec::new(), Height(0));
            for id in (self.get_tail_start()..).take(PAYMENTS_PER_SUMMARY as usize) {
                let payment = read_payment(connection, id)?;
                self.max_timestamp_ms = self.max_timestamp_ms.max(payment.timestamp_ms());
                max_height = max_height.max(payment.height());
                fingerprints.push(match payment.is_settled() || payment.is_open_hold() {
                    true => compute_fingerprint(payment.payment.content(), payment.is_derived()),
                    false => REJECTION_FINGERPRINT,
                });
                if payment.is_registration() {
                    let row = RegistrationRow {
                        generation: self.generation,
                        registration: payment,
                    };
                    let sql = "REPLACE INTO registrations VALUES (?1, ?2, ?3)";
                    write_row(connection, sql, self.registration_count, &row)?;
                    self.registration_count += 1;
                }
            }
            let summary = Summary {
                generation: self.generation,
                max_timestamp_ms: self.max_timestamp_ms,
                max_height,
                fingerprints,
            };
            let sql = "REPLACE INTO summaries VALUES (?1, ?2, ?3)";
            write_row(connection, sql, self.summary_count, &summary)?;
            self.summary_count += 1;
        }
        Ok(())
    }

    fn read_summary(&self, connection: &Connection, id: u64) -> Result<Summary> {
        let sql = "SELECT checksum, data FROM summaries WHERE id = ?1";
        let summary: Summary = read_row(connection, sql, id)?;
        self.check_generation(summary.generation).map(|()| summary)
    }

    /// Visits every payment from `min_height`, and the lower ones that share a summary with one.
    pub fn visit_payments(
        &self,
        connection: &Connection,
        payment_count: u64,
        min_height: Height,
        mut visit_payment: impl FnMut(PaymentReceipt),
    ) -> Result<()> {
        for summary_id in 0..payment_count.div_ceil(PAYMENTS_PER_SUMMARY) {
            if summary_id >= self.summary_count
                || self.read_summary(connection, summary_id)?.max_height >= min_height
            {
                let ids = summary_id * PAYMENTS_PER_SUMMARY..payment_count;
                for id in ids.take(PAYMENTS_PER_SUMMARY as usize) {
                    visit_payment(read_payment(connection, id)?);
                }
            }
        }
        Ok(())
    }

    pub fn list_registrations(
        &self,
        connection: &Connection,
        payment_count: u64,
    ) -> Result<Vec<PaymentReceipt>> {
        let mut registrations = Vec::new();
        for id in 0..self.registration_count {
            let sql = "SELECT checksum, data FROM registrations WHERE id = ?1";
            let row: RegistrationRow = read_row(connection, sql, id)?;
            self.check_generation(row.generation)?;
            registrations.push(row.registration);
        }
        for id in self.get_tail_start()..payment_count {
            let payment = read_payment(connection, id)?;
            registrations.extend(Some(payment).filter(PaymentReceipt::is_registration));
        }
        Ok(registrations)
    }

    pub fn search_payments(
        &self,
        connection: &Connection,
        payment_count: u64,
        search: &mut ContentSearch,
    ) -> Result<()> {
        for id in (self.get_tail_start()..payment_count).rev() {
            search.add_payment(&read_payment(connection, id)?);
        }
        for summary_id in (0..self.summary_count).rev() {
            let summary = self.read_summary(connection, summary_id)?;
            if summary.max_timestamp_ms < search.min_timestamp_ms {
                break;
            }
            for (index, &fingerprint) in summary.fingerprints.iter().enumerate().rev() {
                if search.may_improve(fingerprint, summary.max_height) {
                    let id = summary_id * PAYMENTS_PER_SUMMARY + index as u64;
                    search.add_payment(&read_payment(connection, id)?);
                }
            }
        }
        Ok(())
    }
}

/// Finds the latest match of each of many queries.
pub(in crate::outbox) struct ContentSearch {
    /// Sorted by [`compute_search_key`].
    queries: Vec<ContentQuery>,
    /// The index in `queries` of the first one with each key.
    first_indexes: foldhash::HashMap<u32, u32>,
    min_timestamp_ms: u64,
    is_match: Box<dyn Fn(&PaymentReceipt) -> bool + Send>,
    /// The holds that are known not to have settled. Any other hold can match.
    pub unpaid_holds: HashSet<Cursor>,
    pub matches: HashMap<ContentQuery, PaymentReceipt>,
}

impl ContentSearch {
    pub fn new(
        mut queries: Vec<ContentQuery>,
        min_timestamp_ms: u64,
        is_match: impl Fn(&PaymentReceipt) -> bool + Send + 'static,
    ) -> Self {
        queries.sort_unstable();
        queries.dedup();
        queries.sort_by_cached_key(|query| compute_search_key(query.content));
        let indexes = queries.iter().enumerate().rev();
        Self {
            first_indexes: indexes
                .map(|(index, query)| (compute_search_key(query.content), index as u32))
                .collect(),
            queries,
            min_timestamp_ms,
            is_match: Box::new(is_match),
            unpaid_holds: HashSet::new(),
            matches: HashMap::new(),
        }
    }

    /// Returns the queries that select `fingerprint` and have no match at or after `cursor`.
    fn list_open_queries(
        &self,
        fingerprint: u32,
        cursor: Cursor,
    ) -> impl Iterator<Item = ContentQuery> {
        let key = fingerprint & !1;
        let first_index = self.first_indexes.get(&key);
        let queries = first_index.map_or(&[][..], |&index| &self.queries[index as usize..]);
        (queries.iter().copied())
            .take_while(move |query| compute_search_key(query.content) == key)
            .filter(move |query| {
                let found = self.matches.get(query);
                (!query.is_derived_only || compute_fingerprint(query.content, true) == fingerprint)
                    && found.is_none_or(|found| found.receipt.cursor < cursor)
            })
    }

    /// Whether a payment with `fingerprint`, at or below `max_height`, can be a query's latest match.
    fn may_improve(&self, fingerprint: u32, max_height: Height) -> bool {
        let end = Cursor::from_height(max_height.next());
        self.list_open_queries(fingerprint, end).next().is_some()
    }

    pub fn add_payment(&mut self, payment: &PaymentReceipt) {
        let may_be_paid = payment.is_settled()
            || (payment.is_open_hold() && !self.unpaid_holds.contains(&payment.receipt.cursor));
        if !may_be_paid || payment.timestamp_ms() < self.min_timestamp_ms {
            return;
        }
        let content = payment.payment.content();
        let fingerprint = compute_fingerprint(content, payment.is_derived());
        let queries = self.list_open_queries(fingerprint, payment.receipt.cursor);
        let queries = Vec::from_iter(queries.filter(|query| query.content == content));
        if !queries.is_empty() && (self.is_match)(payment) {
            let matches = queries.into_iter().map(|query| (query, *payment));
            self.matches.extend(matches);
        }
    }
}
