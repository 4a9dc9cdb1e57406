# `saltmarsh feed` refused a follower

**Finder.** An independent test of the clients, by a model.

**Symptom.** With only a follower, `feed --participant` failed with "0 validators can confirm the result". The SDKs read the same feed.

**Cause.** The command took its end from f + 1 validators.

**Fix.** Without validators, it ends at a block that has the time of the local clock, as the outbox does.

Test: `bank_pays_and_reads_through_the_second_of_two_chained_followers`.
