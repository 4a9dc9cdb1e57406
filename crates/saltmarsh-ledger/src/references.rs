//! Each signer's reference log: its transfers that have a reference and passed the guard rules.
//!
//! The state holds every log's length, and the latest references in a [`GuardWindow`]. A guarded
//! batch's signer has checked the log up to the guard, and the ledger checks the rest, so no
//! reference is used twice without the signer's knowledge.

use foldhash::HashMap;
use saltmarsh_types::codec::write_varint;
use saltmarsh_types::{
    Batch, DecodeError, Encode, Height, MAX_PARTICIPANTS, Outcome, ParticipantId, ProtocolRules,
    Reader,
};

use crate::guard_window::{BlockSegments, GuardWindow, Segment};
use crate::log_summaries::{LogSummaries, ReferenceLog};

/// All logs after one block. Clones share their contents.
#[derive(Clone, Default)]
pub(crate) struct ReferenceLogs {
    logs: LogSummaries,
    window: GuardWindow,
}

impl ReferenceLogs {
    pub fn get_log(&self, signer: ParticipantId) -> ReferenceLog {
        self.logs.get_log(signer)
    }

    pub fn summaries(&self) -> &LogSummaries {
        &self.logs
    }

    pub fn is_empty(&self) -> bool {
        self.logs.list_logs().next().is_none()
    }

    pub fn encode(&self, output: &mut Vec<u8>) {
        write_varint(output, self.logs.list_logs().count() as u64);
        for (signer, log) in self.logs.list_logs() {
            signer.encode(output);
            log.encode(output);
        }
        self.window.encode(output);
    }

    /// Reads the rest of an authenticated snapshot's metadata. The next block executes under `rules`.
    pub fn decode(reader: &mut Reader, rules: &ProtocolRules) -> Result<Self, DecodeError> {
        let mut state = Self::default();
        if reader.remaining() == 0 {
            return Ok(state);
        }
        for _ in 0..reader.read_count("reference log count", MAX_PARTICIPANTS + 1)? {
            state.logs.set_log(reader.read()?, reader.read()?);
        }
        state.window = GuardWindow::decode(reader, rules)?;
        Ok(state)
    }
}

/// Applies the guard rules to the batches of one block, in order.
pub(crate) struct GuardExecutor<'a> {
    parent: &'a ReferenceLogs,
    /// The policy and the new entries of each signer in the block.
    changes: HashMap<ParticipantId, (bool, Segment)>,
}

impl<'a> GuardExecutor<'a> {
    pub fn new(parent: &'a ReferenceLogs) -> Self {
        Self {
            parent,
            changes: HashMap::default(),
        }
    }

    fn get_change(&mut self, signer: ParticipantId) -> &mut (bool, Segment) {
        self.changes.entry(signer).or_insert_with(|| {
            let log = self.parent.get_log(signer);
            (log.is_guard_required, Segment::new(log.end))
        })
    }

    pub fn set_guard_required(&mut self, signer: ParticipantId, is_required: bool) {
        self.get_change(signer).0 = is_required;
    }

    /// Appends one outcome per transfer: a guard rejection, or else `Settled`, which execution can
    /// still replace.
    pub fn check_batch(&mut self, batch: &Batch, outcomes: &mut Vec<Outcome>) {
        let (parent, signer, transfers) = (self.parent, batch.key().participant, batch.transfers());
        let (is_guard_required, current) = self.get_change(signer);
        let unchecked_entries = match batch.content().guard() {
            Some(guard) => parent
                .window
                .find_unchecked_entries(signer, current.start, guard)
                .map(Some),
            // A proposal cannot have a guard, and executes once without one.
            None if *is_guard_required && batch.authorization().is_none() => {
                Err(Outcome::GuardRequired)
            }
            None => Ok(None),
        };
        let unchecked_entries = match unchecked_entries {
            Ok(entries) => entries,
            Err(outcome) => return outcomes.resize(outcomes.len() + transfers.len(), outcome),
        };
        current.references.reserve(transfers.len());
        outcomes.extend(transfers.iter().map(|transfer| {
            if let Some(reference) = transfer.reference {
                if let Some(entries) = &unchecked_entries
                    && (current.contains(&reference) || entries.contains(&reference))
                {
                    return Outcome::DuplicateReference;
                }
                current.append_reference(reference);
            }
            Outcome::Settled
        }));
    }

    /// Returns the logs after the block, which has `height` and executed under `rules`.
    pub fn finish_block(self, height: Height, rules: &ProtocolRules) -> ReferenceLogs {
        let (mut state, mut segments) = (self.parent.clone(), Vec::new());
        let mut changes = Vec::from_iter(self.changes);
        changes.sort_unstable_by_key(|(signer, _)| *signer);
        for (signer, (is_guard_required, mut segment)) in changes {
            let mut log = ReferenceLog {
                end: segment.start,
                is_guard_required,
            };
            if !segment.references.is_empty() {
                log.end.height = height;
                log.end.reference_count += segment.references.len() as u64;
                segment.references.shrink_to_fit();
                segments.push((signer, segment));
            } else if log == self.parent.get_log(signer) {
                continue;
            }
            state.logs.set_log(signer, log);
        }
        state
            .window
            .append_block(height, BlockSegments::from_iter(segments), rules);
        state
    }
}
