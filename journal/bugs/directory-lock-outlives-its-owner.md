# A closed data directory could still be locked

**Found by** an intermittent failure of `backup_fails_below_the_previous_one`, which could not open the backup that it had just written.

**Cause.** Another thread started a process. Between `fork` and `exec`, that child shared the lock file's descriptor, so closing it did not release the lock.

**Fix.** Dropping the file system unlocks the file explicitly.

**Test.** `lock_ends_with_the_file_system_although_a_child_process_has_its_descriptor`.
