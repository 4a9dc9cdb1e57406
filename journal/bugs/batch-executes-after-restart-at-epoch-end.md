# An earlier batch executed after a restart at an epoch's end

**Found by** an independent test of the operators' tools, by a model.

**Symptom.** A batch that was signed before the restart settled after it.

**Cause.** The last block of an epoch is itself the restart block, and keeps its time. Only a new restart block was moved past the expiry.

**Fix.** `sign` writes its vote only once the clock has passed that expiry, which costs up to 70 s by default. A faulty first leader of the next epoch can still repeat the old block time. Such a restart reverses nothing, so that batch executes at most once.

**Test.** `votes_wait_for_the_expiry_of_batches_only_if_the_restart_block_keeps_its_time`.

**Expected failure.** `earlier_batch_gets_no_votes_after_a_restart_block_that_ends_an_epoch`.