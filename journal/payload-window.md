# A payload window that assumes no capacity

## Problem

The window had a minimum of 512 KiB, held two blocks, and grew by at most 1.4 per round trip. Late votes tripled the payload's cost for 30 s.
That was too much for a link of 8 Mbit/s, and too little for one of 1 Gbit/s.

## Roofline

The leader sends (n − 1) / k times the payload, which is 2.4 with 13 validators. So 8 Mbit/s carry about 8,800 transfers/s in batches of 40, and 20 Mbit/s about 22,600.
A block of 256 KiB takes 0.6 s to leave a leader with 8 Mbit/s, but its proposal may be only 150 ms late.

On fast links, a block is sent, forwarded and executed in turn. With two blocks per window, each stage idles for most of the time.

## Changes

Simulator, 13 validators in four regions, one seed each.

| Change | Case | Before | After |
|---|---|---|---|
| No penalty for late votes; four blocks per window; growth by the delay beyond the round trip | 8,000 singles/s with stale votes, p99 | 7,374 ms | 646 ms |
| The window starts at 160 KiB, and a new leader halves it | 4,000/s on 8 Mbit/s, p99 | 19,603 ms | 1,376 ms |
| A target delay of 3T / 4 instead of T / 2, with short subscriptions | 15,000/s on 20 Mbit/s, p99 | 15,503 ms | 1,240 ms |
| The target alone | the same | 15,503 ms | 18,353 ms |
| A term's first block takes a quarter of the window | 4,000/s on 8 Mbit/s: votes to end a term for a late proposal | 41 | 3 |

With the service rule's verdicts ignored, the first three changes and the relay's flow control carried an overload without a failed term:
5,900 transfers/s on 8 Mbit/s, and 19,100 on 20 Mbit/s.

Protocol version 5 sets W to 16. Any formula in bytes and delay gave at least that, so the window alone now limits the pipeline.
A validator that has lost its disk waits for up to eleven more blocks before it serves.

With four blocks per window, a backlog on 100 Mbit/s links drained in blocks of 500 KB, and new batches took up to 1,061 ms. With six, they took 1,045 ms. A window now holds eight,
but no block is limited to less than 2.5 times its votes while half of the window allows that.

On real processes, a new leader then overshot: with 7 validators at 300,000 transfers/s and two killed, three further terms failed. The links were idle,
so the likely cause is TCP's own window. A leader now at most doubles its load per round trip, and voters also wait for blocks above 512 KiB. In one later run no further term failed,
but that run was void, because the shared machine was 94% busy.

## Shard subscriptions

Late shards looked withheld, and a second shortage subscribed to every peer for a minute. That raised each voter's upload from 1.4 to 2.4 times the payload, in an overload.
31 validators at 10,000 transfers/s:

| An added subscription lasts | `withhold-votes`, p99 | `silent-leader`, KB/s per validator |
|---|---|---|
| A minute, also after a failed term | 824 ms | 841 |
| 2 s | 893 ms | 684 |
| 10 s | 839 ms | 684 |

The chosen rule has neither cost. An addition lasts for 2 s, and until the replaced peer sends a shard again. A peer that was only late has done so by then.

## Wrong guesses

- **Voters would measure what the leader measures.** They miss the leader's upload, so their windows were up to three times too large on narrow links. Every validator therefore halves its window with each term.
- **The service rule could expect just the smallest window.** With 160 KiB instead of 512, a leader with ten padders starved a participant for 59 s.
- **A fixed target delay suits a starved machine.** The window then shrank for lateness that everyone had, and the service rule suspected the leader.
- **Fourfold growth suffices for eight blocks per window.** With one block in flight, as on a fast local network, the budget then stayed at half of that block. The leader's own window may now grow sixteenfold.
- **A small budget is harmless.** A batch of 4,000 transfers never fitted, so the window never grew. The leader now rebuilds a half-empty block with a larger budget.

## Details of release 0.5.0

These add to [the manual](../docs/developers/protocol.md).

### L6 Payload

A leader sends what the network is measured to carry. The **window** is the payload of the blocks that are proposed and not complete.
Every validator computes it from the delay d between a block's proposal and its completion:

| Event | New window |
|---|---|
| A block completes within D, which is 3/4 of `view_timeout_ms` | At least the bytes that were in flight, times (D − R) / (d − R) and at most times 4, or 8 for the leader. R is the round trip to a quorum. |
| It completes after 3T / 4 | Those bytes times 3T / 4d, but at least 0.7 of the old window |
| A quorum notarizes a larger block | That block's size, so that a restarted validator can vote |
| A term starts | Half of the old window |

For example, 1 MB that completes in 300 ms with R = 150 ms opens the window to 2 MB. The window starts at its minimum, which is 160 KiB or the **vote cost**:
2.5 times the votes of a block, up to 512 KiB. Its maximum is eight times `max_block_bytes`, and at most 24 MiB.

A leader also keeps at most four times the recently completed load in flight, or 512 KiB, because TCP grows no faster. A failed term halves that load.
A block takes a quarter of the window, or half of it up to 256 KiB or the vote cost. Above that size it is at most four times a recent block. A term's first block takes at most 256 KiB, or half of a recent block unless the previous term failed.
If a larger batch would leave the block half empty, the leader doubles the budget until it fits, up to 512 KiB.

A large block is slow to send and to execute, so its batches do not also wait for the block interval. A leader proposes T / 12 after its previous block
if its backlog has 512 KiB and five times the votes of a block. With over 75 validators it waits longer, because votes cost CPU time.
For example, 25,000 single transfers/s make 20 blocks per second with 13 validators, and 10 with 151.

Three caps bound what a faulty leader can make others send. A voter defers a block that exceeds one:

- Its own window, which counts as at least 512 KiB, or 1.5 times that with the other incomplete blocks. This ends at the finalization timeout if f + 1 others have voted.
- `max_payload_bytes_per_s`. A full block is charged at least the vote cost.
- A sustained run of small blocks that is faster than 3/4 of the interval.
