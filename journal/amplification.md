# What sends more under stress

**Problem.** On a host that was short of CPU time, emulated runs of 151 validators lost half of their throughput and
dropped 300,000 packets a minute, although the offered load was constant. The suspects were forwarding to each new
leader, complaints, repair, wider shard subscriptions and retransmitted votes.

**Method.** The simulator gave each validator 3% or 5% of a core for 10 s. It needs 3.1% without contention.

```sh
saltmarsh-sim scenario withhold-votes --validators 151 --onset-s 0 --duration-s 28 --timeline \
  --cpu-percent 3 --disturbance-start-s 4 --disturbance-end-s 14
```

KB/s sent per honest validator under the rules of 0.2.0, one run each. A dash is below 5.

| | Before | During, 5% | Next 4 s | During, 3% | Next 4 s |
|---|---|---|---|---|---|
| Final blocks per second | 3.0 | 1.9 | 4.3 | 0.8 | 0 |
| Total | 1,295 | 1,630 | 2,629 | 1,338 | 4,055 |
| Notarize votes, with shards | 939 | 983 | 1,804 | 752 | 2,874 |
| Finalize votes | 331 | 178 | 455 | 37 | 114 |
| Nullify votes | - | 94 | 26 | 54 | 124 |
| Certificate repair | - | 241 | 200 | 221 | 604 |
| Block repair | - | 16 | - | 13 | 142 |
| Complaints and demands | - | 93 | 101 | 235 | 127 |
| Forwarded batches | 8 | 11 | 11 | 18 | 35 |

**Causes,** by size:

1. **Blocks that never become final.** With a backlog, each new leader pipelines full blocks, its term fails, and the
   next one disperses the same batches. The signing time shows 7.8 new notarize votes per second in the last column,
   which accounts for its bytes, so retransmission is not the cause. This was not among the suspects.
2. **Certificate repair.** Its intervals were constants of 40 and 80 ms, with a fan-out that doubles. A validator that
   is merely slow requests several copies of a certificate of up to 67 KB.
3. **Complaints,** of which every late batch causes more.

Forwarding again was a wrong guess: it never reached 2% of the bytes.

With suspicions and the lottery, but still with complaints and constant repair intervals, the totals during the
contention were 1,193 KB/s at 5% and 925 at 3%, of which certificate repair was 113 and 353. In the next 4 s, 16 and
28 blocks became final.

**Limits.** Simulated links queue without limit and have no congestion window, and the SDK's copies are not simulated.
Every simulated run was back to normal 10 s after the contention, so this shows the sources of the extra traffic,
not the lasting collapse.
