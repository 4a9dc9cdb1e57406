# Up to f validators could hang a client

**Found by.** An independent test of the SDKs, by a model.

**Symptom.** One validator's minimal pages stalled feeds and searches. Three of ten that answered `invalid_request`
failed every payment.

**Cause.** A merge ended at the lowest cursor, and three equal errors ended any read.

**Fix.** After a short page, a merge asks up to 2f + 1 validators and ends where f + 1 have arrived. A feed from single
validators changes its source instead. An error needs f + 1 members. If the chain's time from three validators differs
from the local clock, all are asked.

In blocks that all honest validators had pruned, a faulty one could still slow the outbox's scan to one block per request. After a second,
the scan now skips what fewer than f + 1 validators retain, and the count shows whether it missed a payment. The sources of a feed also take turns past one that refuses.

**Limit.** If the record does lack pruned payments, the outbox reads them from any validator that claims them, at that validator's speed. A timeout would
turn a slow, honest archive into a gap, in which `accept_pruned_history` pays twice. So would a limit on the number of pages: until the page with the payment, that validator's responses can equal those of a faulty one that has none. An independent test of the outbox, by a model, showed that this
happened to a holder that answered after 4 s, because a read that others have refused waits 2 s for a health check. Before it records a gap, the outbox now asks every
validator for its retention, and [reads from each one that claims more](archive-outage-becomes-gap.md). So a silent validator delays that by a read timeout; a holder that is down still leaves a gap. See
`finds_a_pruned_payment_at_a_validator_that_is_too_slow_for_a_health_check`. A repair that ends in a gap now scans the retained blocks once more.

**Tests.** `nearest_validator_cannot_empty_or_stall_a_default_feed`, `equal_errors_of_f_validators_end_no_read`,
`one_validator_cannot_slow_the_scan_of_blocks_that_the_others_have_pruned`; expected to fail: `one_validator_cannot_slow_the_search_for_pruned_payments`.
