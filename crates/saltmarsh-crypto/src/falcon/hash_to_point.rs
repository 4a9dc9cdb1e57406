//! Falcon's `HashToPoint`: rejection sampling from `SHAKE256(nonce || message)`, one input per lane.
//!
//! Lanes are independent: one may still absorb a long message while another already squeezes.

use super::keccak::permute_state;
use super::simd::{Aligned, CHUNK_LENGTH, MAX_LANE_COUNT, Simd};
use super::{DEGREE, MODULUS, NONCE_SIZE};

const RATE_BYTES: usize = 136;
const RATE_WORDS: usize = RATE_BYTES / 8;
const SAMPLE_LIMIT: u16 = 5 * MODULUS;

/// The samples in one output block, rounded up to whole chunks.
const PADDED_SAMPLE_COUNT: usize = (RATE_BYTES / 2).next_multiple_of(CHUNK_LENGTH);

/// `DEGREE` samples, not yet reduced modulo `MODULUS`, followed by scratch space.
pub(super) type Point = Aligned<[u16; DEGREE + PADDED_SAMPLE_COUNT]>;

#[derive(Clone, Copy)]
pub(super) struct HashInput<'a> {
    pub nonce: &'a [u8; NONCE_SIZE],
    pub message: &'a [u8],
}

impl HashInput<'_> {
    fn get_last_block_index(&self) -> usize {
        (NONCE_SIZE + self.message.len()) / RATE_BYTES
    }

    /// Returns a block of the padded input. `block_index` is at most the last block's index.
    #[inline(always)]
    fn get_block(&self, block_index: usize) -> [u8; RATE_BYTES] {
        let mut block = [0; RATE_BYTES];
        let (offset, remaining) = if block_index == 0 {
            block[..NONCE_SIZE].copy_from_slice(self.nonce);
            (NONCE_SIZE, self.message)
        } else {
            (0, &self.message[block_index * RATE_BYTES - NONCE_SIZE..])
        };
        let end = RATE_BYTES.min(offset + remaining.len());
        block[offset..end].copy_from_slice(&remaining[..end - offset]);
        if end < RATE_BYTES {
            block[end] = 0x1f;
            block[RATE_BYTES - 1] |= 0x80;
        }
        block
    }
}

/// Hashes `inputs[lane]` to `points[lane]`. `inputs` has at most `S::LANE_COUNT` elements.
#[inline(always)]
pub(super) fn hash_to_points<S: Simd>(
    simd: S,
    inputs: &[HashInput<'_>],
    points: &mut [Point; MAX_LANE_COUNT],
) {
    assert!(inputs.len() <= S::LANE_COUNT);
    let mut state = [simd.load_words([0; MAX_LANE_COUNT]); 25];
    let mut sample_counts = [0; MAX_LANE_COUNT];
    // Bytes past `RATE_BYTES` keep their initial value, which the sampler rejects.
    let mut outputs = [Aligned([u8::MAX; 2 * PADDED_SAMPLE_COUNT]); MAX_LANE_COUNT];
    let mut block_index = 0;
    while sample_counts[..inputs.len()]
        .iter()
        .any(|&count| count < DEGREE)
    {
        absorb_blocks(simd, &mut state, inputs, block_index);
        state = permute_state(simd, state);
        for (word_index, &words) in state[..RATE_WORDS].iter().enumerate() {
            let words = simd.store_words(words);
            for lane in 0..S::LANE_COUNT {
                outputs[lane].0.as_chunks_mut().0[word_index] = words[lane].to_le_bytes();
            }
        }
        for (lane, input) in inputs.iter().enumerate() {
            let sample_count = &mut sample_counts[lane];
            if block_index >= input.get_last_block_index() && *sample_count < DEGREE {
                *sample_count +=
                    sample_block(simd, &outputs[lane].0, &mut points[lane].0[*sample_count..]);
            }
        }
        block_index += 1;
    }
}

/// XORs block `block_index` of each input that has one into its lane of `state`.
#[inline(always)]
fn absorb_blocks<S: Simd>(
    simd: S,
    state: &mut [S::Words; 25],
    inputs: &[HashInput<'_>],
    block_index: usize,
) {
    if inputs
        .iter()
        .all(|input| block_index > input.get_last_block_index())
    {
        return;
    }
    let mut transposed = [[0; MAX_LANE_COUNT]; RATE_WORDS];
    for (lane, input) in inputs.iter().enumerate() {
        if block_index <= input.get_last_block_index() {
            let block = input.get_block(block_index);
            for (words, &bytes) in transposed.iter_mut().zip(block.as_chunks().0) {
                words[lane] = u64::from_le_bytes(bytes);
            }
        }
    }
    for index in 0..RATE_WORDS {
        state[index] = simd.xor(state[index], simd.load_words(transposed[index]));
    }
}

/// Writes the accepted big-endian samples of `block` to `output` and returns their count.
#[inline(always)]
fn sample_block<S: Simd>(
    simd: S,
    block: &[u8; 2 * PADDED_SAMPLE_COUNT],
    output: &mut [u16],
) -> usize {
    let mut sample_count = 0;
    for chunk in block.as_chunks::<2>().0.as_chunks::<CHUNK_LENGTH>().0 {
        let mut samples = [0; CHUNK_LENGTH];
        for index in 0..CHUNK_LENGTH {
            samples[index] = u16::from_be_bytes(chunk[index]);
        }
        sample_count +=
            simd.compress_into_slice(&samples, SAMPLE_LIMIT, &mut output[sample_count..]);
    }
    sample_count
}
