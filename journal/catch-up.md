# Catch-up

## Problem

A validator that missed an hour lacks 9,000 blocks, or about 1.5 GB. It must vote again within 10 s,
although 50 of its peers may lie, and the others' p99 latency may rise by at most 10%.

Unless a section says otherwise, every figure comes from `saltmarsh-bench` on a 32-core machine that other jobs saturated (load
average 90 to 220). Each configuration ran once unless a range is given.

## Replay against a snapshot

31 validators, 2 million accounts, 1,300 full blocks, 100 transfers/s. Nine validators with an
`old_disk` fault started one after another, alternating between the three rows.

| Disk height | Method | Time until a vote for a final block (3 restarts) |
|---|---|---|
| 1,024 | replay 276 blocks | 1.2 to 1.6 s |
| 769 | replay 255 more | 2.4 to 2.8 s |
| 768 | snapshot at 1,024, then 276 blocks | 2.5 to 3.2 s |

A snapshot costs as much as about 256 full blocks, so that is the threshold. This was measured before
multi-buffer SHA-256, which speeds up both methods. At 5 ms per block, replaying an hour would take
45 s. The threshold ignores the size of the state: with 20 million accounts replay would be faster up
to about 2,500 blocks (calculated). [Certificate compaction](certificate-compaction.md) compares
checkpoint intervals.

## Rejoining at 10,000 transfers/s

A chain of 1,832 blocks ends 808 blocks after a checkpoint, as one of 9,000 does, so the work before
the first vote is the same. The time is that of the slowest rejoining validator.

| Validators | Rejoining | Blocks behind | Time | Longest finality gap | Largest RSS | Load average |
|---|---|---|---|---|---|---|
| 16 | 1, empty disk | 1,832 | 3.4 s | 0.5 s | 117 MB | 90 |
| 31 | 5, empty disk | 1,832 | 10.0 s | 0.6 s | 128 MB | 169 |
| 151 | 5, empty disk | 9,000 | 15.3 s | 0.9 s | 148 MB | 157 |
| 151 | 5, old disk | 1,832 | 11.4 s | 0.6 s | 174 MB | 190 |
| 151 | 50, empty disk | 1,832 | 52.5 s | 2.5 s | 164 MB | 183 |

Every run acknowledged every transfer and passed the history check. The rows are from different
commits. **No run with 151 validators met the 10 s target**, and none can show the effect on p99,
which was 0.7 to 7 s before the rejoin began. With 50 rejoining, finality never stopped, but
throughput fell to 4,100 transfers/s. With 31 validators, p99 was 674 ms during the rejoin and 677 ms
over the whole run.

## The same on a quieter machine

The suspects were the download limit, the flush of every 3 MiB import, and downloading blocks only
after the snapshot. None was the cause: the validators had lacked CPU time. The download code did not
change between these rows. The load average includes the run itself; a range runs from start to end.

| Chain | Other jobs | Load average | 5 old disks | 5 empty disks | 50 empty disks: time, longest gap, p99 |
|---|---|---|---|---|---|
| 1,832 | many | 100 to 132 | | 11.0 s | |
| 1,832 | some | 38 to 69 | 3.3 s | 4.0 s | 25.6 s, 0.95 s, 2.1 s |
| 10,024 | many | 35 to 92 | 11.1 s | 8.6 s | |
| 1,832 | not recorded | 46 to 75 | | | 20.8 s, 0.70 s, 10 s (generator delay 4 s) |

The runs with few or no other jobs are in [the serving budget](serving-budget.md#rejoin-times). Of 3.3 s, 2.6 s are the
download at its limit of 64 MiB/s. Fifty validators need about 10 GB, which takes 13 s at the
servers' total limit (calculated).

## Request floods

Every requester had a burst of 1 GiB and 8 MiB/s. Only catch-up needs a burst, so a peer that claims to
be current now has none. Its guaranteed rate is 1 MiB/s, and a shared 12 MiB/s keeps backfill at full speed
while nobody floods. A fixed 1 MiB/s would never catch up with a chain of single-transfer batches
(7 MB/s), so a lagging peer also gets three times the chain's growth.

| 8 flooders for 20 s, 151 validators | Sync bytes per honest validator and block | Per second | Load average |
|---|---|---|---|
| Before | 2,082 KB | 3.0 MB | 132 to 183 |
| After | 135 KB | 0.36 MB | 80 |

Reserving the burst for recent heights was rejected: a flooder would request those at no cost. It can
also claim to lag, and then gets the old burst and, at the reference load, about half the old rate
(calculated for 8). In the second run the same flooders' consensus repair requests cost another 1.0 MB per
block.

## Cost over time

Four validators, 20,000 accounts, 10,000 transfers/s. Each pair of chains ends at the same offset from
a checkpoint. Proofs are HTTP requests at random heights (300 blocks, 120 transfers); the transfers'
blocks had been read once a few seconds earlier. Certificates have three signatures here.

| | 1,832 full | 9,000 full | 1,152 empty | 2,000,000 empty |
|---|---|---|---|---|
| Restart until a vote for a final block (3 restarts) | 0.8 to 1.1 s | 0.7 to 1.0 s | 0.5 to 0.7 s | 0.4 to 0.6 s |
| Peak RSS, median | 62.0 MB | 62.1 MB | 50.5 MB | 50.4 MB |
| Block proof, p50 | 0.14 ms | 0.19 ms | 0.17 ms | 0.30 ms |
| Transfer proof, p50 | 2.9 ms | 2.9 ms | | |

Only the block proof grows, with the logarithmic length of its history path.

## Choices without a measured alternative

- **A history path per range.** Following parent digests down from the certificate would need every
  later header before the first block could be trusted. A path adds at most 700 bytes to a range of
  1 MiB at 2 million blocks, and lets ranges be verified in any order.
- **Tasks are derived in every step** from the tip, the target and the store's missing ranges. There
  is no retry queue from which a failure could lose a range.
- **Server limits are divided by n − 1.** A fixed limit per peer that suits four validators lets eight
  flooders take megabytes per second from each of 151.
- **Giving up on payloads is reversible.** Waiting until all peers say "pruned" lets one silent peer
  block header backfill forever. Accepting f + 1 such answers for good loses the payloads if their
  only holder is down. The validator does the latter but keeps asking.

## Mistakes that tests found

| Mistake | Found by | Fix |
|---|---|---|
| The search for further damage stopped at an empty block, so a damaged segment cost one replay retry of 1 s per run of nonempty blocks | cluster test | skip empty blocks |
| A pruned store without snapshots waited for a peer to get ahead, which a stalled network never does | review | the local state alone starts the download |
| The manifest of a removed snapshot was requested for up to 48 s | simulator | follow the newest checkpoint until a manifest arrives |
| A range planned before a snapshot kept its pruned first height, so no peer was asked | simulator | each request starts at the first needed height |
