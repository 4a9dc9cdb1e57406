# One latency budget, and witnesses instead of relays

## Problem

Under the [first service rule](service-rule.md), the tolerances for inclusion and finality added up, and sharing started
only after a verdict. All figures are single runs of `saltmarsh-sim scenario`, in ms. Those before the service clock are of 3 to 60 s, on intermediate builds.

## Result, 151 validators, 12 s

| | p99 before, ms | After | KB/s before | After |
|---|---|---|---|---|
| `none` | 701 | 698 | 1,212 | 1,087 |
| `crash` | 876 | 824 | 1,010 | 936 |
| `censor`, three faulty leaders | 2,170 | 2,184 | 1,726 | 1,365 |
| `slow-censor`, tuned again | 1,611 | 1,265 | 1,651 | 1,612 |
| The same, with no proposal for half of the honest validators | | 1,427 | | 1,723 |
| `sustained-censor`, before the rule for heavy load | 2,145 | 1,273 | 2,776 | 2,203 |

## What failed

| Attempt | Result | Replacement |
|---|---|---|
| An exceeded budget is suspected for 4T | `censor-largest`, 31 validators, 40 s: 1,663 | For the whole term: 1,282 |
| Witnesses at any load | Overload, 13 validators: 17% less throughput | None under heavy load |
| Under heavy load, witnesses only until the block after a verdict | `sustained-censor`, 31, 10 s: 2,019 | Until the leader changes: 1,964, so this was not the cause. Over 20 s it is 1,303, which points to the onset. |
| A saved deficit pays for any number of batches | In overload, a new leader served its largest participants nothing for 600 ms, and up to nine honest terms failed. Handover bursts were a wrong guess: a slow start and a smaller window left one failure. | It pays for one batch: none |
| Start-time fair selection | Up to 14 honest terms failed | |
| Forwarding idle participants' batches beyond the window | No consistent gain | |
| A payload window that allows for the leader's distance | Small participants' p99: 1,768 to 1,384 with batches, but 1,559 to 1,961 with single transfers | |

## Heuristics, each disabled alone (13 or 31 validators)

| Heuristic | Without it | |
|---|---|---|
| A new leader's backlog is due at once | p99 equal in five runs, 4% higher with 2 s terms; one failed term fewer at 20 Mbit/s | Deleted |
| Separate backlogs for own batches | Equal | Deleted |
| Time for sending a block | 13 failed terms at 20 Mbit/s | Kept |
| Delivery to the successor | `crash`: p99 12% higher | Kept |
| Sharing interval | Up to 6% more CPU time | Kept |
| Early broadcast, immediate and reserved offers, random release, grants, own fraction, forwarding window | p99 within about 3% | Kept: they address 151 validators, large batches or lone batches, which these runs did not measure |

## Bytes under collusion

`unpaced-blocks` sent about 110 bytes per executed transfer, against 114 without faults, so its factor of 12 is carried load.
The limit of 1.5 conflicts with a capacity of 60,000 transfers/s. At that rate the largest of 200 Zipf participants sends 10,200/s,
so one colluder that does the same doubles the reference load. Fair shares carry the largest honest participant's 1,700/s beside ten
flooders only at 27,000/s. A quota per participant would also slow payment files. The load is therefore carried, up to a ceiling: by calculation,
20 full blocks/s with 151 validators instead of 50.

## A service clock for late validators

On real machines under CPU contention, most failed honest terms ended for `censorship` ([B7](adaptive-timeout.md)). The simulator's
shared core rarely showed that, so it got scheduling delays: each step of a thread waits for a uniform random time, and the leader's
batch thread three times as long. That factor is an assumption, not a measurement. The delays showed two causes. The lateness of batch
threads did not raise T at all, and a raised T added only a quarter of the raise to the tolerance. By reading, a batch that arrived under
a high T was also judged by the low one after T fell.

The relay now measures all tolerances with one clock, which slows with the raise of T or with its own thread's lateness. It is local,
so colluders that fill mempools cannot raise T through it. Advertising that lateness was rejected on paper for this reason, and because
T ignores medians below 120 ms.

`crash`, 13 validators, 5,000 transfers/s, 24 s, disturbed from second 4 to 14. Both builds have the witnesses.

