# `migrate` dropped the unknown payments of a queue

**Found.** An independent test of migration, by a model. The advised repetition exported nothing.

**Cause.** The queue was marked regardless of its statuses.

**Fix.** Like a journal, it stays until no row is `unknown` or `withheld`. It blocks the outbox meanwhile.

**Tests.** `keeps_a_queue_until_its_unknown_payments_are_decided`.
