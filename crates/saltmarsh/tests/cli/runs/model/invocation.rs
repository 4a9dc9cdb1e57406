//! One invocation of `transfer --file`, as steps between which anything else can happen.

use std::collections::BTreeSet;
use std::hash::{DefaultHasher, Hash, Hasher};

use super::Rule;
use super::chain::{Batch, Chain, Content, Entry, Origin, Record, Reference, Tag};

/// The order of the fields is the sort order of a run.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Row {
    pub content: Content,
    pub reference: Option<Reference>,
    pub execution_time_hours: Option<u64>,
}

#[derive(Debug, Clone)]
pub struct Command {
    pub run_id: u64,
    pub rows: Vec<Row>,
    pub window_hours: u64,
    pub batch_row_count: usize,
    pub is_check: bool,
    pub skips_duplicates: bool,
    pub allows_duplicate: bool,
    pub retries_rejected: bool,
    pub accepted_height: Option<usize>,
}

impl Command {
    pub fn new(run_id: u64, rows: &[Row]) -> Self {
        Self {
            run_id,
            rows: rows.to_vec(),
            window_hours: 120,
            batch_row_count: 1000,
            is_check: false,
            skips_duplicates: false,
            allows_duplicate: false,
            retries_rejected: false,
            accepted_height: None,
        }
    }

    pub fn compute_digest(&self) -> u64 {
        let (mut rows, mut hasher) = (self.rows.clone(), DefaultHasher::new());
        rows.sort();
        rows.hash(&mut hasher);
        hasher.finish()
    }

    fn compute_contents_digest(&self) -> u64 {
        let rows = self.rows.iter().map(|row| Row {
            reference: None,
            execution_time_hours: None,
            ..*row
        });
        Self::new(0, &Vec::from_iter(rows)).compute_digest()
    }

    pub fn derive_reference(&self, index: usize) -> Reference {
        let run_id = self.run_id;
        Reference::Derived { run_id, index }
    }

