# The test of a corrupted record sometimes corrupted another connection

**Found by** CI. It failed again in 1 of 600 runs.

**Symptom.** `corrupted_record_closes_connection_without_delivery` waited 60 s for the batch lane to close.

**Cause.** The test was wrong. Its proxy corrupted the next chunk of any connection. In 7 of 4,000 runs, that was a late control frame of 43 bytes, not the message.

**Fix.** The message has 512 bytes, and the proxy corrupts only a chunk of that size. The assertions are unchanged. All 4,000 runs passed.
