# Fault-free cost after the service rule

## Problem

`reference` costs twice the floor's CPU time, against a target of 1.45. A profile of 151 local validators at
`e6a3399`, with 21.8 ms per block against the floor's 10.4:

| Part | Share of the samples |
|---|---|
| Consensus thread: kernel (5.2 ms; the floor has 4.4) | 24% |
| Transport and TLS, mostly cache misses | about 11% |
| Allocation, copies and reference counts | about 10% |
| Signing and verification | about 9% |
| SHA-256 and the erasure code | about 9% |
| Decoding, execution and receipts | about 6% |
| Other work of that thread | about 9% |
| Batch thread, of which verification is a twentieth | 12% |
| API; reference index; other threads | 4%; 4%; 2% |

The batch thread's cost is per message: a validator sends 44 KB of samples per block, and 1.7 KB of batches to leaders.

## Changes

The variants ran [in one network](consensus-thread.md#cache-misses), without LTO, for 14 or 16 s. Two copies of one binary
differ by up to 0.7%.

| Change | CPU time of the affected thread | Kept |
|---|---|---|
| The batch thread sleeps only if an input arrives within 3 ms of its step | −8%, −8%; 63 instead of 96 context switches/s | yes |
| Prefetch connections | consensus −0.8%, −1.1% | yes |
| Compare clocks without copying the members | monitor: 0.05 to 0.02 cores in all | yes |
| Token lookup by hash; batch keys inline; faster hexadecimal | not measured apart; they were 10% of the API thread's profile in `single_transfers`; no gain above the noise in `reference` | yes |
| Multi-buffer hashing of references | references −31% | no: 1% in all needs another fingerprint, and a test that assumes no collision then met one |
| Erasure stripes of 256 bytes, with the inline keys | consensus +1.9% | no |
| glibc: huge pages; the same with one arena; a larger thread cache | consensus −1.0%; −2.3%; −1.6% | no: environment variables |

A build without LTO and with 16 codegen units costs 17 to 19% more than the release profile.

Release builds, alternately, 15 s each, on a machine that also ran builds. The later one is `9b51510` with the kept changes.

| | `e6a3399` | After | Floor |
|---|---|---|---|
| `reference`: CPU per block, ms | 18.8; 19.3; 20.2 | 17.6; 19.3; 19.0 | 9.48; 9.47; 9.9 |
| Finality p50, ms | 73; 82; 85 | 71; 85; 77 | 49.0; 46.9; 52.4 |
| Acknowledgement p99, ms | 476; 490; 487 | 473; 490; 482 |  |
| Sent per block, KB | 526; 541; 504 | 514; 502; 540 |  |
| `slow_verify`: CPU per block, ms | 78.1; 78.2; 77.8 | 76.2; 77.9; 76.3 |  |
| Blocks/s | 2.47; 2.20; 2.40 | 2.47; 1.87; 2.33 |  |
| Acknowledgement p99, ms | 859; 1,359; 1,044 | 785; 2,504; 1,496 |  |
| Steal time, cores | 0.0; 2.8; 0.6 | 0.0; 9.5; 2.8 |  |

**T3, the finality ratio of T2, and T10 are still missed.** `slow_verify` needs 29 of 32 cores, 23 of them for the votes of two
quorums, so it fails when the host takes a few. By calculation a block adds five verifications of batches, and at most five of shared ones.

[Later changes](cost-per-transfer.md) saved another 2 to 4%.

## Capacity

31 validators on the emulated WAN without a bandwidth limit, `e6a3399`, one run of 12 s each:

| Load | p99, ms | Cores per validator |
|---|---|---|
| `reference`, 60,000/s | 383 | 0.21 |
| `single_transfers`, 10,000/s | 1,465; 799 to 859 in each second after the fourth | 0.32, of which the API has 0.12 |

So no rule limits either rate at that size. With a competing CPU load, `single_transfers` fell to 2,200 to 4,600/s in four runs. In the three
with delay, honest terms failed, and validators then sent 160 to 230 KB of shared batches per block instead of 6.

**Wrong guess: large shards cause needless widening of subscriptions.** A grace period of at least the payload's time at the capacity changed the
received bytes from 57 to 38 MB in one pair and from 38 to 52 MB in another, at 4,000 single transfers/s. p99 rose by 70 to 80 ms in both.

## Floods

61 validators, 20 of them flooding, 100 Mbit/s, `e6a3399`, one run each. `junk_signatures` gave a p99 of 834 ms and `request_flood`
885 ms. Suspension, which closes the sockets, ends both: the examined validator suspended all 20 within 0.15 and 0.5 s of the first.
Until then `request_flood` stays below the transport's 300 messages/s. It made each validator send 2.6 MB of responses, and
links dropped 2,395 packets. The higher p99 on real machines was not reproduced.

## Open defects

- Floods without an offense have [their own entry](inbound-capacity.md).
- Socket priorities act only in a queueing discipline that honors them. Their effect was not measured.
