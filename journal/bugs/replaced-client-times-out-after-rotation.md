# A client of one validator times out after a reversal and a key rotation

**Found by** an independent test of the client's handling of restarts, by a model.

**Symptom.** An idle client with a reversed tip fails every call with the retryable `timeout` instead of `chain_replaced`.

**Cause.** `adopt_answer` follows the transitions, which retire the record's signers. The record then needs f + 1 confirmations, which one validator cannot give.

**Open.** No fix was attempted, and it has no test yet. A new client is needed.
