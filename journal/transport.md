# Peer transport

## Problem

At 151 validators, each sends and receives about 300 messages per block. Plain TCP needs 17 to 21 µs
per message, or 5 to 6 ms of a 16 ms CPU budget per block. That is the roofline for the transport.

## CPU per message

`all_to_all --validators 151`, in µs per message. The machine was shared, so only figures in one row,
which were measured alternately, are comparable.

| Change | Load average | Plain TCP | Before | After |
|---|---|---|---|---|
| rustls for handshake and records (47e248f) | 5 | 21.2, 17.9 | | 30.7, 25.1 |
| Records protected in the lane's buffers (8fa4dd6) | 21 | 17.1, 17.1, 17.7 | 24.1, 24.8, 25.7 | 22.5, 23.3, 23.3 |
| Timers every 250 ms instead of 100 ms (776da2a) | 48 | 18.0, 18.0, 18.4 | 23.7, 22.3, 24.4 | 23.3, 20.4, 22.8 |
| `cubic` instead of BBR, on 47e248f | 5 | 21.2, 17.9 | 30.7, 25.1 | 27.5, 24.0 |
| `cubic` instead of BBR, after 776da2a | 60 | 20.2, 21.3, 19.6 | 25.5, 23.9, 24.5 | 27.2, 23.1, 25.4 |

- **Wrong guess: rustls would add about 1 µs.** That is its cost for a 750-byte record in a loop.
  With 151 processes of 150 connections each, it added 7 to 9 µs. User space took 27% of the samples,
  of which the AES routines took 2.3%; the rest was spread thinly over buffer handling, `malloc` and
  the first access to each key, which points to cache misses.
- **Exporting the traffic keys** and protecting records in two buffers per lane removed the
  allocation per sent record, and one allocation and two copies per received record. It gained 1.9 µs
  (7%) and 1.7 MB per process; we had expected 3.5 µs. The price is about 120 lines of record layer,
  tested against rustls in both directions, and a reconnect instead of a key update.
- **Fewer timer runs** gained 1.3 µs on average, which is close to the noise.
- **Congestion control** made no consistent difference on loopback, so the default is the system's.
  Its effect on bursts over long distances has not been measured: the test kernel had no `netem`.

The result is 1.12 to 1.30 times plain TCP. After the second change, user space took 20% of the
samples, and no user function more than 1.5%. The four AEAD entry points, which load the key, took
more (4.2%) than AES itself (2.4%). Prefetching keys was not tried, because `aws-lc-rs` does not
expose their address.

## Connection setup

- **The claim is in ALPN.** Network, version, lane and IDs are checked before any cryptography and
  authenticated by the transcript, so a connection takes 2.5 round trips including TCP. By
  calculation, a mesh with a 220 ms round trip returns within 1.2 s of a heal: up to 450 ms until the
  next connect, 220 ms until the batch lane follows, and 550 ms for its handshake.
- **Both sides dial.** With one dialer, a listener that restarts after a power loss would wait for
  the dialer's next ping to fail. Resolving simultaneous dials from the ClientHello keeps it cheap:
  in three runs of five partitions and three restarts, the observed node completed the minimum of 90
  handshakes each time.
- **The first tie-break was incomplete.** The partition test hung once. Reading the code showed two
  gaps. The lower ID had priority only while its handshake was running, but a TLS client finishes
  first, so a late ClientHello could replace the good connection with one that the peer had dropped.
  And with no consensus connection left, nothing detected silence, so the other lanes stayed open.
  Priority now lasts a second beyond the handshake, and the connector closes lanes that have been
  without a consensus connection for 3 s.
- **Rejected: limits per claimed ID**, since anyone could exhaust an honest peer's. **Rejected: a
  global limit on `accept`**, since a flood would fill the backlog for everyone. A suspended peer's
  dialer is instead left unanswered, and made 4 attempts in 20 s. A client that does not wait still
  costs 87 µs per connection on the connector thread.

## Back to rustls for records

