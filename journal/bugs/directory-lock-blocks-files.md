# A caller's lock on the directory blocked payment files

**Found by** an independent review of the fixes to payment files, by a model.

**Symptom.** `flock DIRECTORY saltmarsh transfer --file DIRECTORY/a.csv` never ended.

**Cause.** Runs locked the directory itself.

**Fix.** They lock `.saltmarsh.lock` in it, before the state directory.

**Tests.** `pays_a_file_while_its_caller_locks_the_directory`
