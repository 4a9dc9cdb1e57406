# The load generator at 2,000 participants

## Problem

Runs at 10,000 to 40,000 single transfers/s had generator delays of seconds. Above 250 batches/s per core, the generator gave
hundreds of participants one SDK client. Nobody knew whether the generator, the SDK or the validators were behind.

## What was wrong in the benchmark

| Fault | Change |
|---|---|
| Participants shared clients at high rates, and all feed consumers of a region shared one client and one thread. | Each participant has one client, for its feed too. Sharing remains only for a lack of file descriptors, and voids the run. |
| Only 512 MiB of batches were signed ahead, which is 500,000 singles. The rest took the validators' cores. | The bound is an eighth of the available memory. |
| Each signing thread derived the signer of every batch of the run. | A generator lists its batches once. |
| With up to 16 validators, one emulator thread forwarded all client packets. | Each region has a thread per direction. Peers have one per two validators instead of four. |
| A network of more than 25 million accounts exceeded `max_accounts`. | The workload raises it. |

The emulator was the surprise, and the only change that was measured by itself. `instant_payments` on 16 validators, with raised API limits:

| Client threads | Emulator lateness p99 | Dropped packets | Busy cores | Goodput of 10,000/s |
|---|---|---|---|---|
| 1 | 1,002 ms | 217,230 | 37% | 1,067 |
| 8 | 0.9 ms | 0 | 54% | 6,076 |

So the earlier figure of about 600 singles/s with 2,000 clients probably measured the emulator. Limits on connections were a wrong first guess:
the default limit carries 4,839.

## Figures

One quiet machine of 32 cores, a release build with 16 code generation units, and **one run per row**. The peak lasted 10 s, in the last four rows 1 to 6 s, and
clients gave up 3 to 5 s later, which caps the p99. "Raised" is `api.max_connections = 8192` and `api.worker_threads = 2`.
The generator's CPU time includes the SDK's, with its retries. No emulator was overloaded down to the `S5` row; later rows did not record it. Every history check passed.

| Target | API limits | Participants | Offered/s | Goodput/s | p99, ms | Attempts per batch | Generator µs per transfer | Generator delay p99, ms |
|---|---|---|---|---|---|---|---|---|
| S1 | Default | 2,000 | 10,000 | 4,839 | 13,500 | 3.5 | 854 | 4.5 |
| S1 | Raised | 2,000 | 10,000 | 6,076 | 10,224 | 2.7 | 729 | 4.1 |
| S4 | Raised | 2,000 | 500,000 | 160,724 | 14,599 | 4.5 | 19.6 | 15 |
| S5-bulk | Raised | 100 | 750,000 | 205,264 | 14,678 | 4.3 | 15.9 | 45 |
| S2 | Raised | 2,000 | 25,000 | 6,905 | 15,722 | 2.4 | 423 | **6,174** |
| S5 | Raised | 100 | 40,000 | 13,509 | 16,590 | 2.6 | 257 | **2,324** |
| S2, even participants | Raised | 2,000 | 25,000 | 5,586 | 11,345 | 2.2 | 438 | **4,683** |
| S2, even participants | Raised | 64 | 25,000 | 11,434 | 6,383 | 1.6 | 330 | **367** |
| S10, for 1 s | Raised | 64 | 300,000 | 5,679 | 5,952 | 1.5 | 22 | **3,939** |
| R2, a tenth of its transfers | Raised | 2,000 | 2,500 | 705 | 7,776 | 2.5 | 5,425 | **2,267** |

Rows with a bold delay are void. `check` took 0.5 to 2.2 s and 85 to 215 MB, for up to 410,000 batches or 7.7 million offered transfers.
Signing ahead delays the start by about 1 ms of one core per batch.

## The SDK or the generator

It is mostly the SDK. These are shares of `perf` samples in the generator process, grouped by symbol, on loopback.
That machine was oversubscribed and the build had debug assertions, so only the proportions count.

| | 2,000 participants, 3,000 singles/s | 1 participant, 5,500 singles/s |
|---|---|---|
| CPU time per batch; attempts | 306 µs; 2.3 | 123 µs; 1.0 |
| Kernel | 28% | 23% |
| Allocation and copies | 18% | 26% |
| HTTP/2 | 17% | 13% |
| Tokio | 9% | 10% |
| SDK, its dispatcher and JSON | 11% | 11% |
| Hashes and signatures | 6% | 5% |
| The generator's own functions, with the history | 2% | 4% |

The generator's scheduling thread takes 5 to 11% of the process's time, within these rows. One request per batch, which the validators' slowness doubles,
costs 330 to 440 µs at 25,000/s. That is 8 to 11 cores, beside 13 validators and the emulator on the same machine.

The largest participant was a wrong guess: with even participants the delay is still 4.7 s. The number of clients matters more, as 64 have 0.4 s.

## Open

[The client's streams](client-streams.md) resolve the first, second and last of these.

- The generator does not keep up at 25,000 singles/s. A new batch waits in the runtime's queue behind the SDK's work, so a cheaper submission
  path must come first. The machine was only 75% busy on average. Whether bursts or locks explain the rest was not measured.
- At 300,000/s the one scheduling thread is itself late, after using 0.7 cores. It will need several threads, or one task per group of batches.
- 2,000 feed consumers and 25,000 reads/s take 14 cores in the generators, almost half of them for feeds.
- Attempts are counted per HTTP request, through the SDK's observer. A route that carries many batches per request must report each of them.
