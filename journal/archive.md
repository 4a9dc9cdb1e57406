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

## Details of release 0.5.0

These add to [the manual](../docs/operators/archive.md).

### Behavior

- **Upload.** Each complete window of 1,024 blocks is uploaded after at most 128 block intervals, four objects at a time.
- **Identity.** The first validator writes `identity/ID` with a random `ID`, and each data directory remembers the one that it found.
  While the location lacks that object, as an empty mount point does, the validator uploads and prunes nothing, and logs a warning. A validator
  with a replaced disk or machine has forgotten `ID`, so it prunes only against a location that already had an archive. Without a prune policy, it still uploads to an empty one.
  Check that a new location is mounted before its first use.
- **Pruning.** When the policy selects a segment, the validator reads its blocks back from the archive, authenticates
  every byte, and replaces damaged objects. It prunes the segment within 5 s, but never the blocks since its two latest
  snapshots, so a new network first prunes after about 15 minutes. A segment with a block that is unreadable in both places stays, and later
  ones are still pruned. Once all payloads of a window are pruned, it reads the
  window's headers, empty blocks and certificates back again, and prunes them too. Without `[archive]`, a prune
  policy needs `storage.prune_without_archive = true`, and the pruned payments are lost.
- **Repair.** After a start, the validator uploads what the archive lacks of its unpruned windows. After a failed read, it checks that window
  and logs the damaged heights, which count in `saltmarsh_archive_lost_blocks` until a repair or its next start. If they are still damaged after a minute, it rebuilds their objects from its disk or from other objects, and repeats that every minute while requests fail. It asks its
  peers for the remaining blocks. The intact blocks on each side of a lost one get their own objects where necessary. If backfill makes no progress for
  10 s, the validator takes the missing headers and blocks from the archive.
- **Reads.** The store is not trusted. A local *catalog* has the hash of each window's metadata object, whose headers
  authenticate the blocks, so the store can neither alter nor hide a payment. A proof takes at most three
  requests at any block rate: the metadata of one or two windows, and the block. A collision of the 32-bit
  fingerprints adds one, and so does a `certified_height` in another pruned window. Metadata has about 360 bytes per block and 4 per batch:
  0.8 MB at the design load, and 66 MB with 16,000 batches in every block. 32 MB of it are cached, and 32 MB of other responses.
- **Outages.** Consensus, submissions and reads of local history never wait for the store. A request
  times out after 5 s plus 4 s per MB, and the client gets `history_unavailable`. Pruning pauses, so
  leave disk space for an outage. Watch `saltmarsh_archive_pending_blocks` and `saltmarsh_archive_failures`. A validator that returns during an outage, and whose tip its peers have pruned,
  installs its snapshot once f + 1 of them have failed to confirm that tip, after 3 to 10 s.
  While 16 reads of one client have all waited for the store for 500 ms, its further ones get `history_unavailable` at once.
