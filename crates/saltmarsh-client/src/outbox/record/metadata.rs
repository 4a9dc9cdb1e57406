//! The second row of the record's root: its anchors, and the imports that it has.

use std::collections::BTreeSet;

use saltmarsh_types::codec::write_list;
use saltmarsh_types::{
    Decode, DecodeError, Encode, Height, Reader, ValidatorId, impl_struct_codec,
};

use crate::outbox::anchor::{Anchor, KnownAnchors};

/// A read of the gap from one validator that was not finished within its timeout.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(in crate::outbox) struct GapScan {
    pub validator: ValidatorId,
    /// The height at which the read continues.
    pub next_height: Height,
    pub gap_end: Height,
}

impl_struct_codec!(GapScan {
    validator,
    next_height,
    gap_end
});

#[derive(Default)]
pub(in crate::outbox) struct Metadata {
    /// Of the first row, which release 0.3.0 writes alone.
    pub(super) root_checksum: u32,
    /// Whether the ancestors of `tips` contain all payments and the position. It is false after a
    /// write by release 0.3.0.
    pub is_anchored: bool,
    pub tips: BTreeSet<Anchor>,
    /// Former tips at exponentially growing distances, which limit a rollback.
    pub ancestors: BTreeSet<Anchor>,
    /// Of the files of imported payments that were added.
    pub import_ids: BTreeSet<u64>,
    /// See [`KnownAnchors::unproven_height`].
    pub unproven_height: Height,
    /// At most one of each validator.
    pub gap_scans: BTreeSet<GapScan>,
}

impl Metadata {
    /// Keeps every tip that `known` has not proven, so that no write conceals a reversed block.
    pub fn add_anchors(&mut self, known: &KnownAnchors) {
        self.unproven_height = self.unproven_height.max(known.unproven_height);
        self.ancestors.extend(self.tips.intersection(&known.proven));
        self.tips = &(&self.tips - &known.proven) | &known.tips;
        let top_height = self.ancestors.last().map_or(0, |anchor| anchor.height.0);
        let mut distance_logs = BTreeSet::new();
        self.ancestors
            .retain(|anchor| distance_logs.insert((top_height - anchor.height.0).checked_ilog2()));
    }
}

fn write_set<T: Encode + Copy>(output: &mut Vec<u8>, items: &BTreeSet<T>) {
    write_list(output, &Vec::from_iter(items.iter().copied()));
}

fn read_set<T: Decode + Ord>(reader: &mut Reader) -> Result<BTreeSet<T>, DecodeError> {
    let items = reader.read_list("item count", reader.remaining());
    items.map(BTreeSet::from_iter)
}

impl Encode for Metadata {
    fn encode(&self, output: &mut Vec<u8>) {
        self.root_checksum.encode(output);
        self.is_anchored.encode(output);
        write_set(output, &self.tips);
        write_set(output, &self.ancestors);
        write_set(output, &self.import_ids);
        self.unproven_height.encode(output);
        write_set(output, &self.gap_scans);
    }
}

impl Decode for Metadata {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(Self {
            root_checksum: reader.read()?,
            is_anchored: reader.read()?,
            tips: read_set(reader)?,
            ancestors: read_set(reader)?,
            import_ids: read_set(reader)?,
            unproven_height: reader.read()?,
            gap_scans: read_set(reader)?,
        })
    }
}
