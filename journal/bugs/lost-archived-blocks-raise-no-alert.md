# No alert showed archived blocks that were known to be lost

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** After a window's objects were deleted, every validator logged the loss, but no rule of `deploy/alerts.yml` became pending.

**Cause.** No metric counted those blocks: they are neither missing nor pending.

**Fix.** `saltmarsh_archive_lost_blocks` counts them, and `SaltmarshArchiveDamaged` fires unless a repair succeeds within 5 minutes.

**Tests.** `counts_the_archived_blocks_that_no_repair_regains`, and `deploy/alerts.test.yml`.
