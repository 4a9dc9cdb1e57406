# Up to f validators could hang a client

**Found by.** An independent test of the SDKs, by a model.

**Symptom.** One validator's minimal pages stalled feeds and searches. Three of ten that answered `invalid_request`
failed every payment.

**Cause.** A merge ended at the lowest cursor, and three equal errors ended any read.

**Fix.** After a short page, a merge asks up to 2f + 1 validators and ends where f + 1 have arrived. A feed from single
validators changes its source instead. An error needs f + 1 members. If the chain's time from three validators differs
from the local clock, all are asked.

**Limit.** In blocks that all honest validators have pruned, a faulty one can slow the outbox's first read to one block
per request.

**Tests.** `nearest_validator_cannot_empty_or_stall_a_default_feed`, `equal_errors_of_f_validators_end_no_read`.
