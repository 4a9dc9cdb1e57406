# Substitutes for failed leaders

## Problem

The WAN `outage` workload met its p99 target of 1,100 ms on the first three leader schedules (828 to
936 ms). That was luck. Five further schedules gave 786, 810, 882, 1,127 and 1,441 ms.

With 50 validators down, every vote is needed, so skipping a view takes the longest link, about 120 ms.
Two skips fit into the block interval. In the worst run, consecutive blocks were 561, 204, 604 and 700 ms
apart. A block holds only 400 ms of the load, so the excess of each long gap added up to a backlog.

The first guess was wrong: slow runs at an MTU of 1,500 were blamed on
[catch-up traffic](catch-up-pacing.md) alone, although one of them had this cause.

## Options

| Design | Assessment |
|---|---|
| A schedule that alternates between ranges of IDs | Not built. It helps only when adjacent IDs fail, as in the workload. |
| Nullify a run of failed leaders in one hop | Not built. Votes above the current view change the recovery bound of R4, on which safety depends. |
| Remove failed leaders from the schedule on chain | Not built. It needs agreement on who has failed, which f validators could abuse. |
| **The next live leader proposes in the failed leader's view** | Built (`149170b`, `efebe6e`). Safety does not depend on who proposes, and no format changes. |

## Results

WAN `outage`. Schedules 1 to 3 ran alternately on one set of machines; schedule 4 ran on another set,
20 minutes apart. Each pair had the same traffic.

| Schedule | p99, ms | Maximum, ms | Longest finality gap, ms | Verifications per block | Sent per block, KB |
|---|---|---|---|---|---|
| 1 | 810 → 779 | 1,216 → 883 | 840 → 504 | 225 → 201 | 472 → 460 |
| 2 | 1,127 → 785 | 1,470 → 865 | 905 → 507 | 222 → 200 | 479 → 457 |
| 3 | 882 → 796 | 1,079 → 932 | 735 → 525 | 225 → 200 | 482 → 458 |
| 4 | 1,441 → 782 | 1,748 → 914 | 699 → 504 | 234 → 200 | 483 → 459 |
| 4, paused instead of killed | 1,585 → 786 | 2,053 → 1,052 | 1,156 → 450 | 235 → 200 | 499 → 466 |

## Cost

- A faulty validator that appears live can make the views of the failed leaders before it time out too.
  The local `byzantine` p99 went from 1,586, 1,054 and 1,489 ms to 4,692, 1,827 and 1,673 ms. These runs
  did not alternate, and the 4,692 had a heavily contended host, so the size of this cost is uncertain.
- A leader that returns during its view can compete with its substitute. Voters then nullify at once.

The first version had no limit on views without a finalization. A review showed that competing
proposals could then nullify views without bound and without backoff, so substitution stops after 16.
