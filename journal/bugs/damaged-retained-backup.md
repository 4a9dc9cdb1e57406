# A damaged `retained/` was dropped, or failed every later backup

**Found by** a review of the fix for [backups during an outage](chained-backup-fails-during-outage.md), by a model. That fix caused it.

**Symptom.** With damaged commit files, the next chained backup omitted the retained one without a warning, although its segments had the only copy of some blocks. If it did not open at all,
or `retained/` had another file, the backup failed.

**Cause.** The backup asked the retained store which blocks it had, and a damaged store reports a lower tip.

**Fix.** A retained backup that does not open, or whose tip was lowered, is carried over unchanged, with a warning, until the operator deletes it. Other files are ignored.

**Test.** `chained_backup_carries_a_damaged_retained_backup_over`.
