# The client's streams and retry budget

This replaces the rules C2, C3 and C5 of [the dispatcher](client-dispatch.md). The choice of the primary, C6 and C7 stay.
[The connection budget](client-connections.md) came later, and doubled the rate of copies.

## Problem

One single cost the SDK 330 to 440 µs and 2.3 to 3.5 attempts ([the load generator](load-generator.md)). Each attempt was an HTTP/2 request
with a JSON answer and a proof of its own. Four rules multiplied an overload: two copies per second, hedges to three backups whenever a batch
was late, 20 hedged batches per second after a second suspicion, and a backoff per refused batch, whose sum grows with the backlog.
Each failure of any validator also scanned all pending batches.

## Roofline

A single needs a copy of 715 bytes into a socket and about ten SHA-256 blocks for its receipt, which is 1 to 2 µs by calculation.
A write costs about 10 µs, and a TLS handshake several hundred. So a busy client must share its writes, and no rule may open many connections.

## Transport

| Decision | Reason |
|---|---|
| A batch is appended to the request body under the dispatcher's lock. One task per stream verifies a block's acknowledgement and wakes its callers. | The caller's task runs twice, and its future has at most 640 bytes. The state for refusals is allocated only when one arrives. |
| One write per 3 ms, and one probe per 100 ms | An idle stream writes at once. The values were not varied. |
| Groups until a duplex stream has answered a probe | No batch waits to learn what a proxy does. Tested with nginx 1.22 and HAProxy 2.6. |
| The route of single batches stays for status requests, confirmations and release 0.4.0 | After a report, only the caller's task starts attempts. So no attempt can follow its decision that the batch was refused. |
| Each submission keeps one Tokio timer for its timeout | A shared timer would die with another runtime. It is below 1% of a profile. |
| Copies are acknowledged, but 150 ms late | With two attempts per second, a withheld acknowledgement would otherwise cost a second. The delay avoids verifying both. |

Only the primary attaches certificates. A feed page or a backup's acknowledgement waits 200 ms for that attachment while the primary has timely batches.
A certificate can still arrive twice: if the primary is later than that, while it changes, and from validators of release 0.4.0.

## Rules

`crates/saltmarsh-dispatch/src/lib.rs` states them. Each submission is in one ordered index, so an event reads only the first entries.

The limit of two attempts per second is a real trade-off. It permits one copy instead of two, and an occasional payer whose primary and backup
both drop its batch waits a second. Commit ad55e873 has the previous rules.

```sh
saltmarsh-sim scenario none --validators 13 --sdk-clients 200 --batch-size 2 --transfers-per-s 500 --duration-s 120 --ingress-fault drop
```

| Fault of 4 of 13 validators, seed 0 | Before: p99, max in ms; requests per batch | After |
|---|---|---|
| `drop` | 710, 1,910; 1.89 | 714, 2,435; 1.43 |
| `withhold` | 719, 1,783; 1.93 | 711, 2,435; 1.43 |
| `silent` | 696, 1,194; 1.86 | 700, 2,392; 1.43 |
| `reset` | 694, 860; 1.85 | 697, 1,547; 1.43 |
| `decline` | 694, 834; 1.85 | 702, 1,686; 1.43 |

A run of 60 s gives the onset twice the weight. This is the share of batches above 1 s with `drop`. The last two columns precede the
limit on new backups, and the first has an earlier version of consensus.

| Clients, seed | Before | Without the next change | New batches avoid an overdue primary |
|---|---|---|---|
| 200, 1 | 0.96% | 1.68% | 1.20% |
| 200, 2 | 0.47% | 0.99% | 0.79% |
| 200, 3 | 0.57% | 0.87% | 0.62% |
| 2,000, 0 | 0.42% | 1.32% | 1.22% |
| 200, 0, a faulty region | 0.74%; max 2,083 ms | 1.71%; 4,954 | 1.45%; 3,395 |

**So dropping validators cost more than before**, and in such a short run the p99 can reach 1.2 to 1.4 s. Crashed and silent ones cost no p99.

| While all validators refuse | Requests per batch |
|---|---|
| Before, with 40 batches/s per client for 6 s: the test's limit | 4.5 |
| After, 2,000 batches in 10 s | 1.02 |

## Wrong guesses

- Moving late batches to the new primary repeats the delay if that is faulty too. They go to the backup that last delivered a batch.
- The last hedge was taken as that backup. A batch can execute through another validator, and the maximum with four colluding members was 3,123 ms.
  A batch that only one backup had is the better proof.
- New backups were drawn once a batch had tried all members. The budget serves batches in turn, so with a backlog none ever had.
- Retries first went to any untried validator, and hedges drew two new backups per round. On an oversubscribed machine, handshakes then took about
  a third of the generator's time. Both are now limited, and generated certificates use P-256 instead of P-384. These three were not measured apart.

## The generator

Participants are divided among single-threaded runtimes, which schedule and submit their own batches. One quiet machine of 32 cores,
commit 02f669c8, and **one run per row**, with a peak of 6, 5 and 2 s. The time includes the generator's reads and history.

| Target | Clients | Offered/s | Attempts per batch | Generator µs per transfer | Its delay p99, ms | Acknowledgement p99, ms |
|---|---|---|---|---|---|---|
| S2 | 2,000 | 25,000 | 1.10 | 174 | 8.3 | 938 |
| S5 | 2,000 | 40,000 | 1.09 | 128 | 8.7 | 1,558 |
| S10 | 64 | 300,000 | 1.33 | 18 | 15 | 4,147 |

The earlier S2 had 2.4 attempts, 423 µs and a delay of 6,174 ms, against slower validators. In the S10 row, validators carried 109,000/s and
refused 94,000 attempts. A busy client misses the aim of 10 µs. No quiet profile shows why 2,000 clients cost so much more than 64.

## Interfaces

One run each against a default devnet, on a shared machine, without LTO. Python called `UUID.__str__` and `Receipt.__new__` for each transfer.

| `send_transfers` | Rust | Python before | Python after | `transfer --file` |
|---|---|---|---|---|
| 1 | 161 ms | 276 ms | 207 ms | 1,267 ms |
| 4,000 | 60 ms | 91 ms | 57 ms | 623 ms |
| 300,000 | 1.60 s | 2.30 s, CPU 1.87 s | 1.51 s, CPU 1.35 s | 6.5 s, CPU 5.6 s |

The command line ran at a load average above 200, and also keeps a record of each payment. A plain `transfer` took 10 to 16 ms more than its latency.

## Open

- When all validators are slow for seconds, each client still connects to about ten of 13. On a machine with ten waiting threads per running one,
  2,000 clients opened 1,000 to 2,300 connections per second. Which rules cause how many was not measured.
- `malloc` takes a quarter of the generator's time, partly because it frees batches that other threads signed.
- No test counts the certificates of a client that both submits and reads a feed.
