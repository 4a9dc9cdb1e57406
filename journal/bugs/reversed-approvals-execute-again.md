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

**Faults of the first fix,** found by an independent test of it, by a model:

| Fault | Correction |
|---|---|
| `verify --validators` refused a set with the new field `incarnation`, which the Python verifier accepted. | The strict reader of anchors skips that key. |
| `export validators` and the proposals needed f + 1 endpoints. | They use the client's ordinary check. An outdated incarnation is only refused. |
| A reversed change to version 6 executed again with its parameters. | Only a change without new parameters is admitted. |
| A node that exited at the change and was then upgraded did not mark its directory, so release 0.5.0 wrote to it. | The stored sets count too. |

On a restarted network, upgraded validators refuse the proposals of release 0.5.0, which the changelog states.

**Expected failure.** `cancelled_approval_gets_no_votes_under_version_5`.