# Finding an account's entries and past balances

A day is 216,000 blocks and 35 GB, and only two snapshots are kept. At 0.2 ms per block, a scan
takes 43 s per day of history, once for the opening balance and once for the entries. The budget for
anything better was 14% of the payload on disk, about 0.4 ms per block and a few MB.

Measurements are on 9,000 reference blocks, on a 32-core machine with a load average of 150 to 230.

## Rejected by calculation

| Option | Why not |
|---|---|
| A key-value store with a row per entry | 8,000 rows per block leave 2.8 bytes per row |
| Keep every snapshot | 10% of the payload, and it finds no entries |
| Bloom filters alone | No balances, and each 1% of false positives reads 2,160 blocks per day |
| Build on first use | The first statement after a month waits for an hour |
| Sort a window in memory | 8.2 million postings are 66 MB |

The choice is one file per 1,024 blocks with each account's net change and heights: 11.5 MB, 6.6% of
the segments. Amounts stay in the blocks, so a warm account pays one block read per entry.

## Building a file

| Version | CPU per block | Of which user |
|---|---|---|
| Varint postings, a growing byte vector per account, full block decoding | about 0.95 ms | about 0.75 ms |
| 8-byte postings, a 1,024-bit bitmap per account, no batch digests | 0.56 ms | 0.35 ms |

The two versions wrote identical files. The three changes were not timed separately; the first
version's profile had 17% in writing postings, 20% in aggregating them and 13% in SHA-256. It also
had a bug: a sparse window used one bucket, and so one record per account in memory. The result still
misses 0.4 ms. The 0.21 ms of kernel time reads the segments and passes the postings through a
temporary file; indexing blocks while they are still decoded in memory would save the reading.

## The blocks above the last file

With 808 unindexed blocks, every account query read all of them. Per-block Bloom filters, built by
the first scan and shared by all accounts, gave for a warm account:

| Statement | Without, ms | With, ms |
|---|---|---|
| From the middle | 395, 205, 204 | 103, 63, 67 |
| From genesis | 296, 293, 286 | 194, 172, 149 |

The query that builds the filters pays: 463 ms against 378 ms.

## Feed consumers

Consumers pull from the block store on one low-priority thread. A broadcast queue was not built: it
needs an overflow policy, and the storage path must exist for reconnections anyway.

The first comparison of 0 and 200 consumers at 31 validators showed a p50 acknowledgement latency of
280, 274, 312 against 333, 335, 348 ms, and a p99 of 533, 494, 572 against 576, 587, 590 ms. The scan
thread had only 5% of the CPU samples, but the load generator parsed the pages on the threads that
timed the acknowledgements. Two changes followed together: the consumers got their own thread and
client, and a long poll past the tip no longer visits the scan thread before it waits. The difference
then fell within the noise (`docs/reference/feed.md`). The noise was as large as the first difference, so the
cause is not proven.

At 151 validators, a 10 s run with 200 consumers passed the history check. The machine was saturated
(p99 7.8 s with the consumers and 20.8 s without), so it says nothing about latency.

## Short block intervals

At 50 ms per block there are 616,000 files a year instead of 77,000. Listing 61,600 files took 31 ms of CPU
time, and the indexer listed them twice every 64 blocks on average: by extrapolation a fifth of a core
after a year. It now lists them once per window, and otherwise at most every 30 s.

The window stays at 1,024 blocks. A posting has no free bit for a larger block offset, and a bucket's bitmaps
would be eight times as large. A query over one period therefore makes eight times as many lookups.

## Query times

All figures are from a 32-core machine that other work oversubscribed about five times, with the
files in the page cache and the reference workload's traffic.

`benchmarks/time_history_queries.py URL` requests each page three times with `limit=10000`. The
table has the entries and the range of milliseconds. The hot account is in every block.

| Request | 100 full blocks | 9,000 full blocks |
|---|---|---|
| Feed, no filter | 10,000: 10 to 15 | 10,000: 12 to 15 |
| Feed, a mid-sized participant | 1,866: 29 to 35 | 10,000: 161 to 243 |
| Feed, hot account | 10,000: 21 to 22 | 10,000: 21 to 32 |
| Feed, warm account | 6: 2 | 744: 151 to 217 |
| Feed, cold account | 1: 3 to 4 | 3: 1 |
| Statement from genesis, hot account | 10,150: 23 to 100 | 10,150: 27 to 34 |
| Statement from genesis, warm account | 6: 2 to 3 | 744: 262 to 316 |
| Statement from genesis, cold account | 1: 4 to 5 | 3: 1 to 2 |
| Statement from the middle, hot account | 10,021: 16 to 29 | 10,179: 43 to 197 |
| Statement from the middle, cold account | 0: 1 to 2 | 2: 1 to 2 |

A page costs 0.2 to 0.4 ms per block read. The first account query after an idle period also reads
the blocks above the last index file, which the table excludes. The hot account's whole statement,
2.4 million CSV rows, took 4.6 s. A verifying SDK consumer catches up at about 250 blocks per second,
because the validator builds a proof for each.

The index takes 0.56 ms of CPU per full block, 4 MB of memory, and 6.6% of the size of the segments.
The share is larger for transfers without references and for evenly spread accounts.

A search by reference with its proof, with 100 million transfers stored on one validator, 100 random references each. Repeated
runs of the SDK's example `transfer_benchmark` build such a history and time the searches.

| Interface | Median, ms | Maximum, ms |
|---|---|---|
| HTTP | 7.5 | 19 |
| Rust; Python | 7.6; 7.3 | 21; 17 |
| `saltmarsh find`, a new process | 20 | 37 |
| Python, an absent reference | 2.4 | 14 |

`python/search_benchmark.py` also evicts the validator's files from the page cache before each search. In three runs of each
case, on a machine that was not oversubscribed:

| Validator | Cached: median, maximum, ms | Evicted: median, maximum, ms |
|---|---|---|
| Idle | 4.2 to 4.6, 9 | 10 to 11, 22 |
| At 10,000 transfers/s | 4.7 to 7.3, 15 | 11 to 17, 24 |

The reference index takes 3.9 bytes per reference, which is 17.6% of these segments of 22 bytes per transfer. Building it takes 0.7 µs
per reference, and four times as long with its pauses.

The reference workload at 31 validators, in three alternating pairs of 15 s runs:

| `traffic.feed_consumers` | Acknowledgement p50, ms | p99, ms | CPU per validator and block, ms |
|---|---|---|---|
| 0 | 350, 314, 312 | 610, 590, 589 | 11.2, 11.7, 13.4 |
| 200 | 349, 303, 281 | 610, 676, 567 | 13.1, 14.6, 13.9 |
