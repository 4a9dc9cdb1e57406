//! Erasure coding of a payload into one shard per validator, of which f + 1 decode it.
//!
//! An empty payload has no shards, and its shard root is zero.

mod engine;
#[cfg(target_arch = "x86_64")]
mod gfni;
mod interpolation;

use std::collections::BTreeMap;

use bytes::Bytes;
use reed_solomon_simd::rate::{EncoderWork, HighRateEncoder, RateEncoder};
use saltmarsh_crypto::merkle::{self, MerkleTree};
use saltmarsh_types::codec::{write_bytes, write_varint};
use saltmarsh_types::{
    Decode, DecodeError, Digest, Encode, Header, MAX_PAYLOAD_BYTES, MAX_VALIDATORS, Reader,
    ValidatorIndex, ValidatorSet,
};

use self::engine::FieldEngine;
use self::interpolation::{Interpolator, ShardBuffer};

const MAX_PATH_LENGTH: usize = MAX_VALIDATORS.next_power_of_two().ilog2() as usize;
const DIGEST_BYTES: usize = size_of::<Digest>();
const VALID_SHAPE: &str = "shard counts and sizes are derived from the validator count";

/// One shard with its Merkle path to a header's `shard_root`.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Shard {
    pub index: ValidatorIndex,
    pub data: Bytes,
    /// The concatenated digests. Most paths are never verified, so decoding does not copy them.
    pub path: Bytes,
}

impl Encode for Shard {
    fn encode(&self, output: &mut Vec<u8>) {
        self.index.encode(output);
        write_bytes(output, &self.data);
        write_varint(output, (self.path.len() / DIGEST_BYTES) as u64);
        output.extend_from_slice(&self.path);
    }
}

impl Decode for Shard {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let index = reader.read()?;
        let data = reader.read_bytes("shard size", MAX_PAYLOAD_BYTES)?;
        let path_length = reader.read_count("shard path length", MAX_PATH_LENGTH)?;
        let path = reader.read_raw(path_length * DIGEST_BYTES)?;
        Ok(Self { index, data, path })
    }
}

/// Every shard of one payload.
pub struct Dispersal {
    shards: Vec<Bytes>,
    tree: MerkleTree,
}

impl Dispersal {
    /// Commits to `shards`, whether or not they are a codeword.
    pub fn new(shards: Vec<Bytes>) -> Self {
        let leaves: Vec<&[u8]> = shards.iter().map(Bytes::as_ref).collect();
        let tree = MerkleTree::new(merkle::hash_leaves(&leaves));
        Self { shards, tree }
    }

    pub fn root(&self) -> Digest {
        if self.shards.is_empty() {
            Digest::ZERO
        } else {
            self.tree.root()
        }
    }

    /// Returns the shard of validator `index`; `None` for an empty payload.
    pub fn get_shard(&self, index: ValidatorIndex) -> Option<Shard> {
        let data = self.shards.get(index.as_usize())?.clone();
        let path = self.tree.get_path(index.as_usize());
        Some(Shard {
            index,
            data,
            path: path.iter().flat_map(|digest| digest.0).collect(),
        })
    }
}

/// The Reed-Solomon code of one epoch. It reuses its work buffers.
pub struct Coder {
    shard_count: usize,
    data_shard_count: usize,
    encoder_work: Option<EncoderWork>,
    interpolator: Interpolator,
    parity_buffer: Vec<u8>,
}

impl Coder {
    /// Returns the code of the epoch of `validators` (E3).
    pub fn new(validators: &ValidatorSet) -> Self {
        let data_shard_count = match validators.rules().decodes_from_minority {
            false => validators.quorum(),
            true => validators.max_faulty() + 1,
        };
        Self::with_shard_counts(validators.validator_count(), data_shard_count)
    }

    pub fn with_shard_counts(shard_count: usize, data_shard_count: usize) -> Self {
        Self {
            shard_count,
            data_shard_count,
            encoder_work: None,
            interpolator: Interpolator::new(shard_count, data_shard_count),
            parity_buffer: Vec::new(),
        }
    }

    /// k.
    pub fn data_shard_count(&self) -> usize {
        self.data_shard_count
    }

    /// Returns the number of shards that decode the payload of `header`.
    pub fn get_required_count(&self, header: &Header) -> usize {
        if header.payload_size == 0 {
            0
        } else {
            self.data_shard_count
        }
    }

    /// Returns the size of each shard of a payload. The code works on 2-byte symbols.
    pub fn get_shard_size(&self, payload_size: usize) -> usize {
        payload_size
            .div_ceil(self.data_shard_count)
            .next_multiple_of(2)
    }

