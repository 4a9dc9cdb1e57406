# Simulating attacks on a WAN

## Problem

A million seeds of the [simulator](simulator.md) passed on release 0.1.0, which an adversary can stall
permanently. Runs had 25 blocks, links had no bandwidth, and the adversary was disconnected while
liveness was checked. 18% of the seeds skipped that check, because they lost more than f disks. The
simulator also wired the engine itself, without the batch limiter and the node's wake conditions.

## The model

A scenario adds regions, bandwidth, CPU costs, packet loss, client load and a lasting attack. With the
protocol of 0.1.0 at 10,000 transfers/s (n = 31, 30 s, seed 0), against 151 real validators:

| Faulty validators | Simulated p99, ms | Real p99, ms |
|---|---|---|
| None | 674 (722 at n = 151, in 15 s) | 683 |
| Crashed | 818 | 826 |
| Silent leaders | 6,995 | 6,900 |
| Censoring | 2,230 | 5,100 |
| Withholding votes | 1,312 | 4,600 |
| Request flood | 1,070 | no block |

The last three differ. The simulated clients avoid faulty ingress validators, there are 10 attackers
instead of 50, and TCP's congestion window is absent. Packet loss has not been compared with real runs.

A virtual second at that load takes 0.3 s at n = 31 and 1.8 s at n = 151. The profile is flat: SHA-256
20%, copies 11%, erasure coding 6%, the event queue 5%. Every validator decodes and executes every
block, so payloads dominate. Scaling the load down and the bytes up was rejected, because block limits
and the payload window count real bytes. Threads were not tried: the lookahead within a region is 1 ms.

## The stall of 0.1.0

The attacker inflates the timeout with late proposals. It then notarizes blocks with too few shards, and
gives each next honest leader alone the latest one. Repair requests four blocks at a time, and the faulty
validators absorb the requests. At commit `d8f4621`:

```sh
saltmarsh-sim scenario adaptive --validators 151 --transfers-per-s 10 --batch-size 2 --duration-s 1800 --seed 2
```

| Seed | Longest gap, s | Unacknowledged batches of about 9,000 |
|---|---|---|
| 0 | 133 | 365 |
| 1 | 85 | 269 |
| 2 | **1,597, from 215 s to the end** | 7,963 |

No message between honest validators was delayed or dropped. The attack was written for this stall, so
the run shows that the simulator can express and detect it, not that a search discovers it.

- **Wrong guess: five consecutive faulty leaders suffice.** With randomly chosen faulty validators, six
  runs of 1,200 s had four attempts, which ended after 6 to 25 s. With five missing blocks, each is
  requested for 8 s in a row, and repair reaches its holder. The longest gaps, 43 to 59 s, came from
  timeouts alone. The attacker now corrupts ten consecutive leaders of the public schedule.
- At n = 31 the only attempt ended after 5 s, because repair has 11 candidates instead of 51.

## Attackers for terms

Delaying a faulty engine's proposals cannot model a slow leader, because that engine would time out
itself. The attacker therefore builds the blocks and casts the votes of every faulty term.

- At first many faulty leaders were skipped as not live. Their engines had stopped under R7, on seeing
  votes that the attacker had signed. Those certificates no longer reach them.
- **Hill climbing over nine choices is a weak attacker.** Most tactics get their leader demoted, so 30
  minutes give few samples. Five runs at n = 31 and 2,000 transfers/s had a p99 of 771 to 859 ms, and gaps
  of 1.2 to 1.6 s. `max-delay`, which approaches the limits of L3 and L7 from below, gave 1,444 to 1,578 ms
  in three runs of 10 minutes. Once L7 counted slow finality too, it gave 1,442 to 1,447 ms, and 1,434 ms
  in 400 s at n = 151. `adaptive` gave 826 ms and a gap of 1.7 s in 30 minutes at n = 151 and 1,000
  transfers/s, before shard subscriptions.

## Defects of the first implementation of terms

| Defect | Effect | Found by |
|---|---|---|
| An import without a finalization discarded a nullify vote | a finalize vote against S2 | 3 of 12,000 seeds |
| A jump of several terms discarded the parent of a valid block | a panic without any faulty validator | 1 of 4,000 |
| With f = 0, terms of one block counted as a stall | timestamps froze, and no batch executed | 1 of 12,000 |
| A validator without an earlier nullification or notarization derived another leader, and repaired nothing | terms failed for up to 22 s | the slowest seeds |
| Responses after a stalled connection exceeded the count of unanswered requests | an honest peer was suspended | 1 of 16,000 |
| Retransmitted votes were charged only for their signatures and shards | a false advertiser drew 6,000 messages per second | 1 seed |
| Nullify votes more than 2W + 8 views below the current one were refused | a permanent stall after a faulty leader ran ahead | 1 of 60,000 |
| The finalization timer followed the lowest view's arrival | a leader restarted it by revealing views in descending order | 1 of 60,000 |

