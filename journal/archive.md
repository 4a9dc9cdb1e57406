# Archive

## Problem

At the design load a validator stores 13.5 TB a year, or prunes it for good. An object store is cheaper
and can be shared, but it is slow, fails, and must not be able to change an answer.

## Decisions

Only the chosen column was built.

| Question | Chosen | Rejected |
|---|---|---|
| Unit | Objects cut by height and size, so all validators derive the same ones | Segments: each restart and backfill makes them differ, so 151 validators would store 151 copies |
| Finding a batch | Fingerprints in the store, their hashes in a local catalog | Unauthenticated fingerprints: hiding one would report a paid batch as expired. Reading its whole validity range: 27 MB per query |
| Verification | A read-back when pruning asks for it, remembered only in memory | At upload: a week-old result says nothing after a bucket is emptied or the location changes |
| A slow store in the API | A waiting step hands its pool to a new thread | Blocking: two old proofs would occupy the read pool. Asynchronous reads: a second copy of every read path |
| A slow store in catch-up | The peer's request stays queued while another thread reads | Reading on the sync thread, which would delay a validator that a quorum needs |
| Indexes | Moved to the store with local page hashes | Kept: the disk would still grow with the transfers |
| Opening balances | One archived snapshot per 16,384 blocks | The account index alone: at least 211 requests per day of age |

## Three requests at any block rate

A search read the fingerprints of every window in the batch's validity of 65 s. At 20 blocks/s that can be three windows,
and the block is a fourth request.

| Option | Result |
|---|---|
| Each object repeats the previous window's fingerprints | Rejected on paper: it only raises the limit to 47 blocks/s, and the interval is a parameter. |
| The catalog has the lowest and highest ID time of its batches | Rejected on paper: one late batch per window defeats it. |
| The catalog has the time span of two windows, and itself lists the batches with an ID outside it | Chosen. An ID time is in at most two spans. A test searches three windows for batches that executed up to 2,100 blocks late, with at most 3 requests. |

On four validators at 50 blocks/s with MinIO, eight proofs and status queries of pruned batches took 1 to 3 requests and 21 to 40 ms.

A catalog that is built before backfill has the header of 1,025 blocks earlier estimates the span, and a window that was archived in
parts has one catalog per part. Either can cost another request, but not an answer.

## A flat local disk

The first version kept headers (317 bytes per block), the history index (72), finalizations (68) and catalogs: about 480 bytes per block. Moving them was
rejected on paper, because finding the first height of a batch's validity, its header and its history path would each become a request. That was wrong: all three
come from the same window, so they fit in the object that has its fingerprints. The count had also missed the leader states (44 and their overflow) and the
locations of pruned blocks (60). Only the chosen column was built.

| Question | Chosen | Rejected |
|---|---|---|
| Headers, offsets and fingerprints | One object per window, read whole. It costs 0.8 MB per cold read, and 17 MB with single transfers. | Three objects, or ranges of one: more requests, or local offsets |
| Time to height | The last timestamp of each window; a batch search rounds outwards to windows | A binary search over archived headers: two more requests |
| Outliers | Local, and searched first, because after two windows' metadata an outlier's metadata and block would make four requests | Copies in the metadata of the ID's window: a window could then not be derived from its own blocks |
| Freeing headers | Holes in the existing slot files, so the formats of 0.1.0 and 0.2.0 need no migration | A file per window |
| Freeing long leader states | An overflow file per 65,536 heights | Holes: after a repair, headers of different windows can share an entry |
| Which windows are pruned | Those with an intact slot. A backup copies that file after the headers, so it never has a hole without a slot. | A range in the commit, which a backup copies first |
| Index pages | Each is stored with its Merkle path | Local page hashes: 32 bytes per 64 KiB, and a file per window. Archived hashes: another request. |

A store on ext4 with a batch in every 16th block had 2,355,200 allocated bytes at height 131,072, and 2,371,584 at 262,144. The formats give 212 bytes per window.

Four validators at 5 ms, with 5,000 payments/s, a directory as the archive and `max_payload_bytes = 0`, in one run of a development build:

| Headers pruned below | Unpruned blocks | `blocks/`, KiB | Bytes per unpruned block |
|---|---|---|---|
| 0 | 67,447 | 32,132 | 488 |
| 53,248 | 17,661 | 8,444 | 490 |
| 108,544 | 60,729 | 29,100 | 491 |
| 158,720 | 52,274 | 25,244 | 495 |

The 158,720 pruned blocks left 32,949 bytes, without any outlier. Eight proofs from different pruned windows took two requests each, and 43 to 93 ms for the whole command.

A lost slot first converged slowly: each repaired header revealed only its two neighbors as missing. The first failed read now checks the whole window.

