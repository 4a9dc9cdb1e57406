//! What an audit checked, and every gap, corruption and rule violation that it found.

use std::collections::BTreeSet;
use std::fmt::{self, Display};
use std::ops::{AddAssign, Range, RangeInclusive};

use anyhow::Result;
use rangemap::RangeSet;
use saltmarsh_storage::Lookup;
use saltmarsh_types::{Epoch, Genesis, Header, Height, NetworkId};
use serde::{Deserialize, Serialize, Serializer};

use crate::output::{format_amount, print_field};

/// Further findings of the same kind are only counted.
const MAX_FINDING_COUNT: usize = 1000;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum FindingKind {
    /// A certified block violates a ledger rule, or a certificate contradicts a pin.
    Invalid,
    /// Stored data fails its checksum, or differs from what the network certified.
    Corrupt,
    Missing,
    Pruned,
    /// Intact data that a gap or corruption elsewhere makes impossible to check.
    Unverified,
}

impl Display for FindingKind {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}

/// Returns the value of `lookup`, or the reason why it is unavailable.
pub fn classify_lookup<T>(lookup: Lookup<T>) -> Result<T, FindingKind> {
    match lookup {
        Lookup::Available(value) => Ok(value),
        Lookup::Pruned => Err(FindingKind::Pruned),
        Lookup::Missing | Lookup::AboveTip => Err(FindingKind::Missing),
        Lookup::Corrupt => Err(FindingKind::Corrupt),
    }
}

#[derive(Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub struct Finding {
    pub first_height: Height,
    pub last_height: Height,
    pub kind: FindingKind,
    pub description: String,
}

impl Finding {
    pub fn new(kind: FindingKind, height: Height, description: impl ToString) -> Self {
        Self::for_range(kind, height..=height, description)
    }

    pub fn for_range(
        kind: FindingKind,
        heights: RangeInclusive<Height>,
        description: impl ToString,
    ) -> Self {
        let (first_height, last_height) = heights.into_inner();
        Self {
            first_height,
            last_height,
            kind,
            description: description.to_string(),
        }
    }

    /// Extends this finding by `next` if that is the same finding at the following heights.
    fn try_merge(&mut self, next: &Self) -> bool {
        let is_adjacent = self.last_height.0.checked_add(1) == Some(next.first_height.0)
            && (self.kind, &self.description) == (next.kind, &next.description);
        if is_adjacent {
            self.last_height = next.last_height;
        }
        is_adjacent
    }
}

impl Display for Finding {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let heights = format_heights(self.first_height.0, self.last_height.0);
        write!(
            formatter,
            "{} at {heights}: {}",
            self.kind, self.description
        )
    }
}

fn format_heights(first_height: u64, last_height: u64) -> String {
    if first_height == last_height {
        format!("height {first_height}")
    } else {
        format!("heights {first_height} to {last_height}")
    }
}

fn format_ranges(ranges: &RangeSet<u64>) -> String {
    let parts: Vec<_> = ranges
        .iter()
        .map(|range| format_heights(range.start, range.end - 1))
        .collect();
    if parts.is_empty() {
        "none".into()
    } else {
        parts.join(", ")
    }
}

/// Writes each range as its first and last height.
fn serialize_ranges<S: Serializer>(
    ranges: &RangeSet<u64>,
    serializer: S,
) -> Result<S::Ok, S::Error> {
    serializer.collect_seq(ranges.iter().map(|range| [range.start, range.end - 1]))
}

fn serialize_supply<S: Serializer>(
    supply: &Option<u128>,
    serializer: S,
) -> Result<S::Ok, S::Error> {
    supply
        .map(|supply| supply.to_string())
        .serialize(serializer)
}

/// Counts over the certified blocks whose contents match their headers.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Totals {
    pub batch_count: u64,
    /// It includes holds and their resolutions.
    pub transfer_count: u64,
    /// The opened holds. A state directory of release 0.5.0 counts its holds as rejected instead.
    #[serde(default)]
    pub held_transfer_count: u64,
    pub rejected_transfer_count: u64,
}

impl AddAssign for Totals {
    fn add_assign(&mut self, other: Self) {
        self.batch_count += other.batch_count;
        self.transfer_count += other.transfer_count;
        self.held_transfer_count += other.held_transfer_count;
        self.rejected_transfer_count += other.rejected_transfer_count;
    }
}

#[derive(Serialize)]
pub struct Report {
    pub passed: bool,
    /// Whether a finding is anything other than a gap or the consequence of one.
    pub is_damaged: bool,
    pub network_id: NetworkId,
    /// Earlier audits have checked the blocks up to this one. Only `totals` includes them.
    pub start_height: Height,
    /// The highest block that the files claim to have.
    pub tip_height: Height,
    /// The highest nonempty block that was written after the commit of the tip. It is not audited.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub uncommitted_height: Option<Height>,
    /// The highest certified block, as `HEIGHT:DIGEST`.
    pub pin: Option<String>,
    /// The last epoch whose validator set derives from genesis.
    pub epoch: Epoch,
    pub certificate_count: u64,
    /// Heights whose headers are linked to a valid certificate.
    #[serde(serialize_with = "serialize_ranges")]
    pub certified_ranges: RangeSet<u64>,
    /// Certified heights that were executed again, with their batch signatures checked.
    #[serde(serialize_with = "serialize_ranges")]
    pub replayed_ranges: RangeSet<u64>,
    #[serde(flatten)]
    pub totals: Totals,
    /// The checkpoint whose state root the tip has.
    #[serde(skip)]
    pub checkpoint_height: Height,
    /// `totals` up to `checkpoint_height`.
    #[serde(skip)]
    pub checkpoint_totals: Totals,
    /// The checkpoints whose recomputed state root equals the certified one.
    #[serde(skip)]
    pub matched_checkpoints: BTreeSet<Height>,
    state_root_count: usize,
    /// Issued minus redeemed funds at the highest certified block, if the replay reached it.
    #[serde(serialize_with = "serialize_supply")]
    pub supply: Option<u128>,
    pub findings: Vec<Finding>,
    omitted_finding_count: u64,
}

