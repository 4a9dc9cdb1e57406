# An outage pruned blocks within the retention

- **Found by** an independent test of the operator's procedures, by a model.
- **Symptom.** After an outage of 70 s, a validator with a shared archive and a retention of a week marked the missed blocks as pruned. Its chain of backups had a gap from then on.
- **Cause.** With any prune policy, every missing block below the oldest snapshot was left to the archive.
- **Fix.** Only the blocks that the policy selects are. A size limit uses the estimate of backfill. Blocks that release 0.3.0 left to the archive stay there, and are readable.
- **Tests.** `gap_of_an_outage_is_left_to_the_archive_only_if_the_policy_selects_it`.
