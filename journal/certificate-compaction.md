# Certificate compaction

## Problem

A certificate of 101 Falcon-512 signatures has 67,266 bytes of signatures. A notarization and a
finalization for each of 216,000 daily blocks take 29 GB. Full payloads take 36.7 GB, and the headers
and indexes of an idle network 84 MB. The target is at most 70 bytes of certificates per block.

## Options

Only the chosen row is measured (136,085,504 allocated bytes for 2 million blocks). The others are
calculated, with each separate file rounded up to 69,632 bytes. The compression ratios come from the
design study, on corpora of 10,100 signatures.

| Kept permanently | Bytes per block | Per day | Headers between certificates |
|---|---|---|---|
| Both certificates of each block | 134,700 | 29 GB | |
| Each finalization | 67,300 | 14.5 GB | |
| Each finalization, zstd level 19 (saves 1.4%) | 66,400 | 14.3 GB | |
| Each finalization, ANS entropy coding (saves 3.5%) | 65,000 | 14.0 GB | |
| One per 256 blocks | 272 | 59 MB | 80 KB |
| **One per 1,024 blocks** | **68.0** | **14.7 MB** | 321 KB |
| One per 4,096 blocks | 17 | 3.7 MB | 1.3 MB |
| Only the latest and the last of each epoch | 0 | 0 | unbounded |

Entropy coding is within 1% of its limit and needs an uncompressed fallback, so it would not lower
the proof size bound either.

Every header commits to all earlier ones, so any later finalization proves any block, and the last
row would suffice for proofs. We keep one per checkpoint for two other uses: a peer can authenticate
history in bounded ranges, and a store that loses both commit files has a certified tip to return to.
At 1,024 blocks, certificates are a fifth of the size of the headers; a longer interval saves at most
15 MB a day and lengthens replay.

The latest finalization is part of the block store's commit record. It therefore occupies constant
space, and no crash can separate it from its blocks.

## Replay against snapshots

Calculated for one hour (9,000 blocks of 169 KB) from the storage benchmark (0.52 ms of CPU to read
and decode a block) and the ledger benchmark (0.31 ms to replay it; 13 ms for `from_snapshot`):

| | Bytes to fetch | CPU to decode and execute |
|---|---|---|
| Replay everything | 1,521 MB | 7.5 s |
| Snapshot every 256 blocks | 32 MB of accounts + at most 43 MB | at most 0.2 s |
| **Snapshot every 1,024 blocks** | 32 MB + at most 173 MB | at most 0.9 s |
| Snapshot every 4,096 blocks | 32 MB + at most 692 MB | at most 3.4 s |

A downloaded snapshot is older by the checkpoint delay (256 blocks, 43 MB). A checkpoint job costs
0.5 s, or 5.1 s with 20 million accounts. At an interval of 256, the latter is 20 ms per block, which
exceeds the whole CPU budget of 16 ms.
