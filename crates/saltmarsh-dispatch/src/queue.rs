//! The batches for which a client relies on one validator, and that validator's recent service.

use std::collections::BTreeSet;
use std::time::Duration;

use crate::{SubmissionId, Time};

/// Timeouts allow for a rate of 1 MB/s.
fn get_transmission_time(size_bytes: usize) -> Duration {
    Duration::from_micros(size_bytes as u64)
}

#[derive(Default)]
pub(crate) struct IngressQueue {
    /// By the time from which each batch's timeouts run, which is normally its arrival.
    pub batches: BTreeSet<(Time, SubmissionId)>,
    unaccepted_bytes: usize,
    /// When the validator should have received everything that it had not accepted at its last answer.
    silent_from: Time,
    /// When it last delivered a batch that only it had, unless that overtook its oldest one.
    pub delivered_at: Option<Time>,
    /// The same in any order.
    pub served_at: Option<Time>,
}

impl IngressQueue {
    /// Records the sending of a batch, and returns when the validator should have received it.
    pub fn record_transmission(&mut self, now: Time, size_bytes: usize) -> Time {
        let is_first = self.unaccepted_bytes == 0;
        self.unaccepted_bytes += size_bytes;
        let arrival_at = now + get_transmission_time(self.unaccepted_bytes);
        if is_first {
            self.silent_from = arrival_at;
        }
        arrival_at
    }

    /// Ends the wait for the acceptance of a batch with `size_bytes`.
    pub fn remove_unaccepted_batch(&mut self, size_bytes: usize) {
        self.unaccepted_bytes -= size_bytes;
    }

    pub fn record_answer(&mut self, now: Time) {
        self.silent_from = now + get_transmission_time(self.unaccepted_bytes);
    }

    /// A validator that reports a stall may be cut off from the others, so it counts as silent at once.
    pub fn record_stall(&mut self) {
        self.silent_from = Time::ZERO;
    }

    /// Returns since when the validator owes an acceptance, and has not answered.
    pub fn get_silence_start(&self) -> Option<Time> {
        (self.unaccepted_bytes > 0).then_some(self.silent_from)
    }

    pub fn get_oldest_time(&self) -> Option<Time> {
        self.batches.first().map(|&(time, _)| time)
    }
}
