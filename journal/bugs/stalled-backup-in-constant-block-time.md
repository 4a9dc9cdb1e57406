# The backup of a stalled validator succeeded when constant block time ended

**Found by** an independent test of the operators' tools, by a model.

**Symptom.** The backup exited with 0, and lacked a transfer from 40 s before its start.

**Cause.** Progress was required only while the tip was still ahead of the clock.

**Fix.** It is also required if the tip has its parent's time, or is the restart block.

**Test.** `backup_fails_if_its_validator_has_stalled_in_constant_block_time`.
