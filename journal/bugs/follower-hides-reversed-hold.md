# A follower that omits a restart record makes a reversed hold look settled

**Found by** an independent test of the client's handling of restarts, by a model.

**Symptom.** A new client lists only a follower, which answers `/v1/restarts` with 404 and names no incarnation. `hold wait` reports a reversed hold as settled, because another hold has its position. A saved feed cursor is accepted too, and skips a payment. Release 0.5.0 has the first error, but refuses the feed cursor.

**Cause.** `update_restart_history` discards the shortfall of a round without any counted answer. `check_hold_cursor` and `Feed::check_cursor` take the empty history as confirmed.

**Open.** No fix was attempted, and it has no test yet. Returning the shortfall would refuse every hold and saved cursor of a client that lists only followers. The cursor needs a proof of its block instead.
