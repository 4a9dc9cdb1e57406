# Usage ranking under overload

[One service rule](service-rule.md) has replaced these rules.

## Problem

At 95,000 offered transfers/s, the small participants' p99 was 3.1 to 3.5 s, although their p50 was
0.3 s. In one history, 4,564 of their 55,671 transfers took more than 1 s. Of those, 3,634 were in four
batches of 789 to 1,000 transfers, and only 325 had ever been refused.

- The rank was usage plus backlog, so a large batch ranked behind all small ones and no longer fitted.
  It waited for its turn in submission order.
- Half of each block went in submission order, mostly to the largest participants. A fair share of
  the other half is about what a small participant sends.

The load model missed this because its batch sizes were exponential. With the workload's log-normal
sizes, it gives the old code a small p99 of 5.1 s.

## Attempts in the model

90,000 transfers/s for 20 s, with retries. Each value is one seed. "Oldest" is the number of transfers
per block in submission order, and "burst" is added to the admitted share.

| Variant | Small p99 (s) | p99 delay of all (s) | Sends per transfer |
|---|---|---|---|
| Old | 5.1 | 17 | 16.5 |
| Round robin, then usage without backlog | 2.0 | 15 | 19.5 |
| A. Rank by usage plus earlier waiting transfers | 3.2 | 6.0 | 22.7 |
| B. A, oldest 1,000 | 2.6 | 21 | 11.3 |
| B, the last quarter in submission order too | 1.8 | 15 | 20.1 |
| C. B, usage decays four times slower | 1.3 | 20 | 11.2 |
| C, burst 1,000 | 1.1 | 25 | 20.6 |
| D. The same, retry delay 1.6 s instead of 0.4 s | 1.7, 1.8, 1.6 | 18-19 | 20-21 |
| D, half the share, burst 2,000 | 2.1, 3.7, 3.4 | 10-15 | 23-28 |
| E. D, and forwarding by rank | 0.95, 0.21 | 17 | 19-20 |
| E, oldest 2,000 | 3.6, 4.0 | 6-10 | 15-17 |
| E, no burst | 1.7, 0.91 | 15 | 16.5 |
| F. E, burst 2,000 | 0.25, 0.17, 0.23 | 12-13 | 15 |
| G. F, oldest 500 | 0.14 (three seeds) | 14-16 | 15 |
| G, forwarding by rank only within the share | 0.14 (three seeds) | 14-17; maximum 28 | 10 |
| H. G, half the forwarding quota | 0.14 (three seeds) | 15-16 | 12 |

The guess that a burst allowance would suffice was wrong. It admits so many batches with priority that
a small participant's batch queues among them, until the ingress validator forwards by rank too.
The longer retry delay in D reduced refusals from 375,000 to 168,000.

H was built (`438a243`), with four changes:

- At six times the capacity, G let admitted batches expire. The share now falls with the queue age
  without a lower bound. A quadratic fall was no better than a hyperbolic one.
- Usage decays only twice as slowly as before, which was as good and forgets sooner.
- Up to four waiting blocks, half a block still goes in submission order, as after a failed leader.
- Refusals start at an age of 14 blocks, not 12: `load_burst_outage` refused three batches.

## Real runs

151 validators on an idle 32-core machine, 12 s, old and new alternately. The new version still had
the threshold of 12 blocks.

| | Offered/s | Acknowledged/s | Small p99 (s) | p99 of all (s) | Refusals, thousands |
|---|---|---|---|---|---|
| Old | 50,000 | 41,000, 47,900, 50,100 | 1.9, 0.30, 0.32 | 5.4, 1.1, 0.41 | 24, 0.1, 0 |
| New | 50,000 | 46,300, 50,000, 47,900 | 0.33, 0.36, 0.31 | 3.8, 0.42, 1.9 | 9, 0, 6 |
| Old | 95,000 | 40,000, 44,300, 44,000 | 3.8, 3.7, 3.6 | 12 | 264, 230, 242 |
| New | 95,000 | 43,100, 45,700, 47,500 | 0.85, 0.38, 0.33 | 12 | 119, 111, 106 |

One pair on a machine whose host was contended was worse: 35,400/s and 5.2 s for the old version,
29,800/s and 3.5 s for the new one. Its slowest batches were those of a participant that sent 1,342
transfers in the first 1.4 s, which exceeds a fair share of that capacity for several seconds.

## Cost

Admitted batches of large participants wait longer. In the model without retries, the p99 delay rises
from 3.5 to 8.0 s at twice the capacity, so the bound in `bounds_delay_and_traffic_at_twice_the_saturation_rate`
went from 5 to 9.5 s; its bounds for small participants became stricter. At six times the capacity it
rises from 17 to 47 s, near the 60 s validity of a batch, and the small p99 from 9.9 to 11.9 s.

## Decision

Removed again, with the test's bound of 5 s restored. Small participants get through either way, and
ranking by usage doubles the delay of the batches that carry most of the money. It would suit a network
that values small members' latency above that, once it also bounds the delay of admitted batches.
