# A correction repeats a payment from before its rejection

**Found by** an independent test of the duplicate check, by a model.

**Symptom.** With `references_per_payee`, an invoice is paid. After the window, an export lists it with a closed account, and the correction pays it again.

**Cause.** The search began at the rejection.

**Fix.** For results with `reference_payee`, it covers payments of any age.

**Cost.** The correction needs `--allow-duplicate` if the new payee has ever received that amount from the payer, or if the record has a gap.

**Open.** For results of release 0.5.0, the search still begins at the rejection. They lack `reference_payee`, and the corrections of all references with parts would bear that cost.

**Test.** `refuses_the_correction_to_a_payee_that_was_paid_before_the_rejection`.
