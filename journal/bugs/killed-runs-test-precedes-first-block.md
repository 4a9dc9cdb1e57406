# The test of killed payment runs could start before the first block

**Found by** one failure of `pays_each_row_once_through_repeated_kills_of_concurrent_runs` on a loaded machine. Its output was not kept.

**Symptom.** Both runs had ended without a results file, although the test's reads of the balance succeeded.

**Probable cause.** Validators of a new network are ready at height 0. Release 0.3.0 read a balance there, but a run needs the time of a final block, and ends after 15 s without
one. With two of four validators paused between readiness and the first block, that release showed the whole symptom: 29 reads succeeded, and both runs
exited with "this run sent nothing". That refusal is correct. Load alone did not reproduce it in 27 runs on two contended cores.

**Fix.** The test waits for the first block. Its workload and assertions are unchanged.
