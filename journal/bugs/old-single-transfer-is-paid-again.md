# A dated row repeats an old single transfer

**Found by** an independent test of payment files, by a model.

**Symptom.** A dated row repeats a single transfer without a reference from before the duplicate window. It is paid again, without a warning.

**Cause.** The search for single transfers starts at the window, not at the row's date.

**Fix.** Both searches use one rule for the times that a row covers, also in a cumulative export.

**Cost.** Such a run reads more of the feed, still at most 32 pages, and warns sooner.

**Tests.** `refuses_a_dated_row_that_a_single_transfer_has_paid_before_the_window`, `refuses_a_dated_or_relisted_row_that_a_single_transfer_has_paid_before_the_window`.
