# Batch streams: the validator's side

## Problem

A batch of one transfer, a *single*, cost its ingress validator 68 to 120 µs in release 0.4.0. One API thread therefore admitted 14,000 per second.
HTTP/2 took 28% of that time, the kernel's TCP 23% and allocation 16%. After each block, one task also checked the key of every waiting request.
The target is 25 µs.

## Roofline

| Step per single | µs |
|---|---|
| Falcon verification, in a group of eight; alone it takes 3.5 | 1.1 |
| Decryption, two copies and the digest of 715 bytes | about 0.5 |
| Lookup in the deduplication window, and insertion into the mempool and the index of waiters | about 1 |
| A client that sends it alone: one read, one write for a probe's answer, and one for the acknowledgement | about 15 |

Only the first row is measured. The others are estimates. A busy client can thus approach 3 µs, but a client with a few singles per second cannot get below about 18.
At the peak of 2,000 participants, about a third of all singles are alone in their block.

## The format

[api.md](../docs/reference/api.md#streaming-batches) defines it. These were the choices:

- **An acknowledgement omits the batches.** The alternative was one ordinary `Claims` per block, which repeats about 90 bytes per single.
  The client instead rebuilds those claims from its own batches, and passes them to the same verifier. An entry then has about 7 bytes.
  This works only if the executed batch has the sent digest and salt key. Every other case gets the JSON status of a single request.
- **Acceptance is confirmed on request.** A write per batch would be a third of a small client's cost, so the client chooses when to send a probe.
- **One route serves both kinds of proxy.** nginx holds a request body until it ends, and stops sending it once the response has started.
  A request with a length therefore gets its response after its body.
- A frame for batches without an answer was built, and deleted because no client used it.

## The server

- **Each stream has a task of its own, which always reads.** The first sketch let the response body drive the stream, so that a client that does not read would also stop its own input.
  But the HTTP/2 library then buffers up to 8 MiB per connection outside `max_memory_bytes`. The task instead reserves what it reads, and refuses the excess before decoding it.
- **Batches get at most half of the memory for submissions.** At first only their number was limited. In an overload, queued batches could then take the memory that answers need, which ends a stream.
  One overloaded run had 20,682 failed attempts on streams, and the next one had none. The cause was inferred from the code, not observed.
- **Waiters are indexed by batch key.** One task looks up each block's batches. Keys sort by time, so the expired waiters are a prefix.
  The task passes on only positions. A stream builds its own multiproof from the block in memory, in its client's turn, so no slow client retains a block.
  If a block is not in memory, as after catch-up, the task checks all waiters once.

## Pacing and threads

`cargo run --release -p saltmarsh-node --example measure_stream CLIENTS RATE` measures the API threads of one validator with TLS. Its clients write each single separately, and send no probes.
These are single runs of 3 s on a shared machine with a load of 50 to 70 on 32 cores. Verification took twice its usual time there, so compare the cells only with each other.

| µs per single | 150 clients, 2,000/s | 150 clients, 6,000/s | 16 clients, 30,000/s |
|---|---|---|---|
| Small groups wait 2 ms for each other (74373927), one thread | 85; 102 | 55; 59 | 19; 19 |
| The same with four threads | 112 | | 28 |
| One thread that pauses until 2 ms after its previous poll | 84 | 47 | 17 |
| **Until 4 ms** | 68 | 42 | 15 |
| Until 8 ms | 57 | 37 | 15 |

The profile is flat: no function but the verification has 6%. The cost is that of waking with cold caches, so fewer and longer rounds help.
A pause had gained nothing with one request per batch, because it could not merge any work there. Now one read takes several frames, and one admission wakes the relay once.
The price is up to 4 ms for every request, but only while batches arrive more often than that. 8 ms would double the price for another 12 to 16%.

The first sizing rule gave a validator one API thread per four cores. That was a wrong guess: tasks then move between cores, and wake-ups double or triple.

## Whole networks, and the allocator

These ran on a quiet machine of 32 cores, at 789f7c1d and with jemalloc on top of it. Times are µs of CPU per transfer of the network.
The ingress cost is per single that the validator acknowledged.

| Workload | Allocator | Goodput/s | p99, ms | Leader | Non-leader | Ingress cost | Peak RSS, MB |
|---|---|---|---|---|---|---|---|
| `peak_singles`, 13 validators, 10 s | System | 24,061 | 674 | 38.1 | 28.3 | 53.6 | 450 |
| | jemalloc | 24,069 | 605 | 33.6 | 26.8 | 45.6 | 427 |
| `signed_singles`, 4 s, overloaded | System, three runs | 44,196; 102,092; 110,297 | 4,701 to 6,443 | 50.8; 31.3; 25.6 | 43.6; 26.1; 15.2 | 80; 43; 43 | 582 to 901 |
| | System, three API threads | 87,803 | 6,238 | 37.2 | 28.8 | 62.5 | 974 |
| | jemalloc | 108,676 | 5,650 | 26.5 | 21.2 | 32.3 | 1,149 |
| `reference`, 13 validators, 10 s | System | 9,914 | 672 | 7.6 | 6.1 | | 84 |
| | jemalloc | 9,914 | 667 | 7.8 | 8.3 | | 94 |

Each row without a list is one run. Three further runs of `signed_singles` with jemalloc exceeded the script's 60 s, at least two of them in the history check, and have no figures.
One of them may have overlapped the last row.

The system's allocator took 11 to 17% of the API thread's profile, because other threads free its batches. jemalloc saved 5 to 12% of a validator's time under `peak_singles`, in that one pair of runs.
[Earlier](cost-per-transfer.md), at 10,000 transfers per second, it had gained nothing.

**Both targets are missed.** The ingress cost is 46 µs, not 25. It includes forwarding, certificates, probes and the second attempts of 9% of the batches.
Four validators carry about 110,000 singles per second, not 300,000. Every overloaded run had one failed term, and its batches waited mostly before their proposal.
The leader's consensus thread takes 7.7 µs per single at best, which by itself limits the rate to 130,000. Whether the API thread is the next limit was not measured.
The clients prefer the leader as their ingress: it acknowledged 60% of the batches in one run on a shared machine.

## Limits that the first version missed

- **The request rate.** A stream counted once toward `max_requests_per_s`, so an operator's limit no longer bounded signature checks. Each batch now counts before it is decoded.
  The request pays for its first batch. Otherwise a single behind nginx would cost two requests, and a limit of 1 would refuse it forever.
- **Upgraded validators.** Earlier releases wrote all four sizes into each file, which disabled the sizing. They are now ignored if all four are unedited.
  Ignoring each key separately would make it impossible to choose 1 GiB or 1,024 connections.

One validator with `max_memory_bytes` of 256 MiB was also flooded by one participant that never read, for 5 s per row, over HTTP/1.1 on a shared machine.
Another participant's repeated batch took 2 ms without a flood. This was before batches counted toward the rate.

| Frames | Connections | The other's median and maximum, ms | Peak RSS so far, MB |
|---|---|---|---|
| An executed batch | 100 | 2; 108 | 55 |
| Forged signatures | 100 | 3; 20 | 56 |
| Two alternating malformed batches | 100 | 2; 12 | 58 |
| Probes | 20 | 2; 9 | 58 |
| One incomplete frame of 512 KiB | 200 | 1; 7 | 66 |
