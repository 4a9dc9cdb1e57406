//! Bounds on the steps, egress, memory and WAL of a validator.

use std::time::Duration;

use saltmarsh_engine::{Services, Validator};
use saltmarsh_types::{Height, Parameters, View};

use super::Checker;
use crate::NodeIndex;

/// More steps than this without an advance of time, per node in the cluster, are a busy loop.
const MAX_SIMULTANEOUS_STEPS: usize = 2000;
/// Per second and peer. It admits the bursts of both limiters of C4.
const MAX_EGRESS_MESSAGES: usize = 1000;
const MAX_EGRESS_BYTES: usize = 4 << 20;
const DEFAULT_PAYLOAD_BYTES_PER_S: u64 = 10_000_000;
/// The views that C3 and C6 retain around those that are not final.
const RETAINED_VIEW_MARGIN: u64 = 48;
/// Two certificates, the votes and a block.
const MAX_ITEMS_PER_VIEW: u64 = 4;
/// Three votes, three certificates and a block, each in a sync of its own.
const MAX_SYNCS_PER_VIEW: u64 = 7;

#[derive(Default)]
pub(super) struct ResourceUsage {
    step_time: Duration,
    step_count: usize,
    egress_second: u64,
    egress_message_count: usize,
    egress_bytes: usize,
    total_egress_bytes: u64,
    checked_view: View,
    /// The largest number of views that the WAL ever had to cover.
    max_unflushed_views: u64,
}

impl Checker {
    pub fn get_sent_bytes(&self, node: NodeIndex) -> u64 {
        self.nodes[node].usage.total_egress_bytes
    }

    /// Notes that a component of `node` runs at `time`, when its clock shows `unix_ms`.
    pub fn record_step(&mut self, time: Duration, node: NodeIndex, unix_ms: u64) {
        if !self.is_byzantine(node) {
            self.chain.max_clock_ms = self.chain.max_clock_ms.max(unix_ms);
        }
        let limit = MAX_SIMULTANEOUS_STEPS * self.nodes.len();
        let usage = &mut self.nodes[node].usage;
        if std::mem::replace(&mut usage.step_time, time) != time {
            usage.step_count = 0;
        }
        usage.step_count += 1;
        assert!(
            usage.step_count <= limit,
            "resource bound: node {node} runs more than {limit} steps at time {time:?}"
        );
    }

    /// The bound of the bytes grows with `max_payload_bytes_per_s` above its default.
    pub fn check_egress(
        &mut self,
        time: Duration,
        node: NodeIndex,
        size_bytes: usize,
        parameters: &Parameters,
    ) {
        let peer_count = self.nodes.len() - 1;
        let factor = parameters.max_payload_bytes_per_s / DEFAULT_PAYLOAD_BYTES_PER_S;
        let max_bytes = MAX_EGRESS_BYTES * peer_count * factor.clamp(1, 10) as usize;
        let usage = &mut self.nodes[node].usage;
        if std::mem::replace(&mut usage.egress_second, time.as_secs()) != time.as_secs() {
            (usage.egress_message_count, usage.egress_bytes) = (0, 0);
        }
        usage.egress_message_count += 1;
        usage.egress_bytes += size_bytes;
        usage.total_egress_bytes += size_bytes as u64;
        assert!(
            usage.egress_message_count <= MAX_EGRESS_MESSAGES * peer_count
                && usage.egress_bytes <= max_bytes,
            "resource bound: node {node} sends {} messages with {} bytes in one second",
            usage.egress_message_count,
            usage.egress_bytes
        );
    }

    /// Checks, once per view, that memory and the WAL grow only with the views that need them.
    pub(super) fn check_retention(
        &mut self,
        node: NodeIndex,
        validator: &Validator,
        services: &Services,
    ) {
        let model = &mut self.nodes[node];
        let Some(view) = validator
            .get_view()
            .filter(|&view| view != model.usage.checked_view)
        else {
            return;
        };
        model.usage.checked_view = view;
        let count_views_above = |height: Height| {
            let final_view = self.chain.get_block(height).header.view;
            self.votes.views.range(final_view.next()..).count() as u64
        };

        let item_count = validator.count_retained_items() as u64;
        let limit = MAX_ITEMS_PER_VIEW
            * (count_views_above(services.ledger.get_finalized_height()) + RETAINED_VIEW_MARGIN);
        assert!(
            item_count <= limit,
            "resource bound: node {node} retains {item_count} items; the limit is {limit}"
        );

        let view_count = &mut model.usage.max_unflushed_views;
        *view_count = count_views_above(services.block_store.get_durable_height()).max(*view_count);
        let (wal, size_bytes) = (model.config.wal, validator.get_wal_size_bytes());
        let validators = validator.validators();
        let frame_bytes = 1024
            + ((validators.scheme().signature_size() + 8) * validators.validator_count()) as u64;
        // A single validator sends no proposals, so only its mempool shows its unfinalized payloads.
        let unsent_bytes = match validator.validators().validator_count() {
            1 => services.mempool.get_statistics().ingress.size_bytes as u64,
            _ => 0,
        };
        // A payload is journaled whole and as a shard, and a large frame can leave a file half empty.
        let limit = (wal.min_file_count as u64 + 2) * wal.file_size_bytes
            + *view_count * MAX_SYNCS_PER_VIEW * frame_bytes
            + 4 * (self.votes.proposed_payload_bytes + unsent_bytes);
        assert!(
            size_bytes <= limit,
            "resource bound: node {node} has a WAL of {size_bytes} bytes; the limit is {limit}"
        );
    }
}
