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
