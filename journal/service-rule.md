# One service rule

[One latency budget](latency-budget.md) has replaced the sharing and the backoff described here.

## Problem

The [earlier detector](censorship.md) had to be exact, so it had exemptions, and a leader could produce each one.
Now a majority must suspect a leader. A verdict may therefore be wrong, but 76 of 101 honest validators must see
the harm. Two facts shape the design: a faulty leader needs to serve only 26 honest validators, and faulty validators
need to mislead only 26. `docs/developers/relay.md` has the rules. All runs are `saltmarsh-sim scenario`, one per value, at
10,000 transfers/s on 100 Mbit/s links.

## Who holds a batch

All four candidates share the delivery and the verdict, and were compared in one build.

- **Full:** every validator gets every batch through two hops (`8d86fc1`).
- **Guaranteed queues** (`402ea8e`): nothing is shared. After a verdict, a random peer adopts each overdue batch.
  Its leader serves participants, not validators, by round robin.
- **Lazy:** a validator shares its batches only after one was withheld.
- **Sample (chosen):** lazy, and a sample of 125 KB/s at all times.

| | Full | Queues | Lazy | Sample |
|---|---|---|---|---|
| `none`, 151 validators: KB/s sent (0.2.0: 1,047) | 1,440 | 1,046 | | 1,137 |
| The same: packets/s | 1,401 | 1,092 | | 1,180 |
| `censor`, 151: maximum latency in ms, seeds 0 to 2 | 2,364; 950; 1,573 | | 2,860; 1,896; 2,151 | 2,475; 1,243; 1,721 |
| `censor-undemanded`, 31, 20 s: p99 | 977 | 3,660 | | 1,378 |
| `padded-censor`, 31, 20 s: p50; p99 | 666; 1,033 | 1,217; 4,076 | | 671; 1,660 |
| 13 validators at 20 Mbit/s, 60 s: failed terms | 12 | 0 | | 0 |

Queues lose to a leader that serves a sixth of the validators. Full sharing has the lowest latency under attack, but
with 151 real validators it raised the CPU time per block from 18.4 to 24.5 ms, and it overloads narrow links. The sample's
price is one delay of 2 to 3 s before sharing starts, so sharing then lasts five minutes. Above 1 MB/s no candidate shares
anything while the leader serves well, so capacity and overload did not separate them.

## A leader's fair chance

Faulty peers can hide a batch from the leader, so a validator judges only batches that it has offered. Sending them unasked
was rejected on paper: a late leader would receive 150 copies. Requesting each batch from one holder was too: 50 faulty
validators can offer it first. The leader therefore requests it from every holder, and the holders limit their own rate.

## What failed

| Attempt | Result | Replacement |
|---|---|---|
| Forwarding limited only by rate | 200,000 transfers/s, 7 validators: 10 honest terms failed | A window per validator: 6 failed |
| Fair shares of each block alone; a silent full queue; 1.67 MB/s expected | those 6. Batches above a block's level starved, and a distant leader reaches only 1.7 MB/s. | Deficit round robin, deferral and 1.25 MB/s: none, not measured apart |
| No time for sending a block | 20 Mbit/s: 7 honest terms failed | up to T/8: none |
| Sharing everything after any verdict | 20 Mbit/s: 20 to 26 failed, p99 20 to 35 s | only for an overdue own batch |
| The same for an overdue batch of a peer | `padded-censor` maximum 2.7 s instead of 4.0, but two failed terms at 20 Mbit/s, and more bytes under CPU contention | own batches have their own backlog |
| Sharing ends early under heavy load | padding is heavy load: p99 2.8 s, in cycles | it does not end early |
| Repeated offers compete with new ones | a leader defers old batches to hide new ones | a quarter at most |
| Sharing 148 KB batches like others | `large-batches`, seed 1: two honest terms failed after a faulty one | only if withheld, and not after a leader change: one |
| Tolerances double after any four verdict terms | faulty leaders alone caused it: p99 3.7 s with 4 s terms | five in a row |
| T/2 of lag for each batch | `cheapest-batches`: p99 22.7 s | once per backlog: maximum 1.7 s |
| Peers' batches accepted before they are valid | `future-batches` filled the leader's queue: 7 honest terms failed | the local clock, and eviction: none |
| One rate limit for large and small requested batches | `overdrawn-shares` ended an honest term | two limits: no verdict |

## Limits

- The tolerances add up. With finality just before its timeout too, `slow-censor` keeps its term with a p99 of 2.1 s
  (151 validators, 15 s). Late finality should count against the service rule.
- By calculation, a leader with about ten colluding participants can hold the largest honest participant to half of its rate,
  because that is its fair share of 1.25 MB/s. A higher expected rate failed honest leaders.
- Colluders' valid batches are real load. `false-complaints` and `large-batches` cost three and seven times the bytes of `crash`.
- More than 256 colluding participants can occupy every backlog that a validator tracks. This was not simulated.
- Small participants' p99 exceeds 1 s in a deep overload: 2.3 s at 200,000 transfers/s (7 validators), and 1.4 s at 10,000 single
  transfers/s (13), of which the links carry about 4,000.
