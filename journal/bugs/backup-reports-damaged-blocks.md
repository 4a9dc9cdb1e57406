# A backup reported blocks that it lacked

**Found by** an independent test of the operating procedures, by a model.

**Symptom.** `backup --previous` printed `blocks 0 to N` without a warning although a segment was absent, or had linked the previous backup's damaged file instead of
the validator's intact one. Only a full audit showed it.

**Cause.** The heights came from the commit. Files were linked by size and time, and never read.

**Fix.** The backup scrubs its result, copies each damaged block from the previous backup or the validator, and reports the rest as a gap. Other
files are linked only if their contents are equal.

A review of that fix, by a model, found that the validator's damaged record could supersede a linked one when the backup was next opened. Such a block is now copied
(`damaged_record_does_not_supersede_that_of_the_previous_backup`). It also found that a damaged checkpoint finalization was copied, which failed the audit. That optional file is now
taken from the other source, or omitted (`backup_replaces_or_omits_a_damaged_checkpoint_finalization`).

**Cost.** Every backup now reads all of its history once, including the linked files.

**Test.** `backup_takes_each_block_from_an_intact_copy`.
