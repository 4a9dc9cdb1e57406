# Blocks imported without their finalization stopped the network

**Found by** an independent test with one faulty validator, by a model.

**Symptom.** While one validator of four was paused, a faulty one withheld its finalize votes, and so alone held the finalizations.
It gave the other two a target and every block but the target's own. Finality never resumed, also after restarts.

**Cause.** The target existed only in catch-up's memory. Consensus, which held its block, did not know that it was final. The
imported blocks had left repair, and the paused validator had no finalization with which to authenticate them.

**Fix (C11).** The validator journals catch-up's highest target and passes it to consensus before it imports anything without a
finalization. It is an ordinary certificate record, so no format changes. A finalization has f + 1 honest signers with its block on disk;
they fetch it by repair, finalize, and serve the rest.

A network that 0.3.0 left in this state has lost the finalization. Two more changes recover it:

- After a start, repair serves the stored blocks above the latest stored finalization.
- A peer that has refused a target request is next asked for any useful finalization. Before, it was always asked for
  one at the height that f + 1 peers claimed, which nobody had.

**Rejected.** Serving the target through catch-up would spread it, but still no holder of the block would finalize it. Importing nothing
until the target's block has arrived needs memory for the whole gap.

**Cost.** One WAL sync per target that consensus lacked. A start with an uncertified tip reads up to 128 MiB, and holds it until the next finalization.

**Tests.** `saltmarsh-sim/tests/sim/withheld_finalizations.rs`, and the simulator's withholding phase. The seeded runs had missed it because their adversary
never withheld finalize votes while the quorum needed it. `repair_sources.rs` now also drops the lagging node's certificate responses: it
tests a target that only one peer holds, and the fix would otherwise spread that target.

**Effect on the mutation check.** Removing `may_have_discarded_nullify_vote` now causes no violation in 50,000 seeds. A running state machine holds a later
finalization before each import, which forbids the same votes or shows that the term has no earlier nullification. By reading, the rule is still needed after a crash
that follows an import without a state machine; no test covers that path.
`imported_block_without_a_finalization_prevents_finalize_in_its_term_only` replaces its mutation.
