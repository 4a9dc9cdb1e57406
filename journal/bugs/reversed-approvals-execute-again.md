# Approvals of a reversed chain executed again

**Found by** an independent test of earlier leads, by a model.

**Symptom.** After a restart with data loss, the authority repeated its reversed actions, as documented. The old approvals were then submitted again.

- A follower's operator, who has no key, gave a stored batch a new ID, and an issuance executed twice.
- An old `rotate-key` reinstated a participant's stolen key, which paid.
- An old proposal of the validators reinstated the authority's stolen keys, which issued funds.

**Cause.** An approval named only counters that the restart had rewound. A validator's update had the same fault.

**Fix.** Approvals [name their incarnation](../protocol-6.md).

**Remains.** Until a network changes to protocol version 6, a faulty leader can include such an approval, and a reversed update stays valid until its validator submits another.

**Tests.** `crates/saltmarsh-ledger/tests/ledger/incarnations.rs`, `crates/saltmarsh/tests/cli/reversed_approvals.rs`.
