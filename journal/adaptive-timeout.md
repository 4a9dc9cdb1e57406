# A timeout that follows the validators' lateness

## Problem

After 10 s of CPU contention, the network sometimes never recovered (B7). A trace of T, terms and bytes in each second
showed why. Every new leader had a backlog, sent full blocks, and failed within 2 s: 24 terms failed in the 33 s after the
contention, most of them honest. The probes that set T ran directly after a failure, when the network was idle, and kept the
median T between 600 and 1,350 ms. With 50 faulty accusers, 26 honest validators with a low T suffice to end a term.

## Attempts

Runs are emulated `byzantine`, 151 validators on one 32-core virtual machine, 55 s, with 64 busy loops from second 20 to 30.
The versions did not alternate, and the machine became slower: steal time rose from about 2% to 3.5% of the busy time. Many later
runs are saturated from the attack's onset, before the contention. The rows thus do not rank the versions. The last also has TLS
for clients. "Drained" is when a second's p99 was first below 1.5 s again, to about 3 s.

| T follows | p99 of each run, s | Drained at second | Why it was replaced |
|---|---|---|---|
| Probes | 36.0 | never | |
| The median peer's longest message delay, measured as in LEDBAT (21dcff6) | 11.4; 13.5 with 256 loops | 39; 42 | A winner that had been paused had a higher T than its voters, closed its lottery late and lost its term. |
| The median of those values, advertised | 8.6; 2.6 | 42; 33 | Simulator: oversized blocks fill links, so a faulty leader raised T to 4 s. Shrinking the payload window on delay still gave 2.3 s. |
| The same, steeper, and ignoring time under heavy payload | 9.3; 3.4; 38.0; 7.6 | never in the third | The same attack still reached 4 s. |
| The median of each validator's longest step lateness (b684fbe) | 2.3; 14.3 | 33; 45 | With 13 validators and four liars, a few single pauses of 400 ms raised T to 3.9 s. |
| Its second longest (ae7e6b5) | 32.4; 21.5; 11.1 | never; never; 45 | T stayed at 600 ms while finality took over 1 s. One run had a gap of 5.3 s, and failed the liveness check. |
| **The longest, up to twice the second** | 35.3; 4.5; 10.0 | never; 36; 42 | |

The chosen rule needs no probe messages and no state per peer. It also replaced the ban on pipelining at a doubled T.

Up to 688a907, T also grew from the eighth failed term, even with finalizations between them. Seed 915 then broke P5: a needed
voter had a wrong clock, and the six terms before the timestamp fallback (L5) took up to 5 s each. T again grows only after twelve
terms without a finalization. The runs of 8cab61f below had at most five failed terms under load, and were not repeated.

## Alternating comparison

The same workload, with a faulty leader at the onset. The old build had the trace's logging, no link-time optimization and no TLS for
clients, and the new one also has the [client's changes](client-dispatch.md), so this is not the timeout's gain alone.

| | p99, s | Honest leaders that failed | Back below 1 s |
|---|---|---|---|
| e6a3399 | 37.5, 31.2, 29.6 | 7, 11, 8 | never |
| 8cab61f | 4.6, 1.2, 12.3 | 1, 0, 2 | 6, 3 and 12 s after the contention; the second run later reached 1.15 s |

A second comparison, before and after the [latency budget](latency-budget.md):

| | p99, s | Honest terms that failed | Back at the earlier 0.8 to 1.0 s |
|---|---|---|---|
| eb1d46d | 1.56, 10.3, 5.36 | 0, 2, 2 | not examined |
| dbddbd1 | 1.51, 1.54, 1.94 | 0, 0, 1 | 1 to 3 s after the contention |

A third, of 40 s with 200,000 accounts and the loops from second 15 to 25. Other tenants starved the host during the first four runs; the wait also covers each run's `byte_flood`.

| | Wait for the host's CPUs, s | p99, s | Honest leaders that failed | Back near 1 s |
|---|---|---|---|---|
| 3c94ede | 654, 584, 8 | 42.2, 28.8, 1.47 | 3, 2, 0 | never, never, after 2 s |
| 48191f0 | 828, 160, 2 | 19.5, 8.3, 1.20 | 2, 1, 0 | never, after 6 s, after 1 s |

The first run of 3c94ede failed its history check. The reason was not kept; its gap of 6.6 s exceeds the check's 5 s. Only 48191f0 acknowledged every transfer in all runs.

## An allowance for brief pauses

With 67 validators, 50 ms blocks and no fault, two of three runs of 30 s on real machines lost a term to the proposal timeout. Steal time was 18 to 25%, and
the leaders' other pauses reached 150 ms. Each handover left 570 to 590 ms without a proposal, and p99 was 631 and 728 ms against 477.

A leader may now exceed the timeout for 1% of the time. It could already wait for 400 ms after an empty block, so the allowance ends there. The time bound and the
default interval are thus unaffected. Granting those 400 ms always would be simpler, but would let a slow leader cancel a short interval.

## Open defects

- **B7 is missed on a host that stays short of CPU time.**
- Without a spare vote, one starved voter ends honest terms by the finalization timeout, because T follows the median. A machine with 54% steal time
  ended three in 5 s at 50 ms. Following the quorum's slowest member would let one pause and f liars raise T.
- A backlog drains at 13,000 to 21,000 transfers/s on that machine, while submissions are refused as `overloaded`.
- A new leader pipelines three full blocks at once. In one trace, that doubled the finality from 0.7 to 1.5 s.
- At the default interval, one proposal that is T / 4 late ends a term, although the handover costs more than the delay.
- Slow or lossy links raise T only after twelve terms without a finalization.
- Seven validators with `request_flood` draw 100 to 350 KB/s of sync responses from each honest one, again after each suspension.
- No attack that raises T through CPU load was written, and the model lacks the rule.

## Cost

77 core-hours, which brings the total of real machines to 927.
