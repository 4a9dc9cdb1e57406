# Followers

## Problem

Only a validator could serve the chain, and an audit of the archive first covered a payment after 826 s. A follower must be at most 1 s behind
25,000 single transfers per second, and return within 15 s after 30 s down. It must not delay votes, and a stale one must state nothing false.

## Roofline

That load is about 19 MB/s of blocks. A block needs half a round trip, 15 ms on a link of 1 Gbit/s, one flush and its execution.
Followers verify no participant's signature, because the certificate covers the block.
To regain 30 s within 15 s, a follower needs three times the chain's rate: 57 MB/s. With 13 validators, a source already sends about 50 of its 125 MB/s.

## Where followers connect

Only the second option was built.

| Option | Result |
|---|---|
| As further peers of the validators' transport | Rejected. Their pings and handshakes would pass through the consensus thread, and they would share the pacer and the read budget of validators. |
| A second transport, with its own port and threads | Chosen. The only change to the transport is a peer that is never dialed. |
| The HTTP API | Rejected. Catch-up, its hedging and the exchange of restart records would exist twice. |

Both sides use a `replication.key`. With a validator's transport key, a follower that missed two rotations would be locked out, and a follower as a source would need a second rule.
IDs are 31 bits of the key's hash, so no operator assigns them.

## How new blocks arrive

Catch-up alone needs a claim, a round trip for a certificate and one for blocks, and starts the next round only afterwards. Its imports also end below
the certificate, where a node must serve nothing (D2). So the source sends each block with its finalization, as consensus does for a validator, and catch-up keeps its own job.
The subscription reuses `read_range` and `verify_response`.

Claims of sources cannot be verified, so they never displace a source. Only the follower's own progress does.

## When it serves

A validator learns of a restart with data loss from a quorum of peers. A follower may have one source, which may lie. Options:

| Option | Result |
|---|---|
| Trust the source's incarnation | Rejected. A survivor of the reversed chain would be believed forever. |
| Require a quorum of sources | Rejected. That is 101 operators. |
| Serve only while the latest certified block is recent | Chosen. It needs no trust, because the reversed chain has ended. The cost: no reads while the network is stalled. |

Both clocks are needed. The time since the import alone lets a source feed old blocks slowly. The timestamp alone fails while block time is ahead.
Two cases remain: a faulty source together with a reversed chain whose timestamps are ahead of the follower's clock, and a restart that is complete within the timeout.

An expiry needs no further rule. It follows from the blocks up to a timestamp, so it is true on the current chain however old the tip is.

## Measurements

`run_target.py R4` with 13 validators on emulated links of 1 Gbit/s, 54 s at 25,000 single transfers per second, a drain timeout of 10 s, and a third follower.
Three runs of cb882c69 on an otherwise idle machine with 32 cores. The lag counts from the first validator's finalization. Times are in ms.

| Follower | Figure | Run 1 | Run 2 | Run 3 |
|---|---|---|---|---|
| One source at 100 ms, never down | Lag p50; p99; maximum | 135; 1,084; 1,135 | 103; 441; 515 | 110; 338; 383 |
| Sources at 2, 80 and 140 ms, 30 s down | Time to a lag of 1 s | 13,690 | 20,233 | 13,609 |
| One source at 100 ms, 30 s down | The same | never | never | never |
| The network | p99 of acknowledgements; failed terms | 11,407; 3 | 572; 0 | 710; 0 |

- In run 1 the network itself fell behind, and the history check failed with 17,296 transfers unacknowledged at the drain timeout. The violations were not
  recorded, and no run without followers was made beside it. The followers' lag first rose after 10 s, while two of the three were down.
- One source supplied 1.45 times the chain's rate, also after the load had ended. That is 28 MB/s, or 2.8 MB per round trip, which matches Linux's send buffer of 4 MiB.
  A larger `net.ipv4.tcp_wmem` was not tried.
- Catch-up from three sources took rounds of 8.8, 2.6 and 0.9 s. In run 2, the subscription after the second round stayed 2 s behind, at the rate that the same limit gives the source at 140 ms.
  A follower now prefers the nearest source. That change is not measured.
- On loopback of a shared machine, a subscription alone regained 2 s per second, and needed about 7 s after 8 s down. Catch-up from three sources needed 6.8 s there, because the processors were the limit.

## Whether followers delay votes

In one run of `R4`, latency rose to 6 s while a follower caught up. A source shares its link, its disk and its cores with its followers' threads,
so each run below also recorded the machine's disk and CPU figures. The product did not change, because no run showed a fault in it.

`run_target.py R4` has 70 s at the peak, and its first follower is down from 15 to 45 s. The machine had 32 cores and **one disk**, to which 13 validators write 530 MB/s.
A write usually takes less than 1 ms. The commits are 36acc10f, 70d12b9f and c4335645, with [these commands](one-machine-runs.md). Every history check passed.

