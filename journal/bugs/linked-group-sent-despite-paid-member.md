# A linked group was sent although one of its references was paid

**Found by** an independent test of the clients, by a model.

**Symptom.** Host A paid an invoice. Host B then sent it in a group with a fee, and reported that the group was not sent. The fee had the final rejection `linked_failed`, so a later call did not pay it.

**Cause.** An outbox sends from a record that can be 5 s old, because the chain rejects a repeated reference. That is harmless for one payment, but it rejects the rest of a group too.

**Fix.** A batch with a linked group first reads the payments up to a confirmed latest block. A payment during the call can still cause the rejection, so the error now says that the group was not paid.

**Rejected.** Paying a reference again after `linked_failed` without a retry. A group that failed for lack of funds could then be paid in part.

**Costs.** One poll of the validators per batch with a group.

**Tests.** `group_is_not_sent_after_another_host_has_paid_one_of_its_references` failed before.
