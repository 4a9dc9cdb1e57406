//! SHA-256 of many independent messages at once.
//!
//! One SHA-256 stream is limited by instruction latency. Several streams, in vector lanes or
//! interleaved, are limited only by throughput. Each message is a one-byte prefix and a body,
//! as in a Merkle tree.

#[cfg(target_arch = "x86_64")]
mod avx512;
#[cfg(target_arch = "x86_64")]
mod sha256;
#[cfg(target_arch = "x86_64")]
mod sha_ni;

use crate::{Digest, hash_parts};

/// A SHA-256 implementation that this processor supports.
///
/// [`crate::merkle`] uses the fastest one. Tests and benchmarks select the others.
#[derive(Clone, Copy, Debug)]
pub struct Sha256Backend {
    name: &'static str,
    lane_count: usize,
    /// A group costs as much as its longest message in every lane. The next backend is faster unless
    /// the group's total size is at least this percentage of the longest message's size.
    min_total_percent: usize,
    /// Hashes 1 to `lane_count` bodies. Requires the processor features that `detect_all` checked.
    hash_group: unsafe fn(u8, &[&[u8]], &mut [Digest]),
}

const LIBRARY_BACKEND: Sha256Backend = Sha256Backend {
    name: "library",
    lane_count: 1,
    min_total_percent: 0,
    hash_group: hash_sequentially,
};

impl Sha256Backend {
    /// Yields the supported backends, fastest first. The `sha2` library is always last.
    pub fn detect_all() -> impl Iterator<Item = Self> {
        let candidates = [
            #[cfg(target_arch = "x86_64")]
            avx512::detect_backend(),
            #[cfg(target_arch = "x86_64")]
            sha_ni::detect_backend(),
            Some(LIBRARY_BACKEND),
        ];
        candidates.into_iter().flatten()
    }

    pub(crate) fn detect_fastest() -> Self {
        Self::detect_all().next().unwrap_or(LIBRARY_BACKEND)
    }

    /// Returns the fastest backend with fewer lanes.
    fn find_narrower(self) -> Self {
        let narrower = Self::detect_all().find(|other| other.lane_count < self.lane_count);
        narrower.unwrap_or(LIBRARY_BACKEND)
    }

    /// Returns how many of `body_count` bodies of one size are hashed at once.
    pub(crate) fn get_group_length(self, body_count: usize) -> usize {
        match 100 * body_count >= self.min_total_percent {
            true => self.lane_count,
            false => self.find_narrower().get_group_length(body_count),
        }
    }

    pub fn name(self) -> &'static str {
        self.name
    }

    /// Returns `SHA-256(prefix || body)` for each element of `bodies`.
    pub fn hash_prefixed(self, prefix: u8, bodies: &[&[u8]]) -> Vec<Digest> {
        let mut digests = vec![Digest::ZERO; bodies.len()];
        for (group, output) in bodies
            .chunks(self.lane_count)
            .zip(digests.chunks_mut(self.lane_count))
        {
            let total_block_count: usize = group.iter().map(|body| count_blocks(body)).sum();
            if 100 * total_block_count < self.min_total_percent * count_max_blocks(group) {
                output.copy_from_slice(&self.find_narrower().hash_prefixed(prefix, group));
            } else {
                // SAFETY: a backend is constructed only after its features are detected.
                unsafe { (self.hash_group)(prefix, group, output) };
            }
        }
        digests
    }
}

const BLOCK_SIZE: usize = 64;

/// Returns the padded length, in blocks, of the prefix, `body`, the `0x80` byte and the bit length.
fn count_blocks(body: &[u8]) -> usize {
    (1 + body.len() + 1 + size_of::<u64>()).div_ceil(BLOCK_SIZE)
}

fn count_max_blocks(bodies: &[&[u8]]) -> usize {
    bodies
        .iter()
        .map(|body| count_blocks(body))
        .fold(0, usize::max)
}

fn hash_sequentially(prefix: u8, bodies: &[&[u8]], digests: &mut [Digest]) {
    for (body, digest) in bodies.iter().zip(digests) {
        *digest = hash_parts(&[&[prefix], body]);
    }
}
