# Pipelined proposals

## Problem

With `block_interval_ms = 100` and 151 validators in four regions, acknowledgements took 324 ms at p50
and 508 ms at p99, against a goal of 450 ms. A leader waited for its parent to complete, which takes
two hops: 135 ms on average and up to 220 ms. The interval was never reached.

## Decision

A leader sends its whole block to the next leader, which sends the child one view early and unsigned
(rules O1 to O5 of release 0.1.0). The gap between proposals becomes the larger of
the interval and one hop between two leaders.

Per block, this costs one more copy of the payload, a second copy of each recipient's shard from the
leader, and more forwarded copies of each batch. The signed proposal repeats the shard so that V1 and
its retransmission need no second form.

## Estimates

These come from the simulator's `wan_latency` example, not from machines: 38 validators, 8,000 batches
at uniformly drawn validators, and 5 to 15 ms added to each message for processing. That gives a
slightly faster median and a slower tail than the measurement above. Times are in ms.

| Setting | Without: p50, p99, per block | With: p50, p99, per block |
|---|---|---|
| Interval 100, three seeds | 313-314, 548-566, 125-126 | 305-307, 425-429, 102-103 |
| 76 validators | 313, 540, 125 | 305, 427, 102 |
| 5 ms of processing on average | 287, 491, 116 | 280, 399, 101 |
| 15 ms of processing on average | 343, 589, 136 | 328, 454, 103 |
| Interval 50 | 314, 615, 124 | 317, 441, 81 |
| Interval 150 | 324, 473, 151 | 323, 458, 149 |
| Interval 400 | 451, 693, 398 | the same messages at the same times |

The diagnosis was only partly right: most of the tail came from forwarding. With short views, a batch
from a distant region reached both of its target leaders after they had proposed. Each change by itself,
as p99 at an interval of 100 ms:

| Forward targets | 2 | 3 | 4 |
|---|---|---|---|
| Without early proposals | 566 | 454 | 455 |
| With them, from the first view without a proposal | 520 | 425 | 425 |

## Options not built

- **Signing the early proposal.** A vote above the current view breaks S3, and with it R4's bound on
  forgotten votes.
- **More than one view ahead.** The leader would need uncertified ancestors that nobody hands to it,
  and proposals would queue ahead of the votes. One view already reaches 102 ms per block. At an
  interval of 50 ms the votes are the limit, and latency rises although blocks are more frequent.
- **Replacing the early proposal at once after a nullification.** This was the first design. A faulty
  leader can have its view nullified and give the last notarize votes to only some validators. They
  vote for the early proposal, the others for the replacement, and an honest leader's view times out.
  A second notarize vote would solve that, but changes S1. O3 and O4 instead stop further early votes
  and wait T / 2 for the parent. That delays the next block by T / 2 whenever a view fails after its
  handoff, and is not sufficient if the repair takes longer.

## Checks

The models are unchanged. In the voting model every leader equivocates, which includes a replaced early
proposal. The repair model has one block per view and no timers, so it does not cover O4; scripted
tests and the simulator do. The simulator gained an interval of 50 ms, unsigned Byzantine proposals and
forged handoffs. 40,000 seeds pass. Of the first 20,000, 8,861 have an honest early proposal and 1,982
a replaced one. The simulator checks safety and progress, not that each honest leader's view succeeds.

## On the real WAN

The simulator has no TCP, and its estimate was wrong. One 20 to 25 s run per row:

| Version | Blocks/s | p99, ms |
|---|---|---|
| No pipelining, drifted clocks | not recorded | 508 |
| Pipelining, drifted clocks (three runs) | 7.7 to 8.2 | 540 to 582 |
| Clocks aligned, with BBR and with CUBIC | 8.6, 8.6 | 546, 494 |
| Transfers without references, so payloads of about 26 KB | 9.8 | 419 |

Most blocks were 100 ms apart, but some took 210 to 300 ms, and smaller payloads removed those. The
consensus connections showed a receive window of 57 KB: they carry only votes, so the kernel never
grows it, and a larger handoff waited a round trip. Commit `9054747` starts every connection with
384 KiB.
