# One server could not prove the expiry of a busy participant's batch

**Found by** an independent check of clients' histories, by a model.

**Symptom.** With only a follower, an expired batch stayed unresolved if its feed had over 2,000 receipts in that period.

**Cause.** The limit and the memory of failed downloads exist because f + 1 validators are cheaper. They also applied to a client without those.

**Fix.** Neither applies to such a client. It caches only one range above the limit.

**Costs.** Such a client downloads and holds about 85 s of its feed.

**Tests.** `one_server_proves_the_expiry_of_a_busy_participants_batch` failed before.
