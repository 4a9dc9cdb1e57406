# A chained backup dropped an older one that it could not account for

**Found by** an independent test of the operator's tools, by a model, by reading the code.

**Symptom.** `backup --previous` exited with 0 and lacked blocks of the previous backup if that one's commit files were lost, or if it was deleted during the run. Of two older backups with the same tip height, only one was kept in `retained/`.

**Cause.** Without commit files, a store opens with a lower tip, so its later blocks were not missed. A deleted segment counted as damage. `retained/` was keyed by height alone.

**Fix.** A previous backup without intact commit files is retained, like a damaged one in `retained/`. A name that is taken gets a suffix. If files of the previous backup disappear and the new one has a gap, the command exits with 1. It keeps the new backup, whose links may be the last copies.

**Cost.** The operator must delete such a retained backup.

**Tests.** `chained_backup_retains_a_previous_one_whose_commit_files_are_lost`, `chained_backup_retains_two_older_backups_with_the_same_tip_height`, `backup_reports_a_previous_one_that_is_deleted_while_it_runs`.
