# A validator that ran through a restart serves the reversed chain

**Found by** a review of the documented limits, by a model.

**Symptom.** While it reaches no validator of the current chain, it answers reads from reversed blocks. Clients that trust one server take those answers.

**Cause.** It learns of a restart only from a peer. Until then it sees a stall, and a stalled validator serves reads.

**Open.** No fix was tried. It could refuse or mark reads after a long stall, at the cost of reads during every outage.

**Expected failure.** `validator_that_ran_through_a_restart_stops_serving_without_its_peers`.