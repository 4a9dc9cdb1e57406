# A corrected payee is still paid twice in three orders

**Found by** an independent test of payment files, by a model.

**Symptom.** With `references_per_payee`, an export and a correction both have the new payee. It is paid twice if the correction follows after the duplicate window, also changes the payer, or precedes a retry of the export.

**Cause.** The search for a corrected payee covers only the window, compares the payer, and is omitted for rows from results.

**Fix.** A row with a corrected payee is compared with all equal payments since its first rejection. A row from results with `reference_payee` is also refused if an equal payment of any age had a corrected payee.

**Cost.** Results lack the roles of their columns, so another invoice of that amount can cause the refusal, and needs `--allow-duplicate`.

**Open.** A correction that also changes the payer. The record indexes payer, payee and amount together, so every export would have to read the whole record.

**Tests.** `refuses_the_correction_of_a_payee_that_an_export_has_paid_before_the_window`, `refuses_the_rejected_row_of_an_export_that_a_correction_has_paid`, and the expected failure `export_recognizes_an_invoice_whose_payer_and_payee_were_corrected`.
