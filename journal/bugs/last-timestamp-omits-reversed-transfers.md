# A reversed transfer was not after the printed timestamp

**Found by** an independent test of the operators' tools, by a model.

**Symptom.** After two restarts in constant block time, a reversed transfer had exactly the `Last timestamp` of the plan.

**Cause.** Time does not order blocks.

**Fix.** `plan` prints the last kept height, and the millisecond before that block.

**Test.** `plan_prints_the_last_kept_height_and_an_earlier_time_than_that_of_its_block`.
