//! The latency of the hold flow, and its parts.

use std::collections::BTreeMap;

use serde::Serialize;

use super::Latency;
use crate::clock::Microseconds;
use crate::history::{History, HoldEnd, HoldObservation, HoldParty};

#[derive(Debug, Serialize)]
pub struct HoldReport {
    pub held_count: usize,
    /// The holds of which a bank learned no acceptance or rejection.
    pub unresolved_count: usize,
    /// From the scheduled time until both banks have their result, of all holds.
    pub latency_ms: Latency,
    /// From the payer's acknowledgement to the payee's feed entry. It can be negative.
    pub payee_feed_ms: Latency,
    /// From that entry to the acknowledgement of the resolution, with signing.
    pub resolution_ms: Latency,
    /// From that acknowledgement to the payer's result. It can be negative.
    pub payer_feed_ms: Latency,
}

impl HoldReport {
    /// Returns `None` unless a payer has waited for a hold.
    pub fn new(history: &History) -> Option<Self> {
        let payees: BTreeMap<_, _> = (history.holds.iter())
            .filter(|observation| observation.party == HoldParty::Payee)
            .map(|observation| (observation.hold_cursor, observation))
            .collect();
        let (mut latencies, mut resolved) = (Vec::new(), Vec::new());
        for payer in &history.holds {
            let HoldParty::Payer { scheduled_us } = payer.party else {
                continue;
            };
            let payee = payees.get(&payer.hold_cursor).copied();
            let ended_us = payee.map_or(payer.ended_us, |payee| payee.ended_us.max(payer.ended_us));
            latencies.push((ended_us - scheduled_us, 1));
            if let Some(payee) = payee.filter(|payee| is_resolved(payer) && is_resolved(payee)) {
                resolved.push((payer, payee));
            }
        }
        let compute_stage = |get_us: fn(&HoldObservation, &HoldObservation) -> Microseconds| {
            Latency::from_weighted(
                (resolved.iter()).map(|(payer, payee)| (get_us(payer, payee), 1)),
            )
        };
        (!latencies.is_empty()).then(|| Self {
            held_count: latencies.len(),
            unresolved_count: latencies.len() - resolved.len(),
            latency_ms: Latency::from_weighted(latencies),
            payee_feed_ms: compute_stage(|payer, payee| payee.held_us - payer.held_us),
            resolution_ms: compute_stage(|_, payee| payee.ended_us - payee.held_us),
            payer_feed_ms: compute_stage(|payer, payee| payer.ended_us - payee.ended_us),
        })
    }

    pub(super) fn list_rows(&self) -> [(&'static str, String); 4] {
        let (latency, held, unresolved) = (self.latency_ms, self.held_count, self.unresolved_count);
        [
            ("payee's feed", self.payee_feed_ms.to_string()),
            ("resolution", self.resolution_ms.to_string()),
            ("payer's feed", self.payer_feed_ms.to_string()),
            (
                "hold flow",
                format!("{latency}; {held} held, {unresolved} unresolved"),
            ),
        ]
    }
}

fn is_resolved(observation: &HoldObservation) -> bool {
    (observation.result.as_ref()).is_ok_and(|end| *end != HoldEnd::Expired)
}
