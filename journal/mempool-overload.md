# Mempool under overload

[One service rule](service-rule.md) has replaced these rules.

## Problem

There is no gossip, so no validator sees the whole backlog, and each ingress validator forwards its
queue to every new leader. Under overload, delay and traffic must stay bounded and small
participants must get through. Bursts and failed leaders must cause no refusal.

## Signal

Queue length cannot be the signal: one validator may carry all of the load or 0.2% of it. Elapsed
time cannot distinguish overload from failed leaders. The queue age is therefore counted in
transfers executed since the oldest ingress batch arrived.

## Attempts

The `load_overload` scenario of `cargo bench -p saltmarsh-ledger` offers 80,000 transfers/s to a
capacity of 40,000. It is deterministic, with one seed. Delay is from admission to proposal.

| Variant | Executed/s | p99 / max delay (s) | Small: refused | Small: p90 delay (s) | Sends per transfer |
|---|---|---|---|---|---|
| A. The share halves with every 4 blocks of excess age | 40,000 | 2.9 / 6.6 | 26% | 0.16 | 7.7 |
| B. With every 12 blocks | 40,000 | 3.2 / 4.9 | 6% | 0.17 | 8.5 |
| B without the reduced forwarding quota | 40,000 | 3.3 / 3.4 | 6% | 0.17 | 13.4 |
| C. Smoothed age with hysteresis, share proportional to 1/age² | 33,100 | 2.4 / 5.1 | 16% | 0.23 | 5.6 |
| C with 1/age | 28,900 | 2.7 / 6.3 | 14% | 0.28 | 5.5 |
| C with a four times slower decay | 33,400 | 2.6 / 4.3 | 29% | 0.27 | 6.5 |
| D. B with at most one halving | 40,000 | 3.3 / 4.0 | 6% | 0.18 | 8.6 |
| D with blocks in submission order only | 40,000 | 2.6 / 3.7 | 1% | 2.45 | 14.6 |
| D with fair sharing after the first batch | 40,000 | 3.5 / 6.9 | 6% | 0.13 | 4.6 |

C was meant to stop a validator with few clients from admitting everything whenever its queue
empties. It lost 17 to 28% of the throughput, probably because refusals continued after the backlog
had drained, and it refused batches at 25,000/s after failed leaders.

The estimate for pure fair sharing was a delay of 35 s for the largest participant. That was wrong:
it measured 6.9 s, with the least traffic. Half a block in submission order was kept for its lower
maximum delay.

## With client retries

With 151 real validators, D kept its throughput at 60,000 offered transfers/s, but the small
participants' p99 was 3.3 s. The model lacked retries: the SDK takes a refused batch to other validators
until one with a short queue admits it. The queue age then passes the halving point, and half
a share is about what a small participant uses. `load_retries` reproduces this. Its small p99 is over
transfers, from the first submission. `load_extreme` offers six times the capacity.

| Variant | Retries: small refused | Small p99 (s) | p99 delay (s) | Extreme: small p90, p99 delay (s) |
|---|---|---|---|---|
| D | 13% | 2.1 | 12 | 1.7, 12 |
| D, usage decays 8 times slower | 8% | 2.6 | 13 | |
| D, selection by usage plus backlog | 15% | 2.8 | 14 | |
| No halving | 0% | 0.72 | 13 | |
| No halving, selection by usage plus backlog | 0% | 0.27 | 14 | admitted batches expire |
| E. The same, usage decays 2 times slower | 0% | 0.26 | 13 | admitted batches expire |
| E, halving after 24 blocks | 5% | 0.82 | 19 | 2.0, 13 |
| E, halving after 48 blocks | 6% | 0.85 | 17 | 3.4, 16 |
| E, halving after 100 blocks | 0% | 0.26 | 13 | 6.9, 25 |
| **F. E, linear fall to half over 100 blocks (chosen)** | 0% | 0.23 | 22 | 2.1, 17 |
| F, selection by usage and then by backlog | 0% | 0.46 | 23 | 6.7, 16 |

F's cost is a longer wait for the admitted batches of large participants.

Real runs of 12 s. A run at 45,000/s used the
last variant.

| Variant | Offered/s | Acknowledged/s | Small p50, p99 (s) | Generator delay p99 (s) | Other jobs |
|---|---|---|---|---|---|
| D | 60,000 | 35,800 | 0.39, 3.3 | 0.40 | many |
| D | 110,000 | 20,200 | 3.8, 10 | 1.5 | many |
| E, halving after 100 | 55,000 | 15,000 | 1.6, 11 | 1.4 | many |
| E, halving after 100 | 110,000 | 33,700 | 1.4, 8.0 | 1.5 | 10 cores |
| F | 50,000 | 33,400 | 0.28, 2.8 | 0.02 | some |
| F | 100,000 | 37,400 | 0.38, 5.4 | 0.14 | some |
| F | 80,000 | 27,800 | 0.71, 5.7 | 0.43 | not recorded |
| Last variant | 80,000 | 39,600 | 0.27, 2.0 | 0.06 | few |

In the first four rows the generator was starved: a profile gave it half a core, because the kernel
shares CPU time per thread. It now has 32 threads above 40,000 transfers/s.

## Limits of F

**The real runs do not confirm the model's gain in the small participants' p99**, which is still above
3 s at twice the saturation rate. The probable cause is batch size: the model's is exponential, but the
workload's reaches 1,000 transfers, which is several seconds of a fair share and rarely fits into the
rest of a block. The last variant tries such batches earlier. It is worse in the model, and its one
real run had no comparable partner, so it was dropped.

At six times the capacity, no variant had a p99 delay below 8 s, and F refuses 46% of the small
participants' batches.

[Usage ranking](usage-ranking.md) confirms the cause and replaces F.

Every change of the tip classifies all entries again, which needs no special case for forks or
snapshots. At a leader it costs the consensus thread 0.08 ms per reference block, but 1.6 to 2.9 ms
to remove 4,000 single-transfer batches.
