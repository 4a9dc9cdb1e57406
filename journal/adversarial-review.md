# Adversarial review of leader changes

## Problem

The [earlier attacks](attack-simulation.md) act within a faulty leader's own term, and mostly get it
demoted. That raises the alert level, after which faulty leaders are rarely met. The attacks in
`scenario/handover.rs` let the faulty term succeed, or aim at the terms after it.

All runs are `saltmarsh-sim scenario ATTACK` with 31 validators, 10 of them faulty, unless stated. The
load is only 100 to 500 transfers/s, and most rows are one seed. Nothing here was run with 151 validators.

## Attacks that worked

| Attack | Run | Before | After |
|---|---|---|---|
| `empty-term` | 400 s, seed 1 | p99 1,913 ms | 1,056 ms; 812 ms over 1,800 s |
| `flood-blocks` | 100 s, seed 0 | 14 honest leaders demoted | 0 |
| `starve-voters` | n = 13, 120 s, seed 0 | 5 honest leaders demoted | 0 |
| `starve-voters` | 1,800 s, seed 1 | 6 honest leaders demoted | 1, after proposal timeouts |

**`empty-term`.** The only block of each faulty term is empty, late and marked as the last. Voters report
censorship when they execute it, but by then it is complete and the term has succeeded. The alert level
stayed at 0, so terms lasted 4 s. A leader that has reported censorship now raises the level in its last block.

- Rejected: raising the level for every short term. Distant validators end their terms at once in a
  healthy network, and an attacker can add blocks until its term is not short.
- Rejected: raising it in any block. Every faulty leader would give itself 64 s.

**`flood-blocks`.** The leader proposes about 90 empty blocks per second, and sends none to five honest
validators, among them its successor. They fell behind and advertised that they cannot lead. Two honest
terms failed within 0.3 s, and the faulty leader returned as the fallback, for a term of 64 s.

| Attempt, cumulative | Honest leaders demoted |
|---|---|
| A lag below T does not prevent leading, and 64 concurrent block requests | 5 in 70 s |
| Peers keep 64 final blocks instead of 16, which had covered 180 ms | 0 and 1 in 50 s, with 16 or 64 requests; with 4, the faulty leader still returned |
| 16 requests only for blocks without a header | 1 and 4 in 70 s |
| The change to V5 below; the 64 blocks are kept only for 600 ms | 0 in 100 s |

Keeping 64 blocks without a time limit failed four tests of catch-up. A minimum interval between blocks
was not tried: honest leaders may send 60 full blocks per second, so an attacker would pad its own. Since
repair cannot be guaranteed to keep up, the fallback leader also returns only once in a row.

**`starve-voters`.** Blocks become final before the starved validators can vote. At the start of the next
term, f nullify votes and one such non-voter ended it at once. V5 now counts only silence within the term.

## What remains

| Attack | Result |
|---|---|
| `flood-blocks` with 400 blocks per term instead of 100 | 1 honest leader demoted in 40 s; p99 787 ms |
| The same with 16 blocks of 500 KB | 1 in 60 s; p99 825 ms |
| `consecutive-failures`, 1,200 s, two seeds | p99 800 and 821 ms; gaps of 2.2 s |
| The same, 1,800 s, seed 3 | p99 799 ms; a gap of 3,094 ms from three faulty leaders in a row |
| The same, n = 13, 120 s | p99 1,806 ms: one gap of 2.1 s delays more than 1% of so short a run |

Each further faulty leader adds about 0.95 s, so five in a row would give a gap near 5 s.

## Attacks that failed

| Attack | Run | p99, ms | Honest leaders demoted |
|---|---|---|---|
| `hide-notarization`: one validator gets the last notarization, and the faulty ones advertise it | 1,800 s | 746 | 0 |
| `late-failure`: a late block that cannot be decoded | 1,200 s, two seeds | 793, 800 | 0 |
| `empty-term` whose block has the batches that are 0, 200, 350 or 500 ms old | 400 s | 1,120, 1,240, 1,340, 872 | 0 |
| `empty-term` with advertised round trips of 1 ms | 400 s | 1,056, as without | 0 |

The third stays below the limit of L7 up to 350 ms, so nothing raises the alert level. The variants of
named attacks were temporary edits of their constants. False clocks, and attacks on shard subscriptions or
the payload window beyond the existing ones, were not tried.

## Second review: the lottery, suspicions and the service rule

The sections above describe the rules of release 0.2.0. This review covers their replacement, with colluding
participants. Runs have 151 validators, 50 of them faulty, 10,000 transfers/s and seed 0 unless stated. They
last 5 to 20 virtual seconds, so a p99 describes the time under attack, not a long run. For comparison, `crash`
gives a p99 of 799 ms, and 887 KB and 22.5 ms of CPU time per validator and second.