- **Local disk.** A pruned window leaves [212 bytes](#local-disk): 16 MB a year at 2.5 blocks/s. The reference index leaves the disk in
  units of 131,072 blocks. The data directory needs a file system that can punch holes, such as ext4 or XFS. Measure it with `du`, and copy
  it with a tool that preserves sparse files.

Validators can share a location. They derive the same objects, so each is stored once. Anyone who can
write there can also destroy history that the validators have pruned, headers included, and nothing reads an object
between its pruning and its next use. A network therefore needs several independent archives, with
versioning or replication, and should audit each in full from time to time.

### Restarts

A [coordinated restart](../docs/operators/recovery.md#losing-more-than-f-disks) overwrites no object, so the reversed chain remains as evidence.
Each restart begins an *incarnation*, whose windows and snapshots have the prefix `incarnation.N.INCARNATION/`. The first incarnation has none.

A window belongs to the latest restart at or below its last height, and so does a snapshot period. After a restart at height 1,500, window 0 has no prefix.
All later windows have the new one, although blocks 1,024 to 1,499 are kept.

- A validator writes and prunes nothing while `identity/` names a restart that it does not know. It continues once a peer has sent it that record.
- Release 0.4.0 would read the reversed chain. Two objects make it refuse the archive: `identity/restart.0.18446744073709551615.0`, and a `.finalization` in window 999999998976.

Earlier releases wrote the restarted chain without a prefix, and replaced reversed certificates with the text `SM3:REVERSED`. Until such a restart has a record,
a validator refuses to overwrite a window of the other chain. With the record, it writes under the new prefix and reads from both, which adds a listing to each read.
Nothing reads their `replaced/` any more.

### Local disk

A catalog's *summary* is the digest and `timestamp_ms u64` of its last block, the `start_ms u64` of the previous window, and the hash and
`size u32` of the metadata. An *outlier* is the `height u64` and fingerprint of a batch whose ID has a time outside those two: the batch executed more
than a window late, or its signer's clock was ahead at the end of the window.

| File | Tag | Contents |
|---|---|---|
| `archive-identity` | `SM3:AIDN` | An [envelope](../docs/developers/storage-formats.md#envelope): the hash of the location, and `ID`. Without it, or at a new location, the validator adopts an archive that has an identity or the first window of its catalogs. |
| `archive-required` | | The validator has started with a lost WAL. Empty, or the `ID` of a provisional archive, which it leaves for any other. |
| `archived-blocks/A-B.catalog` | `SM3:ACAT` | Until the window is pruned, an [envelope](../docs/developers/storage-formats.md#envelope): `A u64`, `B + 1 u64`, the summary, the list of outliers |
| `blocks/archived-windows` | `SM3:AWIN` | A [slot](../docs/developers/storage-formats.md#slot-file) per pruned window: the summary, the root of its history subtree, `first_outlier_index u64`, `outlier_count u32` |
| `blocks/archived-outliers` | `SM3:AOUT` | A slot of 16 bytes per outlier |
| `blocks/archived-history.index` | `SM3:AHIS` | The history nodes that cover several windows, in post-order |
| `blocks/archived-account-index`, `archived-reference-index` | `SM3:AACC`, `SM3:AREF` | A slot per archived index file: `size u64`, `ROOT` |

A damaged catalog is rebuilt from the archive, and so is a damaged or deleted index. For a pruned window, peers or the archive first supply the headers again.
A pruned block without a catalog answers `history_unavailable` until the validator has found that the archive lacks it, and `history_pruned` from then on.

Two things stay local: each epoch's validator set and last finalization, and the headers of a window that was archived only in part. Windows of
empty blocks are pruned by age, or with a size limit once every earlier payload is pruned.

`cargo test -p saltmarsh-storage local_disk -- --nocapture` measures the allocated size of a pruned store on ext4: 2,355,200 bytes at height 131,072,
and 2,371,584 at height 262,144.

### Backups

`backup` waits until a running validator has stored a block from at most 10 s and one block interval before the command's start. If it has none after about 30 s (with the default parameters),
because it is behind or the network is stalled, `backup` writes what there is and exits with 1: keep the older backups then. While block time is ahead, it waits for a new block of a validator that has caught up.
It also exits with 1 while the running validator is backfilling, unless `--previous` fills the gap. The backup of a stopped validator has what that validator had; `backup` warns if that is old, and exits with 0.

With `--previous OLDER_BACKUP`, the new backup also keeps the blocks that the validator has pruned since,
so the last of a chain of backups has everything. Shared files become hard links, and each backup can
still be deleted alone. `backup` reads every block back, replaces a damaged one from the other source, prints the heights that it holds, and warns of a gap. It fails rather than drop an unarchived block
of the older backup: while the validator is below that backup, lacks the headers that link it, or gets I/O errors when it reads that block. If those errors are permanent, pass a copy made with `dd conv=noerror,sync`. Keep the older one until a backup succeeds. If its commit files are damaged, it is kept in `retained/`, as below. The
[audit](../docs/auditors/auditing.md#auditing-the-history) executes the whole history, and fails on a gap. A backup omits
pruned blocks that are in the [archive](../docs/operators/archive.md), so audit it [incrementally](../docs/auditors/auditing.md#daily-audits). It counts them only if the archive lists
their objects with their full sizes, which takes a listing and the metadata object of each window; only an audit of the archive reads them all. It can also omit up to 1,023 of the older backup's last blocks, after reading them back from the archive.
If the archive is unreachable or empty, it warns and keeps the older backup, as hard links, in `retained/HEIGHT/`. Later backups carry it over until the archive supplies those blocks, or,
if it is damaged, until you delete it. A restore of the newer backup does not read it. If the archive is lost for good, [replace it](../docs/operators/archive.md#procedures), and restore
`retained/HEIGHT/` itself on one validator. That one serves its blocks again. Its peers cannot download blocks below lost headers, so keep that backup. A backup keeps only the valid blocks of an older one that a restart has reversed. A validator that restores such a backup [moves the reversed blocks aside](../docs/developers/storage.md#restarts).
