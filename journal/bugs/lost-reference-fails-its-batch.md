# One reference in a lost archive failed the new payments of its batch

**Finder.** An independent test of timeouts and lost archives, by a model.

**Symptom.** After a lost archive was accepted, the repetition of a reference that had settled there timed out with `history_unavailable`. Every new payment of its batch failed with it. Nothing was paid twice.

**Cause.** `is_on_chain` took only `history_pruned` for a lost header, and any error but `UncertainResult` fails a whole batch.

**Fix.** It uses the rule of the [accepted gap](lost-archive-gap-cannot-be-accepted.md). The old reference fails with `UncertainResult`, and is not sent.
The outbox remembers the lost height for 15 s, so that further old references need no read timeout each.

**Cost.** The new payments of that batch still wait for the failed read: 14 s in a test with a read timeout of 5 s.

Test: `a_reference_in_a_lost_archive_is_uncertain_and_fails_no_new_payment`.
