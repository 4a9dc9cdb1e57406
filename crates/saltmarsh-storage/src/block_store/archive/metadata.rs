//! The metadata object: the headers of consecutive blocks, their locations in the archive, and the
//! fingerprints of their batches. A local catalog has its hash.

use std::ops::Range;
use std::sync::OnceLock;

use bytes::Bytes;
use saltmarsh_crypto::merkle::Frontier;
use saltmarsh_types::codec::write_list;
use saltmarsh_types::{
    DecodeError, Digest, Encode, Header, Reader, hash_history_leaf, impl_struct_codec,
};

use crate::block_store::history::get_slot_index;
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
    pub(super) fn decode(contents: Bytes, block_count: usize) -> Result<Self, DecodeError> {
        let (mut reader, mut metadata) = (Reader::new(contents), Self::default());
        for _ in 0..block_count {
            let mut header: Header = reader.read()?;
            // The copy prevents a header from retaining `contents`.
            header.leader_state = Bytes::copy_from_slice(&header.leader_state);
            metadata.headers.push(header);
        }
        let mut remaining_count = block_count;
        while remaining_count > 0 {
            let blocks = reader.read_list("block count", remaining_count)?;
            remaining_count -= blocks.len();
            metadata.objects.push(blocks);
        }
        let blocks = metadata.objects.iter().flatten();
        let batch_count: usize = blocks.map(|block| block.batch_count as usize).sum();
        let fingerprints = reader.read_raw(batch_count * CHECKSUM_BYTES)?;
        metadata.fingerprints = fingerprints.as_chunks().0.to_vec();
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

    /// Returns the heights and the entries of the object that has the block at `height`.
    pub(super) fn find_object(&self, height: u64) -> Option<(Range<u64>, &[BlockEntry])> {
        let mut heights = 0..self.first_height();
        self.objects.iter().find_map(|blocks| {
            heights = heights.end..heights.end + blocks.len() as u64;
            let is_match = heights.contains(&height);
            is_match.then(|| (heights.clone(), blocks.as_slice()))
        })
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
