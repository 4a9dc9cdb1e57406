//! The search for earlier payments that rows could repeat under other references.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use saltmarsh_client::outbox::{
    BatchTag, ContentQuery, Outbox, OutboxError, Payment, PaymentReceipt, RecordStatus,
};
use saltmarsh_types::{Reference, Transfer};
use uuid::Version;

use crate::identity::{ReferencePrefix, get_reference_prefix, get_run_tag};
use crate::input::{PaymentFile, Row};

/// It covers a weekend with two holidays, and is shorter than a weekly schedule.
pub const DEFAULT_DUPLICATE_WINDOW_HOURS: u32 = 120;

/// A date before 2000 is a marker, such as SEPA's 1999-01-01 for "at once".
const MIN_DATE_MS: u64 = 946_684_800_000;
/// A date that precedes a payment by more than a year is a constant of the export, and not its due date.
const MAX_PAYMENT_DELAY_MS: u64 = 365 * 24 * 3_600_000;
/// Two dates that are closer can be one day. It is 24 hours, less the second by which a registration rounds up.
const MIN_DATE_GAP_MS: u64 = 24 * 3_600_000 - 999;

/// Whether `timestamp_ms` is in the year from `date_ms`.
fn follows_date(timestamp_ms: u64, date_ms: u64) -> bool {
    (timestamp_ms.checked_sub(date_ms)).is_some_and(|delay_ms| delay_ms <= MAX_PAYMENT_DELAY_MS)
}

/// Returns the latest reading of the execution date of `row`, if that can distinguish its payment.
pub fn find_date_ms(row: &Row) -> Option<u64> {
    Some(row.execution_time.latest_ms).filter(|&time_ms| time_ms >= MIN_DATE_MS)
}

/// A row that would be sent.
#[derive(Debug, Clone, Copy)]
pub struct Candidate<'a> {
    pub row_index: usize,
    pub row: &'a Row,
    /// The own reference of `row`, or else the derived one.
    pub reference: &'a Reference,
    /// Whether the run that has derived the reference has attempted this payment.
    pub is_rejected_in_source: bool,
    /// Whether the row is copied from results, and either its reference or that of an equal payment was
    /// attempted with another payee. References that include the payee then differ for one invoice.
    pub has_corrected_payee: bool,
    pub has_attempts: bool,
}

impl Candidate<'_> {
    pub fn build_payment(&self) -> Payment {
        build_payment(&self.row.transfer, *self.reference)
    }

    pub fn has_own_reference(&self) -> bool {
        self.row.transfer.reference.is_some()
    }

    /// Returns the prefix of the run that has derived the reference, if any. A reference that is copied
    /// from results says as little about the invoice as it did in that run.
    fn find_source(&self) -> Option<ReferencePrefix> {
        (!self.has_own_reference() || self.build_payment().has_derived_reference())
            .then(|| get_reference_prefix(*self.reference))
    }

    /// Whether nothing shows that the row is taken from an earlier run, together with its reference.
    pub fn is_new(&self) -> bool {
        !self.has_attempts && (!self.has_own_reference() || self.find_source().is_none())
    }

    /// Whether its reference is a UETR, which no spreadsheet changes. `file` has the row.
    pub fn has_uetr(&self, file: &PaymentFile) -> bool {
        let is_in_uetr_column =
            file.has_uetr_column && self.reference.0.get_version() == Some(Version::Random);
        self.has_own_reference()
            && (is_in_uetr_column || self.row.transfer.options.message_digest.is_some())
    }

    fn build_query(&self) -> ContentQuery {
        ContentQuery {
            content: self.build_payment().content(),
            is_derived_only: self.find_source().is_none() && !self.has_corrected_payee,
        }
    }
}

pub fn build_payment(transfer: &Transfer, reference: Reference) -> Payment {
    Payment::new(reference, transfer.payer, transfer.payee, transfer.amount)
        .with_options(*transfer.options)
}

/// Which earlier payments the rows of one run are compared with.
pub struct DuplicateSearch {
    pub run_tag: BatchTag,
    /// The derived references of the run's `duplicate` rows.
    pub duplicate_references: Arc<HashSet<Reference>>,
    /// The start of the window for a row with an own reference.
    pub referenced_start_ms: u64,
    pub unreferenced_start_ms: u64,
    /// The start of the window for a row with [`Candidate::has_corrected_payee`], if that is earlier.
    pub corrected_start_ms: u64,
    /// By run tag: the latest execution date of that run's rows.
    pub latest_dates: Arc<HashMap<BatchTag, u64>>,
}

impl DuplicateSearch {
    pub fn get_start_ms(&self, candidate: &Candidate) -> u64 {
        match candidate.has_own_reference() {
            _ if candidate.has_corrected_payee => {
                self.referenced_start_ms.min(self.corrected_start_ms)
            }
            true => self.referenced_start_ms,
            false => self.unreferenced_start_ms,
        }
    }

