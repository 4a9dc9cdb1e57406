# One peer of another incarnation delayed each start by over 10 s

**Found by** an independent test of coordinated restarts, by a model.

**Symptom.** The members had changed, and a validator with competing records stayed connected. Finality resumed 10.3 to 10.5 s after another validator's start.

**Cause.** The wait for a peer's records had a timeout of 10 s, and continued after they were refused.

**Fix.** Refused records no longer extend the wait. A silent or disputing peer extends it to 5 s.

**Test.** `neither_one_member_nor_removed_validators_stop_the_others_with_retired_keys` covers the timeout. The refusal has no test.
