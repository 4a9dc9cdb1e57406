# Fault campaigns on the release

## Simulator

| Commit | Seeds at n = 4 to 13 | Failures | Seeds at n = 151 | Failures |
|---|---|---|---|---|
| `1e6ae41` | 1,000,008 | 27 | 209 | 0 |
| `9d4dd6a` | 1,000,008 | 0 | 228 | 0 |
| `efebe6e`, new seeds | 1,000,008 | 0 | 228 | 0 |

About 250,000 earlier seeds had shown none of the 27. They had four causes in the validator and two in
the checker: see [liveness](campaign-liveness.md), [storage](campaign-storage.md) and
[recovery](campaign-recovery.md). The second campaign finalized 30 million blocks in 3,493 virtual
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
