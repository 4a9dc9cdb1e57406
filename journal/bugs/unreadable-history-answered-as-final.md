# Two temporary states of the history got a final answer

**Found by** independent tests of storage and of the operator's procedures, each, by a model.

**Symptom.** While a catalog was rebuilt, its archived blocks answered `history_pruned`. A payee got `forbidden` for the proof of its own transfer whenever the validator could not read the block.
Clients retry neither.

**Cause.** A pruned block without a catalog counted as absent from the archive. The prover hid every error from whoever had not signed the batch.

**Fix.** Such a block is `history_unavailable` until the writer has searched the archive for it. The prover hides only results that it could read.

**Cost.** While a block is unreadable, a participant that knows a batch ID of another can learn that this batch may exist.

**Tests.** `block_without_a_catalog_reads_as_pruned_only_if_the_archive_lacks_it`, `payee_is_not_forbidden_the_proof_of_an_unreadable_block`.
`rebuilds_a_damaged_catalog_from_the_archive` had asserted the first answer.