impl Report {
    pub(super) fn new(genesis: &Genesis, tip: &Header) -> Self {
        Self {
            passed: false,
            is_damaged: false,
            network_id: *genesis.network_id(),
            start_height: Height(0),
            tip_height: tip.height,
            uncommitted_height: None,
            pin: None,
            epoch: Epoch(0),
            certificate_count: 0,
            certified_ranges: RangeSet::new(),
            replayed_ranges: RangeSet::new(),
            totals: Totals::default(),
            checkpoint_height: tip.checkpoint_height,
            checkpoint_totals: Totals::default(),
            matched_checkpoints: BTreeSet::new(),
            state_root_count: 0,
            supply: None,
            findings: Vec::new(),
            omitted_finding_count: 0,
        }
    }

    pub fn continue_after(&mut self, start_height: Height, totals: Totals) {
        (self.start_height, self.totals, self.checkpoint_totals) = (start_height, totals, totals);
    }

    pub fn add_finding(&mut self, finding: Finding) {
        if self
            .findings
            .iter_mut()
            .rev()
            .any(|earlier| earlier.try_merge(&finding))
        {
            return;
        }
        let findings = self.findings.iter();
        if findings.filter(|other| other.kind == finding.kind).count() < MAX_FINDING_COUNT {
            self.findings.push(finding);
        } else {
            self.omitted_finding_count += 1;
        }
    }

    /// Records that `heights`, which may be empty, could not be checked because of `reason`.
    pub fn add_unverified_range(&mut self, heights: Range<u64>, reason: &str) {
        if !heights.is_empty() {
            let heights = Height(heights.start)..=Height(heights.end - 1);
            self.add_finding(Finding::for_range(FindingKind::Unverified, heights, reason));
        }
    }

    /// Orders the findings, which workers add concurrently, and derives the verdict.
    pub fn finish(&mut self) {
        self.findings.sort();
        self.findings
            .dedup_by(|next, previous| next == previous || previous.try_merge(next));
        self.state_root_count = self.matched_checkpoints.len();
        self.passed = self.findings.is_empty();
        let worst_kind = self.findings.iter().map(|finding| finding.kind).min();
        self.is_damaged = !matches!(
            worst_kind,
            None | Some(FindingKind::Missing | FindingKind::Pruned)
        );
    }

    pub fn print_text(&self, genesis: &Genesis) -> Result<()> {
        let Totals {
            batch_count,
            transfer_count,
            held_transfer_count,
            rejected_transfer_count,
        } = self.totals;
        print_field("network ID", self.network_id)?;
        print_field("epochs", format!("0 to {}", self.epoch))?;
        if self.start_height > Height(0) {
            print_field("audited earlier", format_heights(1, self.start_height.0))?;
        }
        print_field("certificates", self.certificate_count)?;
        print_field("certified", format_ranges(&self.certified_ranges))?;
        print_field("replayed", format_ranges(&self.replayed_ranges))?;
        if let Some(height) = self.uncommitted_height {
            let heights = format_heights(self.tip_height.next().0, height.0);
            print_field(
                "not audited",
                format!("{heights}, written after the last commit"),
            )?;
        }
        print_field("batches", batch_count)?;
        let holds = match held_transfer_count {
            0 => String::new(),
            count => format!("{count} opened a hold and "),
        };
        print_field(
            "transfers",
            format!("{transfer_count}, of which {holds}{rejected_transfer_count} rejected"),
        )?;
        print_field("state roots", self.state_root_count)?;
        if let Some(supply) = self.supply {
            print_field("supply", format_amount(genesis, supply))?;
        }
        if let Some(pin) = &self.pin {
            print_field("pin", pin)?;
        }
        for finding in &self.findings {
            print_field("FINDING", finding)?;
        }
        if self.omitted_finding_count > 0 {
            print_field("omitted findings", self.omitted_finding_count)?;
        }
        let result = match (self.passed, self.is_damaged) {
            (true, _) => "PASSED",
            (false, false) => "FAILED: incomplete, but undamaged",
            (false, true) => "FAILED",
        };
        print_field("result", result)
    }
}

#[cfg(test)]
mod tests {
    use saltmarsh_types::testing::{TestConfig, TestNetwork};

    use super::*;

    #[test]
    fn gaps_neither_count_as_damage_nor_displace_it() {
        let genesis = TestNetwork::new(&TestConfig::default()).genesis;
        let mut report = Report::new(&genesis, &Header::default());
        for index in 0..2 * MAX_FINDING_COUNT as u64 {
            report.add_finding(Finding::new(FindingKind::Pruned, Height(2 * index), ""));
        }
        report.add_unverified_range(1..5000, "");
        report.finish();
        assert!(!report.passed && !report.is_damaged);
        report.add_finding(Finding::new(FindingKind::Corrupt, Height(6000), ""));
        report.finish();
        assert!(report.is_damaged);
        assert_eq!(report.findings.last().unwrap().kind, FindingKind::Corrupt);
    }
}