    /// Returns the reference of each row, in line order.
    pub fn list_references(&self) -> Vec<Reference> {
        let get_reference = |key: (&Row, usize)| {
            let preceding_rows = self.rows.iter().zip(0..).filter(|other| *other < key);
            (key.0.reference).unwrap_or(self.derive_reference(1 + preceding_rows.count()))
        };
        self.rows.iter().zip(0..).map(get_reference).collect()
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Status {
    Settled,
    Rejected,
    Duplicate,
    Conflict,
    Unknown,
    Unsent,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Outcome {
    pub exit_code: i32,
    /// In line order. Is empty if the invocation reports no results.
    pub statuses: Vec<Status>,
}

impl Outcome {
    fn without_results(exit_code: i32) -> Self {
        let statuses = Vec::new();
        Self {
            exit_code,
            statuses,
        }
    }
}

/// What a record has about one reference.
struct History {
    settlement: Option<Entry>,
    latest_rejection: Option<u64>,
    latest_own_rejection: Option<u64>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Phase {
    Check,
    Register,
    Send,
}

#[derive(Debug, Clone)]
pub struct Invocation {
    pub command: Command,
    phase: Phase,
    origin: Origin,
    /// The known entries at the latest step, with their heights.
    entries: Vec<(usize, Entry)>,
    registration_id: Option<u64>,
    /// This run's latest rejections at the start, if the command retries them.
    retried_ids: BTreeSet<u64>,
    /// The row index of each payment to send, and the rejection that it follows.
    requests: Vec<(usize, Option<u64>)>,
    pending_batch_id: Option<u64>,
    has_sent_row: bool,
    was_paid: bool,
}

impl Invocation {
    pub fn new(command: Command, chain: &Chain) -> Self {
        Self {
            phase: Phase::Check,
            origin: Origin {
                start_id: chain.last_id,
                digest: command.compute_digest(),
                retries_rejected: command.retries_rejected,
                allows_duplicate: command.allows_duplicate,
                window_hours: command.window_hours,
            },
            command,
            entries: Vec::new(),
            registration_id: None,
            retried_ids: BTreeSet::new(),
            requests: Vec::new(),
            pending_batch_id: None,
            has_sent_row: false,
            was_paid: false,
        }
    }

    /// Runs `command` while nothing else happens.
    pub fn run_alone(command: &Command, chain: &mut Chain, record: &mut Record) -> Outcome {
        let (mut invocation, other_count) = (
            Self::new(command.clone(), chain),
            chain.pending_batches.len(),
        );
        loop {
            if let Some(outcome) = invocation.run_step(chain, record) {
                return outcome;
            }
            if chain.pending_batches.len() > other_count {
                chain.execute_batch(other_count);
            }
        }
    }

    pub fn is_waiting(&self, chain: &Chain) -> bool {
        (chain.pending_batches.iter()).any(|batch| Some(batch.0) == self.pending_batch_id)
    }

    /// Returns the outcome if the invocation has ended.
    pub fn run_step(&mut self, chain: &mut Chain, record: &mut Record) -> Option<Outcome> {
        if self.is_waiting(chain) {
            return None;
        }
        record.update_from(chain);
        self.entries = record.list_entries(chain);
        let registration = self.find_registration();
        let is_reversed = self.registration_id.is_some()
            && registration.map(|entry| entry.1.id) != self.registration_id
            && chain.has_rule(Rule::StopAfterReversal);
        let failure = Outcome::without_results(if self.has_sent_row { 4 } else { 1 });
        if is_reversed || !self.check_gap(chain, record) {
            return Some(failure);
        }
        match (self.phase, registration) {
            (Phase::Check, _) => return self.check_run(chain, record),
            (Phase::Register, None) => {
                let content = Content {
                    payer: 0,
                    payee: 0,
                    amount: 0,
                };
                let payments = vec![(self.command.derive_reference(0), content)];
                self.submit_batch(chain, payments, self.get_registration_tag(chain));
            }
            (Phase::Register, Some((_, entry))) => {
                if entry.tag != self.get_registration_tag(chain) || !self.select_rows(chain, record)
                {
                    return Some(failure);
                }
                (self.phase, self.registration_id) = (Phase::Send, Some(entry.id));
            }
            (Phase::Send, _) => return self.send_rows(chain, record),
        }
        None
    }

    fn get_registration_tag(&self, chain: &Chain) -> Tag {
        let (run_id, digest) = (self.command.run_id, self.origin.digest);
        let mut dates = self.command.rows.iter().map(|row| row.execution_time_hours);
        let latest_date_hours = dates.try_fold(0, |latest, date| Some(date?.max(latest)));
        Tag::Registration {
            latest_date_hours: latest_date_hours.filter(|_| !chain.lacks_options),
            run_id,
            digest,
            contents_digest: (!chain.lacks_options).then(|| self.command.compute_contents_digest()),
        }
    }

    fn find_registration(&self) -> Option<(usize, Entry)> {
        let reference = self.command.derive_reference(0);
        (self.entries.iter().copied()).find(|(_, entry)| entry.reference == reference)
    }

    fn list_histories(&self, chain: &Chain) -> Vec<History> {
        let read_history = |reference| {
            let entries = self.entries.iter().rev().map(|(_, entry)| *entry);
            let mut attempts = entries.filter(move |entry| entry.reference == reference);
            let mut rejections = attempts.clone().filter(|entry| !entry.is_settled);
            let has_all = chain.has_rule(Rule::RejectionsPerRun);
            History {
                settlement: attempts.find(|entry| entry.is_settled),
                latest_own_rejection: (rejections.clone().take(if has_all {
                    usize::MAX
                } else {
                    1
                }))
                .find(|entry| entry.tag == Tag::Run(self.command.run_id))
                .map(|entry| entry.id),
                latest_rejection: rejections.next().map(|entry| entry.id),
            }
        };
        let references = self.command.list_references();
        references.into_iter().map(read_history).collect()
    }

    /// Returns false if the record lacks history that this invocation needs.
    fn check_gap(&self, chain: &Chain, record: &mut Record) -> bool {
        let (Some(gap_end), registration) = (record.find_gap_end(), self.find_registration())
        else {
            return true;
        };
        if let Some(height) = self.command.accepted_height {
            record.accepted_height = Some(height);
            return gap_end <= height && registration.is_none_or(|entry| entry.0 > gap_end);
        }
        let needs_no_attempt = registration.is_some()
            && !self.command.retries_rejected
            && (self.list_histories(chain).iter()).all(|history| {
                history.settlement.is_some() || history.latest_own_rejection.is_some()
            });
        (!chain.has_rule(Rule::AcceptGapPerInvocation) && record.accepted_height >= Some(gap_end))
            || (!chain.has_rule(Rule::RefuseReportWithGap) && needs_no_attempt)
    }

    fn check_run(&mut self, chain: &Chain, record: &Record) -> Option<Outcome> {
        let references = self.command.rows.iter().filter_map(|row| row.reference);
        let other_references = (references.clone())
            .filter(|reference| reference.get_run_id() != Some(self.command.run_id));
        let is_ambiguous = BTreeSet::from_iter(other_references).len() < references.count()
            && chain.has_rule(Rule::DistinctReferences);
        let registration = self.find_registration();
        if is_ambiguous
            || registration.is_some_and(|entry| entry.1.tag != self.get_registration_tag(chain))
        {
            return Some(Outcome::without_results(1));
        }
        let histories = self.list_histories(chain);
        self.was_paid = histories.iter().all(|history| history.settlement.is_some());
        if self.command.retries_rejected {
            self.retried_ids = (histories.iter())
                .filter_map(|history| history.latest_own_rejection)
                .collect();
        }
        if !self.select_rows(chain, record) {
            return Some(Outcome::without_results(1));
        }
        let outcome = self.report_results(chain);
        if registration.is_none() && outcome.exit_code == 8 {
            return Some(outcome);
        }
        self.phase = Phase::Register;
        self.command.is_check.then(|| Outcome::without_results(0))
    }

    /// Sets `requests`, and returns false if the duplicate check refuses one of them.
    fn select_rows(&mut self, chain: &Chain, record: &Record) -> bool {
        self.requests = (self.list_histories(chain).into_iter().enumerate())
            .filter(|(_, history)| {
                history.settlement.is_none()
                    && (history.latest_own_rejection)
                        .is_none_or(|id| self.retried_ids.contains(&id))
            })
            .map(|(index, history)| (index, history.latest_rejection))
            .collect();
        let registration_time = self.find_registration().map(|entry| entry.1.time_hours);
        let window_start = (registration_time.unwrap_or(chain.time_hours))
            .saturating_sub(self.command.window_hours);
        let is_cumulative = registration_time.is_none()
            && (self.command.skips_duplicates
                || (self.report_results(chain).statuses).contains(&Status::Duplicate));
        self.command.allows_duplicate
            || !(self.requests.iter()).any(|request| {
                let row = self.command.rows[request.0];
                let payments_start = match is_cumulative && row.reference.is_none() {
                    true => 0,
                    false => window_start,
                };
                let has_gap = chain.has_rule(Rule::RefuseGapInWindow)
                    && (record.find_gap_end()).is_some_and(|height| {
                        chain.entries[height - 1].time_hours
                            >= row
                                .execution_time_hours
                                .unwrap_or(u64::MAX)
                                .min(payments_start)
                    });
                has_gap || self.is_repeated(chain, row, payments_start, window_start)
            })
    }

    fn is_repeated(&self, chain: &Chain, row: Row, payments_start: u64, window_start: u64) -> bool {
        let entries = || self.entries.iter().map(|(_, entry)| entry);
        let is_legacy = |entry: &Entry| {
            (entries().take_while(|other| !other.is_registration())).any(|other| other == entry)
        };
        // A derived reference stays derived when a user copies it to another run.
        let is_copied = |reference: Reference| {
            (chain.has_rule(Rule::MarkDerivedReferences) && reference.get_run_id().is_some())
                || entries().any(|entry| {
                    entry.is_registration()
                        && entry.reference.get_run_id() == reference.get_run_id()
                })
        };
        let has_reference = row.reference.is_some_and(|reference| !is_copied(reference));
        let has_legacy_rejection = entries().any(|entry| {
            Some(entry.reference) == row.reference && !entry.is_settled && is_legacy(entry)
        });
        let source_run_id =
            (row.reference).map_or(Some(self.command.run_id), Reference::get_run_id);
        let is_by_source = |entry: &Entry| Some(entry.tag) == source_run_id.map(Tag::Run);
        let is_rejected_in_source = entries().any(|entry| {
            (Some(entry.reference), entry.content) == (row.reference, row.content)
                && is_by_source(entry)
        });
        let references = self.command.list_references();
        let is_other_row = |entry: &Entry| {
            let mut rows = references.iter().zip(&self.command.rows);
            (source_run_id.is_some() && source_run_id == entry.reference.get_run_id())
                && ((is_rejected_in_source && is_by_source(entry))
                    || rows.any(|row| (*row.0, row.1.content) == (entry.reference, entry.content)))
        };
        let has_earlier_date = |entry: &Entry| {
            entries().any(|other| {
                matches!(other.tag, Tag::Registration { run_id, latest_date_hours: Some(date), .. }
                    if entry.tag == Tag::Run(run_id) && Some(date) < row.execution_time_hours)
            })
        };
        let latest_equal = entries().rfind(|entry| {
            let is_derived = entry.is_derived() || is_copied(entry.reference);
            (entry.is_settled && entry.content == row.content)
                && entry.tag != Tag::Run(self.command.run_id)
                && !is_other_row(entry)
                && (entry.time_hours >= payments_start || !has_earlier_date(entry))
                && (!has_reference || has_legacy_rejection || is_derived)
        });
        let is_paid = latest_equal.is_some_and(|entry| {
            entry.time_hours >= payments_start
                || (row.execution_time_hours).is_some_and(|date| {
                    (date..=date + 365 * 24).contains(&entry.time_hours) && !is_legacy(entry)
                })
                || (is_legacy(entry) && row.execution_time_hours <= Some(entry.time_hours))
        });
        let mut earlier =
            entries().take_while(|entry| entry.reference != self.command.derive_reference(0));
        let is_new = row.reference.is_none_or(|reference| {
            reference.get_run_id().is_none() && entries().all(|entry| entry.reference != reference)
        });
        let is_registered = earlier.any(|entry| match entry.tag {
            Tag::Registration { digest, .. } if digest == self.origin.digest => {
                row.reference.is_none()
                    && (entry.time_hours >= window_start || row.execution_time_hours.is_some())
            }
            Tag::Registration {
                contents_digest, ..
            } => {
                contents_digest == Some(self.command.compute_contents_digest())
                    && entry.time_hours >= window_start
                    && is_new
            }
            _ => false,
        });
        is_paid || is_registered
    }

    fn submit_batch(&mut self, chain: &mut Chain, payments: Vec<(Reference, Content)>, tag: Tag) {
        self.pending_batch_id = Some(chain.submit_batch(Batch {
            payments,
            tag,
            guard_height: chain.entries.len(),
            origin: self.origin,
        }));
    }

    fn send_rows(&mut self, chain: &mut Chain, record: &Record) -> Option<Outcome> {
        let (histories, references) = (self.list_histories(chain), self.command.list_references());
        self.requests.retain(|&(index, rejected_id)| {
            let history = &histories[index];
            history.settlement.is_none()
                && (history.latest_rejection).is_none_or(|id| Some(id) == rejected_id)
        });
        if self.requests.is_empty() {
            // A row is still open if another run's rejection came before its attempt.
            self.select_rows(chain, record);
            self.phase = Phase::Register;
            return (self.requests.is_empty()).then(|| self.report_results(chain));
        }
        let payments = (self.requests.iter().take(self.command.batch_row_count))
            .map(|&(index, _)| (references[index], self.command.rows[index].content))
            .collect();
        self.submit_batch(chain, payments, Tag::Run(self.command.run_id));
        self.has_sent_row = true;
        None
    }

    fn report_results(&self, chain: &Chain) -> Outcome {
        let get_status = |(history, row): (History, &Row)| match history.settlement {
            Some(entry) if entry.content != row.content => Status::Conflict,
            Some(entry) if entry.tag == Tag::Run(self.command.run_id) => Status::Settled,
            Some(_) => Status::Duplicate,
            None if history.latest_own_rejection.is_some() => Status::Rejected,
            None if self.find_registration().is_some() => Status::Unknown,
            None => Status::Unsent,
        };
        let histories = self.list_histories(chain).into_iter();
        let statuses: Vec<_> = histories.zip(&self.command.rows).map(get_status).collect();
        let has_status = |status| statuses.contains(&status);
        let has_duplicate = has_status(Status::Duplicate) && !self.command.skips_duplicates;
        let exit_codes = [
            (4, has_status(Status::Unknown)),
            (8, has_status(Status::Conflict) || has_duplicate),
            (3, has_status(Status::Rejected)),
            (9, self.was_paid),
        ];
        let exit_code = (exit_codes.iter().find(|code| code.1)).map_or(0, |code| code.0);
        Outcome {
            exit_code,
            statuses,
        }
    }
}
