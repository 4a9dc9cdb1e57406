# The remaining targets on one machine

## Problem

Several targets had no figure, or only one of a 15 s peak. These runs measure them without a change to the product.

The machine had 32 cores and one disk, and its host had other tenants. The build was `cargo build --release -p saltmarsh-bench`, with 16 code generation units,
of commits 36acc10f to 11e3b3d6. Each row is one run of `benchmarks/run_target.py --program target/release/saltmarsh-bench ARGUMENTS`. There was no time for three runs of each.
Times are in ms. Every history check passed, except that of `R2`. [Followers](followers.md#whether-followers-delay-votes) has `R4`. Its variants set
`follower=[{sources=[0,4,8,12,2,6,10],outage_s=[15,45],data_directory="/dev/shm"},...]`.

## Capacity, reads and attacks

| Arguments | p50 | p99 | Maximum | Longest gap | Refusals | Failed terms | Other figures |
|---|---|---|---|---|---|---|---|
| `S2` | 271 | 361 | 906 | 153 | 0 | 0 | |
| `S2` | 312 | 562 | 1,279 | 248 | 0 | 0 | |
| `S2 --set phase.1.duration_s=58` | 276 | 368 | 557 | 237 | 0 | 0 | |
| `R3` | 408 | 653 | 703 | 421 | 0 | 0 | All 200 consumers at the tip after 9.8 s |
| `R2 --set phase.1.duration_s=30`, **void** | 13,477 | 40,405 | 50,117 | 480 | 28,345 | 0 | 11,006 of 25,000/s |
| `O5 --set phase.0.duration_s=60` | 531 | 876 | 1,703 | 636 | 4 | 0 | |
| `O6 --set phase.1.duration_s=40` | 373 | 731 | 1,699 | 358 | 0 | 1 | The failed leader was faulty. |
| `O7` | 503 | 808 | 1,251 | 975 | 0 | 1 | The failed leader was faulty. |
| `O7-partition`, **void** | 8,997 | 71,148 | 76,463 | 17,932 | 14,386 | 3 | Resumption after 3.2 and 6.8 s; 26,621 unanswered |

In `O7-partition`, the emulator was 145 ms late at the 99th percentile, and the generator 425 ms.
In `R2`, the machine was 85% busy and the generator was 3.2 s late. Check 7 failed, because feeds had not reached the last block 30 s after the load.
Only the first four violations were kept. That target needs more machines.

## Overload

On 100 Mbit/s, 30 s of 4,500 singles/s had a p99 of 643, and 55,000 batched transfers/s had 410. The capacities are at least those rates, and were not searched further.

| Arguments | Offered/s | Goodput/s | Longest gap | Failed honest terms | p99 of small participants | p99 of refusals | Unanswered | Normal again |
|---|---|---|---|---|---|---|---|---|
| `O1-100-singles --capacity 5000` | 10,004 | 4,162 | 1,404 | **5** | **3,075** | **30,015** | 48,041 | **never** |
| `O1-100-singles --capacity 4500` † | 9,002 | **3,916** | **3,222** | **6** | **2,974** | **2,983** | 33,999 | **never** |
| `O1-100 --capacity 60000` | 120,220 | 78,379 | 413 | 0 | **1,612** | **1,545** | 0 | **9 s** after the backlog |
| `O1-singles --capacity 25000` † ‡, **void** | 50,016 | 10,069 | 1,516 | 1 | 23,260 | 36,608 | 268,908 | never |
| `O1 --capacity 500000` † ‡, **void** | 1,000,836 | 170,642 | 1,000 | 0 | 17,529 | 71,303 | 16,880,141 | never |

† `--set traffic.drain_timeout_s=30`. ‡ `--set phase.0.duration_s=5 --set phase.2.duration_s=25`. The void runs had 34% and 11% steal time, and a generator that was 3 s late.

Singles on 100 Mbit/s miss O1, O3 and O4. The links dropped about 99,000 packets in each run, and terms ended for censorship and for both timeouts.
The backlog outlasted the batches' lifetime of 60 s. From then on, the validators used 20 cores, half of them in `api-pool`, and acknowledgements arrived up to 83 s after finality.
The searches for tens of thousands of expired batches are a guess at the cause. No profile was taken.

## Soak test

`benchmarks/soak.py --wan --set links.validator_mbit_s=1000 --set phase.1.duration_s=270` acknowledged 6.76 million transfers without a refusal.
The p99 was 396, and its median per second was 354, 357 and 356 by thirds. The peak RSS was 908 MB.
Signing takes nearly as long as the load, so ten minutes did not fit the time for which the machine was available in one piece.

The script reported growth of memory and disk use, but it had counted the thirds from the start of the signing. It now counts them from the start of the load.
A second run, with `phase.1.duration_s=180` and `node.storage.max_payload_age_s=30`, passed. It had a p99 of 526 and no refusal.
By thirds, the RSS was 712, 847 and 894 MB, local disk use 997, 1,346 and 1,378 MB, and the median p99 503, 360 and 363. That is too short to rule out a slow growth.

## Beside release 0.4.0

Three alternating runs of 314c72d and 11e3b3d6, each with its own benchmark and default parameters. The load starts at 10,000 singles/s on an idle network.

```sh
saltmarsh-bench run benchmarks/workloads/single_transfers.toml --wan --output-directory results --set links.validator_mbit_s=1000 \
  --set network.validators=13 --set phase.0.duration_s=10 --set traffic.drain_timeout_s=15
```

| Release | Carried/s | p50 | p99 | Refusals | Failed terms |
|---|---|---|---|---|---|
| 0.4.0, **void** | 4,744; 4,550; 4,952 | 3,543; 4,238; 3,079 | 15,837; 18,522; 14,091 | 108,512; 123,439; 13,995 | 0; 0; 2 |
| 0.5.0 | 9,666; 9,690; 9,687 | 315; 271; 270 | 1,020; 773; 1,039 | 0 | 0 |

The old emulator, with 5 threads instead of 15, was overloaded in every run, and 268 to 665 ms late at the 99th percentile. So this is no valid ratio of the two releases.
