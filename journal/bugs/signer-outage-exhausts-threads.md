# Blocked calls of a signer stopped the outbox

**Found by** an independent test of the clients, by a model.

**Symptom.** The calls of an external signer during an outage of 75 s never returned. Afterwards new calls worked, but none of 745 payments settled within 150 s, and callers got no error.

**Cause.** A call that times out keeps its blocking thread. The retries of 391 batches took the rest of Tokio's 512, which the record's lookups need too.

**Fix.** After a timeout, a participant makes one call at a time until a later one returns. That alone left a second outage to take the remaining threads, so each call now has its own thread.
One of Tokio's waits for it until the timeout, so that a runtime's shutdown still waits for a token in use. With 4,096 blocked calls, signing fails with an error; that limit has no test.

An independent review, by a model, found that the late timeout of an old call started the serial calls although newer ones had returned, so a partial outage stopped all payments for minutes. Only the latest call that has ended counts now.

**Cost.** One thread start per signature, which was not measured. After an outage, signing can resume up to 60 s late, and a call can take two timeouts.

**Tests.** `signs_after_an_outage_whose_calls_stay_blocked`, `signs_after_two_outages_whose_calls_stay_blocked`, `signs_concurrently_after_the_timeout_of_a_call_that_a_later_one_has_overtaken`.
