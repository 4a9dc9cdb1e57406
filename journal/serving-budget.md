# One budget for serving peers

## Problem

Fifty peers that requested blocks stopped finality on 100 Mbit/s links. A claim to be behind earned 7 MB from
every validator, and a stall raised all rates eightfold, so the flood sustained the stall that it caused.
A faulty peer cannot be told from one with an empty disk, which needs about 170 MB within seconds.

## Options

| Option | Outcome, by calculation unless a run is named |
|---|---|
| Only a total rate | A flood takes it, and an honest validator that a stalled network needs never catches up. |
| A fixed burst per peer | It is either too small for large blocks and states, or gives a flood 358 MB per validator. |
| Suspending peers that repeat requests | Their handshakes cost more CPU time than refusals. |
| A credit per peer, sized by the snapshot and the blocks above it | Chosen. It covers a rejoin from f + 1 servers and is small on a small chain. |

Pacing is done by the lane, across all peers. `SO_MAX_PACING_RATE` applies per socket, so 50 peers that open
their receive windows together would still fill the link.

At 151 validators and 10,000 transfers/s, 50 peers that claim to be behind and never repeat a request can get
up to 250 MB from each validator once, at 4 MiB/s, and then 0.43 MB/s. Peers that repeat themselves get one
response each and then 3.5 KB/s together. Both figures are calculated.

Neither can fall to the 0.25 MB/s that a limit of 1.5 times an outage's traffic would leave, by calculation.
The chain grows by 0.425 MB/s, and 100 honest servers cannot tell a validator that is behind from the 50
faulty ones. Merely keeping pace with the chain therefore costs each server 0.21 MB/s for those 50, and a total
of 0.25 MB/s shared with them would take over half an hour for a rejoin that must take 30 s. Lifting such a
total only during a stall would let the faulty peers cause that stall whenever one honest validator is behind.

## Measurements

31 validators on the emulated WAN, 5,000 transfers/s, 90 s, one run each, side by side at a load average of 67.
The flood was restricted to the sync lane.

| | Acknowledgement p99 | Sent per block | Of that, responses | CPU per block |
|---|---|---|---|---|
| 10 validators down | 1,013 ms | 179 KB | 0 | 13.1 ms |
| 10 validators flood | 1,014 ms | 258 KB | 26 KB | 12.0 ms |

Most of the difference is the votes that go to ten more peers. With consensus repair requests in the flood too,
and no bound on their responses, those took 570 KB per block and p99 was 43 s (10,000 transfers/s, load 118).

The rejoin times are [below](#rejoin-times). On the emulated WAN the links dropped 25,000 to
31,000 packets in those runs, presumably at the two downloading validators, whose default rate exceeds
100 Mbit/s. A lower default would miss the 10 s target on a fast network. Fifty validators with empty disks took
19 s among 151 with the previous limits, and were not measured again.

## Backfill past lost blocks

The search used one cursor, which the shortest claim of a pruned range advanced, so a single false claim hid
all later blocks. Refusals now name the next available height, and each peer has its own cursor. That also
removed the random steps.

The range that is recorded as pruned had the same fault. It ended at the shortest claim among the peers with
few failures, so that a peer that extends its claim slowly could not set the pace. Once the honest peers had failed
three requests, the only such claim was the false one. The range now also ends at the (f + 1)-th longest claim.

## Rejoin times

Two of 31 validators lose their disks at 5,000 transfers/s, on one 32-core machine that other jobs saturated;
one run each. The time runs from the restart until the slower one votes for a block that becomes final. The
p99 covers the acknowledgements from the start of the fault until then.

| Network | Time, s | Acknowledgement p99, ms |
|---|---|---|
| Loopback | 5.6 | 509 |
| Emulated WAN, 100 Mbit/s | 20.0 | 776 |
| The same, while 8 validators flood the sync lane | 20.8 | 984 |

The [workload](../docs/developers/benchmarking.md) is `rejoin.toml` with `network.validators=31`, `network.history_blocks=1832`
and `fault.0.validators=29-30`. That chain ends 808 full blocks after a checkpoint, as one of an hour does.
The largest RSS was 127 MB.