Our own record layer and the inline assembly that prefetched its keys were cryptographic code to audit, so
we removed both. `all_to_all --validators 51 --views 40 --interval-ms 100`, user plus system CPU in µs per
message, alternating. The rustls build also has the control frames.

| Load average | Plain TCP | Own records (`d147b55`) | rustls | rustls, prefetched connections, `send` for one record |
|---|---|---|---|---|
| 37 to 43 | 11.7, 11.2, 12.1, 11.6 | 13.2, 14.8, 14.9, 19.4 | 19.4, 19.7, 20.3, 24.8 | |
| 70 to 82 | | 13.3, 14.9 | 17.9, 18.1 | 18.3, 17.9, 17.3 |

Two runs of the second row missed their deadline and gave no figure. rustls costs 3 to 6 µs per message. By
calculation that is 1.5 ms per block at 151 validators, or 3% of a core at 20 blocks per second. The profile
is as flat as before, with no user function above 2.3%. Prefetching gained nothing measurable and was
dropped. Writing all messages of a step in one record reduces the number of records instead; its gain was not
measured.

## Packet loss

Emulated WAN, Linux 7.3, the protocol with one view in flight, and f validators down, so that every vote is
needed. The variants of one experiment ran side by side at load averages of 60 to 118.

Finality p50 / p99 in ms, with about 200 blocks per run:

| | 10 validators, 20 transfers/s, 2% loss | 7 validators, 3,000 transfers/s, 1% loss |
|---|---|---|
| BBR | 494 / 2,195; 524 / 2,002; 517 / 2,655 | 651 / 4,074 |
| CUBIC | 533 / 1,622 | 873 / 14,678, with a growing backlog |
| `TCP_THIN_LINEAR_TIMEOUTS` | 550 / 2,601 | 748 / 2,254 |
| `TCP_RTO_MIN_US` 20 ms, `TCP_DELACK_MAX_US` 5 ms | 465 / 1,660 | 653 / 7,532 |
| `TCP_RTO_MIN_US` 50 ms | 488 / 1,538; 479 / 1,481; 483 / 1,358 | 593 / 3,065 |

We chose BBR where it is available, and 50 ms, which was better than the default in all four pairs. The p99 of
the second column is too noisy to rank the other options. 20 ms is below the 40 ms of a peer's delayed
acknowledgement. A follow-up ping was not built: by calculation it recovers after 1.25 round trips, about as
the shorter timer does, and it doubles the packets. BBR also does not restart slow start after an idle period;
the effect of that on a new leader's connections was not measured separately.

With 151 validators on the real WAN, BBR's pacing delayed every message. One run each, without loss:

| Workload | BBR: finality p50, ack p99 | CUBIC |
|---|---|---|
| 60,000 transfers/s, at acd3307 | 288, 3,995 | 218, 2,027 |
| 50 ms blocks, before shard subscriptions | 207, 438 | 200, 430 |

Both acknowledgement figures of the first row include a payload window that did not grow. The CUBIC runs
also had it on the API connections. So CUBIC is the default where shards fit its initial window.

### CUBIC was never selected

