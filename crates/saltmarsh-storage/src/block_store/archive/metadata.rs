//! The metadata object: the headers of consecutive blocks, their locations in the archive, and the
//! fingerprints of their batches. A local catalog has its hash.
//!
//! [`Metadata::decode`] and [`Metadata::decode_block`] define valid objects for reads, for the
//! verification before pruning and for audits.

use std::ops::Range;
use std::sync::OnceLock;

use bytes::Bytes;
use saltmarsh_crypto::merkle::Frontier;
use saltmarsh_types::codec::write_list;
use saltmarsh_types::{
    Decode, DecodeError, Digest, Encode, ExecutedBlock, Header, Reader, hash_history_leaf,
    impl_struct_codec,
};

use super::window::read_block_record;
use crate::block_store::history::get_slot_index;
use crate::block_store::segment::compute_fingerprint;
use crate::envelope::CHECKSUM_BYTES;

pub(super) struct BlockEntry {
    /// Includes the length prefix.
    pub record_bytes: u32,
    pub batch_count: u32,
}

impl_struct_codec!(BlockEntry {
    record_bytes,
    batch_count
});

/// The position of a block's record in its object.
pub(super) struct RecordLocation {
    pub object_heights: Range<u64>,
    pub object_bytes: u64,
    pub offsets: Range<u64>,
    /// The end offset of the previous nonempty block.
    pub previous_end_offset: u64,
}

#[derive(Default)]
pub(in crate::block_store) struct Metadata {
    /// Not empty.
    pub(super) headers: Vec<Header>,
    /// The entries of each object of blocks.
    pub(super) objects: Vec<Vec<BlockEntry>>,
    pub(super) fingerprints: Vec<[u8; CHECKSUM_BYTES]>,
    /// The complete subtrees over `headers`, in post-order.
    history_nodes: OnceLock<Vec<Digest>>,
}

impl Encode for Metadata {
    fn encode(&self, output: &mut Vec<u8>) {
        for header in &self.headers {
            header.encode(output);
        }
        for blocks in &self.objects {
            write_list(output, blocks);
        }
        output.extend_from_slice(self.fingerprints.as_flattened());
    }
}

impl Metadata {
    pub(super) fn decode(contents: Bytes, heights: &Range<u64>) -> Result<Self, DecodeError> {
        let (mut reader, mut metadata) = (Reader::new(contents), Self::default());
        for height in heights.clone() {
            let mut header: Header = reader.read()?;
            if header.height.0 != height {
                return Err(DecodeError::invalid(
                    "height",
                    "it does not match the object's name",
                ));
            }
            // The copy prevents a header from retaining `contents`.
            header.leader_state = Bytes::copy_from_slice(&header.leader_state);
            metadata.headers.push(header);
        }
        let mut remaining_count = metadata.headers.len();
        while remaining_count > 0 {
            let blocks = reader.read_list("block count", remaining_count)?;
            if blocks.is_empty() {
                return Err(DecodeError::invalid("block count", "it is 0"));
            }
            remaining_count -= blocks.len();
            metadata.objects.push(blocks);
        }
        let blocks = metadata.objects.iter().flatten();
        let batch_count: usize = blocks.map(|block| block.batch_count as usize).sum();
        let fingerprints = reader.read_raw(batch_count * CHECKSUM_BYTES)?;
        metadata.fingerprints = fingerprints.as_chunks().0.to_vec();
        reader.finish()?;
        Ok(metadata)
    }

    fn first_height(&self) -> u64 {
        self.headers[0].height.0
    }

    pub fn get_header(&self, height: u64) -> &Header {
        &self.headers[(height - self.first_height()) as usize]
    }

    /// Returns the root of subtree `(level, index)` of the history, whose leaves are in this whole window.
    pub fn get_subtree_root(&self, level: u32, index: u64) -> Digest {
        let nodes = self.history_nodes.get_or_init(|| {
            let (mut frontier, mut nodes) = (Frontier::default(), Vec::new());
            for header in &self.headers {
                let leaf = hash_history_leaf(&header.compute_digest());
                frontier.push_with(leaf, |_, _, root| nodes.push(root));
            }
            nodes
        });
        nodes[get_slot_index(level, index - (self.first_height() >> level)) as usize]
    }

    /// `height` is that of one of the headers.
    pub(super) fn locate_block(&self, height: u64) -> RecordLocation {
        let mut heights = 0..self.first_height();
        let blocks = self.objects.iter().find(|blocks| {
            heights = heights.end..heights.end + blocks.len() as u64;
            heights.contains(&height)
        });
        let blocks = blocks.expect("each header has an entry");
        let get_offset = |index: usize| -> u64 {
            let entries = blocks[..index].iter();
            entries.map(|block| u64::from(block.record_bytes)).sum()
        };
        let index = (height - heights.start) as usize;
        let mut preceding = blocks[..index].iter();
        let previous_index = preceding.rposition(|block| block.batch_count > 0);
        RecordLocation {
            object_heights: heights,
            object_bytes: get_offset(blocks.len()),
            offsets: get_offset(index)..get_offset(index + 1),
            previous_end_offset: previous_index.map_or(0, |index| get_offset(index + 1)),
        }
    }

    /// Returns the block in `record` if it has the header, the size and the fingerprints that this
    /// object states for `height`. The caller checks [`ExecutedBlock::verify_contents`].
    pub(super) fn decode_block(&self, height: u64, record: &[u8]) -> Option<ExecutedBlock> {
        // The copy prevents the block from retaining the whole object.
        let mut reader = Reader::new(Bytes::copy_from_slice(record));
        let block = ExecutedBlock::from_bytes(read_block_record(&mut reader).ok()?).ok()?;
        let mut entries = self.objects.iter().flatten();
        let preceding = entries
            .by_ref()
            .take((height - self.first_height()) as usize);
        let first_index: usize = preceding.map(|entry| entry.batch_count as usize).sum();
        let entry = entries.next()?;
        let expected = &self.fingerprints[first_index..][..entry.batch_count as usize];
        let fingerprints = block
            .batches
            .iter()
            .map(|batch| compute_fingerprint(batch.key()));
        let is_described = reader.remaining() == 0
            && record.len() == entry.record_bytes as usize
            && block.header == *self.get_header(height)
            && fingerprints.eq(expected.iter().copied());
        is_described.then_some(block)
    }

    /// Returns those of `heights` whose blocks have a batch with `fingerprint`.
    pub(super) fn find_fingerprint(
        &self,
        fingerprint: [u8; CHECKSUM_BYTES],
        heights: &Range<u64>,
    ) -> Vec<u64> {
        let (mut remainder, mut matches) = (self.fingerprints.as_slice(), Vec::new());
        for (height, block) in (self.first_height()..).zip(self.objects.iter().flatten()) {
            let fingerprints;
            (fingerprints, remainder) = remainder.split_at(block.batch_count as usize);
            if heights.contains(&height) && fingerprints.contains(&fingerprint) {
                matches.push(height);
            }
        }
        matches
    }
}
