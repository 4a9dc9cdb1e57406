# Another network's restart records truncated a history

**Found by** an independent test of the operators' tools, by a model.

**Symptom.** After a wrong `restarts.bin` was copied to `keys/`, the validator moved its blocks and its WAL aside.

**Cause.** The file was trusted like a key.

**Fix.** `apply_restart_history`, the only function that truncates, verifies the signatures first. An old backup can lack the signers' epoch, so the keys keep that set in `restart-signers.json`. Records with unknown signers apply only if they remove no block and no WAL, because step 1 of a restart needs them on empty disks. Putting the set into `restarts.bin` was rejected: release 0.5.0 and the verifiers could not read that file.

**Test.** `records_of_another_network_or_of_unknown_signers_remove_nothing`.
