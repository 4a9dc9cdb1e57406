# A feed ended while only one validator answered

**Finder.** An independent test of the SDKs, by a model.

**Symptom.** The loop over a feed raised `transport` or `unconfirmed`, instead of waiting.

**Cause.** The request for the restart records returned its last error, and feeds wait only after a timeout.

**Fix.** It returns a timeout, unless the records are invalid.

Test: `feed_waits_while_too_few_validators_answer_for_the_restart_records`.