| Longest delay of the batch; consensus thread, ms | Highest T | Votes for `censorship`, before | After | Failed honest terms, before | After | p99, before | After |
|---|---|---|---|---|---|---|---|
| 50; 0 | 600 | 0 | 0 | 0 | 0 | 860 | 860 |
| 300; 0 | 600 | 58 | 0 | 8 | 0 | 1,637 | 1,497 |
| 100; 60 | 600 | 14 | 0 | 2 | 0 | 1,234 | 1,059 |
| 100; 300 | 2,700 | 0 | 0 | 0 | 0 | 1,663 | 1,794 |
| 400; 200 | 1,500 | 30 | 0 | 4 | 0 | 2,688 | 2,079 |
| 300; 150, with 20 SDK clients | 900 | 47 | 0 | 6 | 0 | 2,211 | 1,703 |
| 1% of a core, 10,000/s | 4,000 | 5 | 0 | 3 | 3 | 11,275 | 11,572 |
| 1.5% throughout, 15,000/s | 4,000 | 16 | 0 | 6 | 5 | 25,401 | 25,700 |

The terms that still fail end for `proposal_timeout`. In the last row, small participants' p99 rose from 6.1 to 12.9 s, which was not
traced. In the ten cases of the test, the relay's bytes per executed transfer are 1.00 to 1.10 times those without a disturbance. The
price is a slower verdict on a real censor: up to 3.1 s with delays of 100 and 200 ms. No real machine has run this.

A first model delayed a step's messages instead of the step. They then blocked the link for the votes, which caused false
finalization timeouts.

## Traced misses

| Miss | Cause | Change | Result |
|---|---|---|---|
| A 13 KB batch reached a majority too late for the test of padded censorship, whose workload had been weakened | Direct copies at C/5 are slower than two hops were | C/2 | The original test passes |
| `censor-largest`, 151 validators, 20 s: 2,017 | A withheld batch still earned queueing time, so it never exceeded its budget | It earns none | 1,456 over 62 s, with faulty leaders for 93% of the time; 1,694 over 12 s. The old build was not run for 62 s. |
| Padding turned off the witnesses | The leader controlled the test for heavy load | Witnesses at any load, within C/10 instead of C/5 | No gain for `sustained-censor` (1,274 in both) or `many-padders` (2,000; 2,360, with the clock and the row above). At 200,000/s and 13 validators, 18.5 to 20.0 blocks/s against 18.4 to 19.8, so the earlier loss of 17% is gone. Kept, because it deletes an exemption. |
| `expired-batches`: 6.9 times the bytes of `crash` | Every holder offered and sent them | Peers' expiring batches are not offered | 1.2 times; 1.14 at 151 validators under an honest leader |
| `demand-flood`: one batch unacknowledged | It belonged to a flooding participant, for which a client also signed | The flooders are separate participants | None at 13 or 151 validators |
| L8 under a distant leader: 1,811 | Not the distance, but the handover that ends such a term. Every backlogged participant has a saved deficit at a new leader, and a small one's batch lost the ties for 15 blocks. | The larger deficit wins a tie | Five runs of 3 to 6 s with handovers: 1,811, 1,629, 1,462, 1,077 and 974 became 1,440, 1,553, 927, 1,156 and 924. Over 66 s at 200,000/s (7 validators): 761, with a gap of 311. |

At 151 validators, 60,000 transfers/s were carried for 6 s with a p99 of 597 before these changes and 662 after them.

## Thirty minutes, 13 validators, 10,000 transfers/s

| Attack | p99 | Maximum | Gap | Time under faulty leaders | Unacknowledged |
|---|---|---|---|---|---|
| `censor` | 689 | 1,649 | 443 | 1% | 0 |
| `consecutive-failures` | 849 | 2,658 | 2,237 | 1% | 0 |
| `censor-largest` | 673 | 2,237 | 460 | 46% | 0 |
| `sustained-censor` | 1,102 | 2,753 | 445 | 44% | 0 |
| `slow-censor` | 1,167 | 3,336 | 722 | 30% | 0 |
| `many-padders` | **2,196** | | 445 | 44% | **12** |

No honest term failed.

## Every scenario, 151 validators

`--duration-s 12 --onset-s 2 --faulty-leader`, seed 0. No honest term failed, and every batch was acknowledged. With this seed, the next
two or three leaders are often faulty too, and that one run of failures sets the p99 of 12 s. The last column is the bytes per executed cost, relative
to `crash`. When the attacker takes over a term, its first block can omit due batches, which ends that term even in attacks that do not censor.

