# Latency at the peak

## Problem

The parts of the payment path were rebuilt separately, and S2 still had a p99 of 938 to 1,521 ms. Propagation alone takes 336 to 386 ms.
The report's `timeline` now has the stages of each second, which separates the tenfold step of the load from the steady state.

## Causes

- **A block is sent, forwarded and executed whole.** By calculation, 1.8 MB take 35 ms to leave the leader of 13 validators, and 20 ms to leave a voter.
  The leader and the voters execute it in turn. All of that adds to the block interval.
- **The load only doubled per completed block.** A tenfold step took four completions, and left a backlog.

So a backlog of at least 512 KiB and five times the votes is now proposed after T / 12, and the load may grow fourfold.
S2 then has 20 blocks per second instead of 10, and twice the votes. A `reference` block stays below the threshold.

Each change by itself, in the simulator with 1 Gbit/s and one seed. The runs after a change were 3 s shorter, which gives the step more weight.

| Change | Load | p99; maximum before, ms | After |
|---|---|---|---|
| Fourfold growth | 25,000 singles/s, 13 validators | 787; 1,078 | 566; 599 |
| Sixteenfold growth, not kept | the same | | 563; 594 |
| Large blocks after 100 ms | 10,000 singles/s, 16 validators, 400 ms interval | 779; 848 | 631; 740 |

## Real processes

A separate machine of 32 cores, emulated links, no LTO, and **one run per row**. The low load lasted 3 s and the peak 5 to 10 s, so the step weighs far more than in
a full run. The steady p99 is that of single seconds. Every history check passed. The machine's speed varied: † marks runs in which its CPUs waited over 10 s for the host's.

| Target | Variant | p50 | p99 | Steady p99 | Remarks |
|---|---|---|---|---|---|
| S2 | Before † | 690 | 1,521 | | The backlog lasted 6 s; 9 refusals |
| S2 | **Both changes** † | 288 | 560 | 357 to 388 | No refusal |
| S2 | With CUBIC | 277 | 581 | 345 to 377 | |
| S1 | **Both changes** | 287 | 613 | 373 to 380 | No refusal |
| S3 | **Both changes** | 344 | 655 | 425 to 429 | No refusal; the target is 600 |
| S5 | **Both changes** | 312 | 610 | 411 to 417 | No refusal |
| S5 | With CUBIC | 311 | 539 | 388 to 393 | |
| S5-bulk | **Both changes** | 549 | 3,804 | | 598,000/s |
| S5-bulk | With BBR restarts | 628 | 3,299 | | 595,000/s |
| S5-bulk | With 32,000 transfers per block | 2,676 | 7,094 | | 279,000/s, at twice the CPU time per transfer |
| S4 | **Both changes** † | 1,045 | 6,267 | | 307,000/s |
| S4 | With BBR restarts | 1,646 | 6,393 | | 223,000/s |
| S4 | With those and jemalloc | 1,435 | 4,114 | | 296,000/s; 4.2 instead of 5.8 µs per transfer at a voter |
| S6 | **Both changes**, two void runs | 906; 866 | 3,464; 3,527 | | The generator was 107 and 97 ms late |
| S6 | With BBR restarts | 333 | 1,270 | 489 to 504 | Maximum 1,773; longest gap 458 |

In S6, the outage lasted only 4 s, and one term failed in each run.

## Not kept

- **CUBIC** gains about 10 to 25 ms in the steady state, but [collapses under loss](transport.md#packet-loss).
- **BBR restarts.** Selecting Reno and then BBR every second returns a connection to BBR's fast start, and avoids its periodic window of four packets.
  The only good run of S6 had them, but it also used less CPU time throughout, and they did not help S4. They were not run with loss or narrow links. Commit ea1ebcba has them, with `XR=1000`.
- **32,000 transfers per block.** S5-bulk made 40 to 50 full blocks per second, which is about what W = 16 allows. Larger blocks should lift that limit, but their one run was worse.
- **jemalloc** had one run, without a measurement of memory. Commit a817e49b has it.

## Open

- S4 probably needs more than this machine: 13 validators at 4 µs per transfer take 26 cores, beside the generator and the emulator. Their consensus threads lacked a core for a quarter of the run.
- When delays exceed the window's target, the window shrinks even if they come from CPU time, and a backlog then drains slowly. That may explain the void runs of S6.
- Nothing was run with 151 validators, or for a target's full duration.

## Against release 0.4.0

Three alternating runs of S1 gave no valid ratio. This build had a p99 of 562 to 587 ms. With its own benchmark, 314c72d did not finish within 60 s twice,
and its third run overloaded that benchmark's emulator. S4 and S6 did not fit the time of that comparison.
