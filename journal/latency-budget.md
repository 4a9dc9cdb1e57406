# One latency budget, and witnesses instead of relays

## Problem

Under the [first service rule](service-rule.md), the tolerances for inclusion and finality added up, and sharing started
only after a verdict. All figures are single runs of `saltmarsh-sim scenario` of 3 to 60 s, on intermediate builds of this change.

## Result, 151 validators, 12 s

| | p99 before, ms | After | KB/s before | After |
|---|---|---|---|---|
| `none` | 701 | 698 | 1,212 | 1,087 |
| `crash` | 876 | 824 | 1,010 | 936 |
| `censor`, three faulty leaders | 2,170 | 2,184 | 1,726 | 1,365 |
| `slow-censor`, tuned again | 1,611 | 1,265 | 1,651 | 1,612 |
| The same, with no proposal for half of the honest validators | | 1,427 | | 1,723 |
| `sustained-censor`, before the rule for heavy load | 2,145 | 1,273 | 2,776 | 2,203 |

## What failed

| Attempt | Result | Replacement |
|---|---|---|
| An exceeded budget is suspected for 4T | `censor-largest`, 31 validators, 40 s: 1,663 | For the whole term: 1,282 |
| Witnesses at any load | Overload, 13 validators: 17% less throughput | None under heavy load |
| Under heavy load, witnesses only until the block after a verdict | `sustained-censor`, 31, 10 s: 2,019 | Until the leader changes: 1,964, so this was not the cause. Over 20 s it is 1,303, which points to the onset. |
| A saved deficit pays for any number of batches | In overload, a new leader served its largest participants nothing for 600 ms, and up to nine honest terms failed. Handover bursts were a wrong guess: a slow start and a smaller window left one failure. | It pays for one batch: none |
| Start-time fair selection | Up to 14 honest terms failed | |
| Forwarding idle participants' batches beyond the window | No consistent gain | |
| A payload window that allows for the leader's distance | Small participants' p99: 1,768 to 1,384 with batches, but 1,559 to 1,961 with single transfers | |

## Heuristics, each disabled alone (13 or 31 validators)

| Heuristic | Without it | |
|---|---|---|
| A new leader's backlog is due at once | p99 equal in five runs, 4% higher with 2 s terms; one failed term fewer at 20 Mbit/s | Deleted |
| Separate backlogs for own batches | Equal | Deleted |
| Time for sending a block | 13 failed terms at 20 Mbit/s | Kept |
| Delivery to the successor | `crash`: p99 12% higher | Kept |
| Sharing interval | Up to 6% more CPU time | Kept |
| Early broadcast, immediate and reserved offers, random release, grants, own fraction, forwarding window | p99 within about 3% | Kept: they address 151 validators, large batches or lone batches, which these runs did not measure |

## Bytes under collusion

`unpaced-blocks` sent about 110 bytes per executed transfer, against 114 without faults, so its factor of 12 is carried load.
The limit of 1.5 conflicts with a capacity of 60,000 transfers/s. At that rate the largest of 200 Zipf participants sends 10,200/s,
so one colluder that does the same doubles the reference load. Fair shares carry the largest honest participant's 1,700/s beside ten
flooders only at 27,000/s. A quota per participant would also slow payment files. The load is therefore carried, up to a ceiling: by calculation,
20 full blocks/s with 151 validators instead of 50.

## Open defects

- `censor-largest`: p99 1,992 at 151 validators over 20 s. No run of 30 minutes was made.
- `sustained-censor` with ten padders, 31 validators: p99 up to 2,539, maximum 28 s. Not traced. The simulated clients also sign as the colluding
  participants, which may explain the maximum, and the unacknowledged batches of `demand-flood`.
- The ceiling, and 60,000 transfers/s under it, were not run with 151 validators. No test bounds the bytes of each attack.
- At 13 validators and 500 transfers/s, `expired-batches` costs 6.9 and `request-flood` 3.1 times the bytes of `crash`, with no added load.
- Small participants' p99 is 1.7 to 2.0 s in 3 s of deep overload that begins under a distant leader, and 0.6 to 0.9 s under a near one.
- Witnesses cost each validator about 20 received messages per second, as the sample did.
