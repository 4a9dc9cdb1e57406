# The latency of the hold flow

## Problem

A hold ends when the payer's and the payee's bank both have its proven outcome. The target is a p99 of 1,200 ms at 5,000 payments per second,
with 13 validators on the emulated WAN and the `high-throughput` profile. `benchmarks/run_target.py H1` measures it with 2,000 banks, each with one SDK client.

The flow needs two finalizations, so propagation alone gives at most twice the bound of 336 to 372 ms. It also passes through two feeds.
A waiting consumer sent one request per 360 ms, so each feed added 0 to 360 ms.

## Options

| Option | Result |
|---|---|
| A shorter interval between requests | Rejected on paper: a consumer may send at most three per second. |
| An interval that follows the certificate's size | Rejected on paper: it meets the target only with few validators. |
| A token bucket of three requests per second | Rejected on paper: the busy banks have most payments, and would always find it empty. |
| One response with a page per block | Built |

A stream lasts 2 s, as a long poll does, and has no failover. An ordinary request follows each one. So the bound on a stale validator's delay and the handling of errors stay where they were.
By calculation, a consumer sends about one request per second instead of three. Only consumers of holds use it, because each page has a certificate: at 17 blocks per second with 151 validators,
a busy one downloads 1.1 MB/s, by calculation. A payer also keeps its last 16 pages, because a hold's page can precede its acknowledgement.

The first version crashed the validator. The server polls a body without any chunk again after its end, which the stream did not permit. All streamed responses are now fused.

## Measurements

A quiet machine with 32 cores ran both versions alternately, for 3 s at 500/s and 10 s at 5,000/s. Each run had 51,073 holds and passed the history check. Times are p50 / p99 in ms.

| Pages | Whole flow | Hold's acknowledgement | Payee's feed | Resolution | Payer's feed |
|---|---|---|---|---|---|
| Paced | 997 / 1,873 | 337 / 791 | 122 / 611 | 345 / 942 | 166 / 490 |
| Paced | 999 / 1,678 | 335 / 664 | 115 / 393 | 345 / 802 | 177 / 599 |
| Paced; void, the generator was 51 ms late | 992 / 2,132 | 317 / 805 | 130 / 835 | 326 / 930 | 166 / 784 |
| Streamed | 746 / 1,472 | 348 / 613 | 12 / 367 | 364 / 847 | 12 / 376 |
| Streamed | 651 / 1,398 | 302 / 593 | 11 / 388 | 322 / 800 | 9 / 323 |
| Streamed; void, 16% steal time | 6,792 / 12,927 | 1,736 / 5,543 | 222 / 3,358 | 1,699 / 7,467 | 1,124 / 7,221 |

**Those runs missed the target** by 200 to 270 ms. In the last run, 12,003 holds ended without a known acceptance or rejection; their deadline was 5 s.

The streams remove the feeds from the median. The tail that remains was not traced. These are the suspects:

- The generators take 2.7 ms of CPU time per payment, which is 13 cores, and the machine is two-thirds busy. Each block wakes hundreds of clients at once, and each verifies the certificate.
  The generators' threads wait for a core 1.5 to 2.4 times as long as they compute. Real banks do not share a machine.
- If a watch starts at a cursor below the kept pages, its request is paced.

With 4 validators, 8 banks and 100 payments per second on a shared machine, the streamed flow took 553 / 691 ms in one run.

With more than 4,096 participants, most pages lack the head of their block. Those consumers stay paced. That case and 151 validators were not measured.

## The SDK's CPU time

In the runs above, `Participant` started a thread for each signature. A client also verified a block's certificate up to three times: for an acknowledgement, for its feed, and for `wait_for_hold`.

These runs used `H1` with 200 banks, 500 payments per second for 12 s and the `dev` profile. The machine was fully busy, so they say nothing about latency.
The variants of each group ran alternately, and each run passed the history check. The figures are the generators' CPU time per payment, in µs.

| Group | Variant | Runs | Gain of the median |
|---|---|---|---|
| 1 | Neither change | 2,706, 2,529, 2,669 | |
| 1 | An in-memory key signs on the blocking pool | 2,310, 2,222, 2,277 | 15% |
| 1 | Verifications cached by SHA-256 (rejected) | 2,878, 2,853, 2,556 | none |
| 1 | Both | 2,119, 2,040, 1,957 | 24% |
| 2, under `perf` | The blocking pool | 2,370, 2,330, 2,310 | |
| 2, under `perf` | That, and verifications cached by comparison | 2,175, 2,290, 1,965 | 7%, mostly noise |

**Signatures.** A signer whose `can_block` is true, the default, still gets a thread per call. A reused thread could run a module's thread-local destructors
[during the exit](bugs/token-crashes-at-exit.md), and a blocked call would [keep a thread of the pool](bugs/signer-outage-exhausts-threads.md).
Signing on the runtime's own thread was rejected on paper: the batches of one `send_transfers` call would be signed one after the other.

**Certificates.** The guess that their verification is a large cost was wrong with 13 validators. It had 2.4% to 3.4% of the samples, and has 2.1% to 2.3% with the cache.
So the cache gains about 1%, which is less than the variation between runs. A certificate of 151 validators has 11 times as many signatures; that case was not measured.
With a digest as the key, hashing took back about half of the gain. The client therefore keeps copies of its last four finalizations and compares them. All checks for reversals are outside the cache.

**The rest** of the profile is flat. The kernel has a third of the samples, and HTTP/2, Tokio and memory allocation about a tenth each. New TLS connections have 6%.

## With both changes

A quiet machine ran release builds of f59b8158 and 12d22a6f alternately, for 20 s at 5,000/s with 2,000 banks. Every run is valid and passed the history check.

| Commit | Whole flow, p99 | Generators' CPU time per payment, µs | Their delay, p99 |
|---|---|---|---|
| f59b8158 | 1,758; 1,407; 1,320 | 2,980; 2,925; 2,915 | 41; 32; 32 |
| 12d22a6f | 1,133; 876; 918 | 1,952; 1,965; 1,901 | 7; 6; 5 |

**The target is met** in these runs. The later commit also has the consensus lane's higher read rate, which was not measured by itself.
