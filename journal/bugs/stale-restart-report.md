# A report of an abandoned restart counted as an intact WAL

**Found by** an independent test of the operator tools, by a model.

**Symptom.** Reports of an abandoned restart stayed in the shared directory. In a later restart one of them counted toward the f + 1
intact WALs, so `sign` reversed an acknowledged transfer without `--accept-data-loss`.

**Cause.** A report had no time, and each signer checked only that its own was current.

**Fix.** A final block is absent from the signers' own reports only if signers lost their WALs after voting for it. A report that
omits it is older than those losses. So a start with a lost WAL records its time in `wal/loss-time`, a lost report carries that time,
and an intact report counts only if it was written between the latest of them and now. Without such a start, the first `recover` step records
the time. The blocks of an outdated report are still used. Undated reports of earlier releases decode, and count only if no WAL is lost.

**Rejected.** An agreed identifier is reused as easily as the directory. Heights prove nothing, since a current report can be the
lowest. Counting only the intact WALs of signers needs no clock, but could refuse only after the irrevocable `sign`.

**Limit.** The rule compares the clocks of several machines. It fails only if they are wrong by more than the time between the old
report and the loss.

**Wrong clocks.** An independent test of the core, by a model, found two faults of this rule. A report from the future became current while operators signed, which changed the digest, so that no quorum
could sign either block. With `--accept-data-loss`, `sign` now also accepts the plan that trusts no report's time; it keeps the same blocks in a higher view
(`agreed_restart_block_can_be_signed_after_a_future_report_becomes_current`). And a loss time from a clock that was ahead outdated every later report. That one is open
(`loss_time_of_a_clock_that_was_ahead_does_not_outdate_new_reports` is an expected failure): `plan` warns of a loss until that validator starts with a correct clock
(`start_replaces_the_loss_time_of_a_clock_that_was_ahead`). An attempt to fix it was [undone](recover-overwrites-loss-time.md).

**Test.** `report_of_an_abandoned_restart_does_not_count_as_intact`. The helper `replace_disk` of those tests omitted the start of
step 1, and now opens the new directory once in its place.

The [restart record](../restart-record.md) has since replaced parts of this, with their tests.
