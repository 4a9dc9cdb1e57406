# The client's connection budget

## Problem

With 151 validators on real machines, one generator of S1 had 583 clients on 8 cores. It fell behind in the first second and never recovered:
its p50 was 19 s, and it contacted all validators. A handshake costs the client about 0.5 ms, and a single on an open stream about 18 µs.
So any rule that answers lateness with connections can sustain the lateness.

## Sources of connections

These come from reading the code. The collapse itself was not reproduced.

| Source | Before | Now |
|---|---|---|
| The [address proof](token-address-proof.md) of a client without a block from the last 5.4 s | It probed all 151 endpoints, at most every 10 s. That is 88,000 handshakes for 583 new clients, and again once they were late. | An open connection supplies a recent block. Otherwise it asks f + 1 and 12 more, and the rest after 1 s. |
| Health checks | 4 per second after a burst of 40. A late client used the burst within 300 ms, because no answer came within a round. | They cost a token. A late client pauses its search, and later repeats the measurements that it took meanwhile. |
| Moved batches and status requests | Any validator | A validator without a connection costs a token. |
| A certificate that was not attached in time | A second connection to that validator | The same connection |
| A backup's acknowledgement that a late client read first | It caused a download, and two in a row replaced the primary. | It waits for the local delay too, and is no evidence. |
| `saltmarsh-bench load` | It connected while it signed, and could start the load meanwhile. | It connects first, or fails. |

The emulator gives every endpoint a `url`, so no emulated run has address proofs. That hid the largest source.

## Rule

`crates/saltmarsh-dispatch/src/budget.rs` has it. Only a timely batch earns a token, and an empty budget permits one connection per 10 s.
Without that floor, a client whose members are all faulty would never recover.

- *Any timely batch earned a token at first.* A newly connected validator has an empty queue, so it paid for the next connection: 28 validators in 40 s
  of slowness in the test. Now no other batch may be late.
- *A check that times out is not refunded,* although it opens nothing. Validators that are slow enough would otherwise refill the budget.
- *The client cannot refuse an invalid signature by itself.* A key can be rotated, and no proof states the current one. A refusal also asserts that
  no batch with that ID has executed. So an invalid batch still goes to f + 1 validators, and the check of the epoch to all.

## Measurements

S1 at 2,000 singles per second for 8 s, with 2,000 clients and 16 emulated validators, on a shared machine that was over 90% busy. The runs alternated.
The later program also has ten minutes of other commits, and the emulator has no address proofs.

| | Acknowledgement p50, p99 in ms | Generator delay p99, ms | Generator µs per transfer | Attempts per batch |
|---|---|---|---|---|
| Before | 479, 759; 475, 719 | 25; 18 | 748; 734 | 1.25 |
| After | 355, 626; 366, 636 | 5; 7 | 713; 769 | 1.31 |

**The cost per transfer did not fall.** It includes 500 reads and 20 proofs per second. Handshakes are below a tenth of it, `malloc` has 15 to 30%,
and the rest is spread over the kernel, Tokio and HTTP/2. `malloc` peaks while the connections of the first search close.

With 31 validators on a starved machine, where the generator's delay had a p99 of 2.4 s, the clients opened 130 to 1,330 connections per second,
about 400 on average. Nearly all were health checks. An earlier run under other conditions had 1,000 to 2,300.

## Dropping validators

The limit of two attempts per second had raised the share of late batches. Each cell is the p99 and the maximum in ms, and the share above 1 s.

```sh
saltmarsh-sim scenario none --validators 13 --sdk-clients 200 --batch-size 2 --transfers-per-s 500 --duration-s 60 --ingress-fault drop --seed 1
```

| Variant | Seed 1 | Seed 2 | Seed 3 | 2,000 clients | A faulty region | Requests per batch |
|---|---|---|---|---|---|---|
| Before | 1,349; 3,111; 1.42% | 1,273; 2,190; 0.92% | 726; 2,166; 0.59% | 1,351; 2,374; 1.51% | 1,539; 4,762; 1.91% | 1.45 |
| A: avoid a backup whose copy is late too | 1,310; 2,697; 1.29% | 1,163; 2,190; 0.81% | 725; 2,166; 0.58% | 1,320; 2,567; 1.45% | 1,407; 2,813; 1.55% | 1.45 |
| B: prefer a random backup to the nearest | 1,271; 2,330; 1.25% | 1,125; 2,251; 0.85% | 772; 2,251; 0.80% | 1,311; 2,372; 1.31% | 752; 3,063; 1.01% | 1.45 |
| **A, and copy two batches per second** | 1,015; 2,248; 0.99% | 665; 2,250; 0.46% | 720; 1,907; 0.36% | 1,294; 2,277; 1.29% | 1,325; 3,491; 1.22% | 1.57 |
| The same with B | 759; 2,204; 0.79% | 670; 2,267; 0.38% | 734; 1,905; 0.54% | 1,292; 2,374; 1.16% | 700; 2,859; 0.61% | 1.56 |
| A, and two copies of one batch per second | 1,116; 2,433; 1.03% | 673; 2,253; 0.57% | 725; 2,166; 0.58% | 668; 2,565; 0.41% | 771; 3,251; 0.96% | 1.87 |

The budget alone changed none of the latencies of the first row. The chosen variant sends as many copies as release 0.4.0, and **still misses** a p99 of 1 s in three columns.
B adds a distant round trip to every batch of an occasional payer whose primary drops it, which an existing test forbids.
Two copies are three attempts in a second. Only they help 2,000 occasional payers: for 1 in 13, both the primary and the backup are faulty, and nothing shows that before the first batch.
