# Outboxes that share a record closed a gap that was still open

**Found by** one failure of `concurrent_outboxes_take_no_archive_outage_for_pruned_history`, after two runs of its test binary in which it had passed.

**Symptom.** Eight outboxes shared a payment record that lacked a pruned payment. One of them paid that reference again.
No release has this code: 0.4.0 read a gap again instead of counting it.

**Cause.** Two steps decided on values that they had read before their transaction.

1. Outbox B had seen no gap. After A had recorded one, B set the record's position to its own count of 0 payments.
2. A read that position, to compare it with the 0 stored payments.
3. B restored the chain's count of 1.
4. A's transaction removed the gap, because 0 equals 0. The record then claimed one payment that it lacked, so the chain accepted its guard.

**Fix.** The transaction that removes a gap reads the position itself, and counts the payments up to it. The transaction of step 1 checks for a gap itself.

**Tests.** No request separates steps 2 and 4, so a proxy cannot force this order. Random delays of up to 255 ms were inserted
temporarily between the four steps. The test then failed in 7 of 16 runs, five times with a second payment. With the fix and the same delays, it passed 72 of 72.
Without the delays, it detects the fault only rarely.
