# Proposals of a replaced authority executed in the block of its replacement

Found by an independent test of the ledger's rules, by a model.

**Symptom.** A `set-keys` to new keys, an issuance and a `set-keys` back to the old keys all settled in one block. The old keys remained the authority.

**Cause.** Approvals and the revision are checked against the parent block only.

**Fix.** Since protocol version 4, a block is invalid if a batch of the authority follows a `set-keys`, the rotation of its single key, or the
validators' replacement of the authority. The first fix only made honest leaders avoid that order, and missed the rotation; it still applies to version 3.

**The same kind elsewhere.** A participant's replaced key, a replaced offline key and a suspended participant also act until the end of the block.
That gives a leader nothing that it cannot get by putting those batches first: version 3 already refuses the one operation that would undo the
replacement, and a resumption must name a suspension of an earlier block. Validator updates are checked against the block's earlier updates.

**Limit.** Whoever holds enough approvals of the old keys can still execute them before the replacement.

**Tests.** `faulty_leader_cannot_execute_a_proposal_after_the_replacement_of_its_authority`, which also replays such blocks of version 3, and
`honest_leader_proposes_no_batch_of_the_authority_after_its_replacement`.
