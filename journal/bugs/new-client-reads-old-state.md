# A new client could read a state from before an acknowledged transfer

**Found by** a review of the documented limits, by a model.

**Symptom.** A faulty validator and an honest one that was cut off could agree on an old balance. A new process, such as
`saltmarsh balance` after `saltmarsh transfer`, accepted it, although it had just verified a later block.

**Cause.** The poll that confirms the epoch did not raise `min_height`.

**Fix.** It does, before the first request for the state. The poll needs all but f endpoints, so f faulty and f lagging ones
cannot hide a block that the others have.

**Limit.** A block that only the acknowledging validator has stored yet can still be missed. `--min-height` excludes that.

**Test.** `new_client_reads_no_old_state_from_one_faulty_and_one_lagging_validator`.

**Expected failure.** `new_client_reads_a_block_that_only_its_acknowledging_validator_has`.