Reading the leader, pacemaker, relay and mempool code found no safety error, panic or unbounded memory.

| Attack | Cause | First result | At 71ca6ef |
|---|---|---|---|
| `future-batches` | 640 KB of batches that become valid 5 s later fill the leader's queue, and refused batches count as delivered | The honest term ends. With 31 validators (seed 1, 10 s terms), 7 end in 40 s and faulty ones lead for 85% | No term fails |
| `expired-batches` | Expiry was tested against the tip, so an expired batch was relayed and made a block due | 2,425 KB/s, 5 blocks/s | 1,132 KB/s |
| `cheapest-batches` | Each included batch renewed the tolerated lag, so the rule enforced one batch per participant and block | Term kept; p99 2,493 ms, and 22.8 s with 31 validators | Replaced; p99 1,764 ms |
| `padded-censor` | Not traced; the same renewal applies | Term kept; p99 2,492 ms; 3,157 KB/s | Replaced; p99 1,835 ms |
| `early-lottery`, 1 s terms, 10 transfers/s, 55 s | One validator closes the lottery before distant tickets arrive, and its vote with f faulty ones overrides the winner | 17 of 47 terms faulty, against 12 with the same tickets | No winner overridden |
| `overdrawn-shares` | False offers exhaust the grants, and a voter blames the leader for batches that its own rate limit delays | The honest term ends; not with 13 or 31 validators | Unchanged |
| `slow-censor` | The tolerances for inclusion and for finality add up | | Term kept; p50 1,304 ms, p99 2,135 ms |
| `unpaced-blocks` | 2,000 short transfers exempt a block from pacing | 11,073 KB/s; 355 ms of CPU time | 10,950 KB/s |
| `demand-flood` | An honest leader carries the flood at 25 blocks/s | 7,799 KB/s; 3 batches unacknowledged after 14 s, not traced | Not rerun |

At 6673c3a, `overdrawn-shares` ends no term. `slow-censor` still keeps its own, with a p99 of 1,840 ms.

Attempts that failed at first:

- `cheapest-batches` lost its term within 2 s with a 280 ms interval and a 30 ms error bound on due times.
  It needs 260 and 45 ms, and at 151 validators ten spare served validators.
- `early-lottery` had no visible effect with the target 55 ms behind its peers. It needs 100 ms.
- `slow-censor` with padded blocks gave a p99 of 2,654 ms, but lost its term.

Found by reading, and not run:

- A finalization that covers a nullify vote lets a validator finalize later views before it nullifies again.
  A leader that staggers three groups of voters might outrun a majority's suspicion.
- Invalid tickets of low rank are hashed again for each forecast of the winner.
- 256 colluding participants can occupy every backlog that the service rule tracks.

Limits of the tests: they use 13 validators and 500 transfers/s, at which `cheapest-batches`, `padded-censor` and
`overdrawn-shares` passed, and their bound of 10 MB/s did not detect `expired-batches`. The older censoring
attackers release their backlog every 4 s; without that, `long-censor` gave a p99 of 1,503 ms at the tests' size.

## Third review: the adaptive timeout, the latency budget and V4

Runs have f faulty validators, 10,000 transfers/s and seed 0 unless stated. They used builds between da0525d and
b9a93af, and last 6 to 60 virtual seconds unless stated. None of 30 minutes was made. No run had a panic, a safety
error or an unacknowledged batch, and the longest gap was 1.4 s. Memory was not measured.

### Fixed

| Attack | Cause | Before | After |
|---|---|---|---|
| `idle-verdicts` | A verdict scheduled a step for the time of the previous input, so idle time counted as lateness. Two fifths of the validators repeat a verdict on a faulty leader. | T reached 2,340 ms with 13 validators (500 transfers/s, 120 s), 1,356 with 31 and 1,548 with 151 | 600 ms |
| A late batch after a key rotation, or a governance batch that waits | The latency budget also applied to batches that are not judged | 14 of 16 validators had a verdict that lasts for the term, in the relay's tests | None |

### Open defects

**An honest leader could lose its term.** Suspicions that last a term accumulated, and the budget covers a request or
a pause, but not both. The faulty validators withhold their votes, so 26 honest accusers of 151 suffice.

