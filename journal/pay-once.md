# Paying a reference once

## Problem

Release 0.2.0 reserved each reference in a local SQLite file. Deleting that file and repeating
`transfer --reference` paid again, with exit code 0, in three of three runs. A second host has the same effect. A set
of all references in the ledger would grow by 14 GB a day, so the chain must check a local cache with little state.

## The chain's mechanism

Only the last option was built. The others were rejected on paper.

| Option | Result |
|---|---|
| Writer generations, raised by compare-and-swap | Two rounds for a single transfer, unless the first batch also takes over. Then a busy host starves the other, whose expected value is always outdated, and n concurrent commands take n rounds. The clone of a running process passes as its writer. |
| A sequence per slot | One batch in flight per slot. 50,000 payments/s with 3 ms batches and 600 ms of latency have 200 batches in flight, and a payment whose slot is busy waits a whole round. |
| One sequence per signer, with a window of recent references | Chosen. The guard says which prefix of the log the signer checked, and the ledger checks the rest, as optimistic concurrency control does. |

The window has no writers, so hosts, clones and retries are one case: any attempt may be signed again at any time,
and the client stores no batch. The count is the proof of completeness: the client holds that many distinct, proven
entries, and the chain accepts the guard only if there are no others.

Rejected transfers enter the log too. Otherwise a late copy of a batch could settle after the caller was told
`insufficient_funds`. Unguarded ones enter it, or an older gateway of the same participant would go unnoticed.

The window is 64 blocks, which bounds both the state and the lookups per transfer. It is 3.2 s at 50 ms.
`cargo bench -p saltmarsh-ledger`, three alternating runs at a load average of about 50, medians for a full block:

| Scenario | `validate_block`, ms | `build_block`, ms | Memory per ledger |
|---|---|---|---|
| `version_2` | 2.00, 1.88, 2.29 | 1.72, 1.59, 1.99 | |
| `reference`: version 3 without guards | 2.00, 2.17, 2.26 | 1.77, 1.99, 2.06 | 4.4 MB more |
| `oldest_guards`: every reference against 30 blocks in the median | 4.86, 5.15, 3.51 | 4.75, 4.97, 4.32 | 11 MB more |

**The first format was wrong.** Its batch digest covered the guard, which no receipt authenticates. A validator could
have changed the guard in a proof, and so shown any executed batch as a conflict. The signature now covers the
guard, and the digest and proofs omit it.

## Versions 1 and 2

Refusing to pay would stop every payer between the upgrade of its client and that of the network. Checking the feed
alone fails with two hosts. But these versions already have a compare-and-swap: a batch ID executes once. IDs whose
validity ranges tile block time, numbered within each range, give one sequence per signer. It must continue to the
end of the period of the upgrade, in which an unguarded batch can still execute.

## The record

A count stored beside a plain table is not enough. A file that mixes old and new pages can have the new count and an
old index, and the chain would accept its guard. Scanning the table at each start costs time in proportion to the
history, and misses a restore under a running process. So the index consists of blobs, which
the row with the count authenticates. A test replaces each page in turn with its older version.

## Kills

`cargo test -p saltmarsh --test cli 200_kills -- --ignored`: two processes paid the same 100,000 references through
200 SIGKILLs, 175 of them followed by deleted, truncated or restored files. The feed had each reference once, both
hosts had the feed's receipts, and the chain rejected 63,262 duplicates. It took 282 s. With grouped queue rows it
passed again, with 60,102 duplicates in 269 s.

## Latency

The goal is at most 10 ms more p99 than ready-made batches, at 50,000 individual payments/s. The rate is sustained.
The first version missed the latency goal on the shared 32-core machine. When it was idle, p99 was 71, 88 and 91 ms, against 62.

| State | Load average | p99 with the outbox, ms | Without, ms |
|---|---|---|---|
| A result waits for the queue's sync, on a busy disk | 46 to 55 | 4,400, 333 | 83, 87 |
| The same, with the files in memory | 26 to 31 | 77, 75 | 62 |
| A result does not wait for the sync; batches collect for 2 ms instead of 3 | 29 to 34 | 118, 115, 93 | 73, 68, 59 |
| Nor for its insertion into the history | 34 to 69 | 117, 189, 119 | 68, 71, 68 |
| The same | 55 to 75 | 342, 328, 204, 152, 151 | 74 to 79 |

The load hides the gain of each change. A trace before the last one gave these medians and p99s, at a load average of 35:
batching 3.0 and 6.8 ms, lookup 1.0 and 7.0, signing 0.5 and 4.3, insertion 2.4 and 9.4, waking the callers 0.5 and 2.4. The
first is only a timer, so much of the tail is probably scheduling. The process uses about two cores, a task per payment included,
against 0.4 for the baseline.

At 10,000 payments/s and a load average of 52 to 83, p99 was 83 ms, 20 s and 74 ms, against 2.3 s, 65 ms and 64 ms.
Both outliers spent most of their CPU time in the kernel, and were not traced.

### Groups, and the oldest result first

