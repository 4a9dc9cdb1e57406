//! The `fault.validators` field.

use std::collections::BTreeSet;

use anyhow::{Context, Result, ensure};
use saltmarsh_types::MAX_VALIDATORS;
use serde::{Deserialize, Serialize};

use super::{Workload, check_range};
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
            Self::Indexes(indexes) => indexes.iter().try_for_each(|&index| {
                check_range("validator index", index as f64, 0.0, limit - 1.0)
            }),
            Self::Random(count) | Self::NextLeaders(count) => {
                check_range("validator count", *count as f64, 0.0, limit)
            }
            Self::All => Ok(()),
        }
    }
}

impl Workload {
    /// Returns the validators that the fault at `fault_index` can affect. For `next_leaders` these
    /// are all validators, because the selection happens during the run.
    pub fn list_fault_candidates(&self, fault_index: usize) -> BTreeSet<usize> {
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

fn parse_number(text: &str) -> Result<usize> {
    let number = text.trim().parse().ok();
    number
        .filter(|&number| number <= MAX_VALIDATORS)
        .with_context(|| {
            format!(
                "{text:?} is not a number from 0 to {MAX_VALIDATORS}; \
             expected \"3,7,10-20\", \"random:N\", \"next_leaders:N\" or \"all\""
            )
        })
}

impl TryFrom<String> for Selector {
    type Error = anyhow::Error;

    fn try_from(text: String) -> Result<Self> {
        Ok(match text.trim().split_once(':') {
            Some(("random", count)) => Self::Random(parse_number(count)?),
            Some(("next_leaders", count)) => Self::NextLeaders(parse_number(count)?),
            _ if text.trim() == "all" => Self::All,
            _ => {
                let mut indexes = BTreeSet::new();
                for item in text.split(',') {
                    let (first, last) = item.split_once('-').unwrap_or((item, item));
                    let range = parse_number(first)?..=parse_number(last)?;
                    ensure!(!range.is_empty(), "validator range {item:?} is descending");
                    indexes.extend(range);
                }
                Self::Indexes(indexes)
            }
        })
    }
}

impl From<Selector> for String {
    fn from(selector: Selector) -> Self {
        match selector {
            Selector::Indexes(indexes) => {
                Vec::from_iter(indexes.iter().map(usize::to_string)).join(",")
            }
            Selector::Random(count) => format!("random:{count}"),
            Selector::NextLeaders(count) => format!("next_leaders:{count}"),
            Selector::All => "all".into(),
        }
    }
}
