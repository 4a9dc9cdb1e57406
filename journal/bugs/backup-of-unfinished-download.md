# A backup succeeded during two kinds of download

**Found by** an independent test of backups and standbys, by a model.

**Regained history.** A node that restored a pruning validator's backup, or stopped pruning, downloads the pruned blocks again. Meanwhile `backup` exited with 0 and
`saltmarsh_sync_missing_blocks` was 0, so an operator could delete the only complete backup. Such blocks stay recorded as pruned until they arrive, and both counted only missing ones.

The node now holds a lock file while peers may supply them, and counts them in the metric. An incomplete backup fails while that lock is held.
It first waits for 5 s, because after each start a pruning node holds the lock until its peers have refused.

**An uncertified tip.** A backup during catch-up exited with 0, but failed its audit, so the manual forbade its restore. Catch-up commits blocks before their finalization,
and the command checked only the tip's age. It now checks the copy itself, because the commit can change after any earlier check.

**Tests.** `backup_fails_while_its_validator_regains_pruned_blocks`, `backup_fails_until_catch_up_has_stored_the_certificate_of_its_tip`.
