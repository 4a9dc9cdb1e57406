# The slowest resumptions

## Problem

In [the simulator](simulator.md), exactly a quorum needed up to 35.5 s to resume, and runs with wrong
clocks had been given 36 s more. That allowance is removed.

## Changes

1. **L5 applies after one failed proposal**, not after four timeouts of up to 8.4 s. The trigger is any
   own nullify vote in a view with a proposal. Counting timeouts would miss the validators that follow
   the leader's nullify vote before their own timer expires.
2. **A delay sample counts as at most the current T.** Two blocks that completed after an outage could
   raise T from 0.4 s to 4.2 s early in an epoch; now they raise it to 1 s. The limit includes the backoff,
   so a slow network is still measured. Discarding the samples of nullified views was rejected by
   argument: on a slow network they are most of the samples.
3. **A catch-up target request times out after 2.5 s**, then 5 s and 10 s. The guess was that a large T
   caused the rest of the tail. It did not: in each of the eight slowest seeds, a catch-up request was
   lost, and its peer got no other for 10 s.

Seconds to resume, for seeds 0 to 3,999 and 4,000 to 7,999. Changes 1 and 2 were not measured apart.

| Version | p50 | p99 | p99.9 | Maximum |
|---|---|---|---|---|
| Before | 0.75 | 5.2, 5.1 | 12.45, 10.2 | 19.25, 13.2 |
| 1 and 2 | 0.75 | 3.5, 3.7 | 10.5, 8.1 | 10.8, 9.7 |
| 1 to 3 | 0.75 | 3.15, 3.55 | 4.9, 5.45 | 10.5, 9.7 |

With 151 validators in four regions at the default interval, of which 7 withhold their proposals and 7
delay them by 300 or 700 ms, changes 1 and 2 leave the message trace of 76 s identical.

## Lost requests and missed epochs

Requests for bulk data kept the 10 s timeout, and the slowest of a million seeds took 14.7 s. Hedging
does not help once a lost request occupies every peer, and a disconnect already failed its request.

| Option | Result |
|---|---|
| A shorter or adaptive timeout | Rejected by argument: it discards partial downloads on a slow link. |
| A probe with a new ID | Rejected by argument: it replaces the request in a busy server's queue. |
| A new probe message | Rejected: 0.1.0 suspends the sender of an unknown message. |
| Repeat the request with its ID | Chosen. The server serves an ID once; one of 0.1.0 serves each copy, within its rate limits. |

4. **Retransmission** every 500 ms while the tip is stalled. It replaces change 3.
5. **A transition is never the last target.** With at most f peers ahead, catch-up downloaded one epoch,
   then waited 1 s for the next: 19.75 s for 17 epochs in seed 14501. If that epoch's blocks or snapshot
   were pruned, it waited 3 s. Two special cases, for pruned blocks and for a downloaded epoch, missed
   the snapshot; one rule replaced them.
6. **A stalled validator asks at once** when any peer claims a later epoch.

Seconds to resume, for seeds 0 to 19,999, and 20,000 to 59,999. About 82% of the seeds have an intact
quorum. Changes 5 and 6 were not measured apart. No seed failed.

| Version | p50 | p99 | p99.9 | Maximum | Runs over 2 s | Runs over 5 s |
|---|---|---|---|---|---|---|
| 1 to 3 | 0.7 | 3.15, 3.15 | 6.1, 5.85 | 11.6, 11.95 | 821, 1,615 | 28, 49 |
| 4 (first range) | 0.7 | 3.0 | 4.95 | 19.75 | 782 | 16 |
| 4, 6 and the two special cases | 0.7 | 2.9, 2.95 | 4.55, 4.55 | 6.05, 9.85 | 719, 1,488 | 9, 17 |
| 4 to 6 | 0.7 | 2.9, 2.8 | 4.55, 4.2 | 7.75, 9.85 | 712, 1,395 | 7, 13 |

## What remains

The guess that lost requests caused most runs over 2 s was wrong: 4.3% still take longer. The slowest
traces have three other causes:

- A validator that replays blocks computes every checkpoint in turn before it votes: 19 of them in seed
  44040 (9.85 s). The simulator draws intervals of 2 to 16 blocks and up to 800 ms per checkpoint; the
  default interval is 1,024 blocks.
- With exactly a quorum, many views in a row are nullified (seed 48815, 7.4 s).
- A range is hedged ever more slowly, and four silent peers were asked in a row in seed 55149 (9.35 s).
  The real transport disconnects a silent peer after 3 s; the simulated one does not.
