# `backup --previous` dropped blocks of the previous backup

**Found by** an independent test of the operator tools, by a model.

**Symptom.** A scheduled backup ran on a reverted machine before it had caught up. It had blocks 0 to 5 after a backup with 0 to 25, gave no
warning and passed its audit. The older backup, the only copy of pruned blocks, was then deleted.

**Cause.** The merge ignored heights above the validator's tip, and nothing compared the result with the previous backup.

**Fix.** The merge ends with that comparison, and a failed backup removes its directory. Reading the merge showed three more cases:

- Blocks were merged into a gap although no header linked them to the chain, so a backup of a reversed chain could enter it. That now fails.
- Heights counted as present if the previous backup listed them, even if its segment was truncated. They are now a gap.
- A missing validator set or epoch finalization was neither merged nor reported.

A review of that fix, by a model, found that one damaged header in the previous backup silently dropped its whole window if the validator had archived it. The
other blocks are now kept, and that one is a gap (`backup_keeps_the_neighbors_of_a_damaged_header_in_a_pruned_window`).

**Limit.** If the validator has pruned the headers of the previous backup's last, incomplete window, only the archive keeps that window.

**Cost.** After a disk replacement, `--previous` fails until backfill has passed that backup's tip. Restoring the backup avoids the wait.

**Tests.** `backup_fails_below_the_previous_one`, `backup_fails_until_a_header_links_the_previous_one` and
`backup_does_not_count_blocks_that_the_previous_one_has_lost`.
