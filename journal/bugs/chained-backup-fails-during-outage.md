# A chained backup wrote nothing during an outage of the archive

**Found by** an independent review of the fix for [backups that trusted the archive](backup-trusts-archive.md), by a model. That fix caused it.

**Symptom.** Once the validator had pruned the window of the older backup's tip, `backup --previous` failed while the archive was down, so a scheduled job saved no new payment.

**Cause.** The backup omits the older one's part of that window, and failed if it could not read those blocks back.

**Fix.** If the archive is unreachable or empty, it warns, and keeps the older backup in `retained/HEIGHT/`, as hard links. Later backups carry that over until they have read its blocks from the archive.

**Rejected.** Merging the blocks: only the archived headers link them to the chain, and a restart may have reversed them. Succeeding also when a working archive has lost
the blocks was tried: nothing then made the operator repair it, and a restore of the new backup did not serve them.

**Cost.** The retained backup's headers and snapshots keep their disk space, and a restore copies it too.

**Test.** `chained_backups_during_an_outage_keep_the_new_blocks_and_the_older_backup`.
