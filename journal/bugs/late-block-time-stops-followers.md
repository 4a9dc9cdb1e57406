# A leader with a late block time stops all followers

**Found by** an independent test with a faulty member, by a model.

**Symptom.** With block time 15 s behind, followers answered `not_ready`, while validators stayed ready and kept that leader.

**Cause.** With default parameters, voters tolerate a lag of 25 s, and followers one of 10 s.

**Open.** No fix was tried. Both bounds should come from one value.

**Expected failure.** `leader_is_replaced_before_its_block_time_is_too_old_for_followers`.