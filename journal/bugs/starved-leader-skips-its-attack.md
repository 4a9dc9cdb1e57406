# A benchmark test fails if its leader loses the term before the attack (open)

**Found by** one failure of `wan_survives_oversized_blocks`, whose output was not kept. On two overloaded cores, it failed once in 17 runs, and its workload had the same result once in 14.

**Symptom.** The history check passes, but the fault has no action, so the test rejects the run.

**Cause.** The fault goes to the leader of the first block of the load. In the recorded run, that block became final after 1.2 s. The validators voted against its leader 0.4 s later, for
`censorship` and `proposal_timeout`, before it had padded a block. It did not lead again. With still less CPU time, all four runs violated the liveness limit of 5 s instead.

**Not fixed.** The votes followed the selection, so no choice of the leader avoids this. Longer timeouts or a second run would ease the test. It needs cores that are not overloaded,
and its message now shows the failed terms. `wan_survives_a_pulsed_flood` failed once on an overloaded machine too, with a gap of 5.06 s.

**No separate defect of the product is known.** The simulator ran that network and load without a fault. No term failed with 0.5% of a core per validator, or, in three seeds, with all threads up to 600 ms late.
With only the leader's threads that late, its term ended twice for `proposal_timeout` and once for `censorship`, which is the intended response to a slow leader.
`cpu_contention_with_invalid_messages_replaces_no_honest_leader` shows something else: it has faulty validators, and no vote for `censorship`.
CI runs the `wan_` tests after all its other jobs have ended.
