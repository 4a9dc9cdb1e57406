# A removed validator counted toward the f + 1 claims of catch-up

**Found by** a review of catch-up, by a model, and confirmed by the test below.

**Symptom.** f members and one removed validator claimed a false height. A current validator then kept requesting finalizations, and regarded the height as
confirmed by an honest peer. A claim never sets a target, so no wrong block could result.

**Cause.** The claims of all connected peers counted, and a removed validator stays connected for one more epoch.

**Fix.** Heights, epochs and response times count only for peers that the latest authenticated set has not removed, with the f of that set.
Claims of pruned history still count for former members, which may be its only holders: they take effect only once every other peer has failed, and the blocks are requested again.

**Test.** `false_claim_of_a_removed_validator_does_not_confirm_those_of_f_members`.
