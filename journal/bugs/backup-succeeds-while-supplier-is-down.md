# A backup succeeds while the only supplier of its history is down

**Found by** an independent test of the [fix of backups](backup-of-unfinished-download.md), by a model.

**Symptom.** A node downloaded pruned blocks from their only holder, which then stopped. After 12 s, `saltmarsh_sync_missing_blocks` was 0, and a backup exited with 0 and a warning, without 940 blocks.

**Cause.** Only connected peers must have refused the blocks.

**Open.** No fix was tried. A node could remember each supplier until it has answered for the rest. A supplier that never returns would then fail all backups until the node restarts.

**Expected failure.** `pruned_payloads_stay_expected_while_their_only_supplier_is_down`.