Open: a validator with a new disk still reads the whole archive once to rebuild its catalogs.
An incremental backup restores the pruned headers from the previous one each time.

## What may delete or hide history

| Place | Condition | Way back |
|---|---|---|
| `prune_payloads` removes a segment | The policy selects it by the chain's time, it is below both retained snapshots and, with an archive, its blocks were read from the identified archive since the previous flush | The archive, or peers |
| `advance_prune_height` marks blocks without a record | They are empty and cataloged; or, without an archive, older than a removed segment | Peers, if the policy retains them |
| `prune_window` removes headers and finalizations | The same step has read the metadata, the empty blocks and those finalizations from the identified archive | The archive, or peers |
| `move_index_file` removes an index | The same step has read it back | A rebuild |
| `prune_missing_payloads` leaves a gap to the archive | The policy selects it, and the same step has read its blocks | The archive, or peers |
| `backfill_headers` marks a gap as pruned | The policy, or f + 1 peers' claims | Peers are asked again, and local segments are searched |
| A failed read marks data as missing, or suspends a snapshot | Nothing is deleted | Each flush reads it again |
| A catalog is removed or replaced | It is unreadable, or the ranges of its readable blocks replace it | The writer rebuilds it |

## What went wrong

- `rclone serve s3` 1.73 answers range requests without status 206, which the client library rejects.
  The validators kept their blocks, as they should. The test uses MinIO.
- A validator that lacked blocks 1 to 1,023 but had the genesis block uploaded five objects that
  duplicated the first window. Recovery now tries the whole window first.
- The first cluster test stopped its load during the outage, and an idle chain needs 7 minutes per window.

## Cost

`reference` with 31 validators on one shared 32-core machine (load average 30 to 70), alternating runs,
before the reference index existed. Each run starts with 3,050 full blocks. With the archive on, every
validator archives three windows to one directory and starts verifying and pruning within the minute,
which is 20 times the steady upload work. The directory held 530 MB: one copy.

| | Off | On |
|---|---|---|
| Transfers/s | 10,107, 10,105, 10,105 | 10,105, 10,105, 10,105 |
| Acknowledgement p50, ms | 255, 244, 284 | 239, 269, 303 |
| Acknowledgement p99, ms | 470, 470, 529 | 487, 503, 528 |
| CPU per block, ms | 26.2, 25.5, 29.0 | 33.4, 33.6, 29.5 |
| Peak RSS, MB | 133, 133, 133 | 172, 175, 170 |

The latency differences are smaller than those between runs. A remote store was not measured.

With 151 validators, runs of 55 s start with 1,020 full blocks, so all validators archive one window to one directory during
the load, which is seven times the steady rate. Nothing is pruned. Other work saturated the machine in some runs of both kinds,
so they show no cost in latency, but cannot exclude one.

| Alternating, "on" first | Off | On |
|---|---|---|
| Acknowledgement p50, ms | 1,362, 523, 337 | 303, 525, 770 |
| Acknowledgement p99, ms | 7,852, 1,690, 565 | 525, 954, 7,677 |
| CPU per block, ms | 31.2, 33.4, 31.5 | 28.1, 35.6, 34.8 |
| Peak RSS, MB | 152, 147, 143 | 159, 162, 166 |

A second comparison, with runs of 45 s that alternated, except that the third and fourth "on" runs were consecutive. Other work again shared
the machine. One run of each kind collapsed with 400 to 700 runnable threads and did not recover; the one with the archive was stopped after
120 s without a report. An earlier run of 55 s with the archive had a p50 of 904 and a p99 of 2,817 ms.

| | Off | On |
|---|---|---|
| Acknowledgement p50, ms | 400, 360, 5,506, 379, 383 | 400, stopped, 381, 398, 529 |
| Acknowledgement p99, ms | 693, 579, 26,351, 611, 612 | 645, stopped, 606, 627, 894 |
| CPU per block, ms | 40.6, 40.0, 46.3, 39.4, 39.4 | 48.4, stopped, 43.2, 47.3, 47.6 |
| Peak RSS, MB | 140, 139, 142, 139, 139 | 161, stopped, 161, 160, 162 |

The medians without the collapsed runs differ by 7.7 ms of CPU for each of 122 blocks, which is 0.9 ms per archived block. Each validator
decodes and encodes the window to derive its catalog, even if another has uploaded the objects.

That build had neither LTO nor a single codegen unit, which made the batch verifier four times slower and helped to saturate the machine. Three
further pairs with the release profile, on a quieter machine, are in `docs/performance.md`. None collapsed. Their median p99 is 563 ms with the
archive and 542 without, and archiving a full block takes about 0.5 ms of CPU.

## A race with backups

Found by reading, and open: a backup copies the `archived-*` files first. It lacks the catalog of a window that is pruned while it runs, although the archive has the data.
