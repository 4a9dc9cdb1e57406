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

**The target is missed** by 200 to 270 ms. In the last run, 12,003 holds ended without a known acceptance or rejection; their deadline was 5 s.

The streams remove the feeds from the median. The tail that remains was not traced. These are the suspects:

- The generators take 2.7 ms of CPU time per payment, which is 13 cores, and the machine is two-thirds busy. Each block wakes hundreds of clients at once, and each verifies the certificate.
  The generators' threads wait for a core 1.5 to 2.4 times as long as they compute. Real banks do not share a machine.
- A third of that time is in threads that have exited. `Participant` starts a thread for each signature.
- A client verifies a block's certificate up to three times: for an acknowledgement, for its feed, and for `wait_for_hold`.
- If a watch starts at a cursor below the kept pages, its request is paced.

With 4 validators, 8 banks and 100 payments per second on a shared machine, the streamed flow took 553 / 691 ms in one run.

With more than 4,096 participants, most pages lack the head of their block. Those consumers stay paced. That case and 151 validators were not measured.
