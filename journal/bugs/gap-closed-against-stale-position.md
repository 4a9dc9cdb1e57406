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

## Related faults

A review of the other edits of the record found four more.

- **A skipped repair counted as done.** A repair edits the record only while `confirmed` is unchanged, and its own flush can change that.
  It then recorded no gap, and `find_payments` reported a pruned payment as absent. The repair now repeats from the new value.
  `a_pruned_payment_is_not_reported_as_absent_after_an_unsaved_payment` failed 3 of 3 runs before.
- **An omitted payment offset a missing one.** A repair stores a payment before the position counts it. Another outbox then found equal counts and removed an accepted gap.
  The comparison now ends at `confirmed` if that is beyond the gap. `a_payment_that_the_position_omits_does_not_close_a_gap` paid twice before.
- **`update_record` read its height after the synchronization.** A record that was replaced in between has a lower one. The call now repeats if the salt has changed. No test covers this.
- **An import offset a missing payment.** An imported transfer may have had no reference, so the log lacks it, but the record counted it.
  While blocks are pruned, no import counts now. If the import did have a reference, the gap therefore stays open until the user accepts it.
  `an_imported_transfer_without_a_reference_does_not_close_a_gap` paid twice before.

A later review found further faults, and [replaced the mechanism](../record-repair.md).
