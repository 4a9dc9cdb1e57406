# Emulated WAN

Every Byzantine figure came from loopback, where `byzantine` had a p99 of 1.1 s. On 51 or 19 real
machines it was 10.7 s, and a request flood stopped finality. The benchmark needed delay, bandwidth
and loss under real TCP, for 151 validators on one machine whose kernel has no netem.

## Design

Only the last row was built.

| Option | Drawback |
|---|---|
| Delay messages in a node hook | No congestion control, retransmission or socket buffers |
| TCP proxies | They acknowledge locally, so loss and window limits are invisible |
| One namespace and one TUN device per validator | 151 devices to poll, and clients need namespaces too |
| One multi-queue TUN device | The kernel steers by a flow table of 4,096 entries. There are 22,000 flows or more, so packets could change queues and be reordered. |
| One namespace, one TUN device per thread, and a route per destination | Addresses must be rewritten |

Exchanging the upper halves of the two addresses keeps both checksums, so a packet is forwarded with
a swap of two byte pairs. Segmentation offload stays on unless there is loss.

## Accuracy

One 32-core AMD EPYC virtual machine, 151 validators, loads of 45 s unless noted. The build is
0.1.0 (8686918) plus the changes of ba444f8, with 51 shared clients. Each figure is the acknowledgement
p99 of one run with its own leader schedule. The real WAN's figures fit only without a bandwidth limit,
and it carried up to 21 MB/s per validator, so the middle column is the comparison.

| Workload | Real WAN | Emulated, no bandwidth limit | With 100 Mbit/s |
|---|---|---|---|
| `reference` | 683 ms | 696, 707 and (30 s) 736 ms | 765 and (30 s) 778 ms |
| `reference`, finality p50 | 186 ms | 194, 193 and 203 ms | 258 and 269 ms |
| `reference`, 1% loss | 801 ms | 759 ms | |
| `outage` | 826 ms | 849 ms | |
| `byzantine` | 10.7 s, max 22 s | 9.1 s, max 22.6 s †; 4.0 s, max 5.5 s † ‡ | 21.7 s † |
| `silent_leader` | 6.9 s; 16.5 s | 5.7 s | 31.0 s |
| `slow_leader` | 2.0 s | 2.4 s | |
| `censor` | 5.1 s | | 6.4 s |
| `withhold_votes` | 4.6 s | | 19.2 s |
| `junk_signatures` | 4.6 s | | 58.7 s, gap 23 s † |
| `request_flood` | no block | | no block (flood of 12 s) † |
| `suspension_return` | 14 s, gap 7.7 s | 36 s, gap 17 s (60 s) † | 86 s, gap 23 s (70 s) † |

† The emulator reported itself overloaded. ‡ With the emulator of 9ffb802.

100 Mbit/s adds 65 ms to finality: a leader sends about 750 KB per block, and each voter 380 KB of
shards. A flood of 35 s ended in the kernel's out-of-memory killer, with 61 GB of anonymous memory in use.

**The runs with 50 flooding validators prove little.** The machine had 5% idle time during
`junk_signatures`, and packets were up to seconds late. With 61 validators, 20 of them faulty:

| Workload | p99 | Longest gap | Lateness p99 |
|---|---|---|---|
| `junk_signatures`, no bandwidth limit | 1.2 s | 1.0 s | 4.7 ms |
| `suspension_return`, no bandwidth limit | 2.7 s | 2.4 s | 1.7 ms |
| `request_flood`, 6 emulator threads | 39 s | 24 s | 2.8 s |
| `request_flood`, 20 threads ‡ | 3.4 s | 1.7 s | 45 ms |

So the slowdowns are reproduced, but the complete stall under a flood appeared only while the emulator
was overloaded. The first guess, that it was the real WAN's stall, is unconfirmed.

