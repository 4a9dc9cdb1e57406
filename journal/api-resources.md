# Memory and fairness of the API

The limits of 0.1.0 counted bodies and requests in progress. They missed what the HTTP library holds
after a handler has returned, what serde buffers, and the order of the blocking pool's queue.

Release builds with one validator, one run each, on a 32-core machine that other work loaded. The idle
RSS is 22 to 25 MiB.

| Input | 0.1.0 | 0.2.0 |
|---|---|---|
| 50 HTTP/2 connections with a zero window and 16,384 GETs each | 658 MiB, growing with each connection | 83 MiB |
| Two 12.4 MB JSON bodies of nested arrays | 1,608 MiB | 50 MiB |
| Health check during a flood of 8 connections, p50 | 244 ms | 2.6 ms |
| A block proof while 100 bundles of 10,000 claims are requested, p50 | 282 ms | 1.0 ms |

## Memory

| Option | Result |
|---|---|
| Fewer streams per connection | Not built. The SDK needs thousands on one connection, and 250 on each of 4,096 still exceed 1 GB. |
| Refuse requests beyond a bound | Not built. A refusal is a response too, and stalls in the same way. |
| A timeout around the response body | Not built. With a window of one byte, hyper hands the whole chunk to h2 and ends the task, so the body is complete while its memory is not free. |
| Tie the reservation and a deadline to each chunk's drop, and close the largest connection beyond the bound | Chosen |

h2's stream tables never shrink, so a connection keeps paying 1 KiB for each stream of its highest
concurrency. An incomplete head of 1,700 distinct names costs 290 KiB, measured over 1,000 connections
in a debug build, which is why a connection counts 512 KiB and the default limit fell from 4,096 to 1,024.

hyper and h2 parse all available input before any request runs, and have no setting for these bounds.
The read credit around the socket and the chunk tracking are therefore our own; keepalives, head timeouts
and both protocols stay with the libraries.

## Time

A thread per client would let the kernel share the time, but multiplies partial proofs by the number of
clients. One queue per client without preemption lets two long bundles occupy both threads. Jobs are
therefore futures that yield after each claim or block, and the queue with the least used time runs next.

## Cost for acknowledgements

12,000 single-transfer batches at 3,000 per second on one HTTP/2 connection, without claims; three
alternating runs at a load average near 60:

| | API thread, µs per batch | p50, ms | p99, ms |
|---|---|---|---|
| 0.1.0 | 64, 66, 59 | 235, 236, 233 | 435, 435, 430 |
| 0.2.0 | 77, 69, 65 | 237, 250, 248 | 433, 446, 459 |

The profile has no single cause. A repeated linear search of the block, about 1.5% of the thread, was
removed afterwards. Waiting requests are no longer woken by blocks that lack their batch, which should
gain at short block intervals; that is not measured.

A first comparison with `saltmarsh-bench` showed 7 to 24 s of API thread time instead of 4 s. It compared
different clients: the newer one requested claims, and under the machine's overload repeated most batches.

## Input that the HTTP/2 library expands

0.2.0 charged bytes and requests, and missed two costs. h2 queues decoded trailers until someone reads them,
about 130 KB for 1,800 bytes of input. A `SETTINGS` frame of 15 bytes visits every open stream. Neither needed a token.

| Option | Result |
|---|---|
| Parse frames in front of h2, with a cost for each type | Not built. The next costly frame would be missed again. |
| Raise `SETTINGS_MAX_CONCURRENT_STREAMS` after authentication | hyper and h2 cannot change it on an open connection. |
| One lifetime budget of bytes and requests before the first valid token | Chosen. It bounds every kind of input. |
| With a token: end a turn after 1 ms, and read every request to its end | Chosen. Neither depends on the frame type. |

Wrong guess: that returning `Pending` after each anonymous read makes the library dispatch all parsed requests.
It reads again after each one, so 133 requests passed a budget of 40. The next read now waits until the
library has returned to its task.

Release builds, three alternating runs at a load average of 20 to 50. One client opens 16,000 streams and
alternates the initial window, and reconnects when it is closed.

