# `recover plan` failed if the only survivor was catching up

**Found by** an independent test of the core, by a model.

**Symptom.** "view N is final, but the reports do not connect its block", also with `--accept-data-loss`.

**Cause.** The survivor had journaled a finalization before it had the blocks, and planning treated that as an error.

**Fix.** It is certain data loss: `plan` warns, `sign` requires the option, and the restart view is above that finalization.

**Test.** `restart_with_data_loss_discards_a_transition_whose_blocks_nobody_has`.
