# A restart that reverses a move to new machines forks the chain

**Found by** an independent test of coordinated restarts, by a model.

**Symptom.** After a backup, validators 0 and 1 move with `request update --id ID --new-keys`. Their old machines and validator 2 restart from the backup, and the new machines and validator 3 then start.
Both chains finalize, with full connectivity. The reversed one serves a reversed transfer, and acknowledges a new one. `plan` and `sign` name nobody. Release 0.5.0 forks too.

**Cause.** The startup delay, `find_added_members` and `DisputedRestarts::check_evidence` compare IDs, not keys, so the new machines refute the signatures of their own IDs.
The transport refuses the signers' superseded keys, so only validator 2 states the restart.

**Open.** No fix was tried, and it has no test.