    /// Whether `header` commits to `shard` at its index.
    pub fn verify_shard(&self, header: &Header, shard: &Shard) -> bool {
        let path: Vec<_> = shard
            .path
            .as_chunks()
            .0
            .iter()
            .copied()
            .map(Digest)
            .collect();
        shard.data.len() == self.get_shard_size(header.payload_size as usize)
            && merkle::verify_path(
                &merkle::hash_leaf(&shard.data),
                shard.index.0.into(),
                self.shard_count as u64,
                &path,
                &header.shard_root,
            )
    }

    /// Splits `payload`, padded with zeros, into the data shards and computes the parity shards.
    pub fn encode_payload(&mut self, payload: &Bytes) -> Dispersal {
        if payload.is_empty() {
            return Dispersal::new(Vec::new());
        }
        let shard_size = self.get_shard_size(payload.len());
        let (whole, remainder) = payload.split_at(payload.len() - payload.len() % shard_size);
        let mut padded = remainder.to_vec();
        padded.resize(self.data_shard_count * shard_size - whole.len(), 0);
        let mut shards = split_shards(&payload.slice_ref(whole), shard_size);
        shards.extend(split_shards(&padded.into(), shard_size));

        let parity_count = self.shard_count - self.data_shard_count;
        if parity_count > 0 {
            let (engine, work) = (FieldEngine::detect(), self.encoder_work.take());
            let mut encoder = HighRateEncoder::new(
                self.data_shard_count,
                parity_count,
                shard_size,
                engine,
                work,
            )
            .expect(VALID_SHAPE);
            for shard in &shards {
                encoder.add_original_shard(shard).expect(VALID_SHAPE);
            }
            shards.extend(
                encoder
                    .encode()
                    .expect(VALID_SHAPE)
                    .recovery_iter()
                    .map(Bytes::copy_from_slice),
            );
            self.encoder_work = Some(encoder.into_parts().1);
        }
        Dispersal::new(shards)
    }

    /// Returns the payload whose encoding has the `shard_root` of `header`, if `shards` yield it.
    ///
    /// The shards need not be verified. If enough verified shards yield `None`, so does every other
    /// subset: the leader did not commit to a codeword.
    pub fn decode_payload(
        &mut self,
        header: &Header,
        shards: &BTreeMap<ValidatorIndex, Bytes>,
    ) -> Option<Bytes> {
        let payload_size = header.payload_size as usize;
        let shard_size = self.get_shard_size(payload_size);
        let required_count = self.get_required_count(header);
        // The lowest indexes are data shards, which need no reconstruction.
        let selected: Vec<(usize, &Bytes)> = shards
            .iter()
            .map(|(index, data)| (index.as_usize(), data))
            .filter(|(index, data)| *index < self.shard_count && data.len() == shard_size)
            .take(required_count)
            .collect();
        if selected.len() < required_count {
            return None;
        }
        let mut payload = Vec::with_capacity(required_count * shard_size);
        for &(index, data) in selected.iter().filter(|(index, _)| *index < required_count) {
            payload.resize(index * shard_size, 0);
            payload.extend_from_slice(data);
        }
        payload.resize(required_count * shard_size, 0);
        let root = (shard_size > 0 && self.shard_count > required_count)
            .then(|| self.restore_codeword(&selected, &mut payload));
        let is_padding_zero = payload.drain(payload_size..).all(|byte| byte == 0);
        let payload = Bytes::from(payload);
        let root = root.unwrap_or_else(|| self.encode_payload(&payload).root());
        (is_padding_zero && root == header.shard_root).then_some(payload)
    }

    /// Writes the missing data shards of the codeword through the k `known_shards` to `data`, and returns
    /// the root over all of its shards.
    fn restore_codeword(&mut self, known_shards: &[(usize, &Bytes)], data: &mut [u8]) -> Digest {
        let shard_size = data.len() / self.data_shard_count;
        let parity_bytes = self.shard_count * shard_size - data.len();
        if self.parity_buffer.len() < parity_bytes {
            self.parity_buffer.resize(parity_bytes, 0);
        }
        let parity_shards = self.parity_buffer[..parity_bytes].chunks_mut(shard_size);
        let buffers = data.chunks_mut(shard_size).chain(parity_shards);
        let mut shards: Vec<_> = buffers.map(ShardBuffer::Missing).collect();
        for &(index, shard) in known_shards {
            shards[index] = ShardBuffer::Known(shard);
        }
        self.interpolator.restore_shards(&mut shards);
        let leaves: Vec<&[u8]> = shards.iter().map(ShardBuffer::as_slice).collect();
        merkle::compute_root(&merkle::hash_leaves(&leaves))
    }
}

fn split_shards(bytes: &Bytes, shard_size: usize) -> Vec<Bytes> {
    bytes
        .chunks(shard_size)
        .map(|chunk| bytes.slice_ref(chunk))
        .collect()
}
