# Reversed members continue their chain after a key rotation

**Found by** an independent test of coordinated restarts, by a model.

**Symptom.** A reversal undoes a change of members together with a key rotation, or a change of all signers. The reversed members continue their chain although they can reach the current one.

**Cause.** A validator offers and accepts only the transport keys of its two latest sets, so the groups do not connect. A dispute also needs a stating peer that is still a member.

**Open.** No fix was tried, and it has no test.
