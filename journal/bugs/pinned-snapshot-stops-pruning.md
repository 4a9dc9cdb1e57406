# One peer stopped all pruning

- **Found by** an independent test with a faulty validator, by a model.
- **Symptom.** A peer that requested an old manifest every 5 s kept every validator's prune height at 0.
- **Cause.** Pruning ended at the oldest snapshot, including those that only a download pinned.
- **Fix.** It ends at the older of the two retained snapshots.
- **Cost.** A peer whose download outlasts both a checkpoint period and the retention, without an archive, needs a later snapshot.
- **Tests.** `pinned_obsolete_snapshot_does_not_stop_pruning`.
