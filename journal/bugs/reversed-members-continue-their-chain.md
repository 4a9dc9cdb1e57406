# Members whose admission a restart had reversed continued their own chain

**Found by** an independent test of the operators' tools, by a model.

**Symptom.** Validators 4 and 5 had replaced 0 and 1. After 0, 1 and 2 restarted from an older backup, 3, 4 and 5 returned, and both groups finalized transfers.

**Cause.** A start assumed that every quorum includes a signer of any restart. Validator 3 refused the records as possibly signed by retired keys, and only logged that.

**Fix.** Whoever holds a quorum of retired keys can sign the same records, so they are still not adopted. The validator exits with code 78 if all of these hold:

- More than f connected peers state the records, and at least two. f is the lower one of the own set and of the signers' set.
- One of those peers is a member of the own set.
- At most f of the signers are members that are connected in the own incarnation.

After one peer has stated such records, removed validators become peers again, so that they can confirm them. If the members have ever changed, a start waits for them, since the reversed members can reach each other first.

**Failed attempt.** The wait first ignored recovery responses. The simulator's checker refused that, because a response can reveal a rolled-back WAL. Requests are now withheld instead.

**Cost.** In a network whose members have changed, a start takes longer, and enough retired keys can stop validators. [The later fix](reversed-members-fork-after-key-rotation.md) has the figures.

**What no rule can fix.** Reversed members that reach at most one validator of the current chain see exactly what one faulty member with retired keys can show them. They continue until their operators stop them.
So do those that reach only validators that their set has removed: [counting those alone](removed-validators-stop-the-network.md) let them stop a healthy network.

**Test.** `reversed_members_stop_although_they_reach_each_other_before_the_signers`, `neither_one_member_nor_removed_validators_stop_the_others_with_retired_keys`. The random restarts of the simulator now also reverse additions and removals.

**Expected failure.** `reversed_members_serve_nothing_while_they_reach_no_signer`, `reversed_members_stop_although_they_reach_only_removed_signers`.
