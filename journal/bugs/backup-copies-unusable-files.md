# A backup kept half of a snapshot, or failed on a repaired sector

**Found by** an independent test of the operator's procedures, by a model.

**Symptom.** If the validator deleted a snapshot during its copy, the backup succeeded, but its audit reported damage and forbade a restore. One unreadable page of a segment made every backup fail,
even after the validator had repaired those blocks.

**Cause.** The copy skipped vanished chunks but kept their manifest. It treated a read error differently from the damage that the same sector is for a validator.

**Fix.** The backup removes each snapshot that it cannot read back. It copies an unreadable page as damaged contents, which its verification then replaces or reports as a gap.

**Tests.** `backup_omits_a_snapshot_that_was_deleted_during_its_copy`, `copy_has_every_readable_page`, `backup_copies_by_sector_after_a_read_error`.