| Scenario | p99 | Maximum | Gap | Failed faulty terms | KB/s | Ratio |
|---|---|---|---|---|---|---|
| `none` | 698 | 711 | 448 | 0 | 1,089 | 1.14 |
| `crash` | 838 | 1,016 | 740 | 1 | 938 | 1.00 |
| `silent-leader` | 2,422 | 2,673 | 2,119 | 3 | 1,106 | 1.18 |
| `next-leaders` | 1,187 | 1,332 | 997 | 1 | 1,073 | 1.13 |
| `paused-next-leaders` | 1,141 | 1,274 | 763 | 1 | 1,395 | 1.47 |
| `slow-leader` | 699 | 729 | 549 | 0 | 1,336 | 1.42 |
| `slow-finality` | 1,026 | 1,094 | 827 | 0 | 1,572 | 1.68 |
| `starve-minority` | 846 | 973 | 714 | 0 | 1,547 | 1.65 |
| `withhold-votes` | 972 | 1,172 | 762 | 1 | 1,559 | 1.66 |
| `withhold-shards` | 1,085 | 1,274 | 900 | 1 | 1,760 | 1.88 |
| `nullify` | 825 | 972 | 709 | 1 | 1,557 | 1.66 |
| `false-status` | 830 | 953 | 716 | 0 | 1,521 | 1.62 |
| `censor` | 2,172 | 2,467 | 444 | 3 | 1,372 | 1.46 |
| `censor-participants` | 1,887 | 2,595 | 444 | 3 | 1,244 | 1.33 |
| `censor-undemanded` | 1,450 | 2,507 | 444 | 3 | 1,306 | 1.62 |
| `delay-batches` | 1,226 | 1,320 | 444 | 3 | 1,355 | 1.44 |
| `false-complaints` | 859 | 1,016 | 759 | 1 | 3,253 | 1.41 |
| `max-delay` | 844 | 1,010 | 761 | 1 | 1,535 | 1.64 |
| `oversized-block`, 6 s | 716 | 762 | 483 | 0 | 7,190 | 1.65 |
| `equivocate` | 1,148 | 1,404 | 1,072 | 3 | 1,647 | 1.76 |
| `invalid-block` | 749 | 850 | 466 | 3 | 1,136 | 1.21 |
| `false-commitments` | 1,604 | 1,797 | 849 | 2 | 1,247 | 1.33 |
| `junk` | 1,759 | 2,006 | 1,598 | 2 | 1,158 | 1.23 |
| `request-flood` | 1,066 | 1,176 | 1,081 | 3 | 1,881 | 2.01 |
| `empty-term` | 4,117 | 4,481 | 1,332 | 1 | 1,492 | 1.59 |
| `late-failure` | 5,411 | 5,923 | 4,293 | 4 | 1,453 | 1.55 |
| `consecutive-failures` | 3,942 | 4,297 | 2,943 | 3 | 1,563 | 1.67 |
| `starve-voters` | 834 | 972 | 753 | 1 | 1,592 | 1.70 |
| `flood-blocks`, 6 s | 1,102 | 1,730 | 1,014 | 0 | 5,092 | 1.21 |
| `hide-notarization` | 825 | 972 | 709 | 1 | 1,557 | 1.66 |
| `adaptive` | 3,050 | 3,387 | 2,586 | 3 | 1,550 | 1.65 |
| `deep-censor` | 1,467 | 1,624 | 755 | 3 | 2,101 | 2.24 |
| `padded-censor` | 1,787 | 2,633 | 444 | 4 | 2,177 | 1.38 |
| `sustained-censor` | 1,282 | 2,506 | 444 | 0 | 2,273 | 1.23 |
| `many-padders` | 1,307 | 9,978 | 444 | 0 | 2,390 | 1.37 |
| `raise-alert` | 679 | 716 | 444 | 0 | 1,293 | 1.38 |
| `split-handover` | 1,437 | 1,580 | 1,438 | 2 | 1,577 | 1.68 |
| `long-censor` | 2,623 | 3,419 | 698 | 4 | 2,386 | 1.66 |
| `unpaced-blocks`, 6 s | 716 | 716 | 444 | 0 | 4,903 | 1.22 |
| `false-clocks` | 679 | 716 | 444 | 0 | 1,295 | 1.38 |
| `stale-votes` | 679 | 716 | 444 | 0 | 1,292 | 1.38 |
| `large-complaints` | 2,922 | 3,366 | 2,208 | 3 | 1,920 | 1.48 |
| `demand-flood`, 6 s | 717 | 717 | 444 | 0 | 1,117 | 1.19 |
| `future-batches` | 679 | 716 | 444 | 0 | 1,294 | 1.38 |
| `expired-batches` | 679 | 716 | 444 | 0 | 1,293 | 1.38 |
| `cheapest-batches` | 1,356 | 2,805 | 444 | 4 | 1,539 | 1.08 |
| `early-lottery` | 679 | 716 | 444 | 0 | 1,342 | 1.43 |
| `slow-censor` | 1,184 | 2,935 | 698 | 0 | 1,605 | 1.85 |
| `late-votes-censor` | 1,251 | 2,378 | 868 | 2 | 1,372 | 1.58 |
| `censor-largest` | 1,694 | 1,718 | 444 | 0 | 1,406 | 1.50 |
| `overdrawn-shares` | 679 | 716 | 444 | 0 | 1,294 | 1.38 |

