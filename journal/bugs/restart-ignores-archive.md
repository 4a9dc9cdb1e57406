# A restart did not report the archived blocks that it reversed

**Found by** an independent test of the operator's tools, by a model, by reading.

**Symptom.** `recover plan` from a backup did not mention later, certified blocks in the archive. With a reverted disk whose WAL looked intact, it said that every final block is kept, and `sign` needed no consent.

**Cause.** The plan used only the reports.

**Fix.** `plan` and `sign` find the highest archived certificate whose view is above the last kept block, and print the heights and the time that are lost at least. `sign` then requires `--accept-data-loss`.
Operators can have [different archives](archive-warning-splits-signers.md), so the restart block does not depend on them.

**Not done.** The restart does not import those blocks. No attempt was made: that needs a new path that executes and stores blocks on a stopped validator.

**Test.** `restart_reports_the_archived_blocks_that_it_reverses`.

**Expected failure.** `restart_from_a_backup_keeps_the_later_blocks_of_the_archive`.