# Only queues between validators excuse a slow leader

## Problem

The service rule had learned to tolerate narrow links by evidence that a leader controls: a small window, late finality and a backlog. A [term limit](term-limit.md) bounded the imitation,
and grew with each slow term. So three faulty leaders in a row delayed batches by 16 s. Links of 8 Mbit/s still collapsed.

All runs are `saltmarsh-sim scenario` with 13 validators, one per value. Attacks add `--protocol-version 3 --faulty-leader --duration-s 20 --onset-s 3`.
Overloads offer 40,000 transfers/s on 20 Mbit/s and 14,000 on 8 Mbit/s, for 15 s, with three seeds. The payload window changed meanwhile, so only values within one table are comparable.

## Options

| Design | Three padders in a row: p99; maximum, ms | 20 Mbit/s: goodput; failed terms | 8 Mbit/s |
|---|---|---|---|
| The term limit | 12,115; 16,011 | 15,500 to 16,200; 0 | 1,300 to 5,800; 2 to 10 |
| One service rate. A verdict first requests a handover, and the third slow term in a row starts to slow the clock. | 1,694; 4,462 | 3,600 to 5,200; 4 to 6 | 1,100 to 1,800; 15 to 17 |
| That, with fewer copies and requests | | 9,400 to 12,500; 0 to 1 | 1,900 to 2,200; 12 to 14 |
| Probes instead of slow terms, with requests for a handover | 1,732; 4,450 | 18,000 to 19,900; 0 | 1,500 to 7,800; 1 to 20 |
| **Probes alone, which also extend timeouts and reduce requests** | 1,248; 2,909 | 19,000 to 19,700; 0 | 7,000 to 7,400; 0 |

The commit "Try handover requests, and learning from slow terms" has the second row.

**Handovers are not cheap.** Each new leader receives the backlog, which delays its votes, so its window never opens. Any design that learns from terms pays that several times.

**The probes separate the cases.** The median of the round trips' excess, in ms, over all validators and per half second:

| Case | Queue delay |
|---|---|
| 100 Mbit/s, no attack | 1 to 2 |
| `padded-throttle` at 1,000 KB/s | 1 to 4 |
| An overload on 35 Mbit/s, or on 20 | 18 to 44; 27 to 72, and 3 to 5 during a handover |
| An overload on 8 Mbit/s | 40 to 157, and 2 to 9 while terms fail |

The sample is fixed and secret. With a fresh sample each time, faulty peers would often be its majority at every validator.

**A grace period** between a verdict and the suspicion lets an honest leader end its term with a last block. With probes it saved no term, and it costs every attack its length:

| Grace period | `throttle`: p99; maximum | Three padders in a row |
|---|---|---|
| T | 1,044; 1,871 | 1,732; 4,450 |
| T / 2 | 885; 1,640 | 1,489; 3,545 |
| **None** | 801; 1,387 | 1,249; 2,924 |

Seven real processes with 8,000 singles/s on 100 Mbit/s failed no term either way, in one run each on a shared machine.

## Which parts are needed

Each was missing at first, or was disabled later.

| Part | Without it |
|---|---|
| The queue delay extends the own timeouts | On 8 Mbit/s, 10 to 11 terms failed in two of three seeds, mostly by the proposal timeout. |
| It reduces offers, requests and copies | 9 terms failed in two of three seeds. Copies after a verdict took up to 2 MB/s per validator. |
| The service rate stays above half of the chain's | Twenty padders caused queues themselves, and their p99 rose from 1,489 to 2,292 ms. |
| The batch thread's lateness is subtracted | With threads that are 600 ms late, a censor delayed a batch by 13 s instead of 5.7 s. |
| Any slowdown divides the room | With 0.6% of a core, an honest leader's 32 KB block counted as censorship. |
| A new leader has time to receive the backlog | In an overload on 100 Mbit/s, most validators suspected the leaders after two handovers. |
| The latency rule pauses in an overload | With 12,000 singles/s on 100 Mbit/s, seven validators suspected the leader while the backlog drained. |
| A throttled batch halves the rate | `starved-requests` ended 3 honest terms in 50 s. |
| The clock remembers its readings | When it slowed suddenly, a proposal seemed to have arrived later than it had. |

Deleted: the term limit with its second fairness monitor and its handover, the rate by window and finality, the upload time, and the history of the chain's rate.

## Waiting for slow voters

With 151 validators on real machines, three honest terms failed while the quorum needed the slowest ones. Voters did not wait for a block above a quarter of their window,
because a peer might defer it for good. Now a voter stops deferring a block that f + 1 others have voted for, once it is overdue. A peer in catch-up also counts toward the quorum.

The leader also kept proposing, and each block costs a slow voter the votes of all others. It now pauses while it waits.
The runs have 31 validators and the `high-throughput` profile. Values are the goodput and the failed honest terms, without those of crashed leaders.

| Slow voters | Before | Only the wait | And the pause |
|---|---|---|---|
| 14 at 1.6 ms per message; 8,000 singles/s | 6,014; 4 | 5,786; 1 | 5,545; 1 |
| 14 at 2 ms; 30,000 transfers/s | 16,606; 3 | | 23,216; 0 |
| 3 at 2.5 ms while f are down; 80,000 transfers/s | 38,742; 3 | 38,742; 2 | 53,063; 3 |

The pause first applied to every wait. On 8 Mbit/s, a leader behind its own queue then waited alone, and up to 17 terms failed. It now needs votes for a later view.

## Wrong guesses

- **An unanswered probe is a queue.** It also made a muted or partitioned validator lenient.
- **What a validator admits may fall with its queue delay.** A flood of one leader would then make it drop its voters' offers. That was noticed before any run.
- **A rate of 1.5 MB/s** assumed 300 ms per window of views. A distant leader that needs every honest vote takes 400 ms.

## Open

- With 12,000 singles/s on 100 Mbit/s, the p99 of the time to a refusal was 220 to 364 ms in three seeds before this change, and is 1,619 and 3,147 ms in two of them. Keeping the large credit until saturation fixed one of the two.
- The last table's remaining failures come from voters whose window defers a vote for over T / 2. They then do not wait.
- On 8 Mbit/s with terms of 6 s, 0 to 3 of 5 terms fail, and goodput is 2,300 to 5,400. Dividing a successor's credit by the slowdown helped in four of six seeds.
- `flooded-throttle` uses the batch lane's whole read budget, and gains nothing. An attack on all lanes at once, timed to the probes, was not built.
- Jitter above 6 ms counts as a queue. It was not measured on a real WAN. A link with fair queueing may hide its queue from the probes.

## 151 validators

Protocol version 5, `--faulty-leader --duration-s 10 --onset-s 2`, and one order of leaders per attack. No honest term failed. In runs this short, the onset sets the p99.

| Attack, seed | p99; maximum; longest gap, ms |
|---|---|
| `throttle`, 0 | 930; 1,107; 445 |
| `next-leaders`, 1 | 2,033; 2,232; 1,680 |
| `slow-censor`, 2 | 1,316; 2,248; 689 |
| `censor-largest`, 3 | 1,470; 1,583; 457 |
| `consecutive-failures`, 4 | 1,710; 1,818; 1,121 |