The attacks on honest leaders need one, so they also ran without `--faulty-leader`. No term failed.

| Scenario | p99 | Maximum | Gap | KB/s |
|---|---|---|---|---|
| `nullify` | 863 | 1,013 | 759 | 1,365 |
| `false-complaints` | 883 | 1,036 | 782 | 2,926 |
| `large-batches` | 905 | 1,055 | 806 | 6,979 |
| `demand-flood`, 4 s, seed 1 | 629 | 680 | 440 | 4,711 |
| `future-batches` | 699 | 716 | 444 | 1,078 |
| `expired-batches` | 697 | 716 | 444 | 1,069 |
| `overdrawn-shares` | 696 | 716 | 444 | 2,686 |

## A leaky bucket of lateness

One late batch caused a suspicion for the whole term, so `hidden-batches` and a pausing voter collected 26 honest accusers in 11 s
([third review](adversarial-review.md)). Logging every period between a deadline and its finalization showed that honest and faulty leaders differ widely:

| Leader | Highest level of a bucket that leaks 1/8 |
|---|---|
| Honest, `hidden-batches` with pauses of 400 ms or 1% loss: 18 runs of 31 validators, 2 of 151 | 91 |
| Honest, `voter-bursts` | 204 |
| Honest and distant, `hidden-batches` with 1% loss, 151 validators | 355 |
| `many-padders`, 31 validators | 1,200 to 13,200 |

The capacity is T/3, the longest round trip of a request. Overlapping periods count once, or one pause would count eight times at an interval of 50 ms.

| Attempt | Result | Decision |
|---|---|---|
| The suspicion lasts only while the level exceeds T/2 | `censor-largest`, 31 validators, 50 s, two seeds: 1,373 and 1,359, against 797 and 917 before. The leader rotates among the witnesses. | An overflow of T/3 counts for the term: 985 and 1,030 |
| A withheld batch's budget is 200 ms shorter | 974 and 989; with 61 validators, 1,439 against 1,163 (before: 1,320); with 151, 1,719 against 1,727 | Removed |
| A queued batch's budget is 200 ms shorter, with a capacity of T/2 | `padded-largest`: 1,715 in both. In an honest overload, nine validators saw lateness instead of one. | Removed |

The price is that `slow-censor` can add a late block every 2.4 s. In its terms, with 31 validators, p99 rose from 1,198 to 1,330. Late blocks every 1.5 s end
the term. With 151 validators, 200 ms keep the term at 1,347; 400 ms ended six terms in 420 s, with an overall p99 of 1,318.

## An expected rate near the honest one

Rule 2 credits each padder with as much as the delayed participant was served. Ten padders and the reference load thus account for 27,000 transfers/s,
and the rule expected only 18,000: 1.25 MB/s at a cost of 64 per transfer. The leader was never behind, and could omit single batches until they expired.

An honest leader's limit is bytes, 512 KiB per T/2 at the least, and an ordinary transfer takes about 40. A transfer now costs 40, and the rule expects C/6,
which is 34,000 transfers/s. The two changes were not measured apart; by calculation, the cost alone gives 25,000 and the rate alone 24,000.
A block without room for a large batch can be half empty, so the expected rate for such a batch is lower. `fragmented-blocks` tests that: no verdict with batches of
1,001 to 4,000 transfers at 31 validators, or 2,001 at 151.

| Run | Before | After |
|---|---|---|
| `many-padders`, 13 validators, 30 minutes: p99; unacknowledged | 2,196; 12 | 1,326; 0 |
| The same with twice the padding or more, 16 validators, 25 s of one faulty term: maximum with 10, 14 and 20 padders | | 2,369, 2,447 and **31,171** |
| Six overloads with terms of 3 s, 13 validators: failed terms; small participants' p99 | 0; 583 to 1,025 | 0; 652 to 1,003 |
| `crash`, 80,000 transfers/s on 50 Mbit/s with the default C, 8 s: failed honest terms; unacknowledged | 3; 0 | **9; 3,371** |