A trace on a quiet machine gave these medians and p99s: batching 3.0 and 4.0 ms, lookup 0.8 and 2.6, signing 0.7 and 1.7,
reporting 1.3 and 3.5. So the stages cost 6 ms, and the rest of the earlier miss was contention. The table has p99 in ms,
from alternating runs of 8 to 20 s. "Quiet" is at most 30 runnable threads; "oversubscribed" is 42 to 195.

| Change | Before | After | Without an outbox |
|---|---|---|---|
| One queue row, message and lock acquisition per group instead of per payment; quiet. It saves a fifth of the CPU time. Kept. | 69.1, 74.0 | 71.3, 67.7 | 68.7 (disturbed), 60.7 |
| The same, in three further pairs on an idle machine. The goal is met. | | 67.8, 68.2, 70.0 | 59.9, 61.8, 61.8 |
| The same, oversubscribed | | 99.5, 102.6, 92.9 | 77.6, 72.1, 70.0 |
| The same, at real-time priority. Kernel time rose to 10 to 16 s in 12 s, which was not traced. | | 212, 68.1, 189 | 60.6, 60.2, 59.8 |
| A page cache of 32 MB for the record, and fair unlocking after a flush; quiet. Equal CPU time. Removed. | 71.3, 67.7 | 89.2, 70.3 | |
| Python at 10,000/s: groups, and 32 results per callback, oldest first; quiet. Kept. | 77.7, 73.4, 70.3 | 66.6, 66.1, 75.1 | 64.7, 59.8, 60.0 |
| Python: receipts are built natively. No clear gain; kept, because it removes a second conversion. | 66.6, 66.1, 75.1 | 68.1, 66.0, 67.0 | |

The slowest payments are those that just missed a block. Python converted a block's 500 results before it resumed
any caller, so they also waited for all the others.

### A large record

The first index was one hash table, so each flush of 65,536 payments rewrote nearly every bucket. It is now a log-structured merge tree. A flush adds an immutable
run, four runs of similar size are merged, and a Bloom filter spares most lookups. Each merge advances by twice the flush, because a whole merge would again
write in proportion to the record. The root has a random ID per run, which each row's checksum covers. A log of pending entries with a sweep over the old
table was rejected on paper: at three million payments it saves only a factor of three, and every command must read the whole log.

Alternating runs at 50,000/s on the validators' disk, with the release profile and 19 to 38 runnable threads:

| Record, duration | Figure | Hash table | Runs | Without an outbox |
|---|---|---|---|---|
| 4.5 to 6.5 million, 8 s | p99, ms | 149.1, 153.6, 118.3 | 76.5, 75.9, 75.0 | 92.6, 72.1, 65.1 |
| | Written, MB | 1,388, 1,324, 1,432 | 218, 349, 314 | |
| 6.9 to 9.4 million, 10 s | p99, ms | | 92.8, 76.4, 83.2 | 78.8, 63.4, 70.5 |

The last two figures of written bytes include catching up with the 400,000 payments of the preceding run. The second series misses the goal by 3 to 4 ms; no idle
machine was available. With up to 286 runnable threads, p99 was 146 ms, 10 s and 168 ms with the hash table, and 97, 155 and 82 ms with runs.
Paying the first three million in bulk took 25.2 s and 10.9 s. The test with 200 kills passed, with 62,807 rejected duplicates in 174 s.

## Open

`pays_each_row_once_through_repeated_kills_of_concurrent_runs` once found no results file on a loaded machine, so both runs had ended before sending. That did not
recur in 12 runs on two or four contended cores, or in 53 repetitions of its first round. Validators that answer nothing for 15 s have that effect, which is
correct. The test now prints each run's output. In 4,275 further pairs of first runs of 500 rows, on 285 new networks that shared two contended cores with
them, exactly one run of each pair paid the file. A review of that version's code, by a model, found no order in which both runs lose the
journal's lock: the second can lock it only after the first, which holds the lock, has written to it. Only three reads at the start precede the results file, and the
test's own reads succeeded at that time, so a silent network seemed unlikely. But [one without a first block](bugs/killed-runs-test-precedes-first-block.md) answered those reads too.

Catching up scans every block since the record's position, at the feed's 48,000 to 64,000 payments/s. An index of
blocks by signer would remove the scan.

## Two repeated payments found in review

Signing again after a batch's status is pruned is safe only if the history then has that batch. A new file
without references accepts pruned history, so after a lost acknowledgement and a long outage it skipped its
own batch, and paid twice. Never signing again would also fail batches that merely expired, so the record
now stores the end of the gap, which is compared with the height of the first attempt.

In version 2 no count checks the record, and another participant's record under this one's name paid a
reference twice. The root now names its network and signer.

## A last comparison

Three alternating pairs of 5 or 6 s at 50 ms, each on a new network, with about 20 other runnable threads and builds without LTO:

| p99, ms | With the outbox | Without |
|---|---|---|
| Rust, 50,000/s | 78.1, 71.4, 70.7 | 64.1, 73.6, 62.4 |
| Python, 10,000/s | 71.5, 69.2, 67.0 | 64.9, 63.5, 62.7 |

The test with 200 kills passed again, with 66,531 rejected duplicates in 111 s.