| Attack | Validators | Result | p99, ms |
|---|---|---|---|
| `hidden-batches` | 31 | Term kept | 835 |
| with `--pause-one-voter --pause-duration-ms 400`, every 3.4 s | 31 | Term lost with seed 1, not with seed 3; with both before cecbac7 | 983, 987 |
| The same, every 2.4 s, 30 s | 151 | 21 lasting suspicions; none with `withhold-votes` | 1,046 |
| The same, every 1.9 s | 151 | Term lost 11 s after the onset | 973 |
| with `--loss-percent 1` | 151 | Term lost within 4 s; `withhold-votes` has 4 lasting suspicions in 30 s | 1,026 |
| `voter-bursts`, 20 s, seeds 0 and 2 | 31 | 2 and 3 honest terms lost | 1,207, 1,489 |
| The same, 2,000 transfers/s, 400 s | 31 | 4 and 3 of 10 terms lost; faulty validators led for 15% | 1,141, 1,102 |
| `voter-bursts` | 151 | Term lost 5 s after the onset | 1,335 |

No run shows faulty validators leading for more than half of a long time. By calculation they would lead for over 70%, if
honest terms last 11 s and theirs 60 s.

Adding the request's round trip to the budget was rejected without a run: a faulty leader can request any batch, and would gain up to
200 ms. `voter-bursts` needs no disturbance and stays within the admitted rates, but it depends on the simulator's inbound queue, which has
no limit and is first in, first out. A real link drops packets instead. No test runs it, and it also ends terms by the finalization timeout.

With the [lateness bucket](latency-budget.md#a-leaky-bucket-of-lateness), no honest term of these runs ended for `censorship`. **Some still end by the finalization timeout.**
All have 151 validators:

| Attack | Duration; seeds | Honest terms lost | p99, ms |
|---|---|---|---|
| `hidden-batches`, with a pause of 400 ms every 1.9 s | 30 s; 0 and 3 | None | 1,036, 1,101 |
| with `--voter-loss-percent 5` | 30 s; 3 | None | 996 |
| with `--loss-percent 1` | 30 s; 0 and 3 | None | 1,038, 1,101 |
| The same under a distant first leader, with a capacity of T/2 | 20 s; 1 | One | 1,470 |
| `voter-bursts` | 30 s; 0 and 3 | One, with seed 0 | 1,225, 1,177 |

**`oversized-block` passes its test only with that seed and order of events.** It saturates the honest validators' links (13 validators, 500 transfers/s, 30 s).
Seeds 2 and 3 exceed 10 MB/s, with a p99 of up to 2,010 ms, before and after the bucket. In one build, a slightly different order of events with seed 0 gave a gap of 4,064 ms
and a failed honest term.

### Attacks that failed

| Attack | Result |
|---|---|
| `single-transfer-flood`, 2 and 4 MB/s | No term lost with 31 or 151 validators; p99 up to 932 ms. Each validator sends up to 5.7 MB/s, for carried load. |
| `starved-requests`, four variants, 31 to 151 validators | No term lost; p99 up to 911 ms under a leader that is not distant. The false offers leave enough grants that few batches are throttled. |

With seed 2, `starved-requests` started under a distant leader that handed over to a faulty one, which lost its term. The p99 of those
8 and 7 s was 1,963 ms with 61 validators and 2,466 ms with 151, whose maximum was 3,188 ms. This was not traced.

### Noise, with f validators that accuse and nullify or withhold their votes

| Disturbance | Runs with 31 validators, and the honest terms lost | With 151 | Highest p99, ms |
|---|---|---|---|
| Pauses of 50 to 400 ms of one voter at a time | 2 of 60 s: none | | 926 |
| The same, always 400 ms | 3 of 20 s: none | 30 s: none | 1,022 |
| Pauses of 50 to 400 ms of any validator, which can overlap | 3 of 60 s: one, for `censorship` | | 1,005 |
| 0.1% loss | 2 of 60 s: none | | 876 |
| 1% loss | 4 of 60 s: none | 30 s: none | 1,073 |
| 25,000 transfers/s, sustained | 4 of 20 or 30 s: none | 8 s: none | 772 |
| The first leader's syncs take 50 ms | 2 of 20 s: none | | 936 |
| They take 100 ms | 2 of 20 s: one and two | | 2,047 |

### Found by reading, and not run

- Faulty validators cannot raise T through the round trip while all honest ones are connected: the quorum's is at most the longest honest one.
- The simulator charges too little CPU time to test whether load can make steps late. A batch thread that is 40 ms late halves the speed of
  its service clock, so peers that can make it that late double every tolerance.
- The latency budget ignores clock skew. A batch that has just become valid counts against a leader whose clock is behind.
- f entries and one honest suspicion make everyone reveal the next ticket, up to a term early.
- No way was found to stall a term with V4: a validator that withholds a finalize vote nullifies in the same step.
