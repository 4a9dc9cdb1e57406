# The scrub and backups skipped the epoch files of pruned windows

**Found by** an independent review of the backup, by a model.

**Symptom.** A damaged finalization or validator set of an epoch that had ended in a pruned window was never repaired. A backup copied it without a warning, and failed its audit.

**Cause.** The scrub reached those files only through the header of the epoch's last block, and skipped pruned headers. A backup verifies itself with the scrub.

**Fix.** Each pass first reads the files of all epochs up to the last pruned window, within the same limit of bytes per step.

**Test.** `scrub_and_backup_read_the_epoch_files_of_a_pruned_window`.
