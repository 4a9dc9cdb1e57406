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
| **Eight trials, and each acceptance earns eight; after a decline as in the second row** | 231 | 536 | |

Every rule that let a whole queue move on one piece of evidence was sometimes wrong. The chosen one asks first.
`crates/saltmarsh-dispatch/src/moves.rs` has it. The losers' code was not kept.

Refusing sooner was rejected on paper. The queue would have to be cut 0.2 s after the load rises, when an overload looks like any tenfold step.

## Open

- With batches of 40 transfers, the refusal p99 is still 5,047 ms. Small batches of a heavy participant are timely, and so earn moves.
- The smallest quarter's p99 is 1,581 ms with singles and 2,391 in batches. Both runs include a change of leader at the start of the overload.
- A faulty primary that delivers a few batches and declines others keeps a backlog until 3 s after the last decline, unless newer batches earn its moves. No test has that.
