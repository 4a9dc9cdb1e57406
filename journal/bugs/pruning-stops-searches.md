# With pruning, a silent validator or unequal retention stopped searches and outboxes

**Found by.** An independent test of the SDKs, by a model.

**Symptom.** Calls timed out while one validator was paused. They failed with `history_pruned` although the more distant
validators had the payment.

**Cause.** `history_pruned` waited for every open attempt, and the start of the history came from the nearest
validators.

**Fix.** An overdue validator that fails a health check is not waited for, and a confirmed error replaces the timeout.
The start of the history is the lowest of all validators. The outbox reopens a gap if its retained blocks have a payment
that the record lacks.

**Cost.** With a silent validator, each such step takes 2 to 3 s.

**Tests.** `reports_pruned_history_although_one_validator_is_silent`,
`finds_a_transfer_that_only_distant_validators_retain`.
