//! The hold flow of `traffic.resolve_holds`, with the SDK calls of a payer's and a payee's bank.

use std::fmt::Display;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use futures_util::future::join_all;
use saltmarsh_api::{Execution, FeedEntry};
use saltmarsh_client::{HoldOutcome, Participant, TransferReceipt};
use saltmarsh_types::{BatchKey, Cursor, Outcome, Resolution};

use super::Session;
use crate::clock::Microseconds;
use crate::history::{HoldEnd, HoldObservation, HoldParty, Record};
use crate::traffic::select_rejection_reason;

impl Session {
    /// Waits as the payer's bank for the end of each hold that `execution` has opened.
    pub(super) async fn wait_for_holds(
        &self,
        key: BatchKey,
        execution: &Execution,
        scheduled_us: Microseconds,
    ) {
        let (bank, held_us) = (
            &self.clients.banks[&key.participant],
            self.clock.get_time_us(),
        );
        let waits = (0..execution.outcomes.len())
            .map(|index| TransferReceipt::new(key, execution, index))
            .filter(|receipt| receipt.outcome == Outcome::Held)
            .map(|receipt| async move {
                let result = bank
                    .wait_for_hold(bank.client().get_hold_cursor(receipt.cursor))
                    .await;
                let party = HoldParty::Payer { scheduled_us };
                self.record_hold(party, receipt.cursor, held_us, result);
            });
        join_all(waits).await;
    }

    /// Returns the answers of `bank` to the incoming holds among `entries`.
    pub(super) fn list_resolutions(
        &self,
        bank: &Participant,
        entries: &[FeedEntry],
    ) -> Vec<Resolution> {
        let holds = entries.iter().filter(|entry| {
            entry.outcome == Outcome::Held
                && self.signer.traffic.get_owner(entry.payee) == bank.id()
        });
        Vec::from_iter(holds.map(|hold| {
            let transfer = hold.to_transfer();
            let reason = select_rejection_reason(&transfer);
            Resolution::new(hold.cursor, transfer, reason)
        }))
    }

    pub(super) async fn resolve_holds(
        self: Arc<Self>,
        bank: Participant,
        resolutions: Vec<Resolution>,
        held_us: Microseconds,
    ) {
        let results = bank.resolve_holds(&resolutions).await;
        for (resolution, result) in resolutions.iter().zip(results) {
            let cursor = resolution.decision.hold_cursor;
            self.record_hold(HoldParty::Payee, cursor, held_us, result);
        }
    }

    fn record_hold(
        &self,
        party: HoldParty,
        hold_cursor: Cursor,
        held_us: Microseconds,
        result: Result<HoldOutcome, impl Display>,
    ) {
        if let Ok(outcome) = &result {
            let (height, _) = outcome.get_block();
            self.max_height.fetch_max(height.0, Ordering::Relaxed);
        }
        self.recorder.append_record(Record::Hold(HoldObservation {
            party,
            hold_cursor,
            held_us,
            ended_us: self.clock.get_time_us(),
            result: result.map(HoldEnd::from).map_err(|error| error.to_string()),
        }));
    }
}
