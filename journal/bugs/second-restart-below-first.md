# A second restart with data loss could have a lower view than the first

**Found by** an independent review of the fix for [returning reversed chains](reversed-chain-returns.md), by a model. That fix caused it.

**Symptom.** Operators repeated a restart from a newer backup, or after one reporter's clock had been ahead. Every validator then refused the archive for good, and a
returning disk of the first restart made the current validators exit.

**Cause.** The plan added one term per millisecond since its last block, so the view fell with a newer backup. It took the latest time of any report.

**Fix.**

- The term counts from the genesis, and ends at the median time of the reports.
- If more than f clocks were ahead, no report or backup shows the earlier view. The refusal of the archive names it, and a restart with `--above-view` passes it without losing data.
- The archive's name of a restart block includes its parent's view. A chain of the first restart that was lower than the second restart block passed the check by height, and overwrote current objects.

**Rejected.** Letting an operator's object override the archive's refusal leaves the reversed chain with the higher views, so its disk still stops the others. Counting from 1970 gives views above 2^53.

**Tests.** `later_restart_with_data_loss_has_a_higher_view_from_any_backup`, `wrong_clock_of_one_reporter_does_not_change_the_restart_view`,
`restart_without_data_loss_passes_the_given_view_of_an_earlier_one`, `restart_above_the_named_view_makes_a_refused_archive_usable`,
`chain_of_an_earlier_restart_writes_nothing_even_below_the_later_restart_block`.

**Second finding.** An independent test of the fix, by a model, showed that all such restarts got one view from 8.7 years after the genesis on. The bound on
the elapsed time had been chosen for the time since the last block. It is now 139 years: `restart_view_still_grows_decades_after_the_genesis`.

The [restart record](../restart-record.md) has since replaced parts of this, with their tests.
