# A rollback removes valid imported payments

**Found by** a review of the documented limits, by a model.

**Symptom.** After a reversal, the record can have a gap although its payments are on the current chain. With `--accept-pruned-history`, they are paid again.

**Cause.** `remove_undecided_blocks` deletes the payments of each block that no proof decides, so their references look unused.

**Open.** No fix was tried. Those references should stay blocked; [the design](../one-incarnation-per-client.md#not-done-a-payment-record-per-incarnation) needs a new format.

**Expected failure.** `does_not_repeat_a_pruned_import_after_a_reversal_although_the_gap_is_accepted`.