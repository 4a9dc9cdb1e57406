# A slow quorum at the peak

## Problem

With 151 validators at 25,000 singles/s, goodput fell to 4,000/s after one failed term, and never regained the load ([the run](where-the-time-goes.md)).
The history has the size of each block, and it shows three causes.

1. **The window shrank, but the number of blocks did not.** A third of the validators had fallen into catch-up, so the quorum needed the slowest machines.
   Their delay exceeded the window's target. A window held eight blocks of any size, so the chain kept 14 to 20 blocks/s, mostly of 703 or 45 singles.
   By the CPU time of three loads, a block cost a consensus thread about 20 ms whatever its size. The window thus cut the cheap part of the work.
2. **A busy leader could not open its window.** The window grows with the bytes in flight. A leader that makes 12 blocks/s of an eighth each has half of it in flight.
   A later run stayed at 10,000 to 14,000/s for 14 s that way, with a backlog and a finality of 400 ms.
3. **A block of 32 KiB reset the budget,** which was at most four times the parent.

Reading the code showed a fourth. Only a vote measured the window, and a restarted validator admits 512 KiB. It could not vote until a smaller block came.

## Wrong guesses

- *The forwarding credit collapses after a stall.* Nearly every block had exactly its budget, so the leader never lacked batches.
  The limits of the ingress mattered only later, [for the last clients' backlogs](moves-in-an-overload.md#draining-a-backlog).
- *Clients stay with a validator that is behind.* The validators with the most refusals were not behind. With four of 31 validators on a quarter of a core,
  the simulated clients changed their primary, and no batch took over 3.1 s. A validator in catch-up already reports that it is not ready.
  One that only lacks CPU time has not read its peers' heights yet. No signal was added.

## Options

31 simulated validators at 8,000 singles/s, one seed. A block costs 14 of them 74 ms, and the leader crashes.

```sh
saltmarsh-sim scenario none --profile high-throughput --link-mbit-s 1000 --batch-size 1 --sdk-clients 200 --client-per-participant --low-load-s 1 \
  --validators 31 --transfers-per-s 8000 --duration-s 9 --crash-at-s 3 --disturbed-voters 14 --consensus-message-us 1200
```

| Variant | p99; maximum, ms | Failed terms beside the crash | Goodput of an overload on 100 Mbit/s, 13 validators |
|---|---|---|---|
| Eight blocks per window | 2,108; 2,462 | 1 | 115,100 |
| **Four, with the fixes of the third and fourth cause** | 941; 1,185 | 0 | 113,800 |
| That, and an empty block instead of one of 32 KiB | 935; 1,168 | 0 | 114,100 |
| The same with three blocks | 861; 1,082 | 0 | 114,500 |

The two fixes were not measured by themselves. Three blocks were not chosen, because voters wait for a slow peer only for smaller blocks (L7).
An empty block permits a pause of 400 ms, but the service rule of release 0.4.0 takes it for censorship: eight terms failed in that overload without an exemption.
A flag for a long delay, which stopped early proposals, gained nothing. The code of these variants was not kept.

Early proposals are now also 0.66 ms apart per validator. That makes 10 blocks/s instead of 17 with 151, and adds about 40 ms to the p99 by calculation.

## On real machines

Commit 3b932578 has this change, a transport thread and another allocator, so the run does not separate them. With 151 validators on a machine each,
the peak had ten blocks/s. After a third of them crashed and returned, a backlog drained at 45,000 to 70,000/s for seven seconds, where the earlier build had reached 40,000 in its best second.
While the slowest machine was needed, goodput was still below 6,000/s, and most blocks had 32 KiB.

## Open

If ten blocks per second alone exceed what the quorum can process, every variant collapses: with 99 ms per block, three or four terms failed in 8 s.
The block interval would have to grow too.
