# Results of release 0.5.0 pay a corrected invoice again

**Found by** an independent test of the duplicate check, by a model.

**Symptom.** With `references_per_payee`, a rejected row from such results pays an invoice that a correction has paid.

**Cause.** The search for corrections needed the column `reference_payee`, which those results lack.

**Fix.** It covers each row from results whose reference can include a payee.

**Cost.** A row whose reference has parts needs `--allow-duplicate` if an equal payment of another invoice had a corrected payee.

**Test.** `refuses_a_row_without_reference_payee_that_a_correction_has_paid`.
