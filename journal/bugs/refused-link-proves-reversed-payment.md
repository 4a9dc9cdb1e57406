# A server that refuses a block proof proves a reversed payment

**Found by** an independent test of reversals in the SDK, by a model.

**Symptom.** After a reversal, a new client lists only a faulty follower, or fewer than f + 1 validators. That server can prove a reversed payment, without a time bound.

**Cause.** If the proof that links an old certificate to a recent one fails, `link_block` falls back to the weaker check for heights.

**Open.** No fix was tried, and it has no test.
