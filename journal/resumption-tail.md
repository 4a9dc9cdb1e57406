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

## What remains

Two of the 8,000 seeds exceed 6.2 s, because requests for bulk data keep the 10 s timeout. A shorter one
would discard partial downloads on a slow link.
