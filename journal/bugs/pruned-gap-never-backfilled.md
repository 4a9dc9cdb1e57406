# A restored backup left a permanent gap

**Found by** an independent test of the history, by a model.

**Symptom.** A validator without an archive or a prune policy restored the backup of an archiving one. It answered `history_pruned` for
blocks that its peers had, and its own backups then claimed those blocks.

**Cause.** The backup carried its source's prune height and pruned windows. Nothing below either was requested or stored again, and `backup` counted
catalogs whether or not an archive was configured.

**Fix.** The current policy decides, not the stored state. Backfill requests every pruned payload that the policy retains and the archive lacks. The
first verified block of a pruned window makes its other headers missing. This also repairs what a wrong clock or an earlier release pruned. `backup` counts archived
blocks only with an archive, and names them separately.

Marking the windows as missing at a start without `[archive]` was rejected. One start of all validators with that mistake would erase the slots that
authenticate the archive, and history that exists nowhere would stay `history_unavailable` for good.

**Cost.** Removing or raising a prune limit now downloads the pruned blocks again, while the disk has space.

**Tests.** `store_without_the_archive_regains_the_pruned_windows_of_a_restored_backup` and `pruned_payloads_return_when_the_policy_retains_them`.
`payloads_that_the_policy_pruned_are_not_requested_again` guards against a loop of downloading and pruning.
