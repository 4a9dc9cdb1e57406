# How votes spread

## Problem

Simplex has every validator broadcast every certificate. With 101 Falcon signatures that is
2 × 67 KB × 150 = 20 MB per validator and block, against 0.2 MB for the votes themselves. The
broadcast exists for liveness: Byzantine voters can complete a quorum at selected validators only.

## Options

Commit `c490266` contains all three, selected by `SM_SPREAD`; `6816088` removes the losers. WAN
setup, `reference` traffic for 16 to 20 s, one run each. The first row had three forward targets,
the others two.

| Option | Sent per block, median (max) | CPU per block | Finality p50 | Acknowledgement p50, p99 |
|---|---|---|---|---|
| **Direct votes, advertisements, repair by bitmap** | 486 (542) KB | 21.6 ms | 204 ms | 427, 661 ms |
| The leader collects finalize votes and broadcasts the certificate | 385 (607) KB | 16.2 ms | 244 ms | 474, 750 ms |
| Every certificate broadcast | 20.7 (21.4) MB | 85.3 ms | 1,154 ms | 13.4, 23.2 s |

Broadcast reached 1.1 blocks/s and 3,700 transfers/s, which matches the benchmark peer. The collector
is cheapest, but it adds a hop, sends 10 MB from one machine, and lets one faulty leader withhold a
finalization. It misses the 700 ms target without any fault. Direct votes are kept.

## What replaces the broadcast

- An advertisement of about 10 bytes on every message. It names views only: at most one block per
  view can have a certificate, so the requester supplies the digest to which its bitmap refers.
- Repair on a 100 ms tick, for what was already missing at the previous tick.
- Recovery answers were first designed to carry the highest certificate. That is 10 MB per restarting
  validator, and 1.5 GB when all restart (calculated). They now carry a claim that counts only once
  ordinary repair has confirmed it.

## Repair floods

The first limiter dropped excess requests without cost, so a flooding peer always got the full rate.
Refused requests are now charged. Local `byzantine` workload for 40 s, three alternating runs:

| Commit | Repair responses per block | Acknowledgement p99 |
|---|---|---|
| `6816088` | 648, 719, 706 KB | 1,509, 1,787, 2,175 ms |
| `d4d16e8` | 302, 110, 143 KB | 3,168, 1,235, 1,952 ms |

The p99 followed the host's CPU contention, not the change: the machine waited 86, 89 and 272
CPU-seconds in the first row, and 254, 3 and 45 in the second. A peer that stays exactly at the limit
still gets 256 KiB/s.

## The peer's settings

One WAN run each, with drifted clocks: rotating leaders gave 1.19 blocks/s and a finality p50 of 949 ms;
terms of 16 views 1.56 blocks/s and 1,058 ms; with two optimistic views and two worker threads
1.56 blocks/s and 2,213 ms. The comparison uses the second. Its traffic is 20 to 22 MB per block in each.
