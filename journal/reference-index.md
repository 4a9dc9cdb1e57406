# Finding a payment by its reference

A search scanned the feed: about 40 minutes for a day at 2,000 transfers/s. The goal was 50 ms with 100 million
transfers, in 25% of the payloads. The smallest transfer with a reference has 20 bytes, which leaves 5 per entry.

## Rejected by calculation

| Option | Why not |
|---|---|
| A key-value store | The 16-byte key alone is three times the budget. |
| A Bloom filter per block | One read per block: 25,000 for full blocks, and a million for blocks of 100. |
| One sorted file per 1,024 blocks, like the account index | The unindexed blocks take 200 ms, and a year has 77,000 files or more. |
| An entry per participant and reference | It would hide others' references from timing, but doubles the size. |

The choice is sorted runs of 32 blocks that merge 16 at a time. An entry has a 36-bit fingerprint and only the block,
which is read anyway for the proof. As varint differences, its size depends on the references per block, not on the level.
The search is a filter of the feed, so paging, token scopes, proofs and failover needed no new code.

## Measurements

One validator, 100,004,001 transfers with random references in 25,081 blocks, on 32 cores with a load average of 50 to 60.
`docs/reference/feed.md` has the results.

- The load ran at about 400,000 transfers/s, and the throttled indexer fell a fifth of the history behind. The first
  hundred searches afterwards had a median of 138 ms and a maximum of 6.7 s; the next hundred, 6.8 and 18 ms.
- The indexer worked for 69 s in total, including syncs and time without a core: 0.7 µs per reference.
- With all files evicted from the page cache before each search, the median was 52 ms and the maximum 200 ms. We blamed
  the serial reads, but it was the machine: the same code on a quieter one had medians of 10 to 17 ms and a maximum of 24 ms in
  six runs. A seventh, at idle priority beside other work, had 11 and 107 ms. Only about 35 reads of a search reach the disk.
- Most system calls, about 2,300, locate the batch for its proof, from the start of its validity. That grows with the block rate, which was 100/s.
- New blocks are not indexed during a merge. A merge of full blocks to level 3 was not measured.
