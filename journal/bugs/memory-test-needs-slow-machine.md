# The test of retained ledger states needed a slow machine

**Found by** CI.

**Symptom.** `running_and_queued_jobs_retain_no_balances` timed out.

**Cause.** The test was wrong. A measurement counts only if 16 blocks become final during the requests, but its idle chain made one in 30 ms, not in the intended 5 ms.
Six runs saw 6 to 28 blocks per measurement, and a state that was retained for at most one.

**Fix.** Shorter terms give the idle chain the intended rate. The assertions are unchanged.
