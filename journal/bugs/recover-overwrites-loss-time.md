# A `recover` step overwrote the loss time

**Found by** an independent review of a fix, by a model. No release had it.

**Symptom.** One `recover report` with a slow clock lowered the loss time for good. A report of an abandoned restart then counted as intact, and an acknowledged transfer was reversed without consent.
And if fast clocks were corrected between `plan` and `sign`, those validators could no longer sign the agreed block.

**Cause.** To fix [a loss time from a clock that was ahead](stale-restart-report.md), every step replaced a stored time that was in its future. A step cannot tell which of the two clocks was wrong.

**Fix.** That change is undone: no step replaces a stored time.

**Cost.** The milder bug is open again. It gives a false warning of data loss, until that validator starts with a correct clock.

**Tests.** `report_with_a_slow_clock_does_not_lower_the_loss_time`, `agreed_restart_block_can_be_signed_after_clocks_are_corrected`.

The [restart record](../restart-record.md) has since replaced parts of this, with their tests.
