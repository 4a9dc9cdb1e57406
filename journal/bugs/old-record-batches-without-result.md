# Batches without a result in the record of 0.2.0 were dropped, or blocked everything

**Found.** An independent test of the operator's procedures and upgrades, by a model. Such a payment was paid again with `--accept-pruned-history`. One with a future ID made every `open` time out.

**Cause.** The migration waited for each such batch while it was valid, discarded the result, and imported only settled rows. It also skipped damaged rows.

**Fix.** Each such batch becomes a file that blocks its references, and only those, until the chain resolves it. A record that release 0.3.0 has migrated
is converted again. A damaged one is never marked as migrated, and is an error with `accept_pruned_history`. The old record has no signatures, so only a journal can
show that a key rotation has revoked a future batch.

**Tests.** `does_not_repeat_a_pruned_payment_that_has_no_result_in_the_old_record`,
`an_old_batch_with_a_future_id_blocks_only_its_references_until_it_is_released`.
