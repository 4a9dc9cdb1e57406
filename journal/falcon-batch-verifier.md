# Vectorized Falcon verification

## Problem

A validator verifies up to 302 votes per block, and 4,000 more signatures if every batch holds one
transfer. At the library's 17 µs those take 5 ms and 69 ms of a 400 ms block. The library spends 35%
in SHAKE256, 19% in rejection sampling, 33% in decoding and 12% in the NTT and norms. The goal was
3 µs, with the same result on every input: validators that disagree on one signature disagree on a block.

## Designs

| Design | µs per signature, minimum / median | Limits |
|---|---|---|
| Prototype: 8-lane Keccak, library decoder and NTT | 6.4 / 7.9 | Full batches, one shared short message |
| Prototype with a scalar decoder interleaved across signatures | 2.9 / 3.6 | The same |
| Current: only Keccak is shared between signatures | 1.15 / 1.63 | None |

The prototypes were measured in earlier runs, in which the library took 11.2 / 17.2 µs; beside the
current design it took 12.8 / 19.1 µs. Votes often arrive singly, so the current decoder and NTT are
vectorized within one signature. They were written together, and their gains were not separated.

- **Decoder.** A byte holds at most one stop bit, so a nine-state automaton finds all code boundaries
  with one shift per byte. Two vector compressions then yield the coefficients.
- **NTT.** We expected to need intrinsics. With a constant-geometry transform the compiler vectorizes
  a scalar loop, so all backends share safe code and one key representation. That depends on the
  compiler: rerun the benchmark after a toolchain upgrade.

## Tuning

Cumulative changes, AVX-512, four alternating runs of 31 samples. Host load moved the medians by a
factor of two, so the table gives the best and the worst run's median, in µs per signature.

| Change | Batch of 1 | Batch of 64 | Result |
|---|---|---|---|
| First version | 3.83, 7.21 | 1.12, 2.36 | |
| Explicit three-input XOR in Keccak's theta step | 3.81, 4.31 | 1.11, 1.24 | No gain in comparable runs; removed |
| Keccak state passed by value | 3.76, 6.32 | 1.11, 2.02 | Within noise; kept |
| Twiddle tables read through `black_box` | 3.53, 5.32 | 1.09, 1.84 | Kept: the compiler had copied 9 KB to the stack per call |

## Roofline

Estimates for Zen 5 at the measured 2.95 GHz and four 512-bit operations per cycle:

| Stage | Work per signature in a full batch | µs |
|---|---|---|
| Keccak | 9 permutations × 24 rounds × 90 operations / 8 lanes | 0.21 |
| Decoder automaton | 640 dependent shifts | 0.22 |
| NTT, product and inverse NTT | About 1,500 operations | 0.13 |
| Sampling, unpacking and norms | About 1,200 operations | 0.10 |
| Total | | 0.66 |

The best median, 1.09 µs, is 1.7 times that bound. A single signature pays for all eight lanes: its
bound is 2.1 µs, against 3.5 µs measured. Closing the gap would save 2 ms in a 4,000-signature block
and under 0.5 ms on a block's votes, so we stopped.

The cost is 1 KB more per decoded public key, because the library does not expose its transformed key.

## Correctness

Mutating an honest signature is a weak test: the norm check rejects it whatever the decoder did. The
generator instead chooses both polynomials and solves for the public key. It produces norms within 1
of the bound, norms that overflow 32 bits, and encodings that violate exactly one rule.

All three backends agreed with the library on 20,000,160 inputs. Half were mutated, and 3,028,135
were valid.

We inserted ten defects, one at a time. The 45 fixed vectors detected five and the generator nine. The
tenth (testing the unary length modulo 256) cannot change a result, because the norm check rejects
the same inputs.

We assumed that the 16-bit Barrett reduction always returns the smallest residue. An exhaustive test
showed that it returns 6,145 instead of -6,144 for the input -30,722. Either value exceeds the norm
bound, so no result changes; the overflow analysis now uses 6,145.

## All backends, on a loaded machine

| Falcon-512 verification, µs per signature | Batch of 1 | Batch of 8 |
|---|---|---|
| AVX-512 with VBMI2 | 4.9 (3.9–7.0) | 1.7 (1.3–2.4) |
| AVX2 | 7.8 (6.1–11.4) | 3.6 (2.6–5.0) |
| Portable | 12.0 (7.7–13.8) | 11.9 (7.5–13.7) |
| Library | 19.1 (13.6–20.3) | No batch interface |

ML-DSA-44 verification takes 53 (44–61) µs.

| Leaf hashes and tree, µs | AVX-512 | Library with SHA-NI |
|---|---|---|
| 4,000 leaves of 110 bytes | 498 (399–567) | 1,516 (1,371–1,544) |
| 151 leaves of 1,984 bytes | 141 (105–162) | 322 (268–332) |
| 151 leaves of 27,776 bytes | 1,781 (1,371–1,987) | 4,077 (3,294–4,185) |

Entries are the median and range of seven runs of `cargo bench -p saltmarsh-crypto`, on one thread of
a fully loaded 32-vCPU AMD EPYC (Zen 5) virtual machine.