The fourth passed the resumption bound of 20 s plus 9 s per tolerated fault, which is now 12 s plus 2 s.
That was too tight for one seed in 60,000, in which the faults had raised T to 6.8 s and two faulty
terms followed each other, so the 2 s become 2T after a backoff. Another seed missed the backfill bound
while it progressed: it had 640 blocks to fetch in ranges of two.

## Oversized blocks and shard subscriptions

With subscriptions, a well-connected validator sends up to three times the payload while everyone
receives 1.2 times it. Faulty votes complete the blocks without it, so no window noticed its queue. When
the faulty term ended, honest leaders timed out: `oversized-block` had gaps of up to 8.5 s, and demoted an
honest leader in 7 of 8 runs (n = 13 and 31).

| Attempt | Result |
|---|---|
| Delay the next term's timers by up to T after large payloads | no gain: the queues hold seconds |
| Suspect the simulator: charge the attacker's shards to their recipients' links | more realistic and kept, but the gaps remain |
| Send every shard to every peer above 3.3 MB/s of payload | no demotion in 8 runs; p99 at most 662 ms |
| The same, only for 30 s after a late notarize vote | no demotion in 8 runs; p99 at most 728 ms. On 1 Gbit/s links, 10,000 single transfers per second send 7.1 MB/s instead of 14.9, at a p99 of 558 ms instead of 770 (n = 31, 8 s). |

That rule later needed f + 1 late voters, and passed its test on only some seeds. A payload of about 4 MB/s kept every link 90% full, and the few validators whose
queues grew were not needed for completion. Sending more when late was the wrong response. Runs of 62 s with 13 validators, p99 in ms with seeds 0, 1, 2, 3 and 5:

| Late voters | Response | p99 |
|---|---|---|
| Over f | Every shard to every peer | 727; 2,104; 843; 2,895; 809 |
| Over f | The same, at a third of the capacity | 2,508; 635; 845; 753; 627 |
| Over f | A third of the capacity | 2,694; 615; 660; 617; 625 |
| **Over f / 2** | **A third of the capacity** | 580; 600; 620; 598; 597 |
| Any | A third of the capacity | 574; 657; 586; 638; 621 |

The chosen rule counts late votes only under heavy load. Seeds 0 to 7 then had a p99 of 589 to 680 over 120 s, and no failed term. Its price is that
faulty or starved validators can limit the payload to 3.3 MB/s, which is 4,600 single transfers/s.

**A review measured that price.** `stale-votes` with 13 validators, 1 Gbit/s links and 8,000 single transfers/s has a p99 of 26 s instead of 566 ms. If the stale votes
skip the leader, three honest terms fail too. A threshold of f prevents both, but fails at the design load, as the table shows. Neither threshold is sound: each validator should
instead notice its own send queue. That was not built.

## Mutations

One build per mutation was too slow for CI. One build now contains all of them behind a switch: the 42
of 0.1.0 took 98 s on 12 threads, the build included.

Four of the 55 mutations for terms survived 4,000 seeds: a doubled lookahead, a timer that stops at
completion, and both allowances of R4 for optimistic votes. They harm only rare schedules, or another
timer limits the harm. The checker now tests S3, L3 and R4 directly, and each fails within 100 seeds.
The rarest is S2 after an import, at about one seed in 6,000.

## Attacks on suspicions and the lottery

Each attack kept its name and aim. These found defects in the first version of the rules, at n = 13:

| Attack | Result | Cause |
|---|---|---|
| `raise-alert` | Faulty validators led 80% of the time | By disconnecting from the honest leader alone, they made it distant, which shortened its term |
| `unpaced-blocks` | 66 blocks/s; 118 after the first fix | 2,000 minimal transfers, about 8 KB, exempted a block from pacing |
| `consecutive-failures` | Four honest terms failed in one run; gap of 8.5 s | After four failures a leader reused its parent's timestamp, which the service rule took for censorship |
| `split-handover` | The honest successor's term failed | Honest validators entered the term up to 480 ms apart, and the early ones were a majority with the faulty accusers |

