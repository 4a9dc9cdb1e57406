# Model checking

## Problem

The starting design changed Simplex in two places that had been reviewed but not proved: no
certificate is broadcast, and a validator recovers from a lost or rolled-back WAL by itself. The
epoch transition interacts with both. The simulator samples executions, and the dangerous ones here
need two disk faults and a Byzantine validator in one exact order.

## Models

`crates/saltmarsh-model` has three `stateright` models for n = 4. The Byzantine validator has no
state: it signs everything and controls the network, so a certificate exists once two honest
validators sign it. One model of everything was not attempted. Each model instead assumes what
another shows.

| Model | Shows | Abstraction |
|---|---|---|
| Voting | Agreement; nothing is final beyond an epoch's last block | Every leader equivocates. Validators know every certificate and vote in any view, so one action signs a whole certificate. Assumes S1 and S2. |
| Repair | Agreement and progress, with each validator acting on what it holds | One block per view. A notarization arrives with its block and that block's ancestors. |
| Recovery | No signature in the view of a forgotten vote, which preserves S1 and S2; progress | Votes have no kind or block. Crashes are unlimited. Assumes E1, and that a validator's own query detects its rollback. |

**Progress** is checked in every state by running the protocol from it on a timely network, with the
Byzantine validator silent. In the repair model, the highest view must end and all three honest
validators must accept the next proposal, whichever of them leads. In the recovery model, all must
finish recovery; with one lost WAL the fourth validator cooperates, and with two at once nothing is
promised. This is reachability, not liveness under every schedule.

The models leave out timers, shards, rate limits, the admission window, leader skipping, catch-up
before the first vote, the rules for serving clients, and changes of membership. They are written
from `docs/protocol.md`, not extracted from the code. The simulator covers both gaps.

## Results

No property is violated. States are counted up to a permutation of the honest validators, and are
identified by 64-bit fingerprints.

| Model | Views per epoch | Epochs | Disk faults | States | Run by |
|---|---|---|---|---|---|
| Voting | 3 | no boundary | | 34,543 | tests |
| Voting | 3 | boundary | | 22,426 | tests |
| Voting | 4 | no boundary | | 2,802,397 | binary |
| Voting | 4 | boundary | | 1,359,631 | binary |
| Repair | 2 | 1 | | 8,181 | tests |
| Repair | 3 | 1 | | 2,164,393 | binary |
| Recovery | 4 | 1 | 2 | 820,219 | tests |
| Recovery | 2 | 2 | 1 | 170,708 | tests |
| Recovery | 7 | 1 | 2 | 14,306,031 | binary |
| Recovery | 4 | 1 | 3 | 6,219,071 | binary |
| Recovery | 4 | 2 | 1 | 12,053,590 | binary |
| Recovery | 3 | 2 | 2 | 105,733,196 | binary |

The tests take 8.5 s of CPU time. A larger run, and a short counterexample:

```sh
cargo run --release -p saltmarsh-model -- recovery --view-count 7 --epoch-count 1 --max-disk-faults 2
cargo run --release -p saltmarsh-model -- repair --view-count 2 --removed-rule parent-repair --breadth-first
```

The tests remove each of 31 rules in turn (`src/rule.rs`), and each removal has a counterexample:

| Violation | Removed rule |
|---|---|
| Two finalized chains | quorum size; S1; S2; V2's complete parent; V2's nullified skips; V4; C5's f + 1 advertisers |
| A final block beyond the epoch | E1 |
| No progress | V6's completion of a nullified view; C1's retransmission; each of C3's six kinds of request |
| A second vote in one view | D1; R1; R2's nonce, claimed view and rollback detection; R3; R4's durable record, answer count, confirmed answers, abstention length, new query in the next epoch and clearing by a block's own view; R5; E2's durability and epoch filter |

V3, V5, V6 and S3's limit to the current view are the models' structure, and are not removed. C5
itself only saves requests, so only its threshold is removed.

## Where the starting design needed correction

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