With 50 validators down and 50 ms blocks, latency [rose 10 s after the crash](repair-requests.md#a-step-in-latency-11-s-after-a-crash).
`ss -ti` on real machines showed BBR on every connection: the transport removed the peers from its configuration before it counted them. So
every earlier run with default settings used BBR. Up to 5 s after the crash, each of 31 sampled connections between Europe and Asia had a window of
46 packets or more. In three of four later samples, two to four had 4. BBR does that when a connection has seen no new minimum round trip for 10 s, and a crash
probably gives most of them one, by unloading the machines.

Real machines, one run of 15 to 32 s each, with a steal time of 11 to 27% and different leaders. Times are p50 / p99 of the acknowledgement in ms.

| Workload | BBR | CUBIC for votes | CUBIC on all lanes |
|---|---|---|---|
| 67 validators, 22 down, 50 ms | 480 / 1,483; two failed terms | | 437 / 721; none |
| 67 validators, 50 ms | 342 / 728; one failed term | | 327 / 477 |
| 151 validators, 50 ms | | 270 / 436 | 247 / 401 |
| 151 validators, 60,000 transfers/s | | 372 / 2,054 | 389 / 2,360 |

Alternating emulated runs of 25 to 35 s on an idle machine, p99 in ms. The later commit also has other changes. A leader crashed in the runs marked †.

| Workload | 3c94ede | 178ed51 |
|---|---|---|
| 76 validators, 25 down, 50 ms: finality | 532; 580; 560 | 366; 368 †; 358 |
| The same: acknowledgement | 647; 726; 643 | 492; 575 †; 535 |
| 151 validators, `reference`, 1% loss | 824; 779; 848 | 774; 756; 761 |
| 151 validators, 50 down, 0.1% loss | 917; 910; 956 | 929; 1,092 †; 1,049 † |

The other lanes keep BBR: by calculation, CUBIC carries about 110 KB/s over 160 ms with 1% loss, and the largest participant needs 72. A vote connection
whose window has fallen below 10 packets uses BBR until it has recovered; the gain of that was not measured. Networks of fewer than 64 validators still have BBR's periodic delay.

## Retired keys and duplicate processes

- **Replacing connections at a rotation.** The first version stalled a network of two for 1.6 s, because the
  rotated validator kept its previous key until its 2 s alternation ended. It now switches at once, and the
  dialer names the key that it expects, so two validators that alternate out of phase still meet.
- **A duplicate is proved by a probe,** not by an open connection, which a restarted process can leave behind.
  Only a reply to a probe that was sent after the second handshake shows two running processes.

## Figures of the transport alone

One 32-vCPU AMD EPYC virtual machine shared with other work, loopback, BBR.

```sh
cargo run --release -p saltmarsh-net --example all_to_all -- --validators 51 --views 40 --interval-ms 100 [--plain]
```

The example runs Simplex's message pattern without signatures, one process per validator. Figures
are medians over validators, with the range of four alternating runs at a load average of 40.

| | Plain TCP | Transport |
|---|---|---|
| CPU per message, sent and received | 11.2-12.1 µs | 19.4-24.8 µs |
| CPU per block | 1.1-1.2 ms | 2.0-2.5 ms |
| Anonymous memory per process | 0.6 MB (50 connections) | 3.2-3.4 MB (100 connections) |
| Launch of all processes to full mesh | 0.03-0.1 s | 0.5-1.4 s |

| Case | Result |
|---|---|
| 8 nodes, all packets dropped for 3 to 23 s: full mesh after the heal (15 trials) | 61-362 ms |
| 8 nodes, one restarts: full mesh (9 trials) | 13-23 ms |
| 50 peers that refuse connections, or drop packets (20 s each) | 0.33% or 0.49% of a core |
| Refusing one connection of a suspended peer, at 1,000 per second | 87 µs |

Packets were dropped with `tc qdisc replace dev lo root pfifo limit 0` in a network namespace.

## Details of release 0.5.0

These add to [the manual](../docs/developers/transport.md).

### Lanes

Each lane has its own connection per peer, so votes never queue behind bulk data. All lanes share
one listening port.

| Lane | Connected | Messages/s per peer |
|---|---|---|
| Consensus | always | 300 |
| Batch | always | 1,000, and one per 512 [granted](../docs/developers/transport.md#read-budget) bytes |
| Sync | from the first send by either side until 30 s without a message | 300 |

Bursts may reach 4,000 messages. Below 40 validators the 300 grows, up to 2,000. One poll reads at most 64 KiB per peer, or 2 MiB of granted bytes.

The sync lane writes at the rate that the link [has to spare](../docs/developers/catch-up.md#spare-capacity), in pieces of 2 ms and at least 16 KiB. On Linux the lanes also have descending socket priorities.

The thread that owns a lane drives its sockets: the messages of one step cost one `send` per peer.
From a block of 256 KiB until 16 smaller ones have followed, the `transport` thread does that for the consensus lane.
A background connector thread accepts, dials and runs handshakes. Each name lookup gets its own
thread.

### Read budget

A lane reads the bytes that its owner **grants**, and few others. TCP's flow control holds back the rest, so
the budget itself drops no message and disconnects no peer.

| Lane | Grants | Other bytes of all peers together, and their burst |
|---|---|---|
| Consensus | The votes of each block and twice its shard, and the response to each request ([C10](../docs/developers/protocol.md#certificates-without-broadcast)) | 1 MiB/s, 1 MiB |
| Batch | Each new valid batch, with up to two duplicates, each copy that the [relay](../docs/developers/relay.md) requested, and during a handover duplicates at the chain's rate | 2.5 MB/s, 512 KiB |
| Sync | While a request is outstanding: a finalization's size, or 16 MiB for bulk data | 256 KiB/s, 128 KiB |

- Except on the sync lane, a grant expires after 0.5 to 1 s.
- Other bytes become their sender's **debt**, which outlasts connections and falls at an equal share of the rate.
  A peer must leave as much of the burst unused as it owes, up to half, so those with less debt go first.
  One that owes less than 4 KiB never waits.
- While more than a third of the peers wait on the consensus lane, the validator itself is behind. Each of them then
  gets 16 KiB per turn, and keeps its receive buffer.
- What a socket accepts has already crossed the link, so its receive buffer has a fixed size: 3 MiB / n and at least 64 KiB,
  or 16 KiB on the sync lane. Grants raise it for 10 s, to three times those of 250 ms. The kernel tunes a buffer
  above 400 KiB. A peer that has to wait loses that increase, and the `trace` log reports `throttling a peer`.

Beyond their grants, a third of up to 151 validators can thus make another one read 3.8 MB/s on all lanes together,
after a burst of 2.3 MB. Their receive buffers take another 2.2 MB with 31 validators, and 7.4 MB with 151.
The [journal](inbound-capacity.md) has the measurements.

The budget does not bound:

- Packets that ignore flow control, tiny segments, and the first window of each new connection. Limit each member's
  bandwidth and connection rate in a firewall that precedes the narrowest link.
- New valid batches of colluding participants, and requested copies. The [mempool](../docs/reference/ledger.md#mempool) and the relay bound those.

### Delivery

- A connection delivers messages in order and without gaps. After `Disconnected`, any suffix of the
  sent messages may be lost, and the owner retransmits on `Connected`.
- A message has at most `max_message_bytes` (16 MiB). `send` refuses a longer one, and receiving one
  closes the connection.
- More than `max_queued_bytes` (40 MiB) queued for a peer closes the connection.
- Obsolete votes and shards must not delay current ones. So either side closes a consensus connection on which more than
  3 MiB / n, and at least 64 KiB, wait in one direction, the oldest of them for 3 s. That includes its socket's buffers. A connection
  is exempt until the validator has finalized another block, so whatever finality needs can cross a link of any rate.
- If a sync connection is not established within 5 s, its queued messages are dropped and the lane
  reports `Disconnected`.
- When a lane's queues and incomplete messages exceed 64 MiB together, it closes the connection with the
  most. Buffers grow only as bytes arrive and
  are freed when empty. Consensus messages of up to 4 KiB share allocations of 16 KiB; every other
  received message has its own.

### Failure detection and reconnection

- The consensus lane pings a peer after 700 ms without sending. A peer that is silent for 3 s, or has
  had no consensus connection for 3 s, is disconnected on all lanes. Timers run every 250 ms. Time
  during which the local process was paused or did not poll is not counted as silence. Consensus
  replaces a silent leader sooner ([protocol](../docs/developers/protocol.md), L4).
- A validator whose consensus thread is blocked stops polling, so it becomes silent. After 2 s, its incoming
  handshakes wait too.
- Data that stays unacknowledged for 30 s closes a connection on any lane.
- The other lanes ping after 10 s without sending, so that firewalls keep their state.
- Both sides dial, so one reachable direction is enough. A validator whose first dial of a sync connection
  does not get through asks the peer to dial. A new
  authenticated connection replaces the old one. When both dial at once, the lower ID has priority.
- An unanswered connect is repeated every 400 ms. A refused one backs off from 50 to 800 ms.
- Above 160 peers, the 400 ms and the connect timeouts grow in proportion, and first dials are spread
  over 14 ms per further peer: a mesh of 601 forms in about 3 s at best.
- A peer may establish 8 connections per lane at once, then 2 per second.

### Unauthenticated connections

A wrong network, version, ID or key is refused from the ClientHello, before any cryptography.
A suspended peer gets no answer, which keeps its dialer waiting for up to 10 s. Refusals are counted
in `refused_handshakes` and logged with their cause, as a warning at most every 10 s.

Limits before authentication apply to the source address (a /64 for IPv6), never to the claimed ID:

| Limit | Value | When exceeded |
|---|---|---|
| Pending incoming handshakes | 1,024, or what the [limit of open files](../docs/operators/node.md#host-settings) leaves | the source with the most loses its oldest |
| Answered handshakes that do not authenticate | 256 per source, then 20/s | the source's handshakes wait, in order |
| One handshake | 10 s, 32 KiB | closed |

Each peer also has three pending handshakes reserved for the address at which it is dialed. No other address can evict those.

A flood can delay a peer that shares its source address, and can occupy the connector thread, but
never a lane's thread. Restrict the peer port to members' addresses with a firewall.

### Changing peers and keys

`Transport::set_peers` replaces the peer list. An ID may be listed with several keys and addresses, and a
connection stays open while its key is listed. A validator lists the keys of the previous epoch as
**retired**, so that their holders can learn how that epoch ended. While it lacks history, it also lists validators that
were removed earlier, and answers none of their requests.

| Connection with a retired key | Rule |
|---|---|
| Consensus and batch lanes | It gets only the height of its last block. |
| Sync lane | It gets nothing above that block. |
| The ID has a current key | Its votes and batches are dropped, it cannot get the ID suspended, and it is refused while the current key is connected. Both sides dial until a connection with current keys replaces it. |

### Incarnations

After a [restart](../docs/operators/recovery.md#restart-records), validators of the reversed chain must not take part in the current one. The handshake therefore compares incarnations.
If they differ, the consensus and batch lanes carry only control frames, and the sync lane [only the restart records](catch-up.md#restarts).
Wire version 3, that of release 0.4.0, states the first incarnation. A validator of a later incarnation refuses it.

### Duplicate processes

Each process has a random ID. When another process dials with the keys of a connected peer, the listener
holds the new connection back and probes the old one. If that closes, or does not answer within 2 s, the
new one replaces it. Otherwise the new process is told that it is a duplicate. It exits after such reports
from f + 1 peers within 10 s, or from 2f + 1 if it has already served clients.

### Peer details

On the consensus lane, peers state their build and supported consensus versions. Probes measure the round
trip and the clock offset: at connection, then at intervals that double from 2 s to 30 s.

### Host settings

- `congestion_control` selects the TCP algorithm. The default is BBR. With 64 or more peers, shards fit TCP's initial window,
  so consensus connections use CUBIC while their window is at least that. Both need [settings of the host](../docs/operators/node.md#host-settings).
- So that BBR follows a rising load, the default restarts it every 3 s on consensus and batch connections without unsent bytes.
- `net.core.rmem_max` must be at least its usual default of 208 KiB. Before Linux 5.14, twice that value also caps
  every [receive buffer](../docs/developers/transport.md#read-budget).
- Linux 6.15 and later let the transport cap the retransmission interval at 1 s, which shortens
  recovery from outages too brief to disconnect, and retransmit a lost vote or batch 50 ms instead of
  200 ms after the round trip.
- Broadcasts go to the most distant peers first, by the kernel's minimum round trip in steps of
  10 ms. A TCP proxy hides the real distance.