In about 2,400 lotteries at n = 31, faulty validators won 41 to 45% after a successful honest term, when distant
validators abstain, and 32 to 39% after a failed faulty one.

A ticket that only some honest validators see splits their votes. The report first blamed such a term on the
honest leader of the majority. It now counts as faulty, because the faulty validator won the lottery and could
as well have failed the term itself.

## Details of release 0.5.0

These add to [the manual](../docs/developers/testing.md).

### Latency under attack

A scenario is one long run on four regions, under client load, with up to f faulty validators. Their
attack starts after 10 s and lasts to the end. The attacker sees every message and each honest
validator's state, and its own proposals and votes pass only their recipient's link. All safety checks apply.
In every attack, running faulty validators suspect each honest leader, advertise the smallest distance, and
use every lottery ticket that wins. `adaptive` varies its timing, recipients, payloads, votes and tickets every few
seconds, and repeats what has delayed batches most.

```sh
target/release/saltmarsh-sim scenario none --validators 151 --block-interval-ms 50 --duration-s 20
target/release/saltmarsh-sim scenario adaptive --faulty-leader --duration-s 1800 --seed 7
target/release/saltmarsh-sim scenario withhold-votes --timeline \
  --cpu-percent 2 --disturbance-start-s 20 --disturbance-end-s 30
target/release/saltmarsh-sim scenario --help    # the attacks, options and bounds
```

| Option | Effect |
|---|---|
| `--protocol-version` | The default is 5. With the seed, it determines the order of the leaders. Most tests use version 3. |
| `--faulty-leader` | The leader at the onset is faulty. Terms last 60 s, so otherwise a short run may have no faulty leader. |
| `--pause-interval-ms`, `--pause-duration-ms`, `--pause-one-voter` | Random honest validators pause. |
| `--disk-sync-ms`, `--cpu-percent`, `--consensus-delay-ms`, `--relay-delay-ms`, `--disturb-leader` | Slow disks, CPU contention and the scheduling delays of two threads, for all validators or the leader |
| `--voter-loss-percent`, `--partition` | One honest voter loses packets; the two halves cannot reach each other. |
| `--disturbance-start-s`, `--disturbance-end-s` | The period of the three rows above |
| `--timeline` | Prints each term, and for each second the latency, the timeout, and bytes, packets and CPU time by message type |

It prints the acknowledgement percentiles, the longest finality gap, the failed terms of honest and of faulty
leaders, the faulty share of the time, and the CPU time and bytes of an honest validator. A term without a
final block counts as faulty if a faulty validator won its lottery at any honest one.

The exit status is 1 if a batch stays unacknowledged or a bound is exceeded; by default these are a p99 of
1,500 ms, a maximum of 6 s, a gap of 3 s at any validator, and 10 MB/s. The maximum and the gap may be 0.5 s
longer for each consecutive faulty leader beyond two. `tests/sim/scenarios/` also requires of every attack that a
faulty validator leads, no honest term fails, no timeout changes, no gap exceeds 2 s plus T per consecutive
faulty leader, and the bytes per executed transfer are at most 1.5 times those of `crash` (1.6 for `slow-censor`, 3 for `request-flood`).

| Part | Model |
|---|---|
| Regions | us-east, europe, us-west and asia, with round trips of 2 to 220 ms; validator i is in region i mod 4 |
| Links | 100 Mbit/s each way, shared equally among busy connections; packet headers count, and signatures have Falcon's size |
| Packet loss | A lost packet blocks its connection until a fast retransmission, a tail loss probe or a timeout. Congestion windows and queue limits are not modelled. |
| CPU and disk | Fixed times per message, signature, verification, payload byte and sync (`src/cluster/cpu.rs`), with a core per task. Under contention, the tasks take turns on a share of one core, without preemption. |
| Clients | Poisson arrivals, log-normal batch sizes, and Zipf frequencies of 200 participants and of the honest validators. They retry only after a refusal. |
| `--sdk-clients N` | Instead, N clients run the SDK's [dispatcher](../docs/reference/client.md#failover-and-overload) against all validators, with the WAN's delay but no bandwidth limit. `--ingress-fault` selects what faulty validators do to them, and `--outage-s` restarts all validators. |

At 10,000 transfers/s, a virtual second takes about 0.3 s at n = 31 and 2 s at n = 151. Every validator
executes every block, so a lower `--transfers-per-s` is faster.
