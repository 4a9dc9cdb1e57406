# What the fixes after release 0.3.0 cost on the main path

`saltmarsh-bench run benchmarks/workloads/reference.toml --wan --set phase.0.duration_s=30` ran alternately on both commits,
with 151 validators on one otherwise idle machine with 32 AMD EPYC cores. Every history check passed.

| Commit | Acknowledgement p50, ms | p99, ms | Longest gap, ms | CPU time, s |
|---|---|---|---|---|
| 22edde8 | 516, 515, 504 | 759, 763, 755 | 546, 451, 439 | 931, 901, 887 |
| 860eec3 | 576, 504, 559 | 851, 755, 822 | 523, 456, 490 | 925, 911, 859 |

The CPU time did not change. Two of the three new runs were slower by 60 to 90 ms at p99, and one was not. A run of 30 s is
shorter than a term, so the region of its leader may explain that, but the leaders were not recorded and the cause is not traced.

A second comparison by the same method includes the later changes to the relay, the timeouts and protocol version 4:

| Commit | Acknowledgement p50, ms | p99, ms | Longest gap, ms | CPU time, s |
|---|---|---|---|---|
| 22edde8 | 502, 564, 544 | 768, 830, 812 | 442, 472, 438 | 894, 856, 823 |
| 5513b20 | 521, 520, 498 | 772, 781, 780 | 435, 423, 467 | 864, 855, 792 |

This time the release had the slower runs, so neither comparison shows a cost beyond the variation between runs. Nor does a third, after signer calls
got their own threads: p99 912, 772 and 799 ms for a79697d, against 787, 725 and 821 ms.

## Faults

`partition_restart` and `outage` ran unchanged with `--wan`, by the same method. Every history check passed. The emulator was overloaded in all
twelve runs, so the times are too high, and serve only for the comparison.

| Figure, ms | 22edde8 | fe5ec0c |
|---|---|---|
| Finality resumes after the partition | 3,257, 1,834, 1,821 | 3,657, 1,814, 1,609 |
| Finality resumes after all 151 were killed | 4,681, 4,309, 4,011 | 4,437, 5,572, 5,287 |
| All 151 have rejoined | 10,704, 11,783, 9,685 | 15,068, 14,073, 10,173 |
| `outage`: acknowledgement p99 | 3,683, 2,589, 2,881 | 5,990, 4,114, 2,834 |
| `outage`: the 50 have rejoined | 9,483, 8,888, 8,220 | 12,999, 12,793, 12,686 |

In these runs, validators that returned from an outage took 3.5 to 4.5 s longer to rejoin. The cause is not traced. A later comparison
shows a smaller difference, with overlapping ranges. The emulator was overloaded in `outage`, and every history check passed.

| Figure, ms | 22edde8 | 7230a2a |
|---|---|---|
| `reference`, 30 s: acknowledgement p50 | 511, 576, 486 | 531, 520, 524 |
| `reference`, 30 s: p99 | 757, 834, 734 | 786, 800, 780 |
| `outage`: p99 | 6,122, 3,439, 2,363 | 1,605, 2,806, 2,807 |
| `outage`: the 50 have rejoined | 11,253, 10,988, 8,653 | 11,099, 11,250, 11,786 |
| `byzantine`: p99 | 931, 1,839, 885 | 939, 954, 921 |
| `byzantine`: longest gap | 1,096, 2,406, 1,244 | 623, 462, 505 |
| `next_leaders`: p99 | 811, 744, 818 | 751, 1,808, 931 |
| `next_leaders`: longest gap | 858, 838, 837 | 890, 2,026, 776 |

Each commit had one run with three failed terms, and those two runs have the high figures. No honest leader's term failed in `byzantine`
or `next_leaders`. Together, these two workloads used 4,217 to 4,345 s of CPU time, against 4,059 to 4,264 s for the release.
