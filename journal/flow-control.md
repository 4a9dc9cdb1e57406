# Flow control and the service rule without an assumed capacity

## Problem

Forwarding rates, refusals and the expected service derived from `max_payload_bytes_per_s` (C). A network that lacked C replaced honest leaders, and each new leader got the
whole backlog. The mempool and the relay also scanned that backlog several times per block. At 150,000 singles/s, those scans took about 45% of all CPU time, and goodput was 11,000/s.

All runs below are `saltmarsh-sim scenario` with 13 validators and 100 Mbit/s, one per value, unless stated. Attacks add `--faulty-leader --duration-s 20 --onset-s 3`.
The leader's window and timeouts changed at the same time, so only values within one table are comparable.

## Work per batch

The roofline at the leader is a verification (1.2 µs), decoding and one hash table entry.

- The mempool changes only the entries of a block's own batches. It scans only after a fork, a key change or an expiry, or while it holds a governance batch.
- Selection merges one cursor per participant in a heap, and stops when the block is full.
- The relay follows a log of changes. It offers and judges only each participant's 64 oldest batches.
- The first version kept each pending batch in three B-trees. That took about 5 of the leader's 12 µs per single on a shared machine. Contiguous slots replaced them, and only a
  leader under contention indexes them by participant.

## Flow control

The credit and the ingress limit both follow the cost that blocks took from this validator in 2T. A credit of only that cost doubles once per round trip, which by calculation takes
3 s from 3.5 KB to 4 MB/s. So the credit is six times as large until a block omits a due batch.

With 151 validators on real machines, one failed term then caused 18,000 refusals although the links had room. A new leader therefore has 8T before its backlog counts. That was not run there again.

Refusals by a batch's age were rejected on paper: refused batches return every 400 ms, so each opening would admit the whole excess. The limit is an amount instead.

Credits for duplicates per participant became one counter per peer. The halved rate after failed terms, and the rule against successors under heavy load, were deleted. Only the test of the halved rate itself needed them.

## Witnesses

A censor that serves three validators makes the others depend on their copies. Lower rates were a wrong guess. Values are p99 and maximum in ms.

| Witnessed bytes | `sustained-censor` | `censor-largest` |
|---|---|---|
| Release 0.4.0: 200 KB/s | 1,135; 2,447 | 860; 1,647 |
| 17 KB/s | 4,872; 5,815 | 2,003; 2,194 |
| 66 KB/s, with 97 KB/s admitted per peer | 22,491; 24,007 | 1,920; 2,028 |
| 80 KB/s, more after a verdict | 1,145; 2,908 | 1,668; 1,856 |
| **200 KB/s, more after a verdict** | 1,116; 2,913 | 747; 1,623 |

So copies keep a constant 1 MB/s, and stop in an overload. The budget that bounds faulty peers is a constant too.

## The required rate

| Window per time to finality | Ten padders: maximum | Twenty padders: maximum | Failed honest terms, overload on 50 Mbit/s |
|---|---|---|---|
| 512 KiB | 2,591 | 29,356 | 1 |
| 334 KiB | 5,229 | | |
| 256 KiB, with 80 KB/s witnessed | 26,104 | | 0, with other copies |
| **256 KiB, and further witnesses after each T** | 2,284 | 2,747 | 0 |

The starved batches had reached no validator that the censor served, and only a verdict caused more copies. A high rate had merely made that verdict come sooner.

## Narrow links

Once the window could shrink to 160 KiB, all three rules misfired on 8 and 20 Mbit/s. A voter does not see the leader's upload, so its own window was 2.2 to 2.6 times the leader's.
Dividing the rate by 1.5 or 2 still failed 11 to 16 terms. An honest leader on such links is indistinguishable from one that imitates them.

| Evidence that slows the rules' clock | 20 Mbit/s: failed terms; goodput | 8 Mbit/s | p99 of `slow-censor`; `padded-largest` |
|---|---|---|---|
| None | 13; 3,700 to 4,800 | 15 to 18; 700 to 1,400 | |
| **An own backlog behind a small window** | 0; 17,900 to 18,100 | 0 to 11; 2,100 to 7,100 | 1,448; 1,034 |
| That, or finality slower than 2T/3 | 0; 18,300 to 19,200 | 0; 6,900 to 7,700 | 4,265; 3,431 |

The overloads are 40,000 and 14,000 transfers/s for 15 s, with two to four seeds. The last variant fixes 8 Mbit/s, but a censor can produce its evidence at any load, so it lost. Its code was not kept.
Copies in proportion to the chain's rate raised `censor-largest` from 1,526 to 2,453 ms, and a quarter of the peers' budget gained 8% on 8 Mbit/s. Neither was kept.

**Cost.** With 13 validators the guaranteed window is usually 80 KiB, so the first rule rarely applies at 10,000 transfers/s. `censor-largest` rose from 860 to 1,526 ms, `slow-censor` from 1,161 to 1,448,
and the maximum of `censor-participants` is 2.1 s instead of about 1 s.

With 151 validators and `--duration-s 12 --onset-s 2`, nothing got worse:

| p99; maximum | `sustained-censor` | `slow-censor` | `censor-largest` |
|---|---|---|---|
| Before | 1,290; 2,390 | 1,381; 3,146 | 1,695; 1,718 |
| After | 1,290; 2,100 | 1,333; 2,189 | 1,413; 1,692 |

The [term limit](term-limit.md) later bounded the imitation of a slow network.

**Not built.** A validator's own send queue would be evidence that no leader can forge.

## Goodput

"Carried" is a rate with a p99 below 1,500 ms, unless stated. Refused batches return every 400 ms. No honest term failed.

| Links, batches | Carried | Offered | Goodput | Smallest quarter's p99 |
|---|---|---|---|---|
| 100 Mbit/s, 40 transfers | 110,000, with a p99 of 8,330 | 220,000 | 111,200 | 1,264 |
| 100 Mbit/s, singles | 4,500 | 9,000 | 6,700 | 984 |
| 20 Mbit/s, 40 transfers | 16,000 | 38,000 | 19,500 | 2,454 |

At 19,000 on 20 Mbit/s, two terms failed: the rules fire before so slight an overload shows in the validators' own backlogs.

## Real processes

Seven validators on emulated links of 100 Mbit/s got 8,000 singles/s for 15 s, on a shared machine, with one run per row. The links dropped packets from full queues, which the simulator does not model,
and finality took up to 1.3 s although the window was large.

| The rules' clock slows with an own backlog | Failed honest terms | Goodput | Normal latency after the overload |
|---|---|---|---|
| Behind a small window | 8 | 4,554 | 13 s |
| Also while the chain carries over 1.7 MB/s | 1, by the latency rule for the heaviest participant | 5,499 | 10 s |
| **And the latency rule pauses** | 0 | 5,506 | 8 s |

In the last run, the smallest quarter's p99 was 1,666 ms. A batch's first refusal came after a p99 of 5.4 s, and the cause of that was not traced: the validator itself refuses at once.
The leader's batch thread took 18 µs per single at this low rate, and the others' 6. The attacks with 151 validators above were run before these two changes.
