# A kill during the creation of a journal refused the file

**Found by** the seeded test of file sequences, with seed 12 on a loaded machine.

**Symptom.** After a kill and a new download, an unchanged file was refused because its "dates, notes or titles changed".

**Cause.** A journal's header is synced before its first record. A journal without records counted as one of release 0.2.0, whose file must be older than it.

**Fix.** Without records and results, nothing was sent, so the file is checked as a new one.

**Test.** `pays_a_file_that_was_written_again_after_a_kill_before_its_first_journal_record`.
