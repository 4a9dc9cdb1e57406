# A chained backup dropped intact blocks after read errors

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** Reads of a segment of `--previous` failed with `EIO`. The backup exited with 0 and lacked that segment's pruned blocks, although the file was intact.

**Cause.** An unreadable page counts as damage, and damaged blocks left the set that the backup must keep.

**Fix.** That set is taken before the first read. If the backup lacks one of its blocks and a page was unreadable during the run, it fails. Damaged contents still cause only the warning of a gap, since no repetition regains them.

**Rejected.** Keeping the older backup in `retained/` would fail every later backup, because nothing merges those blocks.

**Cost.** After a permanent error in the only copy of a block, the operator must copy that backup's readable sectors.

**Test.** `backup_fails_if_read_errors_hide_blocks_of_the_previous_one`.
