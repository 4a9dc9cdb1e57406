# Proposals of a replaced authority executed in the block of its replacement

Found by an independent test of the ledger's rules, by a model.

**Symptom.** A `set-keys` to new keys, an issuance and a `set-keys` back to the old keys all settled in one block. The old keys remained the authority.

**Cause.** Approvals and the revision are checked against the parent block only.

**Fix.** An honest leader adds no batch of the authority after a `set-keys`, or after the validators' replacement of the authority. Those batches
are invalid in the next block.

**Open.** A faulty leader can still propose that order, if it holds proposals with enough approvals of the old keys. It could also execute them first.
Refusing such a block changes validity, so it needs a new protocol version.

**Tests.** `honest_leader_proposes_no_batch_of_the_authority_after_its_replacement`, and the expected failure
`faulty_leader_cannot_execute_a_proposal_after_the_replacement_of_its_authority`.
