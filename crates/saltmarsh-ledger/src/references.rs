//! Each signer's reference log: its transfers that have a reference and passed the guard rules.
//!
//! The state holds every log's length, and the references of the last [`GUARD_WINDOW_BLOCKS`]
//! blocks. A guarded batch's signer has checked the log up to the guard, and the ledger checks the
//! rest, so no reference is used twice without the signer's knowledge.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use foldhash::HashSet;
use rpds::RedBlackTreeMapSync;
use saltmarsh_types::codec::{write_list, write_varint};
use saltmarsh_types::{
    Batch, DecodeError, Encode, GUARD_WINDOW_BLOCKS, Guard, Height, MAX_BLOCK_TRANSFERS,
    MAX_PARTICIPANTS, Outcome, ParticipantId, Reader, Reference, impl_struct_codec,
};

/// The summary of one signer's reference log.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct ReferenceLog {
    /// The log's length, and the height of its last entry.
    pub end: Guard,
    pub is_guard_required: bool,
}

impl_struct_codec!(ReferenceLog {
    end,
    is_guard_required
});

/// The entries that one block adds to one log.
#[derive(Default)]
struct Segment {
    /// The end of the log before the block.
    start: Guard,
    references: Vec<Reference>,
    /// Built by the first lookup, so that signers without guards cost no hashing.
    index: OnceLock<Box<HashSet<Reference>>>,
}

impl Segment {
    fn contains(&self, reference: &Reference) -> bool {
        let build_index = || Box::new(self.references.iter().copied().collect());
        self.index.get_or_init(build_index).contains(reference)
    }

    #[inline]
    fn append_reference(&mut self, reference: Reference) {
        self.references.push(reference);
        if let Some(index) = self.index.get_mut() {
            index.insert(reference);
        }
    }
}

type BlockSegments = BTreeMap<ParticipantId, Segment>;

/// All logs after one block. Clones share their contents.
#[derive(Clone, Default)]
pub(crate) struct ReferenceLogs {
    logs: RedBlackTreeMapSync<ParticipantId, ReferenceLog>,
    /// The blocks in the window that have entries.
    window: BTreeMap<Height, Arc<BlockSegments>>,
}

impl ReferenceLogs {
    pub fn get_log(&self, signer: ParticipantId) -> ReferenceLog {
        self.logs.get(&signer).copied().unwrap_or_default()
    }

    /// Returns the segments above `guard`, or the outcome of a batch whose guard fails.
    fn list_segments(&self, signer: ParticipantId, guard: Guard) -> Result<Vec<&Segment>, Outcome> {
        let (mut position, mut segments) = (self.get_log(signer).end, Vec::new());
        while position.height > guard.height {
            let block = self.window.get(&position.height);
            let segment = block
                .and_then(|segments| segments.get(&signer))
                .ok_or(Outcome::StaleGuard)?;
            segments.push(segment);
            position = segment.start;
        }
        if position.reference_count != guard.reference_count {
            return Err(Outcome::GuardMismatch);
        }
        Ok(segments)
    }

    pub fn is_empty(&self) -> bool {
        self.logs.is_empty()
    }

    pub fn encode(&self, output: &mut Vec<u8>) {
        write_varint(output, self.logs.size() as u64);
        for (signer, log) in &self.logs {
            signer.encode(output);
            log.encode(output);
        }
        write_varint(output, self.window.len() as u64);
        for (height, segments) in &self.window {
            height.encode(output);
            write_varint(output, segments.len() as u64);
            for (signer, segment) in segments.iter() {
                signer.encode(output);
                segment.start.encode(output);
                write_list(output, &segment.references);
            }
        }
    }

    /// Reads the rest of an authenticated snapshot's metadata.
    pub fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let mut state = Self::default();
        if reader.remaining() == 0 {
            return Ok(state);
        }
        for _ in 0..reader.read_count("reference log count", MAX_PARTICIPANTS + 1)? {
            state.logs.insert_mut(reader.read()?, reader.read()?);
        }
        for _ in 0..reader.read_count("guard window length", GUARD_WINDOW_BLOCKS as usize)? {
            let (height, mut segments) = (reader.read()?, BlockSegments::new());
            for _ in 0..reader.read_count("reference segment count", MAX_BLOCK_TRANSFERS)? {
                let signer = reader.read()?;
                let segment = Segment {
                    start: reader.read()?,
                    references: reader.read_list("reference count", MAX_BLOCK_TRANSFERS)?,
                    index: OnceLock::new(),
                };
                segments.insert(signer, segment);
            }
            state.window.insert(height, Arc::new(segments));
        }
        Ok(state)
    }
}

/// Applies the guard rules to the batches of one block, in order.
pub(crate) struct GuardExecutor<'a> {
    parent: &'a ReferenceLogs,
    /// The policy and the new entries of each signer in the block.
    changes: BTreeMap<ParticipantId, (bool, Segment)>,
}

impl<'a> GuardExecutor<'a> {
    pub fn new(parent: &'a ReferenceLogs) -> Self {
        Self {
            parent,
            changes: BTreeMap::new(),
        }
    }

    fn get_change(&mut self, signer: ParticipantId) -> &mut (bool, Segment) {
        self.changes.entry(signer).or_insert_with(|| {
            let log = self.parent.get_log(signer);
            let segment = Segment {
                start: log.end,
                ..Segment::default()
            };
            (log.is_guard_required, segment)
        })
    }

    pub fn set_guard_required(&mut self, signer: ParticipantId, is_required: bool) {
        self.get_change(signer).0 = is_required;
    }

    /// Appends one outcome per transfer: a guard rejection, or else that of `execute_transfer`,
    /// which gets the transfer's index.
    pub fn execute_batch(
        &mut self,
        batch: &Batch,
        outcomes: &mut Vec<Outcome>,
        mut execute_transfer: impl FnMut(usize) -> Outcome,
    ) {
        let (parent, signer, transfers) = (self.parent, batch.key().participant, batch.transfers());
        let (is_guard_required, current) = self.get_change(signer);
        let unchecked_segments = match batch.content().guard() {
            Some(guard) => parent.list_segments(signer, guard).map(Some),
            // A proposal cannot have a guard, and executes once without one.
            None if *is_guard_required && batch.authorization().is_none() => {
                Err(Outcome::GuardRequired)
            }
            None => Ok(None),
        };
        let unchecked_segments = match unchecked_segments {
            Ok(segments) => segments,
            Err(outcome) => return outcomes.resize(outcomes.len() + transfers.len(), outcome),
        };
        current.references.reserve(transfers.len());
        outcomes.extend(transfers.iter().enumerate().map(|(index, transfer)| {
            if let Some(reference) = transfer.reference {
                if let Some(segments) = &unchecked_segments
                    && (current.contains(&reference)
                        || segments.iter().any(|segment| segment.contains(&reference)))
                {
                    return Outcome::DuplicateReference;
                }
                current.append_reference(reference);
            }
            execute_transfer(index)
        }));
    }

    /// Returns the logs after the block, which has `height`.
    pub fn finish_block(self, height: Height) -> ReferenceLogs {
        let (mut state, mut segments) = (self.parent.clone(), Vec::new());
        for (signer, (is_guard_required, mut segment)) in self.changes {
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
            state.logs.insert_mut(signer, log);
        }
        if !segments.is_empty() {
            let segments = Arc::new(BlockSegments::from_iter(segments));
            state.window.insert(height, segments);
        }
        state
            .window
            .retain(|block_height, _| height.0 - block_height.0 < GUARD_WINDOW_BLOCKS);
        state
    }
}
