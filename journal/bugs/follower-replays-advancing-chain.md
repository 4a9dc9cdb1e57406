# A follower proved a reversed payment with an old chain that advanced

**Found by** an independent test of reversals in the SDK, by a model.

**Symptom.** A new client listed a stopped validator and a faulty follower. That replayed the reversed certificates in order, and `get_proof` returned `settled`.

**Cause.** The exception for a clock that is ahead applied if the client listed any validator, whoever had sent the blocks.

**Fix.** Their sender must be a validator.

Tests: `follower_proves_nothing_with_old_blocks_whose_height_advances`.
