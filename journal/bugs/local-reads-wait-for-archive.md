# Submissions and local reads waited for an unresponsive archive

**Found** by independent tests of history and of storage, by a model. With 64 requests for archived data in progress, the same
participant's submissions took 18 to 24 s. A statement of local blocks failed after 16 s.

**Cause.** A client's whole queue stopped while 16 of its jobs waited for the archive. A statement's opening balance was derived
from the nearest known one, even if the blocks between them were archived.

**Fix.** The queue continues once none of those 16 has ended for 500 ms, and its further archive reads then fail at once. Failing
the 17th read without that wait was rejected, because it would refuse ordinary concurrent reads of a healthy archive. Local jobs
therefore still wait behind the same client's archive reads while those succeed. A statement prefers a balance with a local path.

**Not fixed.** An archive that takes over 500 ms per request thus refuses a client's 17th concurrent read, with a retryable error (`slow_blocked_jobs_cause_no_refusal` is expected to fail). A waiting job
needs a thread and keeps its partial result, so admitting all of them would remove the bound on the API's memory.

**Tests.** `blocked_jobs_do_not_stop_their_own_queue`, `a_statement_of_local_blocks_needs_no_archive`.
