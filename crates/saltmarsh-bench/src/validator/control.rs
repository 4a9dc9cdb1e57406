//! Messages between a host's supervisor and a validator process.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::clock::Microseconds;
use crate::workload::Behavior;

/// The faults that a validator process injects itself. Each message replaces the previous one.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct InjectedFaults {
    pub behaviors: BTreeSet<Behavior>,
    /// While it has a behavior, the validators that have one, this one included.
    pub accomplices: BTreeSet<usize>,
    /// The participants whose batches are dropped.
    pub censored_participants: BTreeSet<usize>,
    /// The peer addresses of the validators beyond a partition.
    pub blocked_addresses: BTreeSet<String>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum ValidatorEvent {
    Started {
        unix_us: Microseconds,
    },
    Finalized(FinalizedBlock),
    AbandonedTerm {
        unix_us: Microseconds,
        term: u64,
        leader: usize,
        cause: String,
    },
    /// Byzantine actions since the previous such event.
    Actions(BTreeMap<Behavior, u64>),
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct FinalizedBlock {
    pub encoded_header: Vec<u8>,
    pub voted_unix_us: Option<Microseconds>,
    pub unix_us: Microseconds,
}
