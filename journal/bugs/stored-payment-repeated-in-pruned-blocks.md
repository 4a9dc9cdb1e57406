# With `accept_pruned_history`, a stored payment was paid twice

**Found by** an independent test of the clients, by a model, as a lead; and by a review, by a model.

**Symptom.** A payment was stored, paid by another process, and pruned. The outbox then paid it again, if it had been stored before a restart with data loss, or if its outbox had stayed open through an outage.

**Cause.** The outbox refused a payment whose call preceded the end of the pruned blocks. It judged that by a height that could be of a reversed chain, and only for resumed and unacknowledged payments.

**Fix.** The queue's row names a block by its digest, and its height counts only if the chain has that block. A payment that was reported as `Pending` is refused too, unless its client had verified no block at
the call: such a client cannot tell new pruned blocks from the accepted ones.

**Tests.** `does_not_resume_a_payment_in_pruned_blocks_below_the_height_of_a_reversed_record`, `does_not_send_a_pending_payment_that_another_host_can_have_paid_in_pruned_blocks`.