    /// Returns a time before which [`Self::covers_time`] holds for none of `candidates`.
    pub fn compute_min_time_ms(&self, candidates: &[Candidate]) -> u64 {
        let times = candidates.iter().map(|candidate| {
            (find_date_ms(candidate.row).unwrap_or(u64::MAX)).min(self.get_start_ms(candidate))
        });
        times.fold(self.referenced_start_ms, u64::min)
    }

    /// Whether `timestamp_ms` is in the window of `candidate`, or follows its date.
    pub fn covers_time(&self, candidate: &Candidate, timestamp_ms: u64) -> bool {
        timestamp_ms >= self.get_start_ms(candidate)
            || find_date_ms(candidate.row)
                .is_some_and(|date_ms| follows_date(timestamp_ms, date_ms))
    }

    /// Returns, by row index, the latest payment that has a candidate's payer, payee and amount, if it is
    /// in its window or follows its date. It omits the payments that are known to be other ones: both references were chosen by the
    /// user, one run lists both as rows, or the payment precedes the window and its run has only earlier dates.
    ///
    /// Equal prefixes do not show that one run lists both. If a restart reverses a registration, its file can be
    /// edited, which gives a row another derived reference than it had in its results.
    pub async fn find_equal_payments(
        &self,
        outbox: &Outbox,
        status: &RecordStatus,
        candidates: &[Candidate<'_>],
    ) -> Result<Vec<(usize, PaymentReceipt)>, OutboxError> {
        let mut groups: HashMap<_, Vec<&Candidate>> = HashMap::new();
        for candidate in candidates {
            let key = (
                candidate.find_source(),
                candidate.is_rejected_in_source,
                self.get_start_ms(candidate),
            );
            groups.entry(key).or_default().push(candidate);
        }
        let mut matches = Vec::new();
        for ((source, is_rejected_in_source, start_ms), group) in groups {
            let (run_tag, duplicate_references) = (self.run_tag, self.duplicate_references.clone());
            let is_match = move |found: &PaymentReceipt| {
                let (reference, batch_tag) = (found.payment.reference, found.batch_tag());
                let is_other_row = source == Some(get_reference_prefix(reference))
                    && (duplicate_references.contains(&reference)
                        || (is_rejected_in_source && batch_tag == get_run_tag(reference)));
                batch_tag != run_tag && !is_other_row && !found.is_registration()
            };
            let queries = group.iter().map(|candidate| candidate.build_query());
            let dates = group
                .iter()
                .filter_map(|candidate| find_date_ms(candidate.row));
            let min_time_ms = dates.fold(start_ms, u64::min);
            let mut payments = outbox
                .find_equal_payments(status, queries.collect(), min_time_ms, is_match.clone())
                .await?;
            if payments.is_empty() {
                continue;
            }
            // A payment that no row is compared with can hide an earlier one, so the search is repeated without it.
            let (mut row_dates, mut queries) = (HashMap::<_, HashSet<_>>::new(), Vec::new());
            for candidate in &group {
                let query = candidate.build_query();
                if (payments.get(&query)).is_some_and(|found| found.timestamp_ms() < start_ms) {
                    let earliest_ms = candidate.row.execution_time.earliest_ms;
                    (row_dates.entry(query.content).or_default())
                        .extend(find_date_ms(candidate.row).map(|date_ms| (earliest_ms, date_ms)));
                    queries.push(query);
                }
            }
            let latest_dates = self.latest_dates.clone();
            let is_compared = move |found: &PaymentReceipt| {
                let run_date_ms = latest_dates.get(&found.batch_tag());
                let mut dates = row_dates
                    .get(&found.payment.content())
                    .into_iter()
                    .flatten();
                found.timestamp_ms() >= start_ms
                    || dates.any(|&(earliest_ms, date_ms)| {
                        follows_date(found.timestamp_ms(), date_ms)
                            && run_date_ms.is_none_or(|&run_date_ms| {
                                earliest_ms.saturating_sub(run_date_ms) < MIN_DATE_GAP_MS
                            })
                    })
            };
            queries.retain(|query| !is_compared(&payments[query]));
            if !queries.is_empty() {
                for query in &queries {
                    payments.remove(query);
                }
                let is_match = move |found: &PaymentReceipt| is_match(found) && is_compared(found);
                let queries = queries.into_iter().collect();
                payments.extend(
                    outbox
                        .find_equal_payments(status, queries, min_time_ms, is_match)
                        .await?,
                );
            }
            matches.extend(group.iter().filter_map(|candidate| {
                let found = payments.get(&candidate.build_query())?;
                (self.covers_time(candidate, found.timestamp_ms()))
                    .then_some((candidate.row_index, *found))
            }));
        }
        matches.sort_unstable_by_key(|(row_index, _)| *row_index);
        Ok(matches)
    }
}
