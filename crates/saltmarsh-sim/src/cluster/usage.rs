//! What the honest validators send and compute, by message type and by kind of work.

use std::collections::BTreeMap;
use std::iter::Sum;
use std::mem;
use std::ops::AddAssign;
use std::time::Duration;

use super::{Cluster, NodeIndex};

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Usage {
    /// A broadcast counts once per recipient.
    pub message_count: u64,
    /// Without acknowledgements and retransmissions. Each message starts a packet.
    pub packet_count: u64,
    pub sent_bytes: u64,
    /// For a message type, that of sending and receiving.
    pub cpu_time: Duration,
}

/// By message type, and by `signing`, `vote_verification`, `batch_verification` and `execution`.
pub type UsageByType = BTreeMap<&'static str, Usage>;

impl AddAssign for Usage {
    fn add_assign(&mut self, other: Self) {
        self.message_count += other.message_count;
        self.packet_count += other.packet_count;
        self.sent_bytes += other.sent_bytes;
        self.cpu_time += other.cpu_time;
    }
}

impl<'a> Sum<&'a Self> for Usage {
    fn sum<I: Iterator<Item = &'a Self>>(usages: I) -> Self {
        let mut total = Self::default();
        usages.for_each(|&usage| total += usage);
        total
    }
}

impl Cluster {
    /// Returns the total of the honest nodes since the previous call. Only a WAN records it.
    pub fn take_usage(&mut self) -> UsageByType {
        mem::take(&mut self.usage)
    }

    pub(super) fn record_usage(&mut self, node: NodeIndex, name: &'static str, usage: Usage) {
        if self.config.wan.is_some()
            && usage != Usage::default()
            && !self.checker.is_byzantine(node)
        {
            *self.usage.entry(name).or_default() += usage;
        }
    }

    /// Records `cpu_time` and returns it.
    pub(super) fn record_cpu_time(
        &mut self,
        node: NodeIndex,
        name: &'static str,
        cpu_time: Duration,
    ) -> Duration {
        let usage = Usage {
            cpu_time,
            ..Usage::default()
        };
        self.record_usage(node, name, usage);
        cpu_time
    }
}
