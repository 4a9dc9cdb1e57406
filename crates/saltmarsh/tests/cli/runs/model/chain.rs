//! The chain, its guard, and the payment record that a host reads from it.

use std::collections::BTreeSet;

use super::Rule;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Content {
    pub payer: u32,
    pub payee: u32,
    pub amount: u64,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Reference {
    Own(u64),
    /// `index` 0 is the registration.
    Derived {
        run_id: u64,
        index: usize,
    },
}

impl Reference {
    /// Returns the run that derived this reference.
    pub fn get_run_id(self) -> Option<u64> {
        match self {
            Self::Own(_) => None,
            Self::Derived { run_id, .. } => Some(run_id),
        }
    }
}

/// The end of a batch ID.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Tag {
    /// A single payment, or one of an earlier release.
    Absent,
    Run(u64),
    Registration {
        run_id: u64,
        digest: u64,
        /// Covers only the accounts and amounts.
        contents_digest: Option<u64>,
        /// The latest date of the rows, if each has one.
        latest_date_hours: Option<u64>,
    },
}

/// What the invariants need to know about an entry's sender. No rule may read it.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Origin {
    /// Entries with a greater ID are concurrent with the invocation.
    pub start_id: u64,
    pub digest: u64,
    pub retries_rejected: bool,
    pub allows_duplicate: bool,
    pub window_hours: u64,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Entry {
    /// Is unique, also across reversals.
    pub id: u64,
    pub reference: Reference,
    pub content: Content,
    pub tag: Tag,
    pub time_hours: u64,
    pub is_settled: bool,
    pub origin: Origin,
}

impl Entry {
    pub fn is_derived(&self) -> bool {
        self.reference.get_run_id().map(Tag::Run) == Some(self.tag)
    }

    pub fn is_registration(&self) -> bool {
        matches!(self.tag, Tag::Registration { .. })
    }
}

#[derive(Debug, Clone)]
pub struct Batch {
    pub payments: Vec<(Reference, Content)>,
    pub tag: Tag,
    /// A payment has no effect if an entry above this height has its reference.
    pub guard_height: usize,
    pub origin: Origin,
}

#[derive(Debug, Clone, Default)]
pub struct Chain {
    pub entries: Vec<Entry>,
    pub pending_batches: Vec<(u64, Batch)>,
    pub time_hours: u64,
    /// The number of leading `entries` that no validator serves.
    pub pruned_height: usize,
    pub unfunded_payers: BTreeSet<u32>,
    pub omitted_rule: Option<Rule>,
    pub last_id: u64,
    /// Whether the protocol version is below 5, so that a registration has no `contents_digest`.
    pub lacks_options: bool,
}

impl Chain {
    pub fn has_rule(&self, rule: Rule) -> bool {
        self.omitted_rule != Some(rule)
    }

    fn allocate_id(&mut self) -> u64 {
        self.last_id += 1;
        self.last_id
    }

    pub fn submit_batch(&mut self, batch: Batch) -> u64 {
        let id = self.allocate_id();
        self.pending_batches.push((id, batch));
        id
    }

    pub fn execute_batch(&mut self, pending_index: usize) {
        let (_, batch) = self.pending_batches.remove(pending_index);
        for (reference, content) in batch.payments {
            let mut later_entries = self.entries.iter().skip(batch.guard_height);
            if later_entries.all(|entry| entry.reference != reference) {
                self.append_entry(reference, content, batch.tag).origin = batch.origin;
            }
        }
    }

    pub fn append_entry(&mut self, reference: Reference, content: Content, tag: Tag) -> &mut Entry {
        let id = self.allocate_id();
        self.entries.push(Entry {
            id,
            reference,
            content,
            tag,
            time_hours: self.time_hours,
            is_settled: content.amount == 0 || !self.unfunded_payers.contains(&content.payer),
            origin: Origin::default(),
        });
        self.entries.last_mut().unwrap()
    }

    /// A restart with data loss, which keeps the first `height` entries.
    pub fn reverse_entries(&mut self, height: usize) {
        self.entries.truncate(height);
        self.pruned_height = self.pruned_height.min(height);
        if self.has_rule(Rule::ExpireReversedBatches) {
            self.pending_batches.clear();
        }
    }
}

/// A host's cache of the chain.
#[derive(Debug, Clone, Default)]
pub struct Record {
    /// The ID of each entry, and whether the host has read it.
    slots: Vec<(u64, bool)>,
    pub accepted_height: Option<usize>,
}

impl Record {
    pub fn update_from(&mut self, chain: &Chain) {
        let common_count = (self.slots.iter().zip(&chain.entries))
            .take_while(|(slot, entry)| slot.0 == entry.id)
            .count();
        self.slots.truncate(common_count);
        let skipped_height =
            (self.accepted_height).filter(|_| !chain.has_rule(Rule::ScanAvailableBlocks));
        let scan_start = chain.pruned_height.max(skipped_height.unwrap_or(0));
        for (index, entry) in chain.entries.iter().enumerate().skip(common_count) {
            self.slots.push((entry.id, index >= scan_start));
        }
    }

    /// Returns the known entries with their heights. The record must be up to date.
    pub fn list_entries(&self, chain: &Chain) -> Vec<(usize, Entry)> {
        ((1..).zip(&chain.entries).zip(&self.slots))
            .filter(|(_, slot)| slot.1)
            .map(|((height, entry), _)| (height, *entry))
            .collect()
    }

    pub fn find_gap_end(&self) -> Option<usize> {
        Some(self.slots.iter().rposition(|slot| !slot.1)? + 1)
    }
}
