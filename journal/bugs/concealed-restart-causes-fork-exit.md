# A peer that concealed a restart caused the exit for a fork

**Found by** an independent test with a faulty member, by a model.

**Symptom.** It claimed the old incarnation, and sent a finalization of the new chain. A returning validator or follower exited with code 76.

**Cause.** One peer's conflict counted as a fork, although an unknown restart could explain it.

**Fix.** The node stops serving and downloading, but keeps exchanging records. It exits once a quorum is connected in its own incarnation, or all sources of a follower. f + 1 peers would not suffice, because they can be survivors of the reversed chain. A real fork now ends a process 1 s later, and not at all while it lacks a quorum.

**Test.** `peer_that_conceals_a_restart_causes_no_exit_for_a_fork`.
