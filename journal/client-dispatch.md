# The client's dispatcher, and validators that return together

[The client's streams](client-streams.md) replace the copies, hedges and C5 of this page.

## Problem

In `mass_return`, 45 of 151 validators restart at 1,000 batches/s, and release 0.2.0 had a p99 of several seconds. Its
client kept up to 302 connections, sent three or four requests per batch, and had eight control loops that never ran
against consensus in a deterministic test.

## Trace

`benchmarks/trace_cpu.py` on aac3101, on an otherwise idle 32-core machine, with 59 clients. Columns are cores.

| Second | p99, ms | Opening data | Peer handshakes | Catch-up | Consensus | API | Generator |
|---|---|---|---|---|---|---|---|
| 25 | 405 | | | | 6.6 | 1.1 | 1.2 |
| 34 | 370 | 4.4 | 3.3 | | 6.3 | 1.0 | 1.1 |
| 35 | 635 | 6.1 | 8.9 | 4.5 | 8.1 | 1.9 | 1.2 |
| 36 | 916 | 3.1 | 5.0 | 8.0 | 10.6 | 1.6 | 1.4 |
| 37 | 1,908 | | 4.9 | 6.0 | 9.2 | 0.7 | 0.9 |
| 38 | 2,491 | | | 6.0 | 12.5 | 2.7 | 2.5 |
| 39 | 2,699 | | | | 22.9 | 4.2 | 3.5 |
| 41 | 536 | | | | 8.2 | 0.7 | 0.9 |

The guess was a storm of client connections. Locally, where clients use no TLS, it was wrong: the return itself costs 60
core-seconds within five seconds, at the priority of votes. The generator then waits for a core (its delay has a p99
of 551 ms), and works off its backlog at triple the usual CPU use. With builds running on the same machine, the old client never
recovered: p50 was 34 s. A validator also accepted batches between two imports of its catch-up. Real machines were not traced.

## Each change

`mass_return`, p99 in ms. The first and last rows alternated, for 60 s each; the others are single runs of 50 s. All but the first also
have the new leader rules and the shared mempool, and 200 clients. The refusal during catch-up was not measured alone.

| Version | Each batch names a validator | The SDK selects |
|---|---|---|
| aac3101 | 3,243, 1,195, 1,045 | |
| Dispatcher, and `not_ready` until caught up (333483f) | 1,175 | 672 |
| Catch-up and peer handshakes at nice 10 | 526 | |
| Opening the data too; no gain, so not kept | 515 | 612 |
| 1a3d7fa | 554, 476, 483 | 551, 565, 510 with 1,977 clients |

| Other local runs | aac3101 | 1a3d7fa |
|---|---|---|
| `mass_return`, worst second | 3,896, 1,631, 1,465 | 803, 655, 603 |
| `outage`, p99 | 743, 654, 590 | 516, 588, 578 |
| `reference`, p99 | 495 | 495; 493 if the SDK selects |
| Its API threads, cores | 0.65 | 0.39; 0.31, about 4% of the validators' time |
| Its batch threads, cores; CPU ms per block | 0.43; 18.2 | 1.14; 20.7 |
| `slow_verify` for 20 s, with consensus on 28 cores, p99 | 1,196 | 1,874 |
| One client with 1,000 verified batches/s, cores | 0.48 | 0.25 |
| All down for 15 s at 1,000 batches/s: from resumed finality to the end of the backlog | 7 s | 8 s |

On the emulated WAN with 31 validators and no TLS, from asia, `idle_benchmark` gave a mean of 554 ms after a minute of idleness,
against 553 for a busy client, and 565 against 464 for a new client. `saltmarsh transfer` took 595 ms, and 619 with a reference (16 each).

## Design

The old client bounded its copies by estimating the network's load, and by budgets that prompt batches earned. A
fixed rate per client needs neither: small clients get a copy of every batch, and a busy client loses only a second of traffic
to a faulty primary, once.

The first design, which was never run, sent a copy after 250 ms and replaced the primary if the backup did not hold the batch yet. It was
dropped because the mempool does not promise that: it shares a sample, and faulty relays can drop it.

```sh
saltmarsh-sim scenario none --sdk-clients 200 --duration-s 120 --batch-size 4 --transfers-per-s 1000 --ingress-fault drop
```

These runs have 31 validators, of which 10 turn faulty, and seeds 0 and 1. Each changes one rule of 333483f. "Slow" is the share
of batches above 1 s. Without faults p99 is 663 ms.

| Copies | Requests per batch | Slow | With 2,000 clients |
|---|---|---|---|
| None | 1.05 | 1.2, 1.5% | 1.2; 4.9, 6.1% |
| Two, every 4 s | 1.45 | 1.0, 1.3% | 2.0; 1.0, 1.2% |
| One, every second | 1.45 | 0.44, 0.75% | 1.7; 1.4, 2.4% |
| **Two, every second** | 1.86 | 0.33, 0.40% | 2.3; 0.54, 0.57% |
| Two, of every batch | 3.0 | 0.04, 0.09% | 3.0; 0.22, 0.33% |

| Without | Fault | With the rule, ms | Without, ms |
|---|---|---|---|
| Suspicion when a batch is overtaken | `drop-some` | p99 663, 665 | 80,272, 76,833 |
| Suspicion after two misses | `withhold` | p99 670, 802 | 902, 1,116 |
| Hedges of a suspect's batches | `drop` | max 2,214, 2,830 | 3,926, 10,188 |
| New backups after a failed hedge | `drop` | max 2,214, 2,830 | 5,580, never answered |
| Replacing a primary that declines | `decline` | p99 662, 663 | 853, 3,431 |
| The acceptance timeout | `silent` | max 1,236, 1,643 | 1,638, 2,037 |
| A 30 s pause in the search for near validators (deleted) | `drop --faulty-region` | p99 1,392, 1,399 | 1,431, 1,429 |

The last row failed either way: a client in a faulty region tries one near validator after another. Hedging all batches
after a suspicion (C5) brought it to 717 to 743 ms, and `withhold` from 1,616 and 1,639 to 817 to 827, for 2.2 to 2.4 requests per batch.

C5 first also followed stalls, whose backlog overtakes itself. Limiting it to recent batches, lengthening the interval between
hedges, and moving only overtaken batches cut the requests per batch from 4.4 to 2.7 around a 10 s partition, and from 3.5 to 2.6
around a 15 s outage.

With a faulty leader at the onset and faulty ingress, p99 was 691 to 805 ms in four attacks. At 50 ms blocks it was 322 ms
for `drop` and 452 for `withhold`. At 1,500 batches/s without faults, a batch costs 1.33 requests.

## Saturated generators

On real machines, one generator saturated at about 700 handshakes/s in one of three runs, and one with 2,000 participants grew
to 6 GB. Loopback runs had no TLS. Three causes were found in the code, not in a trace of those machines:

- Only emulated runs gave a participant a home region. On real machines each generator had a client for every participant, and
  so received a block's certificate up to four times per participant. A participant now has one client.
- The search ended only with three round trips below 25 ms, and a round trip includes the client's own scheduling delay. So a busy
  client checked all 151 validators, four per second: 800 handshakes/s for 200 clients. The search now ends after 24 measurements.
- Timeouts ignored that delay, and each hedge adds requests, certificates and two handshakes. C6 extends them.

`mass_return` for 32 s with 61 validators, of which 18 return, with emulated delay, TLS and `--generator-cores 2`; one run each.
The old code did not collapse here, so these runs show no gain from the search limit or C6; only a dispatcher test does.
The leader schedule differs between runs.

| Version | Clients | p99, ms | Worst second | Busiest generator, cores | Its RSS, MB | Connections/s in the first 10 s |
|---|---|---|---|---|---|---|
| Before | 800 | 694 | 1,019 | 0.45 | 364 | 343 |
| Bounded search and C6 | 800 | 878 | 1,430 | 0.46 | 369 | 294 |
| The same, 2,000 participants | 5,201 | 826 | 1,119 | 0.78 | 2,058 | 485 |
| Also one client per participant | 200 | 721 | 807 | 0.35 | 161 | 144 |
| The same, 2,000 participants | 1,893 | 719 | 802 | 0.53 | 987 | 335 |
| The same on one core, 7,000 transfers/s | 1,804 | 860 | 918 | 0.33 | 783 | 254 |

With 151 validators that shared the generators' cores, the machine and the emulator were overloaded. With all three changes, p99
was 41.5 s (200 clients; six terms failed) and 11.6 s (1,913 clients), and three runs with fewer changes did not finish.

## Refusals

In an emulated `suspension_return` with 61 validators, all 118 refusals came from the 20 Byzantine validators, when their suspension
ended and they caught up, by 88 blocks in the log examined. An emulated `byzantine` with 151 had none in 35 s. So the guess that honest
validators refuse was not confirmed. They could, because any catch-up restarted the refusal. It now applies only after a start,
and while imported blocks lack their certificate (P4). The report has `honest_refusal_count`, since a faulty validator can refuse at will.

## The cost of C5

With 200 clients and 250 batches/s, seed 0:

| C5 starts | Requests per batch, 4 of 13 faulty | p99 in ms with a faulty region of 31: `drop`, `withhold` |
|---|---|---|
| At the first suspicion | 2.25 to 2.39 | 735, 755 |
| The same, for 15 s instead of 300 | 1.93 to 1.96 | not run; at 13 validators worse than never (947 against 775) |
| Never | 1.86 to 1.88 | 1,241, 1,269 |
| **At the second suspicion** | 1.85 to 1.93 | 730, 883 |

## The backlog after an outage

After 15 s at 1,000 batches/s, the backlog takes 8 s on 100 Mbit/s links. C7 lets new batches pass it. At 1, 1.5 and 2 times the
original rate, they were below 1 s after 1, 4 and 7 s. The factor 1 needs no constant. Its price is that most of the backlog
waits about as long as the outage lasted, even on fast links. The run's p99 still fell from 21.7 to 16.7 s, and its requests per batch from 2.7 to 1.4.

Pacing after every outage delayed a client that was alone in having a backlog, so it now ends if the chain has advanced. At first
that released the whole backlog at each change of the primary, and recovery took more than 13 s.

Without pacing, that outage had 1,392 changes of primary; 2,094 without the reserve of suspicions, and 2,257 without their limit.
Without the limit of hedges, requests per batch rose only from 2.69 to 2.75. It was kept as the only bound on the rate of hedges.

## Retries after an overload

One run checked whether retries sustain an overload: 7 validators and the generator on 4 cores of a loaded machine, dev profile, single
transfers at 300/s, then 8,000/s for 15 s, then 300/s. The backlog drained within 45 s of the burst's end, and p99 returned to about 440 ms.
All 155,156 transfers were acknowledged, none expired, and no term failed. This does not cover 151 validators or faulty ones.

## Open

- The maximum is a probability. In 24 runs of the final rules it exceeded 3 s six times, up to 5.0 s. With 151 validators and
  a faulty region, p99 was 874 ms and the maximum 6.2 s.
- After the simulated outage, seeds 0 to 2 recover within 2 s. Seed 3 takes 6 s, because a second honest term fails.
- Real machines have not been traced. The rows above are single runs, and `honest_refusal_count` has no test.
- A caller that names a different validator for each batch still opens up to one connection per 2 s.
- No test covers submissions to a running validator during its catch-up.
