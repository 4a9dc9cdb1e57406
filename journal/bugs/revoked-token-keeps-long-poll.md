# A revoked token kept a long poll open

**Found** by an independent test of the API, by a model. A batch's long poll stayed open for 10 s instead of at most 2 s.

**Cause.** A change of the tokens woke no waiter, and a waiter checked its token only when it returned.

**Fix.** Loading tokens wakes every waiter, which checks its token each time.

**Tests.** `batch_long_poll_ends_when_its_token_is_revoked`.