| | 0.2.0 | 0.3.0 |
|---|---|---|
| Median health check without that client, ms | 0.9, 1.1, 1.1 | 0.9, 0.9, 0.8 |
| The client has no token, ms | 1,199, 721, 767 | 0.9, 1.0, 0.8 |
| It has a token, which 0.2.0 ignores on this route, ms | 727, 645, 736 | 6.9, 9.6, 7.0 |
| API thread per refused POST of 800 bytes, µs | 24, 62, 63 | 46, 74, 58 |
| The same for 30,000 bytes, which the library now reads 256 at a time, µs | 37, 64, 92 | 53, 97, 89 |

The last two rows are noisy; they suggest a cost of 10 to 15 µs. Trailers on 4,000 streams added 506 MiB to
0.2.0 with a bound of 256 MiB.

## An API without a file of tokens

0.2.0 asked the kernel for the user of each loopback socket, so that `curl` needed no token. That identifies a
proxy and not its client, and a user namespace maps all other users to one ID. For a socket that had closed, it
fell back to `/proc/net/tcp`: after a pause with 4,000 abandoned connections, a health check had no response in 120 s.

A token file that only its owner can read replaces it, like Bitcoin Core's cookie. Unlike that cookie it survives
restarts, because clients read it once and must outlive a validator's restart. It is in the key directory, which
survives a replaced data disk. Monitoring routes need no token on loopback, since every local user could read them before.

## Slow start on API connections

A response of 102 KB after 2 s of silence took 407 ms with CUBIC and 155 ms with BBR, at a round trip of 100 ms.
No socket option disables the restart of slow start. BBR's pacing delays other messages (`transport.md`), so
the API selects it only on a host where `tcp_slow_start_after_idle` is on. That choice has not been measured on a WAN.

## Requests that wake together

Metered reads do not limit requests that wait and then become ready at once. With 12,000 long polls of one
participant for one batch, each with claims and a certificate, another participant's read took up to 819 ms
when the batch became final. Woken requests now hold a permit of their owner for one round of the runtime,
which gave 33 ms. Both figures are one run of an unoptimized build on a loaded machine.

## Cost of each request, in an earlier build

One run of `cargo run --release -p saltmarsh-node --example measure_api`: one validator with default
threads, 2 million accounts and 200 full blocks. The 32-core machine was otherwise idle.
CPU time includes the client. The certificate has one signature;
at 151 validators a proof adds a copy of 67 KB.

| Request | Rate per second | p50, ms | p99, ms | CPU, ms |
|---|---|---|---|---|
| Balance | 20,000 | 0.6 | 2.0 | 0.08 |
| Status | 20,000 | 0.7 | 1.4 | 0.07 |
| Transfer proof, receipt tree cached | 1,000 | 0.4 | 0.7 | 0.33 |
| Transfer proof, any of 200 blocks | 100 | 2.1 | 2.7 | 2.0 |
| Transfer proof, any of 200 blocks | 1,000 | 1.6 | 2.6 | 1.4 |
| Balance proof | 1,000 | 1.0 | 1.5 | 0.95 |
| Full block as JSON | 50 | 3.1 | 3.8 | 5.5 |
| 200 headers | 50 | 2.1 | 2.5 | 2.6 |
| Metrics | 50 | 1.4 | 1.9 | 1.5 |

The receipt trees of the 16 most recently used blocks are cached.

The [reference workload](../docs/developers/benchmarking.md) with 151 validators on the same machine, one run of 15 s each:

| `traffic` setting | Acknowledgement p50, ms | p99, ms | CPU per validator and block, ms |
|---|---|---|---|
| None | 269 | 481 | 16.1 |
| `reads_per_s=20000` and `proofs_per_s=1000` | 282 | 497 | 19.0 |
| `feed_consumers=200` | 263 | 474 | 16.6 |
| `verify_acknowledgements=true` | 266 | 480 | 15.6 |

In the second row, a validator builds a proof in a mean of 1.5 ms. The client, which shares the cores with
all validators, sees a p50 of 1.3 ms and a p99 of 55 ms; for balances, 0.4 and 65 ms.
