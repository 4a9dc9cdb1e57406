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

## Details of release 0.5.0

These add to [the manual](../docs/developers/leader-rules.md).

### Flow control

No parameter knows what the links and cores can carry, so each validator measures it. Its **limit** is the [cost](../docs/reference/ledger.md#mempool) of the own
batches that blocks took in about the last 2T, plus 512 KiB / n. At 1 MB/s, that is 1.2 MB.

| Step | Rule |
|---|---|
| Forward | Forwarded batches that wait for a block must fit a **credit**. It is six times the measured cost plus 2 MiB / n, which covers a tenfold step of the load. It falls to the limit while the leader has a backlog, and at a new leader. Before a planned handover, the successor gets that credit too. Any other probable successor gets 512 KiB / n. So does every leader before its first block, if this validator exceeds its limit. |
| Offer | Every T/6, a validator offers the other batches by key, and sends them on request. So it does with a batch above 40 KB and half of the credit. |
| Refuse | A validator is **saturated** once every block for 2T has left more than the limit pending. It then refuses clients above the limit at once, before it verifies. For T/2 after a block leaves less than a quarter pending, it refuses only above the credit. Saturation ends 4T after less than half is pending. A new leader first has 8T to drain the backlog. |

Participants share the credit and the limit. Each may use an equal share, or twice the unused part if that is more. The heaviest therefore stop first.

A participant that submits to many validators causes duplicates. A peer may forward as many duplicate bytes as new ones, plus 8 KB/s. Beyond that, the leader
names the participant, and the peer only offers its batches for 2T. Repeated reports extend that to 8T and 32T.

Offers, requested batches and copies share a budget of 10 MB/s plus twice the chain's rate. `max_payload_bytes_per_s` only caps it.

### Service rule

A batch is **due** a round trip, T/4 and its transmission time after it was sent or offered. A request adds a round trip, and T if it was throttled.
A validator [suspects](../docs/developers/protocol.md#leaders-and-time) the leader if one of three rules is broken. A term ends when a majority does.

| Rule | Purpose | Bound |
|---|---|---|
| Room | No censorship while blocks have room | A block that omits a due batch must lack room for it, by the budget that the [window](../docs/developers/protocol.md#l6-payload) guarantees. |
| Fairness | No censorship by padding, and no low throughput | While a participant has due batches, the leader may fall T/2 behind the **service rate** of 1.3 MB/s. No other participant counts for more than the waiting one. A batch that its holder throttled halves the rate, and one above half of a block lowers it to 0.4 MB/s. |
| Latency | No slow leader | A batch must be final within 4T/3 and one interval, plus the time for which a fair leader can have queued it. The excess fills a bucket of T/3 that leaks 125 ms per second. An overflow lasts for the term. |

The latency rule pauses while own batches exceed their limit, if the chain carries the service rate or narrow links slow the clock twofold.
A new leader first has up to T to receive the backlog, in proportion to the chain's rate.

**Witnesses** let a majority see a batch. A validator copies each own batch of up to 40 KB to twelve random peers that do not suspect the leader, and again after each T of waiting.
Copies take at most 1 MB/s, and stop in an overload. After a verdict, it copies all such batches, and broadcasts the smallest withheld ones.

**The rules' clock** runs slower while delays are not the leader's fault. A faulty leader can imitate a slow network, so only these causes count:

| Cause | Slowdown |
|---|---|
| A [raised T](../docs/developers/leader-rules.md#l7-timeouts) | One more for each 150 ms of excess |
| The batch thread is late, or messages have a **queue delay** | One more for each 37 ms, up to 4 |
| Narrow links: a queue delay while the chain carries little | One more for each 9 ms, up to 12. The service rate stays above half of the chain's rate. |

A validator measures the queue delay by probing 16 random peers. It is the median of their round trips beyond the usual ones. For example, full links
of 20 Mbit/s have about 30 ms, and the clock runs three times slower. The last cause also reduces copies, offers and requests. Any slowdown divides the budget of the room rule.

Governance batches are not judged, nor peers' expiring ones, nor a signer's for 8T after its key is set. A batch that has just become valid is judged T later.
Only each participant's 64 oldest batches are judged, and fairness for the 32 participants that have waited longest.

### Further limits

- A validator sends a paused participant's batches only on request. A participant with a high rate must not submit most of its batches three times.
- Validators of release 0.3.0 ignore reports of duplicates. The end of each pause allows one more burst of them. A faulty
  leader's false reports add T/6 and a round trip to batches, and limit a participant to the rate of offers, [until 2T after its term](bugs/relay-stays-on-its-slow-path.md).
- While validators are late, a censor keeps its term for up to about three times the raised timeout.
- A disk sync of over T/4 can make an honest leader's block omit a due batch.

Faulty validators that withhold their votes can make an honest leader miss the [finalization timeout](../docs/developers/protocol.md#leaders-and-time). In the simulator,
it is enough to fill one voter's link for 480 ms every 2 s, or for all links to lose 1% of their packets under a distant leader.

### Latency under attack

`saltmarsh-sim scenario NAME --faulty-leader --validators N --duration-s D --seed S` at 10,000 transfers/s, on four regions with
100 Mbit/s links. Runs with 151 validators add `--onset-s 2`. In runs of 12 s, the attack's onset sets the p99. Every batch was
acknowledged, and no honest term failed. The rows are of release 0.4.0, except that of `sustained-censor`.

| Scenario | N | D | S | Time under faulty leaders | p99, ms | Maximum, ms |
|---|---|---|---|---|---|---|
| `none` | 151 | 12 | 0 | 0% | 698 | 713 |
| `crash` | 151 | 12 | 0 | 2% | 840 | 1,018 |
| `censor`, with three faulty leaders in a row | 151 | 12 | 0 | 17% | 2,102 | 2,403 |
| `sustained-censor` | 151 | 12 | 0 | 100% | 1,290 | 2,100 |
| `censor-largest` | 151 | 300 | 1 | 40% | 1,313 | 2,180 |
| `slow-censor` | 151 | 180 | 1 | 34% | 1,232 | 2,907 |
| | 13 | 1,800 | 0 | 28% | 1,244 | 3,194 |
| `many-padders` | 151 | 300 | 1 | 39% | 1,269 | 3,885 |
| | 13 | 1,800 | 0 | 43% | 1,326 | 2,863 |
| `padded-largest` | 151 | 130 | 1 | 44% | 1,335 | 2,444 |
| | 16 | 1,800 | 0 | 16% | 1,372 | 3,062 |
