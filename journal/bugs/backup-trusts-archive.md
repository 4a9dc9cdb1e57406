# A backup counted blocks that the archive had lost

**Found by** an independent test of the operator's procedures, by a model.

**Symptom.** `backup --previous` printed `blocks 0 to 2346` and exited with 0, but lacked blocks that the archive had lost and that only the older backup had.

**Cause.** The backup took the catalogs for evidence, and never read the archive.

**Fix.** It counts a pruned block only if the archive lists its objects. It reads back each block of the older backup that it omits, and fails if it cannot, except [during an outage](chained-backup-fails-during-outage.md). During an
outage of the archive, it warns of the gap.

**Cost.** One listing per archived window. Reading every object was rejected: that is the whole history, each day. A flipped bit in an old object is therefore found only by an audit.

**Tests.** `backup_does_not_count_blocks_that_the_archive_has_lost`, `backup_drops_no_block_of_the_previous_one_whose_archived_copy_is_damaged`.
