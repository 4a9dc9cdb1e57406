# Model checking

## Problem

The protocol changes Simplex in places that were reviewed but not proved: no certificate is
broadcast, a validator recovers from a lost or rolled-back WAL by itself, one nullification skips the
rest of a term, and notarize votes run W views ahead. The epoch transition and the upgrade from 0.1.0
interact with all of them. The simulator samples executions, and the dangerous ones here need two disk
faults and a Byzantine validator in one exact order.

## Models

`crates/saltmarsh-model` has four `stateright` models for n = 4. The Byzantine validator has no
state: it signs everything and controls the network, so a certificate exists once two honest
validators sign it. One model of everything was not attempted. Each model instead assumes what
another shows.

| Model | Shows | Abstraction |
|---|---|---|
| Voting | Agreement; nothing is final beyond an epoch's last block; both across the upgrade | Every leader equivocates and may mark any block as the last. Validators know every certificate and vote in any view, so W is unbounded. Assumes S1 and S2. |
| Repair | Agreement and progress, with each validator acting on what it holds | One block per view. A notarization arrives with its block and that block's ancestors, but without their notarizations. |
| Recovery | No signature at or below a forgotten vote, which preserves S1 and S2; progress | Votes have no kind or block. Crashes are unlimited. Assumes E1, that no view above the end of its term has a finalization, and that a validator's own query detects its rollback. |
| Leaders | Every term ends; an honest, timely winner of the lottery keeps its term; an abandoned leader finalizes no further view | One term, also at n = 7 and 10. Timers have no durations. Assumes that a certificate which one honest validator holds reaches all. |

**Progress** is checked in every state by running the protocol from it on a timely network, with the
Byzantine validator silent. In the repair model, the highest term must end and all three honest
validators must accept the next proposal, whichever of them leads. In the recovery model, all must
finish recovery; with one lost WAL the fourth validator cooperates, and with two at once nothing is
promised. This is reachability, not liveness under every schedule.

The leader model checks liveness itself: only suspicions can be undone, so a stall is a state in which
no honest message or timer is pending. Its Byzantine validators stay active throughout. Forks need no
new model, because the voting model already lets each validator vote for any proposer's block.

The models leave out durations, shards, rate limits, the admission window, ticket commitments, R6, catch-up
before the first vote, the rules for serving clients, and changes of membership. They are written
from `docs/developers/protocol.md`, not extracted from the code. The simulator covers both gaps.

## Results

No property is violated. States are counted up to a permutation of the honest validators, and are
identified by 64-bit fingerprints.

| Model | Views per epoch | Views per term | W | Variant | States | Run by |
|---|---|---|---|---|---|---|
| Voting | 3 | 2 | any | | 106,021 | tests |
| Voting | 3 | 2 | any | epoch boundary | 140,383 | tests |
| Voting | 3 | 1 | any | upgrade and boundary | 44,852 | tests |
| Voting | 4 | 2 | any | | 1,093,023 | binary |
| Voting | 4 | 3 | any | | 9,043,263 | binary |
| Repair | 2 | 1 | 0 | | 66,240 | tests |
| Repair | 2 | 2 | 1 | | 25,551 | tests |
| Repair | 2 | 3 | 1 | | 49,686 | tests |
| Repair | 3 | 2 | 1 | | 40,243,189 | binary |
| Repair | 3 | 3 | 2 | | 9,431,892 | binary |
| Recovery | 4 | 3 | 1 | 1 disk fault | 1,069,071 | tests |
| Recovery | 3 | 1 | 0 | 2 disk faults | 221,446 | tests |
| Recovery | 2 | 1 | 0 | 1 disk fault, 2 epochs | 276,017 | tests |
| Recovery | 4 | 2 | 1 | 2 disk faults | 8,964,252 | binary |
| Recovery | 4 | 3 | 1 | 2 disk faults | 59,215,818 | binary |
| Recovery | 6 | 5 | 2 | 1 disk fault | 25,457,015 | binary |
| Leaders | 1 | 1 | any | n = 7 | 593,522 | tests |
| Leaders | 1 | 1 | any | lottery | 153,777 | tests |
| Leaders | 1 | 1 | any | n = 10 | 23,147,690 | binary |
| Leaders | 2 | 2 | any | | 1,416,468 | binary |
| Leaders | 2 | 2 | any | lottery | 20,268,426 | binary |
| Leaders | 3 | 3 | any | censorship | 2,076,298 | tests |
| Leaders | 4 | 4 | any | censorship | 51,298,809 | binary |
| Leaders | 2 | 2 | any | censorship, n = 7 | 61,238,933 | binary |

