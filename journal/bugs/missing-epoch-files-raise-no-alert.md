# Missing epoch files raised no alert

**Found by** an independent test of the operator's tools, by a model, by reading the code.

**Symptom.** A validator that could not regain a validator set or an epoch's finalization showed that in no metric.

**Cause.** `saltmarsh_sync_missing_blocks` counts only blocks.

**Fix.** The gauge `saltmarsh_sync_missing_epoch_files`, and the rule `SaltmarshEpochFilesMissing`.

**Tests.** `metrics_count_a_missing_epoch_file`, and `deploy/alerts.test.yml`.
