# Removed validators stopped a healthy network

**Found by** an independent test of coordinated restarts, by a model.

**Symptom.** Three removed validators made a coordinated restart from their old backup. All four running members exited with code 78, and again at their next start. No release has this bug.

**Cause.** [A fix for reversed members](reversed-members-fork-after-key-rotation.md) let removed validators alone state a restart, and reversed the test case that forbade it.

**Fix.** One stating peer must be a member again, and the test case is restored.

**Cost.** Reversed members that reach only removed signers [continue their chain](reversed-members-continue-their-chain.md) again. Two tests with processes expected an exit in that case, and now keep one signer as a member.

**Test.** `neither_one_member_nor_removed_validators_stop_the_others_with_retired_keys`.
