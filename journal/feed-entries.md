# Feed entries and range proofs

## Problem

A proof showed that a receipt exists, never that a page omits none. A consumer therefore merged the pages of f + 1 validators:
about 280 requests per second with 151. Protocol version 5 gives each receipt two entries, which name the previous receipt of
their feed and their account. [proof-format.md](../docs/reference/proof-format.md#13-entries-and-heads) has the format.

Every validator hashes those entries for every transfer, and the target for a batched transfer is 0.7 µs in all.

## Roofline

The unit is one 64-byte block of SHA-256, which takes about 22 ns in the [multi-buffer backend](multi-buffer-sha256.md). A leaf of up to 54 bytes
takes one block, and an inner node two. The receipts tree takes 4 blocks per receipt. The rows are calculated, and only the chosen one was built.

| Layout | Blocks per receipt | Result |
|---|---|---|
| Two leaves that contain the receipt's hash, in a binary tree (the first specification) | 8 | Triples the hashing of a transfer |
| Without the receipt's hash: the position binds an entry to its receipt | 6 | An entry with its salt has 48 bytes |
| Also 8 entry hashes per leaf | **3.75** | Chosen. An entry's path grows by 128 bytes. |
| 16 per leaf | 3.4 | Saves 8 ns, and adds another 224 bytes to each entry of a sparse page |
| The entries' hashes inside the receipt's leaf | 3 | Every acknowledgement would need 32 bytes per receipt, which the signer cannot derive |
| One leaf for both entries | 4 | The payee would see the payer's balance |
| One leaf per participant and block | 1 | A statement would reveal the bank's other accounts, and a past balance could take 1 MB. A sorted tree also reveals the volume of lower participants. |
| One entry per account and block | up to 3.75 | No gain for uniform traffic, and the tree's size reveals the number of active accounts |
| Counts in checkpoints instead of account entries | 0 for accounts | A statement would span whole checkpoints, and a past balance would exceed its bound |

Salts come from one ChaCha20 stream per block. So the hashing bound is 0.08 µs per transfer. The heads add 1.9 blocks per participant and block.

An account's start shares a cache line with its balance, so loading it adds no miss. That takes 8 more bytes per account, also before version 5. A separate
array would cost old networks nothing, but add two misses to each access. It was not built.

## Cost

The `block_path` benchmark ran with batches of 40. The figures are a non-leader's CPU time per transfer, in µs. The first row is from a shared machine at
500,000 transfers/s, one run each. The others are from a quiet machine at 750,000/s, with three alternating runs.

| Set-up | Without entries | With entries | Change |
|---|---|---|---|
| First version, 2,000 participants, 2 million accounts | 1.48 | 1.86 | +26% |
| Final version, the same accounts | 1.27, 1.35, 1.48 | 1.42, 1.45, 1.46 | +7% of the median |
| Final version, 64 participants, 25 million accounts | 1.22, 1.36, 1.38 | 1.35, 1.45, 1.55 | +7% of the median |

The last two rows compare 86bfa794 with a commit that also has other changes. One of them made fewer and larger blocks, 141 instead of 205 to 267, which
lowers the cost per transfer. The median time to finality rose from 13-19 to 23-26 ms, and we did not separate the causes. So entries alone cost between 0.09 and 0.38 µs.
Peak memory with 25 million accounts rose from 689 to 944 MB.

The first version cost far more than the roofline. We had counted only hashing, which the profile put at about 0.17 µs on the loaded machine. Three changes followed, and none was measured by itself:

| Finding, as a share of the block threads | Change |
|---|---|
| 2.3%: the heads walk the persistent tree of reference logs. Updating that tree took another 3.4% before there were heads. | The logs are in pages of 64 |
| About 3%: a binary search for each account's owner | A table of buckets |
| 2.2%: encoding the stored values, on the serial path | It runs beside the receipts tree |

## Stored values

A stored block must reproduce its entries without the state. Storing them all takes 64 bytes per receipt, which is more than the payload. A block instead stores
each account and feed once, with its state before the block, and the ledger's own function derives the rest. Columns have a fixed width per
block, so the encoder has no unpredictable branch. With 2,000 participants and balances of 5 bytes, an account's row has 10 to 12 bytes.

Validators retain no entries tree. The API rebuilds it from the stored values, once per block, and only if a consumer asks. The heads are hashed on first
use, so that replaying an hour of empty blocks hashes none.

## Rules that the first specification lacked

| Rule | Reason |
|---|---|
| The second entry of a rejection is blank and salted, not an empty leaf | An empty leaf has a known hash, so a sibling would reveal that the adjacent transfer was rejected |
| No range has the participant or the account that marks an unused field | Such entries have the start 0, and would link any range |
| `header_hash` is the hash of the encoding's hash and `entries_root` | An entry would otherwise need its block's whole header: up to 753 bytes instead of 84 |
| Entries, heads and account records all state an interval, which must contain the range's end | One rule replaces separate ones for pages, statements, past balances and expiries |
| A file has several pages under one certificate | Pages end early, and a day's statement can exceed one |
| An empty block has no entry values, not even their length | The block store keeps only the header of an empty block. The first version missed that, and the simulator found it. |

## Pages

An unproven page can end at any block. A proven one can end only at an entry, so a long gap in a feed must be searched to its end. A hint in the response
would have put an unauthenticated field in the file. The server instead remembers how far each search came, and a repeated request continues it. A feed whose start is at
or below the cursor needs no search, so an idle consumer costs one head.

The SDK asks one validator, and waits 360 ms between requests at the end of the feed. Every 5 s, it gets the latest certificate from a random other one, and later pages must
reach that height. That makes at most 2.98 requests per second, by calculation. A page carries its certificate, unless the consumer is catching up. Reusing the certificate of an acknowledgement
would make a page up to 360 ms older. That choice costs a busy consumer 190 KB/s with 151 validators, by calculation.

The first version took the ordinary page from the random validator, to save that request. That page waited for a new connection, and the feed's p99 was 1,174 ms
with 300 consumers on a shared machine. With 2,000 consumers, whose first probes coincided, the same version collapsed to 275 of 10,000 transfers/s. That machine had a load average
above 100, and we did not isolate the cause. The probe now runs beside the pages, and starts at a random time.

`peak_reads` then ran for 10 s at 25,000 transfers/s, with 13 emulated validators, 2,000 consumers and 500 instead of 25,000 other reads per second. Each commit ran once, on a quiet machine.

| Pages | Feed p50, p99 | Acknowledgement p99 | Scan thread per transfer |
|---|---|---|---|
| From one validator, not proven complete (86bfa794; the generator was late, so the run is void) | 1,687, 10,186 ms | 3,156 ms | 13.4 µs |
| Range proofs | 439, 660 ms | 748 ms | 4.8 µs |

A second wrong guess concerned saved proofs. All pages of a file share a certificate, but validators keep the heads of only 32 blocks, so a slow download could never get its last page.
The client now downloads the closing page first, and gives it the cursor at which the others end.

## Checks

`lying_server_never_proves_an_incomplete_range_or_a_wrong_balance` builds pages from any true claims of random histories, and compares each accepted one with
receipts that are derived without entries. It and five other tests failed in one run with three faults: no check of the start, a constant salt key for heads,
and a range of the issuance account. The tests of real processes were not run with faults.
