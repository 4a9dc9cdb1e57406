# A node with an empty disk is sized for genesis

**Found by** an independent test of reported failures, by a model.

**Symptom.** After a change to `high-throughput`, a new follower's `max_memory_bytes` was 1 GiB instead of 4 GB.

**Cause.** The API's limits are derived once, before catch-up.

**Open.** The [read budget](read-budget-prolongs-a-stall.md) now follows the parameters, but those limits do not. A restart of the node corrects them.

**Expected failure.** `new_follower_derives_its_limits_from_the_current_parameters`.