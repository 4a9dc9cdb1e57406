# Runs on real machines for release 0.3.0

151 validators in four regions. Each figure is the p99 of one run, in ms. Machines, leaders and durations differ, so the columns do not rank the builds.
`docs/performance.md` has the details of the last one.

| Workload | 3c0037c | c3407e5 | 762726b | 08352cd | 1506ab2 |
|---|---|---|---|---|---|
| Median steal time | 1 to 12% | 2 to 7% | 3 to 7% | 10 to 17% | 7 to 16% |
| `reference` | 662; 668; 692 | | | 740 | 656; 673; 676 |
| `outage` | 770; 778; 798 | | 868 | 972 | 762; 820; 870 |
| `byzantine` | 696; 726; 736 | 898 | | 997 | 732; 740; 987 |
| `mass_return` | 721; 817; 31,927 | | 682 | | 710 |
| The same with 2,000 clients | | 839 | | 906 | |
| `outage` at 50 ms | | 862 | | | 1,172; 1,225 |
| `suspension_return` | | | 809 | | 1,234 |
| `request_flood` | | 4,154 | 4,009 | | 1,279 |
| `censor` | | 2,174 | | | 1,501 |
| `byte_flood` | | | 1,497 | | 2,038 |
| `junk_signatures` | | 900 | | | No verdict |

A prototype of c550c70 with [CUBIC](transport.md#cubic-was-never-selected) ran for 15 to 35 s each: `outage` 777, at 50 ms 1,466, `withhold_votes` 1,083, `request_flood` 1,283,
60,000 transfers/s 2,054 and 2,360, and 6,000 single transfers/s 13,152. At 60,000/s the kernel, which includes the tunnels' packets, took over twice the user time, and
the leader's nearest voters voted 20 to 70 ms after its timestamp.

## Open defects

- **`junk_signatures`:** in three regions, the slowest batches took 10 to 20 s, while the batches' p99 was 800 to 900 ms. One generator was still waiting 12 s after the load, and was stopped.
  Finality was normal. The guess is that clients went from one suspended validator to the next; this was not traced.
- **Honest terms still end by the finalization timeout** without a spare vote: once in `suspension_return`, twice in `byte_flood`, and once in each `outage` at 50 ms.
  The slowest seconds of those outages follow the validators' return.

## Cost

Real machines took 1,191 core-hours for this release. About 47 of them were for runs whose results were lost. Alternating comparisons on one machine took at most 115.
