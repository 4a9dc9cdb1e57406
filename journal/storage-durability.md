# Durability of the WAL and the block store

## Torn or damaged

With one checksum per record, a torn last record and a damaged one look alike. Dropping it can forget
a vote that was sent. Declaring the WAL lost stalls the network after a power loss on all validators.

| Option | Assessment |
|---|---|
| Sync a commit marker after each record | doubles the syncs on the voting path; not built |
| Confirm each record in the next one | leaves the last vote unprotected; not built |
| **Sequence number at both ends of each sector** | 4% more bytes; one sync; 0.2 ms of CPU for 270 KB, write and sync included |

Fixed positions also make a secret salt unnecessary: payload bytes in a recycled file cannot imitate
a record. The block store's commit uses the same frames to tell whether its tip was lowered.

## Writing segments

151 processes on one ext4 disk each flushed 48 blocks of 169 KB, 8 at a time, at random intervals of
up to 1.2 s. The figures are medians over the processes, for three alternating runs on a machine
with a load average of 30 to 50.

| | CPU per block, ms | Flush p50, ms |
|---|---|---|
| Buffered | 1.16, 0.85, 0.86 | 15.5, 11.1, 32.0 |
| Buffered with `fallocate` | 0.68, 0.49, 0.53 | 8.7, 12.0, 8.5 |
| **`O_DIRECT`** | 0.34, 0.54, 0.41 | 5.7, 18.3, 8.5 |
| `O_DIRECT` with `fallocate` | 0.36, 0.61, 0.45 | 5.6, 30.9, 8.6 |

Direct writes halve the CPU time; the latencies are too noisy to rank. `fallocate` adds nothing to
them, and would reserve 64 MiB that a short chain never uses. Partial pages are written buffered, so
segments need no padding.

The cost is that flushed payloads are not in the page cache. The location index therefore holds each
block's range of batch times, and a search of 163 blocks reads few records (0.5 ms).

## What the fault tests found

- A commit file that had grown in place and was then truncated looked torn, so a lowered tip went
  unreported. Commit files now grow only by atomic replacement.
- After a 13 MB record, the WAL removed its idle regular files and reused the oversized one forever.
  Small frames now use only regular files.
- A failed sync left the location index marked uninitialized in the page cache but not on disk. The
  next rebuild did not repeat the mark, and a power loss then exposed a partial index as complete.
  Eight power loss seeds per fault missed this; about 50 found it.

Removing each of 17 sync statements in turn makes at least one test fail. At first 5 of 18 removals
passed: four lacked a test, and one sync was redundant and was deleted.

## Details of release 0.5.0

These add to [the manual](../docs/developers/storage.md).

### Files

