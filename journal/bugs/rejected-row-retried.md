# A file retried a row that it had reported as rejected

**Found by** an independent test of payments, by a model; further cases by a review of the fix.

**Symptom.** Sorting or extending the file paid the row, which could have been paid in another way meanwhile.

**Cause.** A changed file was a new instruction. The first fix read rejections from the record, which has only a reference's
last one and can be lost.

**Fix.** The [journal](../payment-file-history.md) stores each rejection, and no later version of the file sends that row. An
export that always has one name needs another name for a retry.

**Tests.** `retries_a_rejected_row_from_its_results_but_not_from_an_extended_file`,
`keeps_a_rejection_final_after_a_rejected_correction_and_in_a_shortened_file`
