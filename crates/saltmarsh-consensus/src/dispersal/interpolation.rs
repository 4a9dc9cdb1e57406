//! Restores all n shards of a codeword from any k of them, with the library's transforms.
//!
//! The library's decoder computes the parity shards too, but returns only the data shards, so checking
//! the shard root would take a further encoding (`journal/dispersal.md`). The points are those of
//! "Shards" in `docs/developers/protocol.md`.

use reed_solomon_simd::engine::{Engine, GF_MODULUS, GfElement, ShardsRefMut, tables};
use saltmarsh_crypto::parallel;

use super::engine::{CHUNK_BYTES, Chunk, FieldEngine};

/// The same range of every shard is transformed at a time, so that the work buffer stays in the cache.
const STRIPE_BYTES: usize = 16 * CHUNK_BYTES;
/// Restoring a codeword of this size takes about 0.3 ms.
const MIN_SPLIT_BYTES: usize = 2 << 20;

/// One shard of a codeword, or a range of it.
pub(super) enum ShardBuffer<'a> {
    Known(&'a [u8]),
    Missing(&'a mut [u8]),
}

impl ShardBuffer<'_> {
    pub fn as_slice(&self) -> &[u8] {
        match self {
            Self::Known(bytes) => bytes,
            Self::Missing(bytes) => bytes,
        }
    }

    fn split_at(&mut self, offset: usize) -> (ShardBuffer<'_>, ShardBuffer<'_>) {
        match self {
            Self::Known(bytes) => {
                let (left, right) = bytes.split_at(offset);
                (ShardBuffer::Known(left), ShardBuffer::Known(right))
            }
            Self::Missing(bytes) => {
                let (left, right) = bytes.split_at_mut(offset);
                (ShardBuffer::Missing(left), ShardBuffer::Missing(right))
            }
        }
    }
}

pub(super) struct Interpolator {
    /// The point of each shard.
    points: Vec<usize>,
    /// The polynomial is zero from this point up to the next power of two.
    end_point: usize,
}

impl Interpolator {
    pub fn new(shard_count: usize, data_shard_count: usize) -> Self {
        let parity_count = shard_count - data_shard_count;
        let first_data_point = parity_count.next_power_of_two();
        let end_point = first_data_point + data_shard_count;
        // This builds the engine's tables, which would otherwise delay the first block.
        FieldEngine::detect();
        Self {
            points: (first_data_point..end_point)
                .chain(0..parity_count)
                .collect(),
            end_point,
        }
    }

    /// Fills the missing ones of `shards`, which are all n of one even size. Exactly k are known.
    pub fn restore_shards(&self, shards: &mut [ShardBuffer<'_>]) {
        let is_known = |shard: &ShardBuffer| matches!(shard, ShardBuffer::Known(_));
        let locator = self.evaluate_locator(&Vec::from_iter(shards.iter().map(is_known)));
        self.restore_range(shards, &locator);
    }

    /// Halves large `shards`, so that workers can restore different stripes.
    fn restore_range(&self, shards: &mut [ShardBuffer<'_>], locator: &[GfElement]) {
        let shard_size = shards[0].as_slice().len();
        if shard_size < 2 * STRIPE_BYTES || shards.len() * shard_size < MIN_SPLIT_BYTES {
            return self.restore_stripes(shards, locator);
        }
        let (offset, size_bytes) = (
            shard_size / STRIPE_BYTES / 2 * STRIPE_BYTES,
            shards.len() * shard_size,
        );
        let halves = shards.iter_mut().map(|shard| shard.split_at(offset));
        let (mut left, mut right): (Vec<_>, Vec<_>) = halves.unzip();
        parallel::join(
            size_bytes,
            || self.restore_range(&mut left, locator),
            || self.restore_range(&mut right, locator),
        );
    }

    fn restore_stripes(&self, shards: &mut [ShardBuffer<'_>], locator: &[GfElement]) {
        let (engine, mut buffer) = (FieldEngine::detect(), Vec::new());
        let (point_count, shard_size) = (
            self.end_point.next_power_of_two(),
            shards[0].as_slice().len(),
        );
        for start in (0..shard_size).step_by(STRIPE_BYTES) {
            let stripe = start..shard_size.min(start + STRIPE_BYTES);
            let chunk_count = stripe.len().div_ceil(CHUNK_BYTES);
            buffer.clear();
            buffer.resize((point_count * chunk_count + 1) * CHUNK_BYTES, 0);
            // Each chunk is one cache line.
            let padding_bytes = buffer.as_ptr().addr().wrapping_neg() % CHUNK_BYTES;
            let chunks = buffer[padding_bytes..].as_chunks_mut().0;
            let mut work = ShardsRefMut::new(point_count, chunk_count, chunks);
            for (index, &point) in self.points.iter().enumerate() {
                if let ShardBuffer::Known(bytes) = &shards[index] {
                    load_symbols(&bytes[stripe.clone()], &mut work[point]);
                    engine.mul(&mut work[point], locator[index]);
                }
            }
            engine.ifft(&mut work, 0, point_count, self.end_point, 0);
            engine.add_derivative(&mut work);
            engine.fft(&mut work, 0, point_count, self.end_point, 0);
            for (index, &point) in self.points.iter().enumerate() {
                if let ShardBuffer::Missing(bytes) = &mut shards[index] {
                    engine.mul(&mut work[point], GF_MODULUS - locator[index]);
                    store_symbols(&work[point], &mut bytes[stripe.clone()]);
                }
            }
        }
    }

    /// Returns for each shard the logarithm of the product of its point's differences from the other
    /// points without a known value.
    fn evaluate_locator(&self, is_known: &[bool]) -> Vec<GfElement> {
        let logarithms = &tables::get_exp_log().log;
        let mut is_erased = vec![true; self.end_point];
        for (&point, is_known) in self.points.iter().zip(is_known) {
            is_erased[point] = !is_known;
        }
        let erased_points: Vec<usize> = (0..self.end_point)
            .filter(|&point| is_erased[point])
            .collect();
        let evaluate = |&point: &usize| {
            let others = erased_points.iter().filter(|&&erased| erased != point);
            let sum: u32 = others
                .map(|erased| u32::from(logarithms[point ^ erased]))
                .sum();
            (sum % u32::from(GF_MODULUS)) as GfElement
        };
        self.points.iter().map(evaluate).collect()
    }
}

/// Copies `bytes` to `chunks`. The high bytes of a short last chunk move to the second half of theirs.
fn load_symbols(bytes: &[u8], chunks: &mut [Chunk]) {
    let (whole, tail) = bytes.as_chunks();
    chunks[..whole.len()].copy_from_slice(whole);
    if let Some(last) = chunks.get_mut(whole.len()) {
        let (low, high) = tail.split_at(tail.len() / 2);
        last[..low.len()].copy_from_slice(low);
        last[CHUNK_BYTES / 2..][..high.len()].copy_from_slice(high);
    }
}

/// The inverse of [`load_symbols`].
fn store_symbols(chunks: &[Chunk], bytes: &mut [u8]) {
    let (whole, tail) = bytes.as_chunks_mut();
    whole.copy_from_slice(&chunks[..whole.len()]);
    if let Some(last) = chunks.get(whole.len()) {
        let symbol_count = tail.len() / 2;
        tail[..symbol_count].copy_from_slice(&last[..symbol_count]);
        tail[symbol_count..].copy_from_slice(&last[CHUNK_BYTES / 2..][..symbol_count]);
    }
}
