# A peer that always answered `Busy` kept backfill from ending

**Found by** an independent test with a Byzantine peer, by a model.

**Symptom.** f + 1 peers had pruned a range, yet `saltmarsh_sync_missing_blocks` never reached 0.

**Cause.** A range becomes pruned only when every other peer has failed to supply it, and `Busy` was no failure. A peer could also claim a height at
which it was awaited but never asked.

**Fix.** After 30 s without a success, `Busy` counts as a failure of backfill. The same height decides who is awaited and who is asked. An honest holder
that is busy for longer still supplies the range through the retry of pruned payloads.

**Test.** `peer_that_is_always_busy_does_not_keep_backfill_from_ending`.
