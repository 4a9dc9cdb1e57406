# Single transfers on the WAN

## Problem

With one signature per transfer, blocks are 2.8 MB and each leader receives 7 MB/s of batches. The
target is a p99 of 1 s; the first run gave 3.7 s. Finality was only 60 to 100 ms above the floor
(248 ms), but leaders proposed half-empty blocks while a backlog existed.

## Attempts

WAN setup, 20 to 25 s, one run per cell. Each row includes the rows above it.

| Change | p50, ms | p99, ms |
|---|---|---|
| None, with BBR and with CUBIC | 883, 799 | 3,669, 3,024 |
| Forwarded batches coalesced for 3 ms; the leader's shard sent after the proposals (BBR, CUBIC) | 678, 620 | 2,133, 1,492 |
| Three forward targets (four runs) | 626 to 662 | 1,395 to 1,781 |
| Client: confirm a suspicion after 200 ms; hedge at 1.7 times the mean latency (2 and 3 targets) | 599, 608 | 1,785, 1,909 |
| Client: spread redirected batches; machines' clocks aligned (2 and 3 targets) | 546, 544 | 825, 793 |

The first guess was TCP's congestion window on the forwarding connections. It explained only a part.
Grouping each block's batches by region showed that whole regions were absent from some blocks.
Grouping them by ingress validator showed why: the client used 150 validators at first and 14 at the
end. It took late acknowledgements for dropped batches, suspected honest validators, and redirected
everything to the one with the lowest round trip. A single connection cannot carry 3 MB/s to a new
leader 220 ms away.

The last row has two changes, which were not measured apart. The clocks had drifted up to 141 ms from
each other in 50 minutes, which distorts pacing and the reported finality. The `reference` p99 stayed
at 655 to 683 ms while they drifted.

## Number of forward targets

On `reference`, one, two and three targets gave a p99 of 681, 656 to 679 and 661 ms, and a maximum of
880, 715 to 762 and 751 ms. Each target costs a validator 0.6 KB per block. The default is three,
because two consecutive failed leaders are common when a third of the validators fail.

## Unexplained stalls

Full runs gave a p99 of 944 and 1,802 ms at `0f79ea2`, and 2,273, 1,338 and 892 ms at `efebe6e`. Each slow
run stalled between seconds 35 and 44, when a machine has written about 2 GB. In the two examined, one
proposal reached its voters late, from different leaders. Write-back was the guess. Two more runs with a
probe on each machine did not stall (916 and 975 ms): dirty pages stayed below 30 MB, and a small sync
below 50 ms. So the guest's write-back is an unlikely cause; the host's was not observable.