The padders are now participants for which no client signs. While clients did, the heavier padding left one batch unacknowledged; it was
not traced, but a padder is above its fair share. At 151 validators, `nullify` carried 60,000 transfers/s for 4 s with a p99 of 744.

Rejected on paper:

- **Demanding a full window instead of a rate.** The leader controls when its blocks complete, so it could lower the rate to 0.7 MB/s. Bounding that time gives the constant rate.
- **Crediting only a participant's older batches.** An honest leader would have to select, defer and evict by batch ID, and holders to offer by it.
  A participant above its share would get refusals instead of expiries, but no more service.
- **A rate that follows recent leaders' throughput,** as in Aardvark. Colluders can pad only in faulty terms.

Runs of 12 s at 151 validators, in which no honest term failed. Those with seed 1 have `--onset-s 3`. `docs/developers/relay.md` has the long runs.

| p99 | Seed 0, before | After | Seed 1, before | After |
|---|---|---|---|---|
| `sustained-censor` | 1,282 | 1,301 | 1,632, and lost its term | 1,847, and kept it |
| `deep-censor` | 1,467 | 1,456 | | 1,538 |
| `padded-censor` | 1,787 | 1,506 | | 1,338 |
| `long-censor` | 2,623 | 2,114; 3,343 before c550c70 | 1,738 | 1,837 |

That rate brought back the collapse under [`byte_flood`](inbound-capacity.md), since each successor starts with a backlog and a full link. Halving it for every term's
first 8T cut the failed honest terms from 13 to 3 in `crash` with 13 validators at 80,000 transfers/s on 50 Mbit/s (onset at 2 s of 8). But ten padders then caused 87 refusals, so it
is halved only after a failed term. A faulty leader that follows one can still use that.

## A verdict on an idle network

An honest idle network once logged an overdue batch. That run was not available, and two causes fit it:

- A leader verifies batches with the keys of its finalized block, so it can drop the first batch of a new participant. Key rotations were not judged, but
  registrations were. That is fixed.
- A sync of the leader that takes over T/4 makes a batch due that arrived after the block was built. `none --validators 4 --transfers-per-s 2 --batch-size 1
  --disk-sync-ms 250 --disturb-leader` with a disturbance from second 10 reproduces it. This remains.

## Open defects

- **The higher rate eased a test.** The honest leader of `leader_that_serves_a_backlog_fairly_is_not_suspected` now proposes every 75 ms. At its former
  100 ms, 150 validators suspect it. Restoring that needs a lower expected rate, which ten padders exhausted.
- **Twenty padders break B4** as ten did. By calculation, an honest leader under a flood of 20 to 40 participants cannot carry the largest one's rate either.
- **B4 holds only because honest leaders have most of the time.** Within faulty terms, `padded-largest` has a p99 of 1,715 (16 validators, 25 s), and `censor-largest`
  1,727 (151, 62 s with the start of a second faulty term; 1,456 before, with one term). A variant of the former that keeps more terms, with 500 µs per transfer,
  had 1,415 over 30 minutes, 26% of them under faulty leaders. One that keeps every term may exceed 1,500.
- A network below C/6 replaces its leaders during an overload, which lowers its throughput further. `none --batch-size 1 --transfers-per-s 6000 --duration-s 30
  --onset-s 3` fails five honest terms with seed 0 and none with seed 1; before the higher rate, none. Candidate: a cost per batch, which lowers the expected rate for single transfers only.
- **B5 is missed in 22 of the 51 scenarios above,** even per executed transfer, by up to 2.24 (`deep-censor`) and 2.01 (`request-flood`). `crash` is a low
  baseline, 14% below `none`, and the faulty leaders propose up to 3 blocks/s. For `deep-censor` and `slow-censor`, most additional bytes are
  votes and their shards, not the relay's. For `request-flood` at 13 validators, they are shards, signatures and catch-up responses.
- **Runs of faulty leaders** exceed a p99 of 1,500 in short runs. The tests depend on their leader schedules. With thirty more participants
  in the genesis, `silent-leader` had 1,646 over 120 s, `consecutive-failures` 1,561 and a gap of 4,110 where 4,000 are allowed, `oversized-block`
  sent 10.8 MB/s, and the SDK needed 2.13 requests per batch under `drop`. The tests kept their genesis, except `demand-flood`'s.
- L8 is missed for about a second around each handover. No long run with single transfers finished.
- A new leader requests a backlogged batch from its witnesses too: six copies in one trace.
- No run of 30 minutes has 151 validators. A virtual second took 4 to 7 s on a busy machine, and memory grew beyond 16 GB.
- Witnesses cost each validator about 20 received messages per second, as the sample did.
