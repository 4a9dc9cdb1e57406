# A backup omitted windows that were pruned while it ran

**Found by** reading, and reproduced by an independent test of the storage, by a model.

**Symptom.** A backup paused after `blocks/` had neither the blocks nor the catalogs of two windows.

**Cause.** It copied the slots of pruned windows first, and the segments and catalogs that they replace last.

**Fix.** The 256 oldest segments are opened before the commit is copied, and copied oldest first. Catalogs and finalizations precede the slots. If
a later segment vanishes, or a pruned history has no intact snapshot to start from, the backup fails and says to repeat it.

Copying the slots last was rejected: it can mark the blocks above the backup's snapshot as pruned.

**Test.** `backup_keeps_the_windows_that_are_pruned_while_it_runs`, which blocks the backup at a named pipe after the slots.
The original reproduction pauses it before the catalogs. It finds that moment by the directories that exist, so each is created when its copy starts.
