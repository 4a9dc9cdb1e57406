//! The `fault.validators` and `fault.participants` fields.

use std::collections::BTreeSet;

use anyhow::{Context, Result, anyhow, ensure};
use saltmarsh_types::{MAX_PARTICIPANTS, MAX_VALIDATORS};
use serde::{Deserialize, Serialize};

use super::{FaultKind, Workload, check_range};
use crate::random::{Stream, create_generator};

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub enum Selector {
    Indexes(BTreeSet<usize>),
    Random(usize),
    NextLeaders(usize),
    All,
}

impl Selector {
    pub(super) fn validate(&self, validator_count: usize) -> Result<()> {
        let limit = validator_count as f64;
        match self {
            Self::Indexes(indexes) => check_indexes("validator index", indexes, validator_count),
            Self::Random(count) | Self::NextLeaders(count) => {
                check_range("validator count", *count as f64, 0.0, limit)
            }
            Self::All => Ok(()),
        }
    }
}

impl Workload {
    /// Returns the validators that the fault at `fault_index` can affect: all of them, if the
    /// selection happens during the run.
    pub fn list_fault_candidates(&self, fault_index: usize) -> BTreeSet<usize> {
        let fault = &self.faults[fault_index];
        let follows_exchange = fault.kind != FaultKind::OldDisk
            && self
                .faults
                .iter()
                .any(|other| other.include_leader && other.at_s <= fault.at_s);
        if follows_exchange {
            return (0..self.network.validators).collect();
        }
        self.list_selected_validators(fault_index)
    }

    /// Evaluates `validators` of the fault at `fault_index`. `next_leaders` gives all validators.
    pub fn list_selected_validators(&self, fault_index: usize) -> BTreeSet<usize> {
        let validator_count = self.network.validators;
        match &self.faults[fault_index].validators {
            Selector::Indexes(indexes) => indexes.clone(),
            Selector::Random(count) => {
                let mut generator = create_generator(self.seed, Stream::Fault, fault_index as u64);
                let indexes = rand::seq::index::sample(&mut generator, validator_count, *count);
                indexes.into_iter().collect()
            }
            Selector::NextLeaders(_) | Selector::All => (0..validator_count).collect(),
        }
    }
}

/// Participant IDs, written like validator indexes.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "toml::Value", into = "String")]
pub struct ParticipantSelector(pub BTreeSet<usize>);

pub(super) fn check_indexes(field: &str, indexes: &BTreeSet<usize>, count: usize) -> Result<()> {
    indexes
        .iter()
        .try_for_each(|&index| check_range(field, index as f64, 0.0, count as f64 - 1.0))
}

fn parse_number(text: &str, maximum: usize) -> Result<usize> {
    let number = text.trim().parse().ok();
    number
        .filter(|&number| number <= maximum)
        .with_context(|| format!("{text:?} is not a number from 0 to {maximum}"))
}

/// Parses a list such as "3,7,10-20".
fn parse_indexes(text: &str, maximum: usize) -> Result<BTreeSet<usize>> {
    let mut indexes = BTreeSet::new();
    for item in text.split(',') {
        let (first, last) = item.split_once('-').unwrap_or((item, item));
        let range = parse_number(first, maximum)?..=parse_number(last, maximum)?;
        ensure!(!range.is_empty(), "range {item:?} is descending");
        indexes.extend(range);
    }
    Ok(indexes)
}

fn format_indexes(indexes: &BTreeSet<usize>) -> String {
    Vec::from_iter(indexes.iter().map(usize::to_string)).join(",")
}

impl TryFrom<String> for Selector {
    type Error = anyhow::Error;

    fn try_from(text: String) -> Result<Self> {
        match text.trim().split_once(':') {
            Some(("random", count)) => parse_number(count, MAX_VALIDATORS).map(Self::Random),
            Some(("next_leaders", count)) => {
                parse_number(count, MAX_VALIDATORS).map(Self::NextLeaders)
            }
            _ if text.trim() == "all" => Ok(Self::All),
            _ => parse_indexes(&text, MAX_VALIDATORS).map(Self::Indexes),
        }
        .map_err(|error| {
            anyhow!(r#"{error}; expected "3,7,10-20", "random:N", "next_leaders:N" or "all""#)
        })
    }
}

impl From<Selector> for String {
    fn from(selector: Selector) -> Self {
        match selector {
            Selector::Indexes(indexes) => format_indexes(&indexes),
            Selector::Random(count) => format!("random:{count}"),
            Selector::NextLeaders(count) => format!("next_leaders:{count}"),
            Selector::All => "all".into(),
        }
    }
}

impl TryFrom<toml::Value> for ParticipantSelector {
    type Error = anyhow::Error;

    /// An override with one ID is an integer.
    fn try_from(value: toml::Value) -> Result<Self> {
        let text = value
            .as_str()
            .map_or_else(|| value.to_string(), String::from);
        parse_indexes(&text, MAX_PARTICIPANTS).map(Self)
    }
}

impl From<ParticipantSelector> for String {
    fn from(selector: ParticipantSelector) -> Self {
        format_indexes(&selector.0)
    }
}
