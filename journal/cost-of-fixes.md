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

This time the release had the slower runs, so neither comparison shows a cost beyond the variation between runs.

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

Validators that return from an outage take 3.5 to 4.5 s longer to rejoin. The cause is not traced.
