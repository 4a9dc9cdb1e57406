# Suspicions and a lottery instead of demotions

## Problem

With [leader terms](leader-terms.md), one validator's timeout was a binding vote. With f validators down it ended an
honest leader's term and demoted it, so every verdict had to be exact, and each exemption was open to a faulty
leader. The order of leaders was public, and 50 silent ones in a row stopped finality for as long as they liked.

## Design

A verdict is now a flag, and a majority of flags ends a term. Every successor is drawn from committed secret
tickets. That made the queue of leaders, demotions, the alert level, signed declines, fast skips and the accounting of
lateness unnecessary. [Model checks](model-checking.md) and an [adversarial review](adversarial-review.md) ran beside the code.

These were rejected by reasoning, and not built:

| Alternative | Why not |
|---|---|
| A lottery only after two failed terms | The next 50 leaders could each end a term "successfully" after one empty block. Validators can also disagree on whether a term failed. |
| Commitments in the validator set | It changes a format that auditors verify, and an existing network needs 151 updates first. |
| A table of commitments under a root in the header | Each entry needs a signature, 100 KB in all, and a restarted validator must fetch the table. Echoes need neither. |
| Commitments that each validator merely remembers | A faulty owner gives each peer another one, and wins at some peer in almost every draw. |
| A block hash as the seed | By calculation, 2^30 hashes buy seven wins in a row with probability 0.4. |
| Keeping demotions | With terms of 60 s, a validator leads once in 2.5 hours. A silent winner never appears in a header either. |

## What the measurements changed

WAN runs have 151 validators on real machines, and last 25 to 120 s. Each figure is one run with its own leaders, so
small differences mean nothing. Times are p99 in ms.

| Finding | Change | Before | After |
|---|---|---|---|
| With 50 down at 50 ms, terms failed although every validator was responsive. A trace showed two or three missing finalize votes per view. Repair completed a higher view first, and the lower ones never got a vote. | Vote for every complete view. | 2,826 and 3,756; 17 and 14 failed terms | 1,231; one |
| Runs of faulty winners at a handover set the p99 of `byzantine`. I had dropped the fallback, expecting that in one run of twenty; it was two of three. A distant winner's early handover then caused a second run. | The previous leader returns once. A drawn leader keeps its term. Not measured apart. | 750, 1,322, 1,430 | 705, 729, 759 |
| A leader that proposed to a bare quorum made the rest wait for a grace period, a header and two widenings. | Request the header at once, and subscribe to that block's voters. | `withhold_votes`: 2,118 | 910 |
| Junk that repeated an obsolete vote was never verified, so its senders flooded for 2 to 4 s. | Counting repetitions as requests did not help (4,652). Verifying one whose signature differs did. | `junk_signatures`: 5,256, 5,808 | 881 |
| Fifty suspended peers returned together, and flooded again. | They return 2 s apart. | A second stall of 4 s | Not measured alone |
| Faulty validators disconnected from an honest leader, which then found itself distant and left early. | A drawn leader never does. | Simulator: faulty leaders 80% of the time | 47%, with other settings |
| A faulty leader closed one validator's lottery before half of the tickets arrived. | It stays open for a round trip. | 17 of 47 terms faulty, against 12 | The same winners as without the attack |
| A late first proposal postponed the finalization timeout. | The timeout starts when the lottery closes. | `late-failure`, 4 s terms: 3,062, 2,509 | 2,164, 1,896 |
| I expected the entries that precede a term to shorten a silent term. | The lottery is timed from them. It was kept, because a late winner proposes sooner. | 607 ms per term | 612 ms |
| A leader censored for a minority, and delayed finality for the rest. | Over f + 1 accusers shorten the finalization timeout, and the leader's nullify vote is only a cause of suspicion. | `slow-censor`, 151 validators, term kept: 1,840 | 1,612, still kept |
| Oversized blocks filled 100 Mbit/s links. | Voters accept 1.5 windows instead of 2. | Simulator: 1,620 | Below 1,500 |
| Small full blocks escape the pacing. | Such a block is charged for its votes. | `unpaced-blocks`: 11,073 KB/s | 10,950: no gain at 151 validators |

### CPU contention

Simulator, 31 validators with 2% of a core each for 10 s, while ten withhold votes. Sent KB/s during that time, by
seed, against about 1,050 before it:

| Rule, each added to the previous | KB/s |
|---|---|
| Probes alone: the withholding validators answer them, which hides the slow honest ones | 1,678, 2,072, 1,804 |
| A validator's own lateness raises T | 1,529, 1,312, 1,928 |
| No pipelining while T is raised | 1,392, 1,921, 1,602, 1,459 |
| T stays raised for 3 s | 1,384, 1,199, 1,533, 922 |
| The last row with pipelining | 1,329, 1,134, 1,813, 973 |

Four to eight honest terms still fail in each run, and latency is normal again within 5 s. The final rule stops pipelining
only at twice the base timeout, so that one pause does not lower the capacity.

## Open defects

The [service rule](latency-budget.md), the [timeout](adaptive-timeout.md) and [floods](inbound-capacity.md) have their own lists.

| Finding | Evidence | Candidate |
|---|---|---|
| Runs of faulty winners are unbounded, and each costs 0.6 to 0.9 s. The fallback covers neither the first term nor a failure in mid-term. | Simulator, before the fallback: six in a row gave a gap of 5.7 s. | Forward proof of a fault, which saves a hop |
| An honest leader was once named for `invalid_block`, and in one run for `equivocation`. | Two of those starved runs; not traced | The proposer of an invalid first block is now checked too |
| The model has no backoff, and no limit on the returns of a leader. | | |
| A leader in Europe costs about 40 ms, and a third of the terms have one. | `reference`: 656 to 722 | More abstentions would give faulty validators over half of the time. |
| With f faults, one more validator whose clock is slow fails most terms, because only every second one after six failures uses the parent's timestamp. | Witness, 13 validators: one block in 8 s | Count only the clocks of recent voters |
| Faulty validators can grind tickets for the first period after genesis or a mass restart. | Calculation | Store the echoed commitments |
| Invalid tickets are hashed again for each forecast of the winner. | Reading | Cache the verdict |
| Each step counts the accusing peers and the nullifiers two to four times. | Reading; cost not measured | Count once per step |
| The lottery has a special case for height 0 beside `knows_distances`. | Reading | No special case |

## Cost

The WAN runs took 850 core-hours. The alternating comparisons under contention took about 17, and those of the
[dispatcher](client-dispatch.md) at most 70.

## Details of release 0.5.0

These add to [the manual](../docs/developers/protocol.md).

### L1 Selection

- **L1 Selection.** Each validator commits to one hash chain of secret tickets per **period** of 64 terms.
  A commitment needs q echoes. Validators echo only an owner's first, if it arrives
  16 terms early or in their first minute. Those terms each add two seed bits.
  - Tickets derive from the voting key. After a key change, the two periods that are already committed keep those of the old key.
    A validator that has lost that secret abstains in them.
  - A validator reveals its next ticket when it suspects, nullifies or votes for a last block, or f + 1
    others have. It also does so T before the term's planned end, or in the last quarter of a short term, so that the lottery delays no block. The outgoing leader abstains. Unless the term failed, so does the most distant quarter.
  - The lottery closes when all live validators have entered, or 3T / 8 after q have. The live validator with the
    lowest hash of seed and ticket leads, unless a voted or complete block disagrees.
  - A successful leader returns once if its successor fails within 16 blocks.
  - A public rotation leads an epoch's first term, terms without a valid ticket, and even terms
    that seed a period or follow six short ones.
