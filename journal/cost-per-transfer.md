# CPU time per transfer

## Problem

Machines of three cores with three validators each saturate at 47,000 transfers/s, or at 3,600 single transfers/s, and
`reference` costs [twice the floor](fault-free-cost.md). These changes follow `perf` profiles of `3c94ede`.

The machine had a load average of 50 to 300 on 32 cores, and most runs fell behind their load. So the variants ran
[in one network](consensus-thread.md#cache-misses), with the release profile and frame pointers. No latency and no ratio to the floor was measured.

## Changes

A gain is the fall in the samples of the changed functions, in percent of all samples of a validator at `3c94ede`. One run per column.

| Change | `reference`, 151 validators | 60,000/s, 60 validators | `single_transfers`, 33 validators |
|---|---|---|---|
| Execution on a dense array of balances (`8f584ed`) | 1.9 | 4.9 | 0.3 |
| The erasure code [with GFNI](dispersal.md#gfni) (`3a73046`) | 0.9 | 1.4 | 2.6 |
| SipHash instead of SHA-256 in the reference index (`1ffb517`) | 1.0 | 2.1 | 0.5 |
| The mempool records each batch's height (`767a494`) | 0.6 | 1.2 | 0.6 |
| The state keeps eight receipts trees; a later run | | 1.6 | |
| **All, by process CPU time, in further runs** | **4.4; 2.1; 4.3** | **8.4** | **3.1** |

The mempool classifies its whole backlog twice per block. In a collapse of 16 validators, that took 43% of the consensus
thread before the change, and a quarter as much time after it.

In the SDK, a lookup table decodes 2 KB of hexadecimal claims in 2.8 µs instead of 6.9. That step was 2 to 3.5% of a load generator's time.

## Not kept

| Attempt | Result |
|---|---|
| jemalloc; mimalloc | `reference` +0.4%; −0.2%. At 40,000/s +3.5%; −1.4%. Single transfers −0.2%; −1.0%. |
| Encode a notarize vote twice instead of once per peer | Consensus thread +0.5% and −2.9% |
| No copy of the signature of a vote without a shard | Consensus thread +2.2% and −1.2% |
| Stripes of 128 B to 2 KiB with GFNI | None was clearly faster than 1 KiB. |

**Wrong guess: an allocation site costs what its samples show.** Allocation is 11% of a validator's time, and the copies of the
notarize vote alone had 2%. Probably the first large allocation of a step pays for sorting all chunks freed before it.

A load generator had 32 threads above 40,000 transfers/s, even on four cores. One per core is simpler, and changed its
CPU time by less than the noise: 207 and 185 ms/s against 190 and 233.

## Open defects

- **T3 is still missed.** In `reference`, the system calls that send and receive are 28% of the consensus thread, and validation 14% before these changes.
- **Witness copies cost 8% of a validator's time in `reference`.** Without them, the batch thread used 3.4 ms/s instead of 8.3, in one pair
  of runs. Sending them only for batches that a block has omitted would save most of that, and delay verdicts. It was not built.
- If validators that do not lead run the relay every 43 ms instead of 3, they save 4% at 60,000/s and 6% with single transfers. That
  experiment also delayed forwarding.
- The relay examines its whole backlog in each tick and block. In collapses, that was about 70% of the batch thread.
- Late clients add requests. With a median latency of 2.1 s, 56,000 batches had 62,583 cancelled attempts.
- **Both saturation rates equal the minimum payload window,** by calculation: 2.0 and 2.6 MB/s are 512 KiB per 260 and 200 ms. The window
  shrinks whenever blocks take more than T / 2 to complete, whatever the cause. Twelve validators on the emulated WAN without a bandwidth limit, which
  waited for cores but used only 0.27 each, carried 3,700 single transfers/s without a failed term. The window itself was not traced, and a
  [longer timeout](single-transfers.md#with-terms-and-verifying-clients) gained nothing on real machines.
