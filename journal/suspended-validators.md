# Clients of suspended validators

## Problem

The local p99 of `junk_signatures` was 1.29 times that of `outage`; the limit is 1.25. In the history,
the slow batches at the start of the fault had a cancelled attempt at a validator among 0 to 49 and
no error. A suspended validator accepted them and stayed silent. The SDK found each of the 50 by a
separate timeout, and a second attempt could reach another one. A crashed validator resets its
connections at once.

## Options

Refusing submissions without a connected quorum was not built. During a stall of the whole network,
the SDK would mark every validator down, reads would fail, and no batch would be pending when
finality resumes.

Instead the validator keeps accepting, and says that it is stalled: in its readiness, in the head of
each waiting response, and by ending the waits that began with a quorum. No status changes its meaning.
The SDK sends the batches elsewhere too, once per change of a validator's state, so a general stall
causes no chain of retries.

The slow batches that remain have no failed attempt. All suspensions end at the same moment, and while
50 validators reconnect and catch up on the shared machine, three or four blocks take 200 to 310 ms.
Adding 0 to 4 s of jitter to each suspension was expected to help. It made every run worse, and was
dropped; the reason was not examined.

## Results

Full workloads on an idle 32-core machine, in alternation.

| Workload and version | p99 (ms) | Maximum (ms) | Cancelled attempts |
|---|---|---|---|
| `junk_signatures`, old | 719, 670, 632 | 1,449, 1,432, 1,396 | 442, 396, 393 |
| **`junk_signatures`, new** | 568, 595, 557 | 871, 1,410, 1,003 | 164, 283, 197 |
| `junk_signatures`, new with jitter | 681, 781, 1,168 | 1,013, 1,236, 1,967 | 185, 401, 870 |
| `outage`, new | 490, 546, 523 | 685, 808, 701 | 0, 8, 0 |

The host was contended during the third round of the new versions, which also include
[usage ranking](usage-ranking.md). Without it, one pair of 22 s runs gave 807 and 658 ms.

## Limit

A silent partition closes connections only after 3 s. Until then, the SDK's timeouts apply.
