# A second proposal repeated an issuance, and a repeated submission looked refused

**Found by** a review of the documented limits and of the program's error paths, by a model.

**Symptom.** `issue --reference` pays a reference once, but a second `authority propose issue` with the same reference issued again.
With fewer than f + 1 endpoints, repeating the submission of an executed proposal exited with 1, which invites that second proposal.

**Cause.** The ledger identifies a proposal by its digest, and `submit` never looked at references. The failure to confirm an
execution was an ordinary error.

**Fix.** `submit` searches the authority's feed for the reference, and refuses a transfer that equals a settled one. It fails on pruned
history unless `--accept-pruned-history` is given. An execution that it cannot confirm or exclude gives exit code 4.

**First version.** An independent test of the client's trust, by a model, found four holes. A single endpoint could omit the entry, so absence now needs f + 1 validators.
With `--accept-pruned-history`, one false claim of pruning skipped blocks that another validator had, so each now searches its own history. A failure of the first
read still exited with 1. And an unavailable archive blocked every new reference; the option now skips its blocks too, and the error names it.

**Concurrent proposals.** Both passed the search, and both executed. A guard cannot prevent that, because approvals are signed hours before its height is known. Since
protocol version 4, the ledger's record of proposals also has each settled transfer with a reference, for at least an hour, and an equal proposal is
rejected with `duplicate_reference`. The search covers the time before that. No format changed.

**A signed issuance and a proposal** still both settled if both were pending, as an independent test of the clients, by a model, found with an authority of one key. The record now has every settled
transfer of the authority with a reference. In the other order, the guard stops the signed batch. The window of the reference log could not serve: it has neither contents nor outcomes, and is shorter than a batch's lifetime.

The witness lacked that rule and the record's overflow, and reported violations on a correct network, as an independent review by a model found. It now models both.
Test: `reports_a_proposed_transfer_that_settles_twice_since_version_4`.

**Costs.** Over 16,384 such transfers in an hour clear the record, which cancels the pending proposals. A client with fewer than f + 1 endpoints needs `confirmation_count` to submit a transfer with a reference. Such a transfer takes two of the record's 16,384 entries.

**Limits.** The ledger does not reject proposals of several transfers, which the program does not write, or signed batches without a guard.

**Tests.** `second_proposal_does_not_repeat_a_transfer_with_a_reference`, `equal_proposals_with_a_reference_settle_once_since_version_4`,
`proposal_does_not_repeat_a_signed_transfer_with_a_reference_since_version_4`, `signed_transfers_that_overflow_the_record_start_a_new_revision`,
`crates/saltmarsh/tests/cli/authority.rs`, and the exit code in
`quorum_administers_the_ledger_and_validators_replace_it_under_load`.