Two epochs with terms of two views did not finish in ten minutes. They passed (3,061,317 states) under
the first form of R4, whose answers had no votes and whose clear views started at c + 2W + 1.

The tests take about 40 s. A larger run, and a short counterexample:

```sh
cargo run --release -p saltmarsh-model -- repair --view-count 3 --term-length 3 --window 2
cargo run --release -p saltmarsh-model -- repair --view-count 2 --term-length 2 --removed-rule follow-nullify --breadth-first
```

The tests remove each of 56 rules in turn (`src/rule.rs`), and each removal has a counterexample:

| Violation | Removed rule |
|---|---|
| Two finalized chains | quorum size; S1; S2, and its extension to the whole term; S3's lower limit; a term's fixed end and its childless last block; V2's complete parent, nullified skips, preceding view and own vote for an optimistic parent; V4; C5's f + 1 advertisers; E3's terms of one view |
| A final block beyond the epoch | E1, in a later term and for an optimistic parent |
| No progress | V5's following of a peer's nullify vote; L3's timer until finalization; V6's completion of a nullified view; C1's retransmission; each of C3's six kinds of request, and the answer with a lower nullification |
| A term that never ends | counting nullifiers toward the majority; the proposal timeout; the finalization timeout |
| An abandoned leader continues | V4's exception |
| An honest, timely leader loses its term | the majority and the f + 1 nullifiers (each lowered by one); voting for a block with f + 1 votes; the entry at the start of a term |
| A second vote in one view | D1; R1; R2's nonce, claimed view, answered votes and rollback detection; R3; R4's durable record, answer count, confirmed answers, the three bounds of a clear view (each lowered by one), clearing by a finalization only, abstention until term t + 2 and in earlier terms afterwards, new query in the next epoch and clearing by a block's own view; R5; E2's durability and epoch filter |

V3, V6 and S3's upper limit are the models' structure, and are not removed. C5 itself only saves
requests, so only its threshold is removed. Nullifying after f + 1 peers or the leader likewise only
saves time. How long a suspicion lasts, and the service rule, need durations, so the simulator checks them.

**A parent needs no notarization.** The first plan for terms made a view complete only if its parent's
view is. The models run without that rule, and the repair model reaches a final block whose parent's
view no validator ever completed. What safety needs is each voter's own vote for the parent
(`own-parent-vote`): the parent then has as many honest votes as a notarization would.

**V4's exception** only removes votes, which the voting model already permits. In the leader model a finalize vote is an
action of its own, and Byzantine accusations can suppress it forever, without the nullify vote that the protocol would send.
No term stalls. The `censorship` variant has suspicions that last for the term. Without the exception, each finalization
lifts S2 for one more validator, whose new votes finalize the next view; that takes three views. Three views without
that variant (92,474,398 states) were checked only before finalize votes became actions.

**The returning leader of L1** has no state of its own. Validators whose parents disagree about it select different
leaders, and the lottery variant already lets each select any. That it cannot return twice in a row spans several terms,
and is not modelled.

## Where the draft for suspicions and the lottery needed correction

1. **A lottery could stay open forever.** The draft sent an entry with a suspicion, a nullify vote or a
   vote for the last block, and started the first timer once the leader was known. A validator that
   enters the term by a certificate that it did not sign does neither (`entry-at-term-start`). The timer
   now also runs without a leader; given that entry, the model does not need it.
2. **A restarted validator elected itself,** because its own ticket was the only one that it could
   verify. With f validators silent, that one vote fails every term (11 actions in the first model). Its own
   commitment now needs q echoes too, and the model lets a validator select any leader.
3. **"Nullifiers and non-voters exceed f" is not needed.** If a minority nullifies and the rest withdraw,
   the finalization timeout makes the rest suspect again. The nullifiers must count toward the
   majority, because their timers have stopped (`nullifiers-accuse`).

A review on paper, with a Monte Carlo calculation for n = 151, gave these figures for the draft. The
calculation used the WAN's round trips and a mean processing delay of 8 ms; it is not in the repository.

