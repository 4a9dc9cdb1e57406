# A term limit against leaders that imitate narrow links

The [queue delay](queue-delay.md) has replaced this rule.

## Problem

The [service rule](flow-control.md) had learned to tolerate narrow links. By calculation, a faulty leader could then hold the load to 70 KB/s for its whole term. No adversary tested that.

Three new attacks do. Their blocks are fair and look full, but carry only `--throttled-kb-per-s`. The load is 10,000 transfers/s, or about 420 KB/s.
All runs are `saltmarsh-sim scenario` with `--validators 13 --protocol-version 3 --faulty-leader --duration-s 20 --onset-s 3`, one per value, unless stated. Values are p99 and maximum in ms.

| Rule | `throttle`, 350 | `late-throttle`, 350 | `padded-throttle`, 500 | `padded-throttle`, 1,000 |
|---|---|---|---|---|
| The fixed rate of release 0.4.0 (1a87d666) | 740; 1,224 | 991; 1,445 | 739; 1,367 | 863; 1,357 |
| One window per time to finality | 6,423; 7,323 | 6,735; 7,609 | 18,102; 18,746 | 4,554; 4,867 |
| At least the highest rate that the chain has carried | 2,403; 2,974 | 6,775; 7,623 | 18,102; 18,663 | 4,554; 4,867 |
| The term limit | 1,284; 2,059 | 1,969; 2,726 | 1,717; 2,602 | 1,189; 1,947 |
| **And the full rate in the latency rule** | 1,119; 2,038 | 1,407; 2,080 | 1,418; 2,320 | 1,189; 1,947 |

In the second row, the leader kept its term, and the latency grew until the run ended. With 500 KB/s, 375 batches were never acknowledged.

## Why a term limit

A voter cannot tell narrow links from their imitation within one term. But a faulty minority cannot make most leaders look slow. So each leader must reach the full rate or leave,
and an honest one leaves with a last block, which is no failure. A run of such terms is evidence of narrow links, and buys longer terms.

The last row also lowered `censor-largest` from 1,526 to 1,285. `slow-censor` stayed at 1,444. With the fixed rate, they had 860 and 1,161.

## Cost

An overload on 20 Mbit/s now has handovers. The load is 40,000 transfers/s for 15 to 20 s, with three seeds.

| Variant | Goodput | Failed honest terms |
|---|---|---|
| No term limit (two seeds, one for 30 s) | 18,300 to 20,700 | 0, 0 |
| The lag doubles per slow term, and the leader measures its own lag (the same runs) | 11,500 to 16,400 | 0, 4 |
| It grows fourfold, and the leader measures the duration of its backlog | 17,300 to 19,000 | 0, 1, 1 |
| **And backlogged validators forward little before a leader's first block** | 17,400 to 19,300 | 0, 0, 0 |

On 8 Mbit/s, both variants collapse for some seeds. At 14,000 transfers/s for 20 s, goodput was 2,300 to 7,200 without the limit and 1,400 to 6,400 with it. There, 2 to 19 honest terms failed, mostly by the proposal timeout.

A twofold overload on 100 Mbit/s failed no term under protocol version 5. Goodput was 103,900 of 220,000 transfers/s in 8 s, and 6,400 of 9,000 singles/s in 10 s.

## Wrong guesses

- **History as evidence.** The highest carried rate is only a little above the load, so padders and late finality defeat it.
- **The leader's own lag.** It selects by chain-wide usage, so one participant can lag by the whole duration of a backlog while the total lags by a third. Its last block then came after the verdicts.
- **Every short term as evidence.** A distant leader's term is short too, and gave the next leader four times the tolerance.
- **A full rate of 0.87 MB/s** spares 20 Mbit/s most handovers, but `padded-throttle` at 1,000 KB/s keeps its term.
- **For 8 Mbit/s:** a lower rate of requested batches, and a quarter less assumed room, gained nothing beyond the differences between seeds.
- **Late finalize votes** do not delay finality beyond the slowest honest vote, because a leader's nullify vote keeps no validator from finalizing. `late-throttle` delays its proposals instead.

## Open

Consecutive faulty leaders produce slow terms too. With `--duration-s 90 --term-duration-ms 10000`, `padded-throttle` at 500 KB/s and seed 1 had 11,619; 16,035, against 1,042; 3,052 with the fixed rate.
`throttle` with seed 2 had 2,999; 5,901, against 731; 1,168. Only a measurement of a validator's own link could close that gap.

Thirty padders at 1,600 KB/s delay the largest participant by 13 s, as they did with the fixed rate.

With 151 validators, `late-throttle` with `--duration-s 8 --onset-s 2` met four faulty leaders, and had 3,838; 4,202, against 3,816; 4,261 with the fixed rate.

Seven real processes with 8,000 singles/s on 100 Mbit/s lost one honest term in two of three runs, on a shared machine. The second had a trace: the fairness rule fired at the overload's onset, and the term limit did not.
In two of those runs, the median batch that was refused learned that within 0.1 s, and a quarter after 0.4 s or more. Most of the latter were submitted in the overload's first 8 s.
They were probably admitted first, and refused on a later attempt.

## A test that passed by its schedule

`censor-largest` under version 4 was an expected failure in release 0.4.0. It passed with these rules, and became an ordinary test.
Later changes to the clients and the proposals shifted its schedule, and its p99 became 1,528 ms against the bound of 1,500. Another seed with 16 validators has 3,128.
So the defect was never fixed, and the test is an expected failure again.
