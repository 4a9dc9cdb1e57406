# Catch-up at the links' spare capacity

## Problem

At 25,000 single transfers/s the chain grows by 18 MB/s. A validator sent at most 4 MiB/s of responses, downloaded at most 48 MiB/s,
and backfilled one range at a time. It wrote one snapshot chunk per 330 ms, which takes 252 s for 100 million accounts.

**Roofline.** A link of 1 Gbit/s carries 119 MB/s. A validator that returns at the peak also receives 30 to 45 MB/s of shards, which leaves about 80 MB/s.
After 30 s it lacks 540 MB, and gains 62 MB/s on the chain, so the bound is 9 s.

## Options for the rate

| Option | Outcome |
|---|---|
| A multiple of `max_payload_bytes_per_s` | Rejected without a run. That is a limit, not a capacity, and a flood would get it on any link. |
| No pacing, only TCP | Rejected without a run. Several BBR connections keep about one round trip of data queued, which every vote would wait for. |
| The round trips of consensus connections | Rejected without a run. They have few packets, so delayed acknowledgements add up to 40 ms, and the mean lags by seconds. |
| The round trips of the sync connections | Chosen. A download yields many samples, and they include the queue on the requester's link. |

The accounts that bound floods stay. Only the shared one grows, by half the measured spare rate, of which each validator serves 1 / (n − 1).
The whole network thus gives requesters without credit about half of one link. The rate of repeated data does not grow.

A model of one queue with a round trip of 120 ms selected the steps. The figures are for links of 70, 10 and 120 MB/s.

| Rise, and periods without a change after a fall | Utilization, % | Mean queue, ms |
|---|---|---|
| 1/8, none | 77, 77, 73 | 21, 16, 21 |
| 1/8, one | 86, 88, 87 | 37, 38, 36 |
| 1/16, one | 82, 83, 87 | 12, 11, 15 |
| **1/16, none** | 71, 77, 77 | 5, 10, 10 |

## Measurements

All are single runs on the emulated WAN. The rate, the growing ranges and the removal of the download limit were measured only together.

| Case | Machine | Before | After |
|---|---|---|---|
| 4 of 13 validators lack 590 MB; 1 Gbit/s; 40,000 transfers/s | shared | 70.6 s | 11.6 s, at 78 MB/s each |
| 1 of 13 lacks 118 MB; 100 Mbit/s; 10,000 transfers/s | shared | | 12.7 s, at 10.4 MB/s; p99 740 ms, as in the rest of the run |
| 1 of 7 is wiped; 100 million accounts and 1,100 blocks above the snapshot; 1,000 transfers/s | shared | | 46.8 s |
| 4 of 13 return after 20 s at 400,000 batched transfers/s | quiet | | 12.5 s and 14.1 s |

In the first row, the p99 per second was 520 ms while the four were down, and reached 684 ms during their download.

In the last row, the first request left 0.9 s after the start. The first round averaged 42 MB/s and the second 63 MB/s. An outage of 30 s would take about 17 s, by
extrapolation, which misses the target of 15 s. A trace with seven validators shows that the pacer limits only the first second. Each peer has one request at a
time, on a new TCP connection, and the window drains at the end of each round. Renewing the target before that, and two requests per peer, are untried.

**Wrong guesses.**

- Ranges sized for 1 s instead of 500 ms should have grown sooner. The two runs of the last row differ in that, and had the same rates.
- The rate first rose after any burst that had waited for it, and reached 171 MB/s on a link of 119. A burst now counts only if it lasts 15 ms.

## Snapshots

- A chunk is followed by three times its duration of idle time, instead of 330 ms.
- When f + 1 peers refuse the latest manifest, catch-up fetches the checkpoint block's header, whose state root authenticates the previous snapshot. No message changed.
- Blocks are preferred if they are smaller than the local accounts.
- With 25 million accounts, RSS reached three copies of the balances, because the allocator kept the previous checkpoint's chunks. One allocation for the copy and one for
  the encoding lowered the peak from 646 to 452 MB, and that of a wiped validator from 839 to 644 MB.

Seven validators on the quiet machine carried 25,000 single transfers/s over 25 million accounts, with a checkpoint every 256 blocks. The p99 was 635 ms. The p99 of a second
was about 460 ms, with peaks of 600 to 820 ms throughout the run. There was no run without checkpoints, so their share of that is unknown.

## Background work

`cargo bench -p saltmarsh-storage -- 1030 400 1 40` and `1030 1000 4 1`, on a saturated shared machine. Entries are nanoseconds of CPU time per transfer.

| | Batches of 40 | Singles |
|---|---|---|
| Flush | 112 | 983 |
| Account index | 179 | 684 |
| Reference index | 173 | 557 |
| Upload | 119 | 1,206 |
| Verification and pruning | 338 | 1,905 |

Each index may use a quarter of a core, which suffices for 1.3 million batched or 330,000 single transfers/s. Reading and decoding the blocks is a large part of both.
The reference index now takes them from memory if they are there, which lowered 175 ns to 129. The account index needs the account count at the end of its window, so it still reads them.
Comparing the archive with the local bytes would be cheaper than verifying it, but would no longer authenticate the only copy that remains.

With 50 ms added to each request and 40 MB/s per request, upload and verification together handled 12 MB/s. With four objects at a time they handle 28 MB/s.

Two faults would have appeared only at these rates. Delays that count flushes, such as the minute before a repair, would have shrunk to seconds. The metadata of a window with more than
8,000 batches per block exceeded the largest readable object, so its segments could never have been pruned.

## A permanent error for history that returns

A restored backup keeps its source's pruned ranges. Backfill requests them again if the local policy retains them, but until they arrived the API answered `history_pruned`.
It now answers `history_unavailable` until the peers have refused them. Test: `pruned_payload_is_gone_for_good_only_after_the_peers_have_refused_it`.

## Soak test

`benchmarks/soak.py` has run only in a short form on the shared machine: 42 s of 150,000 batched transfers/s on loopback, with blocks of 5 ms. By thirds, RSS was 195, 399 and 415 MB,
and local disk use 76, 158 and 193 MB, with two prunings per validator. The median p99 was 55, 39 and 59 ms, which the script reports as growth.
