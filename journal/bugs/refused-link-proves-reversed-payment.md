# A server that refused a block proof proved a reversed payment

**Found by** an independent test of reversals in the SDK, by a model.

**Symptom.** After a reversal, a new client listed only a faulty follower, or fewer than f + 1 validators. That server proved a reversed payment, without a time bound.

**Cause.** If the proof that links an old certificate to a recent one failed, `link_block` fell back to the weaker check for heights.

**Fix.** The fallback has the caller's purpose, so a proof needs the link or the records of f + 1 validators. Only a validator's [link to the client's earlier tip](refused-link-hides-reversed-tip.md) keeps the weaker check.

**Cost.** Such a client refuses a certificate that is over `batch_ttl_ms` old while its server lacks that block's header.

Tests: `one_validator_proves_nothing_with_an_old_block_that_it_does_not_link`.
