# Mempool under overload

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
| **D. B with at most one halving (chosen)** | 40,000 | 3.3 / 4.0 | 6% | 0.18 | 8.6 |
| D with blocks in submission order only | 40,000 | 2.6 / 3.7 | 1% | 2.45 | 14.6 |
| D with fair sharing after the first batch | 40,000 | 3.5 / 6.9 | 6% | 0.13 | 4.6 |

C was meant to stop a validator with few clients from admitting everything whenever its queue
empties. It lost 17 to 28% of the throughput, probably because refusals continued after the backlog
had drained, and it refused batches at 25,000/s after failed leaders.

The estimate for pure fair sharing was a delay of 35 s for the largest participant. That was wrong:
it measured 6.9 s, with the least traffic. Half a block in submission order was kept for its lower
maximum delay.

## Limits

At six times the capacity (`load_extreme`), no variant had a p99 delay below 8 s. D has 12 s, and
refuses 51% of the small participants' batches, against 69 to 78% for the others. The model has no
client retries, which move a real overload in that direction.

Every change of the tip classifies all entries again, which needs no special case for forks or
snapshots. At a leader it costs the consensus thread 0.08 ms per reference block, but 1.6 to 2.9 ms
to remove 4,000 single-transfer batches.
