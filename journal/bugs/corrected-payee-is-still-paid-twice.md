# A corrected payee is still paid twice in three orders

**Found by** an independent test of payment files, by a model.

**Symptom.** With `references_per_payee`, an export and a correction both have the new payee. It is paid twice if the correction follows after the duplicate window, also changes the payer, or precedes a retry of the export.

**Cause.** The search for a corrected payee covers only the window, compares the payer, and is omitted for rows from results.

**Open.** No fix was tried.

**Expected failure.** `refuses_the_correction_of_a_payee_that_an_export_has_paid_before_the_window`.