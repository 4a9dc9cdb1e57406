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
