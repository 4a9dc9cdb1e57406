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
