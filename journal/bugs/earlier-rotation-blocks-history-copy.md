# An earlier key rotation blocks the history copy of a restart

**Found by** an independent test of coordinated restarts, by a model.

**Symptom.** Two members rotated their keys before the backups, and were removed after them. In step 1 they stay at height 28 of 55, although its conditions hold, and `plan` fails. Its note names the workaround: rename `keys/peers.json`. Release 0.5.0 fails too.

**Cause.** `Membership::may_send_response` drops every response to a retired peer whose ID has a former key, and former keys are listed until the validator serves.

**Open.** No fix was tried, and it has no test.
