# Blocked calls of a signer stopped the outbox

**Found by** an independent test of the clients, by a model.

**Symptom.** The calls of an external signer during an outage of 75 s never returned. Afterwards new calls worked, but none of 745 payments settled within 150 s, and callers got no error.

**Cause.** A call that times out keeps its blocking thread. The retries of 391 batches took the rest of Tokio's 512, which the record's lookups need too.

**Fix.** After a timeout, a participant makes one call at a time until one returns. An outage thus blocks the threads of the batches in flight, and one more per minute.
A thread per call was rejected: a lasting outage would add 400 per minute, until the process fails.

**Cost.** After an outage, signing can resume up to 60 s late, and a call can take two timeouts.

**Open.** A second such outage under load, or one of about two hours, still blocks every thread. Expected to fail: `signs_after_two_outages_whose_calls_stay_blocked`.

**Test.** `signs_after_an_outage_whose_calls_stay_blocked`.