| Question | Result |
|---|---|
| Faulty share of terms | 33%; 45% if 39 honest validators abstain (the distant quarter and the outgoing leader) |
| The same if abstentions count toward the quorum that closes the lottery, and a faulty leader selects the voters of its last block | Up to 79% (50 of 63 tickets) |
| The same if a commitment can follow the seed of its 1,024 terms | 60%, 72% and 83% for 2^10, 2^20 and 2^30 chains per faulty validator |
| The same if each seed is the hash of the previous one and the winning ticket | 35%; 49.5% with the abstentions |
| At least 1, 2, 3 and 4 faulty leaders after a handover, with the abstentions | 45%, 15%, 5% and 1.7% |
| Two honest proposers, if faulty entries complete the quorum early and the lottery closes 50, 100 or 150 ms later | 31%, 6.5% and 0.08% of lotteries; 10%, 0.04% and 0 of 5,000 with the abstentions |

The review also found that a timeout which doubles without limit, and halves only after timely blocks,
breaks P5. In a partition, the faulty validators can join the larger side and fail term after term.
The timeout then grows to about the partition's duration, and one faulty leader uses all of it afterwards.

## Where the draft for terms needed correction

1. **Abstention must outlast term t + 2 for earlier terms.** V4 asks for a finalize vote whenever a view
   becomes complete, which repair can cause long after its term (`abstain-in-earlier-terms`).
2. **Only a finalization below the vote lifts S2.** A finalization in a later term is also "at or
   above" the nullified view, so S3 is a safety rule (`vote-above-finalization`).
3. **Timers must run again.** A validator whose nullified view becomes final can finalize again, and
   must be able to abandon the same term a second time (`timer-until-finalization`).
4. **A requester does not know which view of a term was nullified.** Any nullification at or below
   the skipped view must answer it (`covering-nullification`).

## Where the starting design needed correction

These were found when every view had its own leader, and abstention ended above view c + 2.

1. **A rolled-back validator could make a lost one sign twice.** The design silences a validator
   that knows its WAL is lost, and says that only an undetectable rollback counts as a fault. But a
   rolled-back validator answers queries before it knows. A and B sign views 1 and 2, and B signs
   view 3. A is rolled back to view 1 and B is wiped. A, the lagging C and the Byzantine validator
   all answer "view 1", so B abstains through view 2 and signs view 3 again, although A detects its
   rollback afterwards. Review found this; the model reproduces it in 15 actions
   (`confirmed-answers`), and a test reproduced it in the implementation. R4 now counts only peers
   whose own query has ended. The progress check shows that this causes no deadlock, because intact
   WALs still count each other's answers.
2. **Abstention did not mention epochs.** A validator can be the only honest one to see an epoch
   end, vote in the next epoch, and lose its disk. Its query then ends in the old epoch, and c + 2
   says nothing about the new one (`query-in-next-epoch`). The query must start again there.
3. **"A view above c + 2 is final" is not sufficient.** The last block of an epoch can be finalized
   again in a later view. If that view ends the recovery, case 2 returns (`clear-by-block-view`, 20
   actions). The block's own view must be above c + 2. The implementation had 2 and 3 right.
4. **A lost validator is a fault for liveness.** The design names only the stall after more than f
   WALs are lost. At n = 4, one lost WAL needs the answers of all three peers, so one
   silent peer stalls it. The progress property is stated accordingly.
5. **Advertised certificates alone are not sufficient for progress.** A status names only the highest
   complete view and the last run of nullified views. A validator must also request what a proposal
   needs (`parent-repair`, `skip-repair`). The implementation did.

## What failed

- The repair model first kept every signer set. It had 72,730 states at two views and did not finish
  three in seven minutes. Forgetting who signed a certificate gave 8,181 states, and three views in
  17 s. Each view multiplies the states by more than 200, so four were not attempted.
- The first reported stall was the model's error. The only holder of an epoch's last finalization
  lost it, and the progress run did not finalize that block again, as E1 does.
- Depth-first search for every removed rule had not ended after eight minutes. The voting and repair
  counterexamples are at most 10 actions long, so those searches are breadth first. The recovery
  counterexamples are longer, and depth-first search with symmetry reduction finds them sooner.
