# Moving batches in an overload

## Problem

In an overload, a batch's first refusal came after a p99 of 3 to 12 s, although validators refuse on arrival. The simulator shows the same with real dispatchers.

A validator accepts everything until it has been behind for 2T. The heaviest participant's share of that takes over 10 s to drain at its fair rate.
Its newer batches wait in shorter queues at other validators, so they overtake. The client took that for a validator that drops batches, and moved the whole queue.
The late refusals were those of such moves. The accepted moves were duplicates.

## Options

13 simulated validators on 100 Mbit/s, one seed. Goodput was 5,880 to 5,980/s in every row. A late refusal is a batch's first, after over 470 ms.

```sh
saltmarsh-sim scenario none --batch-size 1 --sdk-clients 200 --client-per-participant --low-load-s 1 --validators 13 --transfers-per-s 12000 --peak-end-s 11 --duration-s 20
```

| Moves | Refusal p99, ms | Late refusals | Fault |
|---|---|---|---|
| Unlimited, as before, with `--duration-s 36` | 11,344 | | |
| After a decline, only timely deliveries earn them | 220 | | A primary that drops and then declines delays batches by 3.7 s |
| The same, and a moved batch earns too | 14,187 | 1,983 | It was the oldest of its queue, so it executes soon anyway |
| Free again after 0.8 s without a delivery | 8,443 | 10,243 | The leader serves a participant's validators in bursts |
| Free if nothing was delivered since the batch arrived | 1,825 | 1,076 | A client that nobody has declined yet still moves hundreds at once |
| That, 200 ms after a hedge | 5,246 | 2,299 | |
| Eight trials, and each acceptance earns eight; after a decline as in the second row | 231 | 536 | 1,100 ms after the changes below |
| **The same with four** | 220 | 331 | |

Every rule that let a whole queue move on one piece of evidence was sometimes wrong. The chosen one asks first.
`crates/saltmarsh-dispatch/src/moves.rs` has it. The losers' code was not kept.

Refusing sooner was rejected on paper. The queue would have to be cut 0.2 s after the load rises, when an overload looks like any tenfold step.

## Draining a backlog

After a failure of 151 real validators, the last clients drained at 5,000 to 10,000/s on an idle chain, in a sawtooth of about a second. Two limits held each other down.
The retries doubled until a whole round was declined, and then restarted from eight. Those rounds kept the validator saturated, so it admitted only what it had recently carried.

Three simulated clients had a backlog from 13 s of CPU contention. The table has the longest latency in the second after it, and the requests per batch of the overload above.
The simulator accepts a batch at once, while a stream confirms every 100 ms, so it understates the sawtooth.

| Variant | Latency, ms | Requests per batch |
|---|---|---|
| Before | 3,665 | 1.85 |
| **A saturated validator admits its whole credit after a block has drained it** | 3,381 | |
| Each execution earns a retry | 2,537 | |
| Both | 2,387 | 2.19 |
| Both, but only a retry's execution | 2,346 | 2.00 |
| **Both, but only a retry's timely execution** | 3,297 | 1.80 |

The last row adds no request to an overload. It gains where the chain is idle: with validators that decline twice a second, a dispatcher delivers 1,078 instead of 152 batches in 4 s.

## Copies after an overload

The rule for moves also excluded a backup from copies, for 3 s after its last decline. An idle client's next batch then had no protection against a primary that drops it.
The SDK's test of resumed copies failed in 38 of 100 runs before the changes for draining, and in none of 100 after them. A scripted dispatcher still sent no copy.

| A recent decline prevents a copy | Result |
|---|---|
| Never | In the last test of the previous section, 375 instead of 1,078 batches are delivered. |
| **While the client has declined or late batches** | That test passes, and the first batch after the backlog is copied. |

## Real processes

No run met the targets, and only one was valid. Each had 13 emulated validators and 8 s of overload, at commit a2c12eb5, before the changes for draining.
The machine's cores waited for 13 to 14% of their time, and the batches already had a growing backlog at a quarter of the peak.

| Links, offered/s | Goodput/s | Refusal p50; p99, ms | Smallest quarter's p99 | Failed terms | Generator delay p99 |
|---|---|---|---|---|---|
| 100 Mbit/s, 11,000 singles | 4,074 | 9; 735 | 1,852 | 2 | 4 |
| 1 Gbit/s, 70,000 singles | 12,221 | 5,646; 12,575 | 7,603 | 4 | 3,229 |
| 1 Gbit/s, 1,200,000 in batches | 153,608 | 2,898; 23,826 | 8,424 | 0 | 1,007 |

## Open

- With the later [queue delay](queue-delay.md), three seeds have a refusal p99 of 220, 220 and 1,989 ms, and the smallest quarter's p99 is 1,491, 1,417 and 874.
  In the last, one client had 563 moves refused at one validator within a second.
- With batches of 40 transfers, the refusal p99 is still 5,047 ms. Small batches of a heavy participant are timely, and so earn moves.
- In those batches, the smallest quarter's p99 was 2,391 ms, with a change of leader at the start of the overload.
- A faulty primary that delivers a few batches and declines others keeps a backlog until 3 s after the last decline, unless newer batches earn its moves. No test has that.
