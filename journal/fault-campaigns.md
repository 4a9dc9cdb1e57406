# Fault campaigns

## Simulator

| Commit | Seeds at n = 4 to 13 | Failures | Seeds at n = 151 | Failures |
|---|---|---|---|---|
| `1e6ae41` | 1,000,008 | 27 | 209 | 0 |
| `9d4dd6a` | 1,000,008 | 0 | 228 | 0 |
| `efebe6e`, new seeds | 1,000,008 | 0 | 228 | 0 |

About 250,000 earlier seeds had shown none of the 27. They had four causes in the validator and two in
the checker: see [liveness](bugs/campaign-liveness.md), [storage](bugs/campaign-storage.md) and
[recovery](bugs/campaign-recovery.md). The second campaign finalized 30 million blocks in 3,493 virtual
hours. Its slowest resumption with exactly a quorum took 14.7 s, and that of the third 14.1 s. At `efebe6e`
the simulator detected all 42 mutations.

## Real machines

`saltmarsh-witness` recorded 151 validators in the WAN setup at 10,000 transfers per second, seven of
them Byzantine. Each run had power loss on one machine, on a region, on all machines and again during
their recovery; a pause; symmetric and one-way partitions; 3% packet loss; a slow and a full disk;
clocks 30 s ahead and 60 s behind; restored old disks; a machine replaced by an empty one; and a key
rotation.

| Commit | Seed | Duration | Acknowledged transfers | Failed checks |
|---|---|---|---|---|
| `1e6ae41` | 77001 | 400 s | 4,039,453 | 0 |
| `c142dcd` | 88002 | 300 s | 2,933,554 | 0 |
| `0f79ea2` | 99003 | 350 s | 3,452,838 | 0 |
| `efebe6e` | 99005 | 320 s | 3,057,132 | 0 |

In the last run, the longest finality gaps with a quorum were 2.1 s when a region lost power, and 2.7 s
when three machines could send but not receive.

## A ten-minute partition

The first local run of `long_partition` failed its liveness check: finality resumed after 13.0 s. Other
jobs had raised the load average to 280, and the load generator itself ran 44 s late. The same binary
and workload, with scheduling priority over those jobs, resumed after 0.8 s. The code was not changed,
so a machine that starves its validators can still miss the 5 s limit. Three runs of `efebe6e` on a
nearly idle machine resumed after 1.2, 0.8 and 0.9 s.

## Soak

Seven validators of commit `3035237` ran for 75 minutes on one 4-core machine at 2,500 transfers per
second: 10.9 million transfers, no failed check. One validator was down for an hour and voted 1.7 s
after its restart. The p99 of each 500 s stayed between 411 and 417 ms. Validator 0 kept 42 to 44 open
files and a 12 MiB WAL. Its RSS was 94 to 99 MB from minute 13, and 104 MB after the rejoin.

The soak of `efebe6e` had seven validators in three regions at 5,000 transfers per second: 75 minutes,
21.8 million transfers, no failed check. The validator that was down for an hour voted 2.6 s after its
restart. The p99 of each 300 s was 740 to 747 ms while it was down, and 647 to 656 ms otherwise. The
others kept 42 to 45 open files and a 12 MiB WAL. Their RSS was 100 to 104 MiB from minute 15, and at most
110 MiB after the rejoin. The returning validator had 162 MiB after its backfill.

## Release 0.3.0

The simulator ran 284,000 new seeds from 918000000: 140,000 at `3c94ede`, 64,000 at `ba0ab4c` and 80,000 at `28e8da0`.
None violated safety. Three violated P5:

| Seed, commit | Cause | Remedy |
|---|---|---|
| 918052871, `3c94ede` | An abandoned chain's checkpoint above the tip blocked the queue of snapshots. A new member that the quorum needed could get neither a snapshot nor the pruned blocks. | `ba0ab4c` orders the queue by height. |
| 918180743, `ba0ab4c`; 918273257, `28e8da0` | A needed voter's clock was slow. A term with a complete but unfinalized view reset `short_term_count`, which disabled L5's use of the parent's timestamp. | Use it in every even term after six failed ones. The seeds then resume in 9.4 and 6.7 s. |

`tools/check_combined_faults.sh` ran over loopback on a machine with a load average of 40 to 140, so its latencies mean nothing.
No check failed. The last column counts the transfers of the latency table. The first row precedes the fix of `authority submit`.

| Commit | Seed | Validators | Interval, ms | Rounds | Acknowledged |
|---|---|---|---|---|---|
| `3c94ede` | 9101, twice | 7 | 50 | 1 | 349,160; 343,367 |
| `ba0ab4c` | 9102; 9103 | 13 | 50; 400 | 2 | 202,405; 219,050 |
| `ba0ab4c` | 9104; 9105 | 19; 16 | 50; 400 | 3; 2 | 257,163; 455,445 |
| `28e8da0` | 9106; 9107 | 10; 19 | 50; 400 | 6; 2 | 471,390; 160,236 |
| `28e8da0` | 9110; 9111 | 31 | 50; 400 | 1 | 461,836; 407,912 |
| `ef88f0a`, without LTO | 9112; 9113 | 13 | 50; 400 | 2 | 143,226; 154,516 |

A first run of 9107 timed out, because an unrelated process took the ports of a validator that was down. The scripts now use
their own loopback addresses. `tools/check_upgrade.sh` passed all eight scenarios from both 0.1.0 and 0.2.0, at `3c94ede` and at `28e8da0`.
Nothing here had 151 validators, a WAN, packet loss or a real power loss.

### Open defects

- **One slow clock beside f faults stops most terms.** A Byzantine validator that withholds its votes still completes L5's quorum of
  clocks. Leaders then keep their own time, and the slow validator does not vote. With a clock 8 s behind, four runs had gaps of 4 to 7 s
  while a quorum was connected, and batches expired in some. Only 9102, 9105 and 9113 were traced. Not tried: after a failed term, use
  the time that all live clocks accept.
- **A validator whose clock is ahead by more than `batch_ttl_ms`** takes every submission for expired, and answers `unknown` only after
  `wait_ms`. Its response head reports `clock_skew`.
- **Honest leaders lose terms for `censorship`** at `max_payload_bytes_per_s` = 500,000: ten in the first run of 9107, and one in the second.
  This was not traced.
