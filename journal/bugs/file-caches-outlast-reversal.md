# The cache of old transfers outlasted a reversal

**Found by** an independent test of the clients, by a model, by reading.

**Symptom.** After a restart with data loss, a reference was paid although the new chain had an equal transfer without one.

**Cause.** `participant-N.unreferenced` and `participant-N.gap` stored heights, but nothing that identifies a chain.

**Fix.** Each names a block, which is proven before its use. That costs one proof per command before protocol version 3, and one per new file while the record has a gap. After a reversal the feed is read again,
so earlier uses of `--allow-duplicate` and `--accept-pruned-history` must be repeated. If blocks are pruned, the cached transfers are kept too.

**Tests.** `compares_a_reference_with_the_old_transfers_of_the_current_chain`. The reversal of `participant-N.gap` has none.