The new behaviors, at f468750, which has the consensus of 0.1.0: `withhold_shards` gave a p99 of 16.1 s
and a gap of 5.6 s, and `censor` of participants 20 to 29 gave 787 ms with a maximum of 2.1 s (25 s, no
bandwidth limit). `oversized_block` gave 15.9 s with 61 validators at 100 Mbit/s. There its 12 MiB never
arrived before the timeout, so no such block was notarized.

## Capacity

The stress test was `reference` with 50 ms blocks and round trips of 4 ms, which reached 12 blocks/s.

| Emulator | Packets/s | Lateness p99 | Busiest thread |
|---|---|---|---|
| ba444f8: 13 threads for peers and clients | 761,000 | 375 ms | 71% |
| f468750: 16 threads for peers, 4 for clients | 741,000 | 2.0 ms | 46% |

The second row also connects the clients before the start, runs them in other processes, and reads
before it writes. These changes were not measured separately. With equal bursts of reads and writes, a
busy thread never emptied its device, and the bound on lateness grew to seconds without any drop.

A packet costs about 10 µs. Half is the receiver's TCP path, which runs in the emulator's `write`.
Under a flood it costs about 20 µs, and the largest item of the profile is `_raw_spin_unlock_irqrestore`,
probably from waking the validators' threads. The heap and the allocator are about a tenth, so they
were left alone.

## One client per participant

A batch's ingress is independent of its signer, so "one client per participant, in the region of the
ingress" would need 800 clients and 120,000 connections. Drawing the signer conditionally on the region
keeps both Zipf distributions and needs at most 203. One process with a limit of 20,000 open files held
only 51 of them, so each region has its own process. With all of them, `reference` had a p99 of 701 ms
(f468750, 30 s, no bandwidth limit).

An API without tokens admits a client by finding its socket, which fails for a rewritten address. The
networks of `run` therefore have tokens.

## Details of release 0.5.0

These add to [the manual](../docs/developers/benchmarking.md).

### The emulator

| Field | Meaning |
|---|---|
| `links.round_trip_ms` | A square matrix over regions. Validator i is in region i modulo their number. A packet from region a to b takes half of entry (a, b). |
| `links.validator_mbit_s` | Optional. Limits each validator's peer traffic each way, with IP and TCP headers. Each direction queues 100 ms and drops the rest. |
| `links.loss_percent` | Optional. Drops this share of the peer packets, at an MTU of 1,500. |

A participant's client is in the region of its first ingress validator, and a read's client in that of its
validator. Clients use TLS, and get the delay only. `--generator-cores N` gives each region's load generator N
cores of its own.

The run moves into a private network namespace, so nothing on the host changes, and its validators are
reachable only through `nsenter`. It needs `ip` and `tc` from iproute2, access to `/dev/net/tun`, and
either root or unprivileged user namespaces. As root, the emulator's threads get real-time priority;
without it they are late whenever the validators use every core. Only `run` applies links.

The emulator shares the machine with the validators, so read the report's `emulator` section first:

| Figure | Definition, for the load period |
|---|---|
| `is_overloaded` | The lateness p99 exceeds 10 ms, or `overload_drop_count` is not 0. The run's latencies are then too high. |
| `lateness_ms` | An upper bound on how much later than the model each packet arrived. None is early. |
| `overload_drop_count` | Packets dropped because the emulator was behind |
| `loss_drop_count`, `queue_drop_count` | Packets dropped by `loss_percent` and by `validator_mbit_s` |
| `packets_per_s` | Delivered packets. Without loss, TCP sends up to 64 KB as one. |
| `thread_count`, `max_thread_utilization`, `has_realtime_priority` | The emulator's threads, and the busy share of the busiest one |

On 32 cores with 151 validators, the emulator forwards 740,000 packets/s with a lateness p99 of 2 ms.
`byzantine` overloads it in bursts, and 50 validators with `request_flood` or `junk_signatures` overload
the whole machine: run those with 61 validators. Without `validator_mbit_s`, the p99 of `reference` is 2
to 8% above that on real machines ([measurements](emulated-wan.md)).
