# Files that differ in their extension shared a results file

**Found by** an independent test of payments, by a model.

**Symptom.** `PAYMENTS.002` was refused after `PAYMENTS.001`. So was a sorted copy whose reference column has both UUIDs and
text.

**Cause.** The name of the results replaced any extension. The column counted as a detail only if it began with text.

**Fix.** Only `.csv` is replaced. A value that repeats the reference is no detail.

**Tests.** `gives_files_that_differ_in_their_extension_their_own_results`,
`remembers_every_version_of_a_file_without_results_or_state_directory`
