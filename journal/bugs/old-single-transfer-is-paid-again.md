# A dated row repeats an old single transfer

**Found by** an independent test of payment files, by a model.

**Symptom.** A dated row repeats a single transfer without a reference from before the duplicate window. It is paid again, without a warning.

**Cause.** The search for single transfers starts at the window, not at the row's date.

**Open.** No fix was tried.

**Expected failure.** `refuses_a_dated_row_that_a_single_transfer_has_paid_before_the_window`.