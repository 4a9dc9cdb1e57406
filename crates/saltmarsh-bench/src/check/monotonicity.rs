//! Check 4: no honest validator's finalized height decreases, across restarts too.
//!
//! Concurrent requests may be answered in any order, so a read is compared only with responses
//! that the same client received before it sent the read.

use std::collections::BTreeMap;

use super::{Analysis, Check, Violations};
use crate::clock::{Microseconds, to_seconds};
use crate::history::{BatchResult, ClientHistory};

impl Analysis<'_> {
    pub(super) fn check_monotonicity(&self, violations: &mut Violations) {
        for client in &self.history.clients {
            let mut responses = self.list_exposed_heights(client).into_iter().peekable();
            let mut reads: Vec<_> = client
                .reads
                .iter()
                .filter(|read| self.is_honest(read.validator))
                .collect();
            reads.sort_by_key(|read| read.sent_us);
            let mut max_heights = BTreeMap::new();
            for read in reads {
                while let Some((_, validator, height)) =
                    responses.next_if(|response| response.0 < read.sent_us)
                {
                    let max_height = max_heights.entry(validator).or_default();
                    *max_height = height.max(*max_height);
                }
                if let Some((height, &earlier_height)) =
                    read.finalized_height.zip(max_heights.get(&read.validator))
                    && height < earlier_height
                {
                    violations.add(Check::Monotonicity, format_args!(
                        "validator {} returned height {height} at {:.3} s, after height {earlier_height}",
                        read.validator, to_seconds(read.sent_us)
                    ));
                }
            }
        }
    }

    /// Returns the time, validator and height of each read and acknowledgement, in order of time.
    fn list_exposed_heights(&self, client: &ClientHistory) -> Vec<(Microseconds, usize, u64)> {
        let reads = client.reads.iter().filter_map(|read| {
            Some((
                read.sent_us + read.latency_us,
                read.validator,
                read.finalized_height?,
            ))
        });
        let acknowledgements = client.submissions.iter().filter_map(|submission| {
            let BatchResult::Final(execution) = &submission.result else {
                return None;
            };
            let scheduled_us = self.plans[submission.sequence as usize].scheduled_us;
            Some((
                scheduled_us + submission.latency_us,
                submission.validator?,
                execution.height,
            ))
        });
        let mut responses: Vec<_> = reads.chain(acknowledgements).collect();
        responses.sort_unstable();
        responses
    }
}