| Path | Contents | Kept |
|---|---|---|
| `wal/` | write-ahead log (WAL): own votes, certificates and recent payloads | until the block store has flushed a later finalization |
| `wal-unclaimed` | empty; [no key generated with the WAL](../docs/operators/node.md#keys) has been used yet | until one is |
| `ticket-secrets` | the [lottery secrets](../docs/developers/protocol.md#leaders-and-time) of recently replaced voting keys, encrypted for the current one; ignored if damaged | overwritten at a key change |
| `blocks/commit-0`, `commit-1` | the tip, the latest finalization, and the missing and pruned ranges | overwritten alternately |
| `blocks/headers`, `leader-states`, `leader-states.overflow*`, `feed-roots` | every header | permanently, unless [archived](../docs/operators/archive.md) and pruned |
| `blocks/restart-history` | the [restarts](../docs/developers/storage.md#restarts) that the data follows | permanently |
| `blocks/*.index` | payload locations; history tree nodes | rebuilt if deleted or damaged |
| `segments/` | payloads, outcomes and [entry values](../docs/reference/proof-format.md#stored-blocks) of nonempty blocks | permanently, unless pruned |
| `finalizations/` | one finalization per checkpoint; the last of each epoch | as long as the headers; permanently |
| `validator-sets/` | the validator set of each epoch after genesis | permanently |
| `account-index/` | the [account index](../docs/reference/feed.md#indexes), rebuilt if lost | as long as the payloads |
| `reference-index/` | the [reference index](../docs/reference/feed.md#indexes), rebuilt if lost | as long as the payloads |
| `archive-*`, `archived-blocks/`, `blocks/archived-*` | the identity and the catalogs of the [archive](archive.md#local-disk), rebuilt if lost | permanently |
| `snapshots/` | ledger state at checkpoints | the last two, and any that a peer is downloading |
| `evidence/` | equivocation evidence, one item per signer and epoch | the last 1,024 items |
| `reversed/N/` | what a [restart](../docs/developers/storage.md#restarts) has reversed | until you move it |
| `current-tip.lock` | empty; locked while the validator has caught up and flushed, for `validator backup` | |

### Disk use

With 151 validators, 216,000 blocks a day, and 100 batches of 40 transfers with references in each
block (169,000 bytes):

| Data | Bytes per block | Per day |
|---|---|---|
| Segments | 169,760 | 36.7 GB |
| Headers | 317 | 68 MB |
| History index | 72 | 16 MB |
| Location index | 60 | 13 MB |
| Permanent finalizations | 68 | 14.7 MB |
| For comparison, two certificates per block | 134,700 | 29 GB |

An empty block has no segment record or location, so an idle network adds 457 bytes per block, or
99 MB a day. The WAL has three files of 4 MiB and grows only while its records are unreleased.

Pruning removes whole segments in the order of their highest blocks, by age or total size, once the [archive](../docs/operators/archive.md) has them.
A block's age counts up to the tip's timestamp, or to the local time if that is earlier. Without an archive, headers, validator sets and
finalizations stay, so every block remains provable. A read of a pruned payload then answers `Pruned`,
and a batch is reported absent only if every block of its range is stored.

### Durability

A WAL sync is one write and one `fdatasync` within a zero-filled file, and is atomic.

A finalized block is readable from memory at once. A background flush syncs the open segment, the
headers and the commit, in that order. After a crash, the tip is that of a commit, together with
its finalization and validator sets. Indexes are not synced with each flush.

A snapshot is written in chunks of 1 MiB. After each, the disk is left idle for three times as long, so that few WAL syncs wait for it.

The disk must honor syncs, and a power loss must not alter bytes outside an unsynced write.

### Damage

Every read verifies a checksum, and an incremental scrub reads the history in the background.
A page that fails four reads with `EIO` or a checksum error counts as damaged, with a warning that names
the file. If a start cannot read a page of the WAL or of a commit, it instead exits with code 74 and changes neither: restart when the
disk works or, if the error is permanent, delete the named file. Every other I/O error, and any failed sync, stops the validator. Damaged data is read again every 5 s, and is served again
once it is intact. After a start, the validator also searches its segments for payloads that are recorded as missing or pruned.

| Missing or damaged | Result |
|---|---|
| Unsynced end of the WAL or of a flush | dropped |
| Synced WAL record, WAL file or WAL manifest | the WAL is durably marked lost; the remaining records are replayed |
| Latest commit | the tip falls to the previous commit, and this is reported until acknowledged |
| Both commits | the same, down to the last permanent finalization |
| Header, payload, validator set or epoch finalization | never served; listed as a missing range for repair from peers |
| Index entry or index file | recomputed locally; a backfilled block is unavailable until a search of the segments finds it |
| Checkpoint finalization | skipped, because any later finalization proves the same blocks |
| Snapshot manifest or chunk | the snapshot is ignored, but kept until it is obsolete |
| Intact file of another network or key, or with an unknown version or type | never counts as damage; the validator exits with code 78 |

Checksums cannot reveal a directory that was rolled back to an earlier valid state. Recovery asks
peers for that.

### Measurements

`cargo bench -p saltmarsh-storage -- BLOCK_COUNT BATCHES_PER_BLOCK BLOCKS_PER_FLUSH TRANSFERS_PER_BATCH`, with 40 transfers per batch, one run each on
a loaded 32-core AMD EPYC virtual machine with ext4. Headers and indexes were in the page cache;
segment writes bypass it. Reads are at 1,000 random heights.

| | 900 full | 9,000 full | 2,000 empty | 2,000,000 empty |
|---|---|---|---|---|
| Arguments | `900 100 8` | `9000 100 8` | `2000 0 1024` | `2000000 0 1024` |
| Allocated bytes of the block store | 1.008x payloads | 1.008x payloads | 1.0 MB | 914 MB |
| Open, p50 | 6.4 ms | 7.5 ms | 3.4 ms | 6.4 ms |
| History path, p99 | 69 µs | 81 µs | 61 µs | 108 µs |
| Read and decode a block, p99 | 1.6 ms | 2.2 ms | 5 µs | 5 µs |
| Search 163 blocks for an absent batch, p99 | 0.7 ms | 1.0 ms | 0.4 ms | 0.5 ms |
| Peak RSS of the benchmark | 36 MB | 36 MB | 18 MB | 27 MB |

Flushing costs 0.28 ms of CPU per full block. A WAL sync costs 0.07 ms of CPU for a vote and 0.2 ms
for 270 KB. The block store keeps four files open. The benchmark also measures the
[indexes, the upload and pruning](spare-capacity.md#background-work).
