//! The effects of the steps whose records are not yet durable (D1, D2).

use std::collections::VecDeque;

use saltmarsh_consensus::{Body, Effects, Recipient, Record, UnsyncedEffects};
use saltmarsh_types::{Height, ValidatorIndex};

use super::log_writer::{LogPosition, LogWriter};

/// Beyond either bound, the consensus thread waits for the disk.
const MAX_STEP_COUNT: usize = 256;
const MAX_PAYLOAD_BYTES: usize = 64 << 20;

struct UnsyncedStep {
    /// After the records of this step and of all earlier ones.
    position: LogPosition,
    payload_bytes: usize,
    effects: Effects,
}

/// In the order of the steps. A step without records waits too, because it can repeat an earlier vote.
#[derive(Default)]
pub(super) struct UnsyncedSteps(VecDeque<UnsyncedStep>);

impl UnsyncedSteps {
    pub fn push_step(&mut self, writer: &LogWriter, unsynced: UnsyncedEffects) {
        let (records, effects) = unsynced.into_parts();
        if records.is_empty() && effects.is_empty() {
            return;
        }
        let get_payload_size = |record: &Record| match record {
            Record::Block(block) => block.payload.len(),
            _ => 0,
        };
        self.0.push_back(UnsyncedStep {
            payload_bytes: records.iter().map(get_payload_size).sum(),
            position: writer.queue_records(records),
            effects,
        });
    }

    pub fn has_synced_step(&self, writer: &LogWriter) -> bool {
        let is_synced = |step: &UnsyncedStep| step.position <= writer.get_synced_position();
        self.0.front().is_some_and(is_synced)
    }

    /// Removes the oldest step if its records are durable.
    pub fn pop_synced_step(&mut self, writer: &LogWriter) -> Option<Effects> {
        let step = self.has_synced_step(writer).then(|| self.0.pop_front());
        Some(step??.effects)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn is_full(&self) -> bool {
        let payload_bytes: usize = self.0.iter().map(|step| step.payload_bytes).sum();
        self.0.len() >= MAX_STEP_COUNT || payload_bytes >= MAX_PAYLOAD_BYTES
    }

    /// Returns the height of the highest block that these steps finalize.
    pub fn get_finalized_height(&self) -> Option<Height> {
        let mut chains = self.0.iter().flat_map(|step| &step.effects.finalized);
        Some(chains.next_back()?.finalization.header.height)
    }

    /// Drops the messages for the closed connection of `peer`, whose next one may be of another process.
    /// Its votes and proposals stay, like those for all peers, so that every signed vote leaves the validator.
    pub fn discard_messages(&mut self, peer: ValidatorIndex) {
        for step in &mut self.0 {
            let messages = &mut step.effects.messages;
            messages.retain(|(recipient, message)| {
                *recipient != Recipient::Peer(peer)
                    || matches!(message.body, Body::Vote(_) | Body::Proposal(_))
            });
        }
    }
}
