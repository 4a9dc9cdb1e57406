# Constant block time stopped checkpoints and pruning

**Found by** an independent test of the promises, by a model.

**Symptom.** A clock was a year ahead for one start, and was corrected. At height 12,511 there was no checkpoint, `max_payload_bytes`
had pruned nothing, and `proof balance` failed with `checkpoint_not_found`.

**Cause.** A checkpoint and its state root each needed a minimum of elapsed block time, and history above the retained snapshots is never pruned.

**Fix.** Since protocol version 4, 32 times `checkpoint_interval_blocks` or `checkpoint_delay_blocks` replaces that minimum. Heights remain multiples
of those parameters, which storage, catch-up and the audit rely on. The update interval of validators counts blocks, and is unchanged.
The client recognized the previous checkpoint by time, so it would have accepted any checkpoint of the constant period; it now also limits the distance in blocks.

**Tests.** `checkpoints_continue_at_constant_block_time_since_version_4`, `upgrade_to_version_4_resumes_checkpoints_at_constant_block_time`,
`accepts_only_the_previous_checkpoint_at_constant_block_time`.

**Costs.** With blocks below 12.3 ms, a checkpoint comes before the minimum period; a faulty leader needs 32,768 certified blocks for each, by default.
In versions 2 and 3, a client refuses a balance of the previous checkpoint if that is more than 32 intervals below the latest.

**Open.** Batch keys accumulate while block time is constant (expected failure `batch_keys_expire_at_constant_block_time`). Their batches stay valid, so
removing a key would let its batch execute twice. Expiry by height would contradict the expiry in block time that clients and proofs rely on.
