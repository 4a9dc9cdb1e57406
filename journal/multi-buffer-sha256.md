# Multi-buffer SHA-256

## Problem

Per block, every validator hashes 4,000 receipt leaves and 151 shards, and builds both trees. With the
`sha2` library that takes 1.8 ms for 2 KB shards and 5.6 ms for 28 KB shards. One stream cannot go much
faster: a 64-byte block needs 32 dependent `sha256rnds2` instructions.

## Options and roofline

On Zen 5 we measured `sha256rnds2` at 1.35 ns latency and 0.66 ns throughput. The AVX-512 bound is an
estimate: 1,700 operations per 16 blocks at four per cycle and 2.95 GHz. Entries are nanoseconds per
64-byte block, minimum / median of seven runs on a loaded machine.

| Backend | Bound | 110-byte leaves | 1,984-byte shards |
|---|---|---|---|
| `sha2` library, one SHA-NI stream | 43 | 79 / 96 | 49 / 61 |
| Two interleaved SHA-NI streams | 21 | 40 / 50 | 32 / 39 |
| AVX-512, 16 lanes | 9 | 22 / 31 | 19 / 26 |

AVX-512 is preferred. The interleaved backend serves processors without it. Lanes run until the
longest message ends, so a small or very uneven group goes to the library.

## Tuning the AVX-512 backend

Microseconds, minimum / median of 21 alternating runs. Two identical binaries differed by up to 5% in
the minimum and 11% in the median, so we decided by the minimum.

| Variant | 4,000 leaves | 151 shards | Result |
|---|---|---|---|
| A: first version | 208 / 259 | 91 / 111 | |
| B: A with the byte swap hidden from the optimizer | 198 / 252 | 84 / 109 | Kept: the compiler had doubled the transposition's instruction count |
| C: B with all 64 rounds unrolled | 213 / 271 | 99 / 124 | Slower, contrary to our expectation |
| D: C with padding assembled by masked loads | 177 / 245 | 95 / 124 | |
| E: D with software prefetch | 179 / 243 | 98 / 130 | No gain |
| F: B with masked loads | 161 / 243 | 85 / 108 | Chosen |

In a second series, neither prefetch nor an unconditional message schedule improved F's minimum.

The result is about twice the bound. The profile puts a quarter of the time on the message loads and
most of the rest in the rounds. Interleaving two groups might overlap them, but was not tried: a
block's hashing now takes 0.64 ms, of which at most 0.45 ms is above the bound.
