# Accepting pruned history paid a killed run's rows again

**Found by** an independent test of payments, by a model.

**Symptom.** A killed run's batch executed and was pruned. `--accept-pruned-history` then paid its rows again.

**Cause.** Nothing recorded that the run had sent a batch.

**Fix.** The [journal](../payment-file-history.md) has each batch with a height that preceded it. Rows stay `unknown` if the
record's gap ends above that height, also in a copy of the file.

**Tests.** `pays_a_new_file_but_not_an_old_one_again_after_pruning_and_a_lost_record`
