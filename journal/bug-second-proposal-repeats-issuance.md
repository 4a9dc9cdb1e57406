# A second proposal repeated an issuance, and a repeated submission looked refused

**Found by** a review of the documented limits and of the program's error paths, by a model.

**Symptom.** `issue --reference` pays a reference once, but a second `authority propose issue` with the same reference issued again.
With fewer than f + 1 endpoints, repeating the submission of an executed proposal exited with 1, which invites that second proposal.

**Cause.** The ledger identifies a proposal by its digest, and `submit` never looked at references. The failure to confirm an
execution was an ordinary error.

**Fix.** `submit` searches the authority's feed for the reference, and refuses a transfer that equals a settled one. It fails on pruned
history unless `--accept-pruned-history` is given. An execution that it cannot confirm or exclude gives exit code 4.

**Limit.** Two equal proposals that are submitted concurrently, or by another program, both execute. Preventing that needs a guard in
approved batches, and approvals are signed hours before the guard's height is known.

**Tests.** `second_proposal_does_not_repeat_a_transfer_with_a_reference`, and the exit code in
`quorum_administers_the_ledger_and_validators_replace_it_under_load`.
