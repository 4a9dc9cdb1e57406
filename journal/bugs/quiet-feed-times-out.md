# The feed of a quiet participant timed out

**Finder.** An independent test of the ledger, by a model.

**Symptom.** After 1.9 GB of other banks' blocks, the feed failed with four endpoints, and worked with one.

**Cause.** A server keeps the progress of its search, but each retry went to another one.

**Fix.** The retries of an unfinished search go to its server, and count as one attempt. That is hedged, so a false claim of progress only delays the read.
The client recognizes the error by the end of its message, which servers of release 0.5.0 send too. A search that outlasts the read timeout still fails, and the next call continues it.

Test: `a_long_search_continues_at_its_validator`, `an_endless_search_does_not_fail_a_read`.
