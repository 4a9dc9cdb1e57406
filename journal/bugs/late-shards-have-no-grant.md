# Late shards still delay votes

**Found by** an independent test of the [fix of the read budget](read-budget-prolongs-a-stall.md), by a model.

**Symptom.** Three validators had default parameters and 5,000 single transfers per second. The leader was paused for 4 s while blocks were full.
After 3 of 10 pauses, finality stayed stopped for another 11.9 to 13.4 s. Release 0.5.0 took over 40 s. With four or six validators, of which one was down, the longest gap was 6.0 s.

**Cause.** A view has one grant, which expires within 1 s. A leader grants it when it proposes, so it reads late votes and their shards at 1 MiB/s. The nullify votes wait behind them.
The simulator has a gap of 3.4 s, and of 0.3 s with 200 times that rate.

**Open.** No fix was tried. Voters also send each shard to the block's proposer, which has no use for it. That does not explain the gaps of 3 to 6 s after a needed voter's pause.

**Expected failure.** `finality_resumes_after_a_needed_leader_is_paused_with_full_blocks_in_flight`.
