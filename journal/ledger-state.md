# Ledger state and snapshots

## Problem

The consensus thread executes forks and must never wait, while API threads read balances and a
background thread hashes all of them at a checkpoint, for up to 20 million accounts.

Measurements are from `cargo bench -p saltmarsh-ledger` on a shared AMD EPYC machine.

## Balances

| Option | Result |
|---|---|
| An array behind a read-write lock | Not built: a preempted reader blocks consensus. |
| Copy the array at a checkpoint | Not built: filling 160 MB takes 114 ms (`from_genesis`). |
| Copy-on-write 4 KB pages | Not built: up to 8,000 scattered writes copy up to 32 MB, in every block, because readers always share the previous version. |
| An atomic array and a linked list of undo records | **Chosen.** Finalization takes 0.1 ms. With 20 million accounts, validating the checkpoint block took 3.2 ms, against a median of 3.4 ms. |

The job makes its copy on its own thread and corrects it with the undo records. The copy lives for
the job (0.5 s, or 5.1 s with 20 million accounts) and until the snapshot is stored. Producing
chunks lazily would avoid the copy, but would retain undo records for as long as the disk is slow.

## Validation

Of 3.3 ms for a reference block, the receipts root takes 1.33 ms, signatures 1.27 ms, decoding
0.16 ms and the payload digest 0.12 ms. Execution and commit together (`replay_block`) take 0.31 ms,
or 39 ns per balance access. Further gains are therefore in hashing and Falcon, not in execution.

A loop that loads all accessed balances before execution overlaps their cache misses. `replay_block`
with 20 million accounts, in three alternating runs on a busier machine: 0.81, 0.70 and 0.95 ms with
the loop; 1.22, 1.43 and 1.28 ms without it.

## Deduplication

A hash map of 600,000 keys would need about 35 MB (calculated), a lock, a resize on the consensus
thread and a sort for each checkpoint. Keys sort by time, so a persistent two-level sorted map
changes only at its ends: 14.4 MB, and every fork has its own version. With a full window, replaying
a block of 4,000 batches takes 1.0 ms; with a nearly empty one it took 1.1 ms.

## Balance proofs

Hashing a 1 MiB chunk takes 32 ms, above the 5 ms target. Chunks small enough to hash would
multiply the number of requests and the manifest. Each chunk instead starts with the roots of its
groups of 1,024 accounts (0.4% of its size), and a path takes 0.4 ms without a cache.

## Each operation, on an oversubscribed machine

`cargo bench -p saltmarsh-ledger --bench ledger [-- SCENARIO]` on one core of a shared AMD EPYC
virtual machine with a load average of 70 to 320. Each range is over the medians of three runs, with
4,000 transfers per block and Zipf accounts.

| Time in ms | 2 million accounts, batches of 40 | 20 million accounts | Batches of 1 |
|---|---|---|---|
| `validate_block` | 1.8-2.2 | 2.1-2.5 | 18-69 |
| of which signatures | 0.22-0.26 | 0.22-0.26 | 9.2-12 |
| of which the receipts root | 0.66-0.75 | 0.68-0.78 | 2.7-2.8 |
| `build_block` | 1.5-1.8 | 1.8-2.1 | 12-19 |
| `finalize_block` | 0.17-0.21 | 0.22-0.28 | 0.30-0.42 |
| `replay_block` | 0.56-0.75 | 0.80-1.1 | 2.8-3.1 |
| Checkpoint job | 310-610 | 2,500-3,400 | 240-630 |
| `from_snapshot` | 13-78 | 140-280 | 15-38 |
| Balance path | 0.28-0.34 | 0.34-0.57 | 0.28-0.34 |
