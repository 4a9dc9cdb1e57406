# Four status requests occupied all API workers

Found by an independent test of the API, by a model.

**Symptom.** A participant executed 40 s of batches whose IDs shared a time and a CRC-32, then asked for another such ID. Each lookup held a
worker for 5 to 8 s, and other clients' reads took as long.

**Cause.** The fingerprint that selects blocks is an unkeyed CRC-32 of a key that the client chooses, and the search decoded every matching
block in one step of the worker pool. Proofs used the same search.

**Fix.** The search runs in steps of one block, and the API yields between them, so its time counts against its owner's fair share.
A stronger fingerprint was rejected: it changes a stored format, and collisions of any unkeyed 32 bits can be computed.

**Limit.** The colliding lookup itself stays slow.

**Test.** `batch_search_returns_to_its_caller_after_each_block` covers the steps. `batch_search_yields_to_other_jobs_after_each_block` covers the API's yield.
The first fix read all candidates of an archived window in one step; see `batch_search_reads_one_archived_block_per_step_although_fingerprints_collide`.
