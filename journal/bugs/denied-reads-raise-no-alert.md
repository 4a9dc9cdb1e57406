# A key without read access stopped pruning silently

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** Uploads succeeded, nothing was pruned, and no alert applied. The validator wrote the same object every 1.3 s.

**Cause.** No rule used `saltmarsh_archive_failures`. Each verification took the unreadable object for a damaged one, and replaced it.

**Fix.** The rule `SaltmarshArchiveRequestsFail`. An object whose read-back has failed is not written again until a read succeeds, it disappears, or the validator restarts.

**Tests.** `object_that_cannot_be_read_back_is_not_written_again`, and `deploy/alerts.test.yml`.
