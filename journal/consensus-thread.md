# CPU time of the consensus thread

## Problem

The floor uses 10.1 to 10.5 ms per validator and block locally. The first working version used 21 to
24 ms. All 151 validators do this work at the same moment on 32 cores, so it is also latency.

## Design

One thread polls the sockets, verifies, executes, writes the WAL and syncs, with no hand-over between
threads. Votes that arrive during a sync are then read and verified as one batch.

The payload goes into the preallocated WAL with the finalize vote, and into a segment later. Writing
it only once, by appending to the segment, was rejected after a probe with 151 concurrent writers of
268 KB:

| Write and `fdatasync` | Median time | CPU |
|---|---|---|
| Append | 30.5 ms | 3.5 ms |
| **Overwrite of a zero-filled file** | 20.2 ms | 0.7 ms |
| The same with `O_DIRECT` | 26.6 ms | 0.7 ms |
| The same with `O_DIRECT` and `O_DSYNC` | 30.1 ms | 0.7 ms |

## Changes, each measured alone

Local `reference` traffic for 12 or 20 s, three alternating runs.

| Change | CPU per block, before → after | Finality p50, before → after | Kept |
|---|---|---|---|
| Vectorized Falcon and SHA-256 (`2b92d6d`) | 24.4, 21.8, 21.4 → 15.7, 16.4, 16.4 | 112, 100, 101 → 73, 74, 75 | yes |
| Sleep 25 µs per missing vote (`c490266`) | 19.4, 15.6, 16.2 → 15.9, 14.7, 15.9 | 88, 69, 76 → 74, 67, 78 | yes |
| mimalloc (`f9c8dac`), with the sleep | 15.9, 14.7, 15.9 → 16.1, 14.4, 15.3 | 74, 67, 78 → 74, 69, 78 | no |

The allocator looked like 6% of the profile, but mimalloc gained nothing beyond the noise and raised
RSS from 67 to 101 MB. With 2.8 MB blocks it also gained nothing (63.0 against 63.6 ms).

On the WAN the product used 23.4 ms against the floor's 13.4, with a flat profile: votes arrive one at
a time, and each wake-up runs on cold caches. One run each: no sleep 21.5 ms, 25 µs per missing vote
19.3 ms, 60 µs 17.7 ms, with a finality p50 of 204, 196 and 199 ms. The product uses 40 µs, up to 3 ms.

## Not built

- Signing ahead would save 0.25 ms per vote of 70 to 200 ms.
- Parallel validation gains nothing while every core already runs a validator at that moment.
