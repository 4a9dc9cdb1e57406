# After all members were replaced, the next epoch cut the network off from its history

**Found by** an independent test of the consensus core, by a model.

**Symptom.** Four new members were still backfilling from the four removed ones when one of them rotated its keys. Backfill stopped for good.

**Cause.** Only the members of the two latest epochs were peers.

**Fix.** While a validator lacks history, validators that were removed earlier are peers too. A start finds those of the last 16 membership changes. Their requests
are not answered. `propose`, `show` and `approve` warn if the removed validators may hold the only copies.

Making `submit` refuse changes during a backfill was rejected: it would block the rotation of a stolen key for days.

**Limit.** A removed validator accepts only the keys that it knows. If every member rotates, it needs a current `transition_chain_file`.

**Test.** `backfills_from_validators_that_were_removed_two_epochs_ago`.
