# TCP windows after a change of the load or the leader

## Problem

Below 64 validators, every connection uses BBR. After a leader crashed at 25,000 singles/s, blocks took up to 760 ms from the proposal to finality
instead of 300, for seconds. A tenfold step of the load had a similar tail.

- **BBR leaves its first phase for good.** It then raises its rate by a quarter per eight round trips. Every 10 s it also drops its window to four packets.
  With a third of the validators down, a block needs every connection, so one of them is always in that state.
- **Some connections have never carried a shard.** A voter of 13 sends shards to its 7 nearest peers, and a leader to all 12.

## Roofline

A connection of the leader carries 3.6 MB/s, which is a window of 800 KB at a round trip of 220 ms. From the initial 14 KB, BBR's first phase
needs four round trips for that, or 0.9 s. Only a window that is already open avoids this delay.

## Changes

- **Restarts.** Selecting Reno and then BBR returns a connection to the first phase, with its window. The consensus and batch lanes do so every 3 s.
  A connection with unsent bytes is skipped: it fills its link, and BBR's later phases keep that link's queue short.
- **Warm-up.** Each voter sends 16 consecutive large shards to each peer that has not subscribed, one peer at a time. BBR keeps that window while the
  connection is idle, so once is enough until the shards double. With 13 validators at the peak, that is 14 MB per validator.

A quiet machine of 32 cores, emulated links of 1 Gbit/s, no LTO, and **one run per cell**. The peaks lasted 8 to 13 s, so the step and the crash weigh far more
than in a full run. The leader differs between runs, which moves the steady p99 by about 50 ms. Times are p99 and maximum in ms.

| Target | Neither | Restarts | Restarts and warm-up |
|---|---|---|---|
| S6, with 4 of 13 killed for 7 s | 2,031; 2,278 | 1,653; 1,808 | **874**; 1,512 |
| Its p99 in the fourth second after the crash | 1,140 | 456 | 561 |
| S3 | 595; 1,012 | **407**; 596 | |
| S5-bulk | 1,034; 1,417 | **638**; 1,065 | |

Those were prototypes: every connection was restarted, and all peers were warmed up at once. The gaps after the crash were 594, 668 and 343 ms,
so much of the last gain is luck.

The final rules, at commit 8c2cde84, on another such machine:

| Target | p99 | Remarks |
|---|---|---|
| S6, as above | 1,221; 1,460; 1,658 | Gaps of 660 to 754 ms. The median block of the next second took 422, 568 and 692 ms to finality, against 760 without a warm-up. |
| S5-bulk | 745 | Its tail is the step of the load. Later seconds have 410 to 470. |
| S4 | 6,159; 6,000 (void) | 303,000 and 327,000/s |

So the warm-up's gain is likely, but within the noise of these runs.

What restarts cost elsewhere, with the final rule. Both pairs are void, because the shared machine had a load average of over 100.

| Workload | Before | After |
|---|---|---|
| Twice the capacity on 20 Mbit/s: goodput; failed terms | 8,034/s; 4 | 9,477/s; 3 |
| `reference`, 7 validators, 1% loss: p50; p99 | 607; 1,038 | 547; 834 |

## Larger blocks

The same machine, with restarts. With 16,000 transfers per block, S5-bulk needs nearly all of the W = 16 blocks in flight.

| Transfers per block | S5-bulk: p99; blocks/s | S4: p99; goodput |
|---|---|---|
| 16,000 | 638; 47 | 7,524; 291,000/s |
| **32,000** | 637; 24 | 597; 480,000/s |

S4 does not rank the two sizes, because it later failed twice with 32,000 as well. In each failed run, finality rose above 1 s within four seconds of the step,
while the consensus threads computed for less than half of the time. The CPU time per transfer was 1.4 to 1.8 times that of the good run.
The cause is not established. The 13 validators probably saturate the machine's cores, or its one disk with about 550 MB/s.
The profile has 32,000 because that halves the votes and leaves room in the pipeline.

## Not built

- **Continuous padding** to the likely next leaders. The lottery is secret, so every connection would need it.
- **Warm-up for 64 or more validators.** Their shards are below 64 KiB, and CUBIC forgets an unused window. At an MTU of 1,500, a new leader's first
  shards of 18 KB take a second round trip. The real machines had an MTU of 60,000, so that cost is not measured.
