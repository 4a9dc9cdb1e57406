# Holds stop while the validators' APIs are unreachable, although a follower serves

**Found by** an independent test of the client's handling of restarts, by a model.

**Symptom.** A client lists four validators and a follower. Within `batch_ttl_ms` of the outage's start, `send_hold` and `accept_hold` time out. Transfers and feeds still work. Release 0.5.0 is not affected.

**Cause.** `prepare_hold_cursors` repeats a round of f + 1 validators after every `batch_ttl_ms` of block time, also on a chain without a gap.

**Open.** No fix was attempted, and it has no test yet.
