# One peer of another incarnation delayed each start by over 10 s

**Found by** an independent test of coordinated restarts, by a model.

**Symptom.** The members had changed, and a validator with competing records stayed connected. Finality resumed 10.3 to 10.5 s after another validator's start.

**Cause.** The wait for a peer's records had a timeout of 10 s, and continued after they were refused.

**Fix.** Refused records no longer extend the wait. A silent or disputing peer extends it to 5 s.

**Test.** `one_peer_with_retired_keys_neither_stops_the_others_nor_delays_them_by_10_s` covers the timeout. The refusal has no test.
