# A retired machine counts as a member that states a restart

**Found by** an independent test of the latest fixes of restarts, by a model.

**Symptom.** One validator had moved to a new machine with new keys, and two were removed. The three retired machines restarted from their backup. When the new machine stopped, the other members exited with 78. Release 0.5.0 keeps running.

**Cause.** `check_evidence` tests membership by ID, although that peer authenticated with a former key. `member_whose_rotation_is_reversed_stops_and_keeps_its_earlier_keys` depends on that.

**Open.** No fix was tried, and no test shows it.
