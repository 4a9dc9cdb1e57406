# One participant's requests exhausted a validator's memory

**Found** by an independent test of the API, by a model. Under load, one bundle of 10,000 claims, or 12,000 queued status
requests, added about 1.5 GB a minute. Batches of tiny transfers exceeded `max_memory_bytes` on an idle network.

**Cause.** A job held the ledger's state, which retains an undo record of up to 128 KB for each later block. Each claim's
access check also read a balance, which scans those records, so the job slowed as they grew. Decoded transfers counted with
their encoded size, which can be a tenth.

**Fix.** `ChainReader` now holds `FinalizedMetadata`, which has no balances, so no job can retain them. The two routes that need
a balance read it when they open their reader. Queued jobs hold no reader at all. Submissions and bundles count decoded
transfers. Failing a job once its state is old was rejected, because a busy validator would then refuse large bundles.

**Tests.** `running_and_queued_jobs_retain_no_balances`, `claimed_batches_count_with_their_decoded_size`.

**Receipts trees.** A review of the fix, by a model, found that each started job still retained the eight receipts trees of its state,
up to 2 MB that no budget counted. States now refer to them weakly, and the ledger owns the latest eight. See
`reader_of_an_old_state_retains_no_receipts_tree`.