| Followers' data | Change | p99 | Failed terms | Refusals | Catch-up, s | Lag of the other follower, maximum | Time per disk write |
|---|---|---|---|---|---|---|---|
| That disk | Void: 12% steal time | 21,717 | 1 | 379,248 | never | 23,789 | up to 19 |
| That disk | | 581 | 0 | 0 | 13.1 | 742 | up to 7 |
| That disk | | 463 | 0 | 0 | 14.9 | 472 | 1 |
| That disk | Seven sources | **8,309** | 2 | 113,568 | 30.2 | 2,098 | 3 from 40 s, then up to 18 |
| `tmpfs` | | **6,582** | 1 | 58,287 | 26.6 | 970 | 2 from 40 s, then up to 13 |
| `tmpfs` | Seven sources, including the leader; both were down | 356 | 0 | 0 | 13.7; never | | 0 |
| `tmpfs` | Both were down; `tcp_wmem` of 32 MiB | 427 | 0 | 0 | 13.2; 13.6 | | 0 |
| No followers | `S2` | 361 | 0 | 0 | | | 0 |
| No followers | `S2` | 562 | 0 | 0 | | | 1 to 2 from 48 s |

- **The disk is the probable cause.** In both slow runs, writes and the median validator's finality slowed 5 s before the follower returned. The second time, no follower used that disk.
  Once the disk kept up, a catch-up from the leader did not change the p99. This is no proof: the disk also slowed in a run without followers, but that network kept up.
- **The link is bounded.** On 100 Mbit/s links at 2,500 singles/s, with all data on `tmpfs`, each of the 13 validators served its own follower after 37 s down.
  The worst p99 per 2 s rose from 440 to about 500, and was 620 at their start. No term failed. With two followers on each of seven validators, it rose from 480 to between 470 and 760,
  and to 1,168 while other programs wrote up to 1.7 GB/s. Those two runs were on a saturated shared machine.
- **One distant source** is limited by the kernel's send buffer, as guessed. With `net.ipv4.tcp_wmem = 4096 16384 33554432`, one source at 100 ms sufficed.
  A process cannot raise that limit for itself, so the manual names the setting. Several connections per source would avoid it, and were not built.
- The history check that failed with cb882c69 did not fail again, so its violation remains unknown.
- A control with a second writer on the disk and no followers was void, because it started that writer before the load.

## Failures and wrong guesses

- At first, a follower served again as soon as any source reconnected within the timeout. The test of a fork showed it answering from the old chain while its source had the other one. Losing all sources now ends the permission.
- A refusal was final once one trusted server had joined the untrusted followers that refused. Such a follower could forward the batch that it refused, which then executed.
- The window counted only the contents of blocks. A message with 4,096 empty items takes 128 KiB, so a source could fill gigabytes of its follower. Each item now counts 32 bytes more.
- A source's rate starts at 1 MiB/s and took 1.2 s to reach 18 MB/s. A follower that had just started judged each source as late after 1 s, moved to the next cold one, and then fell back to catch-up. A new source now gets 2.5 s, and catch-up waits for 3 s.
- On a shared machine with 34 to 44% steal time, the emulator delayed packets by 40 to 86 ms at the 99th percentile. The pacer took that for a full link and fell to 1 MiB/s, so followers were 2 to 26 s behind. Those runs are void, but show the priority: followers yield first.

## Details of release 0.5.0

These add to [the manual](../docs/operators/followers.md).

### When a follower serves

A [restart with data loss](../docs/operators/recovery.md#restart-records) reverses certified blocks, and a faulty source could hide that. But a reversed chain makes no new block.
So a follower answers from the chain only while all of this holds:

- A source that itself serves has been connected ever since the follower imported its latest block.
- That import was at most `api.stall_timeout_ms` ago, 5 s by default.
- The block's timestamp is at most that timeout plus `max_clock_skew_ms` behind the follower's clock.
- The block's timestamp is after the follower's start ([why](bugs/follower-serves-a-lower-height.md)).
- The block has its own finalization, and is at or above the first height that some source has claimed since the follower's start.

Otherwise it answers `not_ready`, also while the whole network is stalled. Run NTP on it.
With one honest source, it learns of a restart, moves the reversed blocks aside and continues. A conflicting header [stops it](../docs/operators/incidents.md#a-forked-chain).

`/health/ready` names the cause. `saltmarsh status` and the metric `saltmarsh_follower_lag_milliseconds` show the age of the latest block, which includes the time to finality.

### Protocol

Followers use the [transport](../docs/developers/transport.md) on their own port and threads, so nothing of theirs queues ahead of a vote.
A source sends all of them together 1 MiB/s, plus up to 256 MiB/s that its link has [to spare](../docs/developers/catch-up.md#spare-capacity). They take turns, one message each.
`catch_up.upload_bytes_per_s` replaces that rate by a fixed one.

A follower subscribes to the nearest source, which sends each new block with its finalization, up to 48 MiB ahead of the follower's imports.
It changes to another if no block has arrived for 1 s, or if the latest is over 2 s old and the source is slower than the chain. Invalid data suspends a source for 8 s.
With Linux's default buffers, one source supplies about 3 MB per round trip. At 25,000 single transfers per second, list three sources, one of them within 50 ms.
Catch-up downloads from all sources at once. It takes over while two of them are more than 48 blocks ahead, or after 3 s without a block.

| Type | Lane | Message |
|---|---|---|
| 0, 1 | Sync | The requests and responses of [catch-up](../docs/developers/catch-up.md#messages) |
| 2, 3 | Sync | `Subscribe`: ID and next height, repeated as an acknowledgement; `Unsubscribe` |
| 4 | Sync | `Blocks`: ID, first height, finalization, and a range below it |
| 5, 6 | Consensus | The source serves no clients; its epoch and height |
| 7 | Batch | At most 1,024 batches |
