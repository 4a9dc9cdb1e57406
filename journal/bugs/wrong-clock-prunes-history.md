# A wrong clock pruned retained history

- **Found by** an independent test of history reads, by a model.
- **Symptom.** One start with a clock that was 8 days ahead deleted payments that were a minute old.
- **Cause.** The age limit was subtracted from the local time, but compared with block timestamps.
- **Fix.** It is subtracted from the earlier of the local time and the tip's timestamp.
- **Tests.** `clock_that_is_ahead_prunes_nothing_within_the_retention`.
