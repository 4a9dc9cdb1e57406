# An old journal reported reversed batches as settled

**Found by** a model that read the code.

**Symptom.** After a restart with data loss, a file of release 0.2.0 was `settled`, with exit code 0.

**Cause.** Results in the journal were never compared with the chain.

**Fix.** The last result is imported into the outbox, which discards it if its block was reversed. The file is then refused.

**Tests.** `reports_no_row_as_settled_after_its_block_is_reversed`